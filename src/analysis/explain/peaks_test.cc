#include "analysis/explain/peaks.h"

#include <gtest/gtest.h>

#include <map>

#include "base/core/hash.h"

namespace stitch {
namespace {

Nanos BoundOf(const Peaks& peaks, std::initializer_list<Peaks::Key> keys) {
  return Peaks::Bound(peaks.Encode(), keys);
}

TEST(Peaks, ABoundIsNeverTooLowAndHardlyTooHigh) {
  for (int i = 0; i < 2000; ++i) {
    const auto latency = static_cast<Nanos>(Mix(i) >> 3 >> i % 62);
    Peaks peaks;
    peaks.Add(2, latency / 2);
    peaks.Add(2, latency);
    peaks.Add(4, 0);
    EXPECT_GE(BoundOf(peaks, {2}), latency);
    EXPECT_LE(BoundOf(peaks, {2}), latency + latency / 100'000);
    EXPECT_EQ(BoundOf(peaks, {2, 4}), 0);
    EXPECT_EQ(BoundOf(peaks, {2, 6}), Peaks::kNoRequest);
  }
}

TEST(Peaks, CountlessClientsLoosenOnlyTheirOwnBounds) {
  const Peaks::Key host = Peaks::KeyOf(Mix(0), Peaks::kName);
  std::map<Peaks::Key, Nanos> slowest;
  Peaks sum;
  for (int piece = 0; piece < 8; ++piece) {
    Peaks peaks;
    peaks.Add(host, piece);
    for (int i = 0; i < 1000; ++i) {
      const Peaks::Key client = Peaks::KeyOf(Mix(Mix(piece, i) % 3000), Peaks::kClient);
      const auto latency = static_cast<Nanos>(Mix(i, piece) % kSecond);
      peaks.Add(client, latency);
      slowest[client] = std::max(slowest[client], latency);
    }
    sum.Merge(peaks.Encode());
  }
  const std::string encoded = sum.Encode();
  EXPECT_LT(encoded.size(), 1000);
  EXPECT_EQ(BoundOf(sum, {host}), 7);
  for (const auto& [client, latency] : slowest)
    ASSERT_GE(Peaks::Bound(encoded, {&client, 1}), latency);
}

}  // namespace
}  // namespace stitch
