#include "analysis/join/blame.h"

#include <algorithm>
#include <span>
#include <utility>

#include "analysis/explain/call_table.h"
#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/join/keys.h"

namespace stitch::join {
namespace {

// A gap between a call and its callee needs no evidence up to here: a collector reports no shorter
// round trip than half of it.
constexpr Nanos kPlainTransit = kMillisecond;
// A connection that a full listen queue dropped is tried again no sooner.
constexpr Nanos kShortestRetry = 200 * kMillisecond;

// Linux holds an acknowledgement back for 40 ms, by a timer that may be some ticks late.
constexpr Nanos kLongestDelayedAck = 48 * kMillisecond;

// Whether the round trip that was measured may be only the time for which the server held its
// acknowledgements back, to send them with its replies. It does not on a new connection.
bool MayBeDelayedAck(const Call& call, Nanos served) {
  const Nanos measured = call.transit / RoundTripsAllowed(call.link);
  return call.reason == Reason::kRoundTrip && call.link.position != 0 &&
         measured <= std::min(served + served / 4, kLongestDelayedAck);
}

Nanos Duration(const Node& node) { return node.hop.end - node.hop.start; }

Nanos Between(Nanos from, Nanos to) {
  return std::clamp(WrappingDifference(to, from), -kLongest, kLongest);
}

}  // namespace

const Request& Blamer::DecodeHops(const Tree& tree) {
  Resize(tree.branches.size());
  cursors_.clear();
  served_.clear();
  for (uint32_t index = 0; const Tree::Branch& branch : tree.branches) {
    Node& node = request_.nodes[index];
    branch.hop.DecodeTimes(node.hop, paths_[index]);
    node.parent = branch.parent;
    node.call = branch.call;
    node.open = branch.open;
    node.evidence = node.hop.evidence;
    node.offset = 0;
    node.followed = false;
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
    if (branch.parent != kNone) {
      const Call& call = request_.nodes[branch.parent].hop.calls[branch.call];
      node.evidence = std::max(node.evidence, call.evidence);
      Served& served = Callees({branch.parent, branch.call});
      if (served.end == 0) served.next = index;
      served.end = index + 1;
    }
    ++index;
  }
  return request_;
}

const Request& Blamer::Blame(const Tree& tree, Window window) {
  const Node& root = request_.nodes.front();
  request_.id = {window, tree.hash};
  request_.start = WrappingSum(root.hop.start, root.hop.clock_offset);
  request_.latency = Duration(root);
  request_.origin = tree.origin;
  request_.old = rules_ < BlameRules::kVersion4;
  request_.events = {};
  for (const Node& node : request_.nodes) {
    if (!node.open) request_.events += node.hop.events;
  }
  GatherDoubts(tree);
  // Calls stand in the order of their callers, so each caller is placed before its callees.
  for (Served& served : served_) {
    if (served.end != 0) Place(served);
  }
  for (const Tree::CallRef call : tree.lost) Callees(call).rest = Kind::kUnknown;
  request_.path.clear();
  follower_.Begin();
  if (!tree.trails.empty()) AddTrails(tree);
  Walk(0, 0, request_.latency);
  if (IsTimedInFull(request_.id)) DecodeTheRest();
  return request_;
}

void Blamer::GatherDoubts(const Tree& tree) {
  Doubts doubts;
  if (!tree.lost.empty()) doubts.Add(Doubt::kMissingCallee);
  if (tree.origin != Origin::kOutside) doubts.Add(Doubt::kMissingCaller);
  for (Node& node : request_.nodes) {
    if (rules_ < BlameRules::kVersion3) node.hop.doubts.Remove(Doubt::kUnsplit);
    doubts.Add(node.hop.doubts);
    if (node.open) doubts.Add(Doubt::kOpenCallee);
  }
  request_.doubts = doubts;
  request_.complete = doubts.empty();
}

void Blamer::AddTrails(const Tree& tree) {
  uint32_t index = request_.nodes.size();
  Resize(index + tree.trails.size());
  for (const auto& [trail, parent, lead] : tree.trails) {
    SegmentsOf(parent);
    Node& node = request_.nodes[index];
    trail.Decode(node.hop);
    node.parent = parent;
    node.call = kNone;
    const Lead& edge = request_.nodes[parent].hop.leads[lead];
    node.evidence = edge.span == 0 ? Evidence::kInferred : edge.evidence;
    node.offset = 0;
    node.open = false;
    node.followed = true;
    follower_.AddTrail(index++, lead);
  }
}

const Request& Blamer::DecodeTheRest() {
  for (uint32_t node = 0; node < request_.nodes.size(); ++node) SegmentsOf(node);
  return request_;
}

void Blamer::Resize(size_t nodes) {
  std::vector<Node>& used = request_.nodes;
  for (; used.size() > nodes; used.pop_back()) spare_.push_back(std::move(used.back()));
  for (; used.size() < nodes && !spare_.empty(); spare_.pop_back()) {
    used.push_back(std::move(spare_.back()));
  }
  used.resize(nodes);
  if (paths_.size() < nodes) paths_.resize(nodes);
}

const std::vector<Segment>& Blamer::SegmentsOf(uint32_t node) {
  Hop& hop = request_.nodes[node].hop;
  if (hop.segments.empty()) paths_[node].DecodeInto(hop);
  return hop.segments;
}

void Blamer::Place(Served& served) {
  const std::span<Node> callees(&request_.nodes[served.next], served.end - served.next);
  const Node& first = callees.front();
  Nanos span = 0;
  for (Node& callee : callees) {
    const bool one_clock = &callee == &first || callee.hop.host == first.hop.host;
    callee.offset = one_clock ? std::max<Nanos>(Between(first.hop.start, callee.hop.start), 0) : 0;
    span = std::max(span, callee.offset + Duration(callee));
  }
  const Node& caller = request_.nodes[first.parent];
  const Call& call = caller.hop.calls[first.call];
  const Nanos slack = call.answered ? std::max<Nanos>(call.end - call.start - span, 0) : 0;
  const Nanos begin = caller.offset + Between(caller.hop.start, call.start) + slack / 2;
  for (Node& callee : callees) {
    callee.offset += begin;
    cursors_[&callee - request_.nodes.data()].segment_start = callee.offset;
  }
  const bool replied = !callees.back().open && !(callees.back().hop.flags & kHopNoReply);
  served.rest = replied ? Kind::kNetwork : Kind::kUnknown;
  if (replied) WeighEvidence(served, call, call.end - call.start - span);
}

// `gap` is the part of the call that its callees do not fill.
void Blamer::WeighEvidence(Served& served, const Call& call, Nanos gap) {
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
  const Segment& way = SegmentsOf(served.next).front();
  if (way.duration != 0 || way.kind != Kind::kNetwork) return;
  if (way.reason == Reason::kListenQueue ? gap >= kShortestRetry : gap > served.transit) {
    served.reason = way.reason;
    served.transit = gap;
  }
}

// Gives [from, to), which lies within the node, to the node's segments.
void Blamer::Walk(uint32_t node, Nanos from, Nanos to) {
  const std::vector<Segment>& segments = SegmentsOf(node);
  Cursor& cursor = cursors_[node];
  while (from < to) {
    const Segment& segment = segments[cursor.segment];
    const Nanos segment_end = cursor.segment_start + segment.duration;
    const Nanos until = std::min(to, segment_end);
    if (from < until) {
      if (segment.call != kNone) {
        WalkCall(node, cursor.segment, from, until);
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

void Blamer::WalkCall(uint32_t node, uint32_t segment, Nanos from, Nanos to) {
  Served& served = Callees({node, request_.nodes[node].hop.segments[segment].call});
  const auto rest_until = [&](Nanos until) {
    if (from >= until) return;
    Nanos rest = until - std::exchange(from, until);
    Kind kind = served.rest;
    if (kind == Kind::kNetwork) {
      const Nanos shown = std::min(rest, served.transit);
      if (shown > 0)
        request_.path.emplace_back() = {shown, kind, node, segment, kNone, served.reason};
      served.transit -= shown;
      rest -= shown;
      kind = Kind::kUnknown;
    }
    const Reason reason = kind == Kind::kExternal ? served.reason : Reason::kNone;
    if (rest > 0) request_.path.emplace_back() = {rest, kind, node, segment, kNone, reason};
  };
  for (; served.next < served.end; ++served.next) {
    const Node& callee = request_.nodes[served.next];
    const Nanos callee_end = callee.offset + Duration(callee);
    rest_until(std::min(to, callee.offset));
    if (const Nanos until = std::min(to, callee_end); from < until) {
      Walk(served.next, from, until);
      from = until;
    }
    if (callee_end > to) break;
  }
  rest_until(to);
}

}  // namespace stitch::join
