#include "analysis/explain/verdict.h"
#include "analysis/graph/doubts.h"

#include <gmock/gmock.h>

#include "analysis/explain/why_test.h"

namespace stitch {
namespace {

using testing::Blames;
using testing::On;
using testing::Why;
using testing::Workload;

TEST(Why, RanksALockFirstThatFillsThePoolsUpstream) {
  const Why why({.workers = 4}, {.workers = 4, .hold = 200 * kMillisecond});
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kLock, "ledger", "ledger-0"));
  EXPECT_GT(cause.share, 0.95);
  EXPECT_EQ(cause.owner.lock, Workload::kLock);
  EXPECT_EQ(cause.owner.tid, 0) << "it has many waiters";
  EXPECT_EQ(cause.owner.holder, "compactor");
  EXPECT_EQ(cause.owner.doing, Kind::kDisk);
  EXPECT_FALSE(cause.examples.empty());
  EXPECT_THAT(cause.via.at(0), Blames(Kind::kQueue, "order", ""));
  EXPECT_GT(cause.via.at(0).share, 0.3);
  EXPECT_NEAR(cause.caused / cause.ns, cause.via.at(0).share, 0.05);
  EXPECT_EQ(cause.inferred, 0);
}

TEST(Why, CountsTheFirstWaitsOnALockThatWasNotYetKnownAsOne) {
  const Why why({}, {.workers = 64, .trouble = [](Nanos now, Request& request) {
                       if (now % kSecond > 50 * kMillisecond) return;
                       const Kind kind = now < 13 * kSecond ? Kind::kWait : Kind::kLock;
                       On("ledger-1", 2,
                          {.duration = 9 * kMillisecond, .kind = kind, .actor = 0, .lock = 0})(
                           now, request);
                     }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kLock, "ledger", "ledger-1"));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, CountsTheFirstWaitsForAPoolThatWasTakenForALock) {
  const Why why({}, {.workers = 64, .trouble = [](Nanos now, Request& request) {
                       if (now % kSecond > 50 * kMillisecond) return;
                       const Kind kind = now < 13 * kSecond ? Kind::kLock : Kind::kWait;
                       On("ledger-1", 2,
                          {.duration = 9 * kMillisecond,
                           .kind = kind,
                           .actor = 0,
                           .holder = 1,
                           .doing = Kind::kSleep})(now, request);
                     }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kWait, "ledger", "ledger-1"));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, FollowsALockToTheOneThatItsHolderWaitsFor) {
  constexpr uint64_t kInner = 0x9b00;
  const auto trouble = [](Nanos now, Request& request) {
    if (now % kSecond > 100 * kMillisecond) return;
    request.nodes[2].hop.locks.push_back({kInner});
    const auto wait = [&](Nanos duration, uint32_t lock, uint32_t holder, Kind doing) {
      Workload::Spend(request, 2, {duration, Kind::kLock, 0, kNone, lock, holder, doing});
    };
    if (now % 20 == 0) return wait(33 * kMillisecond, 1, 1, Kind::kSleep);
    wait(30 * kMillisecond, 0, 0, Kind::kLock);
    Workload::Follow(request, {0, Kind::kLock, 0, kNone, 1, 1, Kind::kSleep});
    wait(3 * kMillisecond, 0, kNone, Kind::kRunqueue);  // The outer lock is being handed on.
  };
  const Why why({.ledgers = 1}, {.workers = 128, .ledgers = 1, .trouble = trouble});
  const Cause cause = why.Causes().at(0);
  EXPECT_EQ(cause.owner.lock, kInner);
  EXPECT_EQ(cause.owner.holder, "compactor");
  EXPECT_GT(cause.share, 0.85);
}

TEST(Why, FollowsADeepBacklogToTheSlowDiskBehindIt) {
  const Why why({}, {.trouble = On("ledger-1", 2, {60 * kMillisecond, Kind::kDisk, 0})});
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kDisk, "ledger", "ledger-1"));
  EXPECT_GT(cause.share, 0.95);
  EXPECT_GT(cause.via.at(0).share, 0.9);
}

TEST(Why, BlamesAPoolThatIsTooSmallForItsLoad) {
  for (const Workload& incident :
       {Workload{.workers = 1, .rate = 1400}, Workload{.workers = 2, .rate = 2900}}) {
    const Why why({.workers = 2, .rate = 1000}, incident);
    const Cause cause = why.Causes().at(0);
    EXPECT_EQ(cause.owner.kind, Kind::kQueue);
    EXPECT_EQ(TierOf(cause.owner), "order");
  }
}

