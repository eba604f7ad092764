#include "cluster/results/driver/policy.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

using enum PreviewPlan::Reason;

constexpr Window kNow = 1000;

Front FrontOf(std::initializer_list<Window> streams) {
  Front front{.open = streams.size(),
              .lead = std::max(streams),
              .received = std::min(streams),
              .replays = false};
  for (const Window passed : streams) ++front.passed[passed];
  return front;
}

TEST(ExactPolicy, JoinsWhatEveryHostHasPassedAndElseSaysWhatItWaitsFor) {
  Front front = FrontOf({kNow - 4, kNow, kNow});
  ExactFacts facts{.front = front, .position = {kNow - 20}, .clock = kNow};
  EXPECT_EQ(PlanExact(facts).goal.value().reach, kNow - 4);
  facts.awaited = kNow - 10;
  EXPECT_EQ(PlanExact(facts).goal.value().reach, kNow - 10);
  facts.unsealed = 3;
  EXPECT_FALSE(PlanExact(facts).goal);
  EXPECT_EQ(PlanExact(facts).reason, pb::Sealing::JOIN);
  facts.awaited = kNow - 19;
  EXPECT_EQ(PlanExact(facts).reason, pb::Sealing::NEWCOMERS);
  facts.enough_disks = false;
  EXPECT_EQ(PlanExact(facts).reason, pb::Sealing::COPIES);
  facts.position = {kNow - 5};
  EXPECT_EQ(PlanExact(facts).reason, pb::Sealing::HOSTS);
  front.served_before = 0;
  EXPECT_EQ(PlanExact(facts).reason, pb::Sealing::STITCHERS);
}

TEST(ExactPolicy, GathersAFewWindowsForAStepWhileAPreviewAnswers) {
  const Front front = FrontOf({kNow - 40, kNow, kNow});
  ExactFacts facts{.front = front, .position = {kNow - 42}, .clock = kNow, .rank = Rank::kExact};
  EXPECT_FALSE(PlanExact(facts).goal);
  facts.idle_for = 2 * kSecond;
  EXPECT_TRUE(PlanExact(facts).goal);
  facts.idle_for = 0;
  facts.position = {kNow - 45};
  EXPECT_TRUE(PlanExact(facts).goal);
}

TEST(ExactPolicy, SettlesEverythingOnceAllStreamsHaveEndedAndThenRests) {
  const Front front{.lead = kNow - 5, .data_before = kNow - 5};
  const Goal goal = WholeGoal(front, {kNow - 9, kNow - 8}, kNow).value();
  EXPECT_EQ(goal.reach, kNow - 5);
  EXPECT_TRUE(goal.everything);
  EXPECT_FALSE(WholeGoal(front, {kNow - 9, kNow - 8}, kNow, kNow - 6).value().everything);
  EXPECT_FALSE(WholeGoal(front, {kNow - 5, kNow - 5, true}, kNow));
}

TEST(ExactPolicy, SettlesNoWindowOfTheFuture) {
  EXPECT_EQ(WholeGoal(FrontOf({kNow + 50}), {kNow - 9}, kNow).value().reach, kNow + kSkewWindows);
}

TEST(ExactPolicy, StepsGrowWhileTheyAreQuickAndShrinkWhenTheSealWaitsLong) {
  EXPECT_EQ(NextStepWindows(8, 8, kSecond), 16);
  EXPECT_EQ(NextStepWindows(8, 1, kSecond), 8);
  EXPECT_EQ(NextStepWindows(8, 8, 5 * kSecond), 4);
  EXPECT_EQ(NextStepWindows(2, 2, 60 * kSecond), 2);
  EXPECT_EQ(NextStepWindows(64, 64, 0), 64);
}

TEST(JobPolicy, AJobStaysWithItsDiskUnlessThatNodeIsBusyAndAnotherMuchLess) {
  const std::vector<std::string> disks = {"a", "b", "c", "d"};
  EXPECT_EQ(DealJobs(disks, {{"a", 0.45}, {"b", 0.1}, {"c", 0.1}, {"d", 0.1}}), disks);
  EXPECT_EQ(DealJobs(disks, {{"a", 0.75}, {"b", 0.7}, {"c", 0.7}, {"d", 0.7}}), disks);
  EXPECT_EQ(DealJobs(disks, {{"a", 0.9}, {"b", 0.9}, {"c", 0.6}, {"d", 0.62}}),
            (std::vector<std::string>{"c", "d", "c", "d"}));
}

