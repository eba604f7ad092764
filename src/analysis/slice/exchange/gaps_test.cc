#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"
#include "trace/event/endpoint.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

constexpr Nanos kSeconds = kSecond / kUnit;

// A gateway that has served one request, for which it called port 5432 from address 7.
class Gaps : public testing::Test {
 protected:
  Gaps() {
    trace.At(10).Receive(thread, client).Write(thread, callee);
    trace.At(20).Receive(thread, callee).Write(thread, client).Poll(thread);
  }

  void Ask(Nanos at) {
    trace.At(at).Receive(thread, client).Write(thread, callee).Block(thread, Op::kRead, callee);
  }

  // The trace so far, then one batch in which `lost` events of `length` are missing, and then 3 s
  // of quiet. The marker of a ring's gap is at its end, and that of a spool's at its beginning.
  Sliced SliceWithGap(Nanos length, Loss reason, uint64_t lost = 6000) {
    std::vector<std::string> batches = trace.Encode();
    BatchHeader header = ReadBatchHeader(batches.back());
    header.last = false;
    batches.back() = ReplaceBatchHeader(batches.back(), header);
    const auto add = [&](Nanos time, std::vector<Event> events) {
      ++header.sequence;
      header.first_event += std::exchange(header.events, 0);
      header.begin = std::exchange(header.progress, header.progress + time);
      batches.push_back(EncodeBatch({.header = header, .events = std::move(events)}));
    };
    begin = header.progress;
    header.lost[static_cast<size_t>(reason)] = lost;
    add(length,
        {{.time = reason == Loss::kSpoolFull ? begin : begin + length, .type = Type::kGap}});
    header.last = true;
    for (Event& report : survey) report.time = begin + length + 20 * kMillisecond;
    add(3 * kSecond, survey);
    return SliceBatches(batches);
  }

  Trace trace;
  const Id thread = trace.Thread("gateway");
  const Id client = trace.Inbound(80, 1);
  const Id callee = trace.Outbound(5432, 7);
  Nanos begin = 0;
  std::vector<Event> survey;  // It follows the gap.
};

