#pragma once

#include <cstddef>
#include <cstdint>

namespace stitch {

inline constexpr size_t kWaitingBytes = 16 << 20;

// The weight of the hops that may wait for open callers: docs/design/join.md.
struct WaitingLimits {
  size_t each_shard = kWaitingBytes;
  size_t in_all = SIZE_MAX;  // In one linker. Past it, the heaviest shards give way.
};

}  // namespace stitch
