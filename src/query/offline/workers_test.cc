#include "query/offline/workers.h"

#include <gmock/gmock.h>

#include <vector>

#include "base/core/error.h"

namespace stitch::offline {
namespace {

TEST(InParallel, DoesEachPartOnce) {
  for (size_t count = 0; count < 300; ++count) {
    std::vector<int> calls(count);
    InParallel(count, [&](size_t index) { ++calls[index]; });
    ASSERT_THAT(calls, ::testing::Each(1));
  }
}

TEST(InParallel, DoesAllPartsAndThrowsTheFirstFailure) {
  std::vector<int> calls(100);
  const auto work = [&](size_t index) {
    ++calls[index];
    if (index % 7 == 3) throw Error("part {}", index);
  };
  EXPECT_THAT([&] { InParallel(calls.size(), work); }, ::testing::ThrowsMessage<Error>("part 3"));
  EXPECT_THAT(calls, ::testing::Each(1));
}

}  // namespace
}  // namespace stitch::offline
