// What each failed request has to suspect, summed over requests that suspect the same.
//
// A gateway answers 500. It had a 503 from `ads`, and a 500 from `order`, whose call to a database
// was refused. Its trail is:
//
//   gateway 500
//     order 500
//       10.0.0.7:5432 refused
//     ads 503
//
// That request cannot tell whether it needed `ads`. Requests that succeed can, so a hop that
// succeeds in spite of a failed call leaves a trail too, which begins with that hop.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <vector>

#include "analysis/explain/call_table.h"

namespace stitch {

// A way not to be fine. Refusals are told apart from errors, since many services always have some.
enum class Trouble : uint8_t { kNone, kRefusal, kFailure };

constexpr Trouble TroubleOf(Fate fate) {
  if (fate < Fate::kRefused) return Trouble::kNone;
  return fate == Fate::kRefused ? Trouble::kRefusal : Trouble::kFailure;
}
// Its caller or client stopped waiting for it.
bool IsGivenUp(const CallKey& call);
// "Not found" is no failure of a request, but may be the cause of one. A call that was left because
// another failed has no trouble.
Trouble TroubleOf(const CallKey& call);

// One line of a trail.
struct Suspect {
  Trouble trouble() const { return slow ? Trouble::kNone : TroubleOf(call); }
  auto operator<=>(const Suspect&) const = default;

  CallKey call;  // Its `caller_fate` is not used.
  uint8_t depth = 0;
  // If a later call of the same sort succeeded: the most that had failed in a row before one.
  uint8_t mended = 0;
  bool slow = false;     // It is suspected for taking much of a time that ran out.
  bool went_on = false;  // After it, its caller had an answer from another callee.
};
// Each suspect is followed by those of its own calls, the likeliest first.
using Trail = std::vector<Suspect>;

// The indices of the suspects among the calls of `trail[index]`.
std::vector<size_t> SuspectsOf(const Trail& trail, size_t index);

// What a failing hop ran out of, or the address that refused its process, whoever had tried it.
using Hindrance = std::pair<Reason, std::string_view>;

struct TrailSums {
  struct Line {
    Nanos ns = 0;  // Without waits for a worker or a connection.
    std::map<std::string_view, uint64_t> hosts;
    std::map<Hindrance, uint64_t> hindrances;  // From a sample.
  };

  TrailSums& operator+=(const TrailSums& other);

  uint64_t count = 0;
  Example example;
  Window latest = 0;
  std::vector<Line> lines;  // As in the trail.
};

using FailureTable = std::map<Trail, TrailSums>;

// A bounded table with the same number of failed requests. Rare trails forget their operations,
// then all but their first suspects, their addresses, and then all but how the request ended. Rare
// hosts lose their names.
FailureTable Bounded(FailureTable table);

// With an error or no reply.
uint64_t FailedRequests(const FailureTable& table);

struct FailureOrigin {
  std::string_view tier;  // Empty if no hop served the call.
  std::string_view host;
  std::string_view peer;     // Its address in that case.
  std::string_view caller;   // A tier.
  Fate fate = Fate::kError;  // The request's own.
  bool timed_out = false;
};
// Counts each failed or refused request once, at its likeliest suspect.
void ForEachOrigin(const FailureTable& table,
                   absl::FunctionRef<void(const FailureOrigin&, uint64_t requests)> visit);

}  // namespace stitch
