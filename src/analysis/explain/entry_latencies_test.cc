#include "analysis/explain/entry_latencies.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

namespace stitch {
namespace {

std::string Encoded(const EntryLatencies& latencies) {
  WireWriter out;
  latencies.Encode(out);
  return out.Take();
}

TEST(Histogram, PercentilesAreWithinABucketOfTheTrueOnes) {
  std::mt19937_64 random(1);
  std::vector<Nanos> latencies;
  Histogram halves[2];
  for (int i = 0; i < 10'000; ++i) {
    latencies.push_back(static_cast<Nanos>(std::lognormal_distribution<>(14, 2)(random)));
    halves[i % 2].Add(latencies.back());
  }
  std::ranges::sort(latencies);
  const Histogram& all = halves[0] += halves[1];
  for (const int rank : {1, 100, 5000, 9900, 9990, 10'000}) {
    EXPECT_EQ(Histogram::BucketOf(all.Percentile(rank / 100.0)),
              Histogram::BucketOf(latencies[rank - 1]));
  }
  EXPECT_EQ(all.CountFrom(0), 10'000);
  EXPECT_EQ(Histogram().Percentile(99), 0);
}

TEST(EntryLatencies, ThatMetAnEarlierLimitOfEndpointsMayLackSome) {
  const auto stored = [](uint64_t endpoints, int others) {
    Outcomes one, all;
    one.Add(kMillisecond);
    for (uint64_t i = 0; i < endpoints + others; ++i) all += one;
    WireWriter out;
    const auto write = [&](const Outcomes& outcomes) {
      outcomes.histogram.Encode(out);
      out.Signed(outcomes.slowest);
      out.Varint(0);
    };
    out.Varint(127);
    out.Varint(1);
    out.String("web");
    write(all);
    out.Varint(endpoints);
    for (uint64_t id = 1; id <= endpoints; ++id) {
      out.Fixed(id);
      out.String("");
      write(one);
    }
    return out.Take();
  };
  const auto decoded = [](const std::string& bytes) {
    WireReader in(bytes);
    return EntryLatencies::Decode(in);
  };
  const Traffic some{"web", "GET /"};
  EXPECT_TRUE(decoded(stored(64, 1)).MayLack(some));
  EXPECT_TRUE(decoded(Encoded(decoded(stored(64, 1)))).MayLack(some));
  EXPECT_FALSE(decoded(stored(64, 0)).MayLack(some));
  EXPECT_FALSE(decoded(stored(63, 1)).MayLack(some));
  EntryLatencies today;
  for (uint64_t id = 0; id <= 64; ++id) today.Add("web", kMillisecond, {id});
  EXPECT_FALSE(decoded(Encoded(today)).MayLack(some));
}

TEST(EntryLatencies, PastTheLimitOfNamesTheSumIsTheSameInAnyOrder) {
  EntryLatencies forward;
  EntryLatencies parts[3];
  for (int i = 0; i < 600; ++i) {
    forward.Add(fmt::format("tier-{}", i % 300), i);
    parts[i % 3].Add(fmt::format("tier-{}", (599 - i) % 300), 599 - i);
  }
  const std::string encoded = Encoded((parts[2] += parts[0]) += parts[1]);
  EXPECT_EQ(encoded, Encoded(forward));
  WireReader in(encoded);
  const EntryLatencies decoded = EntryLatencies::Decode(in);
  EXPECT_EQ(decoded.entries().size(), EntryLatencies::kMostNames + 1);
  EXPECT_EQ(decoded.Of("tier-0").Count(), 2);
  EXPECT_EQ(decoded.Of("").Count(), 600 - 2 * EntryLatencies::kMostNames);
  EXPECT_EQ(decoded.Of({}).Count(), 600);
}

}  // namespace
}  // namespace stitch
