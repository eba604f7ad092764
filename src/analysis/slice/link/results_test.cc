// A loop gives jobs to a pool, and only the order of its replies tells whose the results are.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct Results : testing::Test {
  Trace& Next() { return trace.At(now += 50); }
  void Call() {
    Next().Write(worker, store);
    Next().Receive(worker, store);
  }
  void HandBackAndReply(Id client) {
    Next().Write(worker, done, 8);
    Next().Poll(loop).Read(loop, done, 8).Write(loop, client);
  }
  void ServeBoth() {
    Next().Poll(loop).Receive(loop, a).Receive(loop, b);
    for (const Id client : {a, b}) Call(), HandBackAndReply(client);
  }
  void SetUp() override {
    trace.Write(worker, done, 8).Read(loop, done, 8);
    for (int round = 0; round < 40; ++round) ServeBoth();
  }

  Trace trace;
  Nanos now = 0;
  const Id loop = trace.Thread("loop"), worker = trace.Thread("worker");
  const Id a = trace.Inbound(), b = trace.Inbound(), c = trace.Inbound();
  const Id store = trace.Outbound(), done = trace.Object(ObjectKind::kEventFd);
};

TEST_F(Results, AreDoubtedUntilManyHaveComeInOrder) {
  const Sliced sliced = trace.Slice();
  EXPECT_TRUE(sliced.hops.front().doubts.Has(Doubt::kAmbiguous));
  EXPECT_TRUE(sliced.hops.back().doubts.empty());
  EXPECT_EQ(sliced.hops.back().calls.size(), 1);
}

TEST_F(Results, OneThatGoesToAYoungerRequestPutsAllInHandInDoubt) {
  Next().Poll(loop).Receive(loop, a).Receive(loop, b);
  Call();
  Next().Poll(loop).Receive(loop, c);  // It makes no call.
  HandBackAndReply(c);
  Call(), HandBackAndReply(a);
  Next().Write(loop, b);
  const Sliced sliced = trace.Slice();
  for (const Hop& hop : std::span(sliced.hops).last(3)) EXPECT_FALSE(hop.doubts.empty());
}

}  // namespace
}  // namespace stitch
