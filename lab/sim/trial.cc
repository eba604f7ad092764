#include "lab/sim/trial.h"

#include <atomic>
#include <thread>

#include "lab/sim/nemesis.h"
#include "query/answers/with_supplements.h"

namespace stitch::trials {
namespace {

constexpr uint64_t kTightDisk = 512 << 10;
constexpr Nanos kProgressBound = 25 * kSecond;

bool HasTightDisks(const Rig& rig) { return rig.options().node.disk <= 2 * kTightDisk; }

void Outlast(const Nemesis& nemesis, Rig& rig, Checker& checker) {
  const NodeOptions& node = rig.options().node;
  // Full logs shorten the wait for a host.
  checker.retirement = node.silence_limit < rig.options().duration || HasTightDisks(rig);
  if (node.silence_limit >= rig.options().duration) checker.least_silence = node.shortest_wait;
  checker.retention = HasTightDisks(rig);
  while (!nemesis.healed()) checker.Watch(kSecond);
  checker.ExpectProgress(kProgressBound + (rig.dead_collectors > 0 ? node.silence_limit : 0));
}

void OutlastAmnesia(bool every_history, Rig& rig, Checker& checker) {
  checker.overload = HasTightDisks(rig);
  Nemesis nemesis(rig, rig.options().duration + 8 * kSecond, true);
  if (every_history) nemesis.KeepEveryHistory();
  Outlast(nemesis, rig, checker);
  checker.Conclude();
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

void RandomFaultsWithAmnesia(Rig& rig, Checker& checker) { OutlastAmnesia(false, rig, checker); }

void RandomFaultsWithAmnesiaAndEveryHistory(Rig& rig, Checker& checker) {
  OutlastAmnesia(true, rig, checker);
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

Rig::Options DrawLateOptions(uint64_t seed) {
  sim::Scheduler dice(Mix(seed));
  Rig::Options options = DrawOptions(seed);
  options.nodes = std::min(options.nodes, 7);
  options.replay = false;
  options.prepare = [](sim::Machine&) {};
  options.duration = 30 * kSecond;
  options.node.disk = NodeOptions().disk;
  options.node.wait_for_hosts = dice.Between(2, 6) * kSecond;
  options.node.silence_limit = dice.Chance(0.7) ? 35 * kSecond : dice.Between(2, 9) * kSecond;
  options.late_starters = static_cast<int>(dice.Between(0, 2));
  return options;
}

void LateStartsAndReturns(Rig& rig, Checker& checker) {
  sim::World& world = rig.world;
  checker.retirement = true;
  const Nanos duration = rig.options().duration;
  for (Rig::Host& host : rig.hosts) {
    Nanos at = host.lag == 0 ? 0 : world.Between(5 * kSecond, duration + 10 * kSecond);
    world.After(at, [&host] { host.lag = 0; });
    while (world.Chance(0.5) && (at += world.Between(0, duration / 2)) < duration) {
      world.After(at, [&host] { host.lag = sim::kForever; });
      const Nanos away = world.Between(kSecond, 18 * kSecond);
      if (world.Chance(0.2)) world.After(at + away / 2, [&rig, &host] { rig.Retire(host); });
      world.After(at += away, [&host] { host.lag = 0; });
    }
  }
  std::optional<Nemesis> nemesis;
  if (rig.options().seed % 2 == 0) nemesis.emplace(rig, duration + 8 * kSecond);
  checker.Watch(duration + 20 * kSecond);
  while (nemesis && !nemesis->healed()) checker.Watch(kSecond);
  checker.Conclude();
  if (!rig.chronicle.NoneBrokeOff(rig.workload)) return;
  ClusterResults results = rig.Reader(*rig.AnyReady());
  const std::vector<std::string> differences = DifferencesWithLate(rig, results);
  Require(differences.empty(), "--late differs in {} requests: {}", differences.size(),
          differences.empty() ? "" : differences[0]);
}

std::vector<std::string> DifferencesWithLate(const Rig& rig, Results& results) {
  // By the root, since a request that waited for a caller is filed in a later window.
  using Requests = std::multimap<HopId, std::string>;
  const auto add = [](const Bytes& graphs, Requests& requests) {
    ForEachRequest(graphs.view(), [&](const Request& one) {
      requests.emplace(IdOf(one.nodes[0].hop),
                       fmt::format("{} hops, {} events, {} ns", OwnNodes(one).size(),
                                   one.events.count, one.latency));
    });
  };
  Requests made;
  for (const Bytes& graphs : rig.workload.graphs) add(graphs, made);
  RejoinedWindows rejoined;
  WithSupplements late(results, rejoined);
  Requests shown;
  uint64_t counted = 0;
  for (const WindowInfo& info : late.Windows(late.GetExtent().windows)) {
    counted += info.head.requests;
    for (const Bytes& graphs : late.Graphs(info.window, false)) add(graphs, shown);
  }
  std::vector<std::string> differences;
  const auto list = [&](const Requests& these, const Requests& those, std::string_view how) {
    std::vector<std::pair<HopId, std::string>> only;
    std::ranges::set_difference(these, those, std::back_inserter(only));
    for (const auto& [root, facts] : only) {
      differences.push_back(fmt::format("{} at {} ms on {}, with {}", how,
                                        (std::get<1>(root) - sim::kEpoch) / kMillisecond,
                                        std::get<0>(root), facts));
    }
  };
  list(made, shown, "it lacks one");
  list(shown, made, "it adds one");
  if (counted != shown.size())
    differences.push_back(fmt::format("it counts {} of {}", counted, shown.size()));
  return differences;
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
