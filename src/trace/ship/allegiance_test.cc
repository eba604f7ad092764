#include "trace/ship/allegiance.h"

#include <gmock/gmock.h>

#include "base/sim/world.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr ClusterId kOurs = 1;
constexpr ClusterId kOther = 2;

class Collector : public ::testing::Test {
 protected:
  Collector() {
    for (const char* address : {"a", "b", "c"}) world_.AddMachine(address);
  }

  // They advertise the addresses that they answer at, unless others are given.
  void Serve(const std::string& addresses, ClusterId cluster, uint32_t members,
             const std::string& known_as = "") {
    std::vector<std::string> advertised;
    for (const char address : known_as.empty() ? addresses : known_as)
      advertised.push_back({address});
    advertised.resize(members);
    for (const char address : addresses) {
      Stop({address});
      world_.Find({address})->Start([=, this](sim::Process& process) {
        auto network = std::make_shared<ClusterNetwork>(process, [=] { return cluster; });
        network->Introduce([=] { return advertised; });
        network->Handle("ingest.take", [=, this](const Message& call, const auto& respond) {
          takers_.insert(cluster);
          respond(call);
        });
        network->Handle(kExpectMethod, [=, this](const auto&, const auto&) {
          if (cluster == kOther) forewarnings_.push_back(world_.now());
        });
        return network;
      });
    }
  }

  void Stop(const std::string& addresses) {
    for (const char address : addresses) world_.Find({address})->Kill();
  }

  void Start(const std::vector<std::string>& seeds) {
    host_.Start([=](sim::Process& p) { return std::make_shared<Allegiance>(p, p, seeds); });
  }

  // The clusters that take a call, if every address gets one each second.
  std::set<ClusterId> TakersWithin(Nanos time) {
    takers_.clear();
    for (; time > 0; time -= kSecond) {
      for (const char* address : {"a", "b", "c"}) {
        host_.program<Allegiance>().Call(address, Network::Lane::kBulk, "ingest.take", {"head"},
                                         kSecond, [](const std::optional<Message>& reply) {
                                           if (reply) EXPECT_EQ(reply->head, "head");
                                         });
      }
      world_.RunFor(kSecond);
    }
    return takers_;
  }

  void StartIn(const std::vector<std::string>& seeds) {
    Serve("abc", kOurs, 3);
    Start(seeds);
    ASSERT_THAT(TakersWithin(2 * kSecond), ElementsAre(kOurs));
  }

  sim::World world_{1};
  sim::Machine& host_ = world_.AddMachine("host");
  std::set<ClusterId> takers_;
  std::vector<Nanos> forewarnings_;  // When the other cluster was asked to wait.
};

TEST_F(Collector, StaysWhileAnyOfItsStitchersAnswers) {
  StartIn({"a", "b", "c"});
  Serve("a", kOther, 1);
  Stop("b");
  EXPECT_THAT(TakersWithin(3 * Allegiance::kPatience), ElementsAre(kOurs));
}

TEST_F(Collector, StaysWhenItsOnlySeedGoesToALargerCluster) {
  StartIn({"a"});
  Serve("a", kOther, 5);
  EXPECT_THAT(TakersWithin(3 * Allegiance::kPatience), ElementsAre(kOurs));
}

TEST_F(Collector, StaysWhenMostOfItsSeedsGoToALargerCluster) {
  StartIn({"a", "b", "c"});
  Serve("ab", kOther, 5);
  EXPECT_THAT(TakersWithin(3 * Allegiance::kPatience), ElementsAre(kOurs));
}

TEST_F(Collector, StartsWithTheClusterOfMostSeeds) {
  Serve("a", kOther, 1);
  Serve("bc", kOurs, 3);
  Start({"a", "b", "c"});
  EXPECT_THAT(TakersWithin(5 * kSecond), ElementsAre(kOurs));
}

TEST_F(Collector, LeavesAStrangerThatAloneWasUpAtItsStart) {
  Serve("a", kOther, 1);
  Start({"a", "b", "c"});
  TakersWithin(2 * kSecond);
  Serve("bc", kOurs, 3);
  TakersWithin(2 * kSecond);
  EXPECT_THAT(TakersWithin(5 * kSecond), ElementsAre(kOurs));
}

TEST_F(Collector, SendsNothingToALargerStrangerThatOnlyAnswersSooner) {
  Serve("a", kOther, 5);
  Serve("bc", kOurs, 3);
  for (const char* address : {"b", "c"}) world_.Find(address)->Pause(kSecond / 2);
  Start({"a", "b", "c"});
  EXPECT_THAT(TakersWithin(5 * kSecond), ElementsAre(kOurs));
}

