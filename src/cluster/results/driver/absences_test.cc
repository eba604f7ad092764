#include "cluster/results/driver/absences.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "cluster/control/gaps.h"
#include "cluster/control/restores.h"
#include "cluster/results/store/absence_pages.h"

namespace stitch::results {
namespace {

class Absences : public ::testing::Test {
 protected:
  pb::Tenure& Add(const std::string& host, Window first, pb::Ending ending, Window last = 0) {
    pb::Tenure& tenure = *state_.add_roster();
    tenure.set_id(++ids_);
    tenure.set_host(host);
    tenure.set_first_window(first);
    tenure.set_ending(ending);
    tenure.mutable_end()->set_progress(StartOf(last));
    tenure.mutable_end()->set_next_sequence(last != 0);
    return tenure;
  }
  void Note(Window now, const std::function<Nanos(const pb::Tenure&)>& closed_at = nullptr) {
    hosts_ = *HostListsOf(catalog_);
    NoteAbsences(state_, now, catalog_, hosts_, closed_at);
    SetHostLists(catalog_, hosts_);
  }
  void Seal(Window before) {
    Note(before + 2);
    Extend(catalog_, StretchOf(1, 1, {EndOf(catalog_), before}));
  }
  std::pair<Window, Window> Absent(int index) const {
    const wire::Range& windows = hosts_.absences(index).windows();
    return {windows.begin(), std::min(windows.end(), EndOf(catalog_))};
  }

