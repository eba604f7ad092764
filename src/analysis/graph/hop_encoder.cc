// Packs a hop. packed_hop.cc reads it.
#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>

#include "analysis/graph/fields.h"
#include "analysis/graph/hop_layout.h"
#include "analysis/graph/link_time.h"
#include "analysis/graph/packed_hop.h"
#include "base/core/error.h"
#include "trace/event/batch.h"

namespace stitch {
namespace {

using namespace hop_layout;

// The most that each part of a hop can take, with every varint at its longest.
constexpr size_t kMostFixedBytes = 264 + Asker::kMostBytes;
constexpr size_t kMostIndexBytes = 5;
constexpr size_t kMostActorBytes = 20;
constexpr size_t kMostCallBytes = 112;

[[gnu::always_inline]] void PutDuration(Nanos duration, int shift, WireCursor& out) {
  out.MixedVarint(std::clamp<Nanos>(duration, 0, kLongest) >> shift);
}

void CheckIndex(uint32_t index, size_t count) { STITCH_CHECK(index == kNone || index < count); }

// Most tids are a little above their pid.
uint64_t NumberOf(const Actor& actor) { return uint64_t{actor.tid - actor.pid} << 32 | actor.pid; }

// The text of the hop's first label. Valid until the next call.
std::string_view PlaceOf(const Hop& hop) {
  // It is nearly always the last hop's.
  thread_local struct {
    uint32_t era = 0;
    Endpoint server;
    std::string host, tier;
    WireWriter text;
  } last;
  const auto era = static_cast<uint32_t>(hop.start >> 32);
  if (last.text.size() == 0 || std::tie(last.era, last.server, last.host, last.tier) !=
                                   std::tie(era, hop.server, hop.host, hop.tier)) {
    std::tie(last.era, last.server, last.host, last.tier) =
        std::tie(era, hop.server, hop.host, hop.tier);
    last.text.Clear();
    last.text.Fixed(era);
    EncodeEndpoint(hop.server, last.text);
    last.text.String(hop.host);
    last.text.Raw(hop.tier);
  }
  return last.text.view();
}

// The bits that a hop and a call have in common.
uint8_t EndingOf(const auto& exchange, bool replied) {
  const Outcome outcome =
      exchange.outcome == Outcome::kReplied ? UsualOutcome(replied) : exchange.outcome;
  return static_cast<uint8_t>(outcome) | (exchange.code != 0 ? kHasCode : 0);
}

[[gnu::always_inline]] void PutEnding(const auto& exchange, uint8_t bits, WireCursor& out) {
  out.Fixed(bits);
  if (bits & kHasCode) out.Varint(exchange.code);
}

// Nothing if they are all as usual.
std::optional<uint8_t> RareFieldsOf(const Hop& hop) {
  const bool replied = !(hop.flags & kHopNoReply);
  const bool doubted = !hop.doubts.empty() && hop.doubts != DoubtsOfFlags(hop.flags);
  const bool marked = hop.unproven || hop.first_of_program || hop.not_listening != 0 ||
                      !hop.queue_notes.empty() || !hop.asker.bytes.empty();
  const uint8_t rare = EndingOf(hop, replied) | (hop.queued.ns != 0 ? kWasQueued : 0) |
                       (doubted || marked ? kHasDoubts : 0) |
                       (hop.parent_span != 0 ? kHasParentSpan : 0) |
                       (hop.sampled ? 0 : kIsUnsampled);
  if (rare == static_cast<uint8_t>(UsualOutcome(replied))) return std::nullopt;
  return rare;
}

[[gnu::always_inline]] void PutRareFields(const Hop& hop, uint8_t rare, WireCursor& out) {
  out.Fixed(kRareFieldsFollow);
  PutEnding(hop, rare, out);
  if (rare & kWasQueued) {
    PutDuration(hop.queued.ns, 0, out);
    out.Varint(uint64_t{hop.queued.places} << 1 | hop.queued.server.has_value());
    if (hop.queued.server) EncodeEndpoint(*hop.queued.server, out);
  }
  const Doubts doubts = hop.doubts.empty() ? DoubtsOfFlags(hop.flags) : hop.doubts;
  if (rare & kHasDoubts) {
    out.Varint(uint64_t{doubts.bits} << 1 | (hop.first_of_program ? kIsFirstOfProgram : 0) |
               (hop.unproven ? kIsUnproven : 0) | (hop.not_listening != 0 ? kWasNotListening : 0) |
               (hop.queue_notes.empty() ? 0 : kHasQueueNotes) |
               (hop.asker.bytes.empty() ? 0 : kHasAsker));
    if (hop.not_listening != 0) out.Varint(hop.not_listening);
    if (!hop.queue_notes.empty()) {
      out.Varint(hop.queue_notes.size());
      out.Raw(hop.queue_notes);
    }
    if (const std::string_view asker = hop.asker.bytes.substr(0, Asker::kMostBytes);
        !asker.empty()) {
      out.Varint(asker.size());
      out.Raw(asker);
    }
  }
  if (rare & kHasParentSpan) out.Fixed(hop.parent_span);
}

// All that comes before its times.
[[gnu::always_inline]] void PutCallHead(const Call& call, WireCursor& out) {
  const uint8_t second = EndingOf(call, call.answered) |
                         (call.operation.id != 0 ? kHasOperation : 0) |
                         static_cast<uint8_t>(call.status) << kStatusShift;
  const bool more = second != static_cast<uint8_t>(UsualOutcome(call.answered));
  out.Fixed<uint8_t>(static_cast<uint8_t>(call.evidence) + 2 * static_cast<uint8_t>(call.reason) +
                     (more ? kCallSaysMore : 0));
  if (call.reason != Reason::kNone) PutDuration(call.transit, 0, out);
  if (more) PutEnding(call, second, out);
}

uint8_t ExtrasOf(const Hop& hop) {
  uint8_t extras = (hop.stream != 0 ? kHasStream : 0) | (hop.route.id != 0 ? kHasRoute : 0) |
                   (hop.trace != TraceId{} ? kHasTrace : 0) |
                   (hop.stacks.empty() ? 0 : kHasStacks) |
                   static_cast<uint8_t>(hop.status) << kStatusShift;
  for (const Actor& actor : hop.actors) {
    extras |= (actor.inner_pid != 0 || !actor.unit.empty() ? kHasUnits : 0) |
              (actor.task != 0 ? kHasTasks : 0);
  }
  return extras;
}

[[gnu::always_inline]] void PutExtras(const Hop& hop, uint8_t extras, WireCursor& out) {
  out.Fixed(extras);
  if (extras & kHasStream) out.Varint(hop.stream);
  if (extras & kHasTrace) out.Fixed(hop.trace);
  if (extras & kHasStacks) out.Varint(hop.stacks.size());
  if (extras & kHasTasks) {
    for (const Actor& actor : hop.actors) out.Varint(actor.task);
  }
}

uint32_t IndexOf(const Route& route, LabelWriter& labels) {
  if (route.protocol == Protocol()) return labels.IndexOf(route.id, route.name);
  std::array<char, 3 + kMaxNameBytes> text;
  text[0] = kProtocolFollows;
  text[1] = static_cast<char>(2 * static_cast<int>(route.protocol.framing) + route.protocol.tls);
  text[2] = static_cast<char>(PackSuccess(route.protocol.success));
  return labels.IndexOf(route.id, {text.data(), 3 + route.name.copy(&text[3], kMaxNameBytes)});
}

[[gnu::always_inline]] void PutReferences(const Hop& hop, uint8_t extras, LabelWriter& labels,
                                          WireCursor& out) {
  char* const references = out.BeginString();
  out.Varint(labels.IndexOf(hop.clock_offset, PlaceOf(hop)));
  for (const Call& call : hop.calls) {
    if (call.operation.id != 0) out.Varint(IndexOf(call.operation, labels));
  }
  if (extras & kHasRoute) out.Varint(IndexOf(hop.route, labels));
  for (const Actor& actor : hop.actors) {
    out.Varint(labels.IndexOf(NumberOf(actor), actor.name));
    if (extras & kHasUnits) out.Varint(labels.IndexOf(actor.inner_pid, actor.unit));
  }
  for (const std::string_view stack : hop.stacks) out.Varint(labels.IndexOf(0, stack));
  for (const LockName& lock : hop.locks) out.Varint(labels.IndexOf(lock.address, lock.label));
  out.EndString(references);
}

[[gnu::always_inline]] void PutBody(const Hop& hop, int shift, uint8_t extras, WireCursor& out) {
  STITCH_CHECK(hop.flags < kHasExtras);
  out.Fixed(hop.link.connection);
  out.Fixed(hop.link.position);
  out.Fixed(hop.events.checksum);
  PutStream(link_time::Stamped(hop.link, hop.start, hop.end, hop.clock_offset), out);
  char* const ranges = out.BeginString();
  for (const Call& call : hop.calls) {
    const Nanos end = WrappingSum(call.end, call.answered ? 0 : link_time::kLatestArrival);
    const Link link = link_time::Stamped(call, end, hop.clock_offset);
    CallRange{link, call.size, call.answered}.Encode(out);
  }
  for (const Lead& lead : hop.leads) CallRange{.link = lead.link, .lead = true}.Encode(out);
  out.EndString(ranges);
  const std::optional<uint8_t> rare = RareFieldsOf(hop);
  const bool has_extras = extras != 0 || rare;
  out.Fixed<uint8_t>(hop.flags | (hop.evidence == Evidence::kInferred ? kInferred : 0) |
                     (shift > 0 ? kInTicks : 0) | (has_extras ? kHasExtras : 0));
  out.Fixed<uint32_t>(hop.start);
  PutDuration(WrappingDifference(hop.end, hop.start), shift, out);
  out.Varint(hop.events.count);
  out.MixedVarint(hop.request_size);
  EncodeEndpoint(hop.client, out);
  out.Varint(hop.workers);
  out.Varint(hop.actors.size());
  for (const Call& call : hop.calls) {
    PutCallHead(call, out);
    out.MixedVarint(Zigzag(WrappingDifference(call.start, hop.start) >> shift));
    PutDuration(WrappingDifference(call.end, call.start), shift, out);
    EncodeEndpoint(call.server, out);
  }
  if (rare) PutRareFields(hop, *rare, out);
  if (has_extras) PutExtras(hop, extras, out);
}

}  // namespace

WireCursor SegmentPacker::PutRemark(const Segment& segment, const Hop& hop, WireCursor out) {
  const uint8_t reason = static_cast<uint8_t>(segment.reason) |
                         (segment.kind_evidence == Evidence::kInferred ? kKindIsInferred : 0) |
                         (segment.holder_evidence == Evidence::kInferred ? kHolderIsInferred : 0);
  const uint8_t remark = (reason != 0 ? kHasReason : 0) | (segment.stack != kNone ? kHasStack : 0) |
                         (segment.holder_stack != kNone ? kHasHolderStack : 0) |
                         ((segment.lead & segment.behind) != kNone ? kIsChained : 0);
  if (remark == 0) return out;
  out.Fixed<uint8_t>(kRemark | remark);
  if (remark & kHasReason) out.Fixed(reason);
  if (remark & kHasStack) out.Varint(segment.stack + 1);
  if (remark & kHasHolderStack) out.Varint(segment.holder_stack + 1);
  if (!(remark & kIsChained)) return out;
  out.Varint(segment.behind + 1);
  out.Varint(segment.lead + 1);
  if (segment.lead == kNone) return out;
  const Lead& lead = hop.leads.at(segment.lead);
  out.Fixed(lead.evidence);
  PutDuration(lead.span, 0, out);
  EncodeEndpoint(lead.peer, out);
  return out;
}

PackedSegments PackSegments(const Hop& hop) {
  thread_local WireWriter buffer;
  Nanos bits = 0;
  for (const Segment& segment : hop.segments) bits |= segment.duration;
  SegmentPacker packer(hop, hop.segments.size(), bits, buffer);
  for (const Segment& segment : hop.segments) {
    for (const uint32_t actor : {segment.actor, segment.holder})
      CheckIndex(actor, hop.actors.size());
    for (const uint32_t stack : {segment.stack, segment.holder_stack})
      CheckIndex(stack, hop.stacks.size());
    CheckIndex(segment.call, hop.calls.size());
    CheckIndex(segment.lock, hop.locks.size());
    CheckIndex(segment.behind, &segment - hop.segments.data());
    packer.AddRemark(segment);
    packer.Add(segment);
  }
  return packer.Finish();
}

void PackedHop::Encode(const Hop& hop, const PackedSegments& segments, LabelWriter& labels,
                       WireWriter& out) {
  WireCursor cursor = out.Open(kMostFixedBytes + kMostActorBytes * hop.actors.size() +
                               kMostIndexBytes * (hop.stacks.size() + hop.locks.size()) +
                               kMostCallBytes * (hop.calls.size() + hop.leads.size()) +
                               segments.bytes.size() + hop.queue_notes.size());
  char* const whole = cursor.BeginString();
  const uint8_t extras = ExtrasOf(hop);
  PutReferences(hop, extras, labels, cursor);
  PutBody(hop, segments.shift, extras, cursor);
  cursor.Raw(segments.bytes);
  cursor.EndString(whole);
  out.Close(cursor);
}

}  // namespace stitch
