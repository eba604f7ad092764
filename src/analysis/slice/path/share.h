// The parts of a hop's path, before they are given names.
#pragma once

#include <array>
#include <bit>

#include "analysis/graph/hop.h"
#include "analysis/slice/sched/basis.h"

namespace stitch::slice {

// A Segment's owner, by the stream's ids.
struct Owner {
  Id actor = 0;
  Id lock = 0;
  Id holder = 0;
  uint16_t syscall = Segment::kNoSyscall;
  Kind kind : 4 = Kind::kUnknown;
  Kind doing : 4 = Kind::kUnknown;
  Basis basis = Basis::kRecorded;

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

  template <typename Archive>
  void Transfer(Archive& archive) {
    auto words = std::bit_cast<Words>(*this);
    archive(words);
    *this = std::bit_cast<Owner>(words);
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
  uint8_t behind = 0;  // These two are as in a Detail.
  uint8_t lead = 0;
};

// An owner with more to say than most. The indexes count from 1, and are 0 for none.
struct Detail {
  Owner owner;
  uint8_t behind = 0;  // Among the path's waits.
  uint8_t lead = 0;    // Among its leads.
  Reason reason = Reason::kNone;

  bool operator==(const Detail&) const = default;
  uint64_t Hash() const { return owner.Hash() + (behind << 8 | lead) * 31; }
};

}  // namespace stitch::slice
