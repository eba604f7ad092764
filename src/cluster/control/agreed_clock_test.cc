#include "cluster/control/agreed_clock.h"

#include <gtest/gtest.h>

#include "base/core/known_bug.h"

namespace stitch {
namespace {

constexpr Nanos kRight = 1'000'000 * kSecond;
constexpr Nanos kHour = 3600 * kSecond;

class Agreement : public ::testing::Test {
 protected:
  std::optional<Nanos> Hear(size_t members, std::vector<Nanos> clocks,
                            std::vector<Nanos> told = {}) {
    clock_.Update({members, std::move(clocks), std::move(told), sealed_}, kSecond);
    return clock_.time();
  }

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

TEST_F(Agreement, OfTwoThatDifferTakesTwoMachinesOfCollectors) {
  clock_.NoteWitness(1, kRight + kHour);
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight);
  clock_.NoteWitness(2, kRight);
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight);
  EXPECT_FALSE(clock_.confirmed());
  clock_.NoteWitness(3, kRight + kHour);
  EXPECT_EQ(Hear(2, {kRight + kHour, kRight}), kRight + kHour);
  EXPECT_TRUE(clock_.confirmed());
}

TEST_F(Agreement, OfTwoThatDifferIsRightWithOneMachineOfCollectors) {
  sealed_ = 0;
  clock_.NoteWitness(1, kRight);
  KnownBug("a new pair goes by its slower clock",
           [&] { EXPECT_EQ(Hear(2, {kRight - kHour, kRight}), kRight); });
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
  KnownBug("it starts from the slower clock, while collectors have the earlier time",
           [&] { EXPECT_EQ(Hear(3, {kRight - 4 * kSecond, kRight}), kRight); });
}

TEST_F(Agreement, OfTwoThatAreBothWrongIsNotAhead) {
  KnownBug("the slow one is behind the seal, so the fast one counts",
           [&] { EXPECT_LE(Hear(3, {kRight - 3 * kSecond, kRight + kSecond}), kRight); });
}

TEST_F(Agreement, RisesNoFasterThanCollectorsFollowTogether) {
  EXPECT_EQ(Hear(1, {kRight}), kRight);
  KnownBug("it follows a step at once, and each collector at its own moment",
           [&] { EXPECT_LT(Hear(1, {kRight + 2 * kSecond}), kRight + kSecond / 2); });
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
