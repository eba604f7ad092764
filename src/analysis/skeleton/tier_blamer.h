// What the join's Blamer is to whole hops: it finds a request's time by tier from its skeletons.
#pragma once

#include <ranges>

#include "analysis/join/path_walker.h"
#include "analysis/join/trail_walker.h"
#include "analysis/skeleton/gathering.h"

namespace stitch::linking {

using Tree = join::BasicTree<Held>;

class TierBlamer {
 public:
  // What the rules read of a Hop.
  struct ThinHop {
    Nanos start = 0;
    Nanos end = 0;
    Nanos clock_offset = 0;
    Tally events;
    std::span<const Skeleton::Call> calls;
    uint32_t host = 0;
    Doubts doubts;
    uint8_t flags = 0;
  };

  TierBlamer();

  // The first step, which reads only the tree's branches. Returns the root.
  const ThinHop& AddHops(const Tree& tree);
  void ForEachWithoutCallee(const auto& visit) const { path_.ForEachWithoutCallee(visit); }
  // The second step. It sets the request's times, events, origin, doubts and `has_tiers`. The tiers
  // are valid until the next request.
  std::span<const TierTime> Blame(const Tree& tree, PlannedRequest& request);

 private:
  friend join::PathWalker<TierBlamer>;
  friend join::TrailWalker<TierBlamer>;

  struct ThinNode {
    const Skeleton* skeleton = nullptr;
    ThinHop hop;
    uint32_t parent = kNone;
    uint32_t call = kNone;
    bool open = false;
    Nanos offset = 0;
  };

  std::vector<ThinNode>& nodes() { return nodes_; }
  const Skeleton& At(uint32_t node) const { return *nodes_[node].skeleton; }
  std::span<const Skeleton::Segment> SegmentsOf(uint32_t node) const { return At(node).segments(); }
  auto LeadsOf(uint32_t node) const {
    return At(node).leads() | std::views::transform(&Skeleton::Call::AsLead);
  }
  Nanos DurationOf(uint32_t node) const { return At(node).end - At(node).start; }
  static bool IsIdle(const Skeleton::Segment& segment) { return segment.kind == Kind::kWait; }
  static size_t CountOf(const Skeleton::Segment& segment) { return segment.count; }
  inline void Spend(const Step& step, const Skeleton::Segment& segment);
  Step StepOf(Nanos duration, uint32_t node, uint32_t segment, uint32_t outer) const;
  uint32_t WaitOf(uint32_t node, uint32_t segment, uint32_t outer);
  inline void Add(const Step& step);

  const TierKey network_;
  const TierKey external_;
  join::PathWalker<TierBlamer> path_{*this};
  join::TrailWalker<TierBlamer> trails_{*this};
  std::vector<ThinNode> nodes_;
  std::vector<TierTime> tiers_;
  uint64_t waits_ = 0;           // No fewer than the whole request would have so far,
  uint32_t waits_of_trail_ = 0;  // and than any of its trails has.
};

}  // namespace stitch::linking
