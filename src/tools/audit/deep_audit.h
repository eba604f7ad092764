// Slices the raw batches of a range again, finds the one owner of each of their events, and checks
// those owners against the final results by identity.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "analysis/graph/request.h"
#include "query/answers/results.h"
#include "tools/audit/raw_stream.h"

namespace stitch {

// Events [first, first + count) of a stream.
struct OwnedEvents {
  std::string_view host;
  StreamId stream = 0;
  uint64_t first = 0;
  uint64_t count = 0;
  std::optional<RequestId> request;
  // With no request: a name of kUnmatchedNames, "open", or for a fault "none" or "several".
  std::string_view reason;
};

struct DeepAudit {
  uint64_t events = 0;  // Those of the batches that overlap the range.
  uint64_t in_graphs = 0;
  std::map<std::string_view, uint64_t> unmatched;
  uint64_t open = 0;  // No final window had settled them some seconds after the range.

  // Faults.
  uint64_t without_owner = 0;
  uint64_t with_several_owners = 0;
  uint64_t hops_not_in_log = 0;    // A final graph holds a set of events that no batch gave.
  uint64_t windows_differing = 0;  // Their ledgers disagree with the batches or the graphs.

  bool passed() const {
    return without_owner + with_several_owners + hops_not_in_log + windows_differing == 0;
  }
};

inline constexpr Window kLongestDeepAudit = WindowOf(30 * kSecond);

// `range` must be final. With a `host`, arrivals are not compared, since they count all hosts.
// Throws Error, also when batches are missing, unless there is a fault that this cannot explain.
DeepAudit RunDeepAudit(Results& results, const RawSource& source, WindowRange range,
                       const std::optional<std::string>& host,
                       const std::function<void(const OwnedEvents&)>& list);

}  // namespace stitch
