#include "query/offline/spilled_results.h"

#include <gtest/gtest.h>

namespace stitch::offline {
namespace {

TEST(SpilledResults, SumRequestsOfEveryOrigin) {
  Summary summary;
  summary.Add({.nodes = {{.hop = {.host = "db-1", .tier = "db"}}}, .origin = Origin::kInternal});
  SpilledResults results;
  results.Add({.window = 5, .summary = Bytes(summary.Encode())});
  EXPECT_EQ(results.Summarize({5, 6}).RequestsOf({.origin = Origin::kInternal}), 1);
}

}  // namespace
}  // namespace stitch::offline