TEST(Why, KeepsALimitAtTheGatewayFromTheOrdinaryWorkOfAnotherEndpoint) {
  const Hop bank{.host = "bank-0", .tier = "bank"};
  const auto traffic = [&](bool limited) {
    return [=](Nanos now, Request& request) {
      const bool pays = now % 2 == 0;
      request.nodes[0].hop.route = pays ? Route{1, "POST /pay"} : Route{2, "GET /"};
      if (pays) {
        request.nodes.push_back({.hop = bank, .parent = 1, .call = 0});
        Workload::Spend(request, 3, {20 * kMillisecond, Kind::kDisk});
      } else if (limited) {
        Workload::Spend(request, 0, {40 * kMillisecond, Kind::kWait});
        Workload::Follow(request, {.kind = Kind::kQueue, .doing = Kind::kNetwork},
                         &request.nodes[1].hop);
        Workload::Follow(request, {.kind = Kind::kDisk}, &bank);
      }
    };
  };
  const Summary before = Workload{.workers = 64, .trouble = traffic(false)}.Summarize(0, 5);
  const Summary now = Workload{.workers = 64, .trouble = traffic(true)}.Summarize(5, 10);
  const Traffic asked{"gateway", "GET /"};
  const Verdict verdict = Explain(
      asked, {.windows = Workload::Windows(5, 10), .profile = now.Read(asked), .whole = &now},
      {.windows = Workload::Windows(0, 5), .profile = before.Read(asked), .whole = &before}, 99);
  EXPECT_THAT(verdict.causes.at(0), Blames(Kind::kWait, "gateway", "gateway-0"));
  EXPECT_GT(verdict.causes.at(0).share, 0.9);
}

TEST(Why, KeepsAPauseFromThePeerThatItsBacklogCrowds) {
  const Why why({}, {.workers = 64, .trouble = [](Nanos now, Request& request) {
                       const Nanos left = 50 * kMillisecond - now % kSecond;
                       if (left <= 0) return;
                       Workload::Spend(
                           request, 1,
                           {.duration = left, .kind = Kind::kQueue, .doing = Kind::kWait});
                       Workload::Spend(request, 2, {2 * kMillisecond, Kind::kRunqueue, 0});
                     }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kQueue, "order", ""));
  EXPECT_GT(why.Causes().at(0).share, 0.9);
}

TEST(Why, LeadsAQueueToThePauseThatItsWorkersWereIn) {
  for (const Kind kind : {Kind::kLock, Kind::kWait}) {
    const auto trouble = [&](Nanos now, Request& request) {
      const Nanos left = 50 * kMillisecond - now % kSecond;
      if (left <= 0) return;
      Workload::Spend(request, 1, {.duration = left, .kind = Kind::kQueue, .doing = Kind::kWait});
      Workload::Follow(request, {.kind = kind, .actor = 0, .holder = 1, .doing = Kind::kCpu});
    };
    const Why why({.orders = 1}, {.orders = 1, .workers = 128, .trouble = trouble});
    const Cause cause = why.Causes().at(0);
    EXPECT_THAT(cause, Blames(kind, "order", "order-0"));
    EXPECT_EQ(cause.owner.holder, "compactor");
    EXPECT_GT(cause.share, 0.9);
  }
}

TEST(Why, JoinsTheWaitsOfOneCollection) {
  const auto trouble = [](Nanos, Request& request) {
    for (const Kind kind : {Kind::kWait, Kind::kLock, Kind::kRunqueue}) {
      Workload::Spend(request, 1,
                      {.duration = (kind == Kind::kRunqueue ? 10 : 20) * kMillisecond,
                       .kind = kind,
                       .actor = 0,
                       .holder = kind == Kind::kWait ? 1U : 0U,
                       .doing = Kind::kCpu,
                       .reason = Reason::kGarbageCollection});
    }
  };
  const Why why({.orders = 1}, {.orders = 1, .workers = 128, .trouble = trouble});
  EXPECT_EQ(why.Causes().at(0).owner.reason, Reason::kGarbageCollection);
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, LeadsALockOnToWhatOtherWaitsMetThere) {
  const auto trouble = [](Nanos now, Request& request) {
    if (now % kSecond > 100 * kMillisecond) return;
    const Segment paused = {.kind = Kind::kWait, .actor = 0, .holder = 1, .doing = Kind::kCpu};
    Workload::Spend(request, 1, {40 * kMillisecond, Kind::kLock, 0, kNone, 0, 0, Kind::kWait});
    Workload::Follow(request, paused);
    Workload::Spend(request, 1,
                    {.duration = 40 * kMillisecond, .kind = Kind::kQueue, .doing = Kind::kWait});
    Workload::Follow(request, paused);
    Workload::Spend(request, 1, {3 * kMillisecond, Kind::kWait, 0, kNone, kNone, 0, Kind::kSleep});
  };
  const Why why({.orders = 1}, {.orders = 1, .workers = 256, .trouble = trouble});
  const Cause cause = why.Causes().at(0);
  EXPECT_EQ(cause.owner.holder, "compactor");
  EXPECT_GT(cause.share, 0.85);
}

// For the first `part` of each second.
auto During(Nanos part, const std::function<void(Request&)>& trouble) {
  return [=](Nanos now, Request& request) {
    if (now % kSecond < part) trouble(request);
  };
}

