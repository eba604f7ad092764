#include "analysis/skeleton/tier_blamer.h"

#include "analysis/explain/owner.h"

namespace stitch::linking {

TierBlamer::TierBlamer()
    : network_(KeyOfTier(TierOf({.kind = Kind::kNetwork}))),
      external_(KeyOfTier(TierOf({.kind = Kind::kExternal}))) {}

const TierBlamer::ThinHop& TierBlamer::AddHops(const Tree& tree) {
  nodes_.clear();
  path_.Begin();
  for (const auto& [hop, parent, call, open] : tree.branches) {
    const Skeleton::Traits& traits = hop->traits;
    const ThinHop thin{hop->start,   hop->end,    traits.clock_offset, hop->events,
                       hop->calls(), traits.host, traits.doubts,       traits.flags};
    path_.Add(nodes_.emplace_back() = {hop.skeleton, thin, parent, call, open});
  }
  return nodes_.front().hop;
}

std::span<const TierTime> TierBlamer::Blame(const Tree& tree, PlannedRequest& request) {
  waits_ = waits_of_trail_ = 0;
  trails_.Begin();
  if (!tree.trails.empty()) {
    for (const ThinNode& node : nodes_) waits_ += node.skeleton->waits;
  }
  for (const auto& [trail, parent, lead] : tree.trails) {
    trails_.AddTrail(nodes_.size(), parent, lead);
    nodes_.push_back({trail.skeleton});
    waits_of_trail_ = std::max(waits_of_trail_, trail->waits);
  }
  tiers_.clear();
  path_.Walk(tree, request);
  request.has_tiers = waits_ <= join::kMaxWaits;
  if (!request.has_tiers) tiers_.clear();
  return tiers_;
}

void TierBlamer::Spend(const Step& step, const Skeleton::Segment& segment) {
  if (segment.lead != Skeleton::Segment::kNoLead) [[unlikely]]
    return trails_.Spend(step.node, step.segment, step.duration);
  Add(step);
}

Step TierBlamer::StepOf(Nanos duration, uint32_t node, uint32_t segment, uint32_t outer) const {
  const Skeleton::Segment& own = SegmentsOf(node)[segment];
  return {duration, own.kind, node, segment, outer, own.reason};
}

uint32_t TierBlamer::WaitOf(uint32_t, uint32_t, uint32_t outer) {
  waits_ += uint64_t{1} + waits_of_trail_;
  return waits_ <= join::kMaxWaits ? waits_ : outer;
}

void TierBlamer::Add(const Step& step) {
  if (step.duration == 0) return;
  const bool own = !IsBetweenTiers({.kind = step.kind, .reason = step.reason});
  const TierKey tier = own                           ? At(step.node).traits.tier
                       : step.kind == Kind::kNetwork ? network_
                                                     : external_;
  const auto known = std::ranges::find(tiers_, tier, &TierTime::tier);
  (known != tiers_.end() ? *known : tiers_.emplace_back(TierTime{tier})).ns += step.duration;
}

}  // namespace stitch::linking
