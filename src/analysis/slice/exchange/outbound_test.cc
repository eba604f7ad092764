#include <gtest/gtest.h>

#include <cerrno>

#include "analysis/slice/trace_test.h"
#include "trace/event/task.h"

namespace stitch {
namespace {

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr Framing kHttp = Framing::kHttp1, kHttp2 = Framing::kHttp2;
constexpr Nanos kLate = 500'000;

// A thread has read a request, and makes one call for it.
struct OneCall : testing::Test {
  OneCall() { trace.Receive(thread, client).Frame(thread, kHttp, kWhole); }

  void Tell(Op op, uint8_t flags, FrameDetail detail, int32_t stream = 0) {
    trace.Add({0, thread, server, 0, stream, Type::kFrame, op, flags, detail.Pack()});
  }
  Trace& SleepUntil(Nanos time, int32_t ready = 1) {
    return trace.Block(thread, Op::kPoll).At(time).Unblock(thread, ready);
  }
  void Close() { trace.Call(thread, Op::kClose, server); }
  void Reply() { trace.Write(thread, client).Frame(thread, kHttp, kWhole); }
  Call Made() {
    const Sliced sliced = trace.At(2 * kLate).Slice();
    EXPECT_EQ(sliced.hops.at(0).calls.size(), 1);
    return sliced.hops.at(0).calls.at(0);
  }
  void Fail() { trace.Write(thread, client).Frame(thread, kHttp, kWhole, 0, 0, Status::kFailed); }
  bool IsUndecided() {
    return trace.At(2 * kLate).Slice().hops.at(0).doubts.Has(Doubt::kGuessedOutcome);
  }
  static Nanos EndOf(const Call& call) { return (call.end - kOrigin) / kUnit; }