class PreviewPolicy : public ::testing::Test {
 protected:
  // The hosts stay there for so long.
  void Hold(Front front, Nanos duration) {
    front_ = std::move(front);
    for (const Nanos end = now_ + duration; now_ < end;) history_.Observe(front_, now_ += kTick);
  }
  PreviewPlan Plan() const { return PlanPreview(facts_); }

  static constexpr Nanos kTick = 100 * kMillisecond;
  Nanos now_ = 0;
  Front front_;
  FrontHistory history_;
  // All that hosts had passed at `kNow - 1` is stored.
  PreviewFacts facts_{.front = front_,
                      .history = history_,
                      .clock = kNow,
                      .stored_before = kNow - 2,
                      .shown = {kNow - 2, kNow - 2}};
};

TEST_F(PreviewPolicy, StartsOnlyOnceAWindowIsOverdue) {
  Hold(FrontOf({kNow - 1, kNow - 1, kNow - 1}), kSecond);
  Hold(FrontOf({kNow - 1, kNow, kNow}), 400 * kMillisecond);
  EXPECT_EQ(Plan().reason, kNotNeeded);
  Hold(front_, 300 * kMillisecond);
  EXPECT_EQ(Plan().reason, kGoesOn);
  EXPECT_EQ(Plan().first, kNow - 2);
  EXPECT_EQ(Plan().goal.reach, kNow);
}

TEST_F(PreviewPolicy, StartsLaterOnABusyClusterThatHasTheBatchesOfAllHosts) {
  facts_.busy = 0.7;
  Hold(FrontOf({kNow - 1, kNow - 1, kNow - 1}), 2 * kSecond);
  Hold(FrontOf({kNow - 1, kNow, kNow}), 900 * kMillisecond);
  EXPECT_EQ(Plan().reason, kGoesOn);
  front_.received = kNow;
  EXPECT_EQ(Plan().reason, kNotNeeded);
  Hold(front_, 300 * kMillisecond);
  EXPECT_EQ(Plan().reason, kGoesOn);
}

TEST_F(PreviewPolicy, StartsNoLaterOnABusyClusterWhoseHostsHaveUsedUpThatTime) {
  facts_.busy = 0.7;
  facts_.exact_reach = kNow;
  Hold(FrontOf({kNow - 1, kNow - 1, kNow - 1}), 2 * kSecond);
  Hold(FrontOf({kNow, kNow, kNow}), 700 * kMillisecond);
  front_.received = kNow;
  facts_.clock = kNow + 2;
  EXPECT_EQ(Plan().reason, kNotNeeded);
  facts_.clock = kNow + 3;
  EXPECT_EQ(Plan().reason, kGoesOn);
}

TEST_F(PreviewPolicy, StartsAtOnceWhenAMemberFalters) {
  facts_.busy = 0.7;
  Hold(FrontOf({kNow - 1, kNow - 1, kNow - 1}), 2 * kSecond);
  Hold(FrontOf({kNow, kNow, kNow}), kTick);
  EXPECT_EQ(Plan().reason, kNotNeeded);
  facts_.member_falters = true;
  EXPECT_EQ(Plan().reason, kGoesOn);
}

TEST_F(PreviewPolicy, OfANewCoordinatorNeedsNoHistoryToSeeThatResultsAreOld) {
  facts_.stored_before = kNow - 4;
  facts_.shown = {kNow - 4, kNow - 4};
  Hold(FrontOf({kNow - 3, kNow, kNow}), kTick);
  EXPECT_EQ(Plan().reason, kGoesOn);
}

TEST_F(PreviewPolicy, WaitsForNoLastHostWhenItsStepWouldBeTooLate) {
  facts_.running = true;
  facts_.stored_before = kNow - 30;
  facts_.shown = {kNow - 2, kNow - 1};
  Hold(FrontOf({kNow - 1, kNow - 1, kNow - 1}), kSecond);
  Hold(FrontOf({kNow - 1, kNow, kNow}), kTick);
  facts_.pressing = kNow - 2;
  EXPECT_EQ(Plan().reason, kNothingDue);
  facts_.pressing = kNow - 1;
  EXPECT_EQ(Plan().goal.reach, kNow);
}

