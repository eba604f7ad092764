#include "analysis/slice/exchange/framed/messages.h"

#include <random>

#include "analysis/slice/archive.h"
#include "analysis/slice/exchange/framed/frames.h"
#include "analysis/slice/markers.h"
#include "analysis/slice/trace_test.h"

namespace stitch::slice {
namespace {

// Reads and writes in any order, mostly of whole messages.
Batch RandomTurns(uint32_t seed) {
  std::mt19937 random(seed);
  Trace trace;
  const std::array threads = {trace.Thread("a"), trace.Thread("b")};
  const std::array sockets = {trace.Inbound(), trace.Inbound(), trace.Outbound(), trace.Outbound()};
  for (int step = 1; step < 40; ++step) {
    const Id thread = threads[random() % threads.size()];
    const Id socket = sockets[random() % sockets.size()];
    trace.At(step * 10);
    random() % 2 == 0 ? trace.Receive(thread, socket) : trace.Write(thread, socket);
    const bool odd = random() % 8 == 0;
    trace.Frame(thread, odd ? static_cast<Framing>(random() % 6) : Framing::kHttp1,
                odd ? 1 << random() % 8 | random() % 4 : kFrameBegins | kFrameEnds);
  }
  Batch batch;
  DecodeBatch(trace.Encode().front(), batch);
  return batch;
}

// The host's state after the batch. With `general`, every frame goes to TakeFrame.
std::string StateAfter(const Batch& batch, bool general, int& whole_turns) {
  Host host;
  Define(host, batch);
  uint64_t serial = 0;
  for (const Event& event : batch.events) {
    const Marker marker = {event};
    const QuietRun no_run;
    const Companions none;
    host.upcoming = {&marker, &marker + 1};
    if (event.type != Type::kFrame) {
      serial = Apply(host, {&marker, 1}, &no_run, &none, serial);
      continue;
    }
    Object& object = host.objects[event.object];
    const bool whole = !general && IsWholeTurn(host, object, event);
    (whole ? TakeWholeTurn : TakeFrame)(host, host.threads[event.thread], object, event);
    whole_turns += whole;
  }
  WireWriter state;
  Archive{state}(host);
  return state.Take();
}

TEST(Messages, AWholeTurnIsTakenAsAnyFrameWouldBe) {
  int whole_turns = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    const Batch batch = RandomTurns(seed);
    ASSERT_TRUE(StateAfter(batch, false, whole_turns) == StateAfter(batch, true, whole_turns))
        << seed;
  }
  EXPECT_GT(whole_turns, 1000);
}

}  // namespace
}  // namespace stitch::slice
