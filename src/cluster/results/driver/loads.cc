#include "cluster/results/driver/loads.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stitch::results {
namespace {

// A node may be so much busier than the mean.
constexpr double kMargin = 0.05;
// The share of its jobs that a node sheds in a second, over its excess.
constexpr double kGain = 2;
// Even among full nodes, a job must go somewhere.
constexpr double kLeastRoom = 0.01;

double ToSeconds(Nanos time) { return static_cast<double>(time) / kSecond; }

}  // namespace

wire::Load ReportLoad(Loop& loop, const Budget& budget) {
  const Loop::Load load = loop.CpuLoad();
  wire::Load report;
  report.set_cores(load.cores);
  report.set_fresh_ns(load.fresh);
  report.set_any_ns(load.any);
  report.set_cpu_ns(loop.CpuPerCore());
  report.set_steady_ns(loop.Steady());
  report.set_tight(budget.tight());
  report.set_result_memory(budget.limit(Budget::kResultMemory));
  return report;
}

void Loads::Hear(const std::map<std::string, wire::Load>& reports, Nanos steady) {
  const double seconds = std::min(ToSeconds(steady - std::exchange(heard_at_, steady)), 1.0);
  std::erase_if(nodes_, [&](const auto& one) { return !reports.contains(one.first); });
  for (const auto& [address, report] : reports) {
    Node& node = nodes_[address];
    if (report.cores() == 0) {
      for (Share& share : node.shares) share.busy = 1;
      continue;
    }
    const wire::Load before = std::exchange(node.report, report);
    const Nanos elapsed = report.steady_ns() - before.steady_ns();
    if (before.cores() == 0 || elapsed <= 0) continue;
    const std::array taken{report.fresh_ns() - before.fresh_ns(),
                           report.any_ns() - before.any_ns()};
    // On several cores, the loop and the kernel may fill one while no job waits.
    const Nanos cpu = report.cpu_ns() - before.cpu_ns();
    for (const bool yields : {false, true}) {
      double& busy = node.shares[yields].busy;
      busy = std::lerp(
          std::clamp(ToSeconds(std::max(taken[yields], cpu)) / ToSeconds(elapsed), 0.0, 1.0), busy,
          std::exp(-ToSeconds(elapsed)));
    }
  }
  for (const bool yields : {false, true}) Level(yields, seconds);
}

void Loads::Level(bool yields, double seconds) {
  double sum = 0;
  for (const auto& [address, node] : nodes_) sum += node.shares[yields].busy;
  for (auto& [address, node] : nodes_) {
    Share& share = node.shares[yields];
    const double level = std::max(kAtEase, sum / static_cast<double>(nodes_.size()) + kMargin);
    share.shed = std::clamp(share.shed + kGain * seconds * (share.busy - level), 0.0, 1.0);
  }
}

double Loads::UsualCores() const {
  std::vector<double> cores;
  for (const auto& [address, node] : nodes_) {
    if (node.report.cores() > 0) cores.push_back(node.report.cores());
  }
  std::ranges::sort(cores);
  return cores.empty() ? 1 : cores[cores.size() / 2];
}

double Loads::Busy(const std::string& address) const {
  const auto found = nodes_.find(address);
  return found == nodes_.end() ? 0 : found->second.shares[false].busy;
}

bool Loads::Full(const std::string& address) const {
  const auto found = nodes_.find(address);
  return found != nodes_.end() && found->second.shares[true].busy > kFull;
}

bool Loads::AtEase() const {
  const auto easy = [](const auto& one) { return one.second.shares[false].busy <= kAtEase; };
  return 2 * std::ranges::count_if(nodes_, easy) >= std::ssize(nodes_);
}

bool Loads::Full() const {
  const auto full = [](const auto& one) { return one.second.shares[false].busy > kFull; };
  return (late_ && !AtEase()) || 4 * std::ranges::count_if(nodes_, full) > std::ssize(nodes_) ||
         2 * backlogged_.size() > nodes_.size();
}

bool Loads::AnyTight() const {
  return std::ranges::any_of(nodes_, [](const auto& one) { return one.second.report.tight(); });
}

std::optional<uint64_t> Loads::LeastMemory(const std::vector<std::string>& addresses) const {
  std::optional<uint64_t> least;
  for (const std::string& address : addresses) {
    const auto found = nodes_.find(address);
    const uint64_t memory = found == nodes_.end() ? 0 : found->second.report.result_memory();
    if (memory > 0) least = std::min(least.value_or(memory), memory);
  }
  return least;
}

std::vector<std::string> Loads::Deal(std::vector<std::string> disks, Sites fit, bool yields) {
  // A fresh window waits for the node with most jobs, so it can do without only a few.
  if (yields ? backlogged_.size() < fit.size() : 3 * backlogged_.size() <= fit.size()) {
    for (const std::string& owner : backlogged_) fit.erase(owner);
  }
  for (std::string& assembler : disks) {
    Share& own = nodes_[assembler].shares[yields];
    own.to_give += fit.contains(assembler) ? own.shed : 1;
    if (own.to_give < 1) continue;
    own.to_give -= 1;
    // The others take turns, each as often as it has room.
    Share* taker = nullptr;
    double all = 0;
    for (const auto& [address, zone] : fit) {
      Share& other = nodes_[address].shares[yields];
      const double room = std::max((1 - other.busy) * (1 - other.shed), kLeastRoom);
      all += room * room;
      other.to_take += room * room;
      if (taker != nullptr && other.to_take <= taker->to_take) continue;
      taker = &other;
      assembler = address;
    }
    if (taker != nullptr) taker->to_take -= all;
  }
  return disks;
}

}  // namespace stitch::results
