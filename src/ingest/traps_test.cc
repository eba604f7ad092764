// Known ways in which replicated logs have lost data, one scripted test for each.
#include <gmock/gmock.h>

#include "ingest/rig_test.h"
#include "protocol/methods.h"

namespace stitch {
namespace {

using ::testing::HasSubstr;

TEST(Ingest, SteadyStateStoresNoSlicedRecords) {
  Rig rig({});
  rig.world.RunFor(19 * kSecond);
  for (int i = 0; i < rig.nodes(); ++i) EXPECT_EQ(rig.Counters(rig.node(i)).spilled_bytes(), 0);
  EXPECT_TRUE(rig.Finish());
}

}  // namespace
}  // namespace stitch
