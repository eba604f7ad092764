// What provisional results show while hosts are late, and what it costs to make them final.
#include <gmock/gmock.h>

#include <set>

#include "analysis/skeleton/local_join.h"
#include "analysis/slice/slicer.h"
#include "cluster/results/link/link_service.h"
#include "lab/sim/trial.h"
#include "query/answers/local_answerer.h"
#include "query/answers/reading.h"
#include "query/answers/words.h"

namespace stitch::trials {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr Nanos kForEver = 1000 * kSecond;
// Its workload has short requests and close clocks, and the next one long requests and far clocks.
constexpr uint64_t kPlainSeed = 8;
constexpr uint64_t kSkewedSeed = 2;
constexpr uint64_t kFewThreadsSeed = 1;

// Follows a trial as a user would, and counts what is linked.
class Observer {
 public:
  Observer(Rig& rig, Checker& checker) : rig_(rig), checker_(checker) {
    rig.world.on_call = [this](auto&, auto&, std::string_view method, const Message& message) {
      if (method != results::kLink.name) return;
      const auto link = *Unpack<results::wire::LinkRequest>(message);
      if (link.placement().preview()) return;
      eras.insert(link.era());
      const Window first = std::max(link.windows().begin(), WindowOf(rig_.workload.start));
      for (Window window = first; window < link.windows().end(); ++window)
        linked_[window].insert(link.era());
    };
  }
  ~Observer() { rig_.world.on_call = nullptr; }

  ClusterResults Reader() { return rig_.Reader(*rig_.AnyReady()); }
  Window Now() const { return WindowOf(rig_.now()); }

  // Returns the greatest age of the newest answer.
  Nanos Watch(Nanos duration) {
    Nanos oldest = 0;
    for (const Nanos end = rig_.now() + duration; rig_.now() < end;) {
      rig_.world.RunFor(kSecond / 4);
      try {
        ClusterResults results = Reader();
        const Extent extent = results.GetExtent();
        oldest = std::max(oldest, rig_.now() - StartOf(extent.windows.end));
        const Window first = std::max(extent.final_before, extent.windows.end - 2);
        Read(results, {first, extent.windows.end}, [&](const Request& one) {
          if (one.origin == Origin::kOutside || !one.doubts.Has(Doubt::kMissingCaller))
            shown_.insert(one.id.hash);
          roots_.insert(KeyOf(one.nodes[0]));
        });
      } catch (const Error&) {
        continue;
      }
    }
    return oldest;
  }

  // Besides the promises: every request that was ever shown is one from outside in the end. Only
  // one of another origin, which said that it may lack its caller, may instead be a part of one.
  void Conclude() {
    checker_.Conclude();
    ClusterResults results = Reader();
    std::set<uint64_t> made;
    Read(results, results.GetExtent().windows, [&](const Request& one) {
      if (one.origin == Origin::kOutside) made.insert(one.id.hash);
      for (const auto& node : OwnNodes(one)) roots_.erase(KeyOf(node));
    });
    EXPECT_THAT(roots_, IsEmpty());
    EXPECT_GT(shown_.size(), 10);
    EXPECT_EQ(std::erase_if(shown_, [&](uint64_t hash) { return !made.contains(hash); }), 0);
  }

  uint64_t Made(WindowRange windows) const {
    uint64_t requests = 0;
    for (const auto& [window, head] : rig_.workload.reference) {
      if (window >= windows.begin && window < windows.end) requests += head.requests;
    }
    return requests;
  }

