#pragma once

#include <functional>
#include <optional>
#include <set>

#include "analysis/detect/front.h"

namespace stitch {

// A question for `why` or `incidents`. Its periods have results.
struct Asked {
  Traffic traffic;
  double percentile = 99;
  std::optional<WindowRange> range;
  std::optional<WindowRange> baseline;
  bool of_the_past = false;  // The results end where they did at some earlier time.
  std::string_view tier;     // If the results have only requests that pass through there.
  std::string_view host;
  std::set<Traffic> among;  // Unless empty, no other traffic is searched.
  // The part of a period's requests that the results were made from.
  std::function<double(WindowRange)> part_read = [](WindowRange) { return 1.0; };
  Tiers front{};       // If it is empty, it is worked out.
  bool lists = false;  // The range is only where to search. Each incident has its own.
};

}  // namespace stitch
