// Drains, and what `status` tells an operator who is about to destroy a disk.
#include <gmock/gmock.h>

#include "cluster/results/calls.h"
#include "lab/sim/play_test.h"
#include "query/answers/reading.h"
#include "trace/protocol/methods.h"

namespace stitch::trials {
namespace {

using ::testing::HasSubstr;

pb::ClusterStatus StatusOf(Rig& rig, size_t index) {
  return Ask<pb::ClusterStatus>(rig, rig.servers[index], kStatusMethod, pb::StatusRequest());
}

pb::AdminReply Drain(Rig& rig, size_t through, size_t index, bool force = false, NodeId node = 0) {
  pb::DrainRequest request;
  request.set_address(rig.servers[index].machine.address());
  request.set_force(force);
  request.set_node(node);
  return Ask<pb::AdminReply>(rig, rig.servers[through], kDrainMethod, request);
}

// Every stream has ended and is sealed, so only results keep a member from leaving.
void Settle(Rig& rig, Checker& checker) {
  checker.Conclude();
  rig.world.RunFor(5 * kSecond);
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
}

// A move is either under way on a slow link, or has copied nothing since its reads are spoilt.
enum class Hindrance : uint8_t { kSlowLink, kSpoiltReads };

// Starts to move a lone stitcher's results to a second one.
pb::AdminReply StartAMove(Rig& rig, Checker& checker, Hindrance hindrance) {
  Settle(rig, checker);
  if (hindrance == Hindrance::kSlowLink) {
    rig.servers[0].machine.link_rate = 20'000;
  } else {
    rig.world.on_call = [](auto&, auto&, std::string_view method, Message& request) {
      if (method == results::kRead.name) request = {};
    };
  }
  const Rig::Server& taker = rig.AddServer();
  rig.world.RunUntil([&] { return taker.ready(); }, 10 * kSecond);
  return Drain(rig, 1, 0);
}

void StopHindering(Rig& rig) {
  rig.servers[0].machine.link_rate = 0;
  rig.world.on_call = nullptr;
}

class Moves : public ::testing::TestWithParam<Hindrance> {};
INSTANTIATE_TEST_SUITE_P(Drains, Moves,
                         ::testing::Values(Hindrance::kSlowLink, Hindrance::kSpoiltReads));

TEST_P(Moves, WaitForAStitcherThatStandsStillWithTheOnlyCopy) {
  Play({.nodes = 1, .duration = 6 * kSecond}, [](Rig& rig, Checker& checker) {
    const NodeId node = StartAMove(rig, checker, GetParam()).node();
    rig.servers[0].machine.Pause();
    rig.world.RunFor(20 * kSecond);
    EXPECT_THAT(Drain(rig, 1, 0, false, node).error(), HasSubstr("may have the only copy"));
    StopHindering(rig);
    rig.servers[0].machine.Resume();
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.servers[0].gone; }, 20 * kSecond));
    EXPECT_EQ(Drain(rig, 1, 0, false, node).status(), pb::AdminReply::ABSENT);
    checker.Conclude();
  });
}

TEST_P(Moves, WaitForAStitcherThatRestartsOnASlowDisk) {
  Play({.nodes = 1, .duration = 6 * kSecond}, [](Rig& rig, Checker& checker) {
    StartAMove(rig, checker, GetParam());
    sim::Machine& leaving = rig.servers[0].machine;
    leaving.Kill();
    leaving.disk_time = 2 * kSecond;
    leaving.Restart();
    rig.world.RunFor(10 * kSecond);
    leaving.disk_time = 4 * kMillisecond;
    StopHindering(rig);
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.servers[0].gone; }, 60 * kSecond));
    checker.Conclude();
  });
}

TEST(Drains, OfTwoThatAreCutOffTogetherLoseNothing) {
  for (size_t second = 1; second < 5; ++second) {
    Play({.nodes = 5, .duration = 4 * kSecond}, [&](Rig& rig, Checker& checker) {
      Settle(rig, checker);
      for (const size_t index : {size_t{0}, second}) rig.servers[index].machine.Pause();
      for (const size_t index : {size_t{0}, second}) Drain(rig, second % 4 + 1, index);
      rig.world.RunFor(10 * kSecond);
      for (const size_t index : {size_t{0}, second}) rig.servers[index].machine.Resume();
      const auto both_left = [&] { return rig.servers[0].gone && rig.servers[second].gone; };
      EXPECT_TRUE(rig.world.RunUntil(both_left, 30 * kSecond));
      checker.Conclude();
    });
  }
}