  TenureId ids_ = 0;
  pb::ControlState state_;
  wire::Catalog catalog_;
  wire::HostLists hosts_;  // As of the last Note.
};

TEST_F(Absences, LieBetweenADeathAndItsSuccessorWhicheverOpensFirst) {
  Add("a", 10, pb::REPLACED, 20);
  Add("a", 30, pb::NOT_ENDED);
  Add("b", 35, pb::NOT_ENDED);
  Add("b", 10, pb::UNCLEAN_END, 25);
  Add("c", 10, pb::CLOSED, 20);
  Seal(50);
  ASSERT_EQ(hosts_.absences_size(), 2);
  EXPECT_EQ(Absent(0), std::pair(20L, 31L));
  EXPECT_EQ(Absent(1), std::pair(25L, 36L));
}

TEST_F(Absences, NameTheTimeInWhichANewMachineRanBeforeItsFirstCollector) {
  const auto start = [&](const char* host, Window booted, uint64_t pool) {
    pb::Origin& origin = *Add(host, 100, pb::NOT_ENDED).mutable_origin();
    origin.set_boot(ids_);
    origin.set_traces_from(StartOf(100 - booted));
    origin.set_pool(pool);
  };
  Add("restarted", 10, pb::CLOSED, 100);
  Seal(50);
  catalog_.set_data_from(11);
  start("new", 60, 0);
  start("old node", -500, 1);
  start("old machine", -500, 0);
  start("restarted", -500, 1);
  for (const Window before : {90, 100, 120, 130}) Seal(before);
  ASSERT_EQ(hosts_.absences_size(), 2);
  EXPECT_EQ(hosts_.absences(0).host(), "new");
  EXPECT_TRUE(hosts_.absences(0).unwatched());
  EXPECT_EQ(Absent(0), std::pair(60L, 101L));
  EXPECT_EQ(Absent(1), std::pair(11L, 101L));
}

TEST_F(Absences, NameTheTimeAfterAStreamThatTheSealPassedBeforeItHadEnded) {
  Add("web", 10, pb::NOT_ENDED);
  Note(32, [](const pb::Tenure&) { return StartOf(20); });
  state_.clear_roster();
  Add("web", 45, pb::NOT_ENDED);
  Seal(50);
  ASSERT_EQ(hosts_.absences_size(), 1);
  EXPECT_EQ(Absent(0), std::pair(20L, 46L));
}

TEST_F(Absences, NameTheTimeBetweenACleanStopAndTheNextStartOnlyOnceThatHasCome) {
  for (const char* host : {"back", "gone"}) Add(host, 10, pb::CLOSED, 20).mutable_origin();
  Seal(30);
  state_.clear_roster();
  Seal(40);
  EXPECT_EQ(hosts_.absences_size(), 0);
  Add("back", 45, pb::NOT_ENDED).mutable_origin();
  Seal(50);
  Seal(60);
  ASSERT_EQ(hosts_.absences_size(), 1);
  EXPECT_TRUE(hosts_.absences(0).unwatched());
  EXPECT_EQ(hosts_.absences(0).host(), "back");
  EXPECT_EQ(Absent(0), std::pair(20L, 46L));
  ASSERT_EQ(hosts_.stopped_size(), 1);
  EXPECT_EQ(hosts_.stopped(0).host(), "gone");
}

TEST_F(Absences, OfAGapLastAsLongAsItDoesOrForAnHourOnceItsHostIsGivenUp) {
  for (const char* host : {"awaited", "back", "given up"}) {
    pb::Tenure& tenure = Add(host, 10, pb::NOT_ENDED);
    tenure.set_stage(pb::Tenure::PASSED);
    state_.set_roster_revision(100 * ids_);
    OpenGap({20}, 0, {}, tenure, state_);
  }
  Seal(30);
  state_.mutable_roster(1)->mutable_gaps(0)->set_end(35);
  state_.mutable_roster(2)->set_stage(pb::Tenure::GIVEN_UP);
  state_.mutable_roster(2)->set_given_up_at(StartOf(40));
  Seal(10'000);
  EXPECT_EQ(Absent(0), std::pair(20L, 10'000L));
  EXPECT_EQ(Absent(1), std::pair(20L, 35L));
  EXPECT_EQ(Absent(2), std::pair(20L, 40 + WindowOf(3600 * kSecond)));
}

TEST_F(Absences, AreNotEndedByAnotherCollectorOfTheSameName) {
  for (const auto& [stream, first, ending, last] :
       {std::tuple(1, 10, pb::SILENT, 20), std::tuple(2, 12, pb::NOT_ENDED, 0),
        std::tuple(1, 40, pb::NOT_ENDED, 0)}) {
    pb::Tenure& tenure = Add("a", first, ending, last);
    tenure.set_stream(stream);
    tenure.set_shares_name(true);
  }
  Seal(50);
  EXPECT_EQ(Absent(0), std::pair(20L, 41L));
}

// Machines draw their names from a few, and some have the key of one disk image. Each collector is
// stopped or killed now and then, and may come back under another name.
TEST_F(Absences, AreTheTimesBetweenEachMachinesCollectorsWhateverTheirNames) {
  constexpr Window kEnd = 400;
  using Period = std::tuple<Window, Window, bool>;  // With whether it is unwatched.
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    state_.Clear();
    catalog_.Clear();
    struct Run {
      uint64_t machine, key;
      std::string name;
      Window first, last;
      pb::Ending ending;
      TenureId tenure = 0;
    };
    std::vector<Run> runs;
    std::multiset<Period> expected;
    for (uint64_t machine = 1; machine <= 5; ++machine) {
      const bool of_image = random() % 2 == 0;
      for (Window first = 10 + random() % 50; first < kEnd;) {
        const Window last = first + 20 + random() % 60, next = last + 10 + random() % 40;
        const pb::Ending ending = next >= kEnd        ? pb::NOT_ENDED
                                  : random() % 2 == 0 ? pb::CLOSED
                                                      : pb::UNCLEAN_END;
        // With both the key and the name of another, a clone would pass for a spool that has moved.
        const std::string name = fmt::format("web{}-{}", random() % 2, of_image ? machine : 0);
        runs.push_back({machine, of_image ? 99 : machine, name, first, last, ending});
        if (next < kEnd) expected.emplace(last, next + 1, ending == pb::CLOSED);
        first = next;
      }
    }
    Window sealed = 0;
    for (Window now = 10; now < kEnd + 20; ++now) {
      for (Run& run : runs) {
        if (run.first == now) {
          pb::Tenure& tenure = Add(run.name, now, pb::NOT_ENDED);
          run.tenure = tenure.id();
          tenure.set_stream(tenure.id());
          tenure.set_host_id(run.key);
          tenure.mutable_origin()->set_machine(run.machine);
        }
        pb::Tenure* tenure = FindById(*state_.mutable_roster(), run.tenure);
        if (run.last == now && run.ending != pb::NOT_ENDED) {
          tenure->set_ending(run.ending);
          tenure->mutable_end()->set_progress(StartOf(now));
          tenure->mutable_end()->set_next_sequence(1);
        }
      }
      // The seal waits for a killed collector until its spool is back.
      const bool waits = std::ranges::any_of(expected, [&](const Period& period) {
        const auto [begin, end, unwatched] = period;
        return !unwatched && begin <= now && now < end;
      });
      if (waits) continue;
      Seal(sealed = now - 2);
      EraseIf(*state_.mutable_roster(), [&](const pb::Tenure& tenure) {
        const bool leaves =
            tenure.ending() != pb::NOT_ENDED && tenure.end().progress() < StartOf(sealed);
        if (leaves) KeepInSight(tenure, StartOf(now), state_);
        return leaves;
      });
    }
    std::multiset<Period> found;
    for (const Absence& absence : FinalAbsences(catalog_)({0, sealed}))
      found.emplace(absence.windows.begin, absence.windows.end, absence.unwatched);
    ASSERT_EQ(found, expected) << "seed " << seed;
  }
}

TEST_F(Absences, OfARetiredHostEndWithTheMachineThatHasTakenItsName) {
  for (const auto& [machine, first, ending, last] :
       {std::tuple(1, 10, pb::RETIRED, 20), std::tuple(2, 30, pb::NOT_ENDED, 0)}) {
    pb::Tenure& tenure = Add("a", first, ending, last);
    tenure.set_host_id(machine);
    tenure.mutable_origin()->set_machine(machine);
  }
  state_.mutable_roster(0)->set_name_taken_at(StartOf(30));
  Seal(50);
  EXPECT_EQ(Absent(0), std::pair(20L, 31L));
}

TEST_F(Absences, LastUntilAStreamThatGoesOnHasDefinedItsSockets) {
  Add("a", 10, pb::RETIRED, 20);
  Add("a", 20, pb::NOT_ENDED).set_defined_by(23);
  Add("b", 10, pb::SILENT, 20);
  Add("b", 40, pb::NOT_ENDED).set_defined_by(23);
  for (const Window before : {21, 22, 50}) Seal(before);
  EXPECT_EQ(Absent(0), std::pair(20L, 23L));
  EXPECT_EQ(Absent(1), std::pair(20L, 41L));
}

TEST_F(Absences, BeginAtAnUpgradeForHostsThatWereGivenUpBefore) {
  Seal(40);
  Add("away", 10, pb::SILENT, 20).set_left_at(StartOf(30));
  Add("back", 10, pb::SILENT, 20).set_left_at(StartOf(30));
  Add("long gone", -9000, pb::SILENT, -8000).set_left_at(StartOf(-8000));
  state_.mutable_former()->Swap(state_.mutable_roster());
  Add("back", 35, pb::NOT_ENDED);
  NoteEarlierAbsences(state_, catalog_);
  Seal(50);
  ASSERT_EQ(hosts_.absences_size(), 1);
  EXPECT_EQ(hosts_.absences(0).host(), "away");
  EXPECT_EQ(Absent(0), std::pair(40L, 50L));
}

TEST_F(Absences, ComeBeforeAStreamThatARestoredClusterHasForgotten) {
  Seal(10);
  pb::Tenure& tenure = Add("later", 30, pb::NOT_ENDED, 40);
  tenure.set_follows_loss(true);
  Seal(20);
  Seal(35);
  tenure.set_ending(pb::SILENT);
  Seal(50);
  ASSERT_EQ(hosts_.absences_size(), 2);
  EXPECT_EQ(Absent(0), std::pair(10L, 31L));
  EXPECT_EQ(Absent(1), std::pair(40L, 50L));
}

TEST_F(Absences, CoverARestoreThoughNoHostTellsOfIt) {
  Seal(10);
  pb::Missing& restore = *state_.add_restores();
  restore.set_from(StartOf(10));
  restore.set_to(StartOf(30));
  Seal(20);
  Seal(40);
  state_.clear_restores();
  Seal(50);
  const std::vector<Absence> found = FinalAbsences(catalog_)({0, 50});
  ASSERT_EQ(found.size(), 1);
  EXPECT_TRUE(found[0].restore);
  EXPECT_EQ(Absent(0), std::pair(10L, 31L));
}

TEST_F(Absences, SpareWhatADiskHasHandedBack) {
  Seal(15);
  Add("a", 10, pb::COPIES_LOST, 0).add_missing(1);
  Add("a", 30, pb::NOT_ENDED).set_follows_loss(true);
  Seal(16);
  state_.mutable_roster(0)->clear_missing();
  state_.mutable_roster(0)->mutable_end()->set_progress(StartOf(30));
  Seal(50);
  ASSERT_EQ(hosts_.absences_size(), 1);
  EXPECT_EQ(Absent(0), std::pair(30L, 30L));
}

TEST_F(Absences, CoverTheOpenWindowsOfAStreamThatWasDestroyed) {
  Seal(15);
  Add("a", 10, pb::COPIES_LOST, 20).set_destroyed_events(1);
  Seal(50);
  EXPECT_EQ(Absent(0), std::pair(15L, 21L));
}

TEST_F(Absences, OfAHostThatWasGivenUpLastUntilItReturnsOrForAnHour) {
  Add("a", 10, pb::RETIRED, 20);
  Add("b", 10, pb::SILENT, 20);
  Seal(50);
  state_.clear_roster();
  Seal(80);
  Add("a", 82, pb::NOT_ENDED);
  Seal(10'000);
  EXPECT_EQ(Absent(0), std::pair(20L, 83L));
  EXPECT_EQ(Absent(1), std::pair(20L, 52L + WindowOf(3600 * kSecond)));
}

TEST_F(Absences, StayAsTheyWereSealedHoweverManyFollow) {
  constexpr Window kEnd = 30 * kPageAbsences + 100;
  for (Window window = 10; window < kEnd; window += 10) {
    Add(std::to_string(window), window, pb::UNCLEAN_END, window + 1);
    Add(std::to_string(window), window + 3, pb::CLOSED);
    Seal(window + 10);
    state_.clear_roster();
  }
  const std::vector<std::string> parts = SerializeInPages(catalog_);
  EXPECT_LT(parts.back().size(), 1000) << "this part is written with every seal";
  const AbsencesIn absences = FinalAbsences(ParseCatalog(SerializeCatalog(catalog_)));
  for (Window window = 10; window < kEnd; window += 10) {
    ASSERT_EQ(absences({window + 4, window + 11}).size(), 0);
    ASSERT_EQ(absences({window + 1, window + 2}).at(0).host, std::to_string(window));
  }
  wire::Floors floors;
  floors.set_kept(kEnd / 2);
  Expire(catalog_, floors);
  EXPECT_EQ(catalog_.absence_pages_size(), 2);
}

TEST_F(Absences, OfAWholeFleetAreNotWrittenAgainWithEachSeal) {
  for (int i = 0; i < 5000; ++i) Add("web-" + std::to_string(i), 10, pb::SILENT, 20);
  Seal(50);
  state_.clear_roster();
  const std::vector<std::string> before = SerializeInPages(catalog_);
  catalog_ = ParseCatalog(SerializeCatalog(catalog_));
  Seal(60);
  const std::vector<std::string> after = SerializeInPages(catalog_);
  EXPECT_TRUE(after[0] == before[0]);
  EXPECT_LT(after.back().size(), 1000);
  EXPECT_EQ(FinalAbsences(catalog_)({59, 60}).size(), 5000);
}

TEST_F(Absences, IncludeAHostThatLeftTheRosterWithNoBatch) {
  Seal(10);
  Add("a", 20, pb::REPLACED).set_left_at(StartOf(33));
  state_.mutable_former()->Swap(state_.mutable_roster());
  Add("a", 30, pb::NOT_ENDED);
  for (const Window before : {25, 50, 60}) Seal(before);
  ASSERT_EQ(hosts_.absences_size(), 1);
  EXPECT_EQ(Absent(0), std::pair(20L, 31L));
}

}  // namespace
}  // namespace stitch::results
