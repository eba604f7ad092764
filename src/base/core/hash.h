#pragma once

#include <cstdint>
#include <string_view>

namespace stitch {

// These hashes are stored and compared between nodes, so they can never change.

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0);

constexpr uint64_t Mix(uint64_t value) {
  const auto product =
      static_cast<unsigned __int128>(value ^ 0x2d358dccaa6c78a5) * (value ^ 0x8bb84b93962eacc9);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

constexpr uint64_t Mix(uint64_t first, uint64_t second) { return Mix(Mix(first) + second); }

}  // namespace stitch
