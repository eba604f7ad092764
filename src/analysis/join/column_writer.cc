// This follows the layout in docs/formats/hops.md, but relies on it only to compress well: bytes
// that are laid out otherwise are either stored whole or come back as they were.
#include <array>
#include <vector>

#include "analysis/explain/hash_index.h"
#include "analysis/graph/hop_layout.h"
#include "analysis/join/column_layout.h"
#include "analysis/join/columns.h"
#include "base/core/compress.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

using namespace column_layout;
using namespace hop_layout;

// A smaller column gains a few bytes at most, and setting the coder up takes microseconds.
constexpr size_t kLeastCompressedBytes = 48;
constexpr size_t kLeastCodedBytes = 256;
constexpr int kLevel = 1;  // Only shapes that are new, and texts, are searched for repeats.

// An IPv4 endpoint's bytes, or a hash of another's.
using End = uint64_t;

// Most fields have a few bytes, and both they and the columns are followed by spare ones.
[[gnu::always_inline]] void Copy(std::string_view padded, WireCursor& out) {
  constexpr size_t kAtOnce = 32;
  if (padded.size() > kAtOnce) [[unlikely]]
    return out.Raw(padded);
  std::memcpy(out.at(), padded.data(), kAtOnce);
  out = WireCursor(out.at() + padded.size());
}

[[gnu::always_inline]] void PutString(std::string_view padded, WireCursor& size, WireCursor& out) {
  size.Varint(padded.size());
  Copy(padded, out);
}

[[gnu::always_inline]] void SkipRemark(uint8_t remark, HopReader& in) {
  if (remark & kHasReason) in.Fixed<uint8_t>();
  if (remark & kHasStack) in.Small();
  if (remark & kHasHolderStack) in.Small();
  if (!(remark & kIsChained)) return;
  in.Small();
  if (in.Small() == 0) return;
  in.Fixed<uint8_t>();
  in.Varint();
  in.EndpointBytes();
}

[[gnu::always_inline]] uint8_t SkipEnding(HopReader& in) {
  const auto bits = in.Fixed<uint8_t>();
  if (bits & kHasCode) in.Varint();
  return bits;
}

[[gnu::always_inline]] void SkipExtras(HopReader& in, uint64_t actors) {
  auto extras = in.Fixed<uint8_t>();
  if (extras == kRareFieldsFollow) [[unlikely]] {
    const uint8_t rare = SkipEnding(in);
    if (rare & kWasQueued) {
      in.Varint();
      if (in.Varint() % 2 == 1) in.EndpointBytes();
    }
    const uint64_t marks = rare & kHasDoubts ? in.Varint() : 0;
    if (marks & kWasNotListening) in.Varint();
    if (marks & kHasQueueNotes) in.Raw(in.Varint());
    if (marks & kHasAsker) in.Raw(in.Varint());
    if (rare & kHasParentSpan) in.Fixed<uint64_t>();
    extras = in.Fixed<uint8_t>();
  }
  if (extras & kHasStream) in.Varint();
  if (extras & kHasTrace) in.Fixed<TraceId>();
  if (extras & kHasStacks) in.Small();
  for (; extras & kHasTasks && actors > 0 && !in.overrun(); --actors) in.Varint();
}

}  // namespace

class ColumnWriter::Encoder {
 public:
  explicit Encoder(bool all_labels) : all_labels_(all_labels) {}

  void Add(const PackedHop& hop, Role role, uint32_t source) {
    if (role == Role::kRoot) {
      unpaired_.Clear();
      pooled_at_ = 0;
      pooling_ = true;
    }
    // No field grows by more than this.
    const size_t most = 96 + 4 * hop.bytes().size();
    if (room_ < most) MakeRoom(most);
    room_ -= most;
    if (source >= numbers_.size() || numbers_[source] == kNone) AddBundle(hop, source);
    const uint32_t number = numbers_[source];
    Bundle& bundle = bundles_[number];
    if (!all_labels_) MarkLabels(hop, bundle);
    Put(number, kBundles);
    char* const shape = out_[kShapes].at();
    if (!PutFields(hop.padded(), role, bundle.clock)) [[unlikely]] {
      out_[kShapes].Fixed<uint8_t>(static_cast<uint8_t>(role) + kWhole);
      out_[kShapes].Varint(hop.bytes().size());
      out_[kTexts].Raw(hop.bytes());
    }
    // A shape that has been written before is taken back.
    const auto [known, added] =
        shapes_.Find(HashBytes({shape, out_[kShapes].at()}), shape_count_ + 1);
    shape_count_ += added;
    Put(added ? 0 : known, kShapeNumbers);
    out_[kShapes] = WireCursor(added ? out_[kShapes].at() : shape);
  }

