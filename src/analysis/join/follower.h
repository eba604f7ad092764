#pragma once

#include <vector>

#include "analysis/graph/request.h"
#include "analysis/join/trail_walker.h"

namespace stitch::join {

// Follows a request's waits: it adds to its path, and lists the waits that the steps stand behind.
class Follower {
 public:
  explicit Follower(Request& request) : request_(request) {}

  void Begin();
  // The node, which is decoded in full, is the trail of that lead of its parent.
  void AddTrail(uint32_t node, uint32_t lead) {
    walker_.AddTrail(node, request_.nodes[node].parent, lead);
  }

  // Appends steps for this much of the segment, which has a lead or stands behind a wait.
  void Spend(uint32_t node, uint32_t segment, Nanos time) { walker_.Spend(node, segment, time); }

 private:
  friend TrailWalker<Follower>;

  const Hop& At(uint32_t node) const { return request_.nodes[node].hop; }
  const std::vector<Segment>& SegmentsOf(uint32_t node) const { return At(node).segments; }
  const std::vector<Lead>& LeadsOf(uint32_t node) const { return At(node).leads; }
  Nanos DurationOf(uint32_t node) const { return At(node).end - At(node).start; }
  static bool IsIdle(const Segment& segment) { return NamesNothing(segment); }
  static size_t CountOf(const Segment&) { return 1; }
  uint32_t WaitOf(uint32_t node, uint32_t segment, uint32_t outer);
  Step StepOf(Nanos duration, uint32_t node, uint32_t segment, uint32_t outer);
  void Add(const Step& step);

  Request& request_;
  TrailWalker<Follower> walker_{*this};
};

}  // namespace stitch::join