  // From `none_from` on, every entry host is missing.
  void ExpectNoRequestTooMany(Window none_from = kEndOfTime) {
    for (const WindowInfo& info : Reader().Windows(kAllTime)) {
      EXPECT_LE(RequestsIn({info}), Made({info.window, std::min(info.window + 1, none_from)}))
          << info.window;
    }
  }
  // The same while stitchers are down. Returns whether there was an answer.
  bool TryToCount(Window none_from = kEndOfTime) {
    try {
      ExpectNoRequestTooMany(none_from);
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  // The windows that the exact lane has linked more than once.
  size_t JoinedAgain() const {
    return std::ranges::count_if(linked_, [](const auto& one) { return one.second.size() > 1; });
  }

  std::set<uint64_t> eras;  // Of the exact lane.

 private:
  using HopKey = std::pair<std::string, Nanos>;
  static HopKey KeyOf(const auto& node) { return {std::string(node.hop.host), node.hop.start}; }

  static void Read(Results& results, WindowRange windows,
                   const std::function<void(const Request&)>& visit) {
    for (Window window = windows.begin; window < windows.end; ++window) {
      for (const Bytes& graphs : results.Graphs(window, false))
        ForEachRequest(graphs.view(), visit);
    }
  }

  Rig& rig_;
  Checker& checker_;
  std::map<Window, std::set<uint64_t>> linked_;  // By which eras.
  std::set<uint64_t> shown_;
  std::set<HopKey> roots_;
};

void Play(const Rig::Options& options, const std::function<void(Rig&, Observer&)>& scenario) {
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    Observer observer(rig, checker);
    checker.Watch(9 * kSecond);
    scenario(rig, observer);
    observer.Conclude();
  });
  EXPECT_EQ(verdict.violation, "");
  if (::testing::Test::HasFailure()) fmt::print(stderr, "{}", verdict.log);
}

void Lag(Rig& rig, std::string_view tier, Nanos lag) {
  for (Rig::Host& host : rig.hosts) {
    if (host.name().starts_with(tier)) host.lag = lag;
  }
}

TEST(LateHosts, TheCalleesOfALateHostAreNoRequests) {
  for (const uint64_t seed : {kPlainSeed, kSkewedSeed}) {
    for (const std::string_view tier : {"gateway", "order", "ledger"}) {
      Play({.seed = seed, .duration = 20 * kSecond}, [&](Rig& rig, Observer& observer) {
        observer.Watch(kSecond);
        Lag(rig, tier, kForEver);
        EXPECT_LT(observer.Watch(6 * kSecond), 3 * kSecond) << tier;
        Lag(rig, tier, 0);
        rig.hosts.back().lag = 2 * kSecond;
        observer.Watch(4 * kSecond);
        rig.hosts.back().lag = 0;
      });
    }
  }
}

// The first window that has the host again is read before the last one without it is linked.
TEST(LateHosts, TheWindowsInWhichACallerReturnsInventNoRequests) {
  Play({.seed = kPlainSeed, .duration = 40 * kSecond}, [](Rig& rig, Observer& observer) {
    std::set<Window> doubted;
    const auto count = rig.world.on_call;
    rig.world.on_call = [&](auto& from, auto& to, std::string_view method, Message& message) {
      count(from, to, method, message);
      if (method != results::kLink.name) return;
      const auto link = *Unpack<results::wire::LinkRequest>(message);
      for (const auto& unread : link.caution().unread()) {
        const Window back = unread.windows().rbegin()->end();
        if (link.windows().begin() < back && back < link.read_before()) doubted.insert(back);
      }
    };
    // So the exact lane does not take the preview's place.
    rig.hosts.back().lag = kForEver;
    for (int outage = 0; outage < 4; ++outage) {
      Lag(rig, "gateway", kForEver);
      observer.Watch(3 * kSecond);
      Lag(rig, "gateway", 0);
      for (int look = 0; look < 40; ++look) {
        rig.world.RunFor(kSecond / 12);
        observer.ExpectNoRequestTooMany();
      }
    }
    EXPECT_THAT(doubted, Not(IsEmpty()));
    rig.world.on_call = count;
    rig.hosts.back().lag = 0;
  });
}

TEST(LateHosts, TheWindowsInWhichTwoStitchersDieInventNoRequests) {
  for (size_t first = 0; first < 4; ++first) {
    const auto scenario = [first](Rig& rig, Checker& checker) {
      Observer observer(rig, checker);
      checker.Watch(9 * kSecond);
      for (const size_t victim : {first, first + 1}) rig.servers[victim].machine.CutPower();
      int answered = 0;
      for (int look = 0; look < 100; ++look) {
        for (const size_t victim : {first, first + 1}) {
          if (look == 50) rig.servers[victim].machine.Restart();
        }
        rig.world.RunFor(kSecond / 10);
        answered += observer.TryToCount();
      }
      EXPECT_GT(answered, 40);
      checker.Conclude();
    };
    EXPECT_EQ(
        RunTrial({.seed = kPlainSeed, .nodes = 5, .duration = 25 * kSecond}, scenario).violation,
        "");
  }
}

// The cold start has no residue, and the drivers after it have only what that one left.
TEST(LateHosts, NoRequestIsInventedAfterBothResiduesWereAwayWithoutACaller) {
  for (size_t first = 0; first < 4; ++first) {
    const auto scenario = [first](Rig& rig, Checker& checker) {
      Observer observer(rig, checker);
      checker.Watch(9 * kSecond);
      Lag(rig, "gateway", kForEver);
      const Window cut = observer.Now();
      int answered = 0;
      for (int look = 0; look < 150; ++look) {
        for (const size_t victim : {first, first + 1}) {
          if (look == 10) rig.servers[victim].machine.CutPower();
          if (look == 100) rig.servers[victim].machine.Restart();
        }
        if (look == 75) rig.servers[(first + 3) % 5].machine.Restart();
        rig.world.RunFor(kSecond / 10);
        answered += observer.TryToCount(cut + 2);
      }
      EXPECT_GT(answered, 40);
      Lag(rig, "gateway", 0);
      checker.Conclude();
    };
    const Rig::Options options{.seed = kPlainSeed, .nodes = 5, .duration = 60 * kSecond};
    EXPECT_EQ(RunTrial(options, scenario).violation, "");
  }
}

TEST(LateHosts, NoRequestIsInventedAfterThePreviewSkipsAheadWithoutACaller) {
  Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [](Rig& rig, Observer& observer) {
    observer.Watch(2 * kSecond);
    Lag(rig, "gateway", kForEver);
    const auto count = rig.world.on_call;
    bool skipped = false;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, Message& message) {
      if (method == results::kStart.name)
        skipped |= Unpack<results::wire::StartRequest>(message)->cold();
      if (method != results::kLink.name) return;
      results::wire::LinkRequest other;
      other.set_era(2);
      message.head += other.SerializeAsString();
    };
    rig.world.RunFor(8 * kSecond);
    rig.world.on_call = count;
    for (int look = 0; look < 50; ++look) {
      rig.world.RunFor(kSecond / 10);
      observer.ExpectNoRequestTooMany();
    }
    EXPECT_TRUE(skipped);
    Lag(rig, "gateway", 0);
    rig.hosts.back().lag = 2 * kSecond;
    observer.Watch(5 * kSecond);
    rig.hosts.back().lag = 0;
  });
}