TEST_F(Collector, ThatIsGivenAnIdWaitsForNoSilentSeed) {
  Serve("ab", kOurs, 3);
  world_.Find("b")->Pause();
  Start({"a", "b"});
  Allegiance& network = host_.program<Allegiance>();
  network.Pin(kOurs);
  network.Call("a", Network::Lane::kBulk, "ingest.take", {}, kSecond, [](const auto&) {});
  world_.RunFor(kSecond / 2);
  EXPECT_THAT(takers_, ElementsAre(kOurs));
}

TEST_F(Collector, ThatIsGivenAnIdNeverGoesToAnotherCluster) {
  Serve("abc", kOther, 3);
  Start({"a", "b", "c"});
  host_.program<Allegiance>().Pin(kOurs);
  EXPECT_THAT(TakersWithin(3 * Allegiance::kPatience), IsEmpty());
  Serve("c", kOurs, 1);
  EXPECT_THAT(TakersWithin(2 * kSecond), ElementsAre(kOurs));
}

TEST_F(Collector, GoesOnIntoARebuiltClusterAtOnce) {
  StartIn({"a", "b", "c"});
  Serve("abc", kOther, 3);
  EXPECT_THAT(TakersWithin(2 * kSecond), ElementsAre(kOther));
}

TEST_F(Collector, WaitsBeforeItGoesToOneThatOnlyStaleNamesLeadTo) {
  StartIn({"a", "b", "c"});
  Stop("c");
  Serve("ab", kOther, 3, "xyz");
  EXPECT_THAT(TakersWithin(Allegiance::kPatience / 2), IsEmpty());
  Serve("abc", kOurs, 3);
  EXPECT_THAT(TakersWithin(2 * kSecond), ElementsAre(kOurs));
}

TEST_F(Collector, GoesBackWhenTheClusterThatItLeftHasItsSeedsAgain) {
  for (const bool restarts : {false, true}) {
    host_.Kill();
    StartIn({"a"});
    Serve("abc", kOther, 3);
    ASSERT_THAT(TakersWithin(5 * kSecond), ElementsAre(kOther));
    if (restarts) {
      const pb::Home home = host_.program<Allegiance>().home();
      host_.Kill();
      Start({"a"});
      host_.program<Allegiance>().Recall(home, [](const auto& why) { ADD_FAILURE() << why; });
    }
    Serve("a", kOurs, 3);
    world_.RunFor(5 * kSecond);
    EXPECT_EQ(host_.program<Allegiance>().home().cluster(), kOurs) << restarts;
  }
}

TEST_F(Collector, WaitsBeforeItGoesOnIntoASmallerOne) {
  StartIn({"a"});
  Stop("bc");
  Serve("a", kOther, 1);
  EXPECT_THAT(TakersWithin(Allegiance::kPatience - kSecond), IsEmpty());
  EXPECT_THAT(TakersWithin(5 * kSecond), ElementsAre(kOther));
}

TEST_F(Collector, WithASpoolForAClusterThatIsSilentWaitsBeforeItGoesElsewhere) {
  Serve("a", kOurs, 1);
  Start({"a"});
  TakersWithin(2 * kSecond);
  const pb::Home home = host_.program<Allegiance>().home();
  host_.Kill();
  Stop("a");
  Serve("b", kOther, 1);
  Start({"b"});
  host_.program<Allegiance>().Recall(home, [](const std::string& why) { ADD_FAILURE() << why; });
  EXPECT_THAT(TakersWithin(Allegiance::kPatience - kSecond), IsEmpty());
  EXPECT_THAT(TakersWithin(5 * kSecond), ElementsAre(kOther));
}

TEST_F(Collector, AsksNoStrangerToWaitWhileItsOwnClusterAnswersOrIfItIsGivenAnId) {
  StartIn({"a", "b", "c"});
  Serve("a", kOther, 1);
  TakersWithin(10 * kSecond);
  host_.program<Allegiance>().Pin(kOurs);
  Stop("bc");
  TakersWithin(10 * kSecond);
  EXPECT_THAT(forewarnings_, IsEmpty());
}

TEST_F(Collector, WhoseClusterComesAndGoesLetsAStrangerSeal) {
  StartIn({"a", "b", "c"});
  Serve("a", kOther, 1);
  for (int turn = 0; turn < 2; ++turn) {
    Stop("bc");
    TakersWithin(20 * kSecond);
    Serve("b", kOurs, 3);
    TakersWithin(2 * kSecond);
  }
  const auto is_pause = [](Nanos one, Nanos next) { return next - one >= 10 * kSecond; };
  EXPECT_NE(std::ranges::adjacent_find(forewarnings_, is_pause), forewarnings_.end());
}

TEST_F(Collector, SendsNothingToAStitcherThatNamesNoCluster) {
  world_.Find("a")->Start([this](sim::Process& process) {
    process.Handle("ingest.take", [this](const auto&, const auto&) { takers_.insert(0); });
    return nullptr;
  });
  Start({"a"});
  EXPECT_THAT(TakersWithin(5 * kSecond), IsEmpty());
}

}  // namespace
}  // namespace stitch
