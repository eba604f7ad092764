// A set of reasons for doubt. doubts.h lists them.
#pragma once

#include <cstdint>

namespace stitch {

enum class Doubt : uint8_t;

struct Doubts {
  constexpr bool empty() const { return bits == 0; }
  constexpr bool Has(Doubt doubt) const { return (bits & Bit(doubt)) != 0; }
  constexpr void Add(Doubt doubt) { bits |= Bit(doubt); }
  constexpr void Add(Doubts others) { bits |= others.bits; }
  constexpr void Remove(Doubt doubt) { bits &= ~Bit(doubt); }

  bool operator==(const Doubts&) const = default;

  static constexpr uint32_t Bit(Doubt doubt) { return 1U << static_cast<int>(doubt); }

  uint32_t bits = 0;
};

}  // namespace stitch
