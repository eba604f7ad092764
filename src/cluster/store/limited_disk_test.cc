#include "cluster/store/limited_disk.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "base/sim/world.h"

namespace stitch {
namespace {

class LimitedDiskTest : public ::testing::Test {
 protected:
  LimitedDiskTest() { disk_.List(); }

  void Write(const std::string& name, size_t kilobytes) {
    while (kilobytes-- > 0) disk_.Append(name, {Bytes(std::string(1000, 'x'))});
  }

  sim::World world_{1};
  sim::FakeDisk folder_{world_};
  uint64_t overflow_ = 0;
  LimitedDisk disk_{folder_, 900'000 + Disk::kBlockBytes, [this] { return overflow_; }};
};

TEST_F(LimitedDiskTest, FilesAndTheHeapsOverflowTogetherStayWithinTheLimit) {
  Write("file", 300);
  EXPECT_EQ(disk_.Spare(), 600'000 - disk_.reserve());
  overflow_ = disk_.RoomForOverflow();
  EXPECT_EQ(overflow_, 600'000 - disk_.reserve() / 2);
  Write("checkpoint", 45);
  EXPECT_EQ(disk_.RoomForOverflow(), overflow_);
  EXPECT_THROW(Write("checkpoint", 1), DiskFull);
  EXPECT_LE(disk_.used(), 900'000);
}

TEST_F(LimitedDiskTest, WritesThatCanWaitLeaveTheOverflowItsShare) {
  constexpr uint64_t kLimit = uint64_t{20} << 30;
  LimitedDisk large(folder_, kLimit, [this] { return overflow_; });
  large.List();
  for (const uint64_t overflow : {uint64_t{0}, kLimit / 40}) {
    overflow_ = overflow;
    EXPECT_EQ(large.RoomForOverflow() - large.Spare(), kLimit / 20);
  }
}

TEST_F(LimitedDiskTest, AnEmptyFileFitsIntoAFolderThatIsOverTheLimit) {
  overflow_ = 2'000'000;
  EXPECT_THROW(Write("file", 1), DiskFull);
  EXPECT_NO_THROW(disk_.Append("born", {}));
}

TEST_F(LimitedDiskTest, TheReserveHoldsAFewOfTheLargestWrites) {
  disk_.Append("residue", {Bytes(std::string(70'000, 'x'))});
  EXPECT_EQ(disk_.reserve(), 210'000);
  Write("file", 730);
  EXPECT_TRUE(disk_.Exhausted());
  Write("file", 100);
  EXPECT_THROW(Write("file", 1), DiskFull);
  EXPECT_EQ(disk_.TakeShortfall(), 1000);
}

TEST_F(LimitedDiskTest, AFileThatCouldNotBeRemovedIsNoShortageAndGoesLater) {
  Write("old", 500);
  Write("new", 400);
  folder_.faults.locked = true;
  EXPECT_THROW(disk_.Remove("old"), Error);
  disk_.RetryRemoves();
  EXPECT_THROW(Write("new", 1), Error);
  EXPECT_EQ(disk_.TakeShortfall(), 0);
  folder_.faults.locked = false;
  disk_.RetryRemoves();
  EXPECT_EQ(disk_.used(), 400'000);
  EXPECT_EQ(folder_.UsedBytes(), 400'000);
}

}  // namespace
}  // namespace stitch