TEST(LateHosts, WhoCallsWhomIsRememberedWhenEveryStitcherRestarts) {
  Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [](Rig& rig, Observer& observer) {
    rig.hosts.back().lag = kForEver;
    observer.Watch(10 * kSecond);
    Lag(rig, "gateway", kForEver);
    rig.hosts.back().lag = 0;
    for (Rig::Server& server : rig.servers) server.machine.Restart();
    rig.world.RunFor(8 * kSecond);
    EXPECT_LT(observer.Watch(5 * kSecond), 3 * kSecond);
    Lag(rig, "gateway", 0);
  });
}

TEST(LateHosts, RequestsAreStillCountedWhenAnyStitcherDiesWhileAHostIsDead) {
  for (size_t victim = 0; victim < 4; ++victim) {
    Play({.seed = kPlainSeed, .nodes = 4, .duration = 40 * kSecond, .node = {}},
         [&](Rig& rig, Observer& observer) {
           rig.hosts.back().lag = kForEver;
           observer.Watch(12 * kSecond);
           rig.servers[victim].machine.CutPower();
           rig.servers[victim].gone = true;
           const WindowRange after{observer.Now() + 2, observer.Now() + 14};
           observer.Watch(15 * kSecond);
           EXPECT_GT(RequestsIn(observer.Reader().Summarize(after)), observer.Made(after) / 2);
           rig.hosts.back().lag = 0;
         });
  }
}

