// One wrong clock is outvoted at every moment.
#include <gtest/gtest.h>

#include "lab/sim/play_test.h"
#include "query/answers/local_answerer.h"
#include "trace/protocol/methods.h"
#include "trace/ship/cluster_clock.h"
#include "trace/ship/producer_test.h"

namespace stitch::trials {
namespace {

constexpr Nanos kHour = 3600 * kSecond;

// A collector's clock, on a host whose own is right.
struct Listener {
  explicit Listener(sim::Process& process, std::vector<std::string> cluster, uint64_t machine)
      : loop(process),
        directory(process, process, std::move(cluster), {.silent = [](const std::string&) {}}),
        clock(process, process, directory, [] {}, machine) {}

  Loop& loop;
  Directory directory;
  ClusterClock clock;
};

const Listener& Listen(Rig& rig, const std::vector<std::string>& cluster, uint64_t machine = 1) {
  sim::Machine& host = rig.world.AddMachine(fmt::format("listener{}", machine));
  host.Start(
      [=](sim::Process& process) { return std::make_shared<Listener>(process, cluster, machine); });
  return host.program<Listener>();
}

// The furthest that its idea of cluster time gets from the truth.
Nanos WorstError(Rig& rig, const Listener& listener, Nanos duration) {
  Nanos worst = 0;
  for (const Nanos end = rig.now() + duration; rig.now() < end; rig.world.RunFor(kSecond / 10)) {
    if (const std::optional<Nanos> offset = listener.clock.offset()) {
      worst = std::max(worst, std::abs(listener.loop.Steady() + *offset - rig.now()));
    }
  }
  return worst;
}

// What some collectors' clocks did, as seen ten times a second.
struct Drift {
  Nanos within_an_epoch = 0;  // The furthest that two were apart.
  Nanos mixed_for = 0;        // For how long their epochs differed.

  void Watch(Rig& rig, const std::vector<const Listener*>& listeners, Nanos duration) {
    for (; duration > 0; duration -= kSecond / 10) {
      rig.world.RunFor(kSecond / 10);
      std::map<uint32_t, std::set<Nanos>> times;
      for (const Listener* one : listeners) {
        if (const std::optional<Nanos> offset = one->clock.offset())
          times[one->clock.EpochOf(*offset)].insert(one->loop.Steady() + *offset);
      }
      if (times.size() > 1) mixed_for += kSecond / 10;
      for (const auto& [epoch, some] : times) {
        within_an_epoch = std::max(within_an_epoch, *some.rbegin() - *some.begin());
      }
    }
  }
};

TEST(WrongClocks, OfANewPairGiveWayToTheOneThatNtpHasSet) {
  for (const char* slow : {"node0", "node1"}) {
    const auto prepare = [slow](sim::Machine& machine) {
      if (machine.address() == slow) machine.clock_error -= kHour;
    };
    Play({.nodes = 2, .prepare = prepare, .ntp = true}, [](Rig& rig, Checker& checker) {
      for (const Rig::Server& server : rig.servers)
        ASSERT_NEAR(server.node().Now(), rig.now(), 100 * kMillisecond);
      checker.Conclude();
    });
  }
}

TEST(WrongClocks, ThatAreSteppedForwardKeepCollectorsTogether) {
  for (const auto& [nodes, step] : {std::pair(1, 800 * kMillisecond),
                                    {1, 3 * kSecond},
                                    {3, 3 * kSecond},
                                    {1, kHour},
                                    {3, 20 * kSecond}}) {
    Play({.nodes = nodes, .duration = 2 * kSecond}, [step = step](Rig& rig, Checker&) {
      std::vector<std::string> cluster;
      cluster.reserve(rig.servers.size());
      for (const Rig::Server& server : rig.servers) cluster.push_back(server.machine.address());
      std::vector<const Listener*> listeners;
      for (int i = 1; i <= 6; ++i) listeners.push_back(&Listen(rig, cluster, i));
      Drift drift;
      drift.Watch(rig, listeners, 70 * kSecond);
      for (Rig::Server& server : rig.servers) server.machine.clock_error += step;
      drift.Watch(rig, listeners, step < kClockDispute ? kSecond : 62 * kSecond);
      listeners.push_back(&Listen(rig, cluster, 7));
      drift.Watch(rig, listeners, 170 * kSecond);
      EXPECT_LT(drift.within_an_epoch, kWindowLength / 2) << step;
      EXPECT_LE(drift.mixed_for, step < kClockDispute ? 0 : 300 * kMillisecond) << step;
      EXPECT_NEAR(WorstError(rig, *listeners[0], kSecond), step, 50 * kMillisecond);
    });
  }
}

// The checker holds the cluster's digests against those of one linker that has all records.
TEST(WrongClocks, AStepPartsNoRequestFromItsCallees) {
  constexpr Nanos kDuration = 6 * kSecond;
  const auto shapes = [](const Workload& workload) {
    std::multiset<std::tuple<uint64_t, uint32_t, size_t, Origin>> all;
    for (const Bytes& graphs : workload.graphs) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        const Link root = request.nodes[0].hop.link;
        all.emplace(root.connection, root.position, OwnNodes(request).size(), request.origin);
      });
    }
    return all;
  };
  const char* seeds = std::getenv("STITCH_SEEDS");
  const auto trial = [&](size_t index) {
    const uint64_t seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000} + index;
    const Nanos step = (3000 + 1130 * (seed % 16)) * kMillisecond;
    Rig::Options options{.seed = seed, .nodes = index % 2 == 0 ? 1 : 9, .duration = kDuration};
    options.clock_step = step;
    options.replay = seed % 3 == 0;
    if (index % 4 == 1) options.node.linker_bytes = 200;
    return RunTrial(options, [&](Rig& rig, Checker& checker) {
      Require(shapes(rig.workload) == shapes(SteppingWorkloadOf(1, kDuration)),
              "a step of {} ms changes requests", step / kMillisecond);
      checker.Watch(kDuration + step);
      checker.Conclude();
    });
  };
  for (const Verdict& verdict : RunTrials(seeds ? std::stoul(seeds) : 6, 4, trial))
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation << "\n" << verdict.log;
}

