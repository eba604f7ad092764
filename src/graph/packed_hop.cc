#include "graph/packed_hop.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "graph/fields.h"

namespace stitch {
namespace {

// Bits of the body's first byte, above the hop's flags.
constexpr uint8_t kInferred = 64;
constexpr uint8_t kInTicks = 128;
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

constexpr int kTickBits = std::countr_zero(static_cast<uint64_t>(kTick));

// How many low bits all of the hop's durations can do without.
int ShiftOf(const Hop& hop) {
  Nanos bits = hop.start | hop.end;
  for (const Call& call : hop.calls) bits |= call.start | call.end;
  for (const Segment& segment : hop.segments) bits |= segment.duration;
  return (bits & (kTick - 1)) == 0 ? kTickBits : 0;
}

void PutDuration(Nanos duration, int shift, WireWriter& out) {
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

void PutSegment(const Segment& segment, const Hop& hop, int shift, WireWriter& out) {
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
[[gnu::always_inline]] void GetSegment(WireReader& in, const Hop& hop, int shift,
                                       Segment& segment) {
  const auto head = in.Fixed<uint8_t>();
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

void PutNames(const Hop& hop, WireWriter& out) {
  out.String(hop.host);
  out.String(hop.tier);
  EncodeEndpoint(hop.client, out);
  EncodeEndpoint(hop.server, out);
  out.Varint(hop.workers);
  out.Varint(hop.actors.size());
  for (int64_t pid = 0; const Actor& actor : hop.actors) {
    out.String(actor.name);
    out.Signed(actor.pid - std::exchange(pid, actor.pid));
    out.Signed(actor.tid - pid);
  }
  out.Varint(hop.locks.size());
  for (const LockName& lock : hop.locks) {
    out.Fixed(lock.address);
    out.String(lock.label);
  }
}

[[gnu::always_inline]] void GetNames(WireReader& in, Hop& hop) {
  hop.host = in.String();
  hop.tier = in.String();
  hop.client = DecodeEndpoint(in);
  hop.server = DecodeEndpoint(in);
  const uint64_t workers = in.Varint();
  hop.actors.resize(in.Count());
  hop.workers = std::min<uint64_t>(workers, hop.actors.size());
  for (uint32_t pid = 0; Actor & actor : hop.actors) {
    actor.name = in.String();
    actor.pid = pid += static_cast<uint32_t>(in.Signed());
    actor.tid = pid + static_cast<uint32_t>(in.Signed());
  }
  hop.locks.resize(in.Count());
  for (LockName& lock : hop.locks) lock = {in.Fixed<uint64_t>(), in.String()};
}

[[gnu::always_inline]] void GetSegments(WireReader& in, int shift, Nanos left, Hop& hop) {
  hop.segments.clear();
  while (!in.done()) {
    Segment& segment = hop.segments.emplace_back();
    GetSegment(in, hop, shift, segment);
    segment.duration = std::min(segment.duration, left);
    left -= segment.duration;
  }
  if (left > 0 || hop.segments.empty()) hop.segments.push_back({.duration = left});
}

void PutBody(const Hop& hop, WireWriter& out) {
  const int shift = ShiftOf(hop);
  STITCH_CHECK(hop.flags < kInferred);
  out.Fixed<uint8_t>(hop.flags | (hop.evidence == Evidence::kInferred ? kInferred : 0) |
                     (shift > 0 ? kInTicks : 0));
  out.Fixed(hop.clock_offset);
  out.Fixed(hop.start);
  PutDuration(WrappingDifference(hop.end, hop.start), shift, out);
  out.Varint(hop.events.count);
  out.Varint(hop.request_size);
  PutNames(hop, out);
  for (const Call& call : hop.calls) {
    out.Fixed(call.evidence);
    out.Signed(WrappingDifference(call.start, hop.start) >> shift);
    PutDuration(WrappingDifference(call.end, call.start), shift, out);
    EncodeEndpoint(call.server, out);
  }
  for (const Segment& segment : hop.segments) PutSegment(segment, hop, shift, out);
}

struct Opening {
  [[gnu::always_inline]] explicit Opening(WireReader& in)
      : bits(in.Fixed<uint8_t>()),
        shift(bits & kInTicks ? kTickBits : 0),
        clock_offset(in.Fixed<Nanos>()),
        start(in.Fixed<Nanos>()),
        duration(GetDuration(in, shift)),
        events(in.Varint()) {}

  uint8_t flags() const { return bits % kInferred; }

  uint8_t bits;
  int shift;
  Nanos clock_offset;
  Nanos start;
  Nanos duration;
  uint64_t events;
};

}  // namespace

void CallRange::Encode(WireWriter& out) const {
  out.Fixed(link.connection);
  out.Fixed(link.position);
  out.Fixed<uint32_t>(std::min<uint32_t>(size, INT32_MAX) << 1 | (answered ? 1 : 0));
}

void PackedHop::Encode(const Hop& hop, WireWriter& out) {
  thread_local WireWriter body;
  body.Clear();
  PutBody(hop, body);
  const size_t rest = hop.calls.size() * CallRange::kPackedBytes + body.size();
  const bool is_long = hop.calls.size() > UINT8_MAX || kShortPrefix + rest > UINT16_MAX;
  out.Fixed(hop.link.connection);
  out.Fixed(hop.link.position);
  out.Fixed(hop.events.checksum);
  out.Fixed<uint8_t>(is_long ? 0 : hop.calls.size());
  out.Fixed<uint16_t>(is_long ? 0 : kShortPrefix + rest);
  if (is_long) {
    out.Fixed<uint32_t>(hop.calls.size());
    out.Fixed<uint32_t>(kLongPrefix + rest);
  }
  for (const Call& call : hop.calls) CallRange{call.link, call.size, call.answered}.Encode(out);
  out.Raw(body.view());
}

PackedHop::Outline PackedHop::outline() const {
  WireReader in(body());
  const Opening opening(in);
  return {{opening.events, checksum()},
          WrappingSum(opening.start, opening.clock_offset),
          opening.duration,
          opening.flags()};
}

void PackedHop::Decode(Hop& hop) const {
  WireReader in(body());
  const Opening opening(in);
  hop.link = link();
  hop.evidence = opening.bits & kInferred ? Evidence::kInferred : Evidence::kProven;
  hop.clock_offset = opening.clock_offset;
  hop.start = opening.start;
  hop.end = WrappingSum(hop.start, opening.duration);
  hop.events = {opening.events, checksum()};
  hop.flags = opening.flags();
  hop.request_size = in.Varint();
  GetNames(in, hop);
  hop.calls.resize(calls());
  for (uint32_t index = 0; Call & decoded : hop.calls) {
    const CallRange range = call(index++);
    decoded.link = range.link;
    decoded.size = range.size;
    decoded.answered = range.answered;
    decoded.evidence = in.Fixed<uint8_t>() != 0 ? Evidence::kInferred : Evidence::kProven;
    decoded.start = WrappingSum(hop.start, in.Signed() << opening.shift);
    decoded.end = WrappingSum(decoded.start, GetDuration(in, opening.shift));
    decoded.server = DecodeEndpoint(in);
  }
  GetSegments(in, opening.shift, opening.duration, hop);
}

void PackedHop::Damaged() { throw Error("a hop is shorter than its list of calls"); }

}  // namespace stitch
