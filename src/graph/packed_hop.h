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
  static CallRange Decode(WireReader& in) {
    const Link link{in.Fixed<uint64_t>(), in.Fixed<uint32_t>()};
    const auto size = in.Fixed<uint32_t>();
    return {link, size >> 1, (size & 1) != 0};
  }
  static CallRange Decode(std::string_view packed) {
    WireReader in(packed);
    return Decode(in);
  }
};

// A view of one packed hop.
class PackedHop {
 public:
  PackedHop() = default;

  static void Encode(const Hop& hop, WireWriter& out);
  // Takes the next hop, checking its prefix alone. Throws Error.
  static PackedHop Read(WireReader& in) {
    // No hop is shorter than the long prefix.
    const PackedHop hop(in.Raw(kLongPrefix));
    if (hop.size() < std::max(hop.body_offset(), kLongPrefix)) Damaged();
    in.Raw(hop.size() - kLongPrefix);
    return hop;
  }

  std::string_view bytes() const { return {data_, size()}; }
  // Most hops are within this many bytes.
  void Prefetch() const {
    for (int offset = 0; offset < 256; offset += 64) __builtin_prefetch(data_ + offset);
  }
  Link link() const { return {Field<uint64_t>(0), Field<uint32_t>(8)}; }
  uint64_t checksum() const { return Field<uint64_t>(12); }
  uint32_t calls() const { return is_long() ? Field<uint32_t>(kShortPrefix) : Field<uint8_t>(20); }
  CallRange call(uint32_t index) const {
    return CallRange::Decode(
        {data_ + prefix() + index * CallRange::kPackedBytes, CallRange::kPackedBytes});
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
  static constexpr size_t kShortPrefix = 23;
  // For a hop whose size or count of calls the short one cannot hold.
  static constexpr size_t kLongPrefix = kShortPrefix + 8;

  explicit PackedHop(std::string_view prefix) : data_(&prefix.front()) {}
  [[noreturn]] static void Damaged();
  bool is_long() const { return Field<uint16_t>(21) == 0; }
  size_t prefix() const { return is_long() ? kLongPrefix : kShortPrefix; }
  uint32_t size() const {
    return is_long() ? Field<uint32_t>(kShortPrefix + 4) : Field<uint16_t>(21);
  }
  size_t body_offset() const { return prefix() + size_t{calls()} * CallRange::kPackedBytes; }
  std::string_view body() const { return bytes().substr(body_offset()); }
  template <typename T>
  T Field(size_t offset) const {
    T value;
    std::memcpy(&value, data_ + offset, sizeof value);
    return value;
  }

  const char* data_ = nullptr;
};

}  // namespace stitch
