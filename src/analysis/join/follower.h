// Puts what ended a wait in that wait's place.
//
// A trail is placed by its end, which is when the wait ended, so no clocks are compared. Where a
// segment sums up many waits, the one that was followed stands for them all.
#pragma once

#include <vector>

#include "analysis/graph/request.h"

namespace stitch::join {

// Past either limit, a request's waits stay as they are.
inline constexpr size_t kMaxVisits = 4096;
inline constexpr size_t kMaxWaits = 256;

inline Evidence EvidenceOfTrail(const Lead& lead) {
  return lead.span == 0 ? Evidence::kInferred : lead.evidence;
}

// It adds to a request's path, and lists the waits that the steps stand behind.
class Follower {
 public:
  explicit Follower(Request& request) : request_(request) {}

  void Begin();
  // The node, which is decoded in full, is the trail of that lead of its parent.
  void AddTrail(uint32_t node, uint32_t lead) {
    trails_.push_back({node, request_.nodes[node].parent, lead});
  }

  // Appends steps for this much of the segment, which has a lead or stands behind a wait.
  void Spend(uint32_t node, uint32_t segment, Nanos time) {
    Spend({time, {}, node, segment}, time);
  }

 private:
  struct Trail {
    uint32_t node = 0;
    uint32_t parent = 0;
    uint32_t lead = 0;
  };

  const Hop& At(uint32_t node) const { return request_.nodes[node].hop; }
  void Spend(Step step, Nanos part);
  const Trail* TrailOf(uint32_t node, uint32_t lead) const;
  uint32_t WaitOf(uint32_t node, uint32_t segment, uint32_t outer);
  Step StepOf(Nanos duration, uint32_t node, uint32_t segment, uint32_t outer);
  void Add(const Step& step);

  Request& request_;
  std::vector<Trail> trails_;
  size_t visits_ = 0;
};

}  // namespace stitch::join
