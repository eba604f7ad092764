#include "lab/sim/poison.h"

#include "lab/sim/nemesis.h"
#include "lab/sim/trial.h"

namespace stitch::trials {
namespace {

constexpr Nanos kRestartTime = 200 * kMillisecond;
constexpr uint64_t kSlowBatches = 40;
constexpr Nanos kCpuOfASlowBatch = 2 * kSecond;

}  // namespace

Poison::Poison(Rig& rig) : rig_(rig) {
  rig.at_boot = [this](Rig::Server& server, NodeOptions& options) {
    options.build = build_;
    if (auto crash = last_crashes_.extract(&server)) options.crash = crash.mapped();
    options.run_marked = std::bind_front(&Poison::Run, this, std::ref(server));
  };
  Upgrade(false);
}

void Poison::Add(Kind kind, const Rig::Host& host, Nanos delay) {
  const auto batch = std::ranges::find_if(host.batches, [&](const QueuedBatch& one) {
    return one.header.progress + one.header.clock_offset >= rig_.now() + delay;
  });
  if (batch != host.batches.end())
    batches_.emplace(batch->header.stream, std::pair(kind, batch->header.sequence));
}

void Poison::Upgrade(bool mended) {
  ++build_;
  if (mended) batches_.clear();
  last_crashes_.clear();
  for (Rig::Server& server : rig_.servers) {
    if (!server.gone) server.machine.Restart();
  }
}

Nanos Poison::Run(Rig::Server& server, SlicerJob job, Nanos cpu_limit, const Task& work) {
  Nanos cpu = 0;
  for (auto [at, end] = batches_.equal_range(job.stream); at != end; ++at) {
    const auto [kind, sequence] = at->second;
    const uint64_t last = sequence + (kind == Kind::kSlow ? kSlowBatches : 1);
    const uint64_t first = std::max(job.sequence, sequence);
    const uint64_t met = std::max(std::min(job.sequence + job.batches, last), first) - first;
    if (kind == Kind::kInTail ? job.batches == 0 && job.sequence >= sequence
                              : kind == Kind::kCrash && met > 0)
      Crash(server, {job, "crashed"});
    if (kind == Kind::kException && met > 0) throw std::out_of_range("no such hop");
    if (kind == Kind::kSlow) cpu += static_cast<Nanos>(met) * kCpuOfASlowBatch;
    if (kind == Kind::kEndless) cpu += static_cast<Nanos>(met) * 3600 * kSecond;
  }
  if (cpu_limit != 0 && cpu > cpu_limit) Crash(server, {job, "took too much CPU", false});
  work();
  return cpu;
}

// The process finishes its task unheard, so the job must end somehow.
void Poison::Crash(Rig::Server& server, SlicerCrash crash) {
  ++crashes_;
  last_crashes_[&server] = std::move(crash);
  server.machine.Kill();
  rig_.world.After(kRestartTime, [&server] {
    if (!server.gone && !server.machine.up()) server.machine.Restart();
  });
  throw Error("it has crashed");
}

Rig::Options DrawPoisonOptions(uint64_t seed) {
  Rig::Options options = DrawOptions(seed);
  options.duration = 30 * kSecond;
  options.replay = false;
  options.node.disk = NodeOptions().disk;
  return options;
}

void RandomPoison(Rig& rig, Checker& checker) {
  checker.retirement = true;
  Poison poison(rig);
  for (int64_t count = rig.world.Between(1, 3); count > 0; --count) {
    poison.Add(static_cast<Poison::Kind>(rig.world.Random() % 4),
               rig.hosts[rig.world.Random() % rig.hosts.size()],
               rig.world.Between(0, rig.options().duration));
  }
  const Nanos duration = rig.options().duration + 8 * kSecond;
  std::optional<Nemesis> nemesis;
  if (rig.options().seed % 2 == 0) nemesis.emplace(rig, duration);
  checker.Watch(duration);
  while (nemesis && !nemesis->healed()) checker.Watch(kSecond);
  // Whatever is set aside by now, the rest must be stored.
  const auto is_stored = [&] {
    const Rig::Server* server = rig.AnyReady();
    return server && server->node().Status().stored_before() >= rig.workload.end - 2 * kSecond;
  };
  for (int seconds = 0; !is_stored(); ++seconds) {
    Require(seconds < 120, "results are not stored without a mended build");
    checker.Watch(kSecond);
  }
  poison.Upgrade(true);
  checker.Conclude();
}

}  // namespace stitch::trials