  void KeepChecksumsApart() { pooling_ = false; }

  void Finish(WireWriter& out) {
    CloseColumns();
    const size_t labels_from = columns_[kTexts].size();
    WireWriter labels;
    for (const Bundle& bundle : bundles_) {
      labels.Clear();
      if (!all_labels_) bundle.labels->Encode(bundle.used, labels);
      columns_[kTexts].String(all_labels_ ? bundle.labels->bytes() : labels.view());
    }
    for (size_t index = 0; index < kColumns; ++index) {
      const std::string_view plain = columns_[index].view();
      std::string packed;
      if (index != kNoise && index != kLowTimes &&
          plain.size() >= (index <= kTexts ? kLeastCompressedBytes : kLeastCodedBytes)) {
        packed = index <= kTexts ? Compress(plain, kLevel) : CompressNoise(plain);
      }
      const bool gains = !packed.empty() && packed.size() < plain.size();
      out.Varint(2 * (gains ? packed : plain).size() + (gains ? 1 : 0));
      out.Raw(gains ? packed : plain);
    }
    if (bundles_.size() >= kManyBundles) out.Varint(labels_from);
  }

 private:
  struct Bundle {
    const Labels* labels = nullptr;
    std::string used;
    Clock clock;
  };
  // A call or a lead. Its times are in the hop's unit, from the hop's start.
  struct Range {
    Link link;
    uint64_t bits = 0;
    std::string_view remark;  // All before its times. Empty for a lead.
    const char* server = nullptr;
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t wait_start = 0;  // Of the segments that await it.
    uint64_t wait_end = 0;
  };
  struct Segments {
    uint64_t count = 0;
    uint64_t end = 0;
  };

  void AddBundle(const PackedHop& hop, uint32_t source) {
    const Labels& labels = hop.labels();
    const auto offset = static_cast<uint32_t>(labels[WireReader(hop.references()).Varint()].number);
    out_[kNoise].Fixed(offset);
    if (source >= numbers_.size()) numbers_.resize(2 * source + 1, kNone);
    numbers_[source] = bundles_.size();
    bundles_.push_back(
        {&labels, std::string(all_labels_ ? 0 : labels.bitmap_bytes(), 0), {offset}});
  }

  static void MarkLabels(const PackedHop& hop, Bundle& bundle) {
    for (WireReader in(hop.references()); !in.done();) {
      const uint64_t index = in.Varint();
      if (index / 8 >= bundle.used.size()) throw Error("a hop's label is past the last one");
      bundle.used[index / 8] |= static_cast<char>(1 << index % 8);
    }
  }

  void CloseColumns() {
    for (size_t index = 0; index < kColumns; ++index) {
      if (out_[index].at() != nullptr) columns_[index].Close(out_[index]);
    }
  }

  // Every column gets room for so many bytes. Mostly they all have it.
  [[gnu::noinline]] void MakeRoom(size_t bytes) {
    CloseColumns();
    room_ = bytes + std::min<size_t>(4 * columns_[kNoise].size(), 16 << 10);
    for (size_t index = 0; index < kColumns; ++index) out_[index] = columns_[index].Open(room_);
  }