TEST(WrongClocks, AStepIsTakenTogetherByNewCollectorsAndByThoseThatShareTheClock) {
  for (const int nodes : {1, 3}) {
    Play({.nodes = nodes, .duration = 2 * kSecond}, [](Rig& rig, Checker&) {
      std::vector listeners{&Listen(rig, {"node0"}, 1), &Listen(rig, {"node0"}, 2)};
      Drift drift;
      drift.Watch(rig, listeners, 70 * kSecond);
      for (Rig::Server& server : rig.servers) server.machine.clock_error += 30 * kSecond;
      rig.world.Find("listener1")->clock_error += 30 * kSecond;
      for (int i = 3; i < 8; ++i) {
        drift.Watch(rig, listeners, 2 * kSecond);
        listeners.push_back(&Listen(rig, {"node0"}, i));
      }
      drift.Watch(rig, listeners, 60 * kSecond);
      EXPECT_LT(drift.within_an_epoch, kWindowLength / 2);
      EXPECT_LE(drift.mixed_for, 300 * kMillisecond);
      EXPECT_NEAR(WorstError(rig, *listeners.back(), kSecond), 30 * kSecond, 50 * kMillisecond);
    });
  }
}

TEST(WrongClocks, OfTwoThatReturnFromAStopKeepNewCollectorsWithTheOld) {
  for (const auto& errors : {std::pair(-4, 0), {-3, 1}, {-25, 0}}) {
    Play({.duration = 2 * kSecond}, [&](Rig& rig, Checker&) {
      const std::vector<std::string> cluster{"node0", "node1", "node2"};
      Producer::Start(rig.world.AddMachine("running"),
                      {.cluster = cluster, .introduce = [](pb::OpenRequest& request) {
                         request.mutable_origin()->set_version("this");
                       }});
      std::vector listeners{&Listen(rig, cluster, 1), &Listen(rig, cluster, 2)};
      Drift drift;
      drift.Watch(rig, listeners, 10 * kSecond);
      for (Rig::Server& server : rig.servers) server.machine.Kill();
      rig.servers[0].machine.clock_error += errors.first * kSecond;
      rig.servers[1].machine.clock_error += errors.second * kSecond;
      for (int i = 3; i < 9; ++i) listeners.push_back(&Listen(rig, cluster, i));
      drift.Watch(rig, listeners, 30 * kSecond);
      rig.servers[0].machine.Restart();
      rig.servers[1].machine.Restart();
      drift.Watch(rig, listeners, 25 * kSecond);
      rig.servers[2].machine.Restart();
      drift.Watch(rig, listeners, 25 * kSecond);
      EXPECT_TRUE(listeners.back()->clock.offset());
      EXPECT_LT(drift.within_an_epoch, kWindowLength / 2) << errors.first;
      EXPECT_EQ(drift.mixed_for, 0) << errors.first;
    });
  }
}

