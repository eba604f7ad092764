#include "analysis/explain/ceased.h"

#include <ranges>

namespace stitch {
namespace {

constexpr double kLeastMissing = 20;  // Calls that would have been made since, at the usual rate.
constexpr Nanos kFarSlower = 5;

struct Use {
  double usual = 0;
  Window last = 0;
};

Nanos MedianOf(const Profile& profile, std::string_view caller, std::string_view callee) {
  Histogram times;
  for (const Profile::Endpoint& endpoint : profile.endpoints | std::views::values) {
    for (const auto& [key, sums] : endpoint.table) {
      if (key.callee == callee && LastTier(key.caller) == caller) times += sums.latencies;
    }
  }
  return times.Percentile(50);
}

}  // namespace

std::optional<CeasedCalls> FindCeasedCalls(const Owner& wait, const Period& range,
                                           const Period& baseline) {
  if (HasHolder(wait) ||
      !(IsSync(wait.kind) || wait.kind == Kind::kSleep || wait.reason == Reason::kFullPool))
    return std::nullopt;
  std::map<std::string_view, Use> callees;
  for (const Period* period : {&baseline, &range}) {
    for (const Profile::Endpoint& endpoint : period->profile.endpoints | std::views::values) {
      for (const auto& [key, sums] : endpoint.table) {
        if (LastTier(key.caller) != LastTier(wait.route) || sums.calls == 0) continue;
        Use& use = callees[key.callee.empty() ? key.peer : key.callee];
        use.usual += period == &baseline ? baseline.PerSecond(sums.calls) : 0;
        use.last = std::max(use.last, sums.latest);
      }
    }
  }
  std::optional<CeasedCalls> ceased;
  double most = kLeastMissing;
  for (const auto& [callee, use] : callees) {
    const Window quiet = range.windows.end - 1 - kOpenWindows - use.last;
    if (use.usual == 0 && quiet <= 0) return std::nullopt;  // They may go there now, or fail.
    const double missing = use.usual * StartOf(quiet) / kSecond;
    if (callee.empty() || use.last == 0 || missing <= most) continue;
    most = missing;
    ceased = {callee, use.last};
  }
  if (!ceased) return ceased;
  const Nanos takes = MedianOf(range.profile, "", ceased->callee);
  const Nanos took = MedianOf(baseline.profile, LastTier(wait.route), ceased->callee);
  if (takes > kFarSlower * took) ceased = {ceased->callee, ceased->last, takes, took};
  return ceased;
}

}  // namespace stitch
