#include "lab/sim/drill.h"

#include <algorithm>

#include "base/core/log.h"

namespace stitch::trials {
namespace {

constexpr Nanos kLookPeriod = 130 * kMillisecond;
// Limits in bytes are smaller by as much as the streams are.
constexpr uint64_t kUsualMagnification = 64;
constexpr size_t kLooksInALine = 16;
constexpr double kMostRequests = 0.6;
constexpr Nanos kCurrent = 5 * kSecond;

}  // namespace

Rig::Options Drill::OptionsFor(Nanos duration) {
  const auto prepare = [](sim::Machine& machine) {
    machine.cores = 1;
    machine.magnify = kUsualMagnification / 2.0;
  };
  NodeOptions node;
  for (uint64_t* bytes : {&node.memory, &node.disk, &node.partition_bytes, &node.linker_bytes,
                          &node.checkpoint_bytes})
    *bytes /= kUsualMagnification;
  node.whole_preview /= kUsualMagnification;
  return {.nodes = 6, .duration = duration, .node = node, .prepare = prepare, .hosts = 48};
}

Drill::Drill(Rig& rig, double busy) : rig_(rig) {
  const pb::ClusterStatus status = rig.servers[0].node().Status();
  victim_ = rig.world.Find(status.nodes().rbegin()->address());
  asked_ = &*std::ranges::find(rig.servers, status.nodes(1).address(),
                               [](const Rig::Server& server) { return server.machine.address(); });
  rig.world.RunUntil([&] { return rig.now() >= rig.workload.start + 3 * kSecond; }, 60 * kSecond);
  answered_before_ = WindowOf(rig.workload.start);
  // A part of the cost does not follow the size, so it takes two goes.
  for (int round = 0; round < 2; ++round) {
    Watch(6 * kSecond);
    full_at_ = victim_->magnify / busy_;
    SetLoad(busy);
  }
  Watch(10 * kSecond);
}

void Drill::SetLoad(double busy) {
  load_ = busy;
  for (Rig::Server& server : rig_.servers) server.machine.magnify = busy * full_at_;
}

Nanos Drill::CpuTime() const {
  Nanos sum = 0;
  for (const Rig::Server& server : rig_.servers) {
    if (server.machine.up()) sum += server.machine.process().CpuUsage().cpu;
  }
  return sum;
}

void Drill::Ask() {
  try {
    ClusterResults results = rig_.Reader(*asked_);
    const Window end = results.GetExtent().windows.end;
    if (end <= answered_before_) return;
    for (const WindowInfo& info : results.Windows({answered_before_, end})) {
      const auto whole = rig_.workload.reference.find(info.window);
      if (whole == rig_.workload.reference.end() ||
          static_cast<double>(info.head.requests) >=
              kMostRequests * static_cast<double>(whole->second.requests))
        answered_before_ = info.window + 1;
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the last answer ages.
  }
}

void Drill::LogLoad() {
  const pb::ClusterStatus status = asked_->node().Status();
  std::string nodes;
  for (const auto& node : status.nodes()) {
    sim::Machine& machine = *rig_.world.Find(node.address());
    const Nanos cpu = machine.up() ? machine.process().CpuUsage().cpu : 0;
    const Nanos used = std::max<Nanos>(cpu - std::exchange(logged_cpu_[&machine], cpu), 0);
    nodes += fmt::format(" {:3}%/{:<2}", 100 * used / (kLooksInALine * kLookPeriod), node.owned());
  }
  const auto age = [&](Nanos time) { return 1e-9 * static_cast<double>(rig_.now() - time); };
  std::vector<double> lags;
  for (const auto& host : status.hosts()) lags.push_back(age(host.progress()));
  if (lags.empty()) return;
  std::ranges::sort(lags);
  Log("ages: answers {:4.1f}, final {:4.1f}, hosts {:4.1f} {:4.1f} {:4.1f}; busy/streams:{}",
      age(StartOf(answered_before_)), age(looks_.back().final_before), lags.front(),
      lags[lags.size() / 2], lags.back(), nodes);
}

void Drill::Watch(Nanos duration) {
  looks_.clear();
  const Nanos began = rig_.now();
  const Nanos cpu = CpuTime();
  bool watching = true;
  // Questions may take long, so the looks have a timer of their own.
  const auto look = [&](const auto& again) -> void {
    looks_.push_back(
        {rig_.now(), rig_.now() - StartOf(answered_before_), (asked_->node().Status().*mark_)()});
    if (looks_.size() % kLooksInALine == 0) LogLoad();
    watching = rig_.now() < began + duration;
    if (watching) rig_.world.After(kLookPeriod, [&again] { again(again); });
  };
  look(look);
  while (watching) {
    Ask();
    rig_.world.RunFor(kLookPeriod);
  }
  busy_ = static_cast<double>(CpuTime() - cpu) / static_cast<double>(rig_.now() - began) /
          static_cast<double>(rig_.servers.size());
}

Nanos Drill::AgeOfAnswers() const {
  std::vector<Look> sorted = looks_;
  std::ranges::sort(sorted, {}, &Look::age);
  return sorted[sorted.size() * 99 / 100].age;
}

Nanos Drill::UntilFinalAgain() const {
  const auto last = std::find_if(looks_.rbegin(), looks_.rend(), [](const Look& look) {
    return look.at - look.final_before >= kCurrent;
  });
  if (last == looks_.rend()) return 0;
  return last == looks_.rbegin() ? sim::kForever : last->at - looks_.front().at;
}

Nanos Drill::LongestStand() const {
  Nanos longest = 0;
  for (Look moved = looks_.front(); const Look& look : looks_) {
    if (look.final_before > moved.final_before) moved = look;
    longest = std::max(longest, look.at - moved.at);
  }
  return longest;
}

double Drill::Goodput() const {
  return load_ * static_cast<double>(looks_.back().final_before - looks_.front().final_before) /
         static_cast<double>(looks_.back().at - looks_.front().at);
}

}  // namespace stitch::trials
