// Where TLS is read, only plaintext bounds a message.
#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"

namespace stitch {
namespace {

using testing::Combine;
using testing::Values;

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;
constexpr uint8_t kSetUp = kFrameControl | kFrameInTls;
constexpr int32_t kHello = 517, kFinished = 80, kTickets = 510, kAlert = 24;
constexpr Nanos kWork = 300'000;

// The size of the first read after the handshake's end, and the reads that follow it.
struct InTls : testing::TestWithParam<std::tuple<int32_t, int>> {
  void SetUp() override {
    const auto [first, more] = GetParam();
    trace.At(0).Receive(loop, client, kHello).Frame(loop, Framing::kUnknown, kSetUp);
    Write(1500).Frame(loop, Framing::kUnknown, kSetUp);
    trace.At(1'000).Receive(loop, client, kFinished + first);
    // The probe places what it has decrypted near the end of the read.
    Plaintext(Op::kRead, kHello + kFinished + first - 100, more == 0 ? kWhole : kFrameBegins);
    for (int read = 1; read <= more; ++read) {
      trace.Receive(loop, client, 1000);
      if (read == more)
        Plaintext(Op::kRead, kHello + kFinished + first + 1000 * (read - 1), kFrameEnds);
    }
    Write(kTickets).Poll(loop);
  }

  void Plaintext(Op op, uint32_t position, uint8_t flags, FrameDetail detail = {}) {
    detail.framing = Framing::kHttp1;
    trace.Add({0, loop, client, position, 0, Type::kFrame, op,
               static_cast<uint8_t>(flags | kFrameInTls), detail.Pack()});
  }
  Trace& Write(int32_t size) {
    written += size;
    return trace.Write(loop, client, size);
  }
  void Reply(uint8_t flags, Status status = Status::kOk) {
    trace.At(1'000 + kWork).Poll(loop);
    Plaintext(Op::kWrite, written, flags, {.status = status, .bounded = flags != kWhole});
    Write(200).Poll(loop);
  }
  void SayGoodbye() { Write(kAlert).Frame(loop, Framing::kHttp1, kSetUp | kFrameGoodbye); }
  void ClientCloses(Nanos time) {
    trace.At(time).State(client, SocketState::kPeerClosed).Poll(loop).Read(loop, client, 0);
  }
  Hop CloseAndSlice() {
    trace.State(client, SocketState::kClosedAfter, loop).Call(loop, Op::kClose, client);
    std::vector<Hop> hops = trace.At(9'000'000).Slice().hops;
    std::erase_if(hops, [](const Hop& hop) { return (hop.flags & kHopSetUp) != 0; });
    EXPECT_EQ(hops.size(), 1);
    return hops.at(0);
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound();
  uint32_t written = 0;
};

INSTANTIATE_TEST_SUITE_P(Sizes, InTls, Combine(Values(200, 24'000, 260'000), Values(0, 1, 3)));

TEST_P(InTls, TicketsAreNoReply) {
  Reply(kWhole, Status::kFailed);
  ClientCloses(1'000'000);
  const Hop hop = CloseAndSlice();
  EXPECT_EQ(hop.status, Status::kFailed);
  EXPECT_EQ(hop.end - hop.start, kWork * kUnit);
}

TEST_P(InTls, AKeyUpdateOrAGoodbyeAfterTheReplyDoesNotLengthenIt) {
  Reply(kWhole);
  trace.At(kWork + 30'000);
  Write(27);
  ClientCloses(kWork + 70'000);
  SayGoodbye();
  const Hop hop = CloseAndSlice();
  EXPECT_EQ(hop.outcome, Outcome::kReplied);
  EXPECT_EQ(hop.end - hop.start, kWork * kUnit);
}

TEST_P(InTls, NorDoesAGoodbyeThatCannotBeWritten) {
  Reply(kWhole);
  trace.At(kWork + 70'000).State(client, SocketState::kPeerReset).Write(loop, client, -EPIPE);
  const Hop hop = CloseAndSlice();
  EXPECT_EQ(hop.end - hop.start, kWork * kUnit);
}

TEST_P(InTls, AServersGoodbyeBreaksOffItsReplyThoughTheClientClosesFirst) {
  Reply(kFrameBegins);
  trace.At(1'000 + 2 * kWork).Poll(loop);
  SayGoodbye();
  ClientCloses(3 * kWork);
  const Hop hop = CloseAndSlice();
  EXPECT_EQ(hop.status, Status::kFailed);
  EXPECT_EQ(hop.outcome, Outcome::kServerClosed);
  EXPECT_EQ(hop.end - hop.start, 2 * kWork * kUnit);
}

TEST_P(InTls, AlsoIfTheClientClosesBeforeThatWriteReturns) {
  Reply(kFrameBegins);
  trace.At(2 * kWork).Poll(loop).Enter(loop, Op::kWrite, client);
  trace.At(2 * kWork + 50).State(client, SocketState::kPeerClosed).Exit(loop, kAlert);
  trace.Frame(loop, Framing::kHttp1, kSetUp | kFrameGoodbye);
  written += kAlert;
  EXPECT_EQ(CloseAndSlice().outcome, Outcome::kServerClosed);
}

TEST_P(InTls, AGoodbyeInPlaceOfTheReplyEndsTheRequest) {
  trace.At(1'000 + kWork).Poll(loop);
  SayGoodbye();
  ClientCloses(2 * kWork);
  const Hop hop = CloseAndSlice();
  EXPECT_EQ(hop.outcome, Outcome::kServerClosed);
  EXPECT_EQ(hop.end - hop.start, kWork * kUnit);
}

TEST_P(InTls, ARecordOfThatSizeIsNoGoodbyeIfMoreFollows) {
  Reply(kFrameBegins);
  SayGoodbye();
  Write(200);
  ClientCloses(2 * kWork);
  EXPECT_EQ(CloseAndSlice().outcome, Outcome::kClientLeft);
}

TEST_P(InTls, AClientThatWaitsInVainForTheRestOfAReplyHasGivenUp) {
  Reply(kFrameBegins);
  ClientCloses(3'000'000);
  EXPECT_EQ(CloseAndSlice().outcome, Outcome::kGivenUp);
}

TEST(LateHandshake, IsNoReply) {
  Trace trace;
  const Id server = trace.Thread("server"), client = trace.Inbound();
  const auto plaintext = [&](Op op, uint32_t position, Status status) {
    trace.Add({0, server, client, position, 0, Type::kFrame, op, kWhole | kFrameInTls,
               FrameDetail{Framing::kHttp1, status}.Pack()});
  };
  trace.At(0).Receive(server, client);
  plaintext(Op::kRead, 0, Status::kUnknown);
  // The server asks for a certificate, and gets it.
  trace.Write(server, client, 120).At(1'000).Receive(server, client, 1200).At(kWork);
  plaintext(Op::kWrite, 120, Status::kFailed);
  const Sliced sliced = trace.Write(server, client).At(9'000'000).Slice();
  KnownBug("the request ends at that demand",
           [&] { EXPECT_EQ(sliced.hops.at(0).status, Status::kFailed); });
}

}  // namespace
}  // namespace stitch