TEST(Drains, GiveUpADeadStitcherOnceAllIsCopied) {
  Play({.duration = 6 * kSecond}, [](Rig& rig, Checker& checker) {
    Settle(rig, checker);
    rig.servers[0].machine.Kill();
    rig.servers[0].gone = true;
    const NodeId node = Drain(rig, 1, 0).node();
    rig.world.RunFor(10 * kSecond);
    EXPECT_EQ(Drain(rig, 1, 0, false, node).status(), pb::AdminReply::ABSENT);
    checker.Conclude();
  });
}

TEST(Drains, LastWhenTheStitcherIsStartedAgain) {
  Play({}, [](Rig& rig, Checker& checker) {
    checker.Watch(7 * kSecond);
    const NodeId node = Drain(rig, 1, 0).node();
    ASSERT_TRUE(rig.world.RunUntil([&] { return rig.servers[0].gone; }, 20 * kSecond));
    rig.servers[0].machine.Restart();
    checker.Watch(3 * kSecond);
    EXPECT_FALSE(rig.servers[0].machine.up());
    EXPECT_EQ(StatusOf(rig, 1).nodes_size(), 2);

    // With an empty folder it is a new member, which the first drain does not touch.
    rig.servers[0].gone = false;
    Wipe(rig, 0);
    checker.Watch(3 * kSecond);
    EXPECT_EQ(Drain(rig, 1, 0, false, node).status(), pb::AdminReply::ABSENT);
    checker.Conclude();
    EXPECT_EQ(StatusOf(rig, 1).nodes_size(), 3);
  });
}

TEST_P(Moves, FailIfTheDiskIsReplacedMeanwhile) {
  Play({.nodes = 1, .duration = 6 * kSecond}, [](Rig& rig, Checker& checker) {
    const NodeId node = StartAMove(rig, checker, GetParam()).node();
    Wipe(rig, 0);
    rig.world.RunFor(3 * kSecond);
    EXPECT_EQ(Drain(rig, 1, 0, false, node).status(), pb::AdminReply::REFUSED);
  });
}

TEST(Drains, ByForceWorkWhenMostStitchersDieTogether) {
  for (size_t rank = 0; rank < 3; ++rank) {
    Play({}, [&](Rig& rig, Checker& checker) {
      checker.Watch(8 * kSecond);
      const size_t survivor = InOrderOfId(rig)[rank];
      const std::array dead = {(survivor + 1) % 3, (survivor + 2) % 3};
      EXPECT_EQ(Drain(rig, survivor, dead[0], true).status(), pb::AdminReply::REFUSED);
      for (const size_t index : dead) rig.servers[index].machine.Kill();
      rig.world.RunFor(3 * kSecond);

      const pb::ClusterStatus before = StatusOf(rig, survivor);
      EXPECT_TRUE(before.repairing());
      for (const auto& host : before.hosts()) {
        EXPECT_EQ(host.state(), "recovering");
        EXPECT_LT(host.copies(), 2);
      }
      for (const size_t index : dead) {
        EXPECT_EQ(Drain(rig, survivor, index, true).status(), pb::AdminReply::STARTED);
      }
      EXPECT_TRUE(rig.world.RunUntil([&] { return rig.Delivered(); }, 30 * kSecond));
      rig.world.RunFor(60 * kSecond);
      EXPECT_GT(StatusOf(rig, survivor).final_before(), before.final_before());
    });
  }
}

TEST(Drains, ADiskThatWasForcedOutAndIsFoundHandsOverItsResults) {
  Play({.nodes = 1, .duration = 6 * kSecond}, [](Rig& rig, Checker& checker) {
    StartAMove(rig, checker, Hindrance::kSpoiltReads);
    rig.servers[0].machine.Kill();
    StopHindering(rig);
    rig.world.RunFor(3 * kSecond);
    EXPECT_EQ(Drain(rig, 1, 0, true).status(), pb::AdminReply::STARTED);
    rig.world.RunFor(10 * kSecond);
    EXPECT_TRUE(StatusOf(rig, 1).results_lost());
    rig.servers[0].machine.Restart();
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.servers[0].gone; }, 30 * kSecond));
    checker.Conclude();
  });
}