TEST(Why, GivesAQueueToNoHostThatItsWorkersDidNotWaitFor) {
  const auto trouble = [](Nanos now, Request& request) {
    const bool first_shard = request.nodes[1].hop.host == "order-0";
    request.nodes[2].hop.host = first_shard ? "ledger-0" : "ledger-1";
    if (first_shard) {
      Workload::Spend(
          request, 1,
          {100 * kMillisecond, Kind::kQueue, kNone, kNone, kNone, kNone, Kind::kNetwork});
    } else if (now % 10 == 0) {
      Workload::Spend(request, 2, {40 * kMillisecond, Kind::kDisk, 0});
    }
  };
  const Why why({}, {.workers = 256, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kQueue, "order", "order-0"));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, GivesAQueueToNoLockThatOneRequestMet) {
  bool met = false;
  const auto trouble = [&](Nanos, Request& request) {
    Workload::Spend(request, 1,
                    {.duration = 100 * kMillisecond, .kind = Kind::kQueue, .doing = Kind::kWait});
    if (std::exchange(met, true)) return;
    Workload::Spend(request, 1, {25 * kMillisecond, Kind::kLock, 0, kNone, 0, 1, Kind::kCpu});
  };
  const Why why({.orders = 1}, {.orders = 1, .workers = 256, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kQueue, "order", "order-0"));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, LeavesWhatRoseNearbyItsOwnShare) {
  const auto trouble = During(50 * kMillisecond, [](Request& request) {
    Workload::Spend(request, 2, {50 * kMillisecond, Kind::kDisk, 0});
    Workload::Spend(request, 2, {12 * kMillisecond, Kind::kRunqueue, 0});
    Workload::Spend(request, 2, {12 * kMillisecond, Kind::kQueue});
    Workload::Spend(request, 0, {6 * kMillisecond, Kind::kRunqueue, 0});
  });
  const Why why({.ledgers = 1}, {.workers = 128, .ledgers = 1, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", "ledger-0"));
  EXPECT_NEAR(why.Causes().at(0).share, 0.625, 0.015);
  EXPECT_EQ(why.Causes().size(), 4);
}

TEST(Why, TakesNothingFromOneShardForALockOfAnotherThatIsAsSlowAsEver) {
  const auto usual = On("ledger-1", 2, {5 * kMillisecond, Kind::kLock, 0, kNone, 0, 1});
  const Why why({.workers = 64, .ledgers = 2, .trouble = usual},
                {.workers = 64, .ledgers = 2, .trouble = [&](Nanos now, Request& request) {
                   usual(now, request);
                   if (request.nodes[2].hop.host != "ledger-0") return;
                   Workload::Spend(request, 2, {20 * kMillisecond, Kind::kLock, 0, kNone, 0, 1});
                   Workload::Spend(request, 0, {10 * kMillisecond, Kind::kSleep, 0});
                 }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kLock, "ledger", "ledger-0"));
  EXPECT_NEAR(why.Causes().at(0).share / why.Causes().at(1).share, 2, 0.05);
}

// A queue on ledger-0 whose workers are at a lock for `locked`, and at their ordinary work on
// `host` for `draining`.
auto Backlog(Nanos locked, Nanos draining, std::string_view host) {
  return During(100 * kMillisecond, [=](Request& request) {
    if (request.nodes[2].hop.host == host) {
      Workload::Spend(request, 2,
                      {.duration = draining, .kind = Kind::kQueue, .doing = Kind::kCpu});
    }
    if (request.nodes[2].hop.host != "ledger-0") return;
    Workload::Spend(request, 2, {.duration = locked, .kind = Kind::kQueue, .doing = Kind::kLock});
    Workload::Spend(request, 2, {2 * kMillisecond, Kind::kLock, 0, kNone, 0, 1, Kind::kDisk});
  });
}

TEST(Why, CountsADrainingBacklogWithTheLockThatLeftIt) {
  const Why why(
      {}, {.workers = 128, .trouble = Backlog(30 * kMillisecond, 15 * kMillisecond, "ledger-0")});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kLock, "ledger", "ledger-0"));
  EXPECT_EQ(why.Causes().at(0).owner.holder, "compactor");
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, KeepsAQueueThatTheLockDoesNotAccountFor) {
  constexpr Nanos kLocked = 30 * kMillisecond;
  for (const Workload& incident :
       {Workload{.workers = 128, .trouble = Backlog(kLocked, kLocked + 2'000'000, "ledger-1")},
        Workload{.workers = 128, .trouble = Backlog(kLocked, 3 * kLocked, "ledger-0")},
        Workload{
            .workers = 128, .rate = 2000, .trouble = Backlog(kLocked, kLocked / 2, "ledger-0")}}) {
    const Why why({}, incident);
    EXPECT_TRUE(std::ranges::any_of(why.Causes(), [](const Cause& cause) {
      return cause.owner.kind == Kind::kQueue && cause.share > 0.2;
    }));
  }
}

TEST(Why, GivesALockNoBacklogThatIsLongerThanItsHold) {
  const Why why(
      {}, {.workers = 128, .trouble = Backlog(30 * kMillisecond, 60 * kMillisecond, "ledger-0")});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kQueue, "ledger", "ledger-0"));
  EXPECT_THAT(why.Causes().at(1), Blames(Kind::kLock, "ledger", "ledger-0"));
  EXPECT_NEAR(why.Causes().at(1).share, 32 / 92.0, 0.02);
}

TEST(Why, GivesAPoolThatKeptUpToWorkThatIsSlowerThroughout) {
  const Why why({.workers = 1},
                {.workers = 1, .trouble = On("ledger", 2, {900 * kMicrosecond, Kind::kDisk, 0})});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", ""));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

// The order tier's lock is held across a wait for the disk of `peer`.
auto HolderAwaits(Hop peer) {
  return During(100 * kMillisecond, [=](Request& request) {
    Workload::Spend(request, 1, {40 * kMillisecond, Kind::kLock, 0, kNone, 0, 1, Kind::kNetwork});
    Workload::Follow(request, {.kind = Kind::kDisk}, &peer);
  });
}

TEST(Why, NamesTheLockWhoseHolderWaitsForWhatNoRequestDoes) {
  const Why why(
      {.orders = 1},
      {.orders = 1, .workers = 128, .trouble = HolderAwaits({.host = "audit-0", .tier = "audit"})});
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kLock, "order", "order-0"));
  EXPECT_EQ(cause.owner.ahead, (Place{"audit", "audit-0", Kind::kDisk}));
}

