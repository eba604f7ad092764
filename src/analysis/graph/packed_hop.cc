#include "analysis/graph/packed_hop.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "analysis/graph/fields.h"
#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch {
namespace {

// Bits of the body's first byte, above the hop's flags.
constexpr uint8_t kHasExtras = 32;
constexpr uint8_t kInferred = 64;
constexpr uint8_t kInTicks = 128;
// Bits of the byte that follows the calls with kHasExtras.
constexpr uint8_t kHasStream = 1;
constexpr uint8_t kHasRoute = 2;
constexpr uint8_t kHasTrace = 4;
constexpr uint8_t kHasStacks = 8;
constexpr uint8_t kHasUnits = 16;
constexpr uint8_t kHasTasks = 32;
constexpr int kStatusShift = 6;
// In place of a kind, this begins a remark on the next segment, with the bits below.
constexpr uint8_t kRemark = 15;
constexpr uint8_t kHasReason = 16;
constexpr uint8_t kHasStack = 32;
constexpr uint8_t kHasHolderStack = 64;
constexpr uint8_t kIsChained = 128;
// A segment's first byte: its kind, then this bit, then its actor's index if that is small.
constexpr uint8_t kHasDetails = 16;
constexpr int kActorShift = 5;
constexpr uint32_t kActorFollows = 7;
// Bits of the byte that follows with kHasDetails. Above them stands what the holder did.
constexpr uint8_t kHasCall = 1;
constexpr uint8_t kHasLock = 2;
constexpr uint8_t kHasHolder = 4;
constexpr uint8_t kHasSyscall = 8;
constexpr int kDoingShift = 4;
constexpr uint8_t kNoDetails = static_cast<uint8_t>(Kind::kUnknown) << kDoingShift;

// The most that each part of a hop can take, with every varint at its longest.
constexpr size_t kMostFixedBytes = 184;
constexpr size_t kMostIndexBytes = 5;
constexpr size_t kMostActorBytes = 20;
constexpr size_t kMostCallBytes = 84;
constexpr size_t kMostSegmentBytes = 96;

constexpr int kTickBits = std::countr_zero(static_cast<uint64_t>(kTick));

// How many low bits all of the hop's durations can do without.
int ShiftOf(const Hop& hop) {
  Nanos bits = hop.start | hop.end;
  for (const Call& call : hop.calls) bits |= call.start | call.end;
  for (const Segment& segment : hop.segments) bits |= segment.duration;
  return (bits & (kTick - 1)) == 0 ? kTickBits : 0;
}

[[gnu::always_inline]] void PutDuration(Nanos duration, int shift, WireCursor& out) {
  out.Varint(std::clamp<Nanos>(duration, 0, kLongest) >> shift);
}
[[gnu::always_inline]] Nanos GetDuration(WireReader& in, int shift) {
  return static_cast<Nanos>(std::min<uint64_t>(in.Varint() << shift, kLongest));
}

// kNone is written as 0.
uint32_t FromIndex(uint32_t index, size_t count) {
  STITCH_CHECK(index == kNone || index < count);
  return index + 1;
}
[[noreturn]] void NoSuchPart() { throw Error("a hop refers to a part that it does not have"); }
uint32_t ToIndex(uint64_t value, size_t count) {
  if (value > count) NoSuchPart();
  return static_cast<uint32_t>(value) - 1;
}

Kind ToKind(uint8_t value) {
  if (value >= kKindNames.size()) NoSuchPart();
  return static_cast<Kind>(value);
}

void PutRemark(uint8_t remark, const Segment& segment, const Hop& hop, WireCursor& out) {
  out.Fixed<uint8_t>(kRemark | remark);
  if (remark & kHasReason) out.Fixed(segment.reason);
  if (remark & kHasStack) out.Varint(FromIndex(segment.stack, hop.stacks.size()));
  if (remark & kHasHolderStack) out.Varint(FromIndex(segment.holder_stack, hop.stacks.size()));
  if (!(remark & kIsChained)) return;
  out.Varint(FromIndex(segment.behind, &segment - hop.segments.data()));
  out.Varint(FromIndex(segment.lead, hop.leads.size()));
  if (segment.lead == kNone) return;
  const Lead& lead = hop.leads[segment.lead];
  out.Fixed(lead.evidence);
  PutDuration(lead.span, 0, out);
  EncodeEndpoint(lead.peer, out);
}

Reason ToReason(uint8_t value) {
  if (value >= kReasonNames.size()) NoSuchPart();
  return static_cast<Reason>(value);
}

[[gnu::always_inline]] void GetRemark(uint8_t remark, WireReader& in, Hop& hop, Segment& segment) {
  if (remark & kHasReason) segment.reason = ToReason(in.Fixed<uint8_t>());
  if (remark & kHasStack) segment.stack = ToIndex(in.Varint(), hop.stacks.size());
  if (remark & kHasHolderStack) segment.holder_stack = ToIndex(in.Varint(), hop.stacks.size());
  if (!(remark & kIsChained)) return;
  segment.behind = ToIndex(in.Varint(), hop.segments.size() - 1);
  segment.lead = ToIndex(in.Varint(), hop.leads.size());
  if (segment.lead == kNone) return;
  Lead& lead = hop.leads[segment.lead];
  lead.evidence = in.Fixed<uint8_t>() != 0 ? Evidence::kInferred : Evidence::kProven;
  lead.span = GetDuration(in, 0);
  lead.peer = DecodeEndpoint(in);
}

[[gnu::always_inline]] void PutSegment(const Segment& segment, const Hop& hop, int shift,
                                       WireCursor& out) {
  const uint8_t remark = (segment.reason != Reason::kNone ? kHasReason : 0) |
                         (segment.stack != kNone ? kHasStack : 0) |
                         (segment.holder_stack != kNone ? kHasHolderStack : 0) |
                         ((segment.lead & segment.behind) != kNone ? kIsChained : 0);
  if (remark != 0) PutRemark(remark, segment, hop, out);
  const uint8_t details = (segment.call != kNone ? kHasCall : 0) |
                          (segment.lock != kNone ? kHasLock : 0) |
                          (segment.holder != kNone ? kHasHolder : 0) |
                          (segment.syscall != Segment::kNoSyscall ? kHasSyscall : 0) |
                          static_cast<uint8_t>(segment.doing) << kDoingShift;
  const uint32_t actor = FromIndex(segment.actor, hop.actors.size());
  out.Fixed<uint8_t>(static_cast<uint8_t>(segment.kind) |
                     (details != kNoDetails ? kHasDetails : 0) |
                     std::min(actor, kActorFollows) << kActorShift);
  if (actor >= kActorFollows) out.Varint(actor);
  PutDuration(segment.duration, shift, out);
  if (details == kNoDetails) return;
  out.Fixed(details);
  if (details & kHasCall) out.Varint(FromIndex(segment.call, hop.calls.size()));
  if (details & kHasLock) out.Varint(FromIndex(segment.lock, hop.locks.size()));
  if (details & kHasHolder) out.Varint(FromIndex(segment.holder, hop.actors.size()));
  if (details & kHasSyscall) out.Varint(segment.syscall);
}

// The decoders are inlined so that the reader stays in registers.
[[gnu::always_inline]] void GetSegment(WireReader& in, Hop& hop, int shift, Segment& segment) {
  auto head = in.Fixed<uint8_t>();
  if (head % kHasDetails == kRemark) [[unlikely]] {
    GetRemark(head, in, hop, segment);
    head = in.Fixed<uint8_t>();
  }
  const uint32_t actor = head >> kActorShift;
  segment.kind = ToKind(head % kHasDetails);
  segment.actor = ToIndex(actor == kActorFollows ? in.Varint() : actor, hop.actors.size());
  segment.duration = GetDuration(in, shift);
  if (!(head & kHasDetails)) return;
  const auto details = in.Fixed<uint8_t>();
  segment.doing = ToKind(details >> kDoingShift);
  if (details & kHasCall) segment.call = ToIndex(in.Varint(), hop.calls.size());
  if (details & kHasLock) segment.lock = ToIndex(in.Varint(), hop.locks.size());
  if (details & kHasHolder) segment.holder = ToIndex(in.Varint(), hop.actors.size());
  if (details & kHasSyscall) segment.syscall = in.Varint();
}

// Most tids are a little above their pid.
uint64_t NumberOf(const Actor& actor) { return uint64_t{actor.tid - actor.pid} << 32 | actor.pid; }
Actor ActorOf(const Label& label) {
  const auto pid = static_cast<uint32_t>(label.number);
  return {label.text, pid + static_cast<uint32_t>(label.number >> 32), pid};
}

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

[[gnu::always_inline]] void PutReferences(const Hop& hop, uint8_t extras, LabelWriter& labels,
                                          WireCursor& out) {
  char* const references = out.BeginString();
  out.Varint(labels.IndexOf(hop.clock_offset, PlaceOf(hop)));
  if (extras & kHasRoute) out.Varint(labels.IndexOf(hop.route.id, hop.route.name));
  for (const Actor& actor : hop.actors) {
    out.Varint(labels.IndexOf(NumberOf(actor), actor.name));
    if (extras & kHasUnits) out.Varint(labels.IndexOf(actor.inner_pid, actor.unit));
  }
  for (const std::string_view stack : hop.stacks) out.Varint(labels.IndexOf(0, stack));
  for (const LockName& lock : hop.locks) out.Varint(labels.IndexOf(lock.address, lock.label));
  out.EndString(references);
}

[[gnu::always_inline]] void GetSegments(WireReader& in, int shift, Nanos left, Hop& hop) {
  while (!in.done()) {
    Segment& segment = hop.segments.emplace_back();
    GetSegment(in, hop, shift, segment);
    segment.duration = std::min(segment.duration, left);
    left -= segment.duration;
  }
  if (left > 0 || hop.segments.empty()) hop.segments.push_back({.duration = left});
}

[[gnu::always_inline]] void PutBody(const Hop& hop, uint8_t extras, WireCursor& out) {
  const int shift = ShiftOf(hop);
  STITCH_CHECK(hop.flags < kHasExtras);
  out.Fixed(hop.link.connection);
  out.Fixed(hop.link.position);
  out.Fixed(hop.events.checksum);
  PutStream(hop.link, out);
  char* const ranges = out.BeginString();
  for (const Call& call : hop.calls) CallRange{call.link, call.size, call.answered}.Encode(out);
  for (const Lead& lead : hop.leads) CallRange{.link = lead.link, .lead = true}.Encode(out);
  out.EndString(ranges);
  out.Fixed<uint8_t>(hop.flags | (hop.evidence == Evidence::kInferred ? kInferred : 0) |
                     (shift > 0 ? kInTicks : 0) | (extras != 0 ? kHasExtras : 0));
  out.Fixed<uint32_t>(hop.start);
  PutDuration(WrappingDifference(hop.end, hop.start), shift, out);
  out.Varint(hop.events.count);
  out.Varint(hop.request_size);
  EncodeEndpoint(hop.client, out);
  out.Varint(hop.workers);
  out.Varint(hop.actors.size());
  for (const Call& call : hop.calls) {
    out.Fixed<uint8_t>(static_cast<uint8_t>(call.evidence) | static_cast<uint8_t>(call.reason)
                                                                 << 1);
    if (call.reason != Reason::kNone) PutDuration(call.transit, 0, out);
    out.Signed(WrappingDifference(call.start, hop.start) >> shift);
    PutDuration(WrappingDifference(call.end, call.start), shift, out);
    EncodeEndpoint(call.server, out);
  }
  if (extras != 0) PutExtras(hop, extras, out);
  for (const Segment& segment : hop.segments) PutSegment(segment, hop, shift, out);
}

// The fields that follow the prefix.
struct Opening {
  [[gnu::always_inline]] Opening(WireReader& place, WireReader& in)
      : bits(in.Fixed<uint8_t>()),
        shift(bits & kInTicks ? kTickBits : 0),
        start(static_cast<Nanos>(uint64_t{place.Fixed<uint32_t>()} << 32 | in.Fixed<uint32_t>())),
        duration(GetDuration(in, shift)),
        events(in.Varint()) {}

