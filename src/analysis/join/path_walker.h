// Gives each instant of a request to one segment of one of its hops.
//
// No two hosts' clocks are compared. A callee is placed by its duration alone: in the middle of an
// answered call, and at the start of one that was given up or that it outlasts. Wherever a caller
// waits for that call, the instant goes to the callee's own path. The rest is the network's as far
// as the sockets account for it, and otherwise unknown.
#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/graph/request.h"
#include "analysis/join/keys.h"
#include "analysis/join/tree.h"

namespace stitch::join {

// A stored request is blamed anew when it is read, and must come out as it was summed. So each set
// of rules is kept, under the version of stored requests that began it.
enum class BlameRules : uint8_t {
  kVersion2 = 2,
  kVersion3 = 3,  // Wants evidence for the network, and calls an unsplit hop incomplete.
  kVersion4 = 4,  // Doubts a delayed acknowledgement.
  kVersion5 = 5,  // Knows of outcomes and origins.
};
inline constexpr BlameRules kPresentRules = BlameRules::kVersion5;

// It walks whole hops and skeletons alike, so that a request's detail can only subdivide the tiers
// that the linker found. A rule here may read only what a Skeleton has. A Graph has:
//   nodes()               a vector of what is like Node, whose offsets are set here
//   SegmentsOf(node)
//   Spend(step, segment)  for each step of the path, in order
template <typename Graph>
class PathWalker {
 public:
  explicit PathWalker(Graph& graph, BlameRules rules = kPresentRules)
      : graph_(graph), rules_(rules) {}

  // For each request: Begin, Add each of its own nodes in order, Outline, and perhaps Walk.
  void Begin() {
    cursors_.clear();
    served_.clear();
  }

  [[gnu::always_inline]] void Add(const auto& node) {
    const uint32_t index = cursors_.size();
    cursors_.emplace_back() = {static_cast<uint32_t>(served_.size())};
    for (const auto& call : node.hop.calls) {
      const bool wrote = WroteBytes({call.link, call.size});
      Served& served = served_.emplace_back() = {.rest = wrote ? Kind::kExternal : Kind::kNetwork};
      if (!wrote) WeighEvidence(served, call, call.end - call.start);
      if (call.reason == Reason::kNoAnswer)
        served = {.rest = Kind::kExternal, .reason = call.reason};
      else if (call.outcome == Outcome::kRefused)
        served = {.rest = Kind::kExternal, .reason = Reason::kRefused};
    }
    if (node.parent == kNone) return;
    Served& served = Callees({node.parent, node.call});
    if (served.end == 0) served.next = index;
    served.end = index + 1;
  }

  // Calls `visit(ref, caller, call)` for each call that wrote bytes and has no callee.
  void ForEachWithoutCallee(const auto& visit) const {
    for (uint32_t node = 0; node < cursors_.size(); ++node) {
      const auto& caller = graph_.nodes()[node].hop;
      for (CallRef ref{node}; const auto& call : caller.calls) {
        const bool served = served_[cursors_[node].first_call + ref.call].end != 0;
        if (!served && WroteBytes({call.link, call.size})) visit(ref, caller, call);
        ++ref.call;
      }
    }
  }

  // Sets the request's own fields and its nodes' offsets. It reads no segment.
  void Outline(const auto& tree, auto& request) {
    const std::span nodes(graph_.nodes().data(), cursors_.size());
    request.start = WrappingSum(nodes[0].hop.start, nodes[0].hop.clock_offset);
    request.latency = Duration(nodes[0]);
    request.origin = tree.origin;
    request.events = {};
    request.doubts = {};
    if (!tree.lost.empty()) request.doubts.Add(Doubt::kMissingCallee);
    if (tree.origin != Origin::kOutside) request.doubts.Add(Doubt::kMissingCaller);
    for (const auto& node : nodes) {
      request.doubts.Add(node.hop.doubts);
      if (node.open) request.doubts.Add(Doubt::kOpenCallee);
      if (!node.open) request.events += node.hop.events;
    }
    // Calls stand in the order of their callers, so each caller is placed before its callees.
    for (Served& served : served_) {
      if (served.end != 0) Place(served);
    }
  }

  // Spends its latency.
  void Walk(const auto& tree) {
    const auto& nodes = graph_.nodes();
    for (Served& served : served_) {
      if (served.end == 0) continue;
      const auto& last = nodes[served.end - 1];
      const auto& call = nodes[last.parent].hop.calls[last.call];
      const bool replied = !last.open && !(last.hop.flags & kHopNoReply);
      served.rest = replied ? Kind::kNetwork : Kind::kUnknown;
      if (replied) WeighEvidence(served, call, call.end - call.start - served.span);
    }
    for (const CallRef call : tree.lost) Callees(call).rest = Kind::kUnknown;
    WalkHop(0, 0, Duration(nodes[0]));
  }

 private:
  // A gap between a call and its callee needs no evidence up to here: a collector reports no
  // shorter round trip than half of it.
  static constexpr Nanos kPlainTransit = kMillisecond;
  // A connection that a full listen queue dropped is tried again no sooner.
  static constexpr Nanos kShortestRetry = 200 * kMillisecond;
  // Linux holds an acknowledgement back for 40 ms, by a timer that may be some ticks late.
  static constexpr Nanos kLongestDelayedAck = 48 * kMillisecond;