TEST(LateHosts, APreviewNamesTheHostsThatItLackedUntilTheExactLaneHasTheirData) {
  Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [](Rig& rig, Observer& observer) {
    Rig::Host& dead = rig.hosts.back();
    dead.lag = kForEver;
    observer.Watch(5 * kSecond);
    Lag(rig, "gateway", kForEver);
    const WindowRange outage{observer.Now() + 2, observer.Now() + 10};
    observer.Watch(8 * kSecond);
    std::vector<WindowInfo> windows = observer.Reader().Windows(outage);
    EXPECT_EQ(RequestsIn(windows), 0);
    EXPECT_THAT(windows, Each(Field(&WindowInfo::waiting_for, Contains(HasSubstr("gateway")))));

    Lag(rig, "gateway", 0);
    const WindowRange since{observer.Now() + 2, observer.Now() + 6};
    EXPECT_LT(observer.Watch(5 * kSecond), 2 * kSecond);
    windows = observer.Reader().Windows(outage);
    EXPECT_THAT(windows,
                AllOf(Not(IsEmpty()), Each(Field(&WindowInfo::final, false)),
                      Each(Field(&WindowInfo::waiting_for, Contains(HasSubstr("gateway"))))));
    EXPECT_THAT(observer.Reader().Windows(since),
                Each(Field(&WindowInfo::waiting_for, ElementsAre(dead.name()))));
    EXPECT_EQ(RequestsIn(observer.Reader().Windows(since)), observer.Made(since));

    dead.lag = 0;
    observer.Watch(6 * kSecond);  // Others may have been behind the same link.
    EXPECT_EQ(RequestsIn(observer.Reader().Windows(outage)), observer.Made(outage));
  });
}

TEST(LateHosts, AStitcherThatDiesTakesNoProvisionalResultWithIt) {
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.seed = kPlainSeed, .duration = 35 * kSecond}, [&](Rig& rig, Observer& observer) {
      rig.hosts.back().lag = kForEver;
      const WindowRange early{observer.Now() + 4, observer.Now() + 10};
      observer.Watch(15 * kSecond);
      const uint64_t before = RequestsIn(observer.Reader().Summarize(early), kAllTraffic);
      EXPECT_GT(before, 0);
      rig.servers[victim].machine.CutPower();
      rig.servers[victim].gone = true;
      observer.Watch(5 * kSecond);
      EXPECT_LT(observer.Watch(3 * kSecond), 2 * kSecond);
      EXPECT_EQ(RequestsIn(observer.Reader().Summarize(early), kAllTraffic), before);
      rig.hosts.back().lag = 0;
    });
  }
}

// Its answers are older than those for which a backlog waits, and waiting cannot help that.
TEST(LateHosts, ABacklogDrainsThoughEveryHostIsAlwaysALittleLate) {
  Play({.seed = kPlainSeed, .duration = 100 * kSecond}, [](Rig& rig, Observer& observer) {
    Lag(rig, "", 3 * kSecond);
    rig.hosts.back().lag = kForEver;
    observer.Watch(30 * kSecond);
    rig.hosts.back().lag = 3 * kSecond;
    for (Rig::Server& server : rig.servers) server.machine.compute_time = 60 * kMillisecond;
    observer.Watch(55 * kSecond);
    EXPECT_LT(rig.now() - StartOf(observer.Reader().GetExtent().final_before), 7 * kSecond);
    Lag(rig, "", 0);
  });
}

// What one join makes of the batches that the hosts have sent. What a slicer still holds is no
// part of that.
std::map<Window, uint64_t> DigestsOfWhatWasSent(const Rig& rig) {
  WindowRange windows{WindowOf(rig.workload.start), 0};
  LocalJoin join(1, kSkewWindows);
  for (const Rig::Host& host : rig.hosts) {
    const BatchHeader& first = host.batches[0].header;
    Slicer slicer(WindowOf(first.begin + first.clock_offset));
    std::vector<SlicedWindow> sliced;
    for (size_t i = 0; i < host.offered; ++i) slicer.Push(host.batches[i].bytes.view(), sliced);
    for (const SlicedWindow& one : sliced) join.AddRecords(one.window, {&one.records, 1});
    windows.end = std::max(windows.end, slicer.next_window());
  }
  std::map<Window, uint64_t> digests;
  for (const Piece& piece : join.Settle(windows, true)) digests[piece.window] += piece.head.digest;
  return digests;
}

