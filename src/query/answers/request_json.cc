#include "query/answers/request_json.h"

#include <deque>
#include <map>
#include <ranges>
#include <vector>

#include "analysis/explain/fate.h"
#include "analysis/explain/frames.h"
#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "trace/event/endpoint.h"

namespace stitch {
namespace {

std::string_view Name(Kind kind) { return kKindNames[static_cast<size_t>(kind)]; }
std::string_view Name(Evidence evidence) {
  return evidence == Evidence::kProven ? "proven" : "inferred";
}

std::string_view Name(Outcome outcome) { return kOutcomeNames[static_cast<size_t>(outcome)]; }

void WriteDoubts(JsonWriter& json, Doubts doubts) {
  const std::vector<DoubtText> texts = TextsOf(doubts);
  json.Values("doubts", texts | std::views::transform(&DoubtText::name));
}

// Of a hop or a call.
void WriteEnding(JsonWriter& json, Outcome outcome, Code code, const Route& operation) {
  json.Field("outcome", Name(outcome));
  if (code != 0) json.Field("code", CodeText(code));
  if (operation.id != 0) json.Field("operation", EndpointName(operation));
  if (const auto& [framing, tls, success] = operation.protocol; framing != Framing::kUnknown) {
    json.Field("protocol", kFramingNames[static_cast<size_t>(framing)]).Field("tls", tls);
    json.IfAny("http_status", success);
  }
}

std::vector<std::string_view> FlagNames(const Node& node) {
  std::vector<std::string_view> names;
  for (const auto& [flag, name] :
       {std::pair(kHopTouchesGap, "touches_gap"), std::pair(kHopTruncated, "truncated"),
        std::pair(kHopUnsplit, "unsplit"), std::pair(kHopNoReply, "no_reply"),
        std::pair(kHopSetUp, "set_up")}) {
    if ((node.hop.flags & flag) != 0) names.emplace_back(name);
  }
  if (node.open) names.emplace_back("open");
  return names;
}

// The kind of kernel record from which the slicer names this sort of holder.
std::string_view HolderEvidence(const Owner& owner, const Node& node) {
  if (owner.holder.empty() && owner.holder_tid == 0) return "";
  if (owner.kind == Kind::kRunqueue) return "switch";
  if (owner.kind == Kind::kQueue) return "arrival";
  if (node.open || (node.hop.flags & kHopTruncated) != 0) return "unreleased";
  return owner.kind == Kind::kLock && owner.lock != 0 ? "release" : "wake";
}

Functions FunctionsOf(const Hop& hop, const Segment& segment) {
  return {OwnFunction(StackAt(hop, segment.stack)),
          OwnFunction(StackAt(hop, segment.holder_stack))};
}

// One owner's time in a request. Samples are sparse, so a function needs only most of those.
class BlameRow {
 public:
  void Add(Nanos ns, const Functions& functions) {
    ns_ += ns;
    if (!functions.own.empty()) own_[functions.own] += ns;
    if (!functions.holder.empty()) holder_[functions.holder] += ns;
  }
  Nanos ns() const { return ns_; }
  Functions functions() const { return {Most(own_), Most(holder_)}; }

 private:
  using Times = std::map<std::string_view, Nanos>;

  static std::string_view Most(const Times& times) {
    Nanos total = 0;
    for (const auto& [function, ns] : times) total += ns;
    for (const auto& [function, ns] : times) {
      if (2 * ns > total) return function;
    }
    return "";
  }

  Nanos ns_ = 0;
  Times own_;
  Times holder_;
};

void WriteFate(JsonWriter& json, Fate fate) {
  if (fate != Fate::kUnseen) json.Field("failed", fate >= Fate::kError);
}

// What a hop's framing said of its request.
void WriteExchange(JsonWriter& json, const Hop& hop, Fate fate) {
  if (hop.route.id != 0) json.Field("endpoint", EndpointName(hop.route));
  WriteFate(json, fate);
  if (hop.trace != TraceId{}) json.Field("trace_id", TraceText(hop.trace));
  json.IfAny("request_id", hop.asker.request_id());
  if (const Asker::Address address = hop.asker.forwarded_for(); address != Asker::Address{})
    json.Field("forwarded_for", AddressText({address}));
}

class RequestWriter {
 public:
  RequestWriter(JsonWriter& json, const Request& request) : json_(json), request_(request) {}

