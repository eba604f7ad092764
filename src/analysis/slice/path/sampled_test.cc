#include "analysis/slice/path/sampled.h"

#include <fmt/core.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

struct Sampled : testing::Test {
  Sampled() { trace.At(0).Receive(waiter, client); }

  void Sample(Id thread, Id stack, Reason reason = Reason::kNone, uint32_t slept = 0) {
    trace.Add({0, 0, stack, slept, static_cast<int32_t>(thread), Type::kSample,
               slept != 0 ? Op::kSleep : Op::kOther, static_cast<uint8_t>(reason)});
  }
  // Units of the request's path by kind, stack, holder's stack and reason.
  std::map<std::string, Nanos> Reply() {
    const Sliced sliced = trace.Write(waiter, client).Slice();
    const Hop& hop = sliced.hops.at(0);
    const auto name = [&](uint32_t stack) { return stack == kNone ? "-" : hop.stacks[stack]; };
    std::map<std::string, Nanos> spent;
    for (const Segment& one : hop.segments) {
      if (one.duration == 0) continue;
      spent[fmt::format("{} {} {} {}", kKindNames[static_cast<int>(one.kind)], name(one.stack),
                        name(one.holder_stack), kReasonNames[static_cast<int>(one.reason)])] +=
          one.duration / kUnit;
    }
    return spent;
  }
  using Spent = std::map<std::string, Nanos>;

  Trace trace;
  const Id waiter = trace.Thread("waiter");
  const Id other = trace.Thread("other");
  const Id client = trace.Inbound();
  const Id parse = trace.Stack("parse");
  const Id check = trace.Stack("check");
};

TEST_F(Sampled, TimeOnACpuIsSplitAsItsOwnThreadsSamplesAre) {
  for (int i = 1; i <= 3; ++i) {
    trace.At(i * 1000);
    Sample(waiter, i == 2 ? parse : check);
    Sample(other, parse);
  }
  trace.At(3600);
  EXPECT_EQ(Reply(), (Spent{{"cpu check - ", 2400}, {"cpu parse - ", 1200}}));
}

TEST_F(Sampled, AHoldersStackIsFromWithinItsHold) {
  const Id lock = trace.Object(ObjectKind::kFutex);
  trace.Lock(waiter, lock).At(1000);
  Sample(other, check);
  trace.At(8000).Signal(other, lock, waiter);
  Sample(waiter, parse, Reason::kNone, 8192);
  trace.At(8500);
  Sample(other, parse);
  trace.At(9000);
  EXPECT_EQ(Reply(), (Spent{{"cpu - - ", 1000}, {"lock parse check ", 8000}}));
}

TEST_F(Sampled, TheTwoHalvesOfASleepAreOne) {
  trace.Enter(waiter, Op::kOther).Off(waiter, Off::kDisk).At(7000).Wake(waiter).On(waiter);
  Sample(waiter, 0, Reason::kMemoryReclaim, 7168);
  trace.Exit(waiter);
  Sample(waiter, parse, Reason::kMemoryReclaim, 7168);
  EXPECT_EQ(Reply(), (Spent{{"disk parse - memory reclaim", 7000}}));
}

TEST(SampledTime, AShortStallLendsNothingToTheIdleTimeAroundIt) {
  slice::Samples samples;
  samples.Add({.time = kSecond + 20 * kMillisecond,
               .object = 2,
               .position = 20'000,
               .op = Op::kSleep,
               .flags = static_cast<uint8_t>(Reason::kKernelLock)},
              1);
  const auto sampled_time = [&](const slice::Owner& owner) {
    slice::SampledTime sampled(samples);
    sampled.Begin({0, 3 * kSecond});
    sampled.Note(0, 3 * kSecond, owner);
    std::vector<slice::Share> shares = {{3 * kSecond, owner}};
    sampled.Split(shares, 0);
    Nanos all = 0, stalled = 0;
    for (const slice::Share& share : shares) {
      all += share.duration;
      stalled += share.stack != 0 || share.reason != Reason::kNone ? share.duration : 0;
    }
    EXPECT_EQ(all, 3 * kSecond);
    return stalled;
  };
  EXPECT_NEAR(sampled_time({.actor = 1, .kind = Kind::kWait}), 20 * kMillisecond, kMillisecond);
  EXPECT_EQ(sampled_time({.actor = 1, .kind = Kind::kDisk}), 3 * kSecond);
}

TEST_F(Sampled, SpinningIsAWaitForALock) {
  trace.At(1000);
  Sample(waiter, check, Reason::kSpinning);
  trace.At(2000);
  EXPECT_EQ(Reply(), (Spent{{"lock check - spinning on a lock", 2000}}));
}

TEST_F(Sampled, AllOfAPauseIsForTheCollectionThatOneSampleShows) {
  const Id collector = trace.Thread("collector"), asker = trace.Thread("asker");
  const Id barrier = trace.Object(ObjectKind::kFutex), done = trace.Object(ObjectKind::kFutex);
  Sample(collector, 0, Reason::kGarbageCollection);
  trace.Await(asker, barrier).At(1000).Await(waiter, barrier).At(2000).Await(other, done);
  trace.At(9000).Signal(collector, done, other).At(10'000).Signal(other, barrier, waiter);
  Sample(asker, parse, Reason::kGarbageCollection, 9216);
  EXPECT_EQ(Reply(), (Spent{{"cpu - - ", 1000}, {"wait - parse a garbage collection", 9000}}));
}

TEST_F(Sampled, ALockWhoseHolderOnceCollectedStaysALock) {
  const Id lock = trace.Object(ObjectKind::kFutex);
  Sample(other, 0, Reason::kGarbageCollection);
  trace.At(1000).Lock(waiter, lock).At(9000).Signal(other, lock, waiter);
  EXPECT_EQ(Reply(), (Spent{{"cpu - - ", 1000}, {"lock - - ", 8000}}));
}

TEST_F(Sampled, ASleepThatOnlyAThawEndedIsAStop) {
  trace.Block(waiter, Op::kSleep).At(9000).Wake(waiter).On(waiter);
  Sample(waiter, 0, Reason::kOverslept, 1);
  trace.Exit(waiter).At(9100).Write(waiter, client);
  const Sliced sliced = trace.Slice();
  EXPECT_EQ(stitch::Spent(sliced.hops.at(0), Kind::kThrottled), 9000);
  EXPECT_EQ(Longest(sliced.hops.at(0)).reason, Reason::kOverslept);
}

// Another thread of its process still ran at 3000, so the freeze came later.
TEST_F(Sampled, ASleepIsNoStopBeforeTheFreeze) {
  trace.Block(waiter, Op::kSleep).At(3000).Block(other, Op::kSleep);
  trace.At(9000).Wake(waiter).On(waiter);
  Sample(waiter, 0, Reason::kOverslept, 1);
  trace.Exit(waiter).At(9100).Write(waiter, client);
  const Nanos throttled = stitch::Spent(trace.Slice().hops.at(0), Kind::kThrottled);
  EXPECT_EQ(throttled, 6000);
}

}  // namespace
}  // namespace stitch