// Hosts die 6 s apart and are waited for for 10 s, so the seal is always behind.
void PlayDeaths(uint64_t seed, const std::function<void(Rig&, Observer&)>& between) {
  Rig::Options options{.seed = seed, .duration = 35 * kSecond};
  options.node.silence_limit = 10 * kSecond;
  const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
    Observer observer(rig, checker);
    checker.Watch(9 * kSecond);
    for (const size_t victim : {seed % rig.hosts.size(), (seed + 1) % rig.hosts.size()}) {
      rig.hosts[victim].lag = kForEver;
      observer.Watch(6 * kSecond);
      between(rig, observer);
    }
    observer.Watch(rig.workload.end + 15 * kSecond - rig.now());
    std::map<Window, uint64_t> digests;
    for (const WindowInfo& info : observer.Reader().Windows(kAllTime)) {
      if (info.final) digests[info.window] = info.head.digest;
    }
    EXPECT_EQ(digests, DigestsOfWhatWasSent(rig));
    // The dead hosts have gone on calling others.
    const auto made = static_cast<double>(observer.Made(kAllTime));
    EXPECT_LE(RequestsIn(observer.Reader().Windows(kAllTime)), made);
  });
  EXPECT_EQ(verdict.violation, "");
  if (::testing::Test::HasFailure()) fmt::print(stderr, "seed {}\n{}", seed, verdict.log);
}

// Before, while and after each host in turn is cut off for longer than the limit.
TEST(LateHosts, WindowsThatAreSealedWithoutAHostSaySoForGood) {
  for (uint64_t victim = 0; victim < 3; ++victim) {
    Rig::Options options{.seed = kPlainSeed, .duration = 30 * kSecond};
    options.node.silence_limit = 5 * kSecond;
    const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
      Observer observer(rig, checker);
      Rig::Host& host = rig.hosts[victim];
      checker.retirement = true;
      checker.Watch(9 * kSecond);
      const Window cut = observer.Now();
      host.lag = kForEver;
      checker.Watch(10 * kSecond);
      const Window back = observer.Reader().GetExtent().final_before;
      host.lag = 0;
      checker.Watch(rig.workload.end + 5 * kSecond - rig.now());
      for (Rig::Server& server : rig.servers) server.machine.Restart();
      rig.world.RunFor(10 * kSecond);

      ClusterResults results = observer.Reader();
      const Extent extent = results.GetExtent();
      EXPECT_THAT(SealedWithout({0, cut - 2}, extent), IsEmpty());
      EXPECT_THAT(SealedWithout({back + 6, kEndOfTime}, extent), IsEmpty());
      ASSERT_GT(back, cut + 10);
      for (Window window = cut + 1; window < back; ++window) {
        EXPECT_THAT(SealedWithout({window, window + 1}, extent), ElementsAre(host.name()));
      }
      const std::string range = RangeText({cut + 1, back});
      for (const char* question : {"windows", "heatmap", "requests", "why", "blame"}) {
        const Page page = LocalAnswerer(results).Ask({question, {{"range", range}}});
        EXPECT_THAT(page.note + page.lines, HasSubstr("stored without host " + host.name()));
      }
      EXPECT_LE(RequestsIn(results.Windows({cut, back})), observer.Made({cut, back}));
    });
    EXPECT_EQ(verdict.violation, "");
  }
}

// Another host holds up the seal meanwhile.
TEST(LateHosts, OneThatIsRetiredAndReturnsBeforeItsWindowsAreStoredLosesNothing) {
  for (const uint64_t seed : {kPlainSeed, kFewThreadsSeed}) {
    for (size_t victim = 0; victim < 3; ++victim) {
      const auto scenario = [&](Rig& rig, Checker& checker) {
        checker.retirement = true;
        checker.Watch((9 + 3 * victim) * kSecond);
        rig.hosts.back().lag = kForEver;
        checker.Watch(2 * kSecond);
        rig.hosts[victim].lag = kForEver;
        rig.Retire(rig.hosts[victim]);
        checker.Watch(15 * kSecond);
        rig.hosts[victim].lag = 15 * kSecond;
        checker.Watch(11 * kSecond);
        for (Rig::Server& server : rig.servers) server.machine.Restart();
        Lag(rig, "", 0);
        checker.Conclude();
        std::map<Window, uint64_t> digests, clean;
        for (const WindowInfo& info : rig.Reader(rig.servers[0]).Windows(kAllTime))
          digests[info.window] = info.head.digest;
        for (const auto& [window, head] : rig.workload.reference) clean[window] = head.digest;
        EXPECT_EQ(digests, clean) << seed << " " << victim;
      };
      EXPECT_EQ(RunTrial({.seed = seed, .duration = 45 * kSecond}, scenario).violation, "");
    }
  }
}

