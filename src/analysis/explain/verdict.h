// Where the rise of a percentile went. docs/design/incidents.md describes the method.
#pragma once

#include <optional>
#include <vector>

#include "analysis/explain/calls.h"
#include "analysis/explain/counts.h"
#include "analysis/explain/hangs.h"
#include "analysis/explain/narrow.h"
#include "analysis/explain/restarts.h"

namespace stitch {

// Names are views into the periods' summaries.
struct Verdict {
  // Its first cause is what the hung requests wait for.
  bool explains_hang() const {
    return hang.requests > 0 && !causes.empty() && causes[0].open_hops > 0;
  }

  struct Side {
    uint64_t requests = 0;  // That finished.
    uint64_t incomplete = 0;
    double per_second = 0;
    Nanos latency = 0;  // The percentile. In the range it counts the requests that hang.
  };

  Side range;
  Side baseline;
  Nanos rise = 0;
  Hang hang;
  // The part of the range in which requests finished, if a hang held up the rest. Its rates are of
  // that part, since they stand for the load.
  double unstalled = 1;
  double coverage = 0;  // The part of the time around the percentile that is not `unknown`.
  // Largest first, but for a hung wait that names nothing. Whether the rise is beyond noise is not
  // asked here.
  std::vector<Cause> causes;
  std::vector<EndpointCounts> endpoints;
  std::optional<MixShift> mix;
  std::optional<Cause> more_calls;       // Calls that multiplied, but do not account for the time.
  std::optional<Reconnects> reconnects;  // Likewise.
  std::optional<Cause> of_median;    // If neighbours have the tail, but most requests lose to this.
  std::optional<Restarts> restarts;  // Where the first cause is, or the failures begin.
};

TierHosts HostsOf(const Period& range, const Period& baseline);

// Both periods must have been read for `traffic`.
Verdict Explain(const Traffic& traffic, Period range, const Period& baseline, double percentile);

}  // namespace stitch
