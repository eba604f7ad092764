// What a stream tells the join of itself and of its connections.
#include "analysis/slice/contacts.h"

#include "analysis/slice/trace_test.h"
#include "base/core/known_bug.h"

namespace stitch {
namespace {

constexpr Nanos kSeconds = kSecond / kUnit;

// The sum of a stream's attendances.
struct Told {
  explicit Told(const Sliced& sliced) {
    for (const auto& [window, records] : sliced.windows) {
      const HostWindow decoded = HostWindow::Decode(records.view());
      for (WireReader in(decoded.uses); !in.done();) {
        const ConnectionUse use = ConnectionUse::Decode(in);
        ++uses[{use.connection, use.side}];
      }
      WireReader in(decoded.attendance);
      last = Attendance::Decode(in);
      for (const auto& [since, until] : last.watches) watches[since] = until;
      if (last.portrait) guises = last.portrait->guises;
    }
  }

  bool Calls(uint8_t from, uint16_t port) const {
    return std::ranges::count(guises, GuiseOf("h", {{from}}, port)) > 0;
  }

  Attendance last;
  std::map<Nanos, Nanos> watches;
  std::vector<Guise> guises;
  std::map<std::pair<uint64_t, ConnectionUse::Side>, int> uses;
};

// A gateway that has served one request, for which it called port 5432 from address 7.
class Contacts : public testing::Test {
 protected:
  Contacts() {
    trace.At(10).Receive(thread, client).Write(thread, callee);
    trace.At(20).Receive(thread, callee).Write(thread, client).Poll(thread);
  }

  // With the headers of its batches changed from the end of the second second on.
  Told TellChanged(const std::function<void(BatchHeader&)>& change) {
    std::vector<std::string> batches = trace.At(4 * kSeconds - 1).Encode();
    for (std::string& batch : std::span(batches).subspan(20)) {
      BatchHeader header = ReadBatchHeader(batch);
      change(header);
      batch = ReplaceBatchHeader(batch, header);
    }
    return Told(SliceBatches(batches));
  }