TEST(WrongClocks, OfANewPairTheCollectorsSayWhichIsRight) {
  for (const Nanos error : {-kHour, kHour}) {
    const auto prepare = [error](sim::Machine& machine) {
      if (machine.address() == "node0") machine.clock_error += error;
    };
    Play({.nodes = 2, .duration = 2 * kSecond, .prepare = prepare}, [](Rig& rig, Checker&) {
      for (Rig::Host& host : rig.hosts) host.lag = 10 * kHour;
      const Listener& listener = Listen(rig, {"node0", "node1"});
      Listen(rig, {"node0", "node1"}, 2);
      rig.world.RunFor(15 * kSecond);
      EXPECT_LT(WorstError(rig, listener, 70 * kSecond), kSecond);
      EXPECT_TRUE(listener.clock.offset());
      for (const Rig::Server& server : rig.servers) {
        EXPECT_LT(std::abs(server.node().Now() - rig.now()), kSecond);
      }
    });
  }
}

TEST(WrongClocks, OneThatFoundsTheClusterMisleadsNoCollector) {
  struct Case {
    Nanos error;
    Nanos age;  // Of the first stitcher, when the collector starts.
    std::vector<std::string> addresses;
  };
  for (const Case& given :
       {Case{kHour, 100 * kSecond, {"node0", "node1", "node2"}},
        Case{-kHour, kSecond, {"node0", "node1", "node2"}}, Case{kHour, kSecond, {"node0"}}}) {
    Play({.nodes = 1, .duration = 2 * kSecond}, [&](Rig& rig, Checker&) {
      // As in a new cluster, nothing is sealed.
      for (Rig::Host& host : rig.hosts) host.lag = kHour;
      rig.servers[0].machine.clock_error += given.error;
      rig.world.RunFor(given.age);
      const Listener& listener = Listen(rig, given.addresses);
      for (int joined = 1; joined <= 3; ++joined) {
        EXPECT_LT(WorstError(rig, listener, 12 * kSecond), kSecond);
        if (joined < 3) rig.AddServer();
      }
      EXPECT_TRUE(listener.clock.offset());
    });
  }
}

TEST(WrongClocks, OneThatStartsFirstGivesNoTime) {
  Play({}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (Rig::Server& server : rig.servers) server.machine.Kill();
    rig.servers[0].machine.clock_error += kHour;
    rig.servers[0].machine.Restart();
    const Listener& listener = Listen(rig, {"node0"});
    rig.world.RunFor(12 * kSecond);
    EXPECT_FALSE(listener.clock.offset());
    rig.servers[1].machine.Restart();
    rig.servers[2].machine.Restart();
    EXPECT_LT(WorstError(rig, listener, 10 * kSecond), kSecond);
    EXPECT_TRUE(listener.clock.offset());
    checker.Conclude();
  });
}

TEST(WrongClocks, OneThatIsSecondsSlowStaysOutvotedAfterAllHaveStopped) {
  for (const auto& [lag, corrected] : {std::pair(4, false), {4, true}, {9, false}, {9, true}}) {
    Play({.duration = 45 * kSecond}, [&](Rig& rig, Checker& checker) {
      rig.servers[0].machine.clock_error -= lag * kSecond;
      checker.Watch(8 * kSecond);
      for (Rig::Server& server : rig.servers) server.machine.Kill();
      if (corrected) rig.servers[0].machine.clock_error += lag * kSecond;
      rig.world.RunFor(10 * kSecond);
      rig.servers[0].machine.Restart();
      rig.servers[1].machine.Restart();
      const Listener& listener = Listen(rig, {"node0", "node1"});
      EXPECT_LT(WorstError(rig, listener, 15 * kSecond), kSecond / 4);
      EXPECT_TRUE(listener.clock.offset());
      rig.servers[2].machine.Restart();
      checker.Conclude();
    });
  }
}