  uint8_t flags() const { return bits % kHasExtras; }

  uint8_t bits;
  int shift;
  Nanos start;
  Nanos duration;
  uint64_t events;
};

[[gnu::always_inline]] void GetCalls(WireReader& in, WireReader ranges, int shift, Hop& hop) {
  hop.calls.clear();
  hop.leads.clear();
  while (!ranges.done()) {
    const CallRange range = CallRange::Decode(ranges);
    if (range.lead) [[unlikely]] {
      hop.leads.push_back({range.link});
      continue;
    }
    if (!hop.leads.empty()) NoSuchPart();
    Call& call = hop.calls.emplace_back();
    call.link = range.link;
    call.size = range.size;
    call.answered = range.answered;
    const auto bits = in.Fixed<uint8_t>();
    call.evidence = static_cast<Evidence>(bits & 1);
    if (bits > 1) {
      call.reason = ToReason(bits >> 1);
      call.transit = GetDuration(in, 0);
    }
    call.start = WrappingSum(hop.start, in.Signed() << shift);
    call.end = WrappingSum(call.start, GetDuration(in, shift));
    call.server = DecodeEndpoint(in);
  }
}

}  // namespace

void PackedHop::Encode(const Hop& hop, LabelWriter& labels, WireWriter& out) {
  WireCursor cursor = out.Open(kMostFixedBytes + kMostActorBytes * hop.actors.size() +
                               kMostIndexBytes * (hop.stacks.size() + hop.locks.size()) +
                               kMostCallBytes * (hop.calls.size() + hop.leads.size()) +
                               kMostSegmentBytes * hop.segments.size());
  char* const whole = cursor.BeginString();
  const uint8_t extras = ExtrasOf(hop);
  PutReferences(hop, extras, labels, cursor);
  PutBody(hop, extras, cursor);
  cursor.EndString(whole);
  out.Close(cursor);
}

