// Where replies begin and end if only the sizes of transfers can be seen.
#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"

namespace stitch {
namespace {

struct SizesAlone : testing::Test {
  void Control() { trace.Frame(thread, Framing::kUnknown, kFrameInTls | kFrameControl); }
  // All of a handshake but its end.
  void Greet(Id client) {
    trace.Receive(thread, client, 517), Control();
    trace.Write(thread, client, 1500), Control();
  }
  // Of the requests on that connection.
  std::vector<Nanos> Latencies(Id client) {
    const Sliced sliced = trace.At(20'000'000).Slice();
    std::vector<Nanos> latencies;
    for (const Hop& hop : sliced.hops) {
      if (hop.link.connection == client && (hop.flags & kHopSetUp) == 0)
        latencies.push_back((hop.end - hop.start) / kUnit);
    }
    return latencies;
  }

  Trace trace;
  const Id thread = trace.Thread("server");
};

TEST_F(SizesAlone, AServersFirstTicketsAreNoReply) {
  const auto serve = [&](Nanos time, bool with_handshake) {
    const Id client = trace.Inbound();
    trace.At(time), Greet(client);
    trace.At(time + 10).Poll(thread).Arrive(client, 80);
    if (with_handshake) {
      trace.Arrive(client, 120).Read(thread, client, 200).Write(thread, client, 574);
    } else {
      trace.Read(thread, client, 80), Control();
      trace.Write(thread, client, 574), Control();
      trace.Poll(thread).Receive(thread, client, 120);
    }
    trace.Poll(thread).At(time + 1'500'010).Poll(thread).Write(thread, client, 300).Poll(thread);
    return client;
  };
  const Id first = serve(0, true);
  serve(4'000'000, false);
  const Id later = serve(8'000'000, true);
  const std::vector<Nanos> whole = {1'500'000}, of_first = Latencies(first);
  EXPECT_EQ(Latencies(later), whole);
  const Sliced sliced = trace.Slice();
  for (const Hop& hop : sliced.hops) {
    if (hop.link.connection == first && !(hop.flags & kHopSetUp))
      EXPECT_TRUE(hop.doubts.Has(Doubt::kGuessedBounds));
  }
  KnownBug("the request ends at them", [&] { EXPECT_EQ(of_first, whole); });
}

// One read has the end of a handshake and a record of two bytes, which the framer calls a goodbye.
struct TwoBytes : SizesAlone {
  TwoBytes() {
    trace.State(trace.Outbound(81), SocketState::kConnected), Greet(client);
    trace.At(100).Receive(thread, client, 80 + 24);
    trace.Frame(thread, Framing::kUnknown, kFrameInTls | kFrameControl | kFrameGoodbye);
  }
  void Send(Nanos time, int32_t size) { trace.At(time).Write(thread, client, size), Control(); }
  void Close(SocketState state) {
    trace.State(client, state, thread).Call(thread, Op::kClose, client);
  }
  bool IsUndecided() {
    const auto undecided = [](const Hop& hop) { return hop.doubts.Has(Doubt::kMayBeSetUp); };
    return std::ranges::any_of(trace.At(20'000'000).Slice().hops, undecided);
  }

  const Id client = trace.Inbound();
};

TEST_F(TwoBytes, AreARequestIfTheirClientSendsMore) {
  Send(200, 574), Send(20'100, 40);
  trace.At(20'200).Receive(thread, client, 24);
  trace.Frame(thread, Framing::kUnknown, kFrameInTls | kFrameControl | kFrameGoodbye);
  trace.State(client, SocketState::kPeerClosed), Close(SocketState::kClosedAfter);
  EXPECT_EQ(Latencies(client), std::vector<Nanos>{20'000});
}

TEST_F(TwoBytes, AreARequestIfBothEndsStay) {
  Send(200, 574), Send(20'100, 40), trace.Poll(thread);
  EXPECT_EQ(Latencies(client), std::vector<Nanos>{20'000});
}

TEST_F(TwoBytes, AreAGoodbyeIfTheirClientClosesBeforeAnyAnswer) {
  trace.At(120).State(client, SocketState::kPeerClosed);
  Send(200, 574), Close(SocketState::kClosedAfter);
  EXPECT_EQ(Latencies(client), std::vector<Nanos>{});
  EXPECT_FALSE(IsUndecided());
}

TEST_F(TwoBytes, MayBeEitherIfTheirServerWritesAndCloses) {
  Send(200, 574), Close(SocketState::kClosed);
  EXPECT_EQ(Latencies(client), std::vector<Nanos>{});
  EXPECT_TRUE(IsUndecided());
}

TEST_F(SizesAlone, ALoopsReplyGoesOnAfterAPause) {
  const auto serve = [&](Nanos time, Nanos pause) {
    const Id client = trace.Inbound();
    trace.At(time).Poll(thread).Receive(thread, client).Write(thread, client, 20'000);
    trace.Block(thread, Op::kPoll).At(time + pause).Unblock(thread);
    trace.Write(thread, client).Poll(thread);
    return client;
  };
  const Id brief = serve(0, 1'000), paused = serve(4'000'000, 3'000'000);
  EXPECT_EQ(Latencies(brief), std::vector<Nanos>{1'000});
  const std::vector<Nanos> latencies = Latencies(paused);
  KnownBug("it ends at the pause", [&] { EXPECT_EQ(latencies, std::vector<Nanos>{3'000'000}); });
}

TEST_F(SizesAlone, ALongReplyThatOnlySilenceEndsIsInDoubtOnceAnotherHasPaused) {
  for (const Nanos time : {0, 4'000'000}) {
    const Id client = trace.Inbound();
    trace.At(time).Poll(thread).Receive(thread, client).Write(thread, client, 20'000);
    trace.Block(thread, Op::kPoll).At(time + 3'000'000).Unblock(thread).Write(thread, client);
  }
  const Id other = trace.Inbound();
  trace.At(8'000'000).Poll(thread).Receive(thread, other).Write(thread, other).Poll(thread);
  const std::vector<Hop> hops = trace.At(20'000'000).Slice().hops;
  EXPECT_FALSE(IsComplete(hops.at(0)));
  EXPECT_TRUE(hops.at(1).doubts.Has(Doubt::kGuessedBounds));
  EXPECT_TRUE(hops.at(2).doubts.empty());
}

}  // namespace
}  // namespace stitch