  Trace trace;
  const Id thread = trace.Thread("caller");
  const Id client = trace.Inbound(), server = trace.Outbound(443);
};

TEST_F(OneCall, ThatOpensAWebSocketIsAnsweredByTheUpgrade) {
  trace.Write(thread, server).Frame(thread, kHttp, kWhole);
  SleepUntil(1'000).Receive(thread, server).Frame(thread, kHttp, kWhole, 0, 0, Status::kOk);
  trace.Frame(thread, Framing::kPush, kFrameControl).Write(thread, server, 6);
  SleepUntil(2'000).Receive(thread, server, 6).Read(thread, server, 0), Close(), Reply();
  const Call call = Made();
  EXPECT_TRUE(call.answered);
  EXPECT_EQ(call.outcome, Outcome::kReplied);
  EXPECT_EQ(EndOf(call), 1'000);
}

TEST_F(OneCall, OnANewConnectionIsAnsweredThoughThatTakesLongerThanADefinitionLasts) {
  trace.Write(thread, server).Frame(thread, kHttp, kWhole);
  SleepUntil(13'000'000).Receive(thread, server).Frame(thread, kHttp, kWhole), Reply();
  // The collector defines the socket only in the batches that have its events.
  std::vector<std::string> batches = trace.At(14'000'000).Encode();
  for (std::string& bytes : batches) {
    Batch batch;
    DecodeBatch(bytes, batch);
    if (batch.events.empty()) batch.objects.clear();
    bytes = EncodeBatch(batch);
  }
  EXPECT_TRUE(SliceBatches(batches).hops.at(0).calls.at(0).answered);
}

// It has read the head of an answer that has a length, and no more of that comes.
struct CallWithOnlyAHead : OneCall {
  CallWithOnlyAHead() {
    trace.Write(thread, server).Frame(thread, kHttp, kWhole);
    SleepUntil(1'000).Receive(thread, server);
    Tell(Op::kRead, kFrameBegins, {.framing = kHttp, .status = Status::kOk, .bounded = true});
  }
  Outcome Ending() { return Close(), Reply(), Made().outcome; }
};

TEST_F(CallWithOnlyAHead, HasNotFailedIfItsCallerNeverLooksForMore) {
  trace.Block(thread, Op::kSleep).At(kLate).Unblock(thread, 0);
  EXPECT_EQ(Ending(), Outcome::kLeftUnread);
}

TEST_F(CallWithOnlyAHead, HasTimedOutIfItsCallerPollsInVain) {
  SleepUntil(kLate, 0);
  EXPECT_EQ(Ending(), Outcome::kClientLeft);
}

TEST_F(CallWithOnlyAHead, HasTimedOutIfItsCallersReadRunsOutOfTime) {
  trace.Block(thread, Op::kRead, server).At(kLate).Unblock(thread, -EAGAIN);
  EXPECT_EQ(Ending(), Outcome::kClientLeft);
  EXPECT_EQ(EndOf(Made()), kLate);
}

TEST_F(CallWithOnlyAHead, HasTimedOutIfASignalEndsItsCallersRead) {
  trace.Block(thread, Op::kRead, server).At(kLate).Unblock(thread, -EINTR);
  EXPECT_EQ(Ending(), Outcome::kClientLeft);
}

// The same, on a loop that has another request in hand.
struct LoopWithOnlyAHead : CallWithOnlyAHead {
  LoopWithOnlyAHead() { trace.At(2'000).Receive(thread, trace.Inbound()); }
};

TEST_F(LoopWithOnlyAHead, HasNotTimedOutIfItsRequestWentOnAtOnce) {
  Reply(), SleepUntil(kLate, 0), Close();
  EXPECT_EQ(Made().outcome, Outcome::kLeftUnread);
  EXPECT_FALSE(IsUndecided());
}

TEST_F(LoopWithOnlyAHead, HasTimedOutIfItsRequestThenFails) {
  SleepUntil(kLate, 0), Close(), Fail();
  EXPECT_EQ(Made().outcome, Outcome::kClientLeft);
  EXPECT_FALSE(IsUndecided());
}

TEST_F(LoopWithOnlyAHead, IsUndecidedIfItsRequestThenSucceeds) {
  SleepUntil(kLate, 0);
  EXPECT_EQ(Ending(), Outcome::kLeftUnread);
  EXPECT_EQ(Made().status, Status::kUnknown);
  EXPECT_TRUE(IsUndecided());
}

// A sleep that follows from the head cannot have been set before that came.
TEST_F(OneCall, HasTimedOutIfItsLoopClosesItOnATimerThatIsOlderThanItsAnswer) {
  trace.Receive(thread, trace.Inbound()).Write(thread, server).Frame(thread, kHttp, kWhole);
  SleepUntil(100'000).Receive(thread, server);
  Tell(Op::kRead, kFrameBegins, {.framing = kHttp, .status = Status::kOk, .bounded = true});
  constexpr uint32_t kAge = kLate * kUnit / kMillisecond;
  trace.Block(thread, Op::kPoll).At(kLate).Wake(thread).On(thread);
  trace.Add({0, thread, 0, kAge, 0, Type::kExit, Op::kPoll}), Close(), Reply();
  EXPECT_EQ(Made().outcome, Outcome::kClientLeft);
  EXPECT_FALSE(Made().answered);
  EXPECT_FALSE(IsUndecided());
}

struct CallInTls : OneCall {
  CallInTls() {
    Tell(Op::kWrite, kFrameInTls | kWhole, {kHttp});
    trace.Write(thread, server);
  }
  void ReadTickets() { SleepUntil(3'000).Receive(thread, server, 500); }
  void Drain() { trace.Read(thread, server, -EAGAIN); }
  void TellHead() {
    Tell(Op::kRead, kFrameInTls | kFrameBegins,
         {.framing = kHttp, .status = Status::kOk, .bounded = true});
  }
  void ReadHead() { SleepUntil(4'000).Receive(thread, server, 10'000), TellHead(); }
  void ReadGoodbye() {
    trace.Receive(thread, server, 24);
    Tell(Op::kRead, kFrameInTls | kFrameControl | kFrameGoodbye, {kHttp});
  }
};

TEST_F(CallInTls, ThatTimesOutHadNoAnswerInItsSessionTickets) {
  ReadTickets(), SleepUntil(kLate, 0), Close(), Reply();
  const Call call = Made();
  EXPECT_FALSE(call.answered);
  EXPECT_EQ(call.outcome, Outcome::kClientLeft);
  EXPECT_EQ(EndOf(call), kLate);
}

TEST_F(CallInTls, ThatASignalEndsHadNoAnswerInItsSessionTickets) {
  ReadTickets(), trace.Block(thread, Op::kRead, server).At(kLate).Unblock(thread, -EINTR);
  Close(), Reply();
  EXPECT_EQ(Made().outcome, Outcome::kClientLeft);
}

TEST_F(CallInTls, ThatIsClosedOnlyAfterTheReplyHadNoAnswerInItsTickets) {
  ReadTickets(), Drain(), SleepUntil(kLate, 0), Reply(), Close();
  const Call call = Made();
  EXPECT_FALSE(call.answered);
  EXPECT_EQ(EndOf(call), kLate);
}

TEST_F(CallInTls, WhoseServerHangsUpHadNoAnswerInItsTickets) {
  ReadTickets(), SleepUntil(5'000).Read(thread, server, 0), Close(), Reply();
  const Call call = Made();
  EXPECT_FALSE(call.answered);
  EXPECT_EQ(call.outcome, Outcome::kServerClosed);
}

TEST_F(CallInTls, MayBeDecryptedOnlyOnceItsSocketIsDrained) {
  SleepUntil(4'000).Receive(thread, server), Drain();
  Tell(Op::kRead, kFrameInTls | kWhole, {kHttp, Status::kOk});
  Reply();
  const Call call = Made();
  EXPECT_EQ(call.outcome, Outcome::kReplied);
  EXPECT_EQ(EndOf(call), 4'000);
}

TEST_F(CallInTls, MayBeDecryptedOnlyOnceItsServersEndHasBeenRead) {
  ReadHead(), trace.Receive(thread, server).Read(thread, server, 0);
  Tell(Op::kRead, kFrameInTls | kFrameEnds, {kHttp});
  Close(), Reply();
  EXPECT_EQ(Made().outcome, Outcome::kReplied);
}

TEST_F(CallInTls, WhoseHeadIsRejectedHasNotTimedOut) {
  SleepUntil(4'000).Receive(thread, server, 10'000), Close(), Reply();
  EXPECT_TRUE(Made().answered);
}

TEST_F(CallInTls, WhoseCallerReadsAPartOfTheHeadAndGoesOnHasNotTimedOut) {
  SleepUntil(4'000).Receive(thread, server, 10'000);
  trace.Block(thread, Op::kSleep).At(kLate).Unblock(thread, 0), Close(), Reply();
  const Call call = Made();
  EXPECT_TRUE(call.answered);
  EXPECT_EQ(EndOf(call), 4'000);
}

TEST_F(CallInTls, WhoseCallerPollsWithTheRestUnreadHasNotTimedOut) {
  SleepUntil(4'000).Receive(thread, server, 10'000).Arrive(server);
  SleepUntil(kLate, 0), Close(), Reply();
  EXPECT_TRUE(Made().answered);
}

TEST_F(CallInTls, WhoseCallerTakesAPartOfTheHeadAndThenPollsIsUndecided) {
  SleepUntil(4'000).Receive(thread, server, 10'000);
  Tell(Op::kRead, kFrameInTls | kFrameControl, {kHttp});
  SleepUntil(kLate, 0), Close(), Reply();
  EXPECT_EQ(Made().outcome, Outcome::kLeftUnread);
  EXPECT_TRUE(IsUndecided());
}

TEST_F(CallInTls, IsCutOffByAGoodbyeThatIsReadWithDataIfItsRequestThenFails) {
  SleepUntil(4'000).Arrive(server, 500).Arrive(server, 24).Read(thread, server, 524), TellHead();
  Close(), Fail();
  EXPECT_EQ(Made().outcome, Outcome::kServerClosed);
}

TEST_F(CallInTls, IsCutOffByAGoodbyeInMidAnswer) {
  ReadHead(), SleepUntil(5'000), ReadGoodbye(), Close(), Reply();
  EXPECT_EQ(Made().outcome, Outcome::kServerClosed);
}

TEST_F(CallInTls, IsNotCutOffIfTheRestMayLieInItsLibrary) {
  ReadHead(), trace.At(50'000).State(server, SocketState::kPeerClosed), Close(), Reply();
  EXPECT_EQ(Made().outcome, Outcome::kLeftUnread);
}

struct CancelledStream : OneCall {
  // The head of the answer comes, and the start of its body.
  CancelledStream() {
    trace.Write(thread, server).Frame(thread, kHttp2, kWhole, 0, 1);
    SleepUntil(1'000).Receive(thread, server);
    Tell(Op::kRead, kFrameBegins, {.framing = kHttp2, .chunked = true}, 1);
    trace.Receive(thread, server);
  }
  Call Cancel() {
    trace.Write(thread, server, 13).Frame(thread, kHttp2, kFrameReset, 0, 1);
    Reply();
    return Made();
  }
};

TEST_F(CancelledStream, WhoseBodyStalledHasTimedOut) {
  SleepUntil(kLate, 0);
  const Call call = Cancel();
  EXPECT_EQ(call.outcome, Outcome::kClientLeft);
  EXPECT_FALSE(call.answered);
  EXPECT_EQ(EndOf(call), kLate);
}

TEST_F(OneCall, OfAGoroutineThatCancelsAStalledBodyHasTimedOutIfItsRequestThenFails) {
  trace = {};
  const Id carrier = trace.Thread("caller"), from = trace.Inbound(), to = trace.Outbound(443);
  trace.Add({0, carrier, 0, 1, 1, Type::kTask, Op::kOther, static_cast<uint8_t>(TaskStep::kRun)});
  trace.Receive(carrier, from).Frame(carrier, kHttp, kWhole);
  trace.Write(carrier, to).Frame(carrier, kHttp2, kWhole, 0, 1).At(1'000).Receive(carrier, to);
  trace.Add({0, carrier, to, 0, 1, Type::kFrame, Op::kRead, kFrameBegins,
             FrameDetail{.framing = kHttp2, .chunked = true}.Pack()});
  trace.At(kLate).Write(carrier, to, 13).Frame(carrier, kHttp2, kFrameReset, 0, 1);
  trace.Write(carrier, from).Frame(carrier, kHttp, kWhole, 0, 0, Status::kFailed);
  const Call call = Made();
  EXPECT_EQ(call.outcome, Outcome::kClientLeft);
  EXPECT_EQ(EndOf(call), kLate);
}

TEST_F(CancelledStream, WhoseCallerHasWorkedMeanwhileIsAnswered) {
  trace.At(kLate);
  const Call call = Cancel();
  EXPECT_TRUE(call.answered);
  EXPECT_EQ(EndOf(call), 1'000);
}

}  // namespace
}  // namespace stitch