TEST_F(Gaps, WhatWasOpenAtALongOneEndsThereAndDoesNotHang) {
  Ask(kSeconds + 50'000);
  for (const Loss reason : {Loss::kRingFull, Loss::kSpoolFull}) {
    const Sliced sliced = SliceWithGap(15 * kSecond, reason);
    EXPECT_EQ(sliced.open_hops.size(), 0);
    EXPECT_EQ(sliced.hops.at(1).end, begin);
    EXPECT_TRUE(sliced.hops[1].flags & kHopTruncated);
  }
}

TEST_F(Gaps, AReplyThatAShortOneLostIsNoHang) {
  Ask(kSeconds + 50'000);
  const Sliced sliced = SliceWithGap(20 * kMillisecond, Loss::kRingFull);
  EXPECT_EQ(sliced.open_hops.size(), 0);
  EXPECT_EQ(sliced.hops.at(1).end, begin + 20 * kMillisecond);
}

TEST_F(Gaps, SuchARequestIsFiledWhileTheJoinStillHoldsItsCallees) {
  Ask(kSeconds + 10'000);
  trace.At(kSeconds + 30'000).Add({.type = Type::kGap}).At(100 * kSeconds);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.at(1).end - sliced.hops[1].start, 20'000 * kUnit);
  EXPECT_LT(sliced.open_calls.size(), kHorizonWindows);
}

TEST_F(Gaps, ARequestWhoseReadAGapLostIsNoHang) {
  trace.At(kSeconds).Enter(thread, Op::kOther).At(kSeconds + 50'000).Arrive(client);
  EXPECT_EQ(SliceWithGap(20 * kMillisecond, Loss::kRingFull).open_hops.size(), 0);
}

TEST_F(Gaps, AHangOutlastsAShorterOne) {
  Ask(kSeconds);
  trace.At(5 * kSeconds);
  const Sliced sliced = SliceWithGap(kSecond, Loss::kRingFull);
  ASSERT_FALSE(sliced.open_hops.empty());
  EXPECT_GT(sliced.open_hops.back().end, begin + 3 * kSecond);
}

TEST_F(Gaps, AHangEndsAtAGapIfTheSurveyFindsNoClientWaiting) {
  trace.At(100).State(callee, SocketState::kConnected);
  Ask(kSeconds);
  trace.At(5 * kSeconds);
  const auto hangs = [&] {
    return SliceWithGap(kSecond, Loss::kRingFull).open_hops.back().end > begin + 3 * kSecond;
  };
  EXPECT_FALSE(hangs());
  EXPECT_LE(SliceWithGap(kSecond, Loss::kRingFull).hops.at(1).end, begin + kSecond);
  survey = {{0, 0, client, 200, 100, Type::kState, Op::kOther,
             static_cast<uint8_t>(SocketState::kAwaited)}};
  EXPECT_TRUE(hangs());
}

TEST_F(Gaps, AHangDoesNotGoOnBecauseAnotherUsesItsCallsConnection) {
  const Id next = trace.Thread("gateway");
  trace.At(100).State(callee, SocketState::kConnected);
  Ask(kSeconds);
  trace.At(5 * kSeconds);
  survey = {{0, next, callee, 200, 100, Type::kExit, Op::kRead}};
  const Sliced sliced = SliceWithGap(kSecond, Loss::kRingFull);
  EXPECT_LE(sliced.hops.at(1).end, begin + kSecond);
}

TEST_F(Gaps, AHangThatEndedInOneDoesNotGoOnToLaterOnes) {
  const Id next = trace.Thread("gateway");
  trace.At(100).State(callee, SocketState::kConnected);
  Ask(kSeconds);
  for (Nanos time = 5 * kSeconds; time < 48 * kSeconds; time += 2 * kSeconds)
    trace.At(time - 1'000).Poll(next).At(time).Add({.type = Type::kGap});
  EXPECT_LE(trace.At(50 * kSeconds).Slice().hops.at(1).end, kOrigin + 5 * kSecond);
}

TEST_F(Gaps, AHangThatHadOnlyJustBegunOutlastsAGap) {
  Ask(kSeconds + 50'000);
  trace.At(kSeconds + 250'000);
  EXPECT_FALSE(SliceWithGap(150 * kMillisecond, Loss::kRingFull).open_hops.empty());
}

TEST_F(Gaps, AHangThatBeginsAtAGapIsReported) {
  const Id lock = trace.Object(ObjectKind::kFutex);
  trace.At(kSeconds + 50'000).Receive(thread, client).Lock(thread, lock);
  const auto hangs = [&](Nanos length, SocketDelay state, int32_t written, uint32_t read) {
    survey = {
        {0, 0, client, read, written, Type::kSocket, Op::kOther, static_cast<uint8_t>(state)}};
    return !SliceWithGap(length, Loss::kRingFull).open_hops.empty();
  };
  EXPECT_TRUE(hangs(150 * kMillisecond, SocketDelay::kOpen, 100, 200));
  EXPECT_FALSE(hangs(150 * kMillisecond, SocketDelay::kOpen, 200, 200));
  EXPECT_FALSE(hangs(150 * kMillisecond, SocketDelay::kOpen, 100, 300));
  EXPECT_FALSE(hangs(150 * kMillisecond, SocketDelay::kEnded, 100, 200));
}

Event Counted(Id socket, SocketDelay state, uint32_t received, int32_t written) {
  return {0, 0, socket, received, written, Type::kSocket, Op::kOther, static_cast<uint8_t>(state)};
}

Event Surveyed(Id socket, SocketState state, uint32_t received, int32_t written) {
  return {0, 0, socket, received, written, Type::kState, Op::kOther, static_cast<uint8_t>(state)};
}

TEST_F(Gaps, AHangThatBeginsAtALongGapIsReported) {
  Ask(kSeconds + 50'000);
  survey = {Surveyed(client, SocketState::kAwaited, 200, 100)};
  EXPECT_FALSE(SliceWithGap(kSecond, Loss::kRingFull).open_hops.empty());
}

TEST_F(Gaps, AHangThatBeginsInAGapIsReported) {
  trace.At(kSeconds).Lock(thread, trace.Object(ObjectKind::kFutex));
  for (const SocketState state : {SocketState::kAwaited, SocketState::kUnread}) {
    survey = {Surveyed(client, state, 200, 100)};
    EXPECT_FALSE(SliceWithGap(kSecond, Loss::kRingFull).open_hops.empty());
  }
  survey = {Surveyed(client, SocketState::kAwaited, 105, 100)};
  EXPECT_TRUE(SliceWithGap(kSecond, Loss::kRingFull).open_hops.empty()) << "a goodbye";
}

TEST_F(Gaps, AHangInTheMiddleOfAReplyIsReportedAfterAGap) {
  trace.At(kSeconds).State(callee, SocketState::kConnected).Receive(thread, client);
  trace.Frame(thread, Framing::kPostgres, kFrameBegins | kFrameEnds).Write(thread, client);
  trace.Frame(thread, Framing::kPostgres, kFrameBegins).Write(thread, callee);
  trace.Block(thread, Op::kRead, callee).At(3 * kSeconds);
  const auto hangs_on = [&] {
    return SliceWithGap(20 * kMillisecond, Loss::kRingFull).open_hops.back().end >
           begin + 2 * kSecond;
  };
  EXPECT_TRUE(hangs_on()) << "the survey passes over a connection that had no packet";
  survey = {Counted(client, SocketDelay::kOpen, 200, 200)};
  EXPECT_TRUE(hangs_on());
  survey = {Counted(client, SocketDelay::kOpen, 200, 250)};
  EXPECT_FALSE(hangs_on());
}

TEST_F(Gaps, WhatTheSurveyFindsEndedTakesNoLaterWork) {
  Ask(kSeconds + 90'000);
  survey = {Counted(client, SocketDelay::kEnded, 201, 200),
            {0, thread, callee, 100, 100, Type::kExit, Op::kRead}};
  const Sliced sliced = SliceWithGap(20 * kMillisecond, Loss::kRingFull);
  EXPECT_EQ(sliced.hops.at(1).end, begin + 20 * kMillisecond);
}

TEST_F(Gaps, AnOlderRequestThatEndedInOneIsNoHang) {
  Ask(kSeconds);
  trace.At(kSeconds + 250'000);
  for (const SocketDelay state : {SocketDelay::kOpen, SocketDelay::kEnded}) {
    survey = {{0, 0, client, 200, 200, Type::kSocket, Op::kOther, static_cast<uint8_t>(state)}};
    const Sliced sliced = SliceWithGap(50 * kMillisecond, Loss::kRingFull);
    EXPECT_EQ(sliced.open_hops.size(), 0);
    EXPECT_NEAR(sliced.hops.at(1).end - begin, 50 * kMillisecond, kTick);
  }
}

TEST_F(Gaps, EachOfItsWindowsHasItsShareOfTheLoss) {
  trace.At(kSeconds - 50'000);
  for (const Loss reason : {Loss::kRingFull, Loss::kSpoolFull}) {
    std::map<Window, uint64_t> lost;
    for (const SlicedWindow& window : SliceWithGap(15 * kSecond, reason).windows) {
      const Ledger ledger = HostWindow::Decode(window.records.view()).ledger;
      if (const uint64_t count = ledger.lost[static_cast<size_t>(reason)])
        lost[window.window] = count;
    }
    std::map<Window, uint64_t> expected;
    for (Window window = 0; window < 30; ++window) expected[WindowOf(begin) + window] = 200;
    EXPECT_EQ(lost, expected);
  }
}

}  // namespace
}  // namespace stitch
