#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr Framing kH2 = Framing::kHttp2;
constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

class CalledOff : public testing::Test {
 protected:
  Trace& Hear(Nanos time, uint8_t frame, int stream) {
    trace.At(time).Arrive(client).Unblock(loop).Read(loop, client);
    return trace.Frame(loop, kH2, frame, 0, stream).At(time + 5);
  }
  void Rest() { trace.Block(loop, Op::kPoll); }
  Hop Stream(uint32_t stream) {
    sliced = trace.At(2'000'000).Slice();
    return sliced->hops.at(std::ranges::find(sliced->hops, stream, &Hop::stream) -
                           sliced->hops.begin());
  }
  void SetUp() override { Rest(); }

  Trace trace;
  std::optional<Sliced> sliced;
  const Id loop = trace.Thread("loop"), client = trace.Inbound();
};

TEST_F(CalledOff, ItsCallersCancellationIsNotWhatItWaitedFor) {
  Hear(10, kWhole, 1), Rest();
  Hear(100, kWhole, 3), Rest();
  Hear(50'000, kFrameReset, 1), Rest();
  // Another stream may still bring what a request waits for.
  Hear(90'000, kWhole, 5).Write(loop, client).Frame(loop, kH2, kWhole, 0, 3), Rest();
  EXPECT_TRUE(Stream(1).leads.empty());
  EXPECT_GT(Spent(Stream(1), Kind::kWait), 49'000);
  EXPECT_FALSE(Stream(3).leads.empty());
}

TEST_F(CalledOff, ACallersGoodbyeOfTlsIsNotWhatItsCalleeWaitedFor) {
  trace.At(10).Arrive(client).Unblock(loop).Read(loop, client);
  trace.Frame(loop, Framing::kHttp1, kFrameInTls | kWhole).At(20), Rest();
  trace.At(500'000).Arrive(client, 31).Unblock(loop).At(500'010).Read(loop, client, 31);
  trace.Frame(loop, Framing::kHttp1, kFrameInTls | kFrameControl | kFrameGoodbye);
  trace.At(500'100).State(client, SocketState::kClosedAfter, loop).Call(loop, Op::kClose, client);
  const Hop hop = Stream(0);
  EXPECT_TRUE(hop.leads.empty());
  EXPECT_GT(Spent(hop, Kind::kWait), 499'000);
}

TEST_F(CalledOff, ItsTimeIsThatOfTheWorkerThatStillHasIt) {
  const Id slow = trace.Thread("slow"), quick = trace.Thread("quick");
  const Id feed = trace.Object(ObjectKind::kFutex);
  trace.Await(slow, feed).Await(quick, feed);
  const auto serve = [&](Nanos time, int stream, Id worker) {
    Hear(time, kWhole, stream).Signal(loop, feed, worker), Rest();
    trace.At(time + 500).Write(worker, client).Frame(worker, kH2, kWhole, 0, stream);
    trace.Await(worker, feed);
  };
  serve(10, 1, slow);
  serve(100, 3, quick);
  Hear(500'000, kWhole, 5).Signal(loop, feed, slow), Rest();
  trace.At(500'100).Block(slow, Op::kSleep);
  serve(500'200, 7, quick);
  Hear(600'100, kFrameReset, 5), Rest();
  const Id stack = trace.Stack("count_stock\n");
  Hear(700'000, kWhole, 9).Signal(loop, feed, quick), Rest();
  trace.At(700'100).Block(quick, Op::kSleep).At(750'100).Unblock(slow, 0);
  trace.Add({0, 0, stack, static_cast<uint32_t>(250'000 * kUnit / kMicrosecond),
             static_cast<int32_t>(slow), Type::kSample, Op::kSleep});
  trace.Await(slow, feed);
  Hear(800'100, kFrameReset, 9), Rest();
  const Hop next = Stream(9);
  EXPECT_EQ(next.stacks.at(Longest(next).stack), "count_stock\n");
  const Hop hop = Stream(5);
  EXPECT_EQ(Spent(hop, Kind::kSleep), 100'000);
  EXPECT_EQ(hop.actors.at(Longest(hop).actor).name, "slow");
}

TEST_F(CalledOff, ItDidNotAwaitWhatNoRequestAwaits) {
  const Id worker = trace.Thread("worker"), feed = trace.Object(ObjectKind::kFutex);
  const Id database = trace.Outbound(5432), audit = trace.Outbound(9000);
  trace.Await(worker, feed);
  const auto begin = [&](Nanos time, int stream) {
    Hear(time, kWhole, stream).Signal(loop, feed, worker);
    trace.At(time + 10).Write(worker, audit).Block(worker, Op::kPoll);
  };
  for (int stream = 1; stream < 10; stream += 2) {
    const Nanos time = stream * 20'000;
    begin(time, stream);
    trace.At(time + 20).Write(loop, database), Rest();
    trace.At(time + 100).Arrive(database).Unblock(loop).Read(loop, database);
    trace.Write(loop, client).Frame(loop, kH2, kWhole, 0, stream), Rest();
    trace.At(time + 30'000).Arrive(audit).Unblock(worker).Read(worker, audit).Await(worker, feed);
  }
  begin(1'700'000, 11), Rest();
  Hear(1'720'000, kFrameReset, 11), Rest();
  EXPECT_TRUE(Stream(11).calls.empty());
}

}  // namespace
}  // namespace stitch
