#include "analysis/explain/counts.h"

#include <algorithm>

#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kNearlyAll = 0.8;
constexpr double kMoreOften = 1.5;
constexpr double kSlower = 1.2;
constexpr double kLeastNewRequests = 10;

EndpointCounts Count(const Period& range, const Period& baseline, std::string_view name,
                     double percentile) {
  const auto side = [&](const Period& period) {
    const Profile::Endpoint& endpoint = period.CountsOf(name);
    const uint64_t requests = endpoint.latencies.Count();
    return EndpointCounts::Side{requests, period.PerSecond(requests), endpoint.failed,
                                endpoint.Percentile(percentile)};
  };
  return {name, side(range), side(baseline)};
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
    // A tail has few requests, and so more noise.
    for (const auto& [each, most] : {std::pair(50.0, kSlower), {percentile, kMoreOften}}) {
      as_fast &= usual.Count() == 0 || endpoint.latencies.Percentile(each) <=
                                           most * usual.Percentile(each) + kMillisecond;
    }
  }
  const std::optional<std::string_view> name = Leading(added, 0);
  if (!name || slow < now.Count() * (1 - percentile / 100) || 2 * added[*name] < slow)
    return std::nullopt;
  MixShift shift{Count(range, baseline, *name, percentile), as_fast};
  if (shift.endpoint.baseline.per_second == 0) return shift;
  // The greater change is told.
  const double growth =
      std::max(shift.endpoint.range.per_second / shift.endpoint.baseline.per_second, kMoreOften);
  const EndpointCounts fallen = std::ranges::min(
      CountEndpoints(range, baseline, percentile), {},
      [](const EndpointCounts& each) { return each.range.per_second - each.baseline.per_second; });
  if (growth * fallen.range.per_second <= fallen.baseline.per_second) shift.fallen = fallen;
  return shift;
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

}  // namespace stitch
