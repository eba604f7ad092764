#include "base/system/workers.h"

#include <gtest/gtest.h>

#include <future>

#include "base/core/give_way.h"

namespace stitch {
namespace {

bool Comes(std::promise<void>& promise) {
  return promise.get_future().wait_for(std::chrono::minutes(1)) == std::future_status::ready;
}

TEST(Workers, AJobThatIsBlockedKeepsNoOtherRankFromItsCore) {
  std::promise<void> began, fresh, finished;
  Workers workers("fresh", "other", 1);
  workers.Run({Rank::kQuestion}, [&] {
    began.set_value();
    if (Comes(fresh)) finished.set_value();
  });
  ASSERT_TRUE(Comes(began));
  workers.Run({Rank::kFresh}, [&] { fresh.set_value(); });
  EXPECT_TRUE(Comes(finished));
}

TEST(Workers, AJobSleepsInGiveWayWhileAnOlderOneHasTheCoreAndThenGoesOn) {
  std::promise<void> began, finished;
  std::atomic<bool> over = false;
  std::atomic<int> steps = 0;
  int meanwhile = 0;
  Workers workers("fresh", "other", 1);
  workers.Run({.rank = Rank::kBacklog, .window = 2}, [&] {
    for (began.set_value(); !over; ++steps) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      GiveWay();
    }
    finished.set_value();
  });
  ASSERT_TRUE(Comes(began));
  workers.Run({.rank = Rank::kBacklog, .window = 1}, [&] {
    meanwhile = -steps;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    meanwhile += steps;
    over = true;
  });
  ASSERT_TRUE(Comes(finished));
  EXPECT_LE(meanwhile, 1);
}

TEST(Workers, EndWithJobsThatArePausedOrWaiting) {
  std::atomic<int> ran = 0;
  {
    std::promise<void> began;
    Workers workers("fresh", "other", 1);
    for (int window = 100; window > 0; --window) {
      workers.Run({.rank = Rank::kExact, .window = window}, [&] {
        if (ran++ == 0) began.set_value();
        for (const Nanos end = SteadyClock() + kSecond / 10; SteadyClock() < end;) GiveWay();
      });
    }
    ASSERT_TRUE(Comes(began));
  }
  EXPECT_LT(ran, 100);
}

}  // namespace
}  // namespace stitch
