// One sick stitcher must not hurt the sound ones.
#include <gmock/gmock.h>

#include "cluster/results/calls.h"
#include "lab/sim/play_test.h"
#include "trace/protocol/methods.h"

namespace stitch::trials {
namespace {

using ::testing::ElementsAre;
using ::testing::IsSubsetOf;

std::vector<size_t> EverMarkedDown(const Rig& rig) {
  std::vector<size_t> down;
  for (size_t i = 0; i < rig.servers.size(); ++i) {
    if (rig.log().find(fmt::format("node node{} is down", i)) != std::string::npos)
      down.push_back(i);
  }
  return down;
}

Nanos FinalLag(const Rig& rig, size_t asked) {
  return rig.now() - rig.servers[asked].node().Status().final_before();
}

TEST(SickNode, OneThatReachesOnlyTheWatchersIsAloneMarkedDown) {
  for (const size_t rank : {0, 1, 3, 7, 11}) {
    Play({.seed = rank + 1, .nodes = 12}, [&](Rig& rig, Checker& checker) {
      checker.Watch(7 * kSecond);
      const std::vector<size_t> order = InOrderOfId(rig);
      const std::string sick = rig.servers[order[rank]].machine.address();
      for (size_t other = 3; other < order.size(); ++other) {
        rig.world.blocked.insert({sick, rig.servers[order[other]].machine.address()});
        rig.world.blocked.insert({rig.servers[order[other]].machine.address(), sick});
      }
      rig.world.RunFor(10 * kSecond);
      EXPECT_THAT(EverMarkedDown(rig), ElementsAre(order[rank])) << rank;
      EXPECT_LT(FinalLag(rig, order[2]), 3 * kSecond) << rank;
      rig.world.blocked.clear();
      checker.Conclude();
      EXPECT_THAT(EverMarkedDown(rig), ElementsAre(order[rank])) << rank;
    });
  }
}

TEST(SickNode, APlannerThatReadsLateMarksNoOtherDown) {
  const std::vector<std::pair<uint64_t, Nanos>> runs = {{1, 1100 * kMillisecond},
                                                        {1, 1500 * kMillisecond},
                                                        {1, 3 * kSecond},
                                                        {2, 3 * kSecond},
                                                        {6, 3 * kSecond}};
  for (const auto& [seed, lag] : runs) {
    Play({.seed = seed, .nodes = 12}, [&](Rig& rig, Checker& checker) {
      checker.Watch(6 * kSecond);
      const size_t planner = InOrderOfId(rig)[0];
      rig.servers[planner].machine.read_lag = lag;
      rig.world.RunFor(30 * kSecond);
      rig.servers[planner].machine.read_lag = 0;
      checker.Conclude();
      EXPECT_THAT(EverMarkedDown(rig), IsSubsetOf({planner})) << lag;
    });
  }
}

TEST(SickNode, OneThatIsShortOfCpuHandsOverItsWorkAndGetsItBack) {
  for (const int rank : {0, 2}) {
    Play({.seed = 2, .nodes = 3, .duration = 34 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(7 * kSecond);
      const std::vector<size_t> order = InOrderOfId(rig);
      const auto sick = [&] { return rig.servers[order[1]].node().Status().nodes(rank); };
      sim::Machine& machine = rig.servers[order[rank]].machine;
      const uint32_t owned = sick().owned();
      machine.cores = 1;
      machine.cpu_sharers = 600;
      rig.world.RunFor(25 * kSecond);
      EXPECT_TRUE(sick().starved());
      EXPECT_LT(sick().owned(), owned);
      EXPECT_LT(FinalLag(rig, order[1]), 3 * kSecond);
      EXPECT_THAT(EverMarkedDown(rig), ElementsAre());
      machine.cpu_sharers = 1;
      checker.Conclude();
      rig.world.RunFor(900 * kSecond);
      EXPECT_FALSE(sick().starved());
    });
  }
}

TEST(SickNode, WhereAllAreSlowNoneIsTakenForSilent) {
  Play({.nodes = 4, .duration = 40 * kSecond}, [&](Rig& rig, Checker& checker) {
    checker.Watch(7 * kSecond);
    for (Nanos lag = 0; lag < 300 * kMillisecond; lag += 10 * kMillisecond) {
      for (Rig::Server& server : rig.servers) server.machine.read_lag = lag;
      rig.world.RunFor(kSecond);
    }
    EXPECT_THAT(rig.log(), ::testing::Not(::testing::HasSubstr("a join failed")));
    for (Rig::Server& server : rig.servers) server.machine.read_lag = 0;
    checker.Conclude();
  });
}

TEST(SickNode, ADeathCostsEachOfTheOthersAFewSurveys) {
  Play({.nodes = 32}, [&](Rig& rig, Checker& checker) {
    rig.world.RunFor(10 * kSecond);
    int surveys = 0;
    rig.world.on_call = [&](auto&, auto&, std::string_view method, auto&) {
      surveys += method == results::kSurvey.name;
    };
    Rig::Server& dead = rig.servers[InOrderOfId(rig).back()];
    dead.machine.Kill();
    dead.gone = true;
    rig.world.RunFor(10 * kSecond);
    rig.world.on_call = nullptr;
    EXPECT_LT(surveys / 31, 20);
    EXPECT_TRUE(rig.Whole());
    dead.gone = false;
    dead.machine.Restart();
    checker.Conclude();
  });
}

TEST(SickNode, ADeadOneCanBeForcedOutJustAfterARestartOfAll) {
  Play({}, [&](Rig& rig, Checker& checker) {
    checker.Watch(8 * kSecond);
    for (Rig::Server& server : rig.servers) server.machine.Kill();
    for (const int i : {0, 1}) rig.servers[i].machine.Restart();
    rig.world.RunUntil([&] { return rig.servers[0].ready() && rig.servers[1].ready(); }, kSecond);
    const auto force = [&](const char* address) {
      pb::DrainRequest request;
      request.set_address(address);
      request.set_force(true);
      pb::AdminReply reply;
      for (int tries = 0; tries < 20 && reply.status() == pb::AdminReply::RETRY; ++tries) {
        reply = Ask<pb::AdminReply>(rig, rig.servers[0], kDrainMethod, request);
        rig.world.RunFor(200 * kMillisecond);
      }
      return reply.status();
    };
    EXPECT_EQ(force("node2"), pb::AdminReply::STARTED);
    EXPECT_EQ(force("node1"), pb::AdminReply::REFUSED);
    rig.servers[2].gone = true;
    checker.Conclude();
  });
}

}  // namespace
}  // namespace stitch::trials
