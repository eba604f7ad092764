// A thread sleeps on a futex while another polls for the answer to its call, as in Varnish.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct PolledFor : testing::Test {
  PolledFor() {
    trace.Block(poller, Op::kPoll).At(10).Receive(worker, client);
    trace.Write(worker, server).Await(worker, word);
  }
  void Answer(Nanos time) {
    trace.At(time).Arrive(server).Unblock(poller).At(time + 50).Signal(poller, word, worker);
    trace.Block(poller, Op::kPoll).Read(worker, server);
  }
  static Nanos InCalls(const Hop& hop) {
    Nanos sum = 0;
    for (const Segment& segment : hop.segments) sum += segment.call != kNone ? segment.duration : 0;
    return sum / kUnit;
  }

  Trace trace;
  const Id worker = trace.Thread("worker"), poller = trace.Thread("poller");
  const Id client = trace.Inbound(), server = trace.Outbound(80);
  const Id word = trace.Object(ObjectKind::kFutex);
};

TEST_F(PolledFor, TheWaitForTheFirstPieceOfAnAnswerIsTheCallees) {
  Answer(40'010);
  trace.At(40'100).Receive(worker, server).Write(worker, client);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(InCalls(sliced.hops.at(0)), 40'000);
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kWait, "poller"), 50);
}

TEST_F(PolledFor, AHangIsTheCallees) {
  const Sliced sliced = trace.At(5'000'000).Slice();
  const Hop& hop = sliced.open_hops.back();
  EXPECT_EQ(InCalls(hop), (hop.end - hop.start) / kUnit);
}

TEST_F(PolledFor, AWaitForALockThatSuchAThreadHoldsLeadsToItsCallee) {
  const Id waiter = trace.Thread("waiter"), second = trace.Inbound();
  const Id lock = trace.Object(ObjectKind::kFutex);
  trace.At(20).Receive(waiter, second).Lock(waiter, lock);
  // The poller wakes for other sockets too.
  trace.At(39'000).Unblock(poller).Block(poller, Op::kPoll);
  Answer(40'010);
  trace.Signal(worker, lock, waiter).Write(worker, client).Write(waiter, second);
  const Sliced sliced = trace.Slice();
  const Segment& wait = Longest(sliced.hops.at(1));
  EXPECT_EQ(wait.duration, 39'990 * kUnit);
  ASSERT_NE(wait.lead, kNone);
  EXPECT_EQ(sliced.hops[1].leads[wait.lead].peer.port, 80);
}

}  // namespace
}  // namespace stitch
