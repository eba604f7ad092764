// Any stitcher may assemble, so a bad one costs a little time and no link.
#include "cluster/results/supply/lots.h"
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

// The most by which the results of some seconds are behind the clock.
Nanos OldestAnswer(Rig& rig, const Rig::Server& asked, Nanos duration) {
  Nanos oldest = 0;
  for (const Nanos end = rig.now() + duration; rig.now() < end;) {
    rig.world.RunFor(50 * kMillisecond);
    const Window shown = rig.Reader(asked).GetExtent().windows.end;
    oldest = std::max(oldest, rig.now() - StartOf(shown));
  }
  return oldest;
}

TEST(Assembly, AStitcherAtAQuarterOfItsSpeedCostsUnderASecond) {
  const auto prepare = [](sim::Machine& machine) {
    machine.cores = 2;
    machine.compute_time = 20 * kMillisecond;
  };
  for (size_t slow = 0; slow < 5; ++slow) {
    Play({.nodes = 5, .duration = 22 * kSecond, .prepare = prepare},
         [&](Rig& rig, Checker& checker) {
           const Rig::Server& asked = rig.servers[(slow + 1) % 5];
           checker.Watch(6 * kSecond);
           const Nanos calm = OldestAnswer(rig, asked, 3 * kSecond);
           rig.servers[slow].machine.cpu_sharers = 4;
           EXPECT_LT(OldestAnswer(rig, asked, 10 * kSecond), calm + kSecond) << slow;
           rig.servers[slow].machine.cpu_sharers = 1;
           checker.Conclude();
         });
  }
}

// With more stitchers than streams, some only assemble, and one of those may link. Their loops go
// on, so nobody takes them for down.
TEST(Assembly, AJobThatIsLateIsGivenOutAgain) {
  int linkers = 0;
  for (int stalled = 0; stalled < 3; ++stalled) {
    Play({.nodes = 12}, [&](Rig& rig, Checker& checker) {
      checker.Watch(6 * kSecond);
      const Nanos calm = OldestAnswer(rig, rig.servers[0], 2 * kSecond);
      std::vector<std::string> idle;
      for (const auto status = rig.servers[0].node().Status(); const auto& node : status.nodes()) {
        if (node.owned() == 0) idle.push_back(node.address());
      }
      sim::Machine& machine = *rig.world.Find(idle.at(stalled));
      machine.compute_time = 20 * kSecond;
      const Nanos oldest = OldestAnswer(rig, rig.servers[0], 5 * kSecond);
      const bool linked = rig.log().find("a join failed") != std::string::npos;
      linkers += linked;
      EXPECT_LT(oldest, calm + (linked ? 2 : 1) * kSecond) << stalled;
      machine.compute_time = kMillisecond;
      checker.Conclude();
    });
  }
  EXPECT_LE(linkers, 1);
}

TEST(Assembly, AnOwnerThatIsGoneHoldsUpTheExactLaneOnlyUntilItIsMarkedDown) {
  Play({.nodes = 4, .duration = 25 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Watch(10 * kSecond);
    const std::vector<size_t> order = InOrderOfId(rig);
    sim::Machine& owner = rig.servers[order.back()].machine;
    rig.world.on_call = [&](auto&, auto& to, std::string_view method, Message&) {
      if (method == results::kSupply.name && to == owner.address() && owner.up())
        rig.world.After(0, [&owner] { owner.CutPower(); });
    };
    ASSERT_TRUE(rig.world.RunUntil([&] { return !owner.up(); }, 3 * kSecond));
    rig.world.on_call = nullptr;
    const Nanos gone = rig.now();
    const auto goes_on = [&] {
      return rig.servers[order[0]].node().Status().final_before() > gone;
    };
    EXPECT_TRUE(rig.world.RunUntil(goes_on, 3 * kSecond));
    owner.Restart();
    checker.Conclude();
  });
}

// Slicers take turns and wait in their checkpoints, jobs run alone, and no lot stays at hand.
TEST(Assembly, TooLittleMemoryForAnythingChangesNoResult) {
  for (const bool replay : {false, true}) {
    const NodeOptions node{.memory = 64 << 10, .partition_bytes = 1};
    Play({.replay = replay, .node = node}, [](Rig& rig, Checker& checker) {
      checker.Watch(7 * kSecond);
      rig.servers[1].machine.Kill();
      checker.Watch(3 * kSecond);
      rig.servers[1].machine.Restart();
      checker.Conclude();
    });
  }
}

}  // namespace
}  // namespace stitch::trials