uint64_t PackedHop::Fingerprint() const {
  WireReader in(bytes_);
  uint64_t hash = 0;
  for (WireReader references(in.String()); !references.done();) {
    hash = hash * 31 + labels()[references.Varint()].hash;
  }
  return Mix(hash, HashBytes(in.rest()));
}

PackedHop::Outline PackedHop::outline() const {
  WireReader in(bytes_);
  const Label& label = labels()[WireReader(in.String()).Varint()];
  const Prefix prefix = ReadPrefix(in);
  WireReader place(label.text);
  const Opening opening(place, in);
  return {prefix,
          {opening.events, prefix.checksum},
          WrappingSum(opening.start, static_cast<Nanos>(label.number)),
          opening.duration,
          opening.flags()};
}

void PackedHop::Decode(Hop& hop) const {
  Path path;
  DecodeTimes(hop, path);
  path.DecodeInto(hop);
}

void PackedHop::DecodeTimes(Hop& hop, Path& path) const {
  WireReader in(bytes_);
  WireReader references(in.String());
  const Label& label = labels()[references.Varint()];
  const Prefix prefix = ReadPrefix(in);
  WireReader place(label.text);
  const Opening opening(place, in);
  hop.link = prefix.link;
  hop.evidence = opening.bits & kInferred ? Evidence::kInferred : Evidence::kProven;
  hop.clock_offset = static_cast<Nanos>(label.number);
  hop.start = opening.start;
  hop.end = WrappingSum(hop.start, opening.duration);
  hop.events = {opening.events, prefix.checksum};
  hop.flags = opening.flags();
  hop.server = DecodeEndpoint(place);
  hop.host = place.String();
  hop.tier = place.rest();
  hop.request_size = in.Varint();
  hop.client = DecodeEndpoint(in);
  const uint64_t workers = in.Varint();
  const uint64_t actors = in.Varint();
  GetCalls(in, WireReader(prefix.calls), opening.shift, hop);
  const uint8_t extras = opening.bits & kHasExtras ? in.Fixed<uint8_t>() : 0;
  hop.status = static_cast<Status>(extras >> kStatusShift);
  hop.stream = extras & kHasStream ? in.Varint() : 0;
  hop.trace = extras & kHasTrace ? in.Fixed<TraceId>() : TraceId{};
  const uint64_t stacks = extras & kHasStacks ? in.Varint() : 0;
  hop.route = {};
  if (extras & kHasRoute) {
    const Label& route = labels()[references.Varint()];
    hop.route = {route.number, route.text};
  }
  hop.workers = 0;
  hop.stacks.clear();
  hop.actors.clear();
  hop.locks.clear();
  hop.segments.clear();
  path = {references.rest(), in.rest(), labels_, workers, actors, opening.shift, extras, stacks};
}

void PackedHop::Path::DecodeInto(Hop& hop) const {
  WireReader indexes(references);
  WireReader in(segments);
  for (uint64_t left = actors; left > 0; --left) {
    Actor& actor = hop.actors.emplace_back() = ActorOf((*labels)[indexes.Varint()]);
    if (extras & kHasUnits) {
      const Label& unit = (*labels)[indexes.Varint()];
      actor.inner_pid = static_cast<uint32_t>(unit.number);
      actor.unit = unit.text;
    }
    if (extras & kHasTasks) actor.task = in.Varint();
  }
  for (uint64_t left = stacks; left > 0; --left)
    hop.stacks.push_back((*labels)[indexes.Varint()].text);
  hop.workers = std::min(workers, actors);
  while (!indexes.done()) {
    const Label& lock = (*labels)[indexes.Varint()];
    hop.locks.emplace_back() = {lock.number, lock.text};
  }
  GetSegments(in, shift, WrappingDifference(hop.end, hop.start), hop);
}

}  // namespace stitch
