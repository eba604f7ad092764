// Names a row of `incidents`, so that `why` can tell that very incident in full. A range alone
// would not do: it may hold several, and shows neither the start nor the end.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/answers/finding.h"

namespace stitch {

struct ListedIncident {
  static ListedIncident Of(const Finding& finding, Window until);
  // Throws UsageError.
  static ListedIncident Parse(const std::string& text);
  std::string Text() const;

  // Enough time to find it again, with its end.
  WindowRange Around() const;
  // It, or what it has become since it was listed.
  std::optional<Finding> Among(std::vector<Finding> findings) const;

  Window began = 0;
  Window ended = 0;  // 0 if it went on, like the next if the list had all results.
  Window until = 0;
  uint32_t entry = 0;  // Hashes, since names need not be fit for an address.
  uint32_t part = 0;
};

}  // namespace stitch
