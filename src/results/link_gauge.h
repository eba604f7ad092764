#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace stitch::results {

// Decides whether the join's messages are compressed. That halves them and costs a tenth of a
// stitcher's CPU, so it is done only while steps are slow and the network is why.
class LinkGauge {
 public:
  void NoteTransfer(uint64_t bytes, Nanos duration) {
    if (bytes < kLeastSample) return;
    rates_[samples_++ % rates_.size()] = bytes * kSecond / std::max<Nanos>(duration, 1);
  }
  void NoteRounds(Nanos duration, Nanos steady) {
    if (duration > kSlowRounds) hurry_until_ = steady + kHurryTime;
  }
  // The best recent rate counts, since a busy receiver makes a fast link look slow.
  bool Compress(Nanos steady) const {
    return steady < hurry_until_ && samples_ > 0 && std::ranges::max(rates_) < kSlowLink;
  }

 private:
  static constexpr uint64_t kLeastSample = 512 << 10;
  static constexpr uint64_t kSlowLink = 120'000'000;  // Above it, compressing takes longer.
  static constexpr Nanos kSlowRounds = 250 * kMillisecond;
  static constexpr Nanos kHurryTime = 30 * kSecond;

  std::array<uint64_t, 16> rates_{};  // Bytes a second.
  size_t samples_ = 0;
  Nanos hurry_until_ = 0;
};

}  // namespace stitch::results
