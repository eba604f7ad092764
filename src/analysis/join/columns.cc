#include "analysis/join/columns.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "analysis/join/hop_fields.h"
#include "base/core/compress.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

enum Column : uint8_t {
  // These repeat in runs.
  kShapes,  // Each hop's flags, counts and kinds of segments.
  kTexts,   // Labels, endpoints and extras, and hops that are stored whole.
  // In these some bytes are more common than others.
  kBundles,
  kReferences,
  kLinks,
  kCounts,
  kCallTimes,
  kLowTimes,  // The first byte of each duration, and the others.
  kHighTimes,
  kSteps,  // From one position or start to the next.
  // And these are random.
  kNoise,
  kColumns,
};
constexpr size_t kLeastCompressedBytes = 48;
constexpr size_t kMostColumnBytes = size_t{1} << 30;

// A hop's first byte of kShapes is its role, plus this if it is stored whole.
constexpr uint8_t kWhole = 4;
// A link is on a new connection, or a known one, or else is kPaired plus its index among the links
// that its request has had once.
constexpr uint8_t kNewConnection = 0;
constexpr uint8_t kKnownConnection = 1;
constexpr uint8_t kPaired = 2;
constexpr size_t kMostUnpaired = 64;

[[noreturn]] void Damaged() { throw Error("some stored requests are damaged"); }

// What both the writer and the reader expect of the next hop, from those before it.
struct Expectations {
  struct Connection {
    uint64_t key = 0;
    uint32_t position = 0;
    uint32_t size = 0;
    std::array<std::string_view, 2> ends;  // The client's and the server's endpoint.
  };
  // A call and its callee have the same link, and mostly the same size.
  struct Unpaired {
    Link link;
    uint32_t size = 0;
  };
  static constexpr int kSlotBits = 12;

  static size_t SlotOf(uint64_t connection) { return Mix(connection) >> (64 - kSlotBits); }
  // The table is large, and a quiet cluster stores only a few hops at a time.
  Connection& At(size_t slot) {
    if (places[slot] == 0) {
      connections.emplace_back();
      places[slot] = connections.size();
    }
    return connections[places[slot] - 1];
  }
  void Remember(Link link, uint32_t size) {
    if (unpaired.size() < kMostUnpaired) unpaired.emplace_back() = {link, size};
  }
  Unpaired Pair(size_t index) {
    const Unpaired taken = std::exchange(unpaired[index], unpaired.back());
    unpaired.pop_back();
    return taken;
  }

  std::array<uint16_t, size_t{1} << kSlotBits> places{};
  std::vector<Connection> connections;
  std::vector<Unpaired> unpaired;
  uint32_t root_start = 0;
};

// Hosts' clocks differ, so a callee's start is expected to be as far from its root's as the last
// one on its host was.
struct Clock {
  uint32_t Expected(Role role, const Expectations& all) const {
    return role == Role::kRoot ? last : all.root_start + last;
  }
  void Set(Role role, uint32_t start, Expectations& all) {
    last = role == Role::kRoot ? all.root_start = start : start - all.root_start;
  }

  uint32_t last = 0;
};

int ShiftOf(const HopFields& fields) {
  return fields.in_ticks() ? std::countr_zero(static_cast<uint64_t>(kTick)) : 0;
}

}  // namespace

class ColumnWriter::Encoder {
 public:
  void Add(PackedHop hop, Role role) {
    if (role == Role::kRoot) expected_.unpaired.clear();
    const auto [place, added] = numbers_.try_emplace(&hop.labels(), bundles_.size());
    if (added) bundles_.push_back({&hop.labels(), std::string(hop.labels().bitmap_bytes(), 0)});
    Bundle& bundle = bundles_[place->second];
    for (WireReader in(hop.references()); !in.done();) {
      const uint64_t index = in.Varint();
      if (index / 8 >= bundle.used.size()) throw Error("a hop's label is past the last one");
      bundle.used[index / 8] |= static_cast<char>(1 << index % 8);
    }
    // No field grows by more than this.
    MakeRoom(64 + 4 * hop.bytes().size());
    out_[kBundles].Varint(place->second);
    const bool whole = !fields_.Read(hop.bytes());
    out_[kShapes].Fixed<uint8_t>(static_cast<uint8_t>(role) + (whole ? kWhole : 0));
    whole ? PutString(hop.bytes(), kTexts) : PutFields(role, bundle.clock);
  }

