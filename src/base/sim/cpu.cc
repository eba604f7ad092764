#include "base/sim/cpu.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/sim/world.h"

namespace stitch::sim {
namespace {

constexpr int kUnlimitedCores = 1 << 20;
constexpr Nanos kCostOfAJob = 20 * kMicrosecond;
constexpr Nanos kCostOfASend = 15 * kMicrosecond;
constexpr double kCostOfASentByte = 2.5;

double CostOfAByte(Demand::Kind kind) {
  switch (kind) {
    case Demand::kDisk:
      return 4;
    case Demand::kPass:
      return 0.5;
    case Demand::kSlice:
    case Demand::kSetAside:
      return 43;
    case Demand::kLink:
      return 8;
    case Demand::kAssemble:
      return 9;
    case Demand::kRead:
      return 5;
  }
  return 0;
}

}  // namespace

Nanos CostOf(Demand::Kind kind, uint64_t bytes) {
  return kCostOfAJob + std::llround(CostOfAByte(kind) * static_cast<double>(bytes));
}

Nanos CostOfAMessage(uint64_t bytes) {
  return kCostOfASend + std::llround(kCostOfASentByte * static_cast<double>(bytes));
}

void Cpu::Run(const Demand& demand, std::function<Nanos()> cost, std::function<void(Nanos)> ended) {
  Advance();
  waiting_[next_id_] = {demand.rank, std::move(cost), std::move(ended)};
  shares_.Offer(next_id_++, demand, loop_.Steady());
  Decide();
}

void Cpu::Spend(Nanos cost) {
  Advance();
  used_ += static_cast<double>(cost);
  loop_free_at_ =
      std::max(loop_free_at_, loop_.Steady()) + std::llround(static_cast<double>(cost) / speed_);
}

Nanos Cpu::used() {
  Advance();
  return std::llround(used_);
}

// While the loop runs, the jobs share the other cores.
void Cpu::Advance() {
  const Nanos now = loop_.Steady();
  const Nanos since = std::exchange(advanced_at_, now);
  const auto looped = static_cast<double>(std::clamp(loop_free_at_, since, now) - since);
  const auto jobs = static_cast<double>(running_.size());
  for (auto& [id, job] : running_) {
    const double lost = looped * std::max(1 - (cores_ - 1) / jobs, 0.0);
    const double had = std::min(job.left, speed_ * (static_cast<double>(now - since) - lost));
    job.left -= had;
    used_ += had;
  }
  cores_ = machine_.cores > 0 ? machine_.cores : kUnlimitedCores;
  speed_ = machine_.quota / machine_.cpu_sharers;
  shares_.set_cores(cores_);
}

void Cpu::Decide() {
  const Nanos now = loop_.Steady();
  for (const auto [id, runs] : shares_.Decide(now)) {
    Job& job = (runs ? running_ : waiting_)
                   .insert((runs ? waiting_ : running_).extract(id))
                   .position->second;
    if (!job.cost) continue;
    const Nanos cost = std::exchange(job.cost, nullptr)();
    job.left = static_cast<double>(cost);
    job.total = cost;
  }
  if (running_.empty()) return;
  Nanos wait = shares_.contended() ? Shares::kTurn : INT64_MAX;
  for (const auto& [id, job] : running_) wait = std::min<Nanos>(wait, std::ceil(job.left / speed_));
  if (wakes_at_ && *wakes_at_ <= now + wait) return;
  wakes_at_ = now + wait;
  loop_.After(wait, [this, at = wakes_at_] {
    if (wakes_at_ != at) return;
    wakes_at_.reset();
    Advance();
    std::vector<Task> ended;
    std::erase_if(running_, [&](auto& one) {
      if (one.second.left >= 1) return false;
      shares_.End(one.first, one.second.rank, loop_.Steady());
      ended.emplace_back(std::bind_front(std::move(one.second.ended), one.second.total));
      return true;
    });
    Decide();
    for (const Task& task : ended) task();
  });
}

}  // namespace stitch::sim
