// A host that has only served tells its addresses too, since its first call will come from one.
#pragma once

#include <algorithm>

#include "analysis/graph/attendance.h"

namespace stitch {

// Among a portrait's guises, it says that the others are only addresses.
inline constexpr Guise kOnlyServes = 1;

inline bool HasCalled(const Portrait& portrait) {
  return !portrait.guises.empty() && std::ranges::count(portrait.guises, kOnlyServes) == 0;
}

}  // namespace stitch
