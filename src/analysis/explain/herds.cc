#include "analysis/explain/herds.h"

#include <algorithm>

namespace stitch {
namespace {

// With so much more load, or computing for each request, a tier may be crowded by itself.
constexpr double kMoreLoad = 1.5;
constexpr double kMoreComputing = 3;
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

}  // namespace

void PassHerds(const Comparison& comparison, const Work& now, const Work& before, Amounts& rise) {
  std::map<std::string_view, Items> herds;  // By tier.
  std::map<Group, Items> others;
  for (const auto& entry : rise) {
    const Owner& owner = entry.first;
    (IsAmongRequests(owner, now) ? herds[LastTier(owner.route)] : others[GroupOf(owner)])
        .push_back(&entry);
  }
  const auto largest =
      std::ranges::max_element(others, {}, [](const auto& each) { return Sum(each.second); });
  if (largest == others.end() || largest->first.second == Kind::kUnknown ||
      largest->first.second == Kind::kRunqueue)
    return;
  const Items& stall = largest->second;
  const double stalled = Sum(stall);
  if (stalled <= 0) return;
  for (const auto& [tier, herd] : herds) {
    const Place cpu{tier, "", Kind::kCpu};
    const auto holds_it_up = [&](const auto* each) {
      return PassesThrough(each->first.route, tier);
    };
    if (Sum(herd) > kLargestHerd * stalled || std::ranges::none_of(stall, holds_it_up) ||
        now.PerHop(cpu) > kMoreComputing * before.PerHop(cpu) ||
        comparison.all_range.PerSecond(now.Hops(tier)) >
            kMoreLoad * comparison.all_baseline.PerSecond(before.Hops(tier)))
      continue;
    for (const auto* entry : herd) {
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
}

}  // namespace stitch
