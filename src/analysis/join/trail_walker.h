// Puts what ended a wait in that wait's place.
//
// A trail is placed by its end, which is when the wait ended, so no clocks are compared. Where a
// segment sums up many waits, the one that was followed stands for them all.
#pragma once

#include <algorithm>
#include <vector>

#include "analysis/graph/request.h"

namespace stitch::join {

// Past either limit, a request's waits stay as they are.
inline constexpr size_t kMaxVisits = 4096;
inline constexpr size_t kMaxWaits = 256;

// A loop that was idle, with no word of what it was waiting for.
inline bool NamesNothing(const Segment& segment) {
  return segment.kind == Kind::kWait && segment.holder == kNone && segment.lock == kNone &&
         segment.doing == Kind::kUnknown;
}

inline Evidence EvidenceOfTrail(const Lead& lead) {
  return lead.span == 0 ? Evidence::kInferred : lead.evidence;
}

// Like PathWalker, it walks whole hops and skeletons alike. A Graph has:
//   SegmentsOf(node), LeadsOf(node), DurationOf(node)
//   IsIdle(segment)                         as NamesNothing
//   CountOf(segment)                        how many of the hop's own it stands for
//   StepOf(duration, node, segment, outer)  where `outer` is the wait whose trail the node is
//   WaitOf(node, segment, outer)            its number as a wait, or `outer` if there is no room
//   Add(step)
template <typename Graph>
class TrailWalker {
 public:
  explicit TrailWalker(Graph& graph) : graph_(graph) {}

  void Begin() {
    trails_.clear();
    visits_ = 0;
  }
  void AddTrail(uint32_t node, uint32_t parent, uint32_t lead) {
    trails_.push_back({node, parent, lead});
  }
  // Adds steps for this much of the segment.
  void Spend(uint32_t node, uint32_t segment, Nanos time) {
    Spend({time, {}, node, segment}, time);
  }

 private:
  struct Trail {
    uint32_t node = 0;
    uint32_t parent = 0;
    uint32_t lead = 0;
  };

  static Nanos Scale(Nanos time, Nanos to, Nanos from) {
    return from == 0 ? 0 : static_cast<Nanos>(static_cast<__int128>(time) * to / from);
  }

  // `step.behind` is the wait whose trail has the segment. The last `part` of the segment is to
  // fill the step.
  void Spend(Step step, Nanos part) {
    const auto& segment = graph_.SegmentsOf(step.node)[step.segment];
    const auto& leads = graph_.LeadsOf(step.node);
    const uint32_t outer = step.behind;
    step = graph_.StepOf(step.duration, step.node, step.segment, outer);
    const Trail* trail = TrailOf(step.node, segment.lead);
    if (trail == nullptr) return graph_.Add(step);
    const Nanos span = Scale(leads[segment.lead].span, part, segment.duration);
    const uint32_t wait =
        span > 0 && visits_ < kMaxVisits ? graph_.WaitOf(step.node, step.segment, outer) : kNone;
    if (wait == outer || wait == kNone) return graph_.Add(step);

    const bool inferred = EvidenceOfTrail(leads[trail->lead]) == Evidence::kInferred;
    const Nanos whole = step.duration;
    // `at` counts from the wait's start, on the trail's clock.
    Nanos at = span - graph_.DurationOf(trail->node);
    const auto filled = [&] { return Scale(std::max<Nanos>(at, 0), whole, span); };
    step.duration = filled();
    graph_.Add(step);
    const auto& segments = graph_.SegmentsOf(trail->node);
    for (uint32_t index = 0; index < segments.size(); ++index) {
      const auto& next = segments[index];
      const Nanos before = filled();
      at += next.duration;
      step.duration = filled() - before;
      visits_ += Graph::CountOf(next);
      if (step.duration == 0) continue;
      if (inferred && Graph::IsIdle(next) && TrailOf(trail->node, next.lead) == nullptr) {
        graph_.Add(step);
      } else {
        Spend({step.duration, {}, trail->node, index, wait}, std::min(at, next.duration));
      }
    }
  }

  // That of the lead, or else of the first of its rivals to have one.
  const Trail* TrailOf(uint32_t node, uint32_t lead) const {
    const auto& leads = graph_.LeadsOf(node);
    for (uint32_t at = lead; at < leads.size() && (at == lead || leads[at].span == 0); ++at) {
      for (const Trail& trail : trails_) {
        if (trail.lead == at && trail.parent == node) return &trail;
      }
    }
    return nullptr;
  }

  Graph& graph_;
  std::vector<Trail> trails_;
  size_t visits_ = 0;
};

}  // namespace stitch::join
