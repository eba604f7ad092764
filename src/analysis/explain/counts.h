// Changes in how many: requests of each endpoint, and failures.
#pragma once

#include <optional>

#include "analysis/explain/failures.h"
#include "analysis/explain/profile.h"

namespace stitch {

struct EndpointCounts {
  struct Side {
    uint64_t requests = 0;
    double per_second = 0;
    uint64_t failed = 0;
    Nanos latency = 0;  // The percentile.
  };

  std::string_view name;
  Side range;
  Side baseline;
};

// The named ones, the busiest first.
std::vector<EndpointCounts> CountEndpoints(const Period& range, const Period& baseline,
                                           double percentile);

struct MixShift {
  EndpointCounts endpoint;  // The slow one of which there is more.
  bool others_as_fast = false;
  std::optional<EndpointCounts> fallen{};  // The quick one, if there is rather less of that.
};

// Set if the percentile would have made half of its rise with each endpoint as fast as before.
std::optional<MixShift> FindMixShift(const Period& range, const Period& baseline,
                                     double percentile);

// Whether two owners are of one tier and kind, and agree in the host, lock and peer that both name.
bool MayBeOne(const Owner& a, const Owner& b);

// The part of an endpoint's time that is spent at `owner`, as far as that names a place.
double PartOfItsTime(const Profile& profile, std::string_view endpoint, const Owner& owner);

}  // namespace stitch
