#include "base/heap/heap.h"

#include <gtest/gtest.h>

#include <string>

namespace stitch {
namespace {

constexpr size_t kLarge = 64 << 20;

// The allocator ignores a setting whose name it does not know, so each is tried.
class Heap : public ::testing::Test {
 protected:
  void SetUp() override {
    if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the sanitizer has its own allocator";
    ReturnFreeMemory();
    before_ = ResidentBytes();
    block_.assign(kLarge, 'x');
    ASSERT_TRUE(BlockIsResident());
  }

  bool BlockIsResident() const { return ResidentBytes() > before_ + kLarge / 2; }
  void FreeBlock() { std::string().swap(block_); }

 private:
  size_t before_ = 0;
  std::string block_;
};

TEST_F(Heap, CountsWhatIsAllocated) {
  EXPECT_GE(AllocatedBytes(), kLarge);
  FreeBlock();
  EXPECT_LT(AllocatedBytes(), kLarge);
}

TEST_F(Heap, GivesFreeMemoryBackWhenAsked) {
  FreeBlock();
  ReturnFreeMemory();
  EXPECT_FALSE(BlockIsResident());
}

TEST_F(Heap, CanGiveItBackAtOnce) {
  ReturnMemoryAtOnce(true);
  FreeBlock();
  ReturnMemoryAtOnce(false);
  EXPECT_FALSE(BlockIsResident());
}

}  // namespace
}  // namespace stitch
