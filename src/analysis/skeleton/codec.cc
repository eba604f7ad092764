#include "analysis/skeleton/codec.h"

#include <new>
#include <vector>

#include "analysis/graph/fields.h"
#include "base/core/error.h"

namespace stitch::linking {
namespace {

constexpr size_t kMostHopBytes = 128;  // Without its ranges, and with every varint at its longest.
constexpr size_t kLeastHopBytes = 16;
constexpr size_t kLeastRangeBytes = 13;
constexpr uint32_t kMostRanges = (1 << 24) - 1;

// A skeleton's first varint has its bits, then this one, and then the ids that it skips.
constexpr uint8_t kHasStream = 16;
constexpr int kStepShift = 5;

[[noreturn]] void Damaged() { throw Error("some skeletons of hops are damaged"); }

class SkeletonReader {
 public:
  SkeletonReader(std::string& records, bool has_networks)
      : at_(records.data()), end_(at_ + records.size()), has_networks_(has_networks) {}

  // Returns the end of the records.
  const char* ReadAll(WireReader in, bool trails) {
    while (!in.done()) Read(in, trails);
    return at_;
  }

 private:
  template <typename T>
  [[gnu::always_inline]] T& Append() {
    if (std::cmp_less(end_ - at_, sizeof(T))) Damaged();
    return *new (std::exchange(at_, at_ + sizeof(T))) T;
  }

  [[gnu::always_inline]] void Read(WireReader& in, bool trail) {
    auto& hop = Append<Skeleton>();
    const uint64_t head = in.Varint();
    if (head >> kStepShift >= UINT32_MAX - id_ || trail != ((head & Skeleton::kTrail) != 0))
      Damaged();
    hop.id = id_ += 1 + (head >> kStepShift);
    hop.bits = head % kHasStream;
    hop.link = {in.Fixed<uint64_t>(), in.Fixed<uint32_t>()};
    if (head & kHasStream) hop.link.stream = in.Varint();
    hop.bytes = in.Varint();
    if (trail) {
      hop.trail = {in.Fixed<uint64_t>(), static_cast<uint32_t>(in.Varint())};
    } else {
      hop.events = {in.Varint(), in.Fixed<uint64_t>()};
      hop.start = start_ = WrappingSum(start_, in.Signed());
      const uint64_t known = in.Varint();
      if (known > guises_.size()) Damaged();
      if (known == guises_.size()) {
        guises_.push_back(
            {in.Fixed<Guise>(), in.Fixed<Guise>(), has_networks_ ? in.Fixed<Guise>() : 0});
      }
      hop.guises = guises_[known];
    }
    for (WireReader ranges(in.String()); !ranges.done(); ++hop.range_count) {
      if (hop.range_count == kMostRanges) Damaged();
      Append<CallRange>() = CallRange::Decode(ranges);
    }
  }

  char* at_;
  char* const end_;
  const bool has_networks_;
  std::vector<Guises> guises_;
  uint32_t id_ = 0;
  Nanos start_ = 0;
};

}  // namespace

void SkeletonWriter::Add(const Skeleton& skeleton, std::string_view ranges) {
  WireCursor out = out_.Open(kMostHopBytes + ranges.size());
  const Link link = skeleton.link;
  const uint64_t skipped = skeleton.id - std::exchange(id_, skeleton.id) - 1;
  out.Varint(skipped << kStepShift | (link.stream != 0 ? kHasStream : 0) | skeleton.bits);
  out.Fixed(link.connection);
  out.Fixed(link.position);
  if (link.stream != 0) out.Varint(link.stream);
  out.MixedVarint(skeleton.bytes);
  if (skeleton.bits & Skeleton::kTrail) {
    out.Fixed(skeleton.trail.precedence);
    out.Varint(skeleton.trail.size);
  } else {
    out.MixedVarint(skeleton.events.count);
    out.Fixed(skeleton.events.checksum);
    out.Signed(WrappingDifference(skeleton.start, std::exchange(start_, skeleton.start)));
    const auto [exact, address, network] = skeleton.guises;
    const auto [number, added] =
        guises_.Find(Mix(uint64_t{exact} << 32 | address) + network, guises_count_);
    out.Varint(number);
    if (added) out.Fixed(skeleton.guises);
    guises_count_ += added;
  }
  out.Varint(ranges.size());
  out.Raw(ranges);
  out_.Close(out);
  ++count_;
  range_count_ += ranges.size() / kLeastRangeBytes;
}

void SkeletonWriter::Add(const Skeleton& skeleton) {
  ranges_.Clear();
  for (const CallRange& range : skeleton.ranges()) range.Encode(ranges_);
  Add(skeleton, ranges_.view());
}

void SkeletonWriter::AppendTo(WireWriter& out) const {
  out.Varint(count_);
  out.Varint(range_count_);
  out.String(out_.view());
}

std::string ReadSkeletons(WireReader& in, bool trails, bool has_networks) {
  const uint64_t count = in.Varint();
  const uint64_t ranges = in.Varint();
  const std::string_view bytes = in.String();
  if (count > bytes.size() / kLeastHopBytes || ranges > bytes.size() / kLeastRangeBytes) Damaged();
  std::string records(count * sizeof(Skeleton) + ranges * sizeof(CallRange), 0);
  records.resize(SkeletonReader(records, has_networks).ReadAll(WireReader(bytes), trails) -
                 records.data());
  return records;
}

}  // namespace stitch::linking