  // The nodes [next, end) serve one call. Those before `next` have ended.
  struct Served {
    uint32_t next = 0;
    uint32_t end = 0;
    Kind rest = Kind::kExternal;  // Of the wait that no callee explains.
    Reason reason = Reason::kNone;
    Nanos transit = 0;  // If that is the network: how much more of it there is evidence for.
    Nanos span = 0;     // From the first callee's start to the last end.
  };
  // The path only moves forward, so each node's segments are passed once.
  struct Cursor {
    uint32_t first_call = 0;  // In served_.
    uint32_t segment = 0;
    Nanos segment_start = 0;
  };

  static Nanos Duration(const auto& node) { return node.hop.end - node.hop.start; }
  static Nanos Between(Nanos from, Nanos to) {
    return std::clamp(WrappingDifference(to, from), -kLongest, kLongest);
  }

  // Whether the round trip that was measured may be only the time for which the server held its
  // acknowledgements back, to send them with its replies. It does not on a new connection.
  static bool MayBeDelayedAck(const auto& call, Nanos served) {
    const Nanos measured = call.transit / RoundTripsAllowed(call.link);
    return call.reason == Reason::kRoundTrip && call.link.position != 0 &&
           measured <= std::min(served + served / 4, kLongestDelayedAck);
  }

  Served& Callees(CallRef call) { return served_[cursors_[call.node].first_call + call.call]; }

  void Place(Served& served) {
    auto& nodes = graph_.nodes();
    const std::span callees(&nodes[served.next], served.end - served.next);
    const auto& first = callees.front();
    Nanos span = 0;
    for (auto& callee : callees) {
      const bool one_clock = &callee == &first || callee.hop.host == first.hop.host;
      callee.offset =
          one_clock ? std::max<Nanos>(Between(first.hop.start, callee.hop.start), 0) : 0;
      span = std::max(span, callee.offset + Duration(callee));
    }
    const auto& caller = nodes[first.parent];
    const auto& call = caller.hop.calls[first.call];
    const Nanos slack = call.answered ? std::max<Nanos>(call.end - call.start - span, 0) : 0;
    const Nanos begin = caller.offset + Between(caller.hop.start, call.start) + slack / 2;
    for (auto& callee : callees) {
      callee.offset += begin;
      cursors_[&callee - nodes.data()].segment_start = callee.offset;
    }
    served.span = span;
  }

  // `gap` is the part of the call that its callees do not fill.
  void WeighEvidence(Served& served, const auto& call, Nanos gap) {
    if (rules_ < BlameRules::kVersion3) {
      served.transit = INT64_MAX;
      return;
    }
    const bool shown =
        call.reason != Reason::kNone &&
        (rules_ < BlameRules::kVersion4 || !MayBeDelayedAck(call, call.end - call.start - gap));
    served.reason = shown ? call.reason : Reason::kNone;
    served.transit = shown                  ? call.transit + kPlainTransit
                     : gap <= kPlainTransit ? kPlainTransit
                                            : 0;
    if (gap <= kPlainTransit || served.end == 0) return;
    const auto& way = graph_.SegmentsOf(served.next).front();
    if (way.duration != 0 || way.kind != Kind::kNetwork) return;
    if (way.reason == Reason::kListenQueue ? gap >= kShortestRetry : gap > served.transit) {
      served.reason = way.reason;
      served.transit = gap;
    }
  }

  // Gives [from, to), which lies within the node, to the node's segments.
  void WalkHop(uint32_t node, Nanos from, Nanos to) {
    const auto& segments = graph_.SegmentsOf(node);
    Cursor& cursor = cursors_[node];
    while (from < to) {
      const auto& segment = segments[cursor.segment];
      const Nanos segment_end = cursor.segment_start + segment.duration;
      const Nanos until = std::min(to, segment_end);
      if (from < until) {
        if (segment.call != kNone) {
          WalkCall(node, cursor.segment, segment, from, until);
        } else {
          graph_.Spend({until - from, segment.kind, node, cursor.segment, kNone, segment.reason},
                       segment);
        }
        from = until;
      }
      if (until == segment_end) cursor = {cursor.first_call, cursor.segment + 1, segment_end};
    }
  }

  void WalkCall(uint32_t node, uint32_t index, const auto& segment, Nanos from, Nanos to) {
    Served& served = Callees({node, segment.call});
    const auto rest_until = [&](Nanos until) {
      if (from >= until) return;
      Nanos rest = until - std::exchange(from, until);
      Kind kind = served.rest;
      if (kind == Kind::kNetwork) {
        const Nanos shown = std::min(rest, served.transit);
        if (shown > 0) graph_.Spend({shown, kind, node, index, kNone, served.reason}, segment);
        served.transit -= shown;
        rest -= shown;
        kind = Kind::kUnknown;
      }
      const Reason reason = kind == Kind::kExternal ? served.reason : Reason::kNone;
      if (rest > 0) graph_.Spend({rest, kind, node, index, kNone, reason}, segment);
    };
    for (; served.next < served.end; ++served.next) {
      const auto& callee = graph_.nodes()[served.next];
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

  Graph& graph_;
  const BlameRules rules_;
  std::vector<Cursor> cursors_;
  std::vector<Served> served_;
};

}  // namespace stitch::join
