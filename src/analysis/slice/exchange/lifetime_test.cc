#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct Lifetime : testing::Test {
  Trace trace;
  const Id thread = trace.Thread("server");
  const Id client = trace.Inbound(), database = trace.Outbound(3306);
};

TEST_F(Lifetime, AReplyWithNoFramesGoesOnAfterALongCall) {
  trace.Receive(thread, client).At(100).Write(thread, client, 20'000).Write(thread, database);
  trace.Block(thread, Op::kRead, database).At(5'000'000).Arrive(database).Unblock(thread, 100);
  const Sliced sliced = trace.At(5'200'000).Write(thread, client).Slice();
  ASSERT_EQ(sliced.hops.size(), 1);
  EXPECT_EQ(sliced.hops[0].end, kOrigin + 5'200'000 * kUnit);
  EXPECT_EQ(Callees(sliced.hops[0]), std::vector<uint64_t>{database});
}

// As MySQL's does inside TLS, when a query meets a locked row.
TEST_F(Lifetime, AReplyWithNoFramesGoesOnAfterAWaitOfItsClientsThread) {
  trace.Receive(thread, client).At(100).Write(thread, client).Block(thread, Op::kRead, client);
  trace.At(1'000).Arrive(client).Unblock(thread, 100).At(1'100).Write(thread, client, 20'000);
  trace.Await(thread, trace.Object(ObjectKind::kFutex)).At(3'000'000).Unblock(thread, 0);
  EXPECT_EQ(trace.Write(thread, client).Slice().hops.at(1).end, kOrigin + 3'000'000 * kUnit);
}

TEST_F(Lifetime, AReplyWhoseFramesAreLostIsInDoubt) {
  trace.Receive(thread, client).Frame(thread, Framing::kHttp1, kFrameBegins | kFrameEnds);
  trace.At(100).Write(thread, client).Frame(thread, Framing::kHttp1, kFrameBegins);
  const Sliced sliced = trace.Frame(thread, Framing::kHttp1, kFrameLost).At(500'000).Slice();
  EXPECT_TRUE(sliced.hops.at(0).doubts.Has(Doubt::kFramesLost));
}

// A caller that gave up looks for its callee in one window, as closed by then or as open.
TEST(Callee, ThatIsSlowIsToldOfInEachWindowUntilItIsFiled) {
  for (Nanos took = 1'000'000; took < 1'600'000; took += 20'000) {
    Trace trace;
    const Id thread = trace.Thread("server"), client = trace.Inbound();
    trace.Receive(thread, client).At(took).Write(thread, client);
    const Sliced sliced = trace.Block(thread, Op::kRead, client).At(3'000'000).Slice();
    EXPECT_EQ(sliced.open_hops.size() + sliced.late_hops.size(),
              sliced.last_filed - WindowOf(kOrigin))
        << took;
  }
}

}  // namespace
}  // namespace stitch
