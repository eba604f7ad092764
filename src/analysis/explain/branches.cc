#include "analysis/explain/branches.h"

#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kLeastCalls = 10;  // Fewer tell nothing of how long one takes.
// A call was beside others if less than this part of it was on the path. The rest is slack for a
// path that is sampled and folded.
constexpr double kOnThePath = 0.75;
// The part of calls' time in which an earlier one is still out. Two alike side by side have 0.5.
constexpr double kSideBySide = 0.3;
// Of that time for each call. Some remains where calls are taken for another request's.
constexpr double kInARow = 0.5;
constexpr double kMostOfThem = 0.75;
constexpr double kAsFast = 1.2;  // Three of a histogram's buckets.

// The calls of one endpoint from one route to a tier, or to an untraced peer.
struct Branch {
  std::string_view endpoint;
  std::string_view caller;
  std::string_view callee;
  std::string_view peer;

  // Whether it is the callee's own time, or that of an untraced peer.
  bool Owns(const Owner& owner) const {
    return Has(owner) &&
           (callee.empty() || owner.route.size() == caller.size() + callee.size() + 1);
  }
  bool Has(const Owner& owner) const {
    if (owner.endpoint != endpoint || !owner.route.starts_with(caller)) return false;
    const std::string_view below = owner.route.substr(caller.size());
    if (!callee.empty()) return below.substr(0, below.find(kRouteEnd)) == callee;
    return below.empty() && owner.kind == Kind::kExternal &&
           (owner.label == peer || owner.label.empty());
  }
  auto operator<=>(const Branch&) const = default;
};

std::map<Branch, CallSums> BranchesOf(const Profile& profile, std::string_view endpoint) {
  std::map<Branch, CallSums> branches;
  for (const auto& [key, sums] : profile.Of(endpoint).table) {
    if (!key.caller.empty()) branches[{endpoint, key.caller, key.callee, key.peer}] += sums;
  }
  std::erase_if(branches, [](const auto& each) {
    const CallSums& sums = each.second;
    return sums.calls < kLeastCalls || sums.calls != sums.latencies.Count();
  });
  return branches;
}

// Tries follow each other, and calls that fail at once overlap nothing. The same goes for the hops
// that make those calls.
bool IsRetried(const Branch& branch, const Profile& profile) {
  const CallTable& table = profile.Of(branch.endpoint).table;
  const auto often_fail = [&](const auto& is_one) {
    const auto failed = [&](const CallKey& key) {
      return key.fate >= Fate::kRefused && is_one(key);
    };
    return CountIf(table, failed) > (1 - kMostOfThem) * CountIf(table, is_one);
  };
  return often_fail([&](const CallKey& key) {
           return branch == Branch{branch.endpoint, key.caller, key.callee, key.peer};
         }) ||
         often_fail([&](const CallKey& key) {
           return !key.caller.empty() && CalleeRoute(key) == branch.caller;
         });
}

double TimeIn(const Branch& branch, const Amounts& amounts) {
  double time = 0;
  for (const auto& [owner, amount] : amounts) time += branch.Has(owner) ? amount.ns : 0;
  return time;
}

// Takes up to `ns` from the owners that pass the test, in proportion. Returns what it took.
Amounts Take(double ns, const auto& test, Amounts& rise) {
  Amounts taken;
  for (const auto& entry : rise) {
    if (test(entry.first)) taken.insert(entry);
  }
  const double part = std::clamp(Part(ns, Total(taken)), 0.0, 1.0);
  for (auto& [owner, amount] : taken) {
    amount.Scale(part);
    rise[owner].Scale(1 - part);
  }
  return taken;
}

std::optional<Cause> TakeInARow(const Branch& branch, const CallSums& now, const CallSums& before,
                                Cause::Calls calls, double queued, Amounts& rise) {
  const double overlap = before.PerCall(before.overlapped);
  // A full pool lets calls through one by one, however they were made.
  if (overlap <= kSideBySide * before.PerCall(before.ns) ||
      now.PerCall(now.overlapped) > kInARow * overlap ||
      calls.range < kMostOfThem * calls.baseline ||
      queued > (1 - kMostOfThem) * overlap * now.calls) {
    return std::nullopt;
  }
  const Amounts taken = Take(
      overlap * calls.baseline,
      [&](const Owner& owner) { return branch.Has(owner) && !owner.felt.known(); }, rise);
  Items items;
  for (const auto& entry : taken) items.push_back(&entry);
  return Cause{.owner = {.route = LastTier(branch.caller),
                         .label = branch.callee.empty() ? branch.peer : branch.callee,
                         .kind = Kind::kWait,
                         .endpoint = branch.endpoint},
               .ns = Total(taken),
               .examples = BestExamples(items),
               .calls = calls};
}

