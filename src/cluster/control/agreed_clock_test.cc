#include "cluster/control/agreed_clock.h"

#include <gtest/gtest.h>

#include "base/core/known_bug.h"

namespace stitch {
namespace {

constexpr Nanos kRight = 1'000'000 * kSecond;
constexpr Nanos kHour = 3600 * kSecond;
constexpr uint32_t kEpoch = 7;
constexpr Nanos kSlewOfASecond = kSecond / kSlewDivisor;

class Agreement : public ::testing::Test {
 protected:
  std::optional<Nanos> Hear(size_t members, std::vector<Nanos> clocks,
                            std::vector<Nanos> told = {}) {
    clock_.Update({members, std::move(clocks), std::move(told), sealed_, {}, {}, machines_, set_},
                  kSecond);
    return clock_.time();
  }
  KeptTime::Reading Tell(size_t members, std::vector<Nanos> clocks) {
    Hear(members, std::move(clocks));
    return *clock_.kept().reading();
  }
  // One on a member's machine, with the time that the cluster had before.
  void HearRunningCollector(uint32_t epoch = kEpoch) {
    machines_ = {1};
    clock_.NoteWitness(1, {kRight, true});
    clock_.kept().NoteCollector({kRight, epoch});
  }

  std::vector<uint64_t> machines_;
  std::vector<Nanos> set_;
  AgreedClock clock_;
  Nanos sealed_ = kRight - 2 * kSecond;
};

TEST_F(Agreement, TakesMostMembersOrOneThatKnows) {
  EXPECT_EQ(Hear(3, {kRight + kHour}), std::nullopt);
  EXPECT_EQ(Hear(5, {kRight + kHour, kRight}), std::nullopt);
  EXPECT_EQ(Hear(5, {kRight + kHour, kRight}, {kRight}), kRight);
}

TEST_F(Agreement, CanBeReachedByHalfOfTheMembers) {
  EXPECT_EQ(Hear(4, {kRight + kHour, kRight}), kRight);
  EXPECT_FALSE(clock_.confirmed());
  EXPECT_EQ(Hear(4, {kRight, kRight}), kRight);
  EXPECT_TRUE(clock_.confirmed());
}

TEST_F(Agreement, OfANewPairIsRightThoughOneIsSlow) {
  machines_ = {1, 2};
  sealed_ = 0;
  const auto time = Hear(2, {kRight, kRight - kHour});
  KnownBug("nothing tells which is right", [&] { EXPECT_EQ(time, kRight); });
}

TEST_F(Agreement, OfANewPairIsTheClockThatNtpHasSet) {
  machines_ = {1, 2};
  sealed_ = 0;
  set_ = {kRight};
  for (const Nanos wrong : {kRight - kHour, kRight - 3 * kSecond, kRight + kHour}) {
    clock_ = {};
    EXPECT_EQ(Hear(2, {wrong, kRight}), kRight);
    clock_ = {};
    EXPECT_EQ(Hear(3, {kRight, wrong}), kRight);
  }
}

TEST_F(Agreement, OwesNothingToNtpAgainstMostClocksOrTheSeal) {
  set_ = {kRight + kHour};
  EXPECT_EQ(Hear(3, {kRight + kHour, kRight, kRight}), kRight);
  clock_ = {};
  set_ = {kRight - kHour};
  EXPECT_EQ(Hear(2, {kRight - kHour, kRight}), kRight);
}

TEST_F(Agreement, OfTwoThatDifferTakesACollectorOnAThirdMachine) {
  machines_ = {1, 2};
  clock_.NoteWitness(1, {kRight + kHour});
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight);
  clock_.NoteWitness(2, {kRight});
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight);
  EXPECT_TRUE(clock_.disputed());
  clock_.NoteWitness(3, {kRight + kHour});
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight + kHour);
  EXPECT_TRUE(clock_.confirmed());
  EXPECT_FALSE(clock_.disputed());
}

TEST_F(Agreement, OfTwoThatDifferIsRightWithOneMachineOfCollectors) {
  sealed_ = 0;
  clock_.NoteWitness(1, {kRight});
  EXPECT_EQ(Hear(2, {kRight - kHour, kRight}), kRight);
}

TEST_F(Agreement, OutlastsThoseWhoMadeIt) {
  sealed_ = 0;
  for (const Nanos wrong : {kRight - kHour, kRight + kHour}) {
    EXPECT_EQ(Hear(3, {wrong, kRight, kRight}), kRight);
    EXPECT_EQ(Hear(3, {wrong, kRight}), kRight);
    EXPECT_EQ(Hear(3, {wrong}), kRight);
    EXPECT_EQ(Hear(1, {wrong}), kRight);
  }
}

