#include "analysis/join/follower.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"

namespace stitch {
namespace {

using testing::HopBuilder;

constexpr Nanos kMs = kMillisecond;

// The hop goes on with a wait that the byte at `link` ended.
HopBuilder& Await(HopBuilder& builder, Kind kind, Nanos duration, Link link, Nanos span) {
  Hop& hop = builder.Spend(kind, duration).hop();
  hop.segments.back().lead = hop.leads.size();
  hop.leads.push_back({{WriterKey(link.connection, true), link.position}, span});
  return builder;
}

// Of the ten bytes from `link`. Its clock has nothing to do with any other.
HopBuilder TrailOf(std::string_view tier, Link link) {
  HopBuilder trail(tier, {WriterKey(link.connection, true), link.position}, 77 * kSecond);
  trail.hop().request_size = 10;
  trail.hop().events = {};
  return trail;
}

class FollowerTest : public ::testing::Test {
 protected:
  // Each request as the steps of its path in milliseconds, with the waits that they stand behind.
  // It must be the same with any count of partitions, and through a restart after every window.
  std::string Join() {
    for (auto& [window, writer] : writers_) records_[window] = Bytes(writer.Finish());
    const auto once = JoinWith(1, false);
    EXPECT_EQ(JoinWith(5, false), once);
    EXPECT_EQ(JoinWith(3, true), once);
    return once.first;
  }

  std::pair<std::string, uint64_t> JoinWith(size_t partitions, bool restart) {
    std::map<Window, testing::Settled> settled;
    auto join = std::make_unique<LocalJoin>(partitions, kSkewWindows);
    Window added = 0;
    for (Window window = 0; window < 40; ++window) {
      for (; added <= window + kSkewWindows; ++added) {
        if (records_.contains(added)) join->AddRecords(added, {&records_[added], 1});
      }
      testing::AddPieces(join->Settle({window, window + 1}, false), settled);
      if (!restart) continue;
      const std::vector<Bytes> residues = join->Carries();
      join = std::make_unique<LocalJoin>(1 + window % 4, kSkewWindows, residues);
      added = window + 1;
    }
    EXPECT_TRUE(join->idle());
    std::string text;
    uint64_t digest = 0;
    for (const auto& [window, some] : settled) {
      digest += some.head.digest;
      for (const Bytes& graphs : some.graphs) {
        ForEachRequest(graphs.view(), [&](const Request& request) { text += Describe(request); });
      }
    }
    return {text, digest};
  }

  static std::string Describe(const Request& request) {
    const auto name = [&](const Step& step) {
      return fmt::format("{}.{}", request.nodes[step.node].hop.tier,
                         kKindNames[static_cast<size_t>(step.kind)]);
    };
    std::string text;
    Nanos sum = 0;
    for (const Step& step : request.path) {
      text += name(step);
      for (uint32_t wait = step.behind; wait != kNone; wait = request.waits[wait].behind) {
        text += "<" + name(request.waits[wait]);
      }
      if (step.reason != Reason::kNone) {
        text += fmt::format("({})", kReasonNames[static_cast<size_t>(step.reason)]);
      }
      text += fmt::format("={} ", static_cast<double>(step.duration) / kMs);
      sum += step.duration;
    }
    EXPECT_EQ(sum, request.latency);
    EXPECT_EQ(request.events.count, OwnNodes(request).size());
    return text;
  }

  // A call of `ms` to a callee of 1 ms.
  void AddCall(Nanos ms, Reason reason = {}, Nanos transit = 0, Reason callees = {}) {
    HopBuilder caller("a", {1, 0}), callee("b", {2, 0});
    caller.Call({2, 0}, ms * kMs).hop().calls[0].reason = reason;
    caller.hop().calls[0].transit = transit;
    if (callees != Reason::kNone)
      callee.Spend(Kind::kNetwork, 0).hop().segments[0].reason = callees;
    writers_[5].AddHop(caller);
    writers_[5].AddHop(callee.Spend(Kind::kCpu, kMs));
  }

