#include "analysis/slice/bookmark.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace stitch::slice {
namespace {

TEST(Bookmark, FindsWhatAPlainSearchDoesHoweverTheListChanges) {
  std::mt19937 random(1);
  const auto any_time = [&] { return static_cast<Nanos>(random() % 50); };
  const Bookmark bookmark;
  for (int step = 0; step < 20'000; ++step) {
    std::vector<Nanos> times(random() % 40);
    std::ranges::generate(times, any_time);
    std::ranges::sort(times);
    const Nanos time = any_time();
    ASSERT_EQ(bookmark.LastBefore(times, time, std::identity()) + 1,
              std::ranges::lower_bound(times, time) - times.begin());
  }
}

}  // namespace
}  // namespace stitch::slice
