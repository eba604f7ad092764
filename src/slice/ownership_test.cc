#include "slice/trace_test.h"

namespace stitch {
namespace {

TEST(Ownership, AThreadPerConnectionProvesItsCalls) {
  Trace trace;
  const Id thread = trace.Thread("worker");
  const Id client = trace.Inbound();
  const Id database = trace.Outbound();
  for (const Nanos base : {0, 1000}) {
    trace.At(base).Block(thread, Op::kRead, client);
    trace.At(base + 100).Arrive(client).Wake(thread).At(base + 110).On(thread).Exit(thread, 100);
    trace.At(base + 130).Write(thread, database).Block(thread, Op::kRead, database);
    trace.At(base + 330).Arrive(database).Wake(thread).At(base + 335).On(thread).Exit(thread, 100);
    trace.At(base + 350).Write(thread, client);
  }
  const Sliced sliced = trace.Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  const Hop& hop = sliced.hops[1];
  EXPECT_EQ(hop.link.position, 100);
  EXPECT_EQ(hop.start, kOrigin + 1100 * kUnit);
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 200);
  EXPECT_EQ(Spent(hop, Kind::kRunqueue), 15);
  EXPECT_EQ(Spent(hop, Kind::kCpu), 35);
  ASSERT_EQ(hop.calls.size(), 1);
  EXPECT_EQ(hop.calls[0].link.position, 100);
  EXPECT_EQ(hop.calls[0].evidence, Evidence::kProven);
}

}  // namespace
}  // namespace stitch
