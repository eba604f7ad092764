#include "analysis/join/columns.h"

#include <array>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "analysis/join/column_layout.h"
#include "analysis/join/hop_fields.h"
#include "base/core/compress.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

using namespace column_layout;

constexpr size_t kMostColumnBytes = size_t{1} << 30;
// Version 3 found connections in a table with this many bits to a slot, and had other link bytes.
constexpr int kOldSlotBits = 12;
constexpr uint8_t kOldPaired = 2;

[[noreturn]] void Damaged() { throw Error("some stored requests are damaged"); }

int ShiftOf(const HopFields& fields) {
  return fields.in_ticks() ? std::countr_zero(static_cast<uint64_t>(kTick)) : 0;
}

// Each step undoes the writer's of the same name.
class Decoder {
 public:
  Decoder(std::string_view columns, uint8_t version)
      : version3_(version == 3), short_call_head_(version < 5 ? 1 : kShortCallHead) {
    WireReader in(columns);
    for (std::string& plain : std::span(plain_).first(version3_ ? kShapeNumbers : kColumns)) {
      const uint64_t head = in.Varint();
      const std::string_view bytes = in.Raw(head / 2);
      if (head % 2 == 1) Decompress(bytes, kMostColumnBytes, plain);
      in_.emplace_back(head % 2 == 1 ? plain : bytes);
    }
    if (version3_) old_slots_.resize(1 << kOldSlotBits);
    trailer_ = in.rest();
  }

  void WantOnly(std::string_view name) {
    if (trailer_.empty()) return;
    WireReader labels = in_[kTexts];
    labels.Raw(WireReader(trailer_).Varint());
    while (!labels.done()) unwanted_.push_back(labels.String().find(name) == name.npos);
  }

  std::vector<bool>& taken() { return taken_; }

  std::string Bundles() {
    while (!in_[kBundles].done()) {
      const uint64_t known = version3_ ? 0 : in_[kShapeNumbers].Varint();
      if (known > shapes_.size()) Damaged();
      if (known == 0 && !version3_) shapes_.push_back(in_[kShapes]);
      const WireReader next = in_[kShapes];
      if (known != 0) in_[kShapes] = shapes_[known - 1];
      GetHop();
      if (known != 0) in_[kShapes] = next;
    }
    EndRequest();
    WireWriter out;
    for (const Bundle& bundle : bundles_) {
      const std::string_view labels = in_[kTexts].String();
      if (bundle.hops.size() == 0) continue;
      out.Fixed<uint32_t>(bundle.hops.size());
      out.Raw(bundle.hops.view());
      out.Raw(labels);
    }
    return out.Take();
  }

 private:
  struct Bundle {
    WireWriter hops;
    Clock clock;
    bool wanted = true;
  };
  struct Pending {
    uint32_t bundle = 0;
    Role role = Role::kRoot;
    std::optional<std::string_view> whole;
    HopFields fields;
  };

  void EndRequest() {
    if (hops_ == 0) return;
    for (const Pending& hop : std::span(pending_).first(wanted_ ? hops_ : 0)) {
      WireWriter& out = bundles_[hop.bundle].hops;
      out.Varint(TagOf(requests_, hop.role));
      hop.whole ? out.String(*hop.whole) : hop.fields.Write(out);
    }
    requests_ += wanted_ ? 1 : 0;
    taken_.push_back(std::exchange(wanted_, false));
    hops_ = 0;
  }

  void GetHop() {
    const uint64_t number = in_[kBundles].Varint();
    const auto kind = in_[kShapes].Fixed<uint8_t>();
    const auto role = static_cast<Role>(kind % kWhole);
    if (number > bundles_.size() || role > Role::kOpen) Damaged();
    if (number == bundles_.size()) {
      bundles_.emplace_back().clock.offset = version3_ ? 0 : in_[kNoise].Fixed<uint32_t>();
      bundles_.back().wanted = number >= unwanted_.size() || !unwanted_[number];
    }
    if (role == Role::kRoot) {
      EndRequest();
      unpaired_.Clear();
    }
    Bundle& bundle = bundles_[number];
    wanted_ |= bundle.wanted;
    if (hops_ == pending_.size()) pending_.emplace_back();
    Pending& hop = pending_[hops_++];
    hop.bundle = number;
    hop.role = role;
    hop.whole.reset();
    if (kind & kWhole) return void(hop.whole = GetString(kTexts));
    GetFields(hop.fields, role, kind & kShortChecksum, bundle.clock);
  }

  std::string_view GetString(Column column) { return in_[column].Raw(in_[kShapes].Varint()); }
  // Of those that are in kShapes if they have at most so many bytes.
  std::string_view GetMostlyShort(size_t most) {
    const uint64_t size = in_[kShapes].Varint();
    return in_[size > most ? kTexts : kShapes].Raw(size);
  }

  void GetFields(HopFields& hop, Role role, bool short_checksum, Clock& clock) {
    hop.references = GetString(kReferences);
    hop.checksum =
        short_checksum ? in_[kNoise].Fixed<StoredChecksum>() : in_[kNoise].Fixed<uint64_t>();
    hop.bits = in_[kShapes].Fixed<uint8_t>();
    hop.stream = GetString(kCounts);
    hop.counts = GetString(kShapes);
    hop.extras = GetMostlyShort(1);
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
    GetLinksAndTimes(hop, role, clock);
  }

