#pragma once

#include <vector>

#include "analysis/graph/request.h"
#include "analysis/join/follower.h"
#include "analysis/join/path_walker.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// Turns trees into requests, reusing its memory.
class Blamer {
 public:
  explicit Blamer(BlameRules rules = kPresentRules) : rules_(rules) {}

  // The first step, which does not read `tree.lost`. Throws Error.
  const Request& DecodeHops(const Tree& tree);
  void ForEachWithoutCallee(const auto& visit) const { walker_.ForEachWithoutCallee(visit); }

  // The second step. The request is valid until the next one, and as long as the tree's bytes.
  // Hops that the path does not reach have no actors, locks or segments until the third step.
  const Request& Blame(const Tree& tree, Window window);
  const Request& DecodeTheRest();

 private:
  friend PathWalker<Blamer>;

  std::vector<Node>& nodes() { return request_.nodes; }
  const std::vector<Segment>& SegmentsOf(uint32_t node);
  [[gnu::always_inline]] void Spend(const Step& step, const Segment& segment) {
    if (segment.call == kNone && (segment.lead & segment.behind) != kNone) [[unlikely]]
      return follower_.Spend(step.node, step.segment, step.duration);
    request_.path.emplace_back() = step;
  }

  void Resize(size_t nodes);
  void AddTrails(const Tree& tree);

  const BlameRules rules_;
  Request request_;
  PathWalker<Blamer> walker_{*this, rules_};
  Follower follower_{request_};
  std::vector<Node> spare_;
  std::vector<PackedHop::Path> paths_;
};

}  // namespace stitch::join
