#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace stitch {

// Tells a disk that keeps stalling, though no write takes long enough to count as hung. Times are
// on the steady clock.
class DiskPace {
 public:
  void NoteWrite(Nanos began, Nanos ended) {
    if (ended - began < kStall) return;
    if (ended >= last_ + kMemory) stalled_ = stalls_ = 0;
    // Writes that waited side by side met one stall.
    stalls_ += ended - last_ >= kStall;
    stalled_ += ended - std::max(began, last_);
    last_ = ended;
  }
  bool Slow(Nanos now) const { return stalls_ > 1 && stalled_ >= kEnough && now < last_ + kMemory; }

 private:
  static constexpr Nanos kStall = kSecond;
  static constexpr Nanos kEnough = 5 * kSecond;
  // A disk that has lost its work is written to every 10 s, and so is tried several times in this.
  static constexpr Nanos kMemory = 45 * kSecond;

  Nanos last_ = 0;  // The end of the last stall.
  Nanos stalled_ = 0;
  int64_t stalls_ = 0;
};

// Slow disks are avoided only while they are few. If many are, their storage is, and the rest
// could not take the work.
inline bool AreFew(size_t slow, size_t members) { return 2 * slow < members; }

}  // namespace stitch