// Both stitchers of a running stream die and are forced out, while another host holds up the seal.
// Returns when they died.
Nanos ForceOutAPair(Rig& rig, Checker& checker) {
  checker.Watch(4 * kSecond);
  rig.hosts[0].lag = 1000 * kSecond;
  checker.Watch(8 * kSecond);
  const pb::Tenure tenure = *rig.chronicle.LatestOf(rig.hosts[1].batches[0].header.stream);
  std::vector<size_t> pair;
  size_t other = 0;
  for (size_t i = 0; i < rig.servers.size(); ++i) {
    Serves(tenure, rig.servers[i].node().Status().answered_by()) ? pair.push_back(i)
                                                                 : void(other = i);
  }
  for (const size_t i : pair) rig.servers[i].machine.Kill();
  const Nanos died = rig.now();
  rig.world.RunFor(5 * kSecond);
  for (const size_t i : pair) {
    EXPECT_EQ(Drain(rig, other, i, true).status(), pb::AdminReply::STARTED);
    rig.servers[i].gone = true;
  }
  rig.world.RunFor(10 * kSecond);
  for (const size_t i : pair) {
    rig.servers[i].gone = false;
    rig.servers[i].draining = true;
  }
  return died;
}

TEST(ForcedOut, ADiskThatIsFoundBeforeTheSealPassesLosesNoEvent) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    Play({.seed = seed, .nodes = 5, .duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
      const Nanos cut = ForceOutAPair(rig, checker);
      const Extent extent = rig.Reader(*rig.AnyReady()).GetExtent();
      EXPECT_LT(rig.now() - StartOf(extent.windows.end), 5 * kSecond) << "fresh answers go on";
      const Rig::Server& home = *rig.AnyReady();
      const auto latest = rig.Reader(home).Windows({extent.windows.end - 2, extent.windows.end});
      ASSERT_FALSE(latest.empty());
      EXPECT_THAT(latest[0].waiting_for, ::testing::ElementsAre(rig.hosts[0].name()));
      for (const auto status = home.node().Status(); const auto& host : status.hosts()) {
        EXPECT_TRUE(!host.holds_up() || host.host() == rig.hosts[0].name()) << host.host();
      }
      for (Rig::Server& server : rig.servers) {
        if (!server.machine.up()) server.machine.Restart();
      }
      rig.world.RunFor(5 * kSecond);
      rig.hosts[0].lag = 0;
      checker.retirement = true;
      checker.Conclude();
      const Extent last = rig.Reader(*rig.AnyReady()).GetExtent();
      EXPECT_THAT(SealedWithout({0, WindowOf(cut - kSecond - 1) + 1}, last), ::testing::IsEmpty());
    });
  }
}

TEST(ForcedOut, ADiskThatIsNotFoundHoldsUpTheSealNoLongerThanTheLateHost) {
  Play({.nodes = 5, .duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
    ForceOutAPair(rig, checker);
    rig.hosts[0].lag = 0;
    rig.world.RunFor(40 * kSecond);
    ClusterResults results = rig.Reader(*rig.AnyReady());
    const Extent extent = results.GetExtent();
    EXPECT_LT(rig.now() - StartOf(extent.final_before), 30 * kSecond);
    EXPECT_FALSE(extent.live);
    EXPECT_GT(results.GetAudit().copies_lost, 0);
    EXPECT_THAT(SealedWithout(kAllTime, extent), ::testing::Contains(rig.hosts[1].name()));
  });
}

// Some pairs have both copies of a part of the residue that the join would go on from.
TEST(TwoDown, LeaveFreshAnswersToTheFewHostsThatGoOn) {
  for (size_t pair = 0; pair < 10; ++pair) {
    Play({.nodes = 5, .duration = 25 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(10 * kSecond);
      const size_t first = pair % 5;
      const std::array down{&rig.servers[first], &rig.servers[(first + 1 + pair / 5) % 5]};
      const std::array ids{down[0]->node().Status().answered_by(),
                           down[1]->node().Status().answered_by()};
      const auto spared = std::ranges::find_if(rig.hosts, [&](const Rig::Host& host) {
        const pb::Tenure tenure = *rig.chronicle.LatestOf(host.batches[0].header.stream);
        return !Serves(tenure, ids[0]) || !Serves(tenure, ids[1]);
      });
      for (Rig::Host& host : rig.hosts) host.lag = &host == &*spared ? 0 : 1000 * kSecond;
      for (Rig::Server* server : down) server->machine.Kill();
      rig.world.RunFor(15 * kSecond);
      const Extent extent = rig.Reader(*rig.AnyReady()).GetExtent();
      EXPECT_LT(rig.now() - StartOf(extent.windows.end), 4 * kSecond) << pair;
      for (Rig::Server* server : down) server->machine.Restart();
      for (Rig::Host& host : rig.hosts) host.lag = 0;
      checker.Conclude();
    });
  }
}

