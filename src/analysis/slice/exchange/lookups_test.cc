#include <gmock/gmock.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct Lookups : testing::Test {
  Lookups() { trace.Receive(thread, client).At(10); }

  Trace& Frame(int32_t id, Status status = Status::kUnknown) {
    return trace.Frame(thread, Framing::kDns, kFrameBegins | kFrameEnds, 0, id, status);
  }
  Trace& SleepUntil(Nanos time) { return trace.Block(thread, Op::kPoll).At(time).Unblock(thread); }
  const Hop& Replied() {
    sliced = trace.Write(thread, client).At(kSecond / kUnit).Slice();
    return sliced.hops.at(0);
  }

  Trace trace;
  const Id thread = trace.Thread("server"), client = trace.Inbound();
  const Id first = trace.Object(ObjectKind::kOther), second = trace.Object(ObjectKind::kOther);
  Sliced sliced{{}};
};

TEST_F(Lookups, EachQueryIsACallThatEndsWithTheReplyOfItsId) {
  const Id name = trace.Named(ObjectKind::kEndpoint, "DNS lookup");
  trace.Write(thread, first), Frame(9).Add({0, thread, first, name, 9, Type::kNote}), Frame(4);
  SleepUntil(100).Read(thread, first), Frame(4, Status::kOk);
  SleepUntil(5'000).Write(thread, first), Frame(9);
  SleepUntil(5'100).Read(thread, first).Add({0, thread, first, 2, 9, Type::kCode});
  Frame(9, Status::kFailed);
  const Hop& hop = Replied();
  ASSERT_EQ(hop.calls.size(), 2);
  const Call& slow = hop.calls.at(Longest(hop).call);
  EXPECT_EQ(std::tuple((slow.end - slow.start) / kUnit, slow.outcome, slow.status, slow.code),
            std::tuple(5'090, Outcome::kReplied, Status::kFailed, 2));
  EXPECT_EQ(slow.operation.name, "DNS lookup");
  EXPECT_EQ(slow.evidence, Evidence::kProven);
}

TEST_F(Lookups, ASilentServerHasTheTimeThoughTheNextOneAnswers) {
  trace.Write(thread, first), Frame(9);
  SleepUntil(5'000).Write(thread, second), Frame(9);
  SleepUntil(5'010).Read(thread, second), Frame(9, Status::kOk);
  trace.Call(thread, Op::kClose, first).Call(thread, Op::kClose, second);
  const Hop& hop = Replied();
  ASSERT_EQ(hop.calls.size(), 2);
  EXPECT_EQ(Longest(hop).call, 0);
  EXPECT_EQ(hop.calls[0].outcome, Outcome::kClientLeft);
  EXPECT_EQ(hop.calls[1].outcome, Outcome::kReplied);
}

TEST_F(Lookups, OneThatAPoolMakesForALoopGoesWithTheCallThatFollows) {
  const Id worker = trace.Thread("worker"), feed = trace.Object(ObjectKind::kFutex);
  const Id inbox = trace.Object(ObjectKind::kEventFd);
  trace.Read(thread, inbox, 8).Write(thread, client).Await(worker, feed);
  for (const Nanos at : {1'000, 3'000, 5'000}) {
    const Id callee = trace.Outbound(81);
    trace.At(at).Poll(thread).Receive(thread, client).Signal(thread, feed, worker);
    trace.Block(thread, Op::kPoll).At(at + 10).Write(worker, first);
    trace.Frame(worker, Framing::kDns, kFrameBegins | kFrameEnds, 0, 9).Block(worker, Op::kPoll);
    trace.At(at + 900).Unblock(worker).Read(worker, first);
    trace.Frame(worker, Framing::kDns, kFrameBegins | kFrameEnds, 0, 9).Write(worker, inbox, 8);
    trace.Await(worker, feed).Unblock(thread).Read(thread, inbox, 8);
    trace.Call(thread, Op::kConnect, callee).Write(thread, callee);
    SleepUntil(at + 950).Receive(thread, callee).Write(thread, client);
  }
  sliced = trace.At(kSecond / kUnit).Slice();
  const Hop& hop = sliced.hops.at(3);
  ASSERT_EQ(hop.calls.size(), 2);
  EXPECT_EQ(Longest(hop).call, 0);
  EXPECT_EQ(hop.calls[1].server.port, 81);
}

// The loop has two results at once, and goes on with the later one first.
TEST_F(Lookups, ThoseThatEndTogetherGoWithTheirOwnCalls) {
  const Id inbox = trace.Object(ObjectKind::kEventFd);
  const std::array workers = {trace.Thread("worker"), trace.Thread("worker")};
  const std::array clients = {client, trace.Inbound()}, sockets = {first, second};
  const std::array callees = {trace.Outbound(81), trace.Outbound(81)};
  trace.Read(thread, inbox, 8);
  for (const Id worker : workers) trace.Write(worker, inbox, 8);
  trace.Read(thread, inbox, 8).Write(thread, client);
  const auto frame = [&](int i) {
    trace.Frame(workers[i], Framing::kDns, kFrameBegins | kFrameEnds, 0, 9);
  };
  for (const int i : {0, 1}) trace.At(1'000 + i).Poll(thread).Receive(thread, clients[i]);
  for (const int i : {0, 1}) trace.At(1'100 + 100 * i).Write(workers[i], sockets[i]), frame(i);
  trace.Block(thread, Op::kPoll);
  for (const int i : {1, 0})
    trace.At(2'001 - i).Read(workers[i], sockets[i]), frame(i), trace.Write(workers[i], inbox, 8);
  trace.At(2'010).Unblock(thread).Read(thread, inbox, 8);
  for (const int i : {1, 0})
    trace.At(2'021 - i).Call(thread, Op::kConnect, callees[i]).Write(thread, callees[i]);
  for (const int i : {1, 0})
    SleepUntil(3'000 - 100 * i).Receive(thread, callees[i]).Write(thread, clients[i]);
  sliced = trace.At(kSecond / kUnit).Slice();
  for (const int i : {0, 1})
    EXPECT_EQ(sliced.hops.at(1 + i).calls.at(0).start, kOrigin + (1'100 + 100 * i) * kUnit);
}

TEST_F(Lookups, ARequestThatQueuesBehindATimeOutIsToldWhatThatWaitedFor) {
  const Id other = trace.Inbound();
  trace.Write(thread, first), Frame(9);
  trace.Block(thread, Op::kPoll, 0, 5, kTimed).At(100).Arrive(other).At(5'000).Unblock(thread, 0);
  trace.Write(thread, first), Frame(9);
  SleepUntil(5'010).Read(thread, first), Frame(9, Status::kOk);
  trace.Write(thread, client).Read(thread, other).Write(thread, other);
  sliced = trace.At(kSecond / kUnit).Slice();
  const Segment& queued = Longest(sliced.hops.at(1));
  EXPECT_EQ(queued.doing, Kind::kNetwork);
  EXPECT_NE(queued.lead, kNone);
}

TEST_F(Lookups, AClosedPortRefuses) {
  trace.Write(thread, first), Frame(9);
  SleepUntil(50).Read(thread, first, -ECONNREFUSED).Call(thread, Op::kClose, first);
  EXPECT_EQ(Replied().calls.at(0).outcome, Outcome::kRefused);
}

}  // namespace
}  // namespace stitch
