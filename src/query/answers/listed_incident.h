// An incident's identity, by which `why` tells that very incident in full. A range would not do: it
// may hold several, and shows neither the start nor the end. The identity is its start, its entry
// tier and its culprit, so it stays the same as the incident goes on and ends.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/answers/finding.h"

namespace stitch {

// Lists say so if they may lack some.
inline constexpr std::string_view kAskForAShorterRange = "Ask for a shorter range.";
inline constexpr Window kListedByDefault = 7 * 24 * 60 * kMinuteWindows;

struct ListedIncident {
  struct Distance {
    bool is_other = false;  // It has another culprit.
    Window apart = 0;

    auto operator<=>(const Distance&) const = default;
  };

  static ListedIncident Of(const Finding& finding, Window until);
  static ListedIncident OfBacklog(std::string_view tier, std::string_view queue, Window began);
  // Throws UsageError.
  static ListedIncident Parse(const std::string& text);
  std::string Text() const;
  bool IsAt(std::string_view its_entry) const;
  // Whether the two would be one if they were at the same time.
  bool HasTrafficOf(const ListedIncident& other) const;

  // Later results may move a start a little. Nothing if `other`, which lasts until `end`, cannot be
  // it.
  std::optional<Distance> DistanceTo(const ListedIncident& other, Window end) const;
  // It, or what it has become since it was listed.
  std::optional<Finding> Among(std::vector<Finding> findings) const;
  bool operator==(const ListedIncident&) const = default;

  Window began = 0;
  Window ended = 0;    // Only in links of 0.5.0, and in those that the page makes for one host.
  Window until = 0;    // If it was listed as the results were at an earlier time.
  uint32_t entry = 0;  // Hashes, since names need not be fit for an address.
  uint32_t part = 0;
  bool backlog = false;  // Then its part is its queue.
};

}  // namespace stitch
