// Whatever the status calls safe to lose is destroyed at that moment, among disks that misbehave.
#include <gtest/gtest.h>

#include "base/core/log.h"
#include "lab/sim/play_test.h"
#include "trace/protocol/methods.h"

namespace stitch::trials {
namespace {

constexpr size_t kSeeds = __has_feature(address_sanitizer) ? 4 : 48;

void Harm(Rig& rig, Rig::Server& server, int64_t kind) {
  Log("harms the disk of {} in way {}", server.machine.address(), kind);
  server.disk_harmed = true;
  sim::FakeDisk& disk = server.machine.disk();
  if (kind == 0) disk.faults.capacity = disk.UsedBytes() + (40 << 20);
  if (kind == 1) disk.faults.capacity = disk.UsedBytes() + rig.world.Between(0, 20'000);
  if (kind == 2) disk.faults.error = rig.world.Chance(0.5) ? 0.05 : 0.5;
  if (kind == 3) server.machine.disk_time = rig.world.Between(kSecond / 10, 8 * kSecond);
}

void Heal(Rig& rig) {
  for (Rig::Server& server : rig.servers) {
    server.machine.disk().faults = {};
    server.machine.disk_time = 4 * kMillisecond;
  }
}

// Asks one stitcher, and returns whether anything could be destroyed.
bool DestroyWhatIsSafe(Rig& rig, bool whole_zone) {
  const Rig::Server* asked = rig.AnyReady();
  if (asked == nullptr) return false;
  const auto status = Ask<pb::ClusterStatus>(rig, *asked, kStatusMethod, pb::StatusRequest());
  const Rig::Server& victim = rig.servers[rig.world.Random() % rig.servers.size()];
  const bool zone_is_safe = std::ranges::any_of(status.zones(), [&](const auto& zone) {
    return zone.name() == victim.zone && zone.needed_because().empty();
  });
  if (status.nodes().empty() || (whole_zone ? !zone_is_safe : status.repairing())) return false;
  for (size_t i = 0; i < rig.servers.size(); ++i) {
    if (whole_zone ? rig.servers[i].zone != victim.zone : &rig.servers[i] != &victim) continue;
    Log("wipes {}", rig.servers[i].machine.address());
    Wipe(rig, i);
  }
  return true;
}

void DestroyAmongBadDisks(Rig& rig, Checker& checker) {
  sim::World& world = rig.world;
  checker.Watch(8 * kSecond);
  const bool whole_zone = world.Chance(0.7);
  const int64_t kind = world.Between(0, 4);
  for (Rig::Server& server : rig.servers) {
    if (server.zone != "zone0" || world.Chance(0.1))
      Harm(rig, server, kind < 4 ? kind : world.Between(0, 3));
  }
  world.After(world.Between(kSecond, 12 * kSecond), [&rig] { Heal(rig); });
  world.RunFor(world.Between(0, 12 * kSecond));
  for (const Nanos deadline = rig.now() + 60 * kSecond; !DestroyWhatIsSafe(rig, whole_zone);) {
    Require(rig.now() < deadline, "nothing is called safe, though all disks work again");
    world.RunFor(50 * kMillisecond);
  }
  checker.Conclude();
}

TEST(Safety, WhatIsCalledSafeCanBeDestroyedAtThatMoment) {
  const char* more = std::getenv("STITCH_SEEDS");
  const auto trial = [](size_t i) {
    constexpr std::array kShapes = {std::pair(4, 2), std::pair(3, 3), std::pair(6, 2),
                                    std::pair(6, 3)};
    const auto [nodes, zones] = kShapes[i % kShapes.size()];
    return RunTrial({.seed = i + 1, .nodes = nodes, .zones = zones, .duration = 22 * kSecond},
                    DestroyAmongBadDisks);
  };
  for (const Verdict& verdict : RunTrials(more ? std::stoul(more) : kSeeds, 8, trial))
    ADD_FAILURE() << "seed " << verdict.seed << ": " << verdict.violation << "\n" << verdict.log;
}

}  // namespace
}  // namespace stitch::trials
