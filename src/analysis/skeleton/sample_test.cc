#include "analysis/skeleton/sample.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "analysis/explain/profile.h"

namespace stitch::linking {
namespace {

Traits TraitsOf(uint32_t kind, Nanos latency, uint32_t place = 0) {
  const int scale = std::max(static_cast<int>(std::bit_width(uint64_t(latency))) - 16, 0);
  return {kind, place, uint64_t(scale), uint64_t(latency >> scale)};
}

// Requests of two endpoints that take 1 to 2 ms, each with one callee.
class Sample : public ::testing::Test {
 protected:
  static constexpr uint32_t kRequests = 20'000;

  Sample() {
    for (uint32_t request = 0; request < kRequests; ++request) {
      const Nanos latency = kMillisecond + static_cast<Nanos>(Mix(request) % kMillisecond);
      candidates_.push_back({TraitsOf(1 + request % 2, latency), Origin::kOutside, Mix(~request)});
      callees_.push_back({TraitsOf(3, 600 * kMicrosecond, request % 50), request});
    }
  }

  // How many each chosen request counts for.
  std::map<uint32_t, size_t> Choose() const {
    std::map<uint32_t, size_t> weights;
    for (const Chosen& one : ChooseSample(candidates_, callees_, 500))
      weights[one.request] = 1 + one.alike.size();
    return weights;
  }

  std::vector<Candidate> candidates_;
  std::vector<Callee> callees_;
};

TEST_F(Sample, HasATwentiethOfOrdinaryRequests) {
  EXPECT_NEAR(Choose().size(), kRequests / 20.0, kRequests / 200.0);
}

TEST_F(Sample, CountsEachRequestOnceUnderItsOriginKindAndBand) {
  for (uint32_t request = 0; request < kRequests; request += 7)
    candidates_[request].origin = Origin::kUnknown;
  using Key = std::tuple<Origin, uint64_t, int, Nanos>;
  std::multiset<Key> all;
  std::multiset<Key> counted;
  for (const auto& [root, origin, lot] : candidates_)
    all.emplace(origin, root.kind, BandOf(root.latency()), root.latency());
  for (Chosen& one : ChooseSample(candidates_, callees_, 500)) {
    const auto& [root, origin, lot] = candidates_[one.request];
    one.alike.push_back(root.latency());
    for (const Nanos latency : one.alike)
      counted.emplace(origin, root.kind, BandOf(root.latency()), latency);
  }
  EXPECT_TRUE(counted == all);
}

TEST_F(Sample, HasEveryOneOfAFewSlowRequestsRareCallsAndSlowCallsOffThePath) {
  for (uint32_t request = 0; request < 10; ++request) {
    candidates_[request].root = TraitsOf(1, 40 * kMillisecond);
    callees_[10 + request].traits = TraitsOf(4, 600 * kMicrosecond);
    callees_[20 + request].traits = TraitsOf(3, 30 * kMillisecond);
  }
  std::map<uint32_t, size_t> weights = Choose();
  for (uint32_t request = 0; request < 30; ++request) EXPECT_EQ(weights[request], 1) << request;
}

TEST_F(Sample, StaysSmallWhenAThirdOfTheRequestsAreSlow) {
  for (uint32_t request = 0; request < kRequests; request += 3)
    candidates_[request].root = TraitsOf(1, static_cast<Nanos>(Mix(request) % kSecond));
  EXPECT_LT(Choose().size(), kRequests / 8);
}

TEST_F(Sample, GivesEachHostItsPartOfAClassThatIsTooLargeToTakeWhole) {
  for (uint32_t request = 0; request < 1000; ++request) {
    candidates_[request].root = TraitsOf(1, 40 * kMillisecond);
    callees_[request].traits = TraitsOf(3, 39 * kMillisecond, request % 10 == 0 ? 7 : 8);
    candidates_[1000 + request].root = TraitsOf(1, 40 * kMillisecond);
  }
  size_t on_the_rarer = 0;
  for (const auto& [request, weight] : Choose())
    on_the_rarer += request < 1000 && request % 10 == 0 ? weight : 0;
  EXPECT_NEAR(on_the_rarer, 100, 20);
}

}  // namespace
}  // namespace stitch::linking
