#include "analysis/explain/counts.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr double kNearlyAll = 0.8;
constexpr double kMoreOften = 1.5;
constexpr double kLeastNewRequests = 10;

double Part(double some, double all) { return all > 0 ? some / all : 0; }

EndpointCounts Count(const Period& range, const Period& baseline, std::string_view name,
                     double percentile) {
  const auto side = [&](const Period& period) {
    const Profile::Endpoint& endpoint = period.CountsOf(name);
    const uint64_t requests = endpoint.latencies.Count();
    return EndpointCounts::Side{requests, period.PerSecond(requests), endpoint.failed,
                                endpoint.latencies.Percentile(percentile, endpoint.slowest)};
  };
  return {name, side(range), side(baseline)};
}

// The key with the largest sum, if that is `part` of all.
template <typename Key>
std::optional<Key> Leading(const std::map<Key, double>& sums, double part) {
  double total = 0;
  for (const auto& [key, sum] : sums) total += std::max(sum, 0.0);
  const auto top =
      std::ranges::max_element(sums, {}, [](const auto& entry) { return entry.second; });
  return total > 0 && top->second >= part * total ? std::optional(top->first) : std::nullopt;
}

// How many of the baseline's requests may have another endpoint by now: they had none, or an id
// that is gone. Collectors give other ids after an upgrade, and none while they lack the secret.
double MayBeRenamed(const Period& range, const Period& baseline) {
  double requests = 0;
  for (const auto& [name, endpoint] : baseline.Counts()) {
    const double left =
        Part(range.CountsOf(name).latencies.Count(), range.profile.latencies.Count()) *
        baseline.profile.latencies.Count();
    const auto earlier = static_cast<double>(endpoint.latencies.Count());
    if (name.find('/') == name.npos && left < (1 - kNearlyAll) * earlier)
      requests += earlier - left;
  }
  return requests;
}

// The hops that failed at each route of one endpoint. Entry tiers are under their names alone.
class FailedHops {
 public:
  explicit FailedHops(const Profile::Endpoint& endpoint) : endpoint_(endpoint) {
    for (const auto& [place, failed] : endpoint.failed_at) by_route_[place.first] += failed;
  }

  double WithCaller(std::string_view route) const { return At(by_route_, route); }
  double All(std::string_view route) const {
    return WithCaller(route) + (IsRoute(route) ? At(by_route_, Tolerated(route)) : 0);
  }
  // For each hop of its caller that did not fail, if enough did not.
  std::optional<double> ToleratedRate(std::string_view caller, std::string_view callee) const {
    const double sound = At(endpoint_.calls, RouteOf(caller)) - All(caller);
    if (sound < kLeastNewRequests) return std::nullopt;
    return At(by_route_, Tolerated(callee)) / sound;
  }
  std::vector<std::string_view> CalleesOf(std::string_view caller) const {
    std::vector<std::string_view> callees;
    for (const auto& [route, failed] : by_route_) {
      const std::string_view tier = LastTier(route);
      if (!tier.empty() && route == RouteOf(caller).append(tier) + kRouteEnd)
        callees.push_back(route);
    }
    return callees;
  }

 private:
  static std::string RouteOf(std::string_view name) {
    return IsRoute(name) ? std::string(name) : std::string(name) + kRouteEnd;
  }
  static double At(const std::map<std::string_view, uint64_t>& counts, std::string_view key) {
    const auto at = counts.find(key);
    return at == counts.end() ? 0 : at->second;
  }

  const Profile::Endpoint& endpoint_;
  std::map<std::string_view, uint64_t> by_route_;
};

// Where the new failures of one endpoint begin.
struct FailureTrace {
  // Hands `failures` at `route` on to the callees that newly fail with it, and books the rest
  // there.
  void From(std::string_view route, double failures) {
    const double own = now.All(route) - scale * before.All(route);
    std::map<std::string_view, double> callees;
    double all = 0;
    for (const std::string_view callee : now.CalleesOf(route)) {
      // What fails as often beside hops that succeed is no cause.
      const double usual = before.ToleratedRate(route, callee).value_or(0);
      const double rate = now.ToleratedRate(route, callee).value_or(usual);
      const double harm = now.WithCaller(callee) - rate * now.All(route) -
                          scale * (before.WithCaller(callee) - usual * before.All(route));
      if (harm > 0 && own > 0) all += callees[callee] = harm;
    }
    for (const auto& [callee, harm] : callees) From(callee, failures * harm / std::max(all, own));
    origins[route] += failures * (1 - Part(all, std::max(all, own)));
  }

  FailedHops now;
  FailedHops before;
  double scale = 0;  // Of the baseline's counts, to the range's requests.
  std::map<std::string_view, double> origins;
};

}  // namespace

std::vector<EndpointCounts> CountEndpoints(const Period& range, const Period& baseline,
                                           double percentile) {
  std::set<std::string_view> names;
  for (const Period* period : {&range, &baseline}) {
    for (const auto& [name, endpoint] : period->Counts()) names.insert(name);
  }
  names.erase("");
  std::vector<EndpointCounts> counts;
  counts.reserve(names.size());
  for (const std::string_view name : names)
    counts.push_back(Count(range, baseline, name, percentile));
  std::ranges::stable_sort(counts, std::greater(), [](const EndpointCounts& each) {
    return each.range.per_second + each.baseline.per_second;
  });
  return counts;
}

