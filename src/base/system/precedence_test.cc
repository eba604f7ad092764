#include "base/system/precedence.h"

#include <gtest/gtest.h>

#include <string>

namespace stitch {
namespace {

class PrecedenceTest : public ::testing::Test {
 protected:
  // One job for each letter: f, q or s. Returns those that start.
  std::string Offer(std::string_view jobs) {
    for (const char job : jobs) precedence_.Offer(RankOf(job), [this, job] { started_ += job; });
    again_ = precedence_.Start(now_);
    return std::exchange(started_, {});
  }
  std::string End(char job, Nanos time, Nanos cpu) {
    precedence_.Ended(RankOf(job), {now_, now_ + time, cpu});
    now_ += time;
    return Offer("");
  }
  static Precedence::Rank RankOf(char job) {
    return static_cast<Precedence::Rank>(std::string_view("fqs").find(job));
  }

  Precedence precedence_{4};
  Nanos now_ = kSecond;
  std::optional<Nanos> again_;
  std::string started_;
};

constexpr Nanos kJob = 10 * kMillisecond;

TEST_F(PrecedenceTest, EachRankGetsTheCoresThatThoseBeforeItLeave) {
  EXPECT_EQ(Offer("sssqf"), "fqss");
  EXPECT_EQ(Offer("qqq"), "qq");
  EXPECT_EQ(Offer("fffff"), "fffff");
  EXPECT_EQ(End('s', kJob, kJob), "");
}

TEST_F(PrecedenceTest, WithNoCoreFreeEachStillGetsItsShare) {
  EXPECT_EQ(Offer("ffffqqss"), "ffffqs");
  const Nanos began = now_;
  EXPECT_EQ(End('q', kJob, kJob), "");
  EXPECT_EQ(again_, began + 4 * kJob);
  now_ = *again_;
  EXPECT_EQ(Offer(""), "q");
  EXPECT_EQ(End('s', kJob, kJob), "");
  now_ = again_.value();
  EXPECT_EQ(Offer(""), "s");
}

TEST_F(PrecedenceTest, UnderAQuotaTheSharesAreOfThat) {
  precedence_.set_quota(0.25);
  EXPECT_EQ(Offer("fqq"), "fq");
  const Nanos began = now_;
  EXPECT_EQ(End('q', kJob, kJob), "");
  EXPECT_EQ(again_, began + 16 * kJob);
}

TEST_F(PrecedenceTest, CoresThatAQuotaWithholdsAreNotFree) {
  for (int i = 0; i < 2; ++i) {
    Offer("f");
    End('f', kSecond, kSecond / 4);
  }
  EXPECT_EQ(Offer("ssss"), "s");
  for (int i = 0; i < 3; ++i) {
    Offer("f");
    EXPECT_EQ(End('f', kSecond, kSecond), "s");
  }
}

}  // namespace
}  // namespace stitch