void LeaveOutUsual(const Branch& branch, const CallSums& before, const Profile& baseline,
                   double calls_on_path, Amounts& rise) {
  // What the path had of one call. Of several side by side, it has one.
  const double calls = std::min(before.calls, baseline.Of(branch.endpoint).latencies.Count());
  std::array<double, kKindNames.size()> seen{};
  double all_seen = 0;
  for (const auto& [index, band] : baseline.bands) {
    for (const auto& row : band.rows) {
      const Owner& owner = row.owner;
      all_seen += branch.Has(owner) ? row.ns / calls : 0;
      if (branch.Owns(owner)) seen[static_cast<size_t>(owner.kind)] += row.ns / calls;
    }
  }
  if (all_seen >= kOnThePath * before.PerCall(before.ns)) return;
  for (size_t index = 0; index < seen.size(); ++index) {
    const double usual =
        branch.callee.empty() ? before.PerCall(before.ns) : Part(before.own[index], before.sampled);
    const auto is_its = [&](const Owner& owner) {
      return owner.kind == static_cast<Kind>(index) && branch.Owns(owner);
    };
    if (usual > seen[index]) Take(calls_on_path * (usual - seen[index]), is_its, rise);
  }
}

}  // namespace

std::vector<Cause> TakeUsualBranches(const Profile& range, const Profile& baseline,
                                     const Typical& typical, double percentile, Amounts& rise) {
  std::set<std::string_view> endpoints;
  for (const auto& [owner, amount] : rise) endpoints.insert(owner.endpoint);
  std::vector<Cause> causes;
  for (const std::string_view endpoint : endpoints) {
    const std::map<Branch, CallSums> usual = BranchesOf(baseline, endpoint);
    const double requests = range.Of(endpoint).latencies.Count();
    const double usual_requests = baseline.Of(endpoint).latencies.Count();
    double queued = 0;
    for (const auto& [key, sums] : range.Of(endpoint).table) queued += sums.connections.queued;
    for (const auto& [branch, now] : BranchesOf(range, endpoint)) {
      if (!usual.contains(branch) || TimeIn(branch, rise) <= 0) continue;
      const CallSums& before = usual.at(branch);
      const Cause::Calls calls = {before.calls / usual_requests, now.calls / requests, true};
      if (const auto cause = IsRetried(branch, range)
                                 ? std::nullopt
                                 : TakeInARow(branch, now, before, calls, queued, rise)) {
        causes.push_back(*cause);
        continue;
      }
      const double on_path =
          Part(TimeIn(branch, typical.amounts), now.latencies.Percentile(percentile));
      LeaveOutUsual(branch, before, baseline, std::min(on_path, 1.0), rise);
    }
  }
  std::erase_if(rise, [](const auto& entry) { return entry.second.ns <= 0; });
  return causes;
}

bool IsAsFast(std::string_view tier, const Profile& range, const Profile& baseline) {
  const auto served = [&](const Profile& profile) {
    CallSums sum;
    for (const auto& [name, endpoint] : profile.endpoints) {
      for (const auto& [key, sums] : endpoint.table) {
        if (key.callee == tier) sum += sums;
      }
    }
    return sum;
  };
  const CallSums now = served(range);
  const CallSums before = served(baseline);
  const auto slowest = [](const CallSums& sums) { return sums.latencies.Percentile(100); };
  return std::min(now.latencies.Count(), before.latencies.Count()) >= kLeastCalls &&
         now.PerCall(now.ns) < kAsFast * before.PerCall(before.ns) &&
         now.latencies.Percentile(99) < kAsFast * before.latencies.Percentile(99) &&
         slowest(now) < 2 * slowest(before);
}

}  // namespace stitch