// Its collector started while it alone was cut off, so the seal could not wait for it.
TEST(LateHosts, WindowsSaySoWhenAnUnknownHostBringsEventsForThem) {
  const Verdict verdict = RunTrial({.duration = 30 * kSecond}, [](Rig& rig, Checker&) {
    rig.world.RunFor(20 * kSecond);
    const Extent early = rig.Reader(rig.servers[0]).GetExtent();
    const auto windows = [&](const Rig::Server& server) {
      ClusterResults results = rig.Reader(server);
      return LocalAnswerer(results).Ask(
          {"windows", {{"range", RangeText({early.windows.begin, early.final_before})}}});
    };
    const std::string sealed = windows(rig.servers[0]).lines;
    WindowRange traced;
    for (uint64_t i = 0, events = 0; i < 30; ++i) {
      QueuedBatch batch = rig.hosts[0].batches[10 + i];
      BatchHeader& header = batch.header;
      header.stream = 1;
      header.sequence = i;
      header.first_event = std::exchange(events, events + header.events);
      header.last = i == 29;
      header.host = "unknown";
      batch.bytes = Bytes(ReplaceBatchHeader(batch.bytes.view(), header));
      rig.hosts[0].shipper().Offer(batch);
      if (i == 0) traced.begin = WindowOf(header.begin + header.clock_offset);
      traced.end = WindowOf(header.progress + header.clock_offset) + 1;
    }
    rig.world.RunFor(6 * kSecond);
    for (const Rig::Server& server : rig.servers) {
      ClusterResults results = rig.Reader(server);
      EXPECT_GT(results.GetAudit().settled.unmatched[static_cast<size_t>(Unmatched::kLate)].count,
                0);
      const std::vector<Absence> named = results.GetExtent().absences(kAllTime);
      ASSERT_EQ(named.size(), 1);
      EXPECT_EQ(named[0].host, "unknown");
      EXPECT_EQ(named[0].windows.begin, traced.begin);
      EXPECT_EQ(named[0].windows.end, traced.end);
      EXPECT_EQ(windows(server).lines, sealed);
      EXPECT_THAT(windows(server).note, HasSubstr("stored without host unknown"));
    }
  });
  EXPECT_EQ(verdict.violation, "");
}

TEST(LateHosts, HostsThatDieCostNoSecondJoinAndTheSealIsLateByTheLimitAlone) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    PlayDeaths(seed, [](Rig& rig, Observer& observer) {
      for (int look = 0; look < 12; ++look) {
        EXPECT_LT(observer.Watch(kSecond / 4), 2 * kSecond);
        EXPECT_LT(rig.now() - StartOf(observer.Reader().GetExtent().final_before), 13 * kSecond);
      }
      EXPECT_EQ(observer.JoinedAgain(), 0);
    });
  }
}

TEST(LateHosts, ResultsAreExactThoughHostsDiePauseAndStitchersRestartBeforeTheSeal) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    PlayDeaths(seed, [seed](Rig& rig, Observer& observer) {
      Rig::Host& paused = rig.hosts[(seed + 2) % rig.hosts.size()];
      paused.lag = kForEver;
      observer.Watch(2 * kSecond);
      rig.servers[rig.world.Random() % rig.servers.size()].machine.Restart();
      observer.Watch(kSecond);
      paused.lag = 0;
    });
  }
}

TEST(LateHosts, AWholeTierThatIsLateFromTheStartMakesNoRequestsOfItsCallees) {
  const Rig::Options options{.seed = kPlainSeed, .duration = 20 * kSecond};
  const Verdict verdict = RunTrial(options, [](Rig& rig, Checker& checker) {
    Observer observer(rig, checker);
    Lag(rig, "gateway", kForEver);
    observer.Watch(12 * kSecond);
    Lag(rig, "gateway", 0);
    rig.hosts.back().lag = 2 * kSecond;
    observer.Watch(8 * kSecond);
    rig.hosts.back().lag = 0;
    observer.Conclude();
  });
  EXPECT_EQ(verdict.violation, "");
}

