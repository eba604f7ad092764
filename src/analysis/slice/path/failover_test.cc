// An event loop's pool of two connections fills with calls that get no answer.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr uint16_t kPrimary = 5432;
constexpr uint16_t kStandby = 5433;
constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

// Of a request that gives up on the pool, which has left the primary and connected to `port`.
Nanos TimeInQueue(uint16_t port) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const auto ask = [&](Nanos time) {
    const Id client = trace.Inbound();
    trace.At(time).Poll(loop).Receive(loop, client).Frame(loop, Framing::kHttp1, kWhole);
    return client;
  };
  const auto reply = [&](Id client, Status status) {
    trace.Write(loop, client).Frame(loop, Framing::kHttp1, kWhole, 0, 0, status);
  };
  const std::array pool = {trace.Outbound(kPrimary), trace.Outbound(kPrimary)};
  for (Nanos time = 0; const Id server : pool) {
    const Id client = ask(time += 100);
    trace.Write(loop, server).At(time + 50).Receive(loop, server);
    reply(client, Status::kOk);
  }
  for (const Id server : pool) trace.Call(loop, Op::kClose, server);
  for (const Nanos time : {1'100, 1'200}) ask(time), trace.Write(loop, trace.Outbound(port));
  const Id client = ask(2'000);
  trace.Block(loop, Op::kPoll, 0, 500, kTimed).At(502'000).Unblock(loop, 0);
  reply(client, Status::kFailed);
  const Sliced sliced = trace.Slice();
  return Spent(sliced.hops.back(), Kind::kQueue);
}

TEST(Failover, ALoopsFullPoolIsAQueueThoughItsServerHasNeverAnswered) {
  EXPECT_EQ(TimeInQueue(kPrimary), 500'000);
  EXPECT_EQ(TimeInQueue(kStandby), 500'000);
}

}  // namespace
}  // namespace stitch
