#include "cluster/results/store/previews.h"

#include <gtest/gtest.h>

namespace stitch::results {
namespace {

class PreviewsTest : public ::testing::Test {
 protected:
  PreviewsTest() {
    for (const TenureId id : {1, 2}) state_.add_roster()->set_id(id);
    Extend(catalogs_.sealed, StretchOf(1, 1, {0, 100}));
  }

  void Add(uint64_t era, WindowRange windows, std::initializer_list<TenureId> late = {}) {
    wire::Stretch step = StretchOf(era, 1, windows);
    step.set_read_before(windows.end + 1);
    step.set_roster_revision(state_.roster().rbegin()->id());
    Lacks lacks;
    for (const TenureId tenure : late) lacks[tenure] += AsInterval(windows);
    AddPreview(catalogs_.provisional, step, true, lacks, state_);
  }
  WindowSet LackOf(int index, Progress progress = {}) const {
    return Lacking(catalogs_).Of(state_.roster(index), progress);
  }

  pb::ControlState state_;
  Catalogs catalogs_;
};

TEST_F(PreviewsTest, AreNoLargerAfterADayOfWaitingThanAfterAMinute) {
  size_t after_a_minute = 0;
  for (Window window = 20'000; window < 20'000 + WindowOf(24 * 3600 * kSecond); window += 4) {
    window % 8 == 0 ? Add(7, {window, window + 4}, {1, 2}) : Add(7, {window, window + 4}, {1});
    if (window == 20'120) after_a_minute = catalogs_.provisional.ByteSizeLong();
  }
  EXPECT_EQ(catalogs_.provisional.ByteSizeLong(), after_a_minute);
}

TEST_F(PreviewsTest, LackAHostWhereItWasLateAndAllHostsWhereTheySkipped) {
  Add(7, {100, 104});
  Add(7, {104, 106}, {2});
  Add(8, {110, 112});
  EXPECT_EQ(LackOf(0), WindowSet(Interval(106, 110)));
  EXPECT_EQ(LackOf(1), WindowSet(Interval(104, 110)));
  EXPECT_EQ(LackOf(1, {.complete_before = kEndOfTime, .data_before = 105}),
            WindowSet(Interval(104, 105)));
}

TEST_F(PreviewsTest, LackAHostThatJoinsTheRosterWithEarlierWindows) {
  Add(7, {100, 110});
  pb::Tenure& newcomer = *state_.add_roster();
  newcomer.set_id(3);
  newcomer.set_first_window(105);
  EXPECT_EQ(LackOf(2), WindowSet(Interval(105, 110)));
  Add(7, {110, 112});
  EXPECT_EQ(LackOf(2), WindowSet(Interval(105, 110)));
}

TEST_F(PreviewsTest, AreForgottenAsTheSealPassesThem) {
  Add(7, {100, 104}, {1});
  Add(8, {104, 110}, {2});
  wire::Previews& previews = catalogs_.provisional;
  EXPECT_FALSE(TrimPreviews(previews, 100));
  EXPECT_TRUE(TrimPreviews(previews, 106));
  EXPECT_EQ(previews.eras_size(), 1);
  wire::Previews::Lacks lacks;
  ASSERT_TRUE(lacks.ParseFromString(previews.lacks()));
  EXPECT_EQ(lacks.by_tenure_size(), 1);
  EXPECT_TRUE(TrimPreviews(previews, 110));
  EXPECT_EQ(previews.eras_size() + previews.lacks().size() + previews.sampled_size(), 0);
}

}  // namespace
}  // namespace stitch::results
