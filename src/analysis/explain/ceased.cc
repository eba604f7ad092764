#include "analysis/explain/ceased.h"

#include <ranges>

#include "analysis/explain/shares.h"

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

auto RowsOf(const Profile& profile) {
  return profile.endpoints | std::views::values | std::views::transform(&Profile::Endpoint::table) |
         std::views::join;
}

// The hops of one tier, and their calls.
struct Hops {
  Hops(const Profile& profile, std::string_view tier) {
    for (const auto& [key, sums] : RowsOf(profile)) {
      if (key.callee == tier) (key.fate == Fate::kError ? failed : others) += sums.calls;
      if (key.callee == tier && key.fate == Fate::kError) codes[key.code] += sums.calls;
      if (!key.caller.empty() && LastTier(key.caller) == tier)
        (key.caller_fate == Fate::kError ? calls_of_failed : calls)[key.callee] += sums.calls;
    }
  }
  double FailedPart() const { return Part(failed, failed + others); }

  double failed = 0;
  double others = 0;
  std::map<Code, double> codes;
  std::map<std::string_view, double> calls_of_failed;  // By callee.
  std::map<std::string_view, double> calls;
};

}  // namespace

std::optional<Culprit> FindFailingCallee(std::string_view tier, const Profile& now,
                                         const Profile& before, const Profile& stray_now,
                                         const Profile& stray_before) {
  const Hops usual(before, tier);
  Hops own(now, tier);
  for (const auto& [callee, calls] : usual.calls) {
    const double each = Part(calls, usual.others);
    if (callee.empty() || 2 * each < 1 || 2 * own.calls_of_failed[callee] >= each * own.failed)
      continue;
    const Hops stray(stray_now, callee);
    if (stray.failed < kLeastMissing || stray.failed <= stray.others ||
        stray.FailedPart() <= 2 * Hops(stray_before, callee).FailedPart())
      continue;
    return Culprit{.tier = callee,
                   .caller = tier,
                   .outcome = Outcome::kReplied,
                   .code = Leading(stray.codes, 0.5).value_or(0)};
  }
  return std::nullopt;
}

std::optional<CeasedCalls> FindCeasedCalls(const Owner& wait, const Period& range,
                                           const Period& baseline) {
  if (HasHolder(wait) || wait.reason == Reason::kRetries ||
      !(IsSync(wait.kind) || wait.kind == Kind::kSleep || wait.reason == Reason::kFullPool))
    return std::nullopt;
  std::map<std::string_view, Use> callees;
  for (const Period* period : {&baseline, &range}) {
    for (const Profile::Endpoint& endpoint : period->profile.endpoints | std::views::values) {
      for (const auto& [key, sums] : endpoint.table) {
        if (LastTier(key.caller) != LastTier(wait.route) || sums.calls == 0) continue;
        Use& use = callees[key.callee.empty() ? key.peer : key.callee];
        use.usual +=
            period == &baseline && key.fate != Fate::kDropped ? baseline.PerSecond(sums.calls) : 0;
        use.last = std::max(use.last, sums.latest);
      }
    }
  }
  std::optional<CeasedCalls> ceased;
  double most = kLeastMissing;
  for (auto& [callee, use] : callees) {
    // Nothing is known of a time between the periods.
    if (use.last != 0 && baseline.windows.end + kOpenWindows < range.windows.begin)
      use.last = std::max(use.last, range.windows.begin);
    const Window quiet = range.windows.end - 1 - kOpenWindows - use.last;
    if (use.usual == 0 && quiet <= 0) return std::nullopt;  // They may go there now, or fail.
    const double missing = use.usual * StartOf(quiet) / kSecond;
    if (callee.empty() || use.last == 0 || missing <= most) continue;
    most = missing;
    ceased = {callee, use.last};
  }
  if (!ceased) return ceased;
  // Hops that fail at another callee may not get so far.
  double cut_short = 0;
  for (const auto& [key, sums] : RowsOf(range.profile)) {
    if (LastTier(key.caller) == LastTier(wait.route) && key.fate >= Fate::kRefused &&
        key.caller_fate >= Fate::kRefused && key.caller_fate != Fate::kTold &&
        sums.latest > ceased->last + kOpenWindows)
      cut_short += sums.calls;
  }
  if (2 * cut_short >= most) return std::nullopt;
  const Nanos takes = MedianOf(range.profile, "", ceased->callee);
  const Nanos took = MedianOf(baseline.profile, LastTier(wait.route), ceased->callee);
  if (takes > kFarSlower * took) ceased = {ceased->callee, ceased->last, takes, took};
  return ceased;
}

}  // namespace stitch
