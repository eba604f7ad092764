#include "analysis/explain/why_test.h"

namespace stitch {
namespace {

using testing::Blames;
using testing::Why;
using testing::Workload;

// Requests stall at the ledger's disk, and then wait in `order` for a lock that others compute
// with.
Why With(Nanos contention, Nanos computing = 0) {
  const auto trouble = [=](Nanos now, Request& request) {
    if (computing > 0) Workload::Spend(request, 1, {computing * kMillisecond, Kind::kCpu, 0});
    if (now % kSecond > 100 * kMillisecond) return;
    Workload::Spend(request, 2, {80 * kMillisecond, Kind::kDisk, 0});
    Workload::Spend(request, 1,
                    {.duration = contention * kMillisecond,
                     .kind = Kind::kLock,
                     .actor = 0,
                     .doing = Kind::kCpu});
  };
  return {{.workers = 256}, {.workers = 256, .trouble = trouble}};
}

TEST(Herds, AreTheStallsOwnTime) {
  const Why why = With(20);
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kDisk, "ledger", ""));
  EXPECT_GT(cause.share, 0.95);
  EXPECT_EQ(cause.via.at(0).owner.kind, Kind::kLock);
}

TEST(Herds, StayACauseIfTheyAreAsLargeOrTheirTierComputesMore) {
  EXPECT_THAT(With(60).Causes().at(1), Blames(Kind::kLock, "order", ""));
  EXPECT_THAT(With(20, 5).Causes().at(1), Blames(Kind::kLock, "order", ""));
}

// Order's threads take turns at a pool, and some of those waits were followed to the ledger's disk.
TEST(Herds, TakeInAsManyWaitsAsWereFollowedToTheStall) {
  const auto causes = [](Nanos unfollowed) {
    const auto trouble = [=](Nanos now, Request& request) {
      if (now % kSecond > 100 * kMillisecond) return;
      Segment wait{80 * kMillisecond, Kind::kWait, 0};
      wait.doing = Kind::kNetwork;
      Workload::Spend(request, 1, wait);
      const Hop ledger = request.nodes[2].hop;
      Workload::Follow(request, {wait.duration, Kind::kDisk, 0}, &ledger);
      wait.duration = unfollowed * kMillisecond;
      Workload::Spend(request, 1, wait);
    };
    const Why why({.workers = 256}, {.workers = 256, .trouble = trouble});
    return why.Causes().at(0).share;
  };
  EXPECT_GT(causes(60), 0.95);
  EXPECT_LT(causes(100), 0.6);
}

}  // namespace
}  // namespace stitch