TEST(Why, LeadsALockOnToTheTierThatIsSlowForItsHolderAndForRequests) {
  const auto trouble = [](Nanos now, Request& request) {
    HolderAwaits({.host = "ledger-0", .tier = "ledger"})(now, request);
    if (now % kSecond < 100 * kMillisecond)
      Workload::Spend(request, 2, {5 * kMillisecond, Kind::kDisk, 0});
  };
  const Why why({.orders = 1, .ledgers = 1},
                {.orders = 1, .workers = 128, .ledgers = 1, .trouble = trouble});
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kDisk, "ledger", "ledger-0"));
  EXPECT_THAT(cause.via.at(0), Blames(Kind::kLock, "order", "order-0"));
  EXPECT_GT(cause.share, 0.95);
}

TEST(Why, SaysWhenTheWayToACauseIsInferred) {
  const Why why({}, {.trouble = [](Nanos now, Request& request) {
                  request.nodes[1].evidence = Evidence::kInferred;
                  On("ledger-1", 2, {5 * kMillisecond, Kind::kDisk, 0})(now, request);
                }});
  EXPECT_NEAR(why.Causes().at(0).inferred / why.Causes().at(0).ns, 1, 0.02);
}

TEST(Why, DoubtsACauseOnlyIfAWrongLinkWouldMoveIt) {
  const auto slow_disk = [](int one_in, bool complete) {
    return [=](Nanos now, Request& request) {
      if (now % one_in != 0) return;
      if (!complete) request.doubts.Add(Doubt::kAmbiguous);
      request.nodes.push_back(request.nodes[2]);
      request.nodes[3].hop.tier = "audit";
      request.nodes[3].evidence = Evidence::kInferred;
      Workload::Spend(request, 3, {20 * kMillisecond, Kind::kDisk, 0});
    };
  };
  const auto doubtful = [&](int one_in, bool complete) {
    const Why why({}, {.workers = 64, .trouble = slow_disk(one_in, complete)});
    return why.Causes().at(0).doubtful / why.Causes().at(0).ns;
  };
  EXPECT_LT(doubtful(1, true), 0.01) << "every request makes that call";
  EXPECT_GT(doubtful(1, false), 0.95) << "but they could not be told apart";
  EXPECT_GT(doubtful(41, true), 0.95) << "it may be a timer's call";
}

TEST(Why, FindsOneHostAmongAThousand) {
  Workload fleet{.orders = 300, .ledgers = 700, .rate = 20'000};
  Workload incident = fleet;
  // An even share of the requests would be too few to move the percentile, so it gets 2%.
  incident.trouble = [](Nanos now, Request& request) {
    if (now % 50 != 0) return;
    request.nodes[2].hop.host = "ledger-7";
    Workload::Spend(request, 2, {3 * kMillisecond, Kind::kSleep, 0});
  };
  const Why why(fleet, incident, 3, 32);
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kSleep, "ledger", "ledger-7"));
  EXPECT_GT(why.Causes().at(0).share, 0.9);
}

TEST(Why, NamesTheTierWhenEveryHostIsSlow) {
  for (const int ledgers : {2, 3, 200}) {
    const Why why(
        {.ledgers = ledgers},
        {.ledgers = ledgers, .trouble = On("ledger", 2, {5 * kMillisecond, Kind::kDisk, 0})});
    EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", "")) << ledgers;
    EXPECT_GT(why.Causes().at(0).share, 0.9);
  }
}

TEST(Why, NamesTheThreadWhenOnlyOneIsSlow) {
  const Why why({}, {.trouble = [](Nanos, Request& request) {
                  const Hop& hop = request.nodes[1].hop;
                  if (hop.host != "order-1" || hop.actors[0].tid != 23) return;
                  Workload::Spend(request, 1, {20 * kMillisecond, Kind::kCpu, 0});
                }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kCpu, "order", "order-1"));
  EXPECT_EQ(why.Causes().at(0).owner.tid, 23);
}

TEST(Why, NamesTheHostThatSlowLinksShare) {
  const Why why({}, {.trouble = [](Nanos, Request& request) {
                  if (request.nodes[1].hop.host != "order-1") return;
                  for (const uint32_t caller : {0, 1}) {
                    Workload::Spend(request, caller, {3 * kMillisecond, Kind::kNetwork, kNone, 0});
                  }
                }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kNetwork, "network", "order-1"));
}

TEST(Why, SharesARiseBetweenTwoCauses) {
  const Why why({.workers = 64},
                {.workers = 64, .trouble = [](Nanos now, Request& request) {
                   On("order", 1, {10 * kMillisecond, Kind::kSleep, 0})(now, request);
                   On("ledger-2", 2, {30 * kMillisecond, Kind::kDisk, 0})(now, request);
                 }});
  const std::vector<Cause> causes = why.Causes();
  EXPECT_THAT(causes.at(0), Blames(Kind::kDisk, "ledger", "ledger-2"));
  EXPECT_NEAR(causes.at(0).share, 0.75, 0.03);
  EXPECT_THAT(causes.at(1), Blames(Kind::kSleep, "order", ""));
  EXPECT_NEAR(causes.at(1).share, 0.25, 0.03);
}