TEST_F(Agreement, OfTwoClocksIsTheSlowerThatTheSealAllows) {
  EXPECT_EQ(Hear(3, {kRight + kHour, kRight}), kRight);
  EXPECT_EQ(Hear(3, {kRight - kHour, kRight}), kRight);
  EXPECT_FALSE(clock_.confirmed());
}

TEST_F(Agreement, OfTwoThatAreNearIsTheOneThatIsNotBehindTheSeal) {
  EXPECT_EQ(Hear(3, {kRight - 4 * kSecond, kRight}), kRight);
  clock_ = {};
  sealed_ = kRight + kSecond;
  EXPECT_EQ(Hear(3, {kRight + kHour, kRight}), kRight);
}

TEST_F(Agreement, OfTwoIsRightIfOneFellBehindDuringAStop) {
  sealed_ = kRight - kHour;
  for (const Nanos lag : {4 * kSecond, 600 * kSecond}) {
    clock_ = {};
    HearRunningCollector();
    EXPECT_NEAR(Tell(3, {kRight - lag, kRight}).time, kRight, kSlewOfASecond);
    EXPECT_EQ(clock_.kept().reading()->epoch, kEpoch);
  }
}

TEST_F(Agreement, OfTwoThatAreBothWrongMakesNoStep) {
  HearRunningCollector();
  EXPECT_NEAR(Tell(3, {kRight - 3 * kSecond, kRight + kSecond}).time, kRight, kSlewOfASecond);
}

TEST_F(Agreement, RisesNoFasterThanCollectorsFollowTogether) {
  HearRunningCollector();
  EXPECT_EQ(Tell(1, {kRight}).time, kRight);
  EXPECT_LT(Tell(1, {kRight + 2 * kSecond}).time, kRight + kSecond / 2);
  for (int second = 0; second < 100; ++second) Tell(1, {kRight + 2 * kSecond});
  EXPECT_EQ(clock_.kept().reading()->time, kRight + 2 * kSecond);
  EXPECT_EQ(clock_.kept().reading()->epoch, kEpoch);
}

TEST_F(Agreement, NumbersEachStepUnlessItTakesTheLastOneBack) {
  HearRunningCollector();
  EXPECT_EQ(Tell(1, {kRight + kHour}).epoch, kEpoch + 1);
  EXPECT_EQ(Tell(1, {kRight}).epoch, kEpoch);
  EXPECT_EQ(Tell(1, {kRight + 2 * kHour}).epoch, kEpoch + 2);
}

TEST_F(Agreement, OfALoneStitcherReturnsToItsCollectorsTimeAfterASuspension) {
  clock_.kept().NoteTold();
  Tell(1, {kRight - 3 * kSecond});
  HearRunningCollector(1);
  EXPECT_EQ(Tell(1, {kRight}).time, kRight);
}

TEST_F(Agreement, OwesNothingToTheFirstMember) {
  EXPECT_EQ(Hear(1, {kRight + kHour}), kRight + kHour);
  EXPECT_EQ(Hear(2, {kRight + kHour}), std::nullopt);
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight);
}

TEST_F(Agreement, FollowsMostClocksAndALoneOneThatIsSet) {
  EXPECT_EQ(Hear(3, {kRight, kRight, kRight}), kRight);
  EXPECT_EQ(Hear(3, {kRight, kRight + kHour, kRight + kHour}), kRight + kHour);
  EXPECT_EQ(Hear(1, {kRight}), kRight + kHour);
  EXPECT_EQ(Hear(1, {kRight + 2 * kHour}), kRight + 2 * kHour);
}

TEST_F(Agreement, CatchesUpAfterASuspension) {
  EXPECT_EQ(Hear(2, {kRight, kRight}), kRight);
  EXPECT_EQ(Hear(2, {kRight, kRight + kHour}, {kRight + kHour}), kRight + kHour);
}

TEST_F(Agreement, RunsSlowRatherThanStepBackIntoSealedTime) {
  const Nanos behind = kRight - 100 * kSecond;
  Nanos time = Hear(1, {behind}).value_or(0);
  EXPECT_NEAR(time, sealed_, 100 * kMillisecond);
  for (int second = 0; second < 5000; ++second) {
    sealed_ = time - 2 * kSecond;
    const Nanos before = std::exchange(time, Hear(1, {behind}).value_or(0));
    ASSERT_GE(time, std::min(before, sealed_));
  }
  EXPECT_EQ(time, behind);
}

}  // namespace
}  // namespace stitch
