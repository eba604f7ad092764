// Batches that crash or stall their slicer are set aside, and all else goes on.
#include "lab/sim/poison.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "lab/sim/play_test.h"
#include "query/answers/local_answerer.h"

namespace stitch::trials {
namespace {

using Kind = Poison::Kind;

Rig::Host& Ledger(Rig& rig) {
  return *std::ranges::find_if(rig.hosts,
                               [](auto& one) { return one.name().starts_with("ledger"); });
}

pb::ClusterStatus StatusOf(Rig& rig) {
  rig.world.RunUntil([&] { return rig.AnyReady() != nullptr; }, 10 * kSecond);
  return Ask<pb::ClusterStatus>(rig, *rig.AnyReady(), "query.status", pb::StatusRequest());
}

// Returns about when the batch was made.
Nanos PoisonLedger(Rig& rig, Checker& checker, Poison& poison, Kind kind) {
  checker.retirement = true;
  checker.Watch(8 * kSecond);
  poison.Add(kind, Ledger(rig), kSecond);
  const Nanos made = rig.now() + kSecond;
  checker.Watch(12 * kSecond);
  return made;
}

bool HasRecentHopsOf(Rig& rig, const std::string& host) {
  ClusterResults results = rig.Reader(*rig.AnyReady());
  const Window end = results.GetExtent().stored_before();
  bool found = false;
  for (Window window = end - 4; window < end; ++window) {
    for (const Bytes& graphs : results.Graphs(window, false)) {
      ForEachRequest(graphs.view(), [&](const Request& request) {
        for (const auto& node : request.nodes) found |= node.hop.host == host;
      });
    }
  }
  return found;
}

TEST(Poison, AFatalBatchWaitsForAMendedBuildWhileAllElseIsStored) {
  for (const auto [kind, nodes] :
       {std::pair(Kind::kCrash, 3), {Kind::kCrash, 1}, {Kind::kException, 3}}) {
    Play({.nodes = nodes, .duration = 50 * kSecond}, [kind](Rig& rig, Checker& checker) {
      Poison poison(rig);
      const Nanos made = PoisonLedger(rig, checker, poison, kind);
      pb::ClusterStatus status = StatusOf(rig);
      ASSERT_EQ(status.set_aside_size(), 1);
      EXPECT_EQ(status.set_aside(0).host(), Ledger(rig).name());
      EXPECT_TRUE(status.set_aside(0).awaits_upgrade());
      EXPECT_GT(status.set_aside(0).events(), 0);
      EXPECT_GT(status.stored_before(), rig.now() - 3 * kSecond);
      EXPECT_LE(status.final_before(), made);
      EXPECT_LE(poison.crashes(), kind == Kind::kCrash ? 3 : 0);
      EXPECT_TRUE(HasRecentHopsOf(rig, Ledger(rig).name()));
      ClusterResults results = rig.Reader(*rig.AnyReady());
      LocalAnswerer answerer(results, [&] { return status; });
      const auto audit = nlohmann::json::parse(answerer.Ask({"audit"}).lines);
      EXPECT_EQ(audit["balanced"], true);
      EXPECT_EQ(audit["set_aside"][0]["host"], Ledger(rig).name());

      const int before = poison.crashes();
      poison.Upgrade(false);
      checker.Watch(10 * kSecond);
      EXPECT_THAT(poison.crashes() - before, kind == Kind::kCrash ? ::testing::AnyOfArray({1, 2})
                                                                  : ::testing::AnyOfArray({0}));
      EXPECT_GT(StatusOf(rig).stored_before(), rig.now() - 3 * kSecond);

      poison.Upgrade(true);
      checker.Conclude();
      EXPECT_EQ(StatusOf(rig).set_aside_size(), 0);
    });
  }
}

TEST(Poison, BatchesThatAreOnlyHeavyAreSlicedAsideByTheSameBuild) {
  for (const Kind kind : {Kind::kSlow, Kind::kEndless}) {
    Play({.duration = 30 * kSecond}, [kind](Rig& rig, Checker& checker) {
      Poison poison(rig);
      PoisonLedger(rig, checker, poison, kind);
      checker.Conclude();
      EXPECT_THAT(rig.log(), ::testing::HasSubstr("are set aside"));
      EXPECT_LE(poison.crashes(), kind == Kind::kEndless ? 4 : 1);
    });
  }
}

TEST(Poison, WhatIsSetAsideOutlastsRetentionLostDisksAndADrain) {
  Rig::Options options{.nodes = 4, .duration = 90 * kSecond};
  options.node.raw_retention = kSecond;
  options.node.keep_graphs = 10 * kSecond;
  Play(options, [](Rig& rig, Checker& checker) {
    checker.retention = true;
    Poison poison(rig);
    PoisonLedger(rig, checker, poison, Kind::kCrash);
    const int crashes = poison.crashes();
    for (size_t i = 0; i < rig.servers.size(); ++i) {
      ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Whole(); }, 30 * kSecond));
      i == 0 ? rig.Drain(rig.servers[i]) : Wipe(rig, i);
      checker.Watch(12 * kSecond);
    }
    EXPECT_TRUE(rig.servers[0].gone);
    EXPECT_EQ(poison.crashes(), crashes);
    poison.Upgrade(true);
    checker.Conclude();
  });
}