TEST(Why, TellsTwoLocksOfOneTierApart) {
  const auto trouble = [](Nanos, Request& request) {
    Hop& hop = request.nodes[2].hop;
    if (hop.host == "ledger-1") hop.actors[1].name = "backup";
    Workload::Spend(request, 2,
                    {.duration = 5 * kMillisecond, .kind = Kind::kLock, .lock = 0, .holder = 1});
  };
  const Why why({.ledgers = 2}, {.ledgers = 2, .trouble = trouble});
  std::vector<Cause> causes = why.Causes();
  causes.resize(2);
  EXPECT_THAT(causes, ::testing::UnorderedElementsAre(Blames(Kind::kLock, "ledger", "ledger-0"),
                                                      Blames(Kind::kLock, "ledger", "ledger-1")));
}

constexpr Segment kStuckOnLock{
    .duration = 9 * kSecond, .kind = Kind::kLock, .lock = 0, .holder = 1};
constexpr Segment kStuckOnCall{.duration = 8 * kSecond, .kind = Kind::kNetwork, .call = 0};

TEST(Why, FollowsHungRequestsToALockThatIsNeverReleased) {
  Why why({}, {.rate = 1e-6});
  why.Open("gateway", kStuckOnCall, 508);
  why.Open("order", kStuckOnCall, 8, 1001);
  why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kQueue, .doing = Kind::kNetwork}, 500,
           1009);
  why.Open("ledger", kStuckOnLock, 8, 2001);
  EXPECT_EQ(why.Ask().hang.requests, 508);
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kLock, "ledger", "ledger-0"));
  EXPECT_EQ(cause.owner.holder, "compactor");
  EXPECT_GT(cause.share, 0.99);
  EXPECT_EQ(cause.open_hops, 8);
  EXPECT_EQ(cause.open_ns, 9 * kSecond);
  EXPECT_THAT(cause.via.at(0), Blames(Kind::kQueue, "order", "order-0"));
}

TEST(Why, LeavesAHungWaitThatNamesNothingItsOwnShare) {
  Why why({}, {.rate = 1e-6});
  why.Open("gateway", kStuckOnCall, 8);
  why.Open("gateway", {.duration = 8 * kSecond, .kind = Kind::kWait}, 792, 9);
  why.Open("ledger", kStuckOnLock, 8, 1001);
  const std::vector<Cause> causes = why.Causes();
  ASSERT_THAT(causes, ::testing::ElementsAre(Blames(Kind::kLock, "ledger", "ledger-0"),
                                             Blames(Kind::kWait, "gateway", "gateway-0")));
  EXPECT_NEAR(causes[0].share, 0.01, 0.001);
  EXPECT_NEAR(causes[1].share, 0.99, 0.001);
}

TEST(Why, PutsNoYoungerHangBeforeAWaitThatNamesNothing) {
  Why why({}, {.rate = 1e-6});
  why.Open("gateway", {.duration = 5 * kSecond, .kind = Kind::kNetwork, .call = 0}, 8);
  why.Open("gateway", {.duration = 8 * kSecond, .kind = Kind::kWait}, 90, 9);
  why.Open("ledger", kStuckOnLock, 8, 1001);
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kWait, "gateway", "gateway-0"));
}

TEST(Why, TellsTwoUnrelatedHangsApart) {
  for (const Kind kind : {Kind::kDisk, Kind::kWait}) {
    Why why({}, {.rate = 1e-6});
    why.Open("gateway", kStuckOnCall, 56, 1, false, 1);
    why.Open("order", kStuckOnLock, 6, 1001);
    why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kQueue, .doing = Kind::kLock}, 50,
             1007);
    why.Open("gateway", kStuckOnCall, 8, 101, false, 2);
    why.Open("ledger", {.duration = 9 * kSecond, .kind = kind}, 8, 1101);
    const std::vector<Cause> causes = why.Causes();
    ASSERT_THAT(causes, ::testing::ElementsAre(Blames(Kind::kLock, "order", "order-0"),
                                               Blames(kind, "ledger", "ledger-0")));
    EXPECT_NEAR(causes[0].share, 56 / 64.0, 1e-6);
    EXPECT_EQ(causes[1].open_hops, 8);
    EXPECT_THAT(causes[0].via, ::testing::ElementsAre(Blames(Kind::kQueue, "order", "order-0")));

    EXPECT_EQ(why.Ask("ledger").hang.requests, 8);
    EXPECT_THAT(why.Ask("", "order-0").causes,
                ::testing::ElementsAre(Blames(Kind::kLock, "order", "order-0")));
    EXPECT_EQ(why.Ask("gateway").hang.requests, 64);
  }
}

TEST(Why, BlamesAHangOnNoStuckHopThatItDoesNotWaitFor) {
  Why why({}, {.rate = 1e-6});
  why.Open("gateway", kStuckOnCall, 50);
  why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kDisk}, 50, 1001);
  why.Open("ledger", kStuckOnLock, 80, 5001);
  EXPECT_THAT(why.Causes(), ::testing::ElementsAre(Blames(Kind::kDisk, "order", "order-0")));
}

