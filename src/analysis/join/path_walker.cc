#include "analysis/join/path_walker.h"

#include <algorithm>
#include <span>
#include <utility>

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"

namespace stitch::join {
namespace {

// A gap between a call and its callee needs no evidence up to here: a collector reports no
// shorter round trip than half of it.
constexpr Nanos kPlainTransit = kMillisecond;
// A connection that a full listen queue dropped is tried again no sooner.
constexpr Nanos kShortestRetry = 200 * kMillisecond;
// Linux holds an acknowledgement back for 40 ms, by a timer that may be some ticks late.
constexpr Nanos kLongestDelayedAck = 48 * kMillisecond;

Nanos Duration(const Node& node) { return node.hop.end - node.hop.start; }
Nanos Between(Nanos from, Nanos to) {
  return std::clamp(WrappingDifference(to, from), -kLongest, kLongest);
}

bool IsUnproven(const Hop& hop) {
  return hop.unproven || hop.evidence == Evidence::kInferred ||
         std::ranges::count(hop.calls, Evidence::kInferred, &Call::evidence) > 0;
}

// Whether the round trip that was measured may be only the time for which the server held its
// acknowledgements back, to send them with its replies. It does not on a new connection.
bool MayBeDelayedAck(const Call& call, Nanos served) {
  const Nanos measured = call.transit / RoundTripsAllowed(call.link);
  return call.reason == Reason::kRoundTrip && call.link.position != 0 &&
         measured <= std::min(served + served / 4, kLongestDelayedAck);
}

}  // namespace

void PathWalker::Begin() {
  cursors_.clear();
  served_.clear();
  for (const Node& node : request_.nodes) {
    const uint32_t index = cursors_.size();
    cursors_.emplace_back() = {static_cast<uint32_t>(served_.size())};
    for (const Call& call : node.hop.calls) {
      const bool wrote = WroteBytes({call.link, call.size});
      Served& served = served_.emplace_back() = {.rest = wrote ? Kind::kExternal : Kind::kNetwork};
      if (!wrote) WeighEvidence(served, call, call.end - call.start);
      if (call.reason == Reason::kNoAnswer)
        served = {.rest = Kind::kExternal, .reason = call.reason};
      else if (call.outcome == Outcome::kRefused)
        served = {.rest = Kind::kExternal, .reason = Reason::kRefused};
    }
    if (node.parent == kNone) continue;
    Served& served = Callees({node.parent, node.call});
    if (served.end == 0) served.next = index;
    served.end = index + 1;
  }
}

void PathWalker::Outline(const Tree& tree) {
  const std::vector<Node>& nodes = request_.nodes;
  request_.start = WrappingSum(nodes[0].hop.start, nodes[0].hop.clock_offset);
  request_.latency = Duration(nodes[0]);
  request_.origin = tree.origin;
  request_.events = {};
  request_.doubts = {};
  request_.unproven = false;
  for (const CallRef lost : tree.lost) {
    const Call& call = nodes[lost.node].hop.calls[lost.call];
    // A connection that was never made has no callee to miss.
    if (call.link.connection != 0) request_.doubts.Add(Doubt::kMissingCallee);
  }
  if (tree.origin != Origin::kOutside && tree.origin != Origin::kJob)
    request_.doubts.Add(Doubt::kMissingCaller);
  for (const Node& node : nodes) {
    request_.doubts.Add(node.hop.doubts);
    request_.unproven |= rules_ >= BlameRules::kVersion7 && IsUnproven(node.hop);
    if (node.open) request_.doubts.Add(Doubt::kOpenCallee);
    if (!node.open) request_.events += node.hop.events;
  }
  // Calls stand in the order of their callers, so each caller is placed before its callees.
  for (Served& served : served_) {
    if (served.end != 0) Place(served);
    // Behind a firewall, two callees may be of two connections that had the same port.
    for (uint32_t node = served.next + 1; node < served.end; ++node) {
      const Link link = nodes[node].hop.link;
      if (rules_ >= BlameRules::kVersion5 && IsKeyByAddresses(link.connection) &&
          link.position == nodes[node - 1].hop.link.position)
        request_.doubts.Add(Doubt::kAmbiguous);
    }
  }
}

void PathWalker::Walk(const Tree& tree) {
  const std::vector<Node>& nodes = request_.nodes;
  for (Served& served : served_) {
    if (served.end == 0) continue;
    const Node& last = nodes[served.end - 1];
    const Call& call = nodes[last.parent].hop.calls[last.call];
    const bool replied = !last.open && !(last.hop.flags & kHopNoReply);
    served.rest = replied ? Kind::kNetwork : Kind::kUnknown;
    if (replied) WeighEvidence(served, call, call.end - call.start - served.span);
  }
  for (const CallRef call : tree.lost) Callees(call).rest = Kind::kUnknown;
  WalkHop(0, 0, Duration(nodes[0]));
}

void PathWalker::Place(Served& served) {
  auto& nodes = request_.nodes;
  const std::span callees(&nodes[served.next], served.end - served.next);
  const Node& first = callees.front();
  Nanos span = 0;
  for (Node& callee : callees) {
    const bool one_clock = &callee == &first || callee.hop.host == first.hop.host;
    callee.offset = one_clock ? std::max<Nanos>(Between(first.hop.start, callee.hop.start), 0) : 0;
    span = std::max(span, callee.offset + Duration(callee));
  }
  const Node& caller = nodes[first.parent];
  const Call& call = caller.hop.calls[first.call];
  const Nanos slack = call.answered ? std::max<Nanos>(call.end - call.start - span, 0) : 0;
  const Nanos begin = caller.offset + Between(caller.hop.start, call.start) + slack / 2;
  for (Node& callee : callees) {
    callee.offset += begin;
    cursors_[&callee - nodes.data()].segment_start = callee.offset;
  }
  served.span = span;
}

// `gap` is the part of the call that its callees do not fill.
void PathWalker::WeighEvidence(Served& served, const Call& call, Nanos gap) {
  if (rules_ < BlameRules::kVersion3) {
    served.transit = INT64_MAX;
    return;
  }
  const bool shown =
      call.reason != Reason::kNone &&
      (rules_ < BlameRules::kVersion4 || !MayBeDelayedAck(call, call.end - call.start - gap));
  served.reason = shown ? call.reason : Reason::kNone;
  served.transit = shown ? call.transit + kPlainTransit : gap <= kPlainTransit ? kPlainTransit : 0;
  if (gap <= kPlainTransit || served.end == 0) return;
  const Segment& way = request_.nodes[served.next].hop.segments.front();
  if (way.duration != 0 || way.kind != Kind::kNetwork) return;
  if (way.reason == Reason::kListenQueue ? gap >= kShortestRetry : gap > served.transit) {
    served.reason = way.reason;
    served.transit = gap;
  }
}

// Gives [from, to), which lies within the node, to the node's segments.
void PathWalker::WalkHop(uint32_t node, Nanos from, Nanos to) {
  const auto& segments = request_.nodes[node].hop.segments;
  Cursor& cursor = cursors_[node];
  while (from < to) {
    const Segment& segment = segments[cursor.segment];
    const Nanos segment_end = cursor.segment_start + segment.duration;
    const Nanos until = std::min(to, segment_end);
    if (from < until) {
      if (segment.call != kNone) {
        WalkCall(node, cursor.segment, segment.call, from, until);
      } else if ((segment.lead & segment.behind) != kNone) [[unlikely]] {
        follower_.Spend(node, cursor.segment, until - from);
      } else {
        request_.path.emplace_back() = {until - from,   segment.kind, node,
                                        cursor.segment, kNone,        segment.reason};
      }
      from = until;
    }
    if (until == segment_end) cursor = {cursor.first_call, cursor.segment + 1, segment_end};
  }
}

void PathWalker::WalkCall(uint32_t node, uint32_t index, uint32_t call, Nanos from, Nanos to) {
  Served& served = Callees({node, call});
  const auto rest_until = [&](Nanos until) {
    if (from >= until) return;
    Nanos rest = until - std::exchange(from, until);
    Kind kind = served.rest;
    if (kind == Kind::kNetwork) {
      const Nanos shown = std::min(rest, served.transit);
      if (shown > 0)
        request_.path.emplace_back() = {shown, kind, node, index, kNone, served.reason};
      served.transit -= shown;
      rest -= shown;
      kind = Kind::kUnknown;
    }
    const bool unanswered = served.reason == Reason::kNoAnswer && rules_ >= BlameRules::kVersion7;
    const Reason reason = kind == Kind::kExternal || unanswered ? served.reason : Reason::kNone;
    if (rest > 0) request_.path.emplace_back() = {rest, kind, node, index, kNone, reason};
  };
  for (; served.next < served.end; ++served.next) {
    const Node& callee = request_.nodes[served.next];
    const Nanos callee_end = callee.offset + Duration(callee);
    rest_until(std::min(to, callee.offset));
    if (const Nanos until = std::min(to, callee_end); from < until) {
      WalkHop(served.next, from, until);
      from = until;
    }
    if (callee_end > to) break;
  }
  rest_until(to);
}

}  // namespace stitch::join
