#include <functional>
#include <span>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr size_t kRequests = 12;
constexpr Nanos kApart = 10'000;

// A thread that reads requests, and others that each sleep on a futex of their own.
struct Stages : testing::Test {
  struct Stage {
    Id thread;
    Id feed;
  };

  Stage AddStage(std::string name) {
    const Stage stage = {trace.Thread(std::move(name)), trace.Object(ObjectKind::kFutex)};
    Rest(stage);
    return stage;
  }
  void Rest(Stage stage) { trace.Await(stage.thread, stage.feed); }
  void Pass(Id from, Stage to) { trace.Signal(from, to.feed, to.thread); }
  void Call(Id thread, Nanos at) {
    trace.At(at).Write(thread, database).Block(thread, Op::kRead, database);
    trace.At(at + 500).Arrive(database).Unblock(thread, 100);
  }

  // `before_call` may hold up the thread that makes the call.
  Sliced RunPipeline(const std::function<void(size_t request, Id caller)>& before_call) {
    const Stage parser = AddStage("parser");
    const Stage caller = AddStage("caller");
    const Stage writer = AddStage("writer");
    for (size_t i = 1; i <= kRequests; ++i) {
      const Nanos at = i * kApart;
      trace.At(at).Poll(reader).Receive(reader, client).At(at + 10);
      Pass(reader, parser);
      trace.At(at + 20);
      Pass(parser.thread, caller);
      Rest(parser);
      before_call(i, caller.thread);
      Call(caller.thread, at + 5000);
      trace.At(at + 5510);
      Pass(caller.thread, writer);
      Rest(caller);
      trace.At(at + 5520).Write(writer.thread, client);
      Rest(writer);
    }
    return trace.At(1'000'000).Slice();
  }

  Trace trace;
  const Id reader = trace.Thread("reader");
  const Id client = trace.Inbound();
  const Id database = trace.Outbound();
};

TEST_F(Stages, APipelinesCallsAreDealtByOrderOnceTheyAreMissed) {
  const Sliced sliced = RunPipeline([](size_t, Id) {});
  ASSERT_EQ(sliced.hops.size(), kRequests);
  for (const Hop& hop : std::span(sliced.hops).last(kRequests - 5)) {
    ASSERT_EQ(hop.calls.size(), 1);
    EXPECT_EQ(hop.calls[0].evidence, Evidence::kInferred);
    EXPECT_TRUE(hop.doubts.empty()) << "it had no rival";
    EXPECT_EQ(Spent(hop, Kind::kNetwork), 500);
  }
}

TEST_F(Stages, ALockBeforeAStagesCallIsTheRequests) {
  const Id holder = trace.Thread("holder");
  const Id lock = trace.Object(ObjectKind::kFutex);
  const Sliced sliced = RunPipeline([&](size_t request, Id caller) {
    const Nanos at = request * kApart;
    trace.At(at + 100).Lock(caller, lock).At(at + 4100).Signal(holder, lock, caller);
  });
  EXPECT_EQ(Spent(sliced.hops.back(), Kind::kLock, "holder"), 4000);
}

TEST_F(Stages, ACallForAnEarlierRequestIsTimeBehindItsStage) {
  const Id other = trace.Inbound();
  RunPipeline([&](size_t request, Id caller) {
    if (request != kRequests) return;
    const Nanos at = request * kApart;
    trace.At(at - 1000)
        .Poll(reader)
        .Receive(reader, other)
        .At(at + 30)
        .Poll(reader)
        .Write(caller, database);
    trace.Block(caller, Op::kRead, database).At(at + 4030).Arrive(database).Unblock(caller, 100);
    trace.At(at + 5100).Write(reader, other);
  });
  const Sliced sliced = trace.Slice();
  const Hop& last = sliced.hops.back();
  EXPECT_EQ(Spent(last, Kind::kNetwork), 500);
  const Segment& longest = Longest(last);
  EXPECT_EQ(longest.duration, 4000 * kUnit);
  EXPECT_EQ(longest.kind, Kind::kWait);
  EXPECT_EQ(last.actors.at(longest.actor).name, "writer");
  EXPECT_EQ(last.actors.at(longest.holder).name, "caller");
  EXPECT_EQ(longest.doing, Kind::kNetwork);
}

TEST_F(Stages, ABackgroundThreadsCallsDuringRequestsAreNoMisses) {
  const Id timer = trace.Thread("timer");
  const Stage flusher = AddStage("flusher");
  for (size_t i = 1; i <= kRequests; ++i) {
    const Nanos at = i * kApart;
    trace.At(at).Poll(reader).Receive(reader, client).At(at + 10);
    Pass(timer, flusher);
    Call(flusher.thread, at + 100);
    Rest(flusher);
    trace.At(at + 700).Write(reader, client);
  }
  for (const Hop& hop : trace.At(1'000'000).Slice().hops) {
    EXPECT_TRUE(hop.calls.empty());
    EXPECT_EQ(hop.flags, 0);
  }
}

