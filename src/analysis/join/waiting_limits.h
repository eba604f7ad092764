#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace stitch {

inline constexpr size_t kWaitingBytes = 16 << 20;
inline constexpr std::string_view kTooManyWait = "too many hops wait for one linker";

// The weight of the hops that may wait for open callers: docs/design/join.md.
struct WaitingLimits {
  size_t each_shard = kWaitingBytes;
  size_t in_all = SIZE_MAX;  // In one linker. Past it, the heaviest shards give way.
  bool may_shed = true;      // If not, passing `in_all` is an Error that ends in kTooManyWait.
};

}  // namespace stitch
