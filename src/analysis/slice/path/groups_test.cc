// Convoys with a known truth: who held the lock, when, and doing what.
#include <random>
#include <set>

#include "analysis/slice/trace_test.h"
#include "trace/event/awaited.h"

namespace stitch {
namespace {

struct Shape {
  bool numbered = false;   // Each thread has a name of its own.
  bool own_words = false;  // Each sleeps on a word of its own, as Java's do.
  uint32_t seed = 0;
};

// Each thread reads a request and queues for one lock. Most hold it for a moment and a few for
// long. One that never waits takes it for a moment again and again.
struct Convoy : testing::TestWithParam<Shape> {
  struct Hold {
    Id thread;
    Nanos begin, end;
    Kind doing;
  };

  Convoy() {
    const auto [numbered, own_words, seed] = GetParam();
    std::mt19937 random(seed);
    const Id first = trace.Thread("first"), barger = trace.Thread("barger");
    const Id lock = trace.Object(ObjectKind::kFutex);
    const Id stack = trace.Stack("pay\n");
    std::vector<std::array<Id, 3>> waiters(150 + random() % 150);
    for (int i = 0; auto& [thread, client, word] : waiters) {
      thread = trace.At(0).Thread(numbered ? "worker-" + std::to_string(++i) : "worker");
      word = own_words ? trace.Object(ObjectKind::kFutex) : lock;
      trace.At(kQueued).Receive(thread, client = trace.Inbound());
      const int flags = kFutexBitset | static_cast<int>(Awaited::kLock) << kAwaitedShift;
      own_words ? trace.Block(thread, Op::kFutexWait, word, 0, flags) : trace.Lock(thread, word);
    }
    Nanos now = kQueued;
    const auto hold = [&](Id thread, Nanos length, Kind doing) {
      if (doing == Kind::kSleep) {
        trace.Block(thread, Op::kSleep).At(now + length).Unblock(thread, 0);
        trace.Add({0, 0, stack, static_cast<uint32_t>(length), static_cast<int32_t>(thread),
                   Type::kSample, Op::kSleep});
      }
      holds.push_back({thread, now, now + length, doing});
      trace.At(now += length);
    };
    hold(first, 10, Kind::kCpu);
    for (Id last = first, client_of_last = 0; const auto& [thread, client, word] : waiters) {
      if (!own_words && random() % 3 == 0) {
        trace.Call(std::exchange(last, barger), Op::kFutexWake, lock);
        hold(barger, 50, Kind::kCpu);
      }
      trace.Signal(std::exchange(last, thread), word, thread);
      if (client_of_last != 0) trace.Write(served_by[client_of_last], client_of_last);
      served_by[client_of_last = client] = thread;
      hold(thread, random() % 60 == 0 ? 1'500 : 20 + random() % 20, Kind::kCpu);
      hold(thread, 40 + random() % 40, Kind::kSleep);
    }
    sliced = trace.Write(waiters.back()[0], waiters.back()[1]).Slice();
    EXPECT_EQ(sliced.hops.size(), waiters.size());
  }

  // The holds before that of the hop's thread.
  std::span<const Hold> Before(const Hop& hop) const {
    return {holds.begin(), std::ranges::find(holds, hop.actors[0].tid, &Hold::thread)};
  }

  static constexpr Nanos kQueued = 10;
  Trace trace;
  std::map<Id, Id> served_by;  // By client.
  std::vector<Hold> holds;
  Sliced sliced{{}};
};

TEST_P(Convoy, EachHopHasAllOfItsWaitInAFewSegments) {
  for (const Hop& hop : sliced.hops) {
    std::map<Kind, Nanos> truth, found;
    for (const Hold& hold : Before(hop)) truth[hold.doing] += hold.end - hold.begin;
    for (const Segment& segment : hop.segments) {
      if (segment.kind == Kind::kLock) found[segment.doing] += segment.duration / kUnit;
    }
    ASSERT_EQ(found, truth);
    // Up to 32 holders may be named, each with two things that it did.
    ASSERT_LE(hop.segments.size(), Before(hop).size() > 250 ? 24 : 72);
  }
}

TEST_P(Convoy, EachHolderOfOverATwentiethKeepsItsNameAndTime) {
  size_t heavy = 0;
  for (const Hop& hop : sliced.hops) {
    std::map<Id, Nanos> truth, found;
    for (const Hold& hold : Before(hop)) truth[hold.thread] += hold.end - hold.begin;
    for (const Segment& segment : hop.segments) {
      if (segment.holder != kNone)
        found[hop.actors[segment.holder].tid] += segment.duration / kUnit;
    }
    for (const auto& [thread, time] : truth) {
      if (20 * time <= Spent(hop, Kind::kLock)) continue;
      ASSERT_EQ(found[thread], time) << thread;
      heavy += Before(hop).size() > 100;
    }
  }
  EXPECT_GT(heavy, 0);
}

TEST_P(Convoy, AGroupHasOnlyANameThatItsThreadsShareAndKeepsTheirStacks) {
  const Hop& hop = *std::ranges::max_element(sliced.hops, {}, &Hop::end);
  const Segment& longest = Longest(hop);
  const Actor& group = hop.actors.at(longest.holder);
  EXPECT_EQ(group.name, GetParam().numbered ? "" : "worker");
  EXPECT_EQ(group.tid, 0);
  EXPECT_EQ(longest.doing, Kind::kSleep);
  EXPECT_EQ(hop.stacks.at(longest.holder_stack), "pay\n");
}

TEST_P(Convoy, EachHopNamesALightHolderThatReallyHeldItUp) {
  std::set<Id> witnesses;
  for (const Hop& hop : sliced.hops) {
    if (Before(hop).size() < 200) continue;
    std::map<Id, Nanos> truth;
    for (const Hold& hold : Before(hop)) truth[hold.thread] += hold.end - hold.begin;
    bool named = false;
    for (const Segment& segment : hop.segments) {
      const Id thread = segment.holder != kNone ? hop.actors[segment.holder].tid : 0;
      if (thread == 0) continue;
      ASSERT_LE(segment.duration / kUnit, truth[thread]);
      if (32 * truth[thread] > Spent(hop, Kind::kLock)) continue;
      named = true;
      witnesses.insert(thread);
    }
    ASSERT_TRUE(named);
  }
  EXPECT_GT(witnesses.size(), 20);
}

INSTANTIATE_TEST_SUITE_P(, Convoy,
                         testing::Values(Shape{false, false, 1}, Shape{false, false, 2},
                                         Shape{true, false, 3}, Shape{true, false, 4},
                                         Shape{false, true, 5}, Shape{true, true, 6}));

TEST(Groups, ANeighbourWithANameForEachThreadKeepsItsProcess) {
  Trace trace;
  const Id worker = trace.Thread("worker"), client = trace.Inbound();
  trace.At(10).Receive(worker, client);
  for (Nanos i = 0; i < 200; ++i) {
    const Id other = trace.At(0).Thread("job-" + std::to_string(i), 2);
    trace.At(20 + 510 * i)
        .Off(worker, Off::kPreempted, other)
        .Add({0, other, worker, 0, 0, Type::kSwitchIn});
    trace.At(520 + 510 * i)
        .Off(other, Off::kPreempted, worker)
        .Add({0, worker, other, 0, 0, Type::kSwitchIn});
  }
  const Sliced sliced = trace.At(20 + 510 * 200).Write(worker, client).Slice();
  const Hop& hop = sliced.hops.at(0);
  EXPECT_EQ(Longest(hop).duration, 200 * 500 * kUnit);
  EXPECT_EQ(hop.actors.at(Longest(hop).holder).pid, 2);
  EXPECT_EQ(hop.actors.at(Longest(hop).holder).tid, 0);
}

}  // namespace
}  // namespace stitch
