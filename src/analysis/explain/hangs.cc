#include "analysis/explain/hangs.h"

#include <algorithm>
#include <set>

namespace stitch {
namespace {

constexpr Nanos kLeastHang = kSecond;
constexpr Nanos kTimesUsual = 5;

// Open hops are not joined, so the chain is told from the kinds: stuck hops are taken to wait for
// those of a lower rank, where they can.
int Rank(const Owner& owner) {
  switch (owner.kind) {
    case Kind::kLock:
      return owner.doing == Kind::kLock || owner.doing == Kind::kNetwork ? 1 : 0;
    case Kind::kWait:
    case Kind::kIpc:
      return 2;
    case Kind::kQueue:
      return 3;
    case Kind::kUnknown:
      return 4;
    case Kind::kNetwork:
    case Kind::kExternal:
      return 5;
    default:
      return 1;
  }
}

// Long polls and streams are always open, so a wait of their sort is no news.
bool IsUsual(const OpenWait& wait, const Period& range, const Period& baseline) {
  if (wait.owner.kind == Kind::kLock) return false;
  const auto alike = [&](const Period& period) {
    uint64_t hops = 0;
    for (const OpenWait& other : period.profile.open) {
      const bool same =
          other.owner.route == wait.owner.route && other.owner.kind == wait.owner.kind;
      if (same && other.longest >= kLeastHang) hops += other.hops;
    }
    return hops;
  };
  return alike(range) <= 2 * alike(baseline);
}

std::vector<OpenWait> StuckWaits(const Period& range, const Period& baseline,
                                 const Verdict& finished) {
  int slowest = -1;  // The band of the slowest request that was complete.
  for (const auto& [index, band] : range.profile.bands) {
    if (band.requests > band.incomplete) slowest = index;
  }
  std::vector<OpenWait> stuck;
  for (const OpenWait& wait : range.profile.open) {
    // A wait is told better by finished requests that waited as long, if they name a cause or it
    // has ended.
    const bool open = wait.window >= range.windows.end - kOpenWindows;
    if (((open && finished.causes.empty()) || BandOf(wait.longest) > slowest) &&
        wait.longest >= std::max(kLeastHang, kTimesUsual * finished.baseline.latency) &&
        !IsUsual(wait, range, baseline)) {
      stuck.push_back(wait);
    }
  }
  return stuck;
}

// Which tiers call which, as finished requests show.
class CallGraph {
 public:
  CallGraph(const Period& range, const Period& baseline) {
    for (const Period* period : {&range, &baseline}) {
      for (const auto& [index, band] : period->profile.bands) {
        for (const auto& [route, hops] : band.hops) Add(route);
      }
    }
  }

  bool MayWaitFor(const Owner& wait, const Owner& root) const {
    const std::string_view from = LastTier(wait.route);
    const std::string_view to = LastTier(root.route);
    if (from == to && (wait.host == root.host || wait.host.empty() || root.host.empty()))
      return true;
    // A thread that computes or is on disk waits for no other host.
    if (wait.kind != Kind::kLock && Rank(wait) <= Rank({.kind = Kind::kDisk})) return false;
    return calls_.contains({from, to}) || !tiers_.contains(from) || !tiers_.contains(to);
  }

 private:
  void Add(std::string_view route) {
    const std::string_view callee = LastTier(route);
    tiers_.insert(callee);
    for (size_t end = route.find(kRouteEnd); end + 1 < route.size() && end != route.npos;
         end = route.find(kRouteEnd, end + 1)) {
      calls_.emplace(LastTier(route.substr(0, end + 1)), callee);
    }
  }

  std::set<std::string_view> tiers_;
  std::set<std::pair<std::string_view, std::string_view>> calls_;  // Direct or not.
};

// `stuck` is in order of rank. A queue or a call is a root only when nothing else is stuck.
Amounts Roots(const std::vector<OpenWait>& stuck, const CallGraph& graph) {
  Amounts roots;
  for (const OpenWait& wait : stuck) {
    const int rank = Rank(wait.owner);
    if (rank >= Rank({.kind = Kind::kQueue}) && rank > Rank(stuck[0].owner)) break;
    const bool follows = std::ranges::any_of(roots, [&](const auto& root) {
      return Rank(root.first) < rank && graph.MayWaitFor(wait.owner, root.first);
    });
    if (!follows) roots[wait.owner].ns += static_cast<double>(wait.ns);
  }
  return roots;
}

bool Covers(const Owner& cause, const Owner& owner) {
  return cause.kind == owner.kind && TierOf(cause) == TierOf(owner) &&
         (cause.host.empty() || cause.host == owner.host) &&
         (cause.lock == 0 || cause.lock == owner.lock);
}

}  // namespace

std::vector<Cause> FindHangs(const Period& range, const Period& baseline, double percentile,
                             const Verdict& finished, const TierHosts& hosts) {
  std::vector<OpenWait> stuck = StuckWaits(range, baseline, finished);
  if (stuck.empty()) return {};
  std::ranges::stable_sort(stuck, {}, [](const OpenWait& wait) { return Rank(wait.owner); });
  // A backlog that still moves has a cause, which only finished requests show.
  if (Rank(stuck[0].owner) >= Rank({.kind = Kind::kQueue}) && !finished.causes.empty()) return {};
  auto entries = range.profile.entries;
  entries.insert(baseline.profile.entries.begin(), baseline.profile.entries.end());
  const CallGraph graph(range, baseline);
  const Amounts roots = Roots(stuck, graph);
  Amounts others;
  uint64_t hops = 0;
  bool lock = false;
  bool felt = entries.empty();  // Nothing at all has finished.
  for (const OpenWait& wait : stuck) {
    const bool is_root = roots.contains(wait.owner);
    if (!is_root) others[wait.owner].ns += static_cast<double>(wait.ns);
    hops += wait.hops;
    lock |= is_root && wait.owner.kind == Kind::kLock;
    felt |= entries.contains(LastTier(wait.owner.route));
  }
  // A lock that is held for seconds is always news. Other waits must reach an entry tier, where
  // someone waits for a reply, and be enough to move the percentile.
  if (!lock && (!felt || hops < finished.range.requests * (1 - percentile / 100))) return {};

  std::vector<Cause> causes = Narrow(roots, hosts);
  for (Cause& cause : causes) {
    cause.share = cause.ns / Total(roots);
    Amounts behind = others;
    std::erase_if(behind,
                  [&](const auto& entry) { return !graph.MayWaitFor(entry.first, cause.owner); });
    const double all = Total(roots) + Total(behind);
    // A caller's wait for its callee is not time in the network.
    std::erase_if(behind, [](const auto& entry) { return entry.first.kind == Kind::kNetwork; });
    cause.via = Narrow(behind, hosts);
    for (Cause& via : cause.via) via.share = cause.share * via.ns / all;
    for (const OpenWait& wait : stuck) {
      if (!Covers(cause.owner, wait.owner)) continue;
      cause.open_hops += wait.hops;
      cause.open_ns = std::max(cause.open_ns, wait.longest);
    }
  }
  return causes;
}

}  // namespace stitch
