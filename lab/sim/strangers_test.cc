// An address that leads to another stitcher than the one that is meant.
#include <gtest/gtest.h>

#include "lab/sim/play_test.h"
#include "lab/sim/stranger.h"

namespace stitch::trials {
namespace {

size_t BytesOfResults(Disk& disk) {
  size_t bytes = 0;
  for (const Disk::Entry& file : disk.List()) {
    if (file.name != "identity" && file.name != "ages" && file.name != "history")
      bytes += file.size;
  }
  return bytes;
}

TEST(Strangers, NeitherClusterTakesAnythingOfTheOthers) {
  for (size_t victim = 0; victim < 3; ++victim) {
    const Verdict verdict = RunTrial({.duration = 20 * kSecond}, [&](Rig& rig, Checker& checker) {
      checker.Watch(8 * kSecond);
      Rig::Server& server = rig.servers[victim];
      sim::Machine& machine = server.machine;
      machine.Kill();
      machine.Start([&](sim::Process& process) {
        return std::make_shared<Stranger>(rig.world, process, machine.address());
      });
      rig.world.RunFor(8 * kSecond);
      EXPECT_EQ(machine.program<Stranger>().node.Status().hosts_size(), 0);
      EXPECT_EQ(BytesOfResults(machine.program<Stranger>().disk), 0);
      machine.Kill();
      server.gone = true;
      rig.Drain(server);
      checker.Conclude();
    });
    EXPECT_EQ(verdict.violation, "") << verdict.log;
  }
}

TEST(Strangers, ALeaverThatReachesItselfAtTheNewcomersAddressStays) {
  Play({.nodes = 1, .duration = 6 * kSecond}, [](Rig& rig, Checker& checker) {
    checker.Conclude();
    rig.world.RunFor(5 * kSecond);
    Rig::Server& leaver = rig.servers[0];
    leaver.machine.link_rate = 20'000;
    const Rig::Server& newcomer = rig.AddServer();
    rig.world.misled[{leaver.machine.address(), newcomer.machine.address()}] =
        leaver.machine.address();
    rig.world.RunUntil([&] { return newcomer.ready(); }, 10 * kSecond);
    rig.Drain(leaver);
    EXPECT_FALSE(rig.world.RunUntil([&] { return leaver.gone; }, 4 * kSecond));
    rig.world.misled.clear();
    leaver.machine.link_rate = 0;
    EXPECT_TRUE(rig.world.RunUntil([&] { return leaver.gone; }, 30 * kSecond));
    checker.Conclude();
  });
}

}  // namespace
}  // namespace stitch::trials
