#include "analysis/slice/trace_test.h"
#include "trace/event/serves.h"

namespace stitch {
namespace {

// A loop reads two requests, and makes and answers their calls the other way round. Its replies
// come in the order of the requests, so that every sign is wrong.
struct Named : testing::Test {
  void Name(Id server, Id client, Witness by, Op op) {
    trace.Add({0, loop, server, client, 0, Type::kServes, op, static_cast<uint8_t>(by)});
  }
  std::vector<Hop> Serve(Witness by, Op at) {
    trace.At(10).Poll(loop).Receive(loop, a).At(11).Receive(loop, b);
    Nanos now = 20;
    for (const Op op : {Op::kOther, Op::kRead}) {
      for (const auto& [server, client] : {std::pair(for_b, b), std::pair(for_a, a)}) {
        trace.At(now += 10);
        op == Op::kRead ? trace.Arrive(server).At(++now).Read(loop, server)
                        : trace.Write(loop, server);
        if (op == at) Name(server, client, by, op);
      }
      trace.Poll(loop);
    }
    const std::vector<Hop> hops = trace.At(100).Write(loop, a).Write(loop, b).Slice().hops;
    EXPECT_EQ(Callees(hops.at(0)), std::vector<uint64_t>{for_a});
    EXPECT_EQ(Callees(hops.at(1)), std::vector<uint64_t>{for_b});
    EXPECT_TRUE(hops[0].doubts.empty() && hops[1].doubts.empty());
    return hops;
  }
  Evidence EvidenceBy(Witness by, Op at = Op::kOther) {
    return Serve(by, at)[0].calls.at(0).evidence;
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id a = trace.Inbound(), b = trace.Inbound();
  const Id for_a = trace.Outbound(), for_b = trace.Outbound();
};

TEST_F(Named, APointerProves) { EXPECT_EQ(EvidenceBy(Witness::kPointer), Evidence::kProven); }

TEST_F(Named, ATaskThatIsFoundOnlyAtTheAnswerProves) {
  EXPECT_EQ(EvidenceBy(Witness::kTask, Op::kRead), Evidence::kProven);
}

TEST_F(Named, ASpawnerDecidesButProvesNothing) {
  EXPECT_EQ(EvidenceBy(Witness::kSpawner), Evidence::kInferred);
}

TEST_F(Named, ATaskThatGoesOnAfterItsReplyProvesNothingOfARequestThatIsReadDuringItsWrite) {
  const Id other = trace.Thread("other");
  trace.At(10).Receive(loop, a).Write(loop, a).At(20).Enter(loop, Op::kWrite, for_a);
  trace.At(30).Exit(loop, 100).At(31).Receive(other, a).At(32);
  Name(for_a, a, Witness::kTask, Op::kOther);
  trace.At(40).Receive(loop, for_a).At(50).Write(other, a);
  const std::vector<Hop> hops = trace.Slice().hops;
  EXPECT_EQ(Callees(hops.at(0)), std::vector<uint64_t>{for_a});
  EXPECT_TRUE(hops.at(1).calls.empty());
}

TEST_F(Named, ContentTakesNoCallFromAThreadsOnlyRequest) {
  const Id other = trace.Thread("other");
  trace.At(10).Receive(loop, a).At(11).Receive(other, b).At(20).Poll(loop).Write(loop, for_a);
  Name(for_a, b, Witness::kContent, Op::kOther);
  trace.At(30).Receive(loop, for_a).Write(loop, a).At(40).Write(other, b);
  EXPECT_EQ(Callees(trace.Slice().hops.at(0)), std::vector<uint64_t>{for_a});
}

}  // namespace
}  // namespace stitch
