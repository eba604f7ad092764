#include "base/runtime/shares.h"

#include <gtest/gtest.h>

#include <set>
#include <string>

namespace stitch {
namespace {

// Jobs are named by letters. Those of the ranks begin at a, k, p and u.
class SharesTest : public ::testing::Test {
 protected:
  static Rank RankOf(Shares::JobId job) {
    return static_cast<Rank>((job >= 'k') + (job >= 'p') + (job >= 'u'));
  }

  // Each returns the jobs that run.
  std::string Offer(std::string_view jobs, int64_t window = 0) {
    for (const char job : jobs) shares_.Offer(job, {.rank = RankOf(job), .window = window}, now_);
    return Pass(0);
  }
  std::string End(char job) {
    running_.erase(job);
    shares_.End(job, RankOf(job), now_);
    return Pass(0);
  }
  std::string Pass(Nanos time) {
    for (const Nanos end = now_ + time;; now_ += Shares::kTurn) {
      for (const auto [job, runs] : shares_.Decide(now_))
        runs ? void(running_.insert(job)) : void(running_.erase(job));
      if (now_ >= end) return {running_.begin(), running_.end()};
      for (const char job : running_) held_[static_cast<size_t>(RankOf(job))] += Shares::kTurn;
    }
  }
  // The percentage of a core that each rank has in the next 100 s.
  std::array<int, 4> Percentages() {
    held_ = {};
    Pass(100 * kSecond);
    std::array<int, 4> parts{};
    for (int rank = 0; rank < 4; ++rank) parts[rank] = (held_[rank] + kSecond / 2) / kSecond;
    return parts;
  }

  Shares shares_{1};
  Nanos now_ = 0;
  std::set<char> running_;
  std::array<Nanos, 4> held_{};
};

TEST_F(SharesTest, EachRankHasItsShareAndWhatOthersLeave) {
  Offer("akpu");
  EXPECT_EQ(Percentages(), (std::array{80, 10, 7, 3}));
  End('p');
  EXPECT_EQ(Percentages(), (std::array{80, 10, 0, 10}));
  End('a');
  EXPECT_EQ(Percentages(), (std::array{0, 50, 0, 50}));
  End('k');
  Offer("p");
  EXPECT_EQ(Percentages(), (std::array{0, 0, 67, 33}));
}

TEST_F(SharesTest, ABurstOfFreshWorkWaitsForNothingButSavesNoMoreForAnHoursRest) {
  Offer("kpu");
  Pass(3600 * kSecond);
  EXPECT_EQ(Offer("a"), "a");
  Pass(500 * kMillisecond);
  EXPECT_EQ(held_[0], 500 * kMillisecond);
  Pass(10 * kSecond);
  EXPECT_LT(held_[0], 9 * kSecond);
}

TEST_F(SharesTest, TheOldestWindowGoesFirstAndPausesOnlyAFewJobs) {
  EXPECT_EQ(Offer("pq", 9), "p");
  EXPECT_EQ(Offer("r", 8), "r");
  EXPECT_EQ(Offer("s", 7), "r");
  EXPECT_EQ(End('r'), "s");
  EXPECT_EQ(End('s'), "p");
  EXPECT_EQ(End('p'), "q");
}

TEST_F(SharesTest, LowerRanksGetTheWholeCoresThatAreLeft) {
  shares_.set_cores(2.5);
  EXPECT_EQ(Offer("pqr"), "pqr");
  Pass(kSecond);
  EXPECT_EQ(Offer("a"), "ap");
  EXPECT_EQ(Offer("b"), "ab");
  EXPECT_EQ(Offer("cd"), "abc");
  EXPECT_TRUE(shares_.contended());
}

}  // namespace
}  // namespace stitch
