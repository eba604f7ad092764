#pragma once

#include <array>
#include <vector>

#include "analysis/join/graphs.h"
#include "analysis/join/piece_builder.h"

namespace stitch::join {

// Beside the slowest of each origin, a piece's slow graphs have up to so many others.
inline constexpr size_t kTypical = 2;

// Some of a forest's requests, on their way into one piece.
class Group {
 public:
  void Add(uint32_t index, const Request& request, const Tree& tree, PieceBuilder& piece,
           std::span<const Nanos> alike = {});
  void Store(Window window, const Forest& forest, const Findings& findings);

 private:
  struct Rank {
    Nanos latency = 0;
    uint64_t hash = 0;
    uint32_t request = 0;

    auto operator<=>(const Rank&) const = default;
  };

  static void KeepForLong(std::vector<Rank> ranks, Window window, std::vector<uint32_t>& kept);

  std::vector<uint32_t> all_;
  std::array<std::vector<Rank>, kOriginNames.size()> ranks_;
  PieceBuilder* piece_ = nullptr;
};

}  // namespace stitch::join