  void Write(bool final, Detail detail) {
    std::map<std::string_view, Nanos> tiers;
    std::map<Owner, BlameRow> by_owner;
    for (const Step& step : request_.path) {
      const Owner owner = OwnerOfStep(step);
      tiers[TierOf(owner)] += step.duration;
      by_owner[owner].Add(step.duration, FunctionsOfStep(step));
    }
    std::multimap<Nanos, const std::pair<const Owner, BlameRow>*, std::greater<>> blame;
    for (const auto& row : by_owner) blame.emplace(row.second.ns(), &row);

    json_.Field("id", IdText(request_.id))
        .Field("start_ns", request_.start)
        .Field("latency_ns", request_.latency)
        .Field("origin", kOriginNames[static_cast<size_t>(request_.origin)])
        .Field("certainty", kCertaintyNames[static_cast<size_t>(request_.certainty())])
        .Field("complete", request_.certainty() == Certainty::kComplete);
    WriteDoubts(json_, request_.doubts);
    if (WindowOf(WrappingSum(request_.start, request_.latency)) < request_.id.window)
      json_.Field("filed_late", true);
    json_.Field("final", final).Field("events", request_.events.count).Object("tiers", [&] {
      for (const auto& [tier, ns] : tiers) json_.Field(tier, ns);
    });
    WriteExchange(json_, request_.nodes.front().hop, FateOfRequest(request_.nodes.front().hop));
    if (detail == Detail::kBrief) {
      json_.Field("hop_count", OwnNodes(request_).size());
    } else {
      if (detail >= Detail::kCalls) FindCallees();
      json_.Objects("hops", OwnNodes(request_), [&](const Node& node) {
        WriteHop(node);
        if (detail >= Detail::kCalls) WriteCalls(node);
        if (detail == Detail::kWaterfall) WriteHopDetail(node);
      });
    }
    const size_t rows = detail == Detail::kBrief ? 1 : blame.size();
    json_.Objects("blame", blame | std::views::take(rows), [&](const auto& row) {
      WriteOwner(json_, row.second->first, row.second->second.functions());
      json_.Field("ns", row.first);
    });
    if (detail == Detail::kBrief) WriteMostly(by_owner);
    if (detail != Detail::kBrief && !request_.waits.empty()) WriteOwnWaits();
    if (detail == Detail::kWaterfall) WritePath();
  }

 private:
  // A contended lock has a row for each holder, so the first row may tell little.
  void WriteMostly(const std::map<Owner, BlameRow>& by_owner) {
    std::map<std::pair<Kind, std::string_view>, Nanos> sums;
    for (const auto& [owner, row] : by_owner) sums[{owner.kind, owner.host}] += row.ns();
    const auto most =
        std::ranges::max_element(sums, {}, [](const auto& sum) { return sum.second; });
    if (most == sums.end()) return;
    json_.Object("mostly", [&] {
      json_.Field("kind", Name(most->first.first))
          .Optional("host", most->first.second)
          .Field("ns", most->second);
    });
  }

  Owner OwnerOfSegment(const Hop& hop, const Segment& segment, Kind kind) {
    Owner owner = OwnerOf<std::string_view>(hop, segment, kind, [&](std::string_view name) {
      return segment.call != kNone ? std::string_view(kept_.emplace_back(name)) : name;
    });
    owner.route = hop.tier;
    return owner;
  }

  Owner OwnerOfStep(const Step& step) {
    const Hop& hop = request_.nodes[step.node].hop;
    Owner owner = OwnerOfSegment(hop, hop.segments[step.segment], step.kind);
    owner.reason = step.reason;
    const uint32_t callee = CalleeOf(request_, step);
    if (callee != kNone && step.kind == Kind::kNetwork) {
      owner.label = std::exchange(owner.host, request_.nodes[callee].hop.host);
    } else if (callee != kNone) {
      owner.label = request_.nodes[callee].hop.host;
    }
    return owner;
  }

  Functions FunctionsOfStep(const Step& step) const {
    const Hop& hop = request_.nodes[step.node].hop;
    return FunctionsOf(hop, hop.segments[step.segment]);
  }

  void Index(std::string_view key, uint32_t index) {
    index == kNone ? json_.Field(key, nullptr) : json_.Field(key, index);
  }
  void Address(std::string_view key, const Endpoint& endpoint) {
    IsUnix(endpoint) ? json_.Field(key, nullptr) : json_.Field(key, EndpointText(endpoint));
  }

