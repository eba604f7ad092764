// A client that is slow to read or to send is no fault of its server.
#include "analysis/slice/trace_test.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

struct SlowClient : testing::Test {
  SlowClient() { trace.At(10).Poll(server).Receive(server, client); }
  Trace& Delay(SocketDelay delay, int32_t value = 0) {
    return trace.Add(
        {0, 0, client, 0, value, Type::kSocket, Op::kOther, static_cast<uint8_t>(delay)});
  }
  const Hop& First() { return (sliced = trace.Slice()).hops.at(0); }

  Trace trace;
  const Id server = trace.Thread("server"), client = trace.Inbound();
  Sliced sliced{{}};
};

TEST_F(SlowClient, APollForRoomToWriteIsTheNetworks) {
  trace.Write(server, client), Delay(SocketDelay::kClosedWindow).Block(server, Op::kPoll);
  trace.At(50'010).Unblock(server).Write(server, client), Delay(SocketDelay::kSent);
  const Hop& hop = First();
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 50'000);
  EXPECT_EQ(Longest(hop).reason, Reason::kClosedWindow);
}

TEST_F(SlowClient, TheTicksOfATimerDoNotHideOneThatDoesNotRead) {
  trace.Write(server, client), Delay(SocketDelay::kClosedWindow);
  trace.Block(server, Op::kPoll, 0, 32, kTimed).At(40'010).Unblock(server, 0);
  trace.Block(server, Op::kPoll, 0, 32, kTimed).At(50'010).Unblock(server).Write(server, client);
  Delay(SocketDelay::kSent);
  EXPECT_EQ(Spent(First(), Kind::kNetwork), 50'000);
}

TEST_F(SlowClient, AReplyGoesOnAfterItsSocketIsClosed) {
  trace.Write(server, client), Delay(SocketDelay::kClosedWindow, 1);
  trace.At(20).Call(server, Op::kClose, client).At(3'000'010), Delay(SocketDelay::kSent);
  EXPECT_EQ(Spent(First(), Kind::kNetwork), 3'000'000);
}

TEST_F(SlowClient, AnOlderCollectorsReplyEndsAtTheClose) {
  trace.Write(server, client), Delay(SocketDelay::kClosedWindow);
  trace.At(5'010).Call(server, Op::kClose, client).At(3'000'000);
  EXPECT_EQ(First().end, kOrigin + 5'010 * kUnit);
}

TEST_F(SlowClient, AWaitForTheRestOfTheRequestIsTheNetworks) {
  trace.Block(server, Op::kPoll).At(60'010).Arrive(client).Unblock(server).Read(server, client);
  trace.Write(server, client);
  const Hop& hop = First();
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 60'000);
  EXPECT_EQ(Longest(hop).reason, Reason::kSlowSender);
}

TEST_F(SlowClient, TheTicksOfATimerDoNotHideIt) {
  trace.Block(server, Op::kPoll, 0, 16, kTimed).At(20'010).Unblock(server, 0);
  trace.Block(server, Op::kPoll, 0, 16, kTimed).At(40'010).Unblock(server, 0);
  trace.Block(server, Op::kPoll, 0, 16, kTimed).At(45'010).Arrive(client).Unblock(server);
  trace.Read(server, client).Write(server, client);
  EXPECT_EQ(Spent(First(), Kind::kNetwork), 45'000);
}

TEST_F(SlowClient, IsNotOneWhoseBytesWaitedForRoom) {
  const Id other = trace.Inbound();
  trace.At(20).Arrive(client).Receive(server, other).At(50'020).Write(server, other);
  trace.Poll(server).Arrive(client).Read(server, client, 200).Write(server, client);
  EXPECT_LT(Spent(First(), Kind::kNetwork), 100);
}

TEST_F(SlowClient, IsNotOneThatSendsOnlyOnceItsServerHasComeBack) {
  const Id other = trace.Inbound();
  trace.At(20).Receive(server, other).At(50'020).Write(server, other).Poll(server);
  trace.At(50'030).Receive(server, client).Write(server, client);
  EXPECT_GT(Spent(First(), Kind::kQueue), 49'000);
}

TEST_F(SlowClient, ALoopIsToBlameOnlyOnceTheRequestIsWhole) {
  const Id other = trace.Inbound();
  trace.Block(server, Op::kPoll).At(20'010).Arrive(other).Unblock(server).Read(server, other);
  trace.At(40'010).Arrive(client).At(50'010).Write(server, other);
  trace.Poll(server).Read(server, client).Write(server, client);
  const Hop& hop = First();
  EXPECT_EQ(Spent(hop, Kind::kNetwork), 40'000);
  EXPECT_EQ(Spent(hop, Kind::kQueue), 10'000);
}

// It passes a request on piece by piece, and corks them.
struct CorkingProxy : SlowClient {
  void BackEndSays(SocketDelay delay) {
    trace.Add({0, 0, back_end, 0, 0, Type::kSocket, Op::kOther, static_cast<uint8_t>(delay)});
  }
  void PassOn() { trace.Write(server, back_end), BackEndSays(SocketDelay::kHeldBack); }
  const Hop& Finish(Nanos sent) {
    trace.Block(server, Op::kPoll).At(sent), BackEndSays(SocketDelay::kSent);
    trace.At(sent + 500).Arrive(back_end).Unblock(server).Read(server, back_end);
    trace.Write(server, client);
    return First();
  }
  static Nanos For(const Hop& hop, Reason reason) {
    Nanos sum = 0;
    for (const Segment& segment : hop.segments)
      sum += segment.reason == reason ? segment.duration : 0;
    return sum / kUnit;
  }

  const Id back_end = trace.Outbound();
};

TEST_F(CorkingProxy, IsToBlameOnlyOnceTheRequestIsWhole) {
  for (const Nanos at : {50'010, 100'010}) {
    PassOn();
    trace.Block(server, Op::kPoll).At(at).Arrive(client).Unblock(server).Read(server, client);
  }
  PassOn();
  const Hop& hop = Finish(140'010);
  EXPECT_EQ(For(hop, Reason::kSlowSender), 100'000);
  EXPECT_EQ(For(hop, Reason::kHeldBack), 40'000);
}

TEST_F(CorkingProxy, IsItselfToBlameForWritingSlowly) {
  PassOn();
  trace.Block(server, Op::kPoll, 0, 100, kTimed).At(100'010).Unblock(server, 0);
  PassOn();
  const Hop& hop = Finish(100'020);
  EXPECT_LE(For(hop, Reason::kHeldBack), 10);
  EXPECT_EQ(Spent(hop, Kind::kSleep), 100'000);
}

TEST_F(CorkingProxy, LeavesItToTheCalleeIfTheRestLayUnread) {
  PassOn();
  trace.Block(server, Op::kPoll).At(20).Arrive(client);
  trace.At(100'010).Unblock(server).Read(server, client);
  PassOn();
  const Hop& hop = Finish(100'020);
  EXPECT_EQ(For(hop, Reason::kSlowSender) + For(hop, Reason::kHeldBack), 0);
  EXPECT_EQ(Longest(hop).call, 0);
}

}  // namespace
}  // namespace stitch
