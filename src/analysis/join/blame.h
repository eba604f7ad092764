#pragma once

#include <vector>

#include "analysis/graph/request.h"
#include "analysis/join/follower.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// A stored request is blamed anew when it is read, and must come out as it was summed. So each set
// of rules is kept, under the version of stored requests that began it.
enum class BlameRules : uint8_t {
  kVersion2 = 2,
  kVersion3 = 3,  // Wants evidence for the network, and calls an unsplit hop incomplete.
  kVersion4 = 4,  // Doubts a delayed acknowledgement.
  kVersion5 = 5,  // Knows of outcomes and origins.
};
inline constexpr BlameRules kPresentRules = BlameRules::kVersion5;

// Turns trees into requests, reusing its memory.
//
// No two hosts' clocks are compared. A callee is placed by its duration alone: in the middle of an
// answered call, and at the start of one that was given up or that it outlasts. Wherever a caller
// waits for that call, the instant goes to the callee's own path. The rest is the network's as far
// as the sockets account for it, and otherwise unknown.
class Blamer {
 public:
  explicit Blamer(BlameRules rules = kPresentRules) : rules_(rules) {}

  // The first step, which does not read `tree.lost`. Throws Error.
  const Request& DecodeHops(const Tree& tree);
  bool HasCallee(Tree::CallRef call) const { return Callees(call).end != 0; }

  // The second step. The request is valid until the next one, and as long as the tree's bytes.
  // Hops that the path does not reach have no actors, locks or segments until the third step.
  const Request& Blame(const Tree& tree, Window window);
  const Request& DecodeTheRest();

 private:
  // The nodes [next, end) serve one call. Those before `next` have ended.
  struct Served {
    uint32_t next = 0;
    uint32_t end = 0;
    Kind rest = Kind::kExternal;  // Of the wait that no callee explains.
    Reason reason = Reason::kNone;
    Nanos transit = 0;  // If that is the network: how much more of it there is evidence for.
  };
  // The path only moves forward, so each node's segments are passed once.
  struct Cursor {
    uint32_t first_call = 0;  // In served_.
    uint32_t segment = 0;
    Nanos segment_start = 0;
  };

  const Served& Callees(Tree::CallRef call) const {
    return served_[cursors_[call.node].first_call + call.call];
  }
  Served& Callees(Tree::CallRef call) {
    return served_[cursors_[call.node].first_call + call.call];
  }
  void Resize(size_t nodes);
  const std::vector<Segment>& SegmentsOf(uint32_t node);
  void GatherDoubts(const Tree& tree);
  void AddTrails(const Tree& tree);
  void Place(Served& served);
  void WeighEvidence(Served& served, const Call& call, Nanos gap);
  void Walk(uint32_t node, Nanos from, Nanos to);
  void WalkCall(uint32_t node, uint32_t segment, Nanos from, Nanos to);

  const BlameRules rules_;
  Request request_;
  Follower follower_{request_};
  std::vector<Node> spare_;
  std::vector<PackedHop::Path> paths_;
  std::vector<Cursor> cursors_;
  std::vector<Served> served_;
};

}  // namespace stitch::join
