// An incident's identity, by which `why` tells that very incident in full. A range would not do: it
// may hold several, and shows neither the start nor the end. The identity is its start, its entry
// tier and its culprit, so it stays the same as the incident goes on and ends. IncidentRecord
// decides which incident an id names.
#pragma once

#include <string>

#include "query/answers/finding.h"

namespace stitch {

inline constexpr Window kListedByDefault = 7 * 24 * 60 * kMinuteWindows;

struct ListedIncident {
  static ListedIncident Of(const Finding& finding, Window until);
  static uint32_t PartOf(const Incident& incident);
  static ListedIncident OfBacklog(std::string_view tier, std::string_view queue, Window began);
  // Throws UsageError.
  static ListedIncident Parse(const std::string& text);
  std::string Text() const;
  bool IsAt(std::string_view its_entry) const;
  // Whether the two would be one if they were at the same time.
  bool HasTrafficOf(const ListedIncident& other) const;

  bool operator==(const ListedIncident&) const = default;

  Window began = 0;
  Window ended = 0;    // Only in links of 0.5.0, and in those that the page makes for one host.
  Window until = 0;    // If it was listed as the results were at an earlier time.
  uint32_t entry = 0;  // Hashes, since names need not be fit for an address.
  uint32_t part = 0;
  bool backlog = false;  // Then its part is its queue.
};

}  // namespace stitch
