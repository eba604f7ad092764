#include "cluster/control/identity.h"

#include <gtest/gtest.h>

#include "base/sim/world.h"

namespace stitch {
namespace {

struct DatedDisk : sim::FakeDisk {
  using FakeDisk::FakeDisk;
  Nanos LastWriteOf(const std::string& /*name*/) override { return 5 * kSecond; }
};

TEST(Identity, AnUnmarkedFolderIsACopyIfItWasWrittenBeforeItWasMade) {
  sim::World world(1);
  for (const bool copied : {false, true}) {
    DatedDisk disk(world);
    disk.made_at = copied ? 9 * kSecond : kSecond;
    pb::Identity old;
    old.set_format(3);
    SaveIdentity(disk, old);
    for (int start = 0; start < 2; ++start) {
      ASSERT_TRUE(LoadIdentity(disk));
      EXPECT_EQ(IsCopiedFolder(disk), copied);
    }
    MarkFolder(disk);
    EXPECT_FALSE(IsCopiedFolder(disk));
  }
}

struct UndatedDisk : sim::FakeDisk {
  using FakeDisk::FakeDisk;
  uint32_t GenerationOf(const std::string& /*name*/) override { return generation; }
  uint32_t generation = 7;
};

TEST(Identity, ACopyIsToldWithNoBirthTimesToo) {
  sim::World world(1);
  UndatedDisk disk(world);
  disk.made_at = 0;
  disk.Append("born-0", {});
  EXPECT_FALSE(IsCopiedFolder(disk));
  MarkFolder(disk);
  EXPECT_FALSE(IsCopiedFolder(disk));
  ++disk.generation;
  EXPECT_TRUE(IsCopiedFolder(disk));
}

}  // namespace
}  // namespace stitch
