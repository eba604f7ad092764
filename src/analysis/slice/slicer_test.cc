#include <random>

#include "analysis/slice/trace_test.h"
#include "base/core/error.h"

namespace stitch {
namespace {

// A request every 100 ms, for two seconds.
Trace SteadyTrace() {
  Trace trace;
  const Id thread = trace.Thread("server");
  const Id client = trace.Inbound();
  for (Nanos time = 10; time < 2'000'000; time += 100'000) {
    trace.At(time).Receive(thread, client).Call(thread, Op::kOther);
    trace.At(time + 50).Write(thread, client).Poll(thread);
  }
  return trace;
}

// Well-formed batches of events that make little sense together.
std::vector<std::string> Nonsense(uint64_t seed, int batches, int events, Id ids,
                                  bool frames = false) {
  std::mt19937_64 random(seed);
  const auto id = [&] { return static_cast<Id>(random() % ids); };
  std::vector<std::string> encoded;
  BatchHeader header = {.stream = seed, .progress = kOrigin, .host = "h"};
  for (int i = 0; i < batches; ++i) {
    header.begin = header.progress;
    if (random() % 50 == 0) header.clock_offset = random() % (3 * kSecond);
    Batch batch = {header};
    for (int j = 0; j < events / 20; ++j) {
      const Id object = id() + 1;
      const auto kind = static_cast<ObjectKind>(object % 2 == 0 ? 0 : random() % 7);
      batch.objects.push_back({object, kind, object % 4 == 0, false, random()});
      batch.threads.push_back({id() + 1, id() % 3, id(), id()});
    }
    Nanos time = header.begin;
    for (int j = 0; j < events; ++j) {
      time += static_cast<Nanos>(random() % 4 * (random() % 100 == 0 ? 40'000 : 20)) * kTick;
      Event event = {time, id() % (ids / 4), id(), static_cast<uint32_t>(random() % 500)};
      event.type = static_cast<Type>(random() % (random() % 20 == 0 ? 10 : 6));
      event.value = static_cast<int32_t>(random() % 90) % (random() % 2 == 0 ? 4 : 90);
      if (event.type <= Type::kExit) {
        event.op = static_cast<Op>(random() % 2 == 0 ? 1 + random() % 2 : random() % 18);
      }
      if (event.type <= Type::kSwitchOut) event.flags = random() % 4;
      if (frames && random() % 2 == 0) {
        event.type = Type::kFrame;
        event.op = random() % 2 == 0 ? Op::kRead : Op::kWrite;
        event.flags = random() % 16 == 0 ? random() % 256 : random() % 4;
        const auto framing =
            static_cast<Framing>(random() % 64 == 0 ? random() % 6 : 1 + event.object % 5);
        event.syscall = FrameDetail{framing}.Pack();
        event.value = framing == Framing::kHttp2 ? static_cast<int32_t>(random() % 16) : 0;
      }
      batch.events.push_back(event);
    }
    header.progress = batch.header.progress = time;
    encoded.push_back(EncodeBatch(batch));
    header.first_event += ReadBatchHeader(encoded.back()).events;
  }
  return encoded;
}

TEST(Slicer, EmitsAWindowSoonAfterItsEnd) {
  Slicer slicer(0);
  std::vector<SlicedWindow> out;
  for (const std::string& batch : SteadyTrace().Encode()) {
    slicer.Push(batch, out);
    EXPECT_GE(slicer.next_window(), WindowOf(ReadBatchHeader(batch).progress - 150 * kMillisecond));
  }
  EXPECT_EQ(Sliced(out).hops.size(), 20);
}

TEST(Slicer, TakesDataOutOfTheNameOfAnOlderCollectorsThread) {
  Trace trace;
  const Id thread = trace.Thread("for-4929173065");
  const Id client = trace.Inbound();
  trace.At(10).Receive(thread, client).At(50).Write(thread, client).Poll(thread);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(sliced.hops.at(0).actors.at(0).name, "for-*");
}

TEST(Slicer, TheClockOffsetOnlyChoosesWindows) {
  const Sliced plain = SteadyTrace().Slice();
  const Sliced shifted = SliceBatches(SteadyTrace().Encode(777'777'777));
  ASSERT_EQ(shifted.hops.size(), plain.hops.size());
  for (size_t i = 0; i < plain.hops.size(); ++i) {
    EXPECT_EQ(shifted.hops[i].events, plain.hops[i].events);
  }
  EXPECT_EQ(shifted.windows[0].window, plain.windows[0].window + 1);
}

TEST(Slicer, EventsBeforeTheFirstWindowAreLate) {
  const Window first = WindowOf(kOrigin) + 2;
  const Sliced sliced = SliceBatches(SteadyTrace().Encode(), first);
  EXPECT_EQ(sliced.windows[0].window, first);
  EXPECT_EQ(sliced.hops.size(), 10);
  EXPECT_EQ(sliced.Count(Unmatched::kLate), 1 + 10 * 9);
}

TEST(Slicer, BooksOnlyNewLosses) {
  Slicer slicer(0, {5});
  std::vector<SlicedWindow> out;
  for (const uint64_t lost : {7, 7, 20})
    slicer.Push(EncodeBatch({{.lost = {lost}, .host = "h"}}), out);
  slicer.Truncate(out);
  EXPECT_EQ(Sliced(out).ledger.lost, LossCounts{15});
}

TEST(Slicer, AJumpOfYearsCutsWhatWasOpen) {
  Trace trace;
  const Id thread = trace.Thread("server");
  trace.At(10).Receive(thread, trace.Inbound()).Write(thread, trace.Outbound()).At(150'000);
  std::vector<std::string> batches = trace.Encode();
  BatchHeader header = ReadBatchHeader(batches.back());
  header.progress += 100'000'000 * kSecond;
  header.last = false;
  batches.back() = ReplaceBatchHeader(batches.back(), header);
  const Sliced sliced = SliceBatches(batches);
  EXPECT_TRUE(sliced.hops.at(0).flags & kHopTruncated);
  EXPECT_LE(sliced.windows.size(), 2);
}

TEST(Slicer, RefusesADamagedCheckpoint) {
  std::string checkpoint = Slicer(3).Checkpoint();
  checkpoint.back() ^= 1;
  EXPECT_THROW(Slicer::Restore(checkpoint), Error);
}

TEST(Slicer, AtTheLimitOfOpenWorkTheOldestRequestsStayWhole) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id patient = trace.Inbound();
  trace.At(1).Receive(loop, patient);
  for (int connection = 0; connection < 7; ++connection) {
    const Id flood = trace.Inbound();
    for (int stream = 1; stream < 20'000; stream += 2) {
      trace.At(10 + connection * 40'000 + stream * 2).Receive(loop, flood);
      trace.Frame(loop, Framing::kHttp2, kFrameBegins | kFrameEnds, 0, stream);
    }
  }
  const Sliced sliced = trace.At(300'001).Write(loop, patient).Slice();
  const Hop& first = sliced.hops.at(0);
  EXPECT_EQ(std::tuple(first.link.connection, first.flags, first.end - first.start),
            std::tuple(patient, 0, 300'000 * kUnit));
  EXPECT_GT(sliced.hops.size(), 55'000);
  EXPECT_GT(sliced.Count(Unmatched::kOverLimit), 0);
}

TEST(Slicer, NonsenseBalancesAndRestores) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    const Sliced sliced = SliceBatches(Nonsense(seed, 12, 2000, 12 + seed * 2));
    EXPECT_FALSE(sliced.hops.empty());
  }
}

TEST(Slicer, NonsenseFramesBalanceAndRestore) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_FALSE(SliceBatches(Nonsense(seed, 12, 2000, 12 + seed, true)).hops.empty());
  }
}

TEST(Slicer, EndlessNewIdsDoNotGrowIt) {
  Slicer slicer(0);
  std::vector<SlicedWindow> out;
  std::vector<size_t> sizes;
  for (const std::string& batch : Nonsense(1, 16, 30'000, 1 << 30)) {
    slicer.Push(batch, out);
    sizes.push_back(slicer.Checkpoint().size());
  }
  EXPECT_LT(sizes.back(), *std::max_element(sizes.begin(), sizes.begin() + 8) * 5 / 4);
}

}  // namespace
}  // namespace stitch
