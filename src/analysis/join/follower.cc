#include "analysis/join/follower.h"

#include <algorithm>

namespace stitch::join {
namespace {

// Of the waits within one hop that a segment stands behind.
constexpr int kMaxNesting = 8;

}  // namespace

void Follower::Begin() {
  request_.waits.clear();
  walker_.Begin();
}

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
