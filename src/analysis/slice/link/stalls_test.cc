// Which calls a reply takes once it has stalled.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr Nanos kSeconds = kSecond / kUnit;
constexpr FrameDetail kChunked = {.framing = Framing::kHttp1, .chunked = true};

// A loop has a long poll out. It begins a reply, and 0.4 s later makes a call that gets no answer.
bool SeemsToHang(bool after_the_poll, bool polls_again) {
  Trace trace;
  const Id loop = trace.Thread("loop"), client = trace.Inbound();
  const Id queue = trace.Outbound(81), store = trace.Outbound(82);
  trace.Write(loop, queue).Block(loop, Op::kPoll).At(3 * kSeconds).Unblock(loop, 1);
  trace.Receive(loop, client).Frame(loop, kChunked.framing, kFrameBegins | kFrameEnds);
  trace.Write(loop, client);
  trace.Add({0, loop, client, 0, 0, Type::kFrame, Op::kWrite, kFrameBegins, kChunked.Pack()});
  trace.Block(loop, Op::kPoll).At(3 * kSeconds + 400'000).Unblock(loop, after_the_poll);
  if (after_the_poll) trace.At(3 * kSeconds + 400'010).Receive(loop, queue);
  trace.Write(loop, polls_again ? queue : store).Block(loop, Op::kPoll);
  return !trace.At(8 * kSeconds).Slice().open_hops.empty();
}

TEST(Stalls, TakeACallThatATimerMade) { EXPECT_TRUE(SeemsToHang(false, false)); }

TEST(Stalls, TakeACallToAnotherPeerInTheTurnOfAPollsAnswer) {
  EXPECT_TRUE(SeemsToHang(true, false));
}

TEST(Stalls, TakeNoneThatCarriesOnTheLoopsOwnWork) { EXPECT_FALSE(SeemsToHang(true, true)); }

}  // namespace
}  // namespace stitch
