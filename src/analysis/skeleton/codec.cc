#include "analysis/skeleton/codec.h"

#include <bit>
#include <new>
#include <vector>

#include "analysis/graph/fields.h"
#include "base/core/error.h"

namespace stitch::linking {
namespace {

// With every varint at its longest.
constexpr size_t kMostHopBytes = 160;
constexpr size_t kMostCallBytes = 80;
constexpr size_t kMostSegmentBytes = 20;
// No record is so many times larger than its encoding.
constexpr size_t kMostGrowth = sizeof(Skeleton::Segment);

// Bits of a call's first byte, above its outcome.
constexpr uint8_t kAnswered = 8;
constexpr uint8_t kLead = 16;
constexpr uint8_t kHasReason = 32;
constexpr uint8_t kInferred = 64;
static_assert(kOutcomeNames.size() <= kAnswered);

// The low bits of a segment's duration.
enum Form : uint8_t { kOwn, kSeveralOwn, kNextCall, kSpelledOut, kForms };

// With its guises at the callee, or its server at the caller.
using Connection = std::array<uint64_t, 2>;

[[noreturn]] void Damaged() { throw Error("some skeletons of hops are damaged"); }

// A value is spelled out the first time, and then known by its number.
template <typename Dictionary>
[[gnu::always_inline]] void PutOnce(const auto& value, Dictionary& known, WireCursor& out) {
  const auto [entry, added] =
      known.try_emplace(std::bit_cast<typename Dictionary::key_type>(value), known.size());
  out.MixedVarint(entry->second);
  if (added) out.Fixed(value);
}

template <typename T>
[[gnu::always_inline]] const T& GetOnce(WireReader& in, std::vector<T>& known) {
  const uint64_t index = in.Varint();
  if (index < known.size()) return known[index];
  if (index > known.size()) Damaged();
  return known.emplace_back(in.Fixed<T>());
}

[[gnu::always_inline]] Nanos Bounded(uint64_t duration) {
  if (duration > kLongest) Damaged();
  return static_cast<Nanos>(duration);
}

template <typename Enum>
[[gnu::always_inline]] Enum Named(Enum value, const auto& names) {
  if (static_cast<size_t>(value) >= names.size()) Damaged();
  return value;
}

class SkeletonReader {
 public:
  explicit SkeletonReader(std::string& records) : at_(records.data()), end_(at_ + records.size()) {}

  void ReadAll(WireReader in) {
    while (!in.done()) Read(in);
    if (at_ != end_) Damaged();
    for (const Skeleton::Traits& traits : traits_) Named(traits.outcome, kOutcomeNames);
  }

 private:
  template <typename T>
  [[gnu::always_inline]] T& Append() {
    if (std::cmp_less(end_ - at_, sizeof(T))) Damaged();
    return *new (std::exchange(at_, at_ + sizeof(T))) T;
  }

  // Returns what goes with the connection.
  [[gnu::always_inline]] uint64_t ReadLink(WireReader& in, Link& link) {
    const auto [connection, other] = GetOnce(in, connections_);
    link = {connection, in.Fixed<uint32_t>(), static_cast<uint32_t>(in.Varint())};
    return other;
  }

  [[gnu::always_inline]] void Read(WireReader& in) {
    auto& hop = Append<Skeleton>();
    const uint64_t step = in.Varint();
    if (step == 0 || step > UINT32_MAX - id_) Damaged();
    hop.id = id_ += step;
    hop.traits = GetOnce(in, traits_);
    hop.guises = std::bit_cast<Guises>(ReadLink(in, hop.link));
    hop.start = start_ = WrappingSum(start_, in.Signed());
    hop.events = {in.Varint(), in.Fixed<uint64_t>()};
    hop.shape = in.Fixed<uint32_t>();
    hop.bytes = in.Varint();
    hop.trail_size = in.Varint();
    hop.waits = in.Varint();
    for (size_t left = in.Count(); left > 0; --left) ReadCall(in, hop);
    ReadSegments(in, hop);
  }

  [[gnu::always_inline]] void ReadCall(WireReader& in, Skeleton& hop) {
    auto& call = Append<Skeleton::Call>();
    const auto bits = in.Fixed<uint8_t>();
    call.server = ReadLink(in, call.link);
    call.lead = bits & kLead;
    const Nanos duration = Bounded(in.Varint());
    if (call.lead) {
      call.inferred = bits & kInferred;
      call.end = duration;
      return void(++hop.lead_count);
    }
    if (hop.lead_count > 0) Damaged();
    ++hop.call_count;
    call.answered = bits & kAnswered;
    call.outcome = Named(static_cast<Outcome>(bits % kAnswered), kOutcomeNames);
    call.size = std::min<uint64_t>(in.Varint(), INT32_MAX);
    call.start = WrappingSum(hop.start, in.Signed());
    call.end = WrappingSum(call.start, duration);
    if (!(bits & kHasReason)) return;
    call.reason = Named(in.Fixed<Reason>(), kReasonNames);
    call.transit = Bounded(in.Varint());
  }