  void WriteHop(const Node& node) {
    const Hop& hop = node.hop;
    json_.Field("host", hop.host)
        .Field("tier", hop.tier)
        .Optional("pid", hop.actors.empty() ? 0 : hop.actors[0].pid)
        .Values("tids",
                hop.actors | std::views::take(hop.workers) | std::views::transform(&Actor::tid));
    Index("parent", node.parent);
    json_.Field("evidence", Name(node.evidence));
    Address("client", hop.client);
    Address("server", hop.server);
    json_.Field("start_mono_ns", hop.start)
        .Field("end_mono_ns", hop.end)
        .Field("offset_ns", node.offset)
        .Values("flags", FlagNames(node));
    if (hop.stream != 0) json_.Field("stream", hop.stream);
    if (!hop.actors.empty()) {
      json_.IfAny("unit", hop.actors[0].unit).IfAny("inner_pid", hop.actors[0].inner_pid);
    }
    WriteExchange(json_, hop, node.parent == kNone ? FateOfRequest(hop) : FateOf(hop));
    WriteEnding(json_, node.open ? Outcome::kUnknown : hop.outcome, hop.code, hop.route);
    WriteDoubts(json_, hop.doubts);
    if (hop.parent_span != 0) {
      json_.Field("parent_span_id", fmt::format("{:016x}", hop.parent_span))
          .Field("sampled", hop.sampled);
    }
  }

  void WriteLink(const Link& link, uint32_t size) {
    json_.Field("connection", fmt::format("{:016x}", link.connection))
        .Field("position", link.position)
        .Field("bytes", size);
  }

  void FindCallees() {
    for (const Node& node : OwnNodes(request_)) {
      if (node.parent == kNone) continue;
      const std::vector<Call>& calls = request_.nodes[node.parent].hop.calls;
      if (node.call < calls.size()) callees_.emplace(&calls[node.call], &node.hop);
    }
  }

  void WriteCalls(const Node& node) {
    const Hop& hop = node.hop;
    Index("call", node.call);
    json_.Objects("calls", hop.calls, [&](const Call& call) {
      WriteLink(call.link, call.size);
      Address("server", call.server);
      json_.Field("offset_ns", node.offset + (call.start - hop.start))
          .Field("ns", call.end - call.start)
          .Field("answered", call.answered)
          .Field("evidence", Name(call.evidence));
      const auto callee = callees_.find(&call);
      WriteFate(json_, FateOf(hop, call, callee != callees_.end() ? callee->second : nullptr));
      WriteEnding(json_, call.outcome, call.code, call.operation);
    });
  }

  void WriteHopDetail(const Node& node) {
    const Hop& hop = node.hop;
    json_.Field("events", hop.events.count).Object("link", [&] {
      WriteLink(hop.link, hop.request_size);
    });
    json_.Objects("threads", hop.actors | std::views::take(hop.workers), [&](const Actor& actor) {
      json_.Field("thread", ShownThreadName(actor.name))
          .Field("tid", actor.tid)
          .Field("pid", actor.pid);
      json_.IfAny("task", actor.task);
    });
    Nanos offset = node.offset;
    json_.Objects("segments", hop.segments, [&](const Segment& segment) {
      WriteOwner(json_, OwnerOfSegment(hop, segment, segment.kind), FunctionsOf(hop, segment));
      if (segment.stack != kNone) json_.Values("stack", FrameNames(hop.stacks[segment.stack]));
      if (segment.holder_stack != kNone) {
        json_.Values("holder_stack", FrameNames(hop.stacks[segment.holder_stack]));
      }
      Index("call", segment.call);
      json_.Field("offset_ns", std::exchange(offset, offset + segment.duration))
          .Field("ns", segment.duration);
    });
  }

  void WritePath() {
    Nanos offset = 0;
    json_.Objects("path", request_.path, [&](const Step& step) {
      // From the step out to the request's own wait.
      std::vector<const Step*> chain = {&step};
      while (chain.back()->behind != kNone) chain.push_back(&request_.waits[chain.back()->behind]);
      const Step& own = **std::ranges::find_if(
          chain, [&](const Step* one) { return !request_.nodes[one->node].followed; });
      WriteStep(step);
      json_.Field("hop", own.node)
          .Field("segment", own.segment)
          .Field("offset_ns", std::exchange(offset, offset + step.duration))
          .Field("ns", step.duration);
      if (chain.size() == 1) return;
      json_.Objects("behind", std::views::iota(size_t{1}, chain.size()) | std::views::reverse,
                    [&](size_t index) { WriteWait(*chain[index], *chain[index - 1]); });
    });
  }