TEST_F(Stages, ResultsThatComeBackWithNoWakeAreDealtByOrder) {
  const Stage worker = AddStage("worker");
  const Id inbox = trace.Object(ObjectKind::kEventFd);
  trace.Read(reader, inbox, 8);
  for (size_t i = 1; i <= kRequests; ++i) {
    const Nanos at = i * kApart;
    trace.At(at).Poll(reader).Receive(reader, client).At(at + 10);
    Pass(reader, worker);
    Call(worker.thread, at + 100);
    if (i <= 2) trace.Write(worker.thread, inbox, 8);
    Rest(worker);
    trace.At(at + 700).Poll(reader);
    if (i <= 2) trace.Read(reader, inbox, 8);
    trace.Write(reader, client);
  }
  const Sliced sliced = trace.At(1'000'000).Slice();
  for (const Hop& hop : std::span(sliced.hops).last(kRequests - 7)) EXPECT_EQ(hop.calls.size(), 1);
}

// A worker may leave the reply to another, and then write one for a call that it did not make.
TEST_F(Stages, AMissedCallCastsDoubtOnProofs) {
  const Stage one = AddStage("one");
  const Stage two = AddStage("two");
  const auto serve = [&](Nanos at, Stage caller, Stage writer) {
    trace.At(at).Poll(reader).Receive(reader, client).At(at + 10);
    Pass(reader, caller);
    Call(caller.thread, at + 100);
    if (caller.thread != writer.thread) {
      trace.At(at + 610);
      Pass(caller.thread, writer);
      Rest(caller);
    }
    trace.At(at + 700).Write(writer.thread, client);
    Rest(writer);
  };
  serve(kApart, one, one);
  serve(2 * kApart, two, two);
  serve(3 * kApart, one, one);
  serve(100 * kApart, one, two);
  serve(101 * kApart, two, two);
  const Sliced sliced = trace.At(2'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), 5);
  EXPECT_EQ(sliced.hops[2].calls.at(0).evidence, Evidence::kProven);
  EXPECT_EQ(sliced.hops[4].calls.at(0).evidence, Evidence::kInferred);
}

TEST_F(Stages, ALoopThatNudgesAnotherInMidRequestProvesNothing) {
  const Id loop = trace.Thread("loop");
  const Id other_client = trace.Inbound();
  const Id inbox = trace.Object(ObjectKind::kEventFd);
  const auto serve = [&](Nanos at) {
    trace.At(at).Poll(loop).Receive(loop, other_client);
    Call(loop, at + 100);
    trace.Write(loop, other_client).Poll(loop);
  };
  trace.Read(loop, inbox, 8);
  serve(kApart);
  trace.At(100 * kApart).Poll(reader).Receive(reader, client).Write(reader, inbox, 8);
  trace.Write(reader, client);
  serve(101 * kApart);
  const Sliced sliced = trace.At(2'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), 3);
  EXPECT_EQ(sliced.hops[0].calls.at(0).evidence, Evidence::kProven);
  EXPECT_EQ(sliced.hops[2].calls.at(0).evidence, Evidence::kInferred);
}

// The worker's one write tells of two results, so nothing ties it to the second.
TEST_F(Stages, ALoopThatGoesOnAfterAWorkersWakeWasWaitingForItsPool) {
  const Id worker = trace.Thread("worker");
  const Id other = trace.Inbound();
  const Id inbox = trace.Object(ObjectKind::kEventFd);
  trace.Read(reader, inbox, 8).At(10).Poll(reader).Receive(reader, other).Receive(reader, client);
  trace.At(20).Block(reader, Op::kPoll);
  trace.At(5020).Enter(worker, Op::kWrite, inbox).Wake(reader, worker).Exit(worker, 8);
  trace.On(reader).Exit(reader, 1).Read(reader, inbox, 8);
  trace.At(5030).Write(reader, other).At(5040).Write(reader, client).Poll(reader);
  const Sliced sliced = trace.At(1'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), 2);
  for (const Hop& hop : sliced.hops) {
    EXPECT_EQ(hop.actors[Longest(hop).actor].name, "worker");
    EXPECT_GE(Longest(hop).duration, 5000 * kUnit);
  }
}

// A worker lingers on its last connection in case more comes.
TEST_F(Stages, AnUnreadRequestQueuesBehindAPollThatTimesOut) {
  trace.Block(reader, Op::kPoll).At(100).Arrive(client).At(5100).Unblock(reader, 0);
  const Sliced sliced = trace.Read(reader, client).Write(reader, client).At(1'000'000).Slice();
  EXPECT_EQ(Spent(sliced.hops.at(0), Kind::kQueue, "reader"), 5000);
}

}  // namespace
}  // namespace stitch
