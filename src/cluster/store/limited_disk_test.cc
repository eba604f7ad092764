#include "cluster/store/limited_disk.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "base/sim/world.h"

namespace stitch {
namespace {

TEST(LimitedDisk, CountsTheHeapsOverflowUpToAThirdOfItsLimit) {
  sim::World world(1);
  sim::FakeDisk folder(world);
  uint64_t overflow = 0;
  LimitedDisk disk(folder, 900'000, [&] { return overflow; });
  disk.List();
  const auto write = [&](size_t bytes) { disk.Append("file", {Bytes(std::string(bytes, 'x'))}); };
  overflow = 900'000;
  write(550'000);
  EXPECT_THROW(write(100'000), Error);
  overflow = 200'000;
  write(100'000);
  EXPECT_THROW(write(100'000), Error);
  overflow = 0;
  write(200'000);
}

}  // namespace
}  // namespace stitch