std::optional<MixShift> FindMixShift(const Period& range, const Period& baseline,
                                     double percentile) {
  const Histogram& now = range.profile.latencies;
  const Histogram& before = baseline.profile.latencies;
  const int halfway =
      Histogram::BucketOf((now.Percentile(percentile) + before.Percentile(percentile)) / 2);
  double slow = 0;  // Of the range's requests, had each endpoint stayed as it was.
  std::map<std::string_view, double> added;
  bool as_fast = true;
  const double renamed = Part(MayBeRenamed(range, baseline), before.Count()) * now.Count();
  for (const auto& [name, endpoint] : range.Counts()) {
    const Histogram& usual = baseline.CountsOf(name).latencies;
    const auto requests = static_cast<double>(endpoint.latencies.Count());
    if (usual.Count() == 0 && requests >= kLeastNewRequests && requests < kMoreOften * renamed) {
      as_fast = false;  // It may be an old one, whose usual speed is not known.
      continue;
    }
    const double expected = Part(usual.Count(), before.Count()) * now.Count();
    const bool more = !name.empty() && requests >= kMoreOften * expected + kLeastNewRequests;
    const Histogram& speed = usual.Count() == 0 && more ? endpoint.latencies : usual;
    const double part = Part(speed.CountFrom(halfway), speed.Count());
    slow += requests * part;
    if (more) added[name] = (requests - expected) * part;
    for (const double each : {50.0, percentile}) {
      as_fast &= usual.Count() == 0 || endpoint.latencies.Percentile(each) <=
                                           kMoreOften * usual.Percentile(each) + kMillisecond;
    }
  }
  const std::optional<std::string_view> name = Leading(added, 0);
  if (!name || slow < now.Count() * (1 - percentile / 100) || 2 * added[*name] < slow)
    return std::nullopt;
  return MixShift{Count(range, baseline, *name, percentile), as_fast};
}

bool MayBeOne(const Owner& a, const Owner& b) {
  const auto agree = []<typename T>(const T& x, const T& y) {
    return x == y || x == T{} || y == T{};
  };
  return TierOf(a) == TierOf(b) && a.kind == b.kind && agree(a.host, b.host) &&
         agree(a.lock, b.lock) && agree(a.label, b.label);
}

double PartOfItsTime(const Profile& profile, std::string_view endpoint, const Owner& owner) {
  double all = 0;
  double there = 0;
  for (const auto& [index, band] : profile.bands) {
    for (const auto& row : band.rows) {
      if (row.owner.endpoint != endpoint) continue;
      all += row.ns;
      there += MayBeOne(row.owner, owner) ? row.ns : 0;
    }
  }
  return Part(there, all);
}

Failures DescribeFailures(const Period& range, const Period& baseline) {
  std::map<std::string_view, double> by_endpoint;
  for (const auto& [name, endpoint] : range.Counts()) {
    const Profile::Endpoint& usual = baseline.CountsOf(name);
    by_endpoint[name] =
        endpoint.failed - Part(endpoint.latencies.Count(), usual.latencies.Count()) * usual.failed;
  }
  std::map<std::string_view, double> by_tier;
  std::map<std::pair<std::string_view, std::string_view>, double> by_host;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    const Profile::Endpoint& usual = baseline.profile.Of(name);
    const double scale = Part(endpoint.latencies.Count(), usual.latencies.Count());
    std::map<std::string_view, double> risen;  // By route.
    std::map<std::pair<std::string_view, std::string_view>, double> on_hosts;
    for (const auto& [counts, weight] : {std::pair(&endpoint, 1.0), std::pair(&usual, -scale)}) {
      for (const auto& [place, failed] : counts->failed_at) {
        risen[place.first] += weight * failed;
        on_hosts[place] += weight * failed;
      }
    }
    FailureTrace trace{FailedHops(endpoint), FailedHops(usual), scale};
    for (const auto& [route, count] : risen) {
      if (!IsRoute(route) && count > 0) trace.From(route, count);
    }
    for (const auto& [place, count] : on_hosts) {
      const double begun = Part(trace.origins[place.first], risen[place.first]) * count;
      by_tier[LastTier(place.first)] += begun;
      by_host[{LastTier(place.first), place.second}] += begun;
    }
  }
  Failures failures{.endpoint = Leading(by_endpoint, kNearlyAll).value_or(""),
                    .tier = Leading(by_tier, kNearlyAll).value_or("")};
  if (const auto place = Leading(by_host, kNearlyAll)) failures.host = place->second;
  const auto share = [&](const Period& period) {
    double failed = 0;
    double all = 0;
    for (const auto& [name, endpoint] : period.Counts()) {
      if (!failures.endpoint.empty() && name != failures.endpoint) continue;
      failed += endpoint.failed;
      all += endpoint.latencies.Count();
    }
    return Part(failed, all);
  };
  failures.range = share(range);
  failures.baseline = share(baseline);
  return failures;
}

}  // namespace stitch
