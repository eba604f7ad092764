#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// A loop that calls a cache and then a store for each request, with calls 10 bytes longer than it.
struct Shapes : testing::Test {
  void Learn() {
    for (Nanos time = 10; time < 200; time += 10) {
      trace.At(time).Poll(loop).Receive(loop, a);
      for (const Id socket : {caches[0], store}) {
        trace.Write(loop, socket, 110).Poll(loop).Receive(loop, socket);
      }
      trace.Write(loop, a);
    }
  }
  // The answer comes, the store is called, and the reply is written.
  void Finish(Id client, Id cache, Id to_store, int32_t size) {
    trace.Poll(loop).Receive(loop, cache).Write(loop, to_store, size);
    trace.Poll(loop).Receive(loop, to_store).Write(loop, client);
  }
  std::vector<uint64_t> CalleesFromEnd(ptrdiff_t place) {
    return Callees(trace.Slice().hops.end()[-place]);
  }

  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id a = trace.Inbound();
  const Id b = trace.Inbound();
  const std::array<Id, 2> caches = {trace.Outbound(80), trace.Outbound(80)};
  const Id store = trace.Outbound(81);
  const Id other_store = trace.Outbound(81);
};

TEST_F(Shapes, ACallIsForTheRequestWhoseNextCallGoesToThatServer) {
  Learn();
  trace.At(300).Poll(loop).Receive(loop, a).Write(loop, caches[0], 110);
  trace.At(310).Poll(loop).Receive(loop, caches[0]).Receive(loop, b);
  trace.At(320).Write(loop, caches[1], 110).At(330).Write(loop, store, 110);
  trace.At(340).Poll(loop).Receive(loop, store).Write(loop, a).At(350);
  Finish(b, caches[1], other_store, 110);
  EXPECT_EQ(CalleesFromEnd(2), (std::vector<uint64_t>{caches[0], store}));
  EXPECT_EQ(CalleesFromEnd(1), (std::vector<uint64_t>{caches[1], other_store}));
}

TEST_F(Shapes, ACallIsForTheRequestWhoseSizeItFits) {
  Learn();
  trace.At(300).Poll(loop).Receive(loop, a).Write(loop, caches[0], 110);
  trace.At(305).Poll(loop).Receive(loop, b, 105).Write(loop, caches[1], 115);
  trace.At(310).Poll(loop).Receive(loop, caches[0]).Receive(loop, caches[1]);
  trace.At(320).Write(loop, other_store, 115).At(330).Write(loop, store, 110);
  trace.At(340).Poll(loop).Receive(loop, store).Write(loop, a);
  trace.At(350).Poll(loop).Receive(loop, other_store).Write(loop, b);
  EXPECT_EQ(CalleesFromEnd(2), (std::vector<uint64_t>{caches[0], store}));
}

TEST_F(Shapes, ACallOfAnotherSizeToTheTimersServerIsTheTimers) {
  trace.At(0).Call(loop, Op::kPoll).Write(loop, caches[1], 7).Poll(loop).Receive(loop, caches[1]);
  Learn();
  trace.At(300).Enter(loop, Op::kPoll, 0, 1, kTimed).Exit(loop, 1).Receive(loop, a);
  trace.At(305)
      .Write(loop, caches[1], 7)
      .At(310)
      .Poll(loop)
      .Receive(loop, caches[1])
      .Write(loop, a);
  EXPECT_TRUE(CalleesFromEnd(1).empty());
}

}  // namespace
}  // namespace stitch
