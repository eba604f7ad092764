#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/core/hash.h"
#include "base/core/time.h"

namespace stitch::fleet {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(Mix(seed)) {}

  uint64_t Next() { return Mix(state_ += 0x9e3779b97f4a7c15); }
  uint32_t Below(uint32_t bound) { return (Next() >> 32) * bound >> 32; }
  double Fraction() { return static_cast<double>(Next() >> 11) * 0x1p-53; }
  bool OneIn(uint32_t count) { return Below(count) == 0; }

  // At least 1, with this mean and a long tail, as the durations of real work have.
  Nanos Around(Nanos mean) { return 1 + (mean * kSpread[Next() % kSpread.size()] >> 12); }

 private:
  // Quantiles of a log-logistic distribution, scaled to a mean of 4096.
  static inline const std::array<int32_t, 1024> kSpread = [] {
    std::array<double, 1024> values{};
    double sum = 0;
    for (size_t i = 0; i < values.size(); ++i) {
      const double quantile = (static_cast<double>(i) + 0.5) / values.size();
      sum += values[i] = std::pow(quantile / (1 - quantile), 0.3);
    }
    std::array<int32_t, 1024> table{};
    for (size_t i = 0; i < table.size(); ++i) table[i] = std::lround(values[i] * 4096 * 1024 / sum);
    return table;
  }();

  uint64_t state_;
};

// Draws indexes in proportion to their weights.
class Choice {
 public:
  Choice() = default;
  explicit Choice(const std::vector<double>& weights) {
    double total = 0;
    for (const double weight : weights) total += weight;
    double sum = 0;
    for (size_t i = 0; i < weights.size(); ++i) {
      sum += weights[i];
      slots_.resize(std::lround(sum / total * 64 * static_cast<double>(weights.size())), i);
    }
  }

  size_t Draw(Random& random) const { return slots_[random.Below(slots_.size())]; }

 private:
  std::vector<uint16_t> slots_;
};

}  // namespace stitch::fleet