  void GetLinksAndTimes(HopFields& hop, Role role, Clock& clock) {
    int64_t step = version3_ ? in_[kSteps].Signed() : 0;
    hop.request_size = in_[kShapes].Varint() << 32;
    const Half own = GetLink(0, 0, &hop.client);
    hop.link = {own.key, own.position};
    hop.request_size += own.size;
    if (!version3_) step = in_[kSteps].Signed();
    const int shift = ShiftOf(hop);
    const uint32_t cause = (own.start != 0 && !version3_ ? own.start : root_start_) - clock.offset;
    hop.start =
        (clock.Expected(role, cause) >> shift << shift) + (static_cast<uint32_t>(step) << shift);
    clock.Set(role, hop.start, cause);
    const uint32_t began = hop.start + clock.offset;
    if (role == Role::kRoot) root_start_ = began;

    for (size_t i = 0; i < hop.ranges.size(); ++i) {
      HopFields::Range& range = hop.ranges[i] = {};
      const uint64_t flags = in_[kShapes].Varint();
      range.bits = flags >> 1 << 32 | (flags & 1);
      if (range.call()) {
        // A call that no segment awaits counts from the start of the one before, and its own.
        const bool awaited = version3_ || hop.waits[i].end != 0;
        const uint64_t previous = i > 0 ? hop.ranges[i - 1].start : 0;
        range.start = (awaited ? hop.waits[i].start : previous) + in_[kCallTimes].Signed();
        range.end = (awaited ? hop.waits[i].end : range.start) + in_[kCallTimes].Signed();
      }
      const Half half =
          GetLink(began + (range.start << shift), 1, range.call() ? &range.server : nullptr);
      range.link = {half.key, half.position};
      range.bits |= half.size << 1;
      if (range.call()) range.remark = GetMostlyShort(short_call_head_);
    }
  }

  // With the endpoint of one `side`, unless that is null. `start` is as given, for the other half.
  Half GetLink(uint32_t start, int side, std::string_view* endpoint) {
    const auto byte = in_[kLinks].Fixed<uint8_t>();
    const uint8_t kind = !version3_           ? byte % kNewEnd
                         : byte >= kOldPaired ? byte - kOldPaired + kPaired
                                              : byte * (kKnownConnection + kMoved + kResized);
    Half half;
    if (kind >= kPaired) {
      if (size_t{kind} - kPaired >= unpaired_.size()) Damaged();
      half = unpaired_.Take(kind - kPaired);
      half.size += in_[kShapes].Signed();
    } else {
      half = kind == kNewConnection ? GetNewConnection() : GetKnownConnection(kind);
      Connection<std::string_view>& connection = connections_[half.connection];
      connection = {half.key, half.position + half.size, half.size, connection.ends};
      unpaired_.Add({half.key, half.position, half.size, half.connection, start});
    }
    if (endpoint == nullptr) return half;
    std::string_view& end = connections_[half.connection].ends[side];
    if (version3_ ? in_[kLinks].Fixed<uint8_t>() != 0 : byte >= kNewEnd) {
      end = in_[kTexts].Raw(WireReader(in_[kTexts]).Fixed<uint8_t>() == 4 ? 7 : 19);
    }
    *endpoint = end;
    return half;
  }

  Half GetNewConnection() {
    const auto key = in_[kNoise].Fixed<uint64_t>();
    const uint32_t position = version3_ ? in_[kNoise].Fixed<uint32_t>() : in_[kSteps].Varint();
    return {key, position, static_cast<uint32_t>(in_[kCounts].Varint()), AddConnection(key)};
  }

  Half GetKnownConnection(uint8_t kind) {
    const uint64_t number = in_[kSteps].Varint() - (version3_ ? 1 : 0);
    // There an empty slot stood for connection 0.
    if (version3_ && number >= connections_.size()) AddConnection(0);
    if (number >= connections_.size()) Damaged();
    const Connection<std::string_view>& known = connections_[number];
    return {known.key,
            known.position + static_cast<uint32_t>(kind & kMoved ? in_[kSteps].Signed() : 0),
            known.size + static_cast<uint32_t>(kind & kResized ? in_[kCounts].Signed() : 0),
            static_cast<uint32_t>(number)};
  }

  uint32_t AddConnection(uint64_t key) {
    uint32_t none = 0;
    uint32_t& slot = version3_ ? old_slots_[Mix(key) >> (64 - kOldSlotBits)] : none;
    if (slot == 0) {
      connections_.emplace_back();
      slot = connections_.size();
    }
    return slot - 1;
  }

  const bool version3_;
  const size_t short_call_head_;
  std::array<std::string, kColumns> plain_;
  std::vector<WireReader> in_;
  std::vector<WireReader> shapes_;  // Where each begins.
  std::string_view trailer_;
  std::vector<bool> unwanted_;    // By bundle.
  std::vector<bool> taken_;       // By request.
  std::vector<Pending> pending_;  // The first `hops_` are those of the request in hand.
  size_t hops_ = 0;
  bool wanted_ = false;
  std::vector<Connection<std::string_view>> connections_;
  std::vector<uint32_t> old_slots_;  // 1 plus a connection's number.
  Unpaired unpaired_;
  uint32_t root_start_ = 0;
  std::vector<Bundle> bundles_;
  uint32_t requests_ = 0;  // That were written.
};

}  // namespace

std::string BundlesFromColumns(std::string_view columns, uint8_t version) {
  return Decoder(columns, version).Bundles();
}

std::string BundlesWithName(std::string_view columns, std::string_view name,
                            std::vector<bool>& taken) {
  Decoder decoder(columns, kGraphsVersion);
  decoder.WantOnly(name);
  std::string bundles = decoder.Bundles();
  taken = std::move(decoder.taken());
  return bundles;
}

}  // namespace stitch::join
