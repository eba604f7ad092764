// A hop as it is stored and sent: docs/formats/hops.md. All that routing and matching need stands
// in a fixed prefix, so a hop is decoded only where its request is put together.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/wire.h"
#include "graph/hop.h"

namespace stitch {

// The bytes that a call wrote. Positions wrap, so a range is at most 2^31 - 1 bytes long.
struct CallRange {
  Link link;
  uint32_t size = 0;
  bool answered = true;

  static constexpr size_t kPackedBytes = 16;
  void Encode(WireWriter& out) const;
  static CallRange At(const char* packed) {
    CallRange range;
    std::memcpy(&range.link.connection, packed, 8);
    std::memcpy(&range.link.position, packed + 8, 4);
    std::memcpy(&range.size, packed + 12, 4);
    range.answered = (range.size & 1) != 0;
    range.size >>= 1;
    return range;
  }
  static CallRange Decode(WireReader& in) { return At(in.Raw(kPackedBytes).data()); }
};

// A view of one packed hop.
class PackedHop {
 public:
  PackedHop() = default;

  static void Encode(const Hop& hop, WireWriter& out);
  // Takes the next hop, checking its prefix alone. Throws Error.
  static PackedHop Read(WireReader& in) {
    const PackedHop hop(in.Raw(kPrefixBytes).data());
    if (hop.size() < kPrefixBytes + size_t{hop.calls()} * CallRange::kPackedBytes) Damaged();
    in.Raw(hop.size() - kPrefixBytes);
    return hop;
  }

  std::string_view bytes() const { return {data_, size()}; }
  // Most hops are within this many bytes.
  void Prefetch() const {
    for (int offset = 0; offset < 256; offset += 64) __builtin_prefetch(data_ + offset);
  }
  uint32_t calls() const { return Field<uint32_t>(4); }
  Link link() const { return {Field<uint64_t>(8), Field<uint32_t>(16)}; }
  uint64_t checksum() const { return Field<uint64_t>(20); }
  CallRange call(uint32_t index) const {
    return CallRange::At(data_ + kPrefixBytes + index * CallRange::kPackedBytes);
  }

  // These read the first fields of the body. They throw Error, as does Decode.
  struct Outline {
    Tally events;
    Nanos cluster_start = 0;
    Nanos duration = 0;
    uint8_t flags = 0;
  };
  Outline outline() const;

  // Reuses the memory of `hop`, whose names then point into these bytes. Its indexes are in range,
  // it has a segment, and its segments add up: any excess is cut, and any lack is kUnknown.
  void Decode(Hop& hop) const;

 private:
  static constexpr size_t kPrefixBytes = 28;

  explicit PackedHop(const char* data) : data_(data) {}
  [[noreturn]] static void Damaged();
  uint32_t size() const { return Field<uint32_t>(0); }
  std::string_view body() const {
    return bytes().substr(kPrefixBytes + calls() * CallRange::kPackedBytes);
  }
  template <typename T>
  T Field(size_t offset) const {
    T value;
    std::memcpy(&value, data_ + offset, sizeof value);
    return value;
  }

  const char* data_ = nullptr;
};

}  // namespace stitch