  Trace trace;
  const Id thread = trace.Thread("gateway");
  const Id client = trace.Inbound(80, 1);
  const Id callee = trace.Outbound(5432, 7);
  const Nanos begin = ReadBatchHeader(trace.Encode()[0]).begin;
};

TEST_F(Contacts, EveryClientIsToldWithWhetherItsProcessServes) {
  const Id heartbeat = trace.Outbound(5672, 7);
  const Id load = trace.Outbound(80, 7);
  trace.At(kSeconds).Write(trace.Thread("timer"), heartbeat).Write(trace.Thread("wrk", 2), load);
  EXPECT_EQ(Told(trace.Slice()).uses,
            (decltype(Told::uses){{{callee, ConnectionUse::kCalledByServer}, 1},
                                  {{heartbeat, ConnectionUse::kCalledByServer}, 1},
                                  {{load, ConnectionUse::kCalledByOther}, 1}}));
}

TEST_F(Contacts, AClientIsToldHoweverOftenOthersWereUsedInItsWindow) {
  slice::Contacts contacts;
  constexpr Id kPooled = 1024;
  const auto call = [&](Id id) {
    ObjectInfo socket;
    socket.key = socket.id = id;
    contacts.NoteWrite(socket, {}, 0);
  };
  for (Id use = 0; use < 600'000; ++use) call(1 + use % kPooled);
  for (Id id = kPooled + 1; id <= 200'000; ++id) call(id);
  HostWindowWriter writer;
  contacts.Tell(0, false, writer);
  const Bytes records(writer.Finish());
  std::set<uint64_t> told;
  for (WireReader in(HostWindow::Decode(records.view()).uses); !in.done();)
    told.insert(ConnectionUse::Decode(in).connection);
  EXPECT_EQ(told.size(), 200'000);
}

TEST_F(Contacts, AServerThatCallsThousandsOfPortsHasAllItsGuises) {
  for (uint16_t port = 9000; port < 14000; ++port) trace.Write(thread, trace.Outbound(port, 7));
  const Told told(trace.Slice());
  EXPECT_GT(told.guises.size(), 5000);
}

TEST_F(Contacts, AHopIsToldInEachWindowThatItOutlasts) {
  trace.At(kSeconds).Receive(thread, client).At(3 * kSeconds).Write(thread, client);
  EXPECT_EQ(Told(trace.Slice()).uses.at({client, ConnectionUse::kServing}), 4);
}

TEST_F(Contacts, AnIdleCallerAttendsEveryWindowUpToItsEnd) {
  const Sliced sliced = trace.At(5 * kSeconds).Slice();
  const Nanos end = ReadBatchHeader(trace.Encode().back()).progress;
  const Told told(sliced);
  EXPECT_EQ(sliced.windows.size(), WindowOf(end - 1) - WindowOf(begin) + 1);
  EXPECT_EQ(told.watches, (std::map<Nanos, Nanos>{{begin, end}}));
  EXPECT_TRUE(told.Calls(7, 5432) && told.Calls(7, kAnyPort) && told.Calls(1, kAnyPort));
}

TEST_F(Contacts, NothingIsMissedOnceAllThatWasTracedHasEnded) {
  const Told told(trace.At(2 * kSeconds).Add({.thread = thread, .type = Type::kEnd}).Slice());
  EXPECT_TRUE(told.last.gone);
  EXPECT_EQ(told.watches, (std::map<Nanos, Nanos>{{begin, TimeSpan::kOpenEnd}}));
}

TEST_F(Contacts, AGapOrAStepOfTheClockIsNotWatched) {
  for (const bool step : {false, true}) {
    const Told told = TellChanged([&](BatchHeader& header) {
      (step ? header.clock_offset : header.begin) += 16 * kSecond;
      header.progress += step ? 0 : 16 * kSecond;
    });
    ASSERT_EQ(told.watches.size(), 2);
    EXPECT_NEAR(told.watches.at(begin) - begin, 2 * kSecond, kMillisecond);
    EXPECT_NEAR(told.watches.rbegin()->first - begin, 18 * kSecond, kMillisecond);
  }
}

TEST_F(Contacts, AHostIsAdriftInEveryWindowBeforeItsClockIsSetRight) {
  std::vector<std::string> batches = trace.At(4 * kSeconds - 1).Encode();
  for (size_t at = 0; at < batches.size(); ++at) {
    BatchHeader header = ReadBatchHeader(batches[at]);
    header.epoch = at < 20 ? UINT32_MAX : 1;
    header.clock_offset += at < 20 ? 0 : 16 * kSecond;
    batches[at] = ReplaceBatchHeader(batches[at], header);
  }
  for (const auto& [window, records] : SliceBatches(batches).windows) {
    WireReader in(HostWindow::Decode(records.view()).attendance);
    const bool early = StartOf(window) < begin + 16 * kSecond;
    EXPECT_EQ(Attendance::Decode(in).epoch, early ? UINT32_MAX : 1) << window;
  }
}

TEST_F(Contacts, TimeUntilALateSlicerHasAllDefinitionsIsNotWatched) {
  std::vector<std::string> batches = trace.At(15 * kSeconds).Poll(thread).Encode();
  batches.erase(batches.begin());
  EXPECT_EQ(Told(SliceBatches(batches)).watches.begin()->first,
            ReadBatchHeader(batches[0]).begin + kDefinitionPeriod);
}

// After an upgrade, the windows in which the new slicer began are sealed already.
TEST_F(Contacts, AnyOneWindowTellsWhomTheHostCalls) {
  Sliced sliced = trace.At(5 * kSeconds).Slice();
  sliced.windows = {sliced.windows.at(4)};
  EXPECT_TRUE(Told(sliced).Calls(7, 5432));
}

TEST_F(Contacts, AStreamThatSendsNothingAfterAnUpgradeTellsWhomItCalls) {
  const std::vector<std::string> batches = trace.At(3 * kSeconds).Encode();
  Slicer old(WindowOf(begin));
  std::vector<SlicedWindow> windows;
  for (const std::string& batch : std::span(batches).first(20)) old.Push(batch, windows);
  windows.clear();
  Slicer::Restore(old.Checkpoint(), Slicer::As::kAnotherRelease)->Truncate(windows);
  const Told told{Sliced(windows)};
  EXPECT_TRUE(told.Calls(7, 5432) && told.Calls(7, kAnyPort));
}

TEST(FirstCalls, OfAHostThatHasOnlyServedAreExpected) {
  Trace trace;
  const Id thread = trace.Thread("store");
  const Id client = trace.Inbound(5432, 1);
  const Told told(trace.At(10).Receive(thread, client).Write(thread, client).Slice());
  EXPECT_TRUE(told.Calls(1, kAnyPort));
}

TEST_F(Contacts, EveryPodOfALargeNodeHasItsGuises) {
  constexpr uint8_t kPods = 110;
  for (uint8_t pod = 1; pod <= kPods; ++pod) {
    for (uint16_t port = 9000; port < 9020; ++port) trace.Write(thread, trace.Outbound(port, pod));
  }
  const Told told(trace.Slice());
  for (uint8_t pod = 1; pod <= kPods; ++pod) EXPECT_TRUE(told.Calls(pod, 9000));
}

}  // namespace
}  // namespace stitch
