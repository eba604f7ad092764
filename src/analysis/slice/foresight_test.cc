// A slicer that begins in mid-stream, with a connection that was defined before that.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr Nanos kSeconds = kSecond / kUnit;

// The connection has one request in the slicer's time, and then closes.
size_t HopsAfterTheCut(bool defined_again) {
  Trace trace;
  const Id thread = trace.Thread("gateway");
  const Id client = trace.Inbound(80, 1);
  trace.At(10).Receive(thread, client).Write(thread, client);
  trace.At(kSeconds).Receive(thread, client).Write(thread, client).Call(thread, Op::kClose, client);
  std::vector<std::string> batches = trace.At(4 * kSeconds).Encode();
  for (Batch batch; std::string & bytes : std::span(batches).subspan(1)) {
    DecodeBatch(bytes, batch);
    if (!defined_again || batch.header.sequence != 20) batch.objects.clear();
    bytes = EncodeBatch(batch);
  }

  const Window cut = WindowOf(ReadBatchHeader(batches[5]).begin);
  Slicer slicer(cut);
  slicer.HoldUntil(cut + 6);
  std::vector<SlicedWindow> windows;
  for (const std::string& batch : std::span(batches).subspan(5)) slicer.Push(batch, windows);
  return Sliced(windows).hops.size();
}

TEST(Foresight, KnowsAClosedConnectionThatACollectorDefinesAgain) {
  EXPECT_EQ(HopsAfterTheCut(true), 1);
  EXPECT_EQ(HopsAfterTheCut(false), 0);
}

TEST(Foresight, DoubtsARequestThatCallsOnAConnectionWhichItDoesNotKnow) {
  for (const bool known : {true, false}) {
    Trace trace;
    const Id thread = trace.Thread("gateway");
    const Id client = trace.Inbound(80, 1);
    const Id callee = trace.Outbound(5432, 7);
    trace.At(kSeconds).Poll(thread).Receive(thread, client).Write(thread, callee);
    trace.At(kSeconds + 10).Receive(thread, callee).Write(thread, client).Poll(thread);
    std::vector<std::string> batches = trace.At(4 * kSeconds).Encode();
    batches.erase(batches.begin());
    for (Batch batch; std::string & bytes : batches) {
      DecodeBatch(bytes, batch);
      std::erase_if(batch.objects, [&](const auto& one) { return !known && one.id == callee; });
      bytes = EncodeBatch(batch);
    }
    const Sliced sliced = SliceBatches(batches);
    ASSERT_EQ(sliced.hops.size(), 1);
    EXPECT_EQ(sliced.hops[0].calls.size(), known);
    EXPECT_EQ(sliced.hops[0].doubts.Has(Doubt::kGap), !known);
  }
}

}  // namespace
}  // namespace stitch
