#include "cluster/results/driver/loads.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>

namespace stitch::results {
namespace {

// Members that each have one partition, whose job takes a tenth of any member's time.
class LoadsTest : public ::testing::Test {
 protected:
  // Returns the jobs that each did in a step, on average over the second half.
  std::vector<double> Run(const std::vector<double>& besides, bool yields = false) {
    constexpr int kSteps = 200;
    Sites fit;
    std::vector<std::string> disks;
    for (size_t i = 0; i < besides.size(); ++i) fit[disks.emplace_back(std::to_string(i))];
    std::vector<double> jobs(besides.size());
    for (int step = 0; step < kSteps; ++step) {
      const std::vector<std::string> dealt = loads_.Deal(disks, fit, yields);
      now_ += kSecond / 2;
      for (size_t i = 0; i < besides.size(); ++i) {
        const auto own = static_cast<double>(std::ranges::count(dealt, disks[i]));
        if (2 * step >= kSteps) jobs[i] += 2 * own / kSteps;
        wire::Load& report = reports_[disks[i]];
        report.set_cores(2);
        report.set_steady_ns(now_);
        report.set_cpu_ns(report.cpu_ns() + std::lround((besides[i] + own / 10) * kSecond / 2));
      }
      loads_.Hear(reports_, now_);
    }
    return jobs;
  }

  static auto About(const std::vector<double>& jobs) {
    return ::testing::Pointwise(::testing::DoubleNear(0.15), jobs);
  }

  Loads loads_;
  std::map<std::string, wire::Load> reports_;
  Nanos now_ = 0;
};

TEST_F(LoadsTest, JobsStayAtTheirDisksWhileAllAreAtEaseOrAlike) {
  EXPECT_THAT(Run({0.35, 0.05, 0.1, 0.2}), About({1, 1, 1, 1}));
  EXPECT_THAT(Run({0.7, 0.72, 0.68, 0.7}), About({1, 1, 1, 1}));
  EXPECT_FALSE(loads_.Full());
  EXPECT_THAT(Run({0.85, 0.85, 0.85, 0.85}), About({1, 1, 1, 1}));
  EXPECT_TRUE(loads_.Full());
}

TEST_F(LoadsTest, ABusyMemberHandsItsJobsOnAndGetsThemBack) {
  EXPECT_THAT(Run({0.85, 0.5, 0.5, 0.5}), About({0, 1.33, 1.33, 1.33}));
  EXPECT_THAT(Run({0.5, 0.5, 0.5, 0.5}), About({1, 1, 1, 1}));
}

TEST_F(LoadsTest, ARepairSparesTheOwnersOfBacklogs) {
  loads_.set_backlogged({"0", "1"});
  EXPECT_THAT(Run({0.2, 0.2, 0.2, 0.2}, true), About({0, 0, 2, 2}));
  loads_.set_backlogged({"0", "1", "2", "3"});
  EXPECT_THAT(Run({0.2, 0.2, 0.2, 0.2}, true), About({1, 1, 1, 1}));
}

}  // namespace
}  // namespace stitch::results