TEST(TwoDown, FailAQuestionAboutFinalWindowsOrLeaveItsAnswerWhole) {
  int refused = 0;
  for (const int second : {1, 2, 3}) {
    Play({.nodes = 5, .duration = 8 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Conclude();
      const Extent extent = rig.Reader(rig.servers[4]).GetExtent();
      const WindowRange final{extent.windows.begin, extent.final_before};
      const std::array<std::function<uint64_t(Results&&)>, 3> questions = {
          [&](Results&& results) { return RequestsIn(results.Windows(final)); },
          [&](Results&& results) { return results.Summarize(final).RequestsOf({}); },
          [&](Results&& results) {
            uint64_t bytes = 0;
            for (Window window = final.begin; window < final.end; ++window) {
              for (const Bytes& graphs : results.Graphs(window, false)) bytes += graphs.size();
            }
            return bytes;
          }};
      std::vector<uint64_t> whole(questions.size());
      for (size_t i = 0; i < whole.size(); ++i) whole[i] = questions[i](rig.Reader(rig.servers[4]));
      ASSERT_GT(std::ranges::min(whole), 0);
      for (const int down : {0, second}) rig.servers[down].machine.CutPower();
      for (const Nanos wait : {Nanos{0}, 5 * kSecond}) {
        rig.world.RunFor(wait);
        for (size_t i = 0; i < whole.size(); ++i) {
          try {
            EXPECT_EQ(questions[i](rig.Reader(rig.servers[4])), whole[i]);
          } catch (const Error&) {
            ++refused;
          }
        }
      }
    });
  }
  EXPECT_GT(refused, 0);
}

TEST(Overflow, LetsAStitcherStandStillAndKeepItsWorkButNotForLong) {
  const NodeOptions node{.partition_bytes = 1, .overflow_bytes = [] { return 256 << 20; }};
  Play({.duration = 50 * kSecond, .node = node}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    const uint64_t epoch = StatusOf(rig, 0).epoch();
    for (Rig::Server& server : rig.servers) {
      server.machine.Pause(2500 * kMillisecond);
      rig.world.RunFor(6 * kSecond);
    }
    EXPECT_EQ(StatusOf(rig, 0).epoch(), epoch);
    const std::vector<size_t> order = InOrderOfId(rig);
    rig.servers[order[0]].machine.Kill();
    EXPECT_TRUE(StatusOf(rig, order[1]).repairing());
    rig.world.RunFor(13 * kSecond);
    EXPECT_LT(rig.now() - StatusOf(rig, order[1]).final_before(), 3 * kSecond);
    rig.servers[order[0]].machine.Restart();
    checker.Conclude();
  });
}

TEST(Overflow, DelaysNoTakeoverFromAStitcherThatWasKilled) {
  const NodeOptions node{.partition_bytes = 1, .overflow_bytes = [] { return 256 << 20; }};
  for (size_t victim = 0; victim < 3; ++victim) {
    Play({.node = node}, [victim](Rig& rig, Checker& checker) {
      checker.Watch(8 * kSecond);
      const Nanos killed_at = rig.now();
      rig.servers[victim].machine.Kill();
      rig.world.RunFor(3 * kSecond);
      EXPECT_GT(StartOf(rig.Reader(*rig.AnyReady()).GetExtent().windows.end), killed_at) << victim;
    });
  }
}

TEST(Overflow, OfTheOthersHidesFromNoStitcherThatItIsCutOff) {
  const NodeOptions node{.partition_bytes = 1, .overflow_bytes = [] { return 256 << 20; }};
  Play({.duration = 20 * kSecond, .node = node}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (const std::string other : {"node0", "node1", sim::kEtcd}) {
      rig.world.blocked.insert({{"node2", other}, {other, "node2"}});
    }
    rig.world.RunFor(3 * kSecond);
    EXPECT_FALSE(rig.servers[2].ready());
    EXPECT_TRUE(rig.servers[0].ready() && rig.servers[1].ready());
    rig.world.blocked.clear();
    checker.Conclude();
  });
}

TEST(Repairing, IsTrueFromTheMomentThatADiskIsGone) {
  for (const int nodes : {3, 8}) {
    for (const bool etcd_away : {false, true}) {
      Play({.nodes = nodes, .duration = 3 * kSecond}, [&](Rig& rig, Checker& checker) {
        Settle(rig, checker);
        const std::vector<size_t> order = InOrderOfId(rig);
        EXPECT_FALSE(StatusOf(rig, order.back()).repairing());
        rig.world.faults.etcd_away = etcd_away;
        Wipe(rig, order.front());
        EXPECT_TRUE(StatusOf(rig, order.back()).repairing());
        for (int second = 0; etcd_away && second < 20; ++second) {
          rig.world.RunFor(kSecond);
          EXPECT_TRUE(StatusOf(rig, order[1 + second % (nodes - 1)]).repairing());
        }
        rig.world.faults.etcd_away = false;
        rig.world.RunFor(10 * kSecond);
        EXPECT_FALSE(StatusOf(rig, order.back()).repairing());
      });
    }
  }
}

