// The sums of every call that requests made, on their critical path or not.
#pragma once

#include <array>
#include <map>
#include <string_view>

#include "analysis/explain/fate.h"
#include "analysis/explain/histogram.h"
#include "analysis/graph/fields.h"
#include "analysis/graph/request.h"

namespace stitch {

using TimeByKind = std::array<Nanos, kKindNames.size()>;

// The request that shows something best: the one in which it took longest.
struct Example {
  Nanos ns = 0;  // 0 if there is none.
  RequestId id;

  auto operator<=>(const Example&) const = default;
};

// A request's first hop counts as a call too, with no caller. Waits for a connection are under the
// pool's `peer` and an unknown outcome, in a row that may have no calls.
struct CallKey {
  std::string_view caller;  // A route, as in an Owner.
  std::string_view callee;  // A tier, or empty if no hop served the call.
  Fate fate = Fate::kFine;
  Fate caller_fate = Fate::kFine;  // If that is unseen: its own caller's, or else fine.
  Outcome outcome = Outcome::kUnknown;
  Code code = 0;
  std::string_view peer{};  // The address, if there is no callee.
  std::string_view operation{};

  auto operator<=>(const CallKey&) const = default;
};

// The use of a pool's places: a caller's connections, or a callee's workers.
struct PoolUse {
  Nanos held = 0;
  Nanos queued = 0;     // For a place, while all were taken.
  uint32_t places = 0;  // The most that one process had then.

  PoolUse& operator+=(const PoolUse& other) {
    held = WrappingSum(held, other.held);
    queued = WrappingSum(queued, other.queued);
    places = std::max(places, other.places);
    return *this;
  }
};

struct CallSums {
  CallSums& operator+=(const CallSums& other);
  // The mean of one of its sums of time.
  double PerCall(Nanos sum) const { return sum / std::max(1.0 * latencies.Count(), 1.0); }

  uint64_t calls = 0;  // The rest leaves out those that were counted up to 0.3.0.
  Histogram latencies;
  Nanos ns = 0;
  Nanos overlapped = 0;  // The part of `ns` in which an earlier call of its hop was still out.
  PoolUse connections;
  PoolUse workers;
  // The callee's own time, outside its calls, in so many of them.
  uint64_t sampled = 0;
  TimeByKind own{};
  TimeByKind on_path{};  // The same in all calls, but only where it weighed on a critical path.
  Example example;
  Window latest = 0;  // Of a request that made one.
};

using CallTable = std::map<CallKey, CallSums>;

// The number of calls whose keys pass the test.
double CountIf(const CallTable& table, const auto& counts) {
  double calls = 0;
  for (const auto& [key, sums] : table) calls += counts(key) ? sums.calls : 0;
  return calls;
}

// A bounded table with the same totals. Operations are forgotten first, then peers, then tiers.
// Which ones is decided by their hashes, so the sum of bounded parts is the bounded whole.
CallTable Bounded(CallTable table);
inline constexpr size_t kMostCallKeys = 2048;
// Whether Bounded may have made it forget something.
bool IsFull(const CallTable& table);

// The route of the hops that served such calls.
std::string CalleeRoute(const CallKey& key);

}  // namespace stitch
