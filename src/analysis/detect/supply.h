// Workers that poll for jobs wait longer when there is less to do. That is no incident.
#pragma once

#include <optional>

#include "analysis/explain/narrow.h"

namespace stitch {

// Two operations of one tier: each call of one ends the wait of a request for the other.
struct Supply {
  std::string_view taker;
  std::string_view bringer;
  double baseline = 0;  // The bringer's calls a second.
  double range = 0;
};

// If `cause` is such a wait, and grew only because fewer of those calls came.
std::optional<Supply> FallenSupply(const Cause& cause, const Period& range, const Period& baseline);

}  // namespace stitch
