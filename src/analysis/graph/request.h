// A request's graph and its blame. Names are views into the bytes that it was decoded from.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "analysis/graph/hop.h"
#include "trace/event/window.h"

namespace stitch {

// Printed as 24 hex digits: the window, then the hash.
struct RequestId {
  Window window = 0;  // The one that holds the request.
  uint64_t hash = 0;  // Of the root's link and start.

  auto operator<=>(const RequestId&) const = default;
};

// Of a stored callee's checksum, only these low bits are its own. One callee has the high bits of
// them all, so the request's sum is whole.
using StoredChecksum = uint16_t;

struct Node {
  Hop hop;
  uint32_t parent = kNone;                // Index in Request::nodes; parents come first.
  uint32_t call = kNone;                  // Index in the parent's calls.
  Evidence evidence = Evidence::kProven;  // Of the whole link to the parent.
  Nanos offset = 0;   // From the request's start to the hop's, placed within its call. For display.
  bool open = false;  // It had not ended when the request was settled; its events do not count.
  // It is no part of the request, but a trail: the work that ended a wait of its parent. `call` is
  // then kNone, `evidence` is the Lead's, and the hop has no calls and no events.
  bool followed = false;
};

// A stretch of the critical path.
struct Step {
  Nanos duration = 0;
  Kind kind = Kind::kUnknown;  // The segment's, or for a call kNetwork, kExternal or kUnknown.
  uint32_t node = 0;
  uint32_t segment = 0;  // Index in that node's segments.
  // Index in Request::waits: the wait that this step stands in place of. Without one it is the
  // request's own, direct time.
  uint32_t behind = kNone;
  Reason reason = Reason::kNone;  // The segment's, or for a call's kNetwork the socket's evidence.
};

enum class Certainty : uint8_t {
  kComplete,  // Recorded facts prove that its graph has all its hops, and no others.
  kLikely,    // Some of that is inferred, but nothing speaks against it.
  kDoubtful,
};
inline constexpr std::array<std::string_view, 3> kCertaintyNames = {"complete", "likely",
                                                                    "doubtful"};

struct Request {
  Certainty certainty() const {
    return !doubts.empty() ? Certainty::kDoubtful
           : unproven      ? Certainty::kLikely
                           : Certainty::kComplete;
  }

  RequestId id;
  Nanos start = 0;  // Cluster time.
  Nanos latency = 0;
  bool unproven = false;  // A link is inferred, or a hop may lack a call.
  bool old = false;       // It was sealed by 0.2.0 or earlier.
  Tally events;
  std::vector<Node> nodes;  // The root is first, and those that were followed are last.
  std::vector<Step> path;   // In time order. The durations add up to `latency`.
  // The waits that were followed, each with all the time that went to steps behind it. One may be
  // behind an earlier one: the last in that chain is the request's own.
  std::vector<Step> waits;
  Origin origin = Origin::kOutside;
  Doubts doubts;
};

// The hops that worked for the request.
inline std::span<const Node> OwnNodes(const Request& request) {
  size_t count = request.nodes.size();
  while (count > 0 && request.nodes[count - 1].followed) --count;
  return {request.nodes.data(), count};
}

}  // namespace stitch
