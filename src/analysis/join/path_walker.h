// Gives each instant of a request to one segment of one of its hops.
//
// No two hosts' clocks are compared. A callee is placed by its duration alone: in the middle of an
// answered call, and at the start of one that was given up or that it outlasts. Wherever a caller
// waits for that call, the instant goes to the callee's own path. The rest is the network's as far
// as the sockets account for it, and otherwise unknown.
#pragma once

#include <vector>

#include "analysis/graph/request.h"
#include "analysis/join/follower.h"
#include "analysis/join/keys.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// A stored request is blamed anew when it is read, and must come out as it was summed. So each set
// of rules is kept, under the version of stored requests that began it.
enum class BlameRules : uint8_t {
  kVersion2 = 2,
  kVersion3 = 3,  // Wants evidence for the network, and calls an unsplit hop incomplete.
  kVersion4 = 4,  // Doubts a delayed acknowledgement.
  kVersion5 = 5,  // Knows of outcomes and origins.
  kVersion7 = 7,  // Calls a request complete only if its links are proven.
};
inline constexpr BlameRules kPresentRules = BlameRules::kVersion7;

class PathWalker {
 public:
  PathWalker(Request& request, Follower& follower, BlameRules rules)
      : request_(request), follower_(follower), rules_(rules) {}

  // For each request, once it has its own nodes and no others: Begin, Outline and Walk.
  void Begin();

  // Calls `visit(ref, caller, call)` for each call that has no callee, and wrote bytes or
  // tried in vain to connect.
  void ForEachWithoutCallee(const auto& visit) const {
    for (uint32_t node = 0; node < cursors_.size(); ++node) {
      const Hop& caller = request_.nodes[node].hop;
      for (CallRef ref{node}; const Call& call : caller.calls) {
        const bool served = served_[cursors_[node].first_call + ref.call].end != 0;
        if (!served && (WroteBytes({call.link, call.size}) || call.reason == Reason::kNoAnswer))
          visit(ref, caller, call);
        ++ref.call;
      }
    }
  }

  // Sets the request's own fields and its nodes' offsets. It reads no segment.
  void Outline(const Tree& tree);
  // Spends its latency.
  void Walk(const Tree& tree);

 private:
  // The nodes [next, end) serve one call. Those before `next` have ended.
  struct Served {
    uint32_t next = 0;
    uint32_t end = 0;
    Kind rest = Kind::kExternal;  // Of the wait that no callee explains.
    Reason reason = Reason::kNone;
    Nanos transit = 0;  // If that is the network: how much more of it there is evidence for.
    Nanos span = 0;     // From the first callee's start to the last end.
  };
  // The path only moves forward, so each node's segments are passed once.
  struct Cursor {
    uint32_t first_call = 0;  // In served_.
    uint32_t segment = 0;
    Nanos segment_start = 0;
  };

  Served& Callees(CallRef call) { return served_[cursors_[call.node].first_call + call.call]; }
  inline void Place(Served& served);
  void WeighEvidence(Served& served, const Call& call, Nanos gap);
  void WalkHop(uint32_t node, Nanos from, Nanos to);
  void WalkCall(uint32_t node, uint32_t index, uint32_t call, Nanos from, Nanos to);

  Request& request_;
  Follower& follower_;
  const BlameRules rules_;
  std::vector<Cursor> cursors_;
  std::vector<Served> served_;
};

}  // namespace stitch::join
