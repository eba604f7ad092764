#pragma once

#include <vector>

#include "analysis/graph/request.h"

namespace stitch::join {

// Puts what ended a wait in that wait's place, in a request's path.
//
// A trail is placed by its end, which is when the wait ended, so no clocks are compared. Where a
// segment sums up many waits, the one that was followed stands for them all.
class Follower {
 public:
  explicit Follower(Request& request) : request_(request) {}

  void Begin();
  // The node, which is decoded in full, is the trail of that lead of its parent.
  void AddTrail(uint32_t node, uint32_t lead) { trails_.push_back({node, lead}); }

  // Appends steps for this much of the segment, which has a lead or stands behind a wait.
  void Spend(uint32_t node, uint32_t segment, Nanos time) {
    Spend({time, {}, node, segment}, time);
  }

 private:
  struct Trail {
    uint32_t node = 0;
    uint32_t lead = 0;
  };

  void Spend(Step step, Nanos part);
  uint32_t TrailOf(uint32_t node, uint32_t lead) const;
  uint32_t WaitOf(uint32_t node, uint32_t segment, uint32_t outer);
  Step StepOf(Nanos duration, uint32_t node, uint32_t segment, uint32_t outer);
  void Add(const Step& step);

  Request& request_;
  std::vector<Trail> trails_;
  size_t visits_ = 0;
};

}  // namespace stitch::join