TEST(Why, LetsNoStuckLockElsewhereReplaceARise) {
  Why why({}, {.workers = 128,
               .trouble = On("order", 1, {50 * kMillisecond, Kind::kNetwork, kNone, 0})});
  for (const bool in_baseline : {true, false}) why.Open("jobs", kStuckOnLock, 1, 1, in_baseline);
  EXPECT_EQ(why.Ask().hang.requests, 0);
  EXPECT_EQ(why.Causes().at(0).owner.kind, Kind::kNetwork);
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, TakesLongPollsForGranted) {
  Why why({}, {});
  for (const bool in_baseline : {true, false}) {
    why.Open("gateway", {.duration = 20 * kSecond, .kind = Kind::kWait}, 500, 1, in_baseline);
  }
  EXPECT_EQ(why.Ask().hang.requests, 0);
  EXPECT_LT(why.Ask().rise, kMillisecond);
}

// One request in `every` is a report, which always takes 40 ms.
auto Reports(int every) {
  return [=](Nanos now, Request& request) {
    const bool report = now % every == 0;
    request.nodes[0].hop.route = report ? Route{1, "GET /report"} : Route{2, "GET /balance"};
    if (report) Workload::Spend(request, 2, {40 * kMillisecond, Kind::kCpu, 0});
  };
}

TEST(Why, TellsAnotherMixFromASlowerEndpoint) {
  const Why why({.workers = 64, .trouble = Reports(499)}, {.workers = 64, .trouble = Reports(19)});
  const std::optional<MixShift> mix = why.Ask().mix;
  ASSERT_TRUE(mix && mix->others_as_fast);
  EXPECT_EQ(mix->endpoint.name, "GET /report");
  EXPECT_NEAR(mix->endpoint.range.per_second, 1000 / 19.0, 10);
  EXPECT_EQ(why.Causes().at(0).owner.endpoint, "GET /report");

  const Why slower({.workers = 64, .trouble = Reports(199)},
                   {.workers = 256, .trouble = [](Nanos now, Request& request) {
                      Reports(67)(now, request);
                      Workload::Spend(request, 1, {90 * kMillisecond, Kind::kSleep, 0});
                    }});
  EXPECT_FALSE(slower.Ask().mix);
}

TEST(Why, TakesNoEndpointsNewIdForAnotherMix) {
  const auto under = [](uint64_t first_id, Nanos delay) {
    return [=](Nanos now, Request& request) {
      request.nodes[0].hop.route = {first_id == 0 ? 0 : first_id + (now % 7 == 0)};
      Workload::Spend(request, 1, {delay, Kind::kSleep, 0});
    };
  };
  for (const uint64_t earlier_id : {0, 10}) {
    const Why why({.workers = 64, .trouble = under(earlier_id, 0)},
                  {.workers = 64, .trouble = under(20, 30 * kMillisecond)});
    EXPECT_FALSE(why.Ask().mix);
  }
}

// One request in ten is for /orders, and makes so many calls to the ledger, each of `cpu`.
auto Orders(int calls, Nanos cpu, bool named = true) {
  return [=](Nanos now, Request& request) {
    if (named)
      request.nodes[0].hop.route = now % 10 == 0 ? Route{1, "GET /orders"} : Route{2, "GET /"};
    for (int call = 1; now % 10 == 0 && call < calls; ++call) {
      request.nodes.push_back(request.nodes[2]);
      Workload::Spend(request, request.nodes.size() - 1, {cpu, Kind::kCpu, 0});
      Workload::Spend(request, 1, {50 * kMicrosecond, Kind::kCpu, 0});
      Workload::Spend(request, 1, {100 * kMicrosecond, Kind::kNetwork, kNone, 0});
    }
  };
}

TEST(Why, CountsCallsWhenTheirNumberIsTheCause) {
  for (const bool named : {true, false}) {
    const Why why({.workers = 64, .rate = 300, .trouble = Orders(1, 0, named)},
                  {.workers = 64, .rate = 300, .trouble = Orders(100, 300 * kMicrosecond, named)});
    const Cause cause = why.Causes().at(0);
    ASSERT_TRUE(cause.calls);
    EXPECT_NEAR(cause.calls->baseline, 1, 0.01);
    EXPECT_NEAR(cause.calls->range, 100, 0.01);
    EXPECT_EQ(cause.owner.label, "ledger");
    EXPECT_GT(cause.share, 0.95);
  }
}

TEST(Why, CountsNoCallsThatSomeRequestsAlwaysMade) {
  const auto missing = [](int one_in, Nanos cpu, int calls = 25) {
    return [=](Nanos now, Request& request) {
      for (int call = 1; now % one_in == 0 && call < calls; ++call) {
        request.nodes.push_back(request.nodes[2]);
        Workload::Spend(request, request.nodes.size() - 1, {cpu, Kind::kCpu, 0});
      }
    };
  };
  const Workload usual{.workers = 64, .rate = 300, .trouble = missing(29, kMillisecond)};
  const Why slower(usual, {.workers = 64, .rate = 300, .trouble = missing(13, 8 * kMillisecond)});
  EXPECT_FALSE(slower.Ask().more_calls);
  const Why commoner(usual, {.workers = 64, .rate = 300, .trouble = missing(3, 8 * kMillisecond)});
  EXPECT_TRUE(commoner.Ask().more_calls);
  const Why longer({.workers = 64, .rate = 300, .trouble = missing(7, kMillisecond, 30)},
                   {.workers = 64, .rate = 300, .trouble = missing(7, kMillisecond, 50)});
  EXPECT_TRUE(longer.Causes().at(0).calls);
}

