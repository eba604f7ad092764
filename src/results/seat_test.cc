#include "results/seat.h"

#include <gtest/gtest.h>

#include "join/testing.h"
#include "results/link_gauge.h"

namespace stitch::results {
namespace {

TEST(Seat, TakesCompressedRecordsAndStoresABlockOnEachShelf) {
  HostWindowWriter writer;
  writer.AddHop(testing::HopBuilder("gateway", {1, 0}).Spend(Kind::kCpu, kMillisecond));
  const Bytes records(writer.Finish());
  Letter<wire::DeliverRequest> letter{.parts = SplitRecords({&records, 1}, 1)};
  letter.head.add_windows(0);
  CompressParts(letter);

  Seat seat({.era = 7}, 1);
  seat.Begin({letter}, {0, 4}, true);
  const Seat::Output output = seat.Finish({0, 4});
  const Block& heads = output.heads;
  ASSERT_EQ(heads.entries.size(), 1);
  const Block summed = SumHeads(std::vector{heads, heads});
  EXPECT_EQ(HeadOf(summed.entries[0]).requests, 2);
  const std::vector<Block> blocks = DecodeBlocks(EncodeBlocks(output.Blocks(summed)));
  ASSERT_EQ(blocks.size(), 3);
  for (const Block& block : blocks) EXPECT_EQ(block.windows.end, 4);
}

TEST(LinkGauge, OneFastTransferShowsThatTheLinkIsNotSlow) {
  LinkGauge gauge;
  gauge.NoteTransfer(1000, 30 * kMillisecond);
  EXPECT_FALSE(gauge.slow());
  gauge.NoteTransfer(1 << 20, 30 * kMillisecond);
  EXPECT_TRUE(gauge.slow());
  gauge.NoteTransfer(1 << 20, kMillisecond);
  EXPECT_FALSE(gauge.slow());
}

}  // namespace
}  // namespace stitch::results
