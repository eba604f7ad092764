#include <sys/syscall.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr Nanos kMuchLater = 20'000'000;

// A server that has answered one request, and is then sent a message that gets no reply.
struct Unanswered : testing::Test {
  void ExpectOnlyTheAnswered(size_t requests) {
    const Sliced sliced = trace.At(kMuchLater + 1'000'000).Slice();
    EXPECT_EQ(sliced.hops.size(), requests);
    for (const Hop& hop : sliced.hops) EXPECT_LT(hop.end - hop.start, kMillisecond);
    EXPECT_TRUE(sliced.open_hops.empty());
    EXPECT_GT(sliced.Count(Unmatched::kNoReply), 0);
  }
  void ExpectAHang() {
    const Sliced sliced = trace.At(kMuchLater + 1'000'000).Slice();
    const auto hung = std::ranges::find(sliced.hops, kHopNoReply, &Hop::flags);
    ASSERT_NE(hung, sliced.hops.end());
    EXPECT_EQ(hung->end, kOrigin + kMuchLater * kUnit);
    EXPECT_GT(sliced.open_hops.size(), 30);
  }
  void HangUp() {
    trace.At(kMuchLater).Poll(front).Read(front, client, 0).Call(front, Op::kClose, client);
  }

  Trace trace;
  const Id front = trace.Thread("front");
  const Id client = trace.Inbound();
  const Id other = trace.Inbound();
};

struct OnItsOwnThread : Unanswered {
  OnItsOwnThread() {
    trace.Receive(front, client).Write(front, client).At(10).Receive(front, client);
  }
};