TEST(Why, CountsCallsThatALongerOneUsedToHide) {
  const auto searches = [](int calls) {
    return [=](Nanos, Request& request) {
      for (int call = 0; call < calls; ++call) {
        request.nodes.push_back(request.nodes[2]);
        request.nodes.back().hop.tier = request.nodes.back().hop.host = "search";
        if (call > 0)
          Workload::Spend(request, request.nodes.size() - 1, {kMillisecond, Kind::kCpu, 0});
      }
    };
  };
  const Why why({.workers = 64, .trouble = searches(1)}, {.workers = 64, .trouble = searches(8)});
  const Cause cause = why.Causes().at(0);
  ASSERT_TRUE(cause.calls);
  EXPECT_NEAR(cause.calls->baseline, 1, 0.01);
  EXPECT_EQ(cause.owner.label, "search");
}

TEST(Why, BlamesTheCalleeIfEachOfMoreCallsIsFarSlower) {
  const Why why({.workers = 64, .trouble = Orders(1, 0)},
                {.workers = 64, .trouble = Orders(3, 20 * kMillisecond)});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kCpu, "ledger", ""));
  EXPECT_FALSE(why.Causes().at(0).calls);
  EXPECT_NEAR(why.Ask().more_calls->calls->range, 3, 0.01);
}

// So many requests in a hundred miss a cache, and ask a store that takes `cpu`. They find a queue
// there.
auto Misses(int percent, Nanos cpu, Nanos queued) {
  return [=](Nanos now, Request& request) {
    if (now % 100 >= percent) return;
    request.nodes.push_back(request.nodes[2]);
    request.nodes[3].hop.tier = "store";
    Workload::Spend(request, 3, {cpu, Kind::kCpu, 0});
    Workload::Spend(request, 3, {.duration = queued, .kind = Kind::kQueue, .doing = Kind::kCpu});
  };
}

TEST(Why, CountsCallsThatFewRequestsOrNoneMadeBefore) {
  for (const int usual : {0, 3}) {
    const Why why({.workers = 64, .trouble = Misses(usual, 5 * kMillisecond, 0)},
                  {.workers = 64, .trouble = Misses(70, 5 * kMillisecond, 40 * kMillisecond)});
    const Cause cause = why.Causes().at(0);
    ASSERT_TRUE(cause.calls) << usual;
    EXPECT_NEAR(cause.calls->baseline, usual / 100.0, 0.01);
    EXPECT_NEAR(cause.calls->range, 0.7, 0.02);
    EXPECT_EQ(cause.owner.label, "store");
    EXPECT_GT(cause.share, 0.9);
  }
  const Why slower({.workers = 64, .trouble = Misses(3, 5 * kMillisecond, 0)},
                   {.workers = 64, .trouble = Misses(12, 50 * kMillisecond, 0)});
  EXPECT_THAT(slower.Causes().at(0), Blames(Kind::kCpu, "store", ""));
}

TEST(Why, GivesMoreCallsTheQueueInWhichOtherEndpointsWaitBehindThem) {
  const Why why(
      {.orders = 1, .workers = 1, .rate = 300, .trouble = Orders(1, 0)},
      {.orders = 1, .workers = 1, .rate = 300, .trouble = Orders(60, 300 * kMicrosecond)});
  const Cause cause = why.Causes().at(0);
  ASSERT_TRUE(cause.calls);
  EXPECT_EQ(cause.owner.endpoint, "GET /orders");
  EXPECT_GT(cause.share, 0.9);
}

// Every request spends `dear` in one function, and one in twenty `added` in another. A tenth of
// that is sampled.
auto Computes(Nanos dear, Nanos added, bool sampled = true) {
  return [=](Nanos now, Request& request) {
    const auto spend = [&](std::string_view stack, Nanos duration) {
      if (!sampled || now / 20 % 10 != 0)
        return Workload::Spend(request, 1, {duration, Kind::kCpu, 0});
      if (duration > 0) Workload::SpendIn(request, 1, stack, duration);
    };
    spend("~memcpy\nrender\nserve\n", dear);
    spend("parse\nserve\n", dear / 4);
    if (now % 20 == 0) spend("~regexec\nvalidate\nserve\n", added);
  };
}

TEST(Why, NamesTheFunctionThatRoseAndNotTheDearest) {
  const Why why({.workers = 64, .trouble = Computes(4 * kMillisecond, 0)},
                {.workers = 64, .trouble = Computes(4 * kMillisecond, 25 * kMillisecond)});
  const Located where = why.Causes().at(0).where;
  EXPECT_EQ(where.function, "validate");
  EXPECT_EQ(where.stack, "~regexec\nvalidate\nserve\n");
  EXPECT_EQ(where.stacks.at(0).stack, "~memcpy\nrender\nserve\n");
}

TEST(Why, NamesTheNewCallerOfAHelperThatWasAlwaysDear) {
  const auto calls = [](bool validates) {
    return [=](Nanos now, Request& request) {
      Workload::SpendIn(request, 1, "hash\nsign\nserve\n", kMillisecond);
      if (validates && now % 4 == 0)
        Workload::SpendIn(request, 1, "hash\nvalidate\nserve\n", 20 * kMillisecond);
    };
  };
  const Why why({.workers = 64, .trouble = calls(false)}, {.workers = 64, .trouble = calls(true)});
  EXPECT_EQ(why.Causes().at(0).where.function, "validate");
}

