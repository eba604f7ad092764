#include "analysis/slice/trace_test.h"
#include "trace/event/socket_delay.h"

namespace stitch {
namespace {

TEST(DelayTest, AConnectionThatIsNeverAnsweredDoesNotBlameTheNetwork) {
  Trace trace;
  const Id server = trace.Thread("server"), client = trace.Inbound(), peer = trace.Outbound();
  trace.At(10).Receive(server, client).Call(server, Op::kConnect, peer, -EINPROGRESS);
  trace.Block(server, Op::kPoll).At(1'000'000);
  trace.Add({0, 0, peer, 0, 0, Type::kSocket, Op::kOther,
             static_cast<uint8_t>(SocketDelay::kRetransmitted)});
  trace.At(2'000'000).Unblock(server).Call(server, Op::kClose, peer);
  const Sliced sliced = trace.At(2'000'100).Write(server, client).Slice();
  EXPECT_EQ(sliced.hops.at(0).calls.at(0).reason, Reason::kNoAnswer);
}

}  // namespace
}  // namespace stitch
