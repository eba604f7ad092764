// A deep queue is explained by running sums. They must agree with a count of every span.
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// One worker, and requests that come faster than it serves them.
struct DeepQueue : testing::Test {
  struct Stretch {
    Nanos begin;
    Nanos end;
    std::string_view what;
  };

  void Spend(std::string_view what, Nanos length) {
    spent.push_back({now, now + length, what});
    trace.At(now += length);
  }
  Nanos Draw(Nanos least) { return least + static_cast<Nanos>(Mix(++draws) % least); }
  void HandOver(Id from, Id to) {
    trace.Off(from, Off::kPreempted, to).Add({0, to, from, 0, 0, Type::kSwitchIn});
  }
  // `hog` has the CPU for most of the wait, and `brief` last.
  void BeEvicted() {
    HandOver(worker, hog), Spend("hog", Draw(900));
    HandOver(hog, brief), Spend("brief", Draw(20));
    HandOver(brief, worker);
  }
  void Serve(size_t requests, const auto& work) {
    std::vector<Id> clients(requests);
    for (size_t i = 0; i < requests; ++i)
      trace.At(10 + 700 * i).Arrive(clients[i] = trace.Inbound());
    trace.At(now);
    for (const Id client : clients) {
      reads.push_back(now);
      trace.Read(worker, client), work();
      trace.Write(worker, client);
    }
    sliced = trace.Slice();
    ASSERT_EQ(sliced.hops.size(), requests);
  }
  // By the count of every span, from the request's arrival to its read.
  Nanos Queued(size_t request, std::string_view what) const {
    const Nanos from = (sliced.hops[request].start - kOrigin) / kUnit;
    Nanos sum = 0;
    for (const Stretch& one : spent) {
      if (one.what == what)
        sum += std::max<Nanos>(std::min(one.end, reads[request]) - std::max(one.begin, from), 0);
    }
    return sum;
  }
  Nanos Sum(size_t request, const auto& counts) const {
    Nanos sum = 0;
    for (const Segment& segment : sliced.hops[request].segments)
      sum += counts(sliced.hops[request], segment) ? segment.duration : 0;
    return sum / kUnit;
  }

  Trace trace;
  const Id worker = trace.Thread("worker");
  const Id hog = trace.Thread("hog", 2), brief = trace.Thread("brief", 3);
  uint64_t draws = 0;
  Nanos now = 20;
  std::vector<Stretch> spent;
  std::vector<Nanos> reads;
  Sliced sliced{{}};
};

TEST_F(DeepQueue, EachWaitForACpuGoesToThoseThatHadIt) {
  Serve(600, [&] { Spend("run", Draw(100)), BeEvicted(), Spend("run", Draw(10)); });
  for (size_t request = 1; request < reads.size(); ++request) {
    const Hop& hop = sliced.hops[request];
    ASSERT_EQ(Spent(hop, Kind::kQueue, "worker"), Queued(request, "run")) << request;
    // Its own eviction comes on top, and a moment at the queue's start is nobody's.
    const Stretch own = spent[4 * request + 1];
    ASSERT_NEAR(Spent(hop, Kind::kRunqueue, "hog"), Queued(request, "hog") + own.end - own.begin,
                100);
  }
}

TEST_F(DeepQueue, ACrowdThatTakesTheCpuKeepsItsName) {
  Serve(3000, [&] {
    const Id other = trace.Neighbour("job");
    trace.Off(worker, Off::kPreempted, other), Spend("job", Draw(1000));
    trace.Add({0, worker, other, 0, 0, Type::kSwitchIn}), Spend("run", 10);
  });
  EXPECT_EQ(Spent(sliced.hops.back(), Kind::kUnknown), 0);
  EXPECT_GT(Spent(sliced.hops.back(), Kind::kRunqueue, "job"), Queued(2999, "job") * 99 / 100);
}

TEST_F(DeepQueue, ItHasTheStacksOfTheTimeThatItWaited) {
  const Id early = trace.Stack("early\n"), late = trace.Stack("late\n");
  Serve(600, [&] {
    const bool is_late = reads.size() > 300;
    Spend(is_late ? "late" : "early", 100);
    trace.Add({0, worker, is_late ? late : early, 0, static_cast<int32_t>(worker), Type::kSample});
    Spend(is_late ? "late" : "early", 100), BeEvicted();
  });
  for (const size_t request : {290, 400, 500}) {
    for (const std::string name : {"early", "late"}) {
      const Nanos found = Sum(request, [&](const Hop& hop, const Segment& segment) {
        return segment.holder_stack != kNone && hop.stacks[segment.holder_stack] == name + "\n";
      });
      EXPECT_NEAR(found, Queued(request, name), 400) << request << name;
    }
  }
}

TEST_F(DeepQueue, TheWorkersOwnWaitsAreFollowedHoweverManyThereAre) {
  const Id lock = trace.Object(ObjectKind::kFutex), server = trace.Outbound(80);
  Serve(1500, [&] {
    trace.Lock(worker, lock).Write(hog, server).Block(hog, Op::kRead, server);
    Spend("call", Draw(2100));
    trace.Arrive(server).Unblock(hog, 100).Signal(hog, lock, worker);
    Spend("run", Draw(50));
  });
  const size_t last = reads.size() - 1;
  const Nanos followed = Sum(last, [&](const Hop& hop, const Segment& segment) {
    return segment.behind != kNone && hop.segments[segment.behind].kind == Kind::kQueue &&
           segment.kind == Kind::kLock && segment.lead != kNone &&
           hop.leads[segment.lead].peer.port == 80;
  });
  EXPECT_NEAR(followed, Queued(last, "call"), 4200);
}

}  // namespace
}  // namespace stitch