TEST(Why, LeadsAWaitForACpuToItsOwnProcessOnlyIfThatComputesMore) {
  for (const Nanos computed : {Nanos{0}, 20 * kMillisecond}) {
    const Why why({}, {.workers = 128, .trouble = [=](Nanos, Request& request) {
                         Workload::Spend(request, 1, {computed, Kind::kCpu, 0});
                         Workload::Spend(
                             request, 1,
                             {40 * kMillisecond, Kind::kRunqueue, 0, kNone, kNone, 1, Kind::kCpu});
                       }});
    EXPECT_EQ(why.Causes().at(0).owner.kind, computed > 0 ? Kind::kCpu : Kind::kRunqueue);
    EXPECT_GT(why.Causes().at(0).share, 0.9);
  }
}

TEST(Why, LeadsOnOnlyThePartOfAWaitForACpuThatItsOwnProcessHad) {
  const Why why({}, {.workers = 256, .trouble = [](Nanos, Request& request) {
                       request.nodes[1].hop.actors.push_back({"gzip", 77, 77});
                       const auto wait = [&](Nanos ms, Kind kind, uint32_t holder, Kind doing) {
                         Workload::Spend(request, 1,
                                         {ms * kMillisecond, kind, 0, kNone, kNone, holder, doing});
                       };
                       wait(20, Kind::kCpu, kNone, Kind::kUnknown);
                       wait(30, Kind::kRunqueue, 1, Kind::kCpu);
                       wait(10, Kind::kRunqueue, 2, Kind::kCpu);
                       wait(40, Kind::kWait, 1, Kind::kRunqueue);
                     }});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kCpu, "order", ""));
  EXPECT_NEAR(why.Causes().at(0).share, 0.9, 0.03);
  EXPECT_THAT(why.Causes().at(1), Blames(Kind::kRunqueue, "order", ""));
}

TEST(Why, LeadsAQuotaToTheCodeOnlyIfThatUsesMoreOfIt) {
  for (const Nanos computed : {Nanos{0}, 5 * kMillisecond}) {
    const Why why({}, {.workers = 128, .trouble = [=](Nanos, Request& request) {
                         Workload::Spend(request, 1, {computed, Kind::kCpu, 0});
                         Workload::Spend(request, 1, {60 * kMillisecond, Kind::kThrottled, 0});
                       }});
    EXPECT_EQ(why.Causes().at(0).owner.kind, computed > 0 ? Kind::kCpu : Kind::kThrottled);
  }
}

TEST(Why, NamesALibraryFunctionWhereNoneIsTheApplications) {
  const auto hashes = [](Nanos duration) {
    return [=](Nanos now, Request& request) {
      Workload::SpendIn(request, 1, "~malloc\n~work\n~start\n~clone\n", kMillisecond);
      constexpr std::array kStacks = {"~sha\n~derive\n~work\n~start\n~clone\n",
                                      "~copy\n~derive\n~work\n~start\n~clone\n",
                                      "~[libc]\n~derive\n~work\n~start\n~clone\n"};
      if (duration > 0) Workload::SpendIn(request, 1, kStacks[now % 3], duration);
    };
  };
  const Why why({.workers = 64, .trouble = hashes(0)},
                {.workers = 64, .trouble = hashes(9 * kMillisecond)});
  EXPECT_EQ(why.Causes().at(0).where.function, "");
  EXPECT_EQ(why.Causes().at(0).where.library, "derive");
}

TEST(Why, NamesNoFunctionIfAllRoseAlikeOrTheRiseWasNotSampled) {
  const Workload calm{.workers = 64, .trouble = Computes(4 * kMillisecond, 0)};
  const auto unsampled = [](Nanos now, Request& request) {
    Computes(4 * kMillisecond, 0)(now, request);
    Computes(0, 25 * kMillisecond, false)(now, request);
  };
  for (const Workload& incident :
       {Workload{.workers = 64, .trouble = Computes(12 * kMillisecond, 0)},
        Workload{.workers = 64, .trouble = unsampled}}) {
    const Why why(calm, incident);
    EXPECT_EQ(why.Causes().at(0).owner.kind, Kind::kCpu);
    EXPECT_EQ(why.Causes().at(0).where.function, "");
  }
}

// Only the longer waits for a CPU say who had it.
TEST(Why, NamesTheNeighbourThatHasMostOfTheWaitsWithAKnownHolder) {
  const auto crowded = [](Nanos, Request& request) {
    for (const auto& [ms, holder] : {std::pair(20, uint32_t{1}), {12, 0}, {18, kNone}}) {
      Workload::Spend(request, 1,
                      {.duration = ms * kMillisecond,
                       .kind = Kind::kRunqueue,
                       .actor = 0,
                       .holder = holder,
                       .doing = holder == kNone ? Kind::kUnknown : Kind::kCpu});
    }
  };
  const Why why({.workers = 256}, {.workers = 256, .trouble = crowded});
  EXPECT_EQ(why.Causes().at(0).owner.holder, "compactor");
}

}  // namespace
}  // namespace stitch