  // False, with nothing written, if the fields would not give the same bytes back.
  [[gnu::always_inline]] bool PutFields(std::string_view hop, Role role, Clock& clock) {
    HopReader in(hop);
    WireCursor shapes = out_[kShapes];
    WireCursor references = out_[kReferences];
    WireCursor counts = out_[kCounts];
    char* const kind = shapes.at();
    shapes.Fixed(role);
    PutString(in.Raw(in.Small()), shapes, references);
    const Link link = {in.Fixed<uint64_t>(), in.Fixed<uint32_t>()};
    const auto checksum = in.Fixed<uint64_t>();
    const std::string_view stream =
        in.Raw(in.Peek<uint8_t>() == sizeof link.stream ? 1 + sizeof link.stream : 0);
    const std::string_view listed = in.Raw(in.Small());
    const auto bits = in.Fixed<uint8_t>();
    const auto start = in.Fixed<uint32_t>();
    const uint64_t duration = in.Varint();
    const uint64_t events = in.Varint();
    const uint64_t request_size = in.Varint();
    const char* const client = in.EndpointBytes().data();
    const char* begin = in.at();
    in.Small();
    const uint64_t actors = in.Small();
    if (in.overrun()) return false;
    shapes.Fixed(bits);
    PutString(stream, shapes, counts);
    PutString(in.Since(begin), shapes, shapes);
    if (!ReadRanges(HopReader(listed), in)) return false;
    begin = in.at();
    if (bits & kHasExtras) SkipExtras(in, actors);
    if (in.overrun()) return false;
    const std::string_view extras = in.Since(begin);
    shapes.Varint(extras.size());
    if (extras.size() <= 1) Copy(extras, shapes);
    WireCursor low = out_[kLowTimes];
    WireCursor high = out_[kHighTimes];
    char* const kinds = shapes.BeginString();
    const Segments segments = PutSegments(in, shapes, low, high);
    const int shift = bits & kInTicks ? kTickBits : 0;
    if (in.overrun() || in.odd() || start >> shift << shift != start) return false;

    shapes.EndString(kinds);
    shapes.Varint(segments.count);
    shapes.Signed(static_cast<int64_t>(duration - segments.end));
    shapes.Varint(ranges_.size());
    shapes.Varint(request_size >> 32);
    counts.Varint(events);
    if (extras.size() > 1) Copy(extras, out_[kTexts]);
    out_[kReferences] = references;
    out_[kCounts] = counts;
    out_[kLowTimes] = low;
    out_[kHighTimes] = high;
    if (PutChecksum(checksum, role)) *kind += kShortChecksum;
    const uint32_t call_start = PutLink(link, request_size, 0, 0, client, shapes);
    const uint32_t cause = (call_start != 0 ? call_start : root_start_) - clock.offset;
    const uint32_t near = clock.Expected(role, cause) >> shift << shift;
    PutSigned(static_cast<int32_t>(start - near) >> shift, kSteps);
    clock.Set(role, start, cause);
    const uint32_t began = start + clock.offset;
    root_start_ = role == Role::kRoot ? began : root_start_;
    uint64_t previous = 0;
    for (Range& range : ranges_) {
      if (range.wait_end == 0) {
        range.wait_start = previous;
        range.wait_end = range.start;
      }
      previous = range.start;
      PutRange(range, began + (range.start << shift), shapes);
    }
    out_[kShapes] = shapes;
    return true;
  }

  // Returns whether it is short.
  [[gnu::always_inline]] bool PutChecksum(uint64_t checksum, Role role) {
    const auto low = static_cast<StoredChecksum>(checksum);
    const bool pools = role == Role::kCallee && pooling_;
    if (pools && pooled_at_ != 0) {
      columns_[kNoise].Patch(pooled_at_, pool_ += checksum - low);
    } else if (checksum != low) {
      if (pools) pooled_at_ = out_[kNoise].at() - columns_[kNoise].view().begin();
      pool_ = pools ? checksum : pool_;
      out_[kNoise].Fixed(checksum);
      return false;
    }
    out_[kNoise].Fixed(low);
    return true;
  }

  [[gnu::always_inline]] bool ReadRanges(HopReader listed, HopReader& in) {
    ranges_.clear();
    while (listed.more() && !in.overrun()) {
      Range& range = ranges_.emplace_back();
      range.link = {listed.Fixed<uint64_t>(), listed.Fixed<uint32_t>()};
      range.bits = listed.Varint();
      if (range.bits >> 32 & 1) continue;
      const char* const begin = in.at();
      const auto head = in.Fixed<uint8_t>();
      if (head % kCallSaysMore > 1) in.Varint();
      if (head & kCallSaysMore) SkipEnding(in);
      range.remark = in.Since(begin);
      range.start = Unzigzag(in.Varint());
      range.end = range.start + in.Varint();
      range.server = in.EndpointBytes().data();
    }
    return !listed.overrun() && !listed.odd() && !in.overrun();
  }

  [[gnu::always_inline]] Segments PutSegments(HopReader& in, WireCursor& kinds, WireCursor& low,
                                              WireCursor& high) {
    Segments all;
    for (; in.more(); ++all.count) {
      const char* begin = in.at();
      auto head = in.Fixed<uint8_t>();
      if (head % kHasDetails == kRemark || head >> kActorShift == kActorFollows) [[unlikely]] {
        if (head % kHasDetails == kRemark) {
          SkipRemark(head, in);
          head = in.Fixed<uint8_t>();
        }
        if (head >> kActorShift == kActorFollows) in.Small();
        if (in.overrun()) break;
        Copy(in.Since(begin), kinds);
      } else {
        kinds.Fixed(head);
      }
      low.Fixed(in.Peek<uint8_t>());
      begin = in.at();
      const uint64_t start = std::exchange(all.end, all.end + in.Varint());
      std::memcpy(high.at(), begin + 1, 16);
      high = WireCursor(high.at() + (in.at() - begin - 1));
      if (!(head & kHasDetails)) continue;
      begin = in.at();
      const auto details = in.Fixed<uint8_t>();
      if (const uint64_t call = details & kHasCall ? in.Small() : 0; call - 1 < ranges_.size()) {
        Range& range = ranges_[call - 1];
        if (range.wait_end == 0) range.wait_start = start;
        range.wait_end = all.end;
      }
      if (details & kHasLock) in.Small();
      if (details & kHasHolder) in.Small();
      if (details & kHasSyscall) in.Varint();
      Copy(in.Since(begin), kinds);
    }
    return all;
  }

