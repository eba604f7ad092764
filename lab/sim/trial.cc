#include "lab/sim/trial.h"

#include <atomic>
#include <thread>

#include "lab/sim/nemesis.h"

namespace stitch::trials {
namespace {

constexpr uint64_t kTightDisk = 512 << 10;
constexpr Nanos kProgressBound = 25 * kSecond;

bool HasTightDisks(const Rig& rig) { return rig.options().node.disk <= 2 * kTightDisk; }

void Outlast(const Nemesis& nemesis, Rig& rig, Checker& checker) {
  const NodeOptions& node = rig.options().node;
  checker.retirement = node.silence_limit < rig.options().duration;
  checker.retention = HasTightDisks(rig);
  while (!nemesis.healed()) checker.Watch(kSecond);
  checker.ExpectProgress(kProgressBound + (rig.dead_collectors > 0 ? node.silence_limit : 0));
}

}  // namespace

Verdict RunTrial(const Rig::Options& options, const Scenario& scenario) {
  Rig rig(options);
  Checker checker(rig);
  Verdict verdict{options.seed};
  try {
    scenario(rig, checker);
  } catch (const std::exception& violation) {
    verdict.violation = violation.what();
  }
  verdict.log = rig.log();
  return verdict;
}

Rig::Options DrawOptions(uint64_t seed) {
  sim::Scheduler dice(~seed);
  constexpr std::array kNodes = {1, 2, 3, 3, 3, 3, 4, 5};
  Rig::Options options{.seed = seed, .nodes = kNodes[dice.Random() % kNodes.size()]};
  options.replay = dice.Chance(0.15);
  if (seed % 3 == 0) options.node.partition_bytes = 1000 << seed % 7;
  if (seed % 4 == 1) options.node.linker_bytes = 100 << seed % 7;
  if (seed % 5 < 2) options.zones = static_cast<int>(2 + seed % 5);
  // Little memory makes records spill, and steps short.
  if (dice.Chance(0.3)) options.node.memory = 1 << 20;
  if (dice.Chance(0.3)) options.node.raw_retention = 0;
  if (dice.Chance(0.12))
    options.nodes = dice.Chance(0.2) ? 32 : static_cast<int>(dice.Between(7, 12));
  // The longer outlasts any run's faults, so that only hosts that are dead are given up.
  options.node.silence_limit = (dice.Chance(0.15) ? 2 : 35) * kSecond;
  const int cores = dice.Chance(0.5) ? 2 : 0;
  // Results then fill their share within the run.
  if (dice.Chance(0.1)) {
    options.node.disk = kTightDisk;
    options.duration = 34 * kSecond;
  }
  options.prepare = [cores, replay = options.replay](sim::Machine& machine) {
    machine.cores = cores;
    // Or a replay would be over before the first fault.
    if (replay) machine.compute_time = 100 * kMillisecond;
  };
  return options;
}

void RandomFaults(Rig& rig, Checker& checker) {
  checker.overload = HasTightDisks(rig);
  RandomFaultsThatSlowNobody(rig, checker);
}

void RandomFaultsThatSlowNobody(Rig& rig, Checker& checker) {
  Nemesis nemesis(rig, rig.options().duration + 8 * kSecond);
  Outlast(nemesis, rig, checker);
  checker.Conclude();
}

Rig::Options DrawLastingOptions(uint64_t seed) {
  Rig::Options options = DrawOptions(seed);
  options.duration = 70 * kSecond;
  options.nodes = std::min(options.nodes, 7);
  if (options.node.disk == kTightDisk) options.node.disk *= 2;
  if (seed % 3 == 1) options.node.memory_is_tight = [] { return true; };
  return options;
}

void LastingTroubles(Rig& rig, Checker& checker) {
  sim::World& world = rig.world;
  Nemesis nemesis(rig, 15 * kSecond);
  Outlast(nemesis, rig, checker);
  // A replay's slow CPUs are one of its faults.
  for (Rig::Server& server : rig.servers) server.machine.compute_time = kMillisecond;
  const auto any = [&](auto& all) -> auto& { return all[world.Random() % all.size()]; };
  for (int late = static_cast<int>(world.Between(0, 4)); late > 0; --late)
    any(rig.hosts).lag = world.Between(0, 20 * kSecond);
  checker.overload = world.Chance(0.3);
  if (checker.overload) any(rig.servers).machine.disk_time = world.Between(0, kSecond / 4);
  checker.overload |= HasTightDisks(rig);
  if (world.Chance(0.4)) {
    sim::FakeDisk& disk = any(rig.servers).machine.disk();
    disk.faults.capacity = disk.UsedBytes() + world.Between(20 << 20, 300 << 20);
  }
  checker.Watch(10 * kSecond);
  Rig::Host& stopped = any(rig.hosts);
  if (world.Chance(0.5)) stopped.lag = rig.now();
  checker.Watch(kProgressBound + 5 * kSecond);
  stopped.lag = 0;
  for (Rig::Server& server : rig.servers) server.machine.disk_time = 4 * kMillisecond;
  checker.Conclude();
}

std::vector<Verdict> RunTrials(size_t count, int threads,
                               const std::function<Verdict(size_t index)>& trial) {
  std::vector<Verdict> verdicts(count);
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (size_t index = next++; index < count; index = next++) {
        if (Verdict verdict = trial(index); !verdict.violation.empty()) verdicts[index] = verdict;
      }
    });
  }
  workers.clear();
  std::erase_if(verdicts, [](const Verdict& verdict) { return verdict.violation.empty(); });
  return verdicts;
}

}  // namespace stitch::trials