// Its first windows have come, but only after the fresh join has passed them.
TEST(LateHosts, ATierThatIsAlwaysBehindMakesNoRequestsOfItsCallees) {
  const Rig::Options options{.seed = kPlainSeed, .duration = 20 * kSecond};
  const Verdict verdict = RunTrial(options, [](Rig& rig, Checker& checker) {
    Observer observer(rig, checker);
    Lag(rig, "gateway", 5 * kSecond);
    for (int look = 0; look < 100; ++look) {
      rig.world.RunFor(kSecond / 4);
      observer.ExpectNoRequestTooMany();
    }
    Lag(rig, "gateway", 0);
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "");
}

TEST(LateHosts, RequestsAreCountedOnceTheSealKnowsAHostThatIsAlwaysBehind) {
  const Rig::Options options{.seed = kPlainSeed, .duration = 20 * kSecond};
  const Verdict verdict = RunTrial(options, [](Rig& rig, Checker& checker) {
    Observer observer(rig, checker);
    Lag(rig, "order", 5 * kSecond);
    checker.Watch(20 * kSecond);
    const WindowRange fresh{observer.Now() - 9, observer.Now() - 4};
    EXPECT_EQ(RequestsIn(observer.Reader().Windows(fresh)), observer.Made(fresh));
    Lag(rig, "order", 0);
    checker.Conclude();
  });
  EXPECT_EQ(verdict.violation, "");
}

TEST(LateHosts, AHostThatKeepsPausingAddsNoEraToTheSeal) {
  Play({.seed = kPlainSeed, .duration = 200 * kSecond}, [](Rig& rig, Observer& observer) {
    observer.Watch(kSecond);
    observer.eras.clear();
    for (int pause = 0; pause < 36; ++pause) {
      rig.hosts.back().lag = kForEver;
      EXPECT_LT(observer.Watch(2 * kSecond), 3 * kSecond);
      rig.hosts.back().lag = 0;
      observer.Watch(3 * kSecond);
      EXPECT_LT(rig.now() - StartOf(observer.Reader().GetExtent().final_before), 4 * kSecond);
    }
    EXPECT_EQ(observer.eras.size(), 1);
  });
}

TEST(LateHosts, AnswersStayFreshWhenResultsThatWaitHaveFilledTheirShareOfTheDisk) {
  for (const bool etcd_away : {false, true}) {
    Rig::Options options{.seed = kPlainSeed, .duration = 100 * kSecond};
    options.node.disk = 4 << 20;
    const Verdict verdict = RunTrial(options, [&](Rig& rig, Checker& checker) {
      Observer observer(rig, checker);
      checker.retention = true;
      checker.Watch(9 * kSecond);
      rig.world.faults.etcd_away = etcd_away;
      rig.hosts.back().lag = etcd_away ? 0 : kForEver;
      for (int look = 0; look < 35; ++look) {
        EXPECT_LT(observer.Watch(kSecond), 3 * kSecond);
        checker.Watch(kSecond);
      }
      ClusterResults results = observer.Reader();
      const Window end = results.GetExtent().windows.end;
      for (const WindowInfo& info : results.Windows({end - 12, end - 4})) {
        const Page page = LocalAnswerer(results).Ask(
            {"requests",
             {{"range", RangeText({info.window, info.window + 1})}, {"origin", "all"}}});
        EXPECT_EQ(page.note.find("outgrown") != std::string::npos,
                  std::cmp_less(std::ranges::count(page.lines, '\n'), info.head.requests));
      }
      rig.world.faults.etcd_away = false;
      rig.hosts.back().lag = 0;
      checker.Conclude();
    });
    EXPECT_EQ(verdict.violation, "") << verdict.log;
  }
}

TEST(LateHosts, WhatIsWholeIsJoinedOnce) {
  Play({.seed = kPlainSeed, .duration = 100 * kSecond}, [](Rig& rig, Observer& observer) {
    rig.world.faults.etcd_away = true;
    observer.Watch(15 * kSecond);
    rig.world.faults.etcd_away = false;
    const Window joined = observer.Reader().GetExtent().windows.end;
    while (observer.Reader().GetExtent().final_before < joined) observer.Watch(kSecond / 4);
    EXPECT_EQ(observer.JoinedAgain(), 0);
  });
}

}  // namespace
}  // namespace stitch::trials