// As when a stitcher that has just restarted misses one call of the coordinator's.
TEST(Repairing, EndsSoonAfterADoubtThatPasses) {
  Play({.duration = 3 * kSecond}, [](Rig& rig, Checker& checker) {
    Settle(rig, checker);
    const auto doubt_until = [&](Nanos end) {
      rig.world.on_call = [&rig, end](auto&, auto&, std::string_view method, Message& request) {
        results::wire::PublishRequest doubt;
        doubt.set_conditions(1);
        if (method == results::kPublish.name && rig.now() < end)
          request.head += doubt.SerializeAsString();
      };
    };
    for (Nanos at = 0; at < 4 * kSecond; at += 100 * kMillisecond) {
      rig.servers[InOrderOfId(rig).back()].machine.Restart();
      rig.world.RunFor(at);
      doubt_until(rig.now() + kSecond);
      rig.world.RunFor(10 * kSecond);
      ASSERT_TRUE(rig.Whole()) << at;
    }
  });
}

TEST(CopiedFolders, TakeOverOnlyFromAnOriginalThatNobodyHears) {
  for (const bool runs : {true, false}) {
    Play({}, [&](Rig& rig, Checker& checker) {
      checker.Watch(8 * kSecond);
      Rig::Server& original = rig.servers[0];
      if (runs) rig.world.blocked.emplace("node3", "node0");
      Rig::Server& copy = rig.AddServer();
      copy.machine.ReplaceDisk(original.machine.disk());
      copy.machine.Restart();
      if (!runs) original.machine.Kill();
      rig.world.RunFor(10 * kSecond);
      EXPECT_EQ(original.ready(), runs);
      EXPECT_EQ(copy.ready(), !runs);
      EXPECT_EQ(std::exchange(copy.stopped, "").find("is a copy") != std::string::npos, runs);
      (runs ? copy : original).gone = true;
      checker.Conclude();
    });
  }
}

TEST(CutOff, AStitcherSaysThatItIsBehindAndTakesBackNoFinalWindow) {
  Play({.duration = 30 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (const std::string other : {"node0", "node1", sim::kEtcd}) {
      rig.world.blocked.insert({{"node2", other}, {other, "node2"}});
    }
    // A real reader runs inside the stitcher that is asked.
    for (const char* other : {"node0", "node1"}) rig.world.blocked.emplace("client", other);
    for (int i = 0; i < 3; ++i) {
      EXPECT_THAT([&] { rig.Reader(rig.servers[2]).GetExtent(); },
                  ::testing::ThrowsMessage<Error>(HasSubstr("may be behind")));
      rig.world.RunFor(kSecond);
    }
    EXPECT_FALSE(rig.servers[2].ready());
    rig.world.blocked.clear();
    checker.Conclude();
  });
}

TEST(CutOff, FromItsPeersAloneAStitcherIsNotReadyEither) {
  Play({.duration = 30 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (const std::string other : {"node0", "node1"})
      rig.world.blocked.insert({{"node2", other}, {other, "node2"}});
    rig.world.RunFor(6 * kSecond);
    EXPECT_FALSE(rig.servers[2].ready());
    EXPECT_TRUE(rig.servers[0].ready() && rig.servers[1].ready());
    rig.world.blocked.clear();
    checker.Conclude();
    EXPECT_TRUE(rig.servers[2].ready());
  });
}

TEST(Audit, NeverCountsLessThanWasAcknowledgedWhileAnOwnerIsDown) {
  for (Nanos at = 0; at < kSecond; at += 130 * kMillisecond) {
    Play({.nodes = 2, .duration = 8 * kSecond}, [&](Rig& rig, Checker&) {
      rig.world.RunFor(8 * kSecond + at);
      rig.servers[1].machine.Kill();
      rig.world.RunFor(3 * kSecond);
      EXPECT_THAT([&] { rig.Reader(rig.servers[0]).GetAudit(); },
                  ::testing::ThrowsMessage<Error>(HasSubstr("owner cannot be reached")));
    });
  }
}

}  // namespace
}  // namespace stitch::trials
