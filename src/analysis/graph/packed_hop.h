// A hop as it is stored and sent: docs/formats/hops.md. All that routing and matching need stands
// near its start, so a hop is decoded only where its request is put together.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "analysis/graph/attendance.h"
#include "analysis/graph/hop.h"
#include "analysis/graph/hop_reader.h"
#include "analysis/graph/labels.h"
#include "analysis/graph/segment_packer.h"
#include "base/core/wire.h"

namespace stitch {

// The bytes that a call wrote. Positions wrap, so a range is at most 2^31 - 1 bytes long.
struct CallRange {
  Link link;
  uint32_t size = 0;
  bool answered = true;
  bool lead = false;  // It is no call but a Lead, and has no size. These come after the calls.

  void Encode(auto& out) const {
    out.Fixed(link.connection);
    out.Fixed(link.position);
    out.Varint(uint64_t{link.stream} << 33 | uint64_t{lead} << 32 |
               std::min<uint32_t>(size, INT32_MAX) << 1 | answered);
  }
  [[gnu::always_inline]] static CallRange Decode(auto& in) {
    Link link{in.template Fixed<uint64_t>(), in.template Fixed<uint32_t>()};
    const uint64_t bits = in.Varint();
    link.stream = bits >> 33;
    return {link, static_cast<uint32_t>(bits) >> 1, (bits & 1) != 0, (bits >> 32 & 1) != 0};
  }
};

// A link's stream goes before the string of its hop's call ranges, as a string too short for one.
void PutStream(Link link, auto& out) {
  if (link.stream == 0) return;
  out.template Fixed<uint8_t>(sizeof link.stream);
  out.Fixed(link.stream);
}
[[gnu::always_inline]] inline std::string_view GetStreamAndRanges(WireReader& in, Link& link) {
  const std::string_view first = in.String();
  if (first.size() != sizeof link.stream) return first;
  link.stream = WireReader(first).Fixed<uint32_t>();
  return in.String();
}

// A view of one packed hop and its labels. Whatever reads it throws Error if it is damaged.
class PackedHop {
 public:
  PackedHop() = default;

  // It does not read `hop.segments`.
  static void Encode(const Hop& hop, const PackedSegments& segments, LabelWriter& labels,
                     WireWriter& out);
  [[gnu::always_inline]] static PackedHop Read(WireReader& in, const Labels& labels) {
    return {in.String(), labels};
  }

  std::string_view bytes() const { return bytes_; }
  // The same, fit for a HopReader. They may be a copy, which lasts until the thread's next call.
  [[gnu::always_inline]] std::string_view padded() const {
    const bool room = labels_->buffer_end() - bytes_.end() >= ptrdiff_t{HopReader::kPadding};
    return room ? bytes_ : PaddedCopy();
  }
  const Labels& labels() const { return *labels_; }
  // The indexes of its labels, as varints. They differ with the other hops of its host window.
  std::string_view references() const { return WireReader(bytes_).String(); }
  // All the rest, which depends on this hop alone.
  [[gnu::always_inline]] std::string_view body() const {
    WireReader in(bytes_);
    in.String();
    return in.rest();
  }
  // Equal for equal hops, in whichever bundles.
  uint64_t Fingerprint() const;

  // Most hops are within this many bytes.
  void Prefetch() const {
    for (int offset = 0; offset < 192; offset += 64) __builtin_prefetch(bytes_.data() + offset);
  }

  // In this order, each some time after the last, and after Prefetch of both the hop and its
  // labels.
  void PrefetchLabels() const {
    for (WireReader in(references()); !in.done();) __builtin_prefetch(&labels()[in.Varint()].hash);
  }
  void PrefetchPlace() const {
    __builtin_prefetch(labels()[WireReader(references()).Varint()].text.data());
  }

  struct Prefix {
    Link link;
    uint64_t checksum = 0;
    std::string_view calls;  // For CallRange::Decode.
  };
  [[gnu::always_inline]] Prefix prefix() const {
    WireReader in(body());
    return ReadPrefix(in);
  }

  // The low half of its monotonic start.
  uint32_t low_start() const {
    WireReader in(body());
    ReadPrefix(in);
    in.Fixed<uint8_t>();
    return in.Fixed<uint32_t>();
  }

  struct Outline : Prefix {
    Guises guises() const;

    Tally events;
    Nanos cluster_start = 0;
    Nanos duration = 0;
    uint8_t flags = 0;
    uint32_t request_size = 0;
    uint32_t body_bytes = 0;
    const Label* place = nullptr;  // It differs wherever the host, tier or server does.
    Endpoint client;
  };
  Outline outline() const;

  // Reuses the memory of `hop`, whose names then point into the bundle. Its indexes are in range,
  // it has a segment, and its segments add up: any excess is cut, and any lack is kUnknown.
  void Decode(Hop& hop) const;

  // The same in two steps. The first leaves the hop with no actors, locks, stacks or segments.
  struct Path {
    void DecodeInto(Hop& hop) const;

    std::string_view bytes;
    const Labels* labels = nullptr;
    uint32_t references = 0;  // These three are offsets in `bytes`.
    uint32_t references_end = 0;
    uint32_t segments = 0;
    uint64_t workers = 0;
    uint64_t actors = 0;
    uint64_t stacks = 0;
    int shift = 0;
    uint8_t extras = 0;
  };
  void DecodeTimes(Hop& hop, Path& path) const;

 private:
  PackedHop(std::string_view bytes, const Labels& labels) : bytes_(bytes), labels_(&labels) {}
  std::string_view PaddedCopy() const;
  [[gnu::always_inline]] static Prefix ReadPrefix(WireReader& in) {
    Prefix prefix{{in.Fixed<uint64_t>(), in.Fixed<uint32_t>()}, in.Fixed<uint64_t>()};
    prefix.calls = GetStreamAndRanges(in, prefix.link);
    return prefix;
  }

  std::string_view bytes_;
  const Labels* labels_ = nullptr;
};

}  // namespace stitch