TEST(WrongClocks, ALagThatIsOutOfDateMovesNoTime) {
  // Their errors before a stop, and after it. The third clock is right then, and comes late.
  using Errors = std::array<int, 3>;
  for (const auto& [before, after] :
       {std::pair(Errors{4, 4, 4}, Errors{}), {Errors{-4, 3, 0}, Errors{0, 3, 0}}}) {
    Play({.duration = 45 * kSecond}, [&](Rig& rig, Checker&) {
      const auto set = [&](const Errors& errors) {
        for (size_t i = 0; i < 3; ++i) rig.servers[i].machine.clock_error = errors[i] * kSecond;
      };
      set(before);
      rig.world.RunFor(20 * kSecond);
      if (after == Errors{}) set(after);
      rig.world.RunFor(3 * kSecond);
      for (Rig::Server& server : rig.servers) server.machine.Kill();
      set(after);
      rig.world.RunFor(10 * kSecond);
      rig.servers[0].machine.Restart();
      rig.servers[1].machine.Restart();
      for (int step = 0; step < 500; ++step) {
        rig.world.RunFor(10 * kMillisecond);
        ASSERT_LT(rig.servers[0].node().Now() - rig.now(), kSecond / 4);
      }
    });
  }
}

TEST(WrongClocks, ALoneOneThatIsSoonCorrectedMovesNoCollector) {
  Play({.nodes = 1}, [](Rig& rig, Checker& checker) {
    const Listener& listener = Listen(rig, {"node0"});
    checker.Watch(8 * kSecond);
    rig.servers[0].machine.clock_error += 8 * kHour;
    EXPECT_LT(WorstError(rig, listener, 30 * kSecond), kSecond);
    rig.servers[0].machine.clock_error -= 8 * kHour;
    EXPECT_LT(WorstError(rig, listener, 20 * kSecond), kSecond);
    checker.Conclude();
  });
}

TEST(WrongClocks, ASlowOneAndACrashStopNoIngest) {
  for (const bool restart : {false, true}) {
    Play({.duration = 25 * kSecond}, [&](Rig& rig, Checker& checker) {
      rig.servers[0].machine.clock_error -= kHour;
      checker.Watch(8 * kSecond);
      rig.servers[1].machine.Kill();
      rig.servers[1].gone = true;
      checker.Watch(4 * kSecond);
      for (const size_t index : {0, 2}) {
        if (restart) rig.servers[index].machine.Restart();
      }
      checker.Watch(10 * kSecond);
      EXPECT_LT(rig.now() - rig.servers[2].node().Status().final_before(), 3 * kSecond);
      checker.Conclude();
    });
  }
}

TEST(WrongClocks, ACoordinatorsEndsNoFreshAnswers) {
  for (const Nanos error : {kHour, -kHour}) {
    Play({.duration = 30 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(8 * kSecond);
      rig.hosts.back().lag = kHour;
      sim::Machine& coordinator = rig.servers[InOrderOfId(rig)[0]].machine;
      for (const Nanos step : {error, -error}) {
        checker.Watch(4 * kSecond);
        coordinator.clock_error += step;
        coordinator.Restart();
        checker.Watch(7 * kSecond);
        for (const Rig::Server& server : rig.servers) {
          EXPECT_LT(rig.now() - StartOf(rig.Reader(server).GetExtent().windows.end), 3 * kSecond);
        }
      }
      rig.hosts.back().lag = 0;
      checker.Conclude();
    });
  }
}

TEST(WrongClocks, OneThatFallsBackAndIsCorrectedByARestartExpiresNothing) {
  Play({.nodes = 1, .duration = 3 * kSecond, .replay = true}, [](Rig& rig, Checker& checker) {
    sim::Machine& machine = rig.servers[0].machine;
    machine.clock_error -= 24 * kHour;
    checker.Conclude();
    machine.CutPower();
    machine.clock_error += 24 * kHour;
    machine.Restart();
    rig.world.RunFor(10 * kSecond);
    checker.Conclude();
  });
}

TEST(WrongClocks, AStitcherWithOneAnswersForTheClustersLatestSeconds) {
  Play({}, [](Rig& rig, Checker& checker) {
    const Rig::Server& wrong = rig.servers[0];
    wrong.machine.clock_error += kHour;
    checker.Watch(12 * kSecond);
    ClusterResults results = rig.Reader(wrong);
    LocalAnswerer answerer(results, {}, 1, [&] { return wrong.node().Now(); });
    const Page page = answerer.Ask({"windows", {{"range", "-5s..now"}}});
    EXPECT_NEAR(std::ranges::count(page.lines, '\n'), 8, 3);
  });
}

}  // namespace
}  // namespace stitch::trials
