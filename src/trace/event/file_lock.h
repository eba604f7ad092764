// What the kEnter of a kFileLock or kFileUnlock tells. A try that is refused has -EAGAIN or -EACCES
// in its kExit.
#pragma once

#include <cstdint>

namespace stitch {

// Bits of `flags`. Batches before version 5 have neither.
inline constexpr uint8_t kLockShared = 2;  // Others may have a shared lock at the same time.
// It is for `value` bytes from `position`, or with 0 for all from there on. Without this bit,
// `position` is the low half of the offset that the program gave.
inline constexpr uint8_t kLockRanged = 4;

}  // namespace stitch
