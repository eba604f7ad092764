// The parts of a hop's path, before they are given names.
#pragma once

#include <array>
#include <bit>

#include "analysis/graph/hop.h"

namespace stitch::slice {

// A Segment's owner, by the stream's ids.
struct Owner {
  Id actor = 0;
  Id lock = 0;
  Id holder = 0;
  uint16_t syscall = Segment::kNoSyscall;
  Kind kind = Kind::kUnknown;
  Kind doing = Kind::kUnknown;

  // It is passed by value, in two registers, and compared as those.
  using Words = std::array<uint64_t, 2>;
  bool operator==(const Owner& other) const {
    const auto [a, b] = std::bit_cast<Words>(*this);
    const auto [c, d] = std::bit_cast<Words>(other);
    return ((a ^ c) | (b ^ d)) == 0;
  }
  uint64_t Hash() const {
    const auto [a, b] = std::bit_cast<Words>(*this);
    return a * 977 + std::rotl(b, 24);
  }
};

struct Share {
  Nanos duration = 0;
  Owner owner;
  uint32_t call = kNone;
  // As in a Segment.
  Reason reason = Reason::kNone;
  Id stack = 0;
  Id holder_stack = 0;
};

}  // namespace stitch::slice