  void Finish(WireWriter& out) {
    MakeRoom(0, true);
    WireWriter labels;
    for (const Bundle& bundle : bundles_) {
      labels.Clear();
      bundle.labels->Encode(bundle.used, labels);
      columns_[kTexts].String(labels.view());
    }
    for (size_t index = 0; index < kColumns; ++index) {
      const std::string_view plain = columns_[index].view();
      std::string packed;
      if (index != kNoise && index != kLowTimes && plain.size() >= kLeastCompressedBytes) {
        packed = index <= kTexts ? Compress(plain) : CompressNoise(plain);
      }
      const bool gains = !packed.empty() && packed.size() < plain.size();
      out.Varint(2 * (gains ? packed : plain).size() + (gains ? 1 : 0));
      out.Raw(gains ? packed : plain);
    }
  }

 private:
  struct Bundle {
    const Labels* labels = nullptr;
    std::string used;
    Clock clock;
  };

  // Every column gets room for so many bytes. Mostly they all have it.
  void MakeRoom(size_t bytes, bool close = false) {
    if (room_ >= bytes && !close) return void(room_ -= bytes);
    const size_t room = bytes + std::min<size_t>(4 * columns_[kNoise].size(), 16 << 10);
    for (size_t index = 0; index < kColumns; ++index) {
      if (out_[index].at() != nullptr) columns_[index].Close(out_[index]);
      if (!close) out_[index] = columns_[index].Open(room);
    }
    room_ = room - bytes;
  }

  [[gnu::always_inline]] void PutString(std::string_view bytes, Column column) {
    out_[kShapes].Varint(bytes.size());
    out_[column].Raw(bytes);
  }

  [[gnu::always_inline]] void PutFields(Role role, Clock& clock) {
    const HopFields& hop = fields_;
    PutString(hop.references, kReferences);
    out_[kNoise].Fixed(hop.checksum);
    out_[kShapes].Fixed(hop.bits);
    PutString(hop.stream, kCounts);
    PutString(hop.counts, kShapes);
    PutString(hop.extras, hop.extras.size() > 1 ? kTexts : kShapes);
    PutString(hop.segments, kShapes);
    out_[kShapes].Varint(hop.durations.size());
    out_[kShapes].Signed(static_cast<int64_t>(hop.duration - hop.segments_end));
    out_[kShapes].Varint(hop.ranges.size());
    out_[kCounts].Varint(hop.events);
    PutDurations();
    const int shift = ShiftOf(hop);
    const uint32_t near = clock.Expected(role, expected_) >> shift << shift;
    out_[kSteps].Signed(static_cast<int32_t>(hop.start - near) >> shift);
    clock.Set(role, hop.start, expected_);

    out_[kShapes].Varint(hop.request_size >> 32);
    PutEnd(PutLink(hop.link, hop.request_size).ends[0], hop.client);
    for (size_t i = 0; i < hop.ranges.size(); ++i) {
      const HopFields::Range& range = hop.ranges[i];
      out_[kShapes].Varint(range.bits >> 32 << 1 | (range.bits & 1));
      Expectations::Connection& connection = PutLink(range.link, range.size());
      if (!range.call()) continue;
      PutEnd(connection.ends[1], range.server);
      PutString(range.remark, range.remark.size() > 1 ? kTexts : kShapes);
      out_[kCallTimes].Signed(static_cast<int64_t>(range.start - hop.waits[i].start));
      out_[kCallTimes].Signed(static_cast<int64_t>(range.end - hop.waits[i].end));
    }
  }

  [[gnu::always_inline]] void PutDurations() {
    WireCursor low = out_[kLowTimes];
    WireCursor high = out_[kHighTimes];
    for (const uint64_t duration : fields_.durations) {
      low.Fixed<uint8_t>(duration < 0x80 ? duration : duration | 0x80);
      if (duration >= 0x80) high.Varint(duration >> 7);
    }
    out_[kLowTimes] = low;
    out_[kHighTimes] = high;
  }