  // The waits whose time the blame has under their causes.
  void WriteOwnWaits() {
    std::vector<Step> own = request_.waits;
    std::erase_if(own, [](const Step& wait) { return wait.behind != kNone || wait.duration == 0; });
    json_.Objects("followed", own, [&](const Step& wait) {
      WriteStep(wait, false);
      json_.Field("ns", wait.duration);
    });
  }

  // `open` says that the wait was not followed to a writer, whose host would say more.
  void WriteStep(const Step& step, bool open = true) {
    const Owner owner = OwnerOfStep(step);
    const Node& node = request_.nodes[step.node];
    WriteOwner(json_, owner, FunctionsOfStep(step));
    json_.Optional("holder_evidence", HolderEvidence(owner, node));
    const uint32_t lead = node.hop.segments[step.segment].lead;
    if (open && lead != kNone) Address("awaited", node.hop.leads[lead].peer);
  }

  // With the edge that leads from the wait to `next`.
  void WriteWait(const Step& wait, const Step& next) {
    const bool written = next.node != wait.node;
    WriteStep(wait, !written);
    const Segment& segment = request_.nodes[wait.node].hop.segments[wait.segment];
    // A wait with no holder is a loop's, whose wakers were taken to work for this request.
    const Evidence local = segment.holder != kNone ? Evidence::kProven : Evidence::kInferred;
    json_.Field("edge", written ? "write" : "wake")
        .Field("evidence", Name(written ? request_.nodes[next.node].evidence : local));
  }

  JsonWriter& json_;
  const Request& request_;
  std::map<const Call*, const Hop*> callees_;  // The first of each.
  std::deque<std::string> kept_;               // Names that are made up on the way.
};

}  // namespace

void WriteOwner(JsonWriter& json, const Owner& owner, const Functions& functions) {
  json.Optional("tier", TierOf(owner))
      .Optional("host", owner.host)
      .Optional("thread", ShownThreadName(owner.thread))
      .Optional("tid", owner.tid)
      .Field("kind", Name(owner.kind))
      .Optional("lock", owner.lock == 0 ? "" : fmt::format("{:#x}", owner.lock));
  if (!owner.label.empty())
    json.Field(IsRemote(owner.kind) || owner.kind == Kind::kUnknown ? "peer" : "lock_name",
               owner.label);
  json.IfAny("function", functions.own)
      .IfAny("reason", kReasonNames[static_cast<size_t>(owner.reason)])
      .IfAny("inferred", kGuessNames[static_cast<size_t>(owner.guess)])
      .IfAny("task", owner.task)
      .IfAny("unit", owner.unit)
      .IfAny("inner_pid", owner.inner_pid);
  const auto syscall = [&] {
    if (owner.syscall != Segment::kNoSyscall) json.Field("syscall", SyscallName(owner.syscall));
  };
  if (!HasHolder(owner)) {
    syscall();
    json.Field("holder", nullptr);
    return;
  }
  json.Object("holder", [&] {
    json.Optional("host", owner.host)
        .Optional("thread", ShownThreadName(owner.holder))
        .Optional("tid", owner.holder_tid)
        .Optional("pid", owner.holder_pid)
        .Field("doing", Name(owner.doing))
        .IfAny("function", functions.holder)
        .IfAny("task", owner.holder_task)
        .IfAny("unit", owner.holder_unit)
        .IfAny("inner_pid", owner.holder_inner_pid);
    syscall();
  });
}

void WriteRequest(JsonWriter& json, const Request& request, bool final, Detail detail) {
  RequestWriter(json, request).Write(final, detail);
}

uint64_t WaterfallMemory(const Request& request) {
  constexpr uint64_t kBytesOfARow = 256;
  constexpr uint64_t kCopies = 3;
  uint64_t rows = request.path.size();
  for (const Node& node : request.nodes)
    rows += 3 + node.hop.calls.size() + node.hop.segments.size();
  return rows * kBytesOfARow * kCopies;
}

std::string RequestLine(const Request& request, bool final, Detail detail) {
  std::string line;
  JsonWriter json(line);
  json.Line([&] { WriteRequest(json, request, final, detail); });
  return line;
}

}  // namespace stitch