// A slow request is answered with its last eight bytes unread.
struct AnsweredEarly : Unanswered {
  AnsweredEarly() {
    trace.Arrive(client, 108).Read(front, client).At(50'000).Write(front, client);
    trace.At(50'010).Read(front, client, 8);
  }
};

TEST_F(AnsweredEarly, TheRestIsNoRequestAndLeavesTheThreadFree) {
  const Id database = trace.Outbound();
  trace.Read(front, client, 0).Call(front, Op::kClose, client);
  trace.At(51'000).Receive(front, other).Write(front, database);
  trace.At(51'500).Receive(front, database).Write(front, other);
  const Sliced sliced = trace.At(kMuchLater).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[1].calls.at(0).evidence, Evidence::kProven);
}

TEST_F(AnsweredEarly, TheRestIsNoPartOfTheNextRequest) {
  trace.Block(front, Op::kRead, client).At(60'000).Arrive(client).Unblock(front, 100);
  const Sliced sliced = trace.At(60'100).Write(front, client).At(kMuchLater).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[1].start, kOrigin + 60'000 * kUnit);
  EXPECT_EQ(sliced.hops[1].link.position, 108);
}

TEST_F(AnsweredEarly, TheRestIsARequestIfItGetsAReply) {
  const Sliced sliced = trace.Write(front, client).At(kMuchLater).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[1].start, kOrigin);
}

TEST_F(OnItsOwnThread, IsNoRequestWhenItsConnectionCloses) {
  trace.At(20).Block(front, Op::kRead, client);
  trace.At(kMuchLater).Unblock(front, 0).Call(front, Op::kClose, client);
  ExpectOnlyTheAnswered(1);
}

TEST_F(OnItsOwnThread, IsNoPartOfTheNextRequest) {
  trace.At(20).Read(front, client, -EAGAIN).Block(front, Op::kPoll);
  trace.At(kMuchLater).Unblock(front).Receive(front, client).Write(front, client);
  ExpectOnlyTheAnswered(2);
}

TEST_F(OnItsOwnThread, EndsWithTheWorkThatItCaused) {
  const Id database = trace.Outbound();
  trace.Write(front, database).At(500).Receive(front, database).At(510);
  trace.Block(front, Op::kRead, client).At(kMuchLater).Unblock(front, 0);
  const Sliced sliced = trace.Call(front, Op::kClose, client).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  EXPECT_EQ(sliced.hops[1].end, kOrigin + 510 * kUnit);
  EXPECT_EQ(sliced.hops[1].calls.size(), 1);
}

TEST_F(OnItsOwnThread, IsAHangWhileThatPollsForSomethingElse) {
  trace.Block(front, Op::kPoll).At(kMuchLater).Unblock(front).Call(front, Op::kClose, client);
  ExpectAHang();
}

struct OnALoop : Unanswered {
  void ServeAnother() {
    trace.At(1000).Poll(front).Receive(front, other).Write(front, other).Poll(front);
  }
};

TEST_F(OnALoop, IsNoRequestOnceALaterOneIsAnswered) {
  trace.At(10).Receive(front, client);
  ServeAnother();
  HangUp();
  ExpectOnlyTheAnswered(1);
}

TEST_F(OnALoop, IsAHangWhileItsCallIsOut) {
  trace.At(10).Receive(front, client).Write(front, trace.Outbound());
  ServeAnother();
  HangUp();
  ExpectAHang();
}

TEST_F(OnALoop, IsWholeIfItsReplyComesAfterAll) {
  trace.At(10).Receive(front, client);
  ServeAnother();
  const Sliced sliced = trace.At(kMuchLater).Poll(front).Write(front, client).Slice();
  EXPECT_EQ(sliced.hops.at(0).end, kOrigin + kMuchLater * kUnit);
  EXPECT_EQ(sliced.hops[0].flags, 0);
}

TEST_F(OnALoop, IsAHangIfFramesShowARequest) {
  trace.At(10).Receive(front, client).Frame(front, Framing::kHttp1, kFrameBegins | kFrameEnds);
  ServeAnother();
  HangUp();
  ExpectAHang();
}

struct ClosedOn : Unanswered {
  ClosedOn() {
    trace.Receive(front, client).Frame(front, Framing::kHttp1, kFrameBegins | kFrameEnds);
  }
  Status StatusOnceClosed() {
    return trace.Call(front, Op::kClose, client).At(kMuchLater).Slice().hops.at(0).status;
  }
};

TEST_F(ClosedOn, HasFailedHoweverSoon) {
  trace.At(50);
  EXPECT_EQ(StatusOnceClosed(), Status::kFailed);
}

TEST_F(ClosedOn, HasNotFailedIfItsClientLeftFirst) {
  trace.At(50'000).Read(front, client, 0);
  EXPECT_EQ(StatusOnceClosed(), Status::kUnknown);
}

TEST_F(ClosedOn, HasNotFailedIfAPollMayHaveToldOfThat) {
  const Id upstream = trace.Outbound();
  trace.Write(front, upstream).Block(front, Op::kPoll).At(50'000).Unblock(front);
  trace.Call(front, Op::kClose, upstream);
  EXPECT_EQ(StatusOnceClosed(), Status::kUnknown);
}

TEST_F(ClosedOn, HasFailedIfItsLoopHasJustHadItsAnswer) {
  const Id database = trace.Outbound();
  trace.Write(front, database).Block(front, Op::kPoll).At(500).Arrive(database);
  trace.At(510).Unblock(front).At(520).Read(front, database);
  EXPECT_EQ(StatusOnceClosed(), Status::kFailed);
}

struct InAPool : Unanswered {
  InAPool() {
    trace.Await(first, queue).Await(second, queue);
    trace.At(10).Receive(front, client).Signal(front, queue, first).Poll(front);
    trace.At(1000).Receive(front, other).Signal(front, queue, second).Poll(front);
    trace.Write(second, other).Await(second, queue);
  }

  const Id first = trace.Thread("first");
  const Id second = trace.Thread("second");
  const Id queue = trace.Object(ObjectKind::kFutex);
};

TEST_F(InAPool, IsNoRequestOnceEveryWorkerHasBeenFree) {
  trace.At(20).Await(first, queue);
  HangUp();
  ExpectOnlyTheAnswered(1);
}

TEST_F(InAPool, IsNoRequestThoughAThreadHasSleptElsewhereSinceBeforeIt) {
  const Id janitor = trace.At(0).Thread("janitor");
  const Id word = trace.Object(ObjectKind::kFutex);
  trace.Await(janitor, word).At(2).Receive(front, other).Signal(front, word, janitor);
  trace.Write(front, other).Poll(front).At(4).Await(janitor, trace.Object(ObjectKind::kFutex));
  trace.At(20).Await(first, queue);
  HangUp();
  ExpectOnlyTheAnswered(2);
}

TEST_F(InAPool, IsAHangWhileAWorkerIsStuck) {
  trace.At(20).Lock(first, trace.Object(ObjectKind::kFutex));
  HangUp();
  ExpectAHang();
}

TEST_F(InAPool, KeepsTheCallsOfItsOwnWorkerWhenTheProcessDies) {
  const Id x = trace.Outbound(), y = trace.Outbound();
  trace.At(20).Write(first, x).Block(first, Op::kRead, x);
  trace.At(2000).Receive(front, other).Signal(front, queue, second).Poll(front);
  trace.At(2010).Write(second, y).At(2020).Receive(second, y).At(kMuchLater);
  trace.Add({.thread = first, .type = Type::kEnd});
  for (const Id socket : {client, other, x, y}) {
    for (const Type type : {Type::kEnter, Type::kExit})
      trace.Add({0, second, socket, 0, 0, type, Op::kClose, 0, SYS_exit_group});
  }
  trace.Add({.thread = second, .type = Type::kEnd});
  const Sliced sliced = trace.At(kMuchLater + 1'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), 3);
  EXPECT_EQ(Callees(sliced.hops[0]), std::vector<uint64_t>{x});
  ASSERT_EQ(Callees(sliced.hops[2]), std::vector<uint64_t>{y});
  EXPECT_EQ(sliced.hops[2].calls[0].evidence, Evidence::kInferred);
}

}  // namespace
}  // namespace stitch
