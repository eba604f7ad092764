#include "graph/packed_hop.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "graph/fields.h"

namespace stitch {
namespace {

// Bits of the body's first byte.
constexpr uint8_t kInferred = 1;
constexpr uint8_t kInTicks = 2;
// Bits of a segment's first byte, above its kind.
constexpr uint8_t kHasCall = 16;
constexpr uint8_t kHasLock = 32;
constexpr uint8_t kHasHolder = 64;
constexpr uint8_t kHasSyscall = 128;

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
Nanos GetDuration(WireReader& in, int shift) {
  return static_cast<Nanos>(std::min<uint64_t>(in.Varint() << shift, kLongest));
}

// kNone is written as 0.
void PutIndex(uint32_t index, size_t count, WireWriter& out) {
  STITCH_CHECK(index == kNone || index < count);
  out.Varint(static_cast<uint32_t>(index + 1));
}
uint32_t GetIndex(WireReader& in, size_t count) {
  const uint64_t value = in.Varint();
  if (value > count) throw Error("a hop refers to a part that it does not have");
  return static_cast<uint32_t>(value) - 1;
}

Kind ToKind(uint8_t value) {
  if (value >= kKindNames.size()) throw Error("a hop has time of unknown kind {}", value);
  return static_cast<Kind>(value);
}

void PutSegment(const Segment& segment, const Hop& hop, int shift, WireWriter& out) {
  const bool holder = segment.holder != kNone || segment.doing != Kind::kUnknown;
  const uint8_t head = static_cast<uint8_t>(segment.kind) | (segment.call != kNone ? kHasCall : 0) |
                       (segment.lock != kNone ? kHasLock : 0) | (holder ? kHasHolder : 0) |
                       (segment.syscall != Segment::kNoSyscall ? kHasSyscall : 0);
  out.Fixed(head);
  PutIndex(segment.actor, hop.actors.size(), out);
  PutDuration(segment.duration, shift, out);
  if (head & kHasCall) PutIndex(segment.call, hop.calls.size(), out);
  if (head & kHasLock) PutIndex(segment.lock, hop.locks.size(), out);
  if (head & kHasHolder) {
    PutIndex(segment.holder, hop.actors.size(), out);
    out.Fixed(segment.doing);
  }
  if (head & kHasSyscall) out.Fixed(segment.syscall);
}

// These three are inlined so that the reader stays in registers.
[[gnu::always_inline]] Segment GetSegment(WireReader& in, const Hop& hop, int shift) {
  const auto head = in.Fixed<uint8_t>();
  Segment segment;
  segment.kind = ToKind(head % kHasCall);
  segment.actor = GetIndex(in, hop.actors.size());
  segment.duration = GetDuration(in, shift);
  if (head & kHasCall) segment.call = GetIndex(in, hop.calls.size());
  if (head & kHasLock) segment.lock = GetIndex(in, hop.locks.size());
  if (head & kHasHolder) {
    segment.holder = GetIndex(in, hop.actors.size());
    segment.doing = ToKind(in.Fixed<uint8_t>());
  }
  if (head & kHasSyscall) segment.syscall = in.Fixed<uint16_t>();
  return segment;
}

void PutNames(const Hop& hop, WireWriter& out) {
  out.String(hop.host);
  out.String(hop.tier);
  EncodeEndpoint(hop.client, out);
  EncodeEndpoint(hop.server, out);
  out.Varint(hop.workers);
  out.Varint(hop.actors.size());
  for (const Actor& actor : hop.actors) {
    out.String(actor.name);
    out.Fixed(actor.tid);
    out.Fixed(actor.pid);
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
  for (Actor& actor : hop.actors) actor = {in.String(), in.Fixed<uint32_t>(), in.Fixed<uint32_t>()};
  hop.locks.resize(in.Count());
  for (LockName& lock : hop.locks) lock = {in.Fixed<uint64_t>(), in.String()};
}

[[gnu::always_inline]] void GetSegments(WireReader& in, int shift, Nanos left, Hop& hop) {
  hop.segments.resize(in.Count());
  for (Segment& segment : hop.segments) {
    segment = GetSegment(in, hop, shift);
    segment.duration = std::min(segment.duration, left);
    left -= segment.duration;
  }
  if (left > 0 || hop.segments.empty()) hop.segments.push_back({.duration = left});
}

struct Opening {
  explicit Opening(WireReader& in)
      : bits(in.Fixed<uint8_t>()),
        shift(bits & kInTicks ? kTickBits : 0),
        clock_offset(in.Fixed<Nanos>()),
        start(in.Fixed<Nanos>()),
        duration(GetDuration(in, shift)),
        events(in.Varint()) {}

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
  const size_t begin = out.size();
  out.Fixed<uint32_t>(0);
  out.Fixed<uint32_t>(hop.calls.size());
  out.Fixed(hop.link.connection);
  out.Fixed(hop.link.position);
  out.Fixed(hop.events.checksum);
  for (const Call& call : hop.calls) CallRange{call.link, call.size, call.answered}.Encode(out);

  const int shift = ShiftOf(hop);
  out.Fixed<uint8_t>((hop.evidence == Evidence::kInferred ? kInferred : 0) |
                     (shift > 0 ? kInTicks : 0));
  out.Fixed(hop.clock_offset);
  out.Fixed(hop.start);
  PutDuration(WrappingDifference(hop.end, hop.start), shift, out);
  out.Varint(hop.events.count);
  out.Fixed(hop.flags);
  out.Varint(hop.request_size);
  PutNames(hop, out);
  for (const Call& call : hop.calls) {
    out.Fixed(call.evidence);
    out.Signed(WrappingDifference(call.start, hop.start) >> shift);
    PutDuration(WrappingDifference(call.end, call.start), shift, out);
    EncodeEndpoint(call.server, out);
  }
  out.Varint(hop.segments.size());
  for (const Segment& segment : hop.segments) PutSegment(segment, hop, shift, out);
  out.Patch<uint32_t>(begin, out.size() - begin);
}

PackedHop::Outline PackedHop::outline() const {
  WireReader in(body());
  const Opening opening(in);
  return {{opening.events, checksum()},
          WrappingSum(opening.start, opening.clock_offset),
          opening.duration,
          in.Fixed<uint8_t>()};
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
  hop.flags = in.Fixed<uint8_t>();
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