TEST(Poison, RetiringTheHostMakesResultsFinalAndKeepsBothItAndItsEvents) {
  Play({.duration = 40 * kSecond}, [](Rig& rig, Checker& checker) {
    Poison poison(rig);
    PoisonLedger(rig, checker, poison, Kind::kCrash);
    pb::RetireRequest request;
    request.add_hosts(Ledger(rig).name());
    Ask<pb::AdminReply>(rig, *rig.AnyReady(), "peer.retire", request);
    checker.Watch(5 * kSecond);
    const pb::ClusterStatus status = StatusOf(rig);
    EXPECT_GT(status.final_before(), rig.now() - 3 * kSecond);
    EXPECT_TRUE(status.set_aside().at(0).retired());
    EXPECT_TRUE(HasRecentHopsOf(rig, Ledger(rig).name()));
    poison.Upgrade(true);
    checker.Conclude();
  });
}

TEST(Poison, ASilentHostsTailIsSetAsideToo) {
  Rig::Options options{.duration = 50 * kSecond};
  options.node.wait_for_hosts = 4 * kSecond;
  Play(options, [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    Poison poison(rig);
    checker.Watch(8 * kSecond);
    poison.Add(Kind::kInTail, Ledger(rig), -kSecond);
    Ledger(rig).lag = sim::kForever;
    checker.Watch(30 * kSecond);
    const pb::ClusterStatus status = StatusOf(rig);
    EXPECT_EQ(status.set_aside_size(), 1);
    EXPECT_GT(status.stored_before(), rig.now() - 3 * kSecond);
    EXPECT_LE(poison.crashes(), 3);
    poison.Upgrade(true);
    Ledger(rig).lag = 0;
    checker.Conclude();
  });
}

TEST(Poison, AHostThatKeepsSendingItWaitsEverLonger) {
  Play({.duration = 120 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.retirement = true;
    Poison poison(rig);
    for (Nanos delay = 5 * kSecond; delay < 120 * kSecond; delay += 2 * kSecond)
      poison.Add(Kind::kCrash, Ledger(rig), delay);
    checker.Watch(110 * kSecond);
    EXPECT_LE(poison.crashes(), 15);
    EXPECT_GT(StatusOf(rig).stored_before(), rig.now() - 10 * kSecond);
    poison.Upgrade(true);
    checker.Conclude(400 * kSecond);
  });
}

TEST(Poison, KeepsEveryPromiseWhereverItIsDrawn) {
  const auto failures = RunTrials(
      8, 1, [](size_t index) { return RunTrial(DrawPoisonOptions(1 + index), RandomPoison); });
  for (const Verdict& one : failures) ADD_FAILURE() << one.seed << ": " << one.violation;
}

}  // namespace
}  // namespace stitch::trials
