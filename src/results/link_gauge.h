#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace stitch::results {

// Tells from the join's own transfers whether the network is slow enough for compression to pay.
class LinkGauge {
 public:
  void NoteTransfer(uint64_t bytes, Nanos duration) {
    if (bytes < kLeastSample) return;
    rates_[samples_++ % rates_.size()] = bytes * kSecond / std::max<Nanos>(duration, 1);
  }
  // The best recent rate counts, since a busy receiver makes a fast link look slow.
  bool slow() const { return samples_ > 0 && std::ranges::max(rates_) < kSlowLink; }

 private:
  static constexpr uint64_t kLeastSample = 256 << 10;
  static constexpr uint64_t kSlowLink = 150'000'000;

  std::array<uint64_t, 16> rates_{};  // Bytes a second.
  size_t samples_ = 0;
};

}  // namespace stitch::results
