// A wait for a pool stands for many turns, so it is explained by all the occupants together.
#pragma once

#include <optional>

#include "analysis/explain/profile.h"

namespace stitch {

struct Pool {
  struct Demand {
    double per_second = 0;  // Requests.
    double held = 0;        // For each, in all.
  };
  struct Occupant {
    static constexpr double kMore = 1.5;  // As for a rise in load.

    bool slower() const {
      return timed && baseline.held > 0 && range.held >= kMore * baseline.held;
    }
    bool more() const { return range.per_second >= kMore * baseline.per_second; }

    std::string_view endpoint;  // Empty for all requests together.
    double part = 0;            // Of the time for which places were held.
    Demand range;
    Demand baseline;
    bool timed = true;  // Else too many of its calls were linked to no request to tell `held`.
  };

  std::string_view tier;
  uint32_t places = 0;    // In one process, or of processes on one host.
  std::string_view peer;  // If they are connections. Else they are workers.
  Server server{};        // At that address, if it is traced.
  std::optional<Occupant> occupant{};
};

// The full pool for which the tier's requests did most of their queueing, if there is one.
// `range` and `baseline` must have all traffic, since any may hold a place.
std::optional<Pool> FullPoolOf(std::string_view tier, const Period& range, const Period& baseline);

}  // namespace stitch
