#include "analysis/explain/computing.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "analysis/explain/frames.h"
#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr double kPlainlyMore = 3;

using Times = std::map<std::string_view, double>;

double TotalOf(const Times& times) {
  double total = 0;
  for (const double ns : times | std::views::values) total += ns;
  return total;
}

Times CpuByEndpoint(std::string_view tier, const Profile& profile) {
  Times times;
  for (const Profile::Band& band : profile.bands | std::views::values) {
    for (const auto& [owner, ns, example, inferred] : band.rows) {
      if (owner.kind == Kind::kCpu && !owner.felt.known() && LastTier(owner.route) == tier)
        times[owner.endpoint] += ns;
    }
  }
  return times;
}

// Endpoint by endpoint, since the slowest requests may only be those that always computed most.
bool RequestsComputeMore(std::string_view tier, const Profile& range, const Profile& baseline) {
  const Times now = CpuByEndpoint(tier, range);
  Times before = CpuByEndpoint(tier, baseline);
  const double usual = Part(TotalOf(before), baseline.latencies.Count());
  double dearer = 0;
  for (const auto& [endpoint, ns] : now) {
    const uint64_t earlier = baseline.Of(endpoint).latencies.Count();
    const double each = earlier > 0 ? before[endpoint] / earlier : usual;
    if (ns > kPlainlyMore * each * range.Of(endpoint).latencies.Count()) dearer += ns;
  }
  return 2 * dearer > TotalOf(now) || TotalOf(now) > kPlainlyMore * usual * range.latencies.Count();
}

// Of requests, and of the threads that they were queued behind.
Times SamplesByFunction(std::string_view tier, const Profile& profile) {
  Times times;
  for (const Profile::Endpoint& endpoint : profile.endpoints | std::views::values) {
    for (const auto& [key, sampled] : endpoint.samples) {
      const Kind kind =
          key.of_holder && key.place.kind == Kind::kQueue ? key.doing : key.place.kind;
      if (key.place.tier == tier && kind == Kind::kCpu && !key.stack.empty())
        times[OwnFunction(key.stack)] += sampled.ns;
    }
  }
  return times;
}

// A timer's job is no request's work, and shows only as a queue. So does a backlog of ordinary
// work, but that has the usual functions.
bool RunsNewCode(std::string_view tier, const Profile& range, const Profile& baseline) {
  const Times now = SamplesByFunction(tier, range);
  Times before = SamplesByFunction(tier, baseline);
  const double all_now = TotalOf(now);
  const double all_before = TotalOf(before);
  double fresh = 0;
  for (const auto& [function, ns] : now) {
    if (!function.empty() && ns > kPlainlyMore * Part(before[function], all_before) * all_now)
      fresh += ns;
  }
  return 2 * fresh > all_now;
}

}  // namespace

bool PlainlyComputesMore(std::string_view tier, const Profile& range, const Profile& baseline) {
  return RequestsComputeMore(tier, range, baseline) || RunsNewCode(tier, range, baseline);
}

// The time is a product: of the computing, and of how far the waits stretch each moment of it. Two
// factors share a product's growth as their logarithms do.
double PartDueToComputing(std::string_view tier, const Work& slow, const Work& usual) {
  const auto per_hop = [&](const Work& work, Kind kind) {
    return std::max(Part(work.WithQueues({tier, "", kind}), work.Hops(tier)), 1.0);
  };
  const auto stretch = [&](const Work& work) {
    return 1 + per_hop(work, Kind::kRunqueue) / per_hop(work, Kind::kCpu);
  };
  const double more = std::log(per_hop(slow, Kind::kCpu) / per_hop(usual, Kind::kCpu));
  if (more <= 0) return 0;
  const double crowded = std::max(std::log(stretch(slow) / stretch(usual)), 0.0);
  return std::max(1 - crowded / (crowded + more) / (1 - 1 / stretch(slow)), 0.0);
}

}  // namespace stitch
