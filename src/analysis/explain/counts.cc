#include "analysis/explain/counts.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr double kNearlyAll = 0.8;
constexpr double kMoreOften = 1.5;
constexpr double kLeastNewRequests = 10;
constexpr double kMoreCalls = 1.8;
constexpr double kMoreCallsOverall = 1.3;
constexpr double kAsFast = 2;  // A call that takes up to so many times as long is no slower.
constexpr double kLeastCallsShare = 0.3;

const Profile::Endpoint& EndpointIn(const Period& period, std::string_view name) {
  static const Profile::Endpoint none;
  const auto at = period.profile.endpoints.find(name);
  return at == period.profile.endpoints.end() ? none : at->second;
}

double Part(double some, double all) { return all > 0 ? some / all : 0; }

EndpointCounts Count(const Period& range, const Period& baseline, std::string_view name,
                     double percentile) {
  const auto side = [&](const Period& period) {
    const Profile::Endpoint& endpoint = EndpointIn(period, name);
    const uint64_t requests = endpoint.latencies.Count();
    return EndpointCounts::Side{requests, period.PerSecond(requests), endpoint.failed,
                                endpoint.latencies.Percentile(percentile)};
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

// The calls from one route to the next, or with no callee to untraced peers.
struct CallSite {
  std::string_view caller;
  std::string_view callee;

  bool IsBelow(const Owner& owner) const {
    return callee.empty() ? owner.route == caller && owner.kind == Kind::kExternal
                          : owner.route.starts_with(callee);
  }
  // The caller has work to do for each call as well.
  bool Involves(const Owner& owner) const { return IsBelow(owner) || owner.route == caller; }
  double CallsOf(const Profile::Endpoint& endpoint) const {
    const auto& calls = callee.empty() ? endpoint.untraced_calls : endpoint.calls;
    const auto at = calls.find(callee.empty() ? caller : callee);
    return at == calls.end() ? 0 : at->second;
  }
};

// The owners in `rise` whose time for each call is no more than it was.
Items AsFastAsBefore(const CallSite& site, const Period& baseline, std::string_view endpoint,
                     const Typical& typical, double calls, const Amounts& rise) {
  // The callee's side is judged whole, since its time moves between kinds when calls come quickly.
  const auto key = [&](const Owner& owner) {
    return site.IsBelow(owner) || owner.kind == Kind::kNetwork ? Kind::kNetwork : owner.kind;
  };
  std::map<Kind, double> room;
  const double usual_calls = site.CallsOf(EndpointIn(baseline, endpoint));
  for (const auto& [index, band] : baseline.profile.bands) {
    for (const auto& row : band.rows) {
      if (row.owner.endpoint != endpoint || !site.Involves(row.owner)) continue;
      room[key(row.owner)] += kAsFast * row.ns / usual_calls * calls;
    }
  }
  for (const auto& [owner, amount] : typical.amounts) {
    if (owner.endpoint == endpoint && site.Involves(owner)) room[key(owner)] -= amount.ns;
  }
  Items items;
  if (room[Kind::kNetwork] <= 0) return items;
  for (const auto& entry : rise) {
    const Owner& owner = entry.first;
    if (owner.endpoint == endpoint && site.Involves(owner) && room[key(owner)] > 0) {
      items.push_back(&entry);
    }
  }
  return items;
}

}  // namespace

std::vector<EndpointCounts> CountEndpoints(const Period& range, const Period& baseline,
                                           double percentile) {
  std::set<std::string_view> names;
  for (const Period* period : {&range, &baseline}) {
    for (const auto& [name, endpoint] : period->profile.endpoints) names.insert(name);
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
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    const Histogram& usual = EndpointIn(baseline, name).latencies;
    const auto requests = static_cast<double>(endpoint.latencies.Count());
    const double expected = Part(usual.Count(), before.Count()) * now.Count();
    const bool more = !name.empty() && requests >= kMoreOften * expected + kLeastNewRequests;
    const Histogram& speed = usual.Count() == 0 && more ? endpoint.latencies : usual;
    const double part = Part(speed.CountFrom(halfway), speed.Count());
    slow += requests * part;
    if (more) added[name] = (requests - expected) * part;
    as_fast &=
        usual.Count() < kLeastNewRequests || requests < kLeastNewRequests ||
        endpoint.latencies.Percentile(50) <= kMoreOften * usual.Percentile(50) + kMillisecond;
  }
  const std::optional<std::string_view> name = Leading(added, 0);
  if (!name || slow < now.Count() * (1 - percentile / 100) || 2 * added[*name] < slow)
    return std::nullopt;
  return MixShift{Count(range, baseline, *name, percentile), as_fast};
}

Failures DescribeFailures(const Period& range, const Period& baseline) {
  std::map<std::string_view, double> by_endpoint;
  std::map<std::string_view, double> by_tier;
  std::map<std::pair<std::string_view, std::string_view>, double> by_host;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    const Profile::Endpoint& usual = EndpointIn(baseline, name);
    const double scale = Part(endpoint.latencies.Count(), usual.latencies.Count());
    for (const auto& [counts, weight] : {std::pair(&endpoint, 1.0), std::pair(&usual, -scale)}) {
      for (const auto& [place, failed] : counts->failed_at) {
        by_endpoint[name] += weight * failed;
        by_tier[place.first] += weight * failed;
        by_host[place] += weight * failed;
      }
    }
  }
  Failures failures{.endpoint = Leading(by_endpoint, kNearlyAll).value_or(""),
                    .tier = Leading(by_tier, kNearlyAll).value_or("")};
  if (const auto place = Leading(by_host, kNearlyAll)) failures.host = place->second;
  const auto share = [&](const Period& period) {
    double failed = 0;
    double all = 0;
    for (const auto& [name, endpoint] : period.profile.endpoints) {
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

std::optional<Cause> TakeMoreCalls(const Period& range, const Period& baseline,
                                   const Typical& typical, const TierHosts& hosts, Amounts& rise) {
  std::map<std::string_view, double> by_endpoint;
  for (const auto& [owner, amount] : typical.amounts) by_endpoint[owner.endpoint] += amount.ns;
  const std::optional<std::string_view> name = Leading(by_endpoint, 0.5);
  if (!name) return std::nullopt;
  const Profile::Endpoint& now = EndpointIn(range, *name);
  const Profile::Endpoint& before = EndpointIn(baseline, *name);
  std::vector<CallSite> sites;
  for (const auto& [route, calls] : now.calls) {
    const std::string_view caller = route.substr(0, route.size() - LastTier(route).size() - 1);
    if (!caller.empty()) sites.push_back({caller, route});
  }
  for (const auto& [route, calls] : now.untraced_calls) sites.push_back({route});

  Cause cause;
  Items taken;
  for (const CallSite& site : sites) {
    const double usual = Part(site.CallsOf(before), before.latencies.Count());
    const double mean = Part(site.CallsOf(now), now.latencies.Count());
    // Where only some requests make more calls, the slow ones tell how many.
    const auto slow = typical.calls.find(site.callee);
    const double calls =
        slow != typical.calls.end() && slow->second > kMoreCalls * mean ? slow->second : mean;
    if (usual == 0 || mean < kMoreCallsOverall * usual || calls < kMoreCalls * std::max(usual, 1.0))
      continue;
    Items items = AsFastAsBefore(site, baseline, *name, typical, calls, rise);
    if (cause.calls && std::pair(Sum(items), calls) <= std::pair(Sum(taken), cause.calls->range))
      continue;
    taken = std::move(items);
    cause.owner = {.route = LastTier(site.caller),
                   .label = LastTier(site.callee),
                   .kind = Kind::kWait,
                   .endpoint = *name};
    cause.calls = {usual, calls};
  }
  if (!cause.calls) return std::nullopt;
  if (taken.empty() || Sum(taken) < kLeastCallsShare * Total(rise)) return cause;
  cause.examples = BestExamples(taken);
  Amounts parts;
  for (const auto* item : taken) {
    cause.ns += item->second.ns;
    cause.inferred += item->second.inferred;
    parts[item->first].ns = item->second.ns;
  }
  for (const auto& [owner, amount] : parts) rise.erase(owner);
  cause.via = Narrow(parts, hosts);
  return cause;
}

}  // namespace stitch