  [[gnu::always_inline]] Expectations::Connection& PutLink(Link link, uint32_t size) {
    const size_t slot = Expectations::SlotOf(link.connection);
    Expectations::Connection& connection = expected_.At(slot);
    for (size_t i = 0; i < expected_.unpaired.size(); ++i) {
      const Link other = expected_.unpaired[i].link;
      if (other.connection != link.connection || other.position != link.position) continue;
      out_[kLinks].Fixed<uint8_t>(kPaired + i);
      out_[kShapes].Signed(static_cast<int32_t>(size - expected_.Pair(i).size));
      return connection;
    }
    if (connection.key == link.connection) {
      out_[kLinks].Fixed(kKnownConnection);
      out_[kSteps].Varint(expected_.places[slot]);
      out_[kSteps].Signed(static_cast<int32_t>(link.position - connection.position));
      out_[kCounts].Signed(static_cast<int32_t>(size - connection.size));
    } else {
      out_[kLinks].Fixed(kNewConnection);
      out_[kNoise].Fixed(link.connection);
      out_[kNoise].Fixed(link.position);
      out_[kCounts].Varint(size);
    }
    connection.key = link.connection;
    connection.position = link.position + size;
    connection.size = size;
    expected_.Remember(link, size);
    return connection;
  }

  [[gnu::always_inline]] void PutEnd(std::string_view& last, std::string_view endpoint) {
    if (last == endpoint) return out_[kLinks].Fixed<uint8_t>(0);
    out_[kLinks].Fixed<uint8_t>(endpoint.size());
    out_[kTexts].Raw(last = endpoint);
  }

  HopFields fields_;
  Expectations expected_;
  absl::flat_hash_map<const Labels*, uint32_t> numbers_;
  std::vector<Bundle> bundles_;
  std::array<WireWriter, kColumns> columns_;
  std::vector<WireCursor> out_{kColumns, WireCursor(nullptr)};
  size_t room_ = 0;
};

ColumnWriter::ColumnWriter() : encoder_(std::make_unique<Encoder>()) {}
ColumnWriter::~ColumnWriter() = default;
void ColumnWriter::Add(PackedHop hop, Role role) { encoder_->Add(hop, role); }
void ColumnWriter::Finish(WireWriter& out) { encoder_->Finish(out); }

namespace {

// Each step undoes the encoder's of the same name.
class Decoder {
 public:
  explicit Decoder(std::string_view columns) {
    WireReader in(columns);
    for (std::string& plain : plain_) {
      const uint64_t head = in.Varint();
      const std::string_view bytes = in.Raw(head / 2);
      if (head % 2 == 1) Decompress(bytes, kMostColumnBytes, plain);
      in_.emplace_back(head % 2 == 1 ? plain : bytes);
    }
  }

  std::string Bundles() {
    while (!in_[kBundles].done()) GetHop();
    WireWriter out;
    for (const Bundle& bundle : bundles_) {
      out.Fixed<uint32_t>(bundle.hops.size());
      out.Raw(bundle.hops.view());
      out.Raw(in_[kTexts].String());
    }
    return out.Take();
  }

 private:
  struct Bundle {
    WireWriter hops;
    Clock clock;
  };

  void GetHop() {
    const uint64_t number = in_[kBundles].Varint();
    const auto kind = in_[kShapes].Fixed<uint8_t>();
    const auto role = static_cast<Role>(kind % kWhole);
    if (number > bundles_.size() || role > Role::kOpen) Damaged();
    if (number == bundles_.size()) bundles_.emplace_back();
    if (role == Role::kRoot) {
      ++requests_;
      expected_.unpaired.clear();
    }
    Bundle& bundle = bundles_[number];
    bundle.hops.Varint(TagOf(requests_ - 1, role));
    if (kind >= kWhole) return bundle.hops.String(GetString(kTexts));
    GetFields(role, bundle.clock);
    fields_.Write(bundle.hops);
  }

  std::string_view GetString(Column column) { return in_[column].Raw(in_[kShapes].Varint()); }
  // Of those that are in kShapes if they have at most one byte.
  std::string_view GetMostlyShort() {
    const uint64_t size = in_[kShapes].Varint();
    return in_[size > 1 ? kTexts : kShapes].Raw(size);
  }