  std::map<Window, HostWindowWriter> writers_;
  std::map<Window, Bytes> records_;
};

TEST_F(FollowerTest, GoesThroughABrokerAndTakesOnlyTheEndOfEachTrail) {
  HopBuilder web("web", {1, 0});
  writers_[5].AddHop(Await(web, Kind::kWait, 30 * kMs, {2, 109}, 30 * kMs).Spend(Kind::kCpu, kMs));
  HopBuilder broker = TrailOf("broker", {2, 100});
  writers_[6].AddTrail(
      Await(broker, Kind::kWait, 900 * kMs, {3, 2}, 900 * kMs).Spend(Kind::kCpu, 2 * kMs));
  writers_[3].AddTrail(TrailOf("worker", {3, UINT32_MAX - 3})
                           .Spend(Kind::kDisk, 500 * kMs)
                           .Spend(Kind::kSleep, 100 * kMs)
                           .Spend(Kind::kCpu, 8 * kMs));
  writers_[5].AddTrail(TrailOf("other", {2, 110}).Spend(Kind::kDisk, 500 * kMs));
  EXPECT_EQ(Join(),
            "worker.sleep<broker.wait<web.wait=20 worker.cpu<broker.wait<web.wait=8 "
            "broker.cpu<web.wait=2 web.cpu=1 ");
}

TEST_F(FollowerTest, OneCallStandsForAllThatAPoolAwaitedAndItsShortTrailForNoMore) {
  HopBuilder pool("pool", {1, 0});
  Await(pool.Spend(Kind::kQueue, 0), Kind::kWait, 400 * kMs, {2, 0}, 40 * kMs);
  pool.hop().segments.back().behind = 0;
  writers_[5].AddHop(pool);
  writers_[5].AddTrail(TrailOf("db", {2, 0}).Spend(Kind::kLock, 30 * kMs));
  EXPECT_EQ(Join(), "pool.wait<pool.queue=100 db.lock<pool.wait<pool.queue=300 ");
}

TEST_F(FollowerTest, KeepsTheTrailOfAStallForItsBacklogAndOthersBriefly) {
  HopBuilder late("late", {1, 0});
  Await(Await(late, Kind::kQueue, 9 * kMs, {2, 0}, 9 * kMs), Kind::kLock, 600 * kMs, {3, 0},
        600 * kMs);
  writers_[15].AddHop(late);
  writers_[5].AddTrail(TrailOf("brief", {2, 0}).Spend(Kind::kCpu, 9 * kMs));
  writers_[5].AddTrail(TrailOf("stalled", {3, 0}).Spend(Kind::kDisk, 600 * kMs));
  EXPECT_EQ(Join(), "late.queue=9 stalled.disk<late.lock=600 ");
}

TEST_F(FollowerTest, OfALoopsInputsTakesTheOneThatHasATrail) {
  HopBuilder loop("loop", {1, 0});
  Await(loop, Kind::kWait, 9 * kMs, {2, 0}, 9 * kMs)
      .hop()
      .leads.push_back({{WriterKey(3, true), 0}});
  writers_[5].AddHop(loop);
  writers_[5].AddTrail(TrailOf("replica", {3, 0}).Spend(Kind::kDisk, 20 * kMs));
  EXPECT_EQ(Join(), "replica.disk<loop.wait=9 ");
}

TEST_F(FollowerTest, EndsATrailThatLeadsToItself) {
  HopBuilder root("a", {1, 0}), loop = TrailOf("b", {2, 0});
  writers_[5].AddHop(Await(root, Kind::kWait, 9 * kMs, {2, 0}, 9 * kMs));
  writers_[5].AddTrail(Await(loop, Kind::kLock, 9 * kMs, {2, 0}, 9 * kMs));
  EXPECT_EQ(Join(), "b.lock<b.lock<b.lock<b.lock<b.lock<a.wait=9 ");
}

TEST_F(FollowerTest, AGapWithNoEvidenceIsUnknown) {
  AddCall(41);
  EXPECT_EQ(Join(), "a.unknown=20 b.cpu=1 a.unknown=20 ");
}

TEST_F(FollowerTest, AConnectionThatWasNeverMadeIsItsPeersTime) {
  HopBuilder caller("a", {1, 0});
  caller.Call({0, 0}, 250 * kMs, 0).hop().calls[0].reason = Reason::kNoAnswer;
  writers_[5].AddHop(caller.hop());
  EXPECT_EQ(Join(), "a.external(an attempt to connect that got no answer)=250 ");
}

TEST_F(FollowerTest, TheNetworkGetsWhatTheRoundTripAccountsFor) {
  AddCall(41, Reason::kRoundTrip, 9 * kMs);
  EXPECT_EQ(Join(), "a.network(the round-trip time)=10 a.unknown=10 b.cpu=1 a.unknown=20 ");
}

TEST_F(FollowerTest, ARoundTripThatADelayedAcknowledgementExplainsIsNoEvidence) {
  const auto add = [&](Link link, Nanos served_ms, Nanos measured_ms) {
    HopBuilder caller("a", {link.connection + 100, 0}), callee("b", link);
    Call& call = caller.Call(link, (served_ms + 30) * kMs).hop().calls[0];
    call.reason = Reason::kRoundTrip;
    call.transit = measured_ms * kMs * RoundTripsAllowed(link);
    writers_[5 * link.connection].AddHop(caller);
    writers_[5 * link.connection].AddHop(callee.Spend(Kind::kCpu, served_ms * kMs));
  };
  add({1, 5000}, 100, 40);  // By its timer.
  add({2, 5000}, 20, 20);   // With the reply.
  add({3, 5000}, 100, 70);  // Longer than any is held back.
  add({4, 0}, 100, 30);     // A connection's first is sent at once.
  const std::string unknown = "a.unknown=15 ", network = "a.network(the round-trip time)=15 ";
  EXPECT_EQ(Join(), unknown + "b.cpu=100 " + unknown + unknown + "b.cpu=20 " + unknown + network +
                        "b.cpu=100 " + network + network + "b.cpu=100 " + network);
}

TEST_F(FollowerTest, AStoredRequestKeepsTheRulesThatItWasSummedBy) {
  HopBuilder caller("a", {1, 0}), callee("b", {2, 5000});
  caller.Call({2, 5000}, 130 * kMs);
  caller.hop().calls[0].reason = Reason::kRoundTrip;
  caller.hop().calls[0].transit = 80 * kMs;
  HostWindowWriter writer;
  writer.AddHop(caller);
  writer.AddHop(callee.Spend(Kind::kCpu, 100 * kMs));
  const Bytes records(writer.Finish());
  LocalJoin join(1, kSkewWindows);
  join.AddRecords(0, {&records, 1});
  std::string graphs(join.Settle({0, 1}, true).at(0).slow_graphs.view());
  RequestId id;
  const auto describe = [&](std::string_view stored) {
    std::string text;
    ForEachRequest(stored, [&](const Request& request) {
      text += Describe(request);
      id = request.id;
    });
    return text;
  };
  EXPECT_EQ(describe(graphs), "a.unknown=15 b.cpu=100 a.unknown=15 ");
  graphs[1] = 3;
  const std::string network = "a.network(the round-trip time)=15 ";
  const std::string then = network + "b.cpu=100 " + network;
  EXPECT_EQ(describe(graphs), then);
  EXPECT_EQ(describe(FindRequest(graphs, id).value_or("")), then);
  graphs[1] = 2;
  EXPECT_EQ(describe(graphs), "a.network=15 b.cpu=100 a.network=15 ");
}

TEST_F(FollowerTest, TheCalleeKnowsThatItsListenQueueCausedARetransmission) {
  AddCall(1001, Reason::kRetransmission, 1001 * kMs, Reason::kListenQueue);
  EXPECT_EQ(Join(),
            "a.network(a full listen queue)=500 b.cpu=1 a.network(a full listen queue)=500 ");
}

}  // namespace
}  // namespace stitch
