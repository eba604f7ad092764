#include "analysis/slice/small_vector.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace stitch::slice {
namespace {

TEST(SmallVector, DoesWhatAVectorDoes) {
  std::mt19937 random(1);
  SmallVector<int, 2> small;
  std::vector<int> plain;
  for (int step = 0; step < 20'000; ++step) {
    const size_t first = random() % (plain.size() + 1);
    const size_t last = first + random() % (plain.size() - first + 1);
    switch (random() % 7) {
      case 0:
        small.erase(small.begin() + first, small.begin() + last);
        plain.erase(plain.begin() + first, plain.begin() + last);
        break;
      case 1:
        small.insert(small.begin() + first, step);
        plain.insert(plain.begin() + first, step);
        break;
      case 2:
        small.resize(last + 1);
        plain.resize(last + 1);
        break;
      case 3:
        small = SmallVector<int, 2>(small);
        break;
      case 4: {
        const SmallVector<int, 2> moved = std::exchange(small, {});
        ASSERT_TRUE(small.empty());
        small = moved;
        break;
      }
      default:
        small.push_back(step);
        plain.push_back(step);
    }
    ASSERT_TRUE(std::ranges::equal(small, plain)) << step;
  }
}

TEST(SmallVector, ServesAsAQueueThatGrowsAndDrains) {
  std::mt19937 random(1);
  SmallVector<int, 2> small;
  std::vector<int> plain;
  for (int step = 0; step < 20'000; ++step) {
    const bool grows = step / 200 % 2 == 0;
    if (plain.empty() || random() % 4 < (grows ? 3 : 1)) {
      small.push_back(step);
      plain.push_back(step);
    } else {
      const size_t index = random() % plain.size() / (1 + step % 3);
      small.EraseFromQueue(&small[index]);
      plain.erase(plain.begin() + index);
    }
    if (step % 7 == 0) small = std::exchange(small, {});
    ASSERT_TRUE(std::ranges::equal(small, plain)) << step;
  }
}

}  // namespace
}  // namespace stitch::slice
