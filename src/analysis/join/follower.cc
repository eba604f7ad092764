#include "analysis/join/follower.h"

#include <algorithm>

namespace stitch::join {
namespace {

// Of the waits within one hop that a segment stands behind.
constexpr int kMaxNesting = 8;

// A loop that was idle, with no word of what it was waiting for.
bool NamesNothing(const Segment& segment) {
  return segment.kind == Kind::kWait && segment.holder == kNone && segment.lock == kNone &&
         segment.doing == Kind::kUnknown;
}

Nanos Scale(Nanos time, Nanos to, Nanos from) {
  return from == 0 ? 0 : static_cast<Nanos>(static_cast<__int128>(time) * to / from);
}

}  // namespace

void Follower::Begin() {
  request_.waits.clear();
  trails_.clear();
  visits_ = 0;
}

// `step.behind` is the wait whose trail has the segment. The last `part` of the segment is to
// fill the step.
void Follower::Spend(Step step, Nanos part) {
  const Segment& segment = At(step.node).segments[step.segment];
  const auto& leads = At(step.node).leads;
  const uint32_t outer = step.behind;
  step = StepOf(step.duration, step.node, step.segment, outer);
  const Trail* trail = TrailOf(step.node, segment.lead);
  if (trail == nullptr) return Add(step);
  const Nanos span = Scale(leads[segment.lead].span, part, segment.duration);
  const uint32_t wait =
      span > 0 && visits_ < kMaxVisits ? WaitOf(step.node, step.segment, outer) : kNone;
  if (wait == outer || wait == kNone) return Add(step);

  const bool inferred = EvidenceOfTrail(leads[trail->lead]) == Evidence::kInferred;
  const Nanos whole = step.duration;
  // `at` counts from the wait's start, on the trail's clock.
  Nanos at = span - (At(trail->node).end - At(trail->node).start);
  const auto filled = [&] { return Scale(std::max<Nanos>(at, 0), whole, span); };
  step.duration = filled();
  Add(step);
  const auto& segments = At(trail->node).segments;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    const Segment& next = segments[index];
    const Nanos before = filled();
    at += next.duration;
    step.duration = filled() - before;
    ++visits_;
    if (step.duration == 0) continue;
    if (inferred && NamesNothing(next) && TrailOf(trail->node, next.lead) == nullptr) {
      Add(step);
    } else {
      Spend({step.duration, {}, trail->node, index, wait}, std::min(at, next.duration));
    }
  }
}

// That of the lead, or else of the first of its rivals to have one.
const Follower::Trail* Follower::TrailOf(uint32_t node, uint32_t lead) const {
  const auto& leads = At(node).leads;
  for (uint32_t at = lead; at < leads.size() && (at == lead || leads[at].span == 0); ++at) {
    for (const Trail& trail : trails_) {
      if (trail.lead == at && trail.parent == node) return &trail;
    }
  }
  return nullptr;
}

// `outer` is the wait whose trail the node is.
Step Follower::StepOf(Nanos duration, uint32_t node, uint32_t segment, uint32_t outer) {
  const std::vector<Segment>& segments = request_.nodes[node].hop.segments;
  int nesting = 0;
  for (uint32_t at = segment; at != kNone && nesting <= kMaxNesting; ++nesting) {
    at = segments[at].behind;
  }
  const Segment& own = segments[segment];
  const bool behind = own.behind != kNone && nesting <= kMaxNesting;
  return {duration,  own.kind, node, segment, behind ? WaitOf(node, own.behind, outer) : outer,
          own.reason};
}

// The segment's index among the waits, or `outer` if there is no room.
uint32_t Follower::WaitOf(uint32_t node, uint32_t segment, uint32_t outer) {
  const Step wait = StepOf(0, node, segment, outer);
  std::vector<Step>& waits = request_.waits;
  const size_t index = std::ranges::find_if(waits,
                                            [&](const Step& known) {
                                              return known.segment == segment &&
                                                     known.node == node &&
                                                     known.behind == wait.behind;
                                            }) -
                       waits.begin();
  if (index == kMaxWaits) return outer;
  if (index == waits.size()) waits.push_back(wait);
  return index;
}

void Follower::Add(const Step& step) {
  if (step.duration == 0) return;
  request_.path.push_back(step);
  for (uint32_t wait = step.behind; wait != kNone; wait = request_.waits[wait].behind) {
    request_.waits[wait].duration += step.duration;
  }
}

}  // namespace stitch::join