  [[gnu::always_inline]] void PutRange(const Range& range, uint32_t start, WireCursor& shapes) {
    shapes.Varint(range.bits >> 32 << 1 | (range.bits & 1));
    PutLink(range.link, static_cast<uint32_t>(range.bits) >> 1, start, 1, range.server, shapes);
    if (range.remark.empty()) return;
    shapes.Varint(range.remark.size());
    range.remark.size() > kShortCallHead ? Copy(range.remark, out_[kTexts])
                                         : Copy(range.remark, shapes);
    PutSigned(static_cast<int64_t>(range.start - range.wait_start), kCallTimes);
    PutSigned(static_cast<int64_t>(range.end - range.wait_end), kCallTimes);
  }

  // With the endpoint of one `side`, unless that is null. Returns the start of the link's other
  // half, or 0.
  [[gnu::always_inline]] uint32_t PutLink(Link link, uint32_t size, uint32_t start, int side,
                                          const char* endpoint, WireCursor& shapes) {
    size_t index = 0;
    while (index < unpaired_.size() &&
           (unpaired_[index].position != link.position || unpaired_[index].key != link.connection))
      ++index;
    uint8_t kind = kNewConnection;
    Half other;
    if (index < unpaired_.size()) {
      kind = kPaired + index;
      other = unpaired_.Take(index);
      shapes.Signed(static_cast<int32_t>(size - other.size));
    } else {
      const auto [number, added] =
          connection_numbers_.Find(Mix(link.connection), connections_.size());
      if (added || connections_[number].key != link.connection) {
        number = connections_.size();
        connections_.emplace_back().key = link.connection;
        out_[kNoise].Fixed(link.connection);
        Put(link.position, kSteps);
        Put(size, kCounts);
      } else {
        const Connection<End>& known = connections_[number];
        kind = kKnownConnection + (link.position != known.position ? kMoved : 0) +
               (size != known.size ? kResized : 0);
        Put(number, kSteps);
        if (kind & kMoved) PutSigned(static_cast<int32_t>(link.position - known.position), kSteps);
        if (kind & kResized) PutSigned(static_cast<int32_t>(size - known.size), kCounts);
      }
      other.connection = number;
      connections_[number].position = link.position + size;
      connections_[number].size = size;
      unpaired_.Add({link.connection, link.position, size, number, start});
    }
    if (endpoint != nullptr) {
      const std::string_view bytes = HopReader({endpoint, endpoint}).EndpointBytes();
      const End end =
          *endpoint == 4 ? HopReader(bytes).Peek<uint64_t>() << 8 : HashBytes(bytes) | 1;
      if (std::exchange(connections_[other.connection].ends[side], end) != end) {
        kind += kNewEnd;
        Copy(bytes, out_[kTexts]);
      }
    }
    out_[kLinks].Fixed(kind);
    return other.start;
  }

  [[gnu::always_inline]] void Put(uint64_t value, Column column) {
    WireCursor out = out_[column];
    out.MixedVarint(value);
    out_[column] = out;
  }
  [[gnu::always_inline]] void PutSigned(int64_t value, Column column) {
    Put(Zigzag(value), column);
  }

  const bool all_labels_;
  std::array<WireCursor, kColumns> out_;
  size_t room_ = 0;
  std::vector<Range> ranges_;
  std::vector<uint32_t> numbers_;  // In `bundles_`, by the caller's number.
  std::vector<Bundle> bundles_;
  std::array<WireWriter, kColumns> columns_;
  HashIndex<> shapes_{64};  // Their numbers, from 1.
  uint32_t shape_count_ = 0;
  HashIndex<> connection_numbers_{64};
  std::vector<Connection<End>> connections_;
  uint32_t root_start_ = 0;  // In cluster time.
  bool pooling_ = false;
  size_t pooled_at_ = 0;  // Where in kNoise the request's callees keep their high bits, or 0.
  uint64_t pool_ = 0;     // What stands there.
  Unpaired unpaired_;
};

ColumnWriter::ColumnWriter(bool all_labels) : encoder_(std::make_unique<Encoder>(all_labels)) {}
ColumnWriter::~ColumnWriter() = default;
void ColumnWriter::Add(const PackedHop& hop, Role role, uint32_t bundle) {
  encoder_->Add(hop, role, bundle);
}
void ColumnWriter::KeepChecksumsApart() { encoder_->KeepChecksumsApart(); }
void ColumnWriter::Finish(WireWriter& out) { encoder_->Finish(out); }

}  // namespace stitch::join
