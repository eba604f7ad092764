// Whether a caller makes more calls because a cache no longer spares it them.
#pragma once

#include <optional>

#include "analysis/explain/profile.h"

namespace stitch {

struct Misses {
  // A tier or an address. The figures are then how often a request stores a value there. With none,
  // they are the part of its requests that the caller answers by itself.
  std::string_view cache;
  double baseline = 0;
  double range = 0;
};

// For the requests of an endpoint that get to the end of the route `caller`.
std::optional<Misses> FindMisses(std::string_view endpoint, std::string_view caller,
                                 const Profile& range, const Profile& baseline);

}  // namespace stitch
