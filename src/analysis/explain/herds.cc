#include "analysis/explain/herds.h"

#include <algorithm>

namespace stitch {
namespace {

// With so much more load, or computing for each request, a tier may be crowded by itself.
constexpr double kMoreLoad = 1.5;
constexpr double kMoreComputing = 3;
constexpr double kBusyCpus = 0.5;  // Less crowds nothing, and a herd itself takes some computing.
// A herd is taken to cost no more than this part of what its stall did.
constexpr double kLargestHerd = 0.5;

// Whether it is a wait for other requests of its own tier, which were at work or in the same crowd.
bool IsAmongRequests(const Owner& wait, const Work& now) {
  const bool in_turn = wait.doing == Kind::kUnknown || wait.doing == Kind::kCpu ||
                       wait.doing == Kind::kRunqueue || wait.doing == Kind::kWait;
  const bool for_input = wait.kind == Kind::kWait && !HasHolder(wait) && !wait.label.empty();
  return (IsSync(wait.kind) || (wait.kind == Kind::kQueue && HasHolder(wait))) && in_turn &&
         !for_input && wait.reason == Reason::kNone && !wait.ahead.known() &&
         !now.IsHeldByAJob(wait);
}

// It says no more than that the thread which ended it had waited too.
bool IsUnfollowed(const Owner& wait, const Work& now) {
  return wait.kind == Kind::kWait && wait.label.empty() && wait.awaited.empty() &&
         (IsRemote(wait.doing) || wait.doing == Kind::kWait || wait.doing == Kind::kUnknown) &&
         wait.reason == Reason::kNone && !now.IsHeldByAJob(wait);
}

// The part of the stall that was found by following a tier's waits for its other threads.
double FeltIn(std::string_view tier, const Items& stall) {
  double felt = 0;
  for (const auto* cause : stall) {
    for (const auto& [wait, ns] : cause->second.via)
      felt += wait.kind == Kind::kWait && LastTier(wait.route) == tier ? ns : 0;
  }
  return felt;
}

void Give(const Items& waits, const Items& stall, Amounts& rise) {
  for (const auto* entry : waits) {
    const auto [wait, amount] = *entry;
    rise.erase(wait);
    const Owner via = {.route = wait.route, .host = wait.host, .kind = wait.kind};
    const double total = Sum(stall);
    for (const auto* cause : stall) {
      Amount& to = rise.at(cause->first);
      const double part = to.ns / total;
      to.Add({amount.ns, amount.ns, amount.doubtful}, part);
      to.via[via] += amount.ns * part;
    }
  }
}

}  // namespace

void PassHerds(const Comparison& comparison, const Work& now, const Work& before, Amounts& rise) {
  const auto by_tier = [&](const auto& is_one, const Items& but) {
    std::map<std::string_view, Items> waits;
    for (const auto& entry : rise) {
      if (is_one(entry.first, now) && std::ranges::count(but, &entry) == 0)
        waits[LastTier(entry.first.route)].push_back(&entry);
    }
    return waits;
  };
  std::map<Group, Items> others;
  for (const auto& entry : rise) {
    if (!IsAmongRequests(entry.first, now)) others[GroupOf(entry.first)].push_back(&entry);
  }
  const auto largest =
      std::ranges::max_element(others, {}, [](const auto& each) { return Sum(each.second); });
  if (largest == others.end() || largest->first.second == Kind::kUnknown ||
      largest->first.second == Kind::kRunqueue || Sum(largest->second) <= 0)
    return;
  const Items& stall = largest->second;
  // In a long backlog, only some of a pool's waits can be followed. The rest are like those.
  for (const auto& [tier, waits] : by_tier(IsUnfollowed, stall)) {
    if (Sum(waits) <= FeltIn(tier, stall)) Give(waits, stall, rise);
  }
  const double stalled = Sum(stall);
  for (const auto& [tier, herd] : by_tier(IsAmongRequests, stall)) {
    const Place cpu{tier, "", Kind::kCpu};
    const auto holds_it_up = [&](const auto* each) {
      return PassesThrough(each->first.route, tier);
    };
    const bool computes = now.PerHop(cpu) > kMoreComputing * before.PerHop(cpu) &&
                          comparison.all_range.PerSecond(now.Of(cpu)) >= kBusyCpus * kSecond;
    if (Sum(herd) <= kLargestHerd * stalled && std::ranges::any_of(stall, holds_it_up) &&
        !computes &&
        comparison.all_range.PerSecond(now.Hops(tier)) <=
            kMoreLoad * comparison.all_baseline.PerSecond(before.Hops(tier)))
      Give(herd, stall, rise);
  }
}

}  // namespace stitch
