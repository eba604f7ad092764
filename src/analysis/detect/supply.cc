#include "analysis/detect/supply.h"

#include <cmath>

#include "analysis/detect/policy.h"
#include "analysis/explain/counts.h"
#include "analysis/explain/summary.h"

namespace stitch {
namespace {

std::map<std::string_view, CallSums> CallsTo(std::string_view tier, const Period& period) {
  std::map<std::string_view, CallSums> by_operation;
  const Profile all = period.whole != nullptr ? period.whole->Read(kAllTraffic) : period.profile;
  for (const auto& [name, endpoint] : all.endpoints) {
    for (const auto& [key, sums] : endpoint.table) {
      if (key.callee == tier) by_operation[key.operation] += sums;
    }
  }
  return by_operation;
}

bool AreAsMany(const CallSums& one, const CallSums& other) {
  return std::abs(1.0 * one.calls - 1.0 * other.calls) <= Policy::kUnpaired * one.calls;
}

}  // namespace

std::optional<Supply> FallenSupply(const Cause& cause, const Period& range,
                                   const Period& baseline) {
  const Owner& wait = cause.owner;
  const auto is_a_call = [](const auto& row) { return !row.first.caller.empty(); };
  const bool waker_idles =
      IsRemote(wait.doing) || wait.doing == Kind::kWait || wait.doing == Kind::kUnknown;
  if (wait.kind != Kind::kWait || !waker_idles || cause.share < Policy::kPlainShare ||
      wait.endpoint.empty() || !cause.server.tier.empty() ||
      std::ranges::any_of(range.profile.Of(wait.endpoint).table, is_a_call) ||
      PartOfItsTime(baseline.profile, wait.endpoint, wait) < Policy::kScatteredShare) {
    return std::nullopt;
  }
  auto now = CallsTo(LastTier(wait.route), range);
  auto before = CallsTo(LastTier(wait.route), baseline);
  const CallSums& taken = now[wait.endpoint];
  for (const auto& [name, brought] : now) {
    const Supply supply{wait.endpoint, name, baseline.PerSecond(before[name].calls),
                        range.PerSecond(brought.calls)};
    if (AreAsMany(taken, brought) && AreAsMany(before[wait.endpoint], before[name]) &&
        brought.ns < Policy::kUnpaired * taken.ns &&
        std::log(supply.baseline / supply.range) >= Policy::kLeastHeight) {
      return supply;
    }
  }
  return std::nullopt;
}

}  // namespace stitch