  [[gnu::always_inline]] void ReadSegments(WireReader& in, Skeleton& hop) {
    hop.segment_count = in.Count();
    if (hop.segment_count == 0) Damaged();
    Nanos total = 0;
    uint32_t next_call = 0;
    for (uint32_t left = hop.segment_count; left > 0; --left) {
      auto& segment = Append<Skeleton::Segment>();
      const uint64_t head = in.Varint();
      segment.duration = static_cast<Nanos>(head / kForms);
      total = Bounded(total + segment.duration);
      if (head % kForms == kOwn) continue;
      if (head % kForms == kSeveralOwn) {
        segment.count = in.Fixed<uint8_t>();
      } else if (head % kForms == kNextCall) {
        segment.call = next_call++;
        segment.kind = Kind::kNetwork;
      } else {
        segment.call = in.Varint() - 1;
        segment.kind = Named(in.Fixed<Kind>(), kKindNames);
        segment.reason = Named(in.Fixed<Reason>(), kReasonNames);
        segment.lead = in.Fixed<uint8_t>();
        segment.count = in.Fixed<uint8_t>();
      }
      if (segment.call != kNone && segment.call >= hop.call_count) Damaged();
    }
    hop.end = WrappingSum(hop.start, total);
  }

  char* at_;
  char* const end_;
  std::vector<Skeleton::Traits> traits_;
  std::vector<Connection> connections_;
  uint32_t id_ = 0;
  Nanos start_ = 0;
};

[[gnu::always_inline]] void PutSegments(std::span<const Skeleton::Segment> segments,
                                        WireCursor& out) {
  out.Varint(segments.size());
  uint32_t next_call = 0;
  for (const auto& [duration, call, kind, reason, lead, count] : segments) {
    Form form = kSpelledOut;
    if (reason == Reason::kNone && lead == Skeleton::Segment::kNoLead) {
      if (call == kNone && kind == Kind::kUnknown) form = count == 1 ? kOwn : kSeveralOwn;
      if (call == next_call && kind == Kind::kNetwork) form = kNextCall;
    }
    out.Varint(duration * kForms + form);
    next_call += form == kNextCall;
    if (form == kSeveralOwn) out.Fixed(count);
    if (form != kSpelledOut) continue;
    out.Varint(call + 1);
    out.Fixed(kind);
    out.Fixed(reason);
    out.Fixed(lead);
    out.Fixed(count);
  }
}

}  // namespace

void SkeletonWriter::Add(const Skeleton& skeleton, std::span<const Skeleton::Call> ranges,
                         std::span<const Skeleton::Segment> segments) {
  WireCursor out = out_.Open(kMostHopBytes + kMostCallBytes * ranges.size() +
                             kMostSegmentBytes * segments.size());
  const auto put_link = [&](Link link, uint64_t other) {
    PutOnce(Connection{link.connection, other}, connections_, out);
    out.Fixed(link.position);
    out.Varint(link.stream);
  };
  out.Varint(skeleton.id - std::exchange(id_, skeleton.id));
  PutOnce(skeleton.traits, traits_, out);
  put_link(skeleton.link, std::bit_cast<uint64_t>(skeleton.guises));
  out.Signed(WrappingDifference(skeleton.start, std::exchange(start_, skeleton.start)));
  out.Varint(skeleton.events.count);
  out.Fixed(skeleton.events.checksum);
  out.Fixed(skeleton.shape);
  out.Varint(skeleton.bytes);
  out.Varint(skeleton.trail_size);
  out.Varint(skeleton.waits);
  out.Varint(ranges.size());
  for (const Skeleton::Call& call : ranges) {
    const bool has_reason = call.reason != Reason::kNone;
    out.Fixed<uint8_t>(static_cast<uint8_t>(call.outcome) | (call.answered ? kAnswered : 0) |
                       (call.lead ? kLead : 0) | (has_reason ? kHasReason : 0) |
                       (call.inferred ? kInferred : 0));
    put_link(call.link, call.server);
    out.Varint(WrappingDifference(call.end, call.start));
    if (call.lead) continue;
    out.Varint(call.size);
    out.Signed(WrappingDifference(call.start, skeleton.start));
    if (!has_reason) continue;
    out.Fixed(call.reason);
    out.Varint(call.transit);
  }
  PutSegments(segments, out);
  out_.Close(out);
  record_bytes_ += sizeof skeleton + ranges.size_bytes() + segments.size_bytes();
}

void SkeletonWriter::AppendTo(WireWriter& out) const {
  out.Varint(record_bytes_);
  out.String(out_.view());
}

std::string ReadSkeletons(WireReader& in) {
  const uint64_t size = in.Varint();
  const std::string_view bytes = in.String();
  if (size > kMostGrowth * bytes.size()) Damaged();
  std::string records(size, 0);
  SkeletonReader(records).ReadAll(WireReader(bytes));
  return records;
}

}  // namespace stitch::linking