TEST_F(PreviewPolicy, LeavesAClusterThatKeepsMostHostsBehindToAnExactLaneThatIsNearThem) {
  facts_.stored_before = kNow - 14;
  facts_.shown = {kNow - 14, kNow - 14};
  Front front = FrontOf({kNow - 12, kNow - 8, kNow - 8});
  front.kept_back = 3;
  Hold(front, 2 * kSecond);
  EXPECT_EQ(Plan().reason, kNotNeeded);
  EXPECT_EQ(RankOfExact(facts_, facts_.stored_before), Rank::kFresh);
  facts_.stored_before = kNow - 40;
  EXPECT_EQ(Plan().reason, kGoesOn) << "it waits for a host that may be dead";
}

TEST_F(PreviewPolicy, WaitsForPunctualHostsAndNotForThoseThatItLacks) {
  facts_.running = true;
  facts_.stored_before = kNow - 30;
  facts_.shown = {kNow - 2, kNow - 1};
  Hold(FrontOf({kNow - 29, kNow - 1, kNow, kNow}), kTick);
  EXPECT_EQ(Plan().reason, kNothingDue);
  Hold(FrontOf({kNow - 29, kNow, kNow, kNow}), kTick);
  EXPECT_EQ(Plan().reason, kGoesOn);
}

TEST_F(PreviewPolicy, LeavesAWindowToAnExactLaneThatIsCloseUntilItIsOverdue) {
  facts_.running = true;
  facts_.stored_before = kNow - 3;
  facts_.shown = {kNow - 2, kNow - 1};
  facts_.exact_reach = kNow;
  Hold(FrontOf({kNow - 1, kNow - 1}), kSecond);
  Hold(FrontOf({kNow, kNow}), kTick);
  EXPECT_EQ(Plan().reason, kNothingDue);
  EXPECT_EQ(RankOfExact(facts_, facts_.stored_before), Rank::kFresh);
  Hold(front_, kSecond);
  EXPECT_EQ(Plan().reason, kGoesOn);
}

TEST_F(PreviewPolicy, SkipsToTheNewestWindowWhenItIsFarBehindAndTheExactLaneGivesWay) {
  facts_.stored_before = kNow - 40;
  facts_.shown = {kNow - 40, kNow - 40};
  Hold(FrontOf({kNow, kNow}), kSecond);
  EXPECT_EQ(Plan().reason, kSkips);
  EXPECT_EQ(Plan().first, kNow - 2);
  EXPECT_EQ(RankOfExact(facts_, facts_.stored_before), Rank::kExact);
}

TEST_F(PreviewPolicy, LetsAnExactLaneGoFirstThatIsBehindOnlyByTheStepsUnderWay) {
  facts_.stored_before = kNow - 12;
  Hold(FrontOf({kNow, kNow}), 2 * kSecond);
  EXPECT_EQ(RankOfExact(facts_, kNow - 8), Rank::kExact);
  EXPECT_EQ(RankOfExact(facts_, kNow - 2), Rank::kFresh);
  Hold(FrontOf({kNow - 3, kNow, kNow}), kTick);
  EXPECT_EQ(RankOfExact(facts_, kNow - 3), Rank::kExact) << "no haste makes up for a late host";
}

TEST_F(PreviewPolicy, LeavesAllTimeToTheExactLaneWhileTheClusterKeepsMostHostsFarBehind) {
  facts_.stored_before = kNow - 90;
  facts_.shown = {kNow - 90, kNow - 90};
  Front front = FrontOf({kNow - 40, kNow - 40, kNow});
  front.kept_back = 2;
  Hold(front, 2 * kSecond);
  EXPECT_EQ(Plan().reason, kOverloaded);
  EXPECT_EQ(RankOfExact(facts_, facts_.stored_before), Rank::kFresh);
  front.kept_back = 0;
  Hold(front, 2 * kSecond);
  EXPECT_EQ(Plan().reason, kSkips);
}

TEST_F(PreviewPolicy, PreviewsAReplayOnlyOnceTheExactLaneCannotGoOn) {
  facts_.clock = 100 * kNow;
  Hold(FrontOf({kNow - 1, kNow + 30, kNow + 30}), 1500 * kMillisecond);
  EXPECT_EQ(Plan().reason, kNotNeeded);
  Hold(front_, kSecond);
  EXPECT_EQ(Plan().reason, kGoesOn);
  facts_.exact_reach = kNow;
  EXPECT_EQ(Plan().reason, kNotNeeded);
}

}  // namespace
}  // namespace stitch::results
