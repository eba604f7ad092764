// A window that every host has passed becomes final, whatever the other hosts may send.
#include "lab/sim/play_test.h"

namespace stitch::trials {
namespace {

Nanos FinalBefore(Rig& rig) { return rig.AnyReady()->node().Status().final_before(); }

size_t CountLines(const Rig& rig, std::string_view words) {
  size_t count = 0;
  for (size_t at = 0; (at = rig.log().find(words, at)) != std::string::npos; ++at) ++count;
  return count;
}

TEST(Progress, ARepairMakesAllFinalThatAStillHostHasPassed) {
  for (const Nanos apart : {3 * kSecond, 7 * kSecond}) {
    Play({.duration = 50 * kSecond}, [apart](Rig& rig, Checker& checker) {
      checker.Watch(12 * kSecond);
      rig.hosts[0].lag = rig.now();
      rig.world.RunFor(apart);
      rig.hosts[1].lag = rig.now();
      const Nanos stopped_at = rig.now();
      rig.world.RunFor(15 * kSecond);
      rig.hosts[0].lag = 0;
      checker.Watch(8 * kSecond);
      EXPECT_GT(FinalBefore(rig), stopped_at - 2 * kSecond) << apart;
      rig.hosts[1].lag = 0;
      checker.Conclude();
    });
  }
}

TEST(Progress, HostsThatAFullDiskHoldsBackAreNotWaitedFor) {
  for (size_t full = 0; full < 3; ++full) {
    Play({.duration = 60 * kSecond}, [full](Rig& rig, Checker& checker) {
      checker.Watch(10 * kSecond);
      sim::FakeDisk& disk = rig.servers[full].machine.disk();
      disk.faults.capacity = disk.UsedBytes() + (200 << 20);
      rig.hosts[0].lag = rig.now();
      rig.world.RunFor(20 * kSecond);
      rig.hosts[0].lag = 0;
      rig.world.RunFor(20 * kSecond);
      EXPECT_LT(rig.now() - FinalBefore(rig), 4 * kSecond) << full;
      checker.Conclude();
    });
  }
}

TEST(Progress, ARepairKeepsTheLinkersThatLateHostsNeed) {
  const NodeOptions node{.memory = 1 << 20, .partition_bytes = 1, .linker_bytes = 3000};
  Play({.seed = 3, .nodes = 5, .duration = 34 * kSecond, .node = node},
       [](Rig& rig, Checker& checker) {
         for (size_t i = 1; i < rig.hosts.size(); ++i) rig.hosts[i].lag = 8 * kSecond;
         rig.world.RunFor(38 * kSecond);
         EXPECT_LT(rig.now() - FinalBefore(rig), 11 * kSecond);
         EXPECT_LT(CountLines(rig, "joining again"), 6);
         checker.Conclude();
       });
}

}  // namespace
}  // namespace stitch::trials