  void GetFields(Role role, Clock& clock) {
    HopFields& hop = fields_;
    hop.references = GetString(kReferences);
    hop.checksum = in_[kNoise].Fixed<uint64_t>();
    hop.bits = in_[kShapes].Fixed<uint8_t>();
    hop.stream = GetString(kCounts);
    hop.counts = GetString(kShapes);
    hop.extras = GetMostlyShort();
    hop.segments = GetString(kShapes);
    const uint64_t segments = in_[kShapes].Varint();
    if (segments > hop.segments.size()) Damaged();
    hop.durations.resize(segments);
    const int64_t excess = in_[kShapes].Signed();
    hop.ranges.resize(in_[kShapes].Count());
    hop.events = in_[kCounts].Varint();
    for (uint64_t& duration : hop.durations) {
      duration = in_[kLowTimes].Fixed<uint8_t>();
      if (duration >= 0x80) duration += (in_[kHighTimes].Varint() - 1) << 7;
    }
    hop.TimeSegments();
    hop.duration = hop.segments_end + excess;
    const int shift = ShiftOf(hop);
    hop.start = (clock.Expected(role, expected_) >> shift << shift) +
                (static_cast<uint32_t>(in_[kSteps].Signed()) << shift);
    clock.Set(role, hop.start, expected_);

    uint32_t size = 0;
    hop.request_size = in_[kShapes].Varint() << 32;
    hop.client = GetEnd(GetLink(hop.link, size).ends[0]);
    hop.request_size += size;
    for (size_t i = 0; i < hop.ranges.size(); ++i) {
      HopFields::Range& range = hop.ranges[i] = {};
      const uint64_t flags = in_[kShapes].Varint();
      Expectations::Connection& connection = GetLink(range.link, size);
      range.bits = flags >> 1 << 32 | size << 1 | (flags & 1);
      if (!range.call()) continue;
      range.server = GetEnd(connection.ends[1]);
      range.remark = GetMostlyShort();
      range.start = hop.waits[i].start + in_[kCallTimes].Signed();
      range.end = hop.waits[i].end + in_[kCallTimes].Signed();
    }
  }

  Expectations::Connection& GetLink(Link& link, uint32_t& size) {
    const auto kind = in_[kLinks].Fixed<uint8_t>();
    if (kind >= kPaired) {
      if (size_t{kind} - kPaired >= expected_.unpaired.size()) Damaged();
      const Expectations::Unpaired other = expected_.Pair(kind - kPaired);
      link = other.link;
      size = other.size + in_[kShapes].Signed();
      return expected_.At(Expectations::SlotOf(link.connection));
    }
    if (kind == kKnownConnection) {
      // The encoder's look at an empty slot may have made one for connection 0.
      const uint64_t place = in_[kSteps].Varint();
      if (place > expected_.connections.size()) expected_.At(Expectations::SlotOf(0));
      if (place - 1 >= expected_.connections.size()) Damaged();
      const Expectations::Connection& known = expected_.connections[place - 1];
      link = {known.key, known.position + static_cast<uint32_t>(in_[kSteps].Signed())};
      size = known.size + in_[kCounts].Signed();
    } else {
      link = {in_[kNoise].Fixed<uint64_t>(), in_[kNoise].Fixed<uint32_t>()};
      size = in_[kCounts].Varint();
    }
    Expectations::Connection& connection = expected_.At(Expectations::SlotOf(link.connection));
    connection.key = link.connection;
    connection.position = link.position + size;
    connection.size = size;
    expected_.Remember(link, size);
    return connection;
  }

  std::string_view GetEnd(std::string_view& last) {
    const auto size = in_[kLinks].Fixed<uint8_t>();
    return size == 0 ? last : last = in_[kTexts].Raw(size);
  }

  std::array<std::string, kColumns> plain_;
  std::vector<WireReader> in_;
  HopFields fields_;
  Expectations expected_;
  std::vector<Bundle> bundles_;
  uint32_t requests_ = 0;
};

}  // namespace

std::string BundlesFromColumns(std::string_view columns) { return Decoder(columns).Bundles(); }

}  // namespace stitch::join
