#include "analysis/explain/verdict.h"

#include <gmock/gmock.h>

#include "analysis/explain/workload_test.h"

namespace stitch {
namespace {

using testing::Workload;

// Ten calm seconds of `calm` against ten of `incident`.
class Why {
 public:
  Why(const Workload& calm, const Workload& incident, double seconds = 10, size_t partitions = 2)
      : baseline_(calm.Summarize(0, seconds, partitions)),
        range_(incident.Summarize(seconds, 2 * seconds, partitions)),
        seconds_(seconds) {}

  void Open(std::string_view tier, const Segment& wait, int hops, bool in_baseline = false) {
    const std::string host = std::string(tier) + "-0";
    const Hop hop{.host = host,
                  .tier = tier,
                  .actors = {{"worker", 100, 10}, {"compactor", 9, 10}},
                  .locks = {{Workload::kLock}},
                  .calls = {{}},
                  .segments = {wait}};
    const Window window = Workload::Windows(0, in_baseline ? seconds_ : 2 * seconds_).end - 1;
    for (int i = 0; i < hops; ++i) (in_baseline ? baseline_ : range_).AddOpenHop(window, hop);
  }

  std::vector<Cause> Causes() const {
    return Explain({Workload::Windows(seconds_, 2 * seconds_), range_.Read()},
                   {Workload::Windows(0, seconds_), baseline_.Read()}, 99, false)
        .causes;
  }

 private:
  Summary baseline_;
  Summary range_;
  double seconds_;
};

// Adds `segment` to one hop of the requests that pass a host whose name begins so.
auto On(std::string_view host, uint32_t node, Segment segment) {
  return [=](Nanos, Request& request) {
    if (request.nodes[node].hop.host.starts_with(host)) Workload::Spend(request, node, segment);
  };
}

MATCHER_P3(Blames, kind, tier, host, "") {
  *result_listener << kKindNames[static_cast<size_t>(arg.owner.kind)] << " in " << TierOf(arg.owner)
                   << " on " << arg.owner.host << " with " << arg.share;
  return arg.owner.kind == kind && TierOf(arg.owner) == tier && arg.owner.host == host;
}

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

TEST(Why, LeadsAQueueToThePauseThatFewRequestsSawDirectly) {
  for (const Kind kind : {Kind::kLock, Kind::kWait}) {
    int count = 0;
    const auto trouble = [&](Nanos now, Request& request) {
      const Nanos left = 50 * kMillisecond - now % kSecond;
      if (left <= 0) return;
      const Segment queued{.duration = left, .kind = Kind::kQueue, .doing = Kind::kWait};
      const Segment direct{
          .duration = left, .kind = kind, .actor = 0, .holder = 1, .doing = Kind::kCpu};
      Workload::Spend(request, 1, ++count % 100 == 0 ? direct : queued);
    };
    const Why why({.orders = 1}, {.orders = 1, .workers = 128, .trouble = trouble});
    const Cause cause = why.Causes().at(0);
    EXPECT_THAT(cause, Blames(kind, "order", "order-0"));
    EXPECT_EQ(cause.owner.holder, "compactor");
    EXPECT_EQ(cause.owner.thread, "") << "the few that saw it are no culprits";
    EXPECT_GT(cause.share, 0.9);
  }
}

TEST(Why, CountsTheBacklogOfAStalledThreadWithItsStall) {
  const auto trouble = [](Nanos now, Request& request) {
    if (now % kSecond > 50 * kMillisecond) return;
    Workload::Spend(request, 0, {50 * kMillisecond, Kind::kCpu, 0});
    Workload::Spend(
        request, 0,
        {.duration = 9 * kMillisecond, .kind = Kind::kQueue, .holder = 0, .doing = Kind::kWait});
  };
  const Why why({}, {.workers = 128, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kCpu, "gateway", "gateway-0"));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Why, LeadsAQueueBehindAWaitingThreadToTheDiskOnItsHost) {
  int count = 0;
  const auto trouble = [&](Nanos now, Request& request) {
    if (now % kSecond > 100 * kMillisecond) return;
    Workload::Spend(request, 0,
                    {.duration = 90 * kMillisecond, .kind = Kind::kQueue, .doing = Kind::kWait});
    if (++count % 10 == 0) Workload::Spend(request, 0, {50 * kMillisecond, Kind::kDisk, 0});
  };
  const Why why({}, {.workers = 128, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "gateway", "gateway-0"));
  EXPECT_GT(why.Causes().at(0).share, 0.9);
}

TEST(Why, CountsASmallCrowdOnAnotherTierWithTheStallUnlessOneThreadIsBehindIt) {
  for (const uint32_t holder : {kNone, 1U}) {
    const auto trouble = [=](Nanos now, Request& request) {
      if (now % kSecond > 50 * kMillisecond) return;
      Workload::Spend(request, 2, {50 * kMillisecond, Kind::kDisk, 0});
      Workload::Spend(request, 0, {5 * kMillisecond, Kind::kLock, 0, kNone, 0, holder, Kind::kCpu});
    };
    const Why why({.ledgers = 1}, {.workers = 128, .ledgers = 1, .trouble = trouble});
    EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", "ledger-0"));
    EXPECT_NEAR(why.Causes().at(0).share, holder == kNone ? 1 : 0.91, 0.03);
  }
}

TEST(Why, LeavesManySmallWaitsForACpuOutOfAStallThatTheyRivalTogether) {
  const auto trouble = [](Nanos now, Request& request) {
    if (now % kSecond > 50 * kMillisecond) return;
    Workload::Spend(request, 2, {50 * kMillisecond, Kind::kDisk, 0});
    for (const uint32_t node : {0, 1}) {
      Workload::Spend(request, node, {5 * kMillisecond, Kind::kRunqueue, 0});
      Workload::Spend(request, node,
                      {5 * kMillisecond, Kind::kLock, 0, kNone, 0, kNone, Kind::kCpu});
    }
  };
  const Why why({.ledgers = 1}, {.workers = 128, .ledgers = 1, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", "ledger-0"));
  EXPECT_NEAR(why.Causes().at(0).share, 55.0 / 70, 0.015) << "one fits into an eighth of it";
}

// Spends `locked` behind a lock on ledger-0, nearly all of it in the queue, and `draining` in that
// queue on `host` behind workers that do their ordinary work.
auto Backlog(Nanos locked, Nanos draining, std::string_view host) {
  return [=](Nanos now, Request& request) {
    if (now % kSecond > 100 * kMillisecond) return;
    if (request.nodes[2].hop.host == host) {
      Workload::Spend(request, 2,
                      {.duration = draining, .kind = Kind::kQueue, .doing = Kind::kCpu});
    }
    if (request.nodes[2].hop.host != "ledger-0") return;
    Workload::Spend(request, 2, {.duration = locked, .kind = Kind::kQueue, .doing = Kind::kLock});
    Workload::Spend(request, 2,
                    {.duration = 2 * kMillisecond,
                     .kind = Kind::kLock,
                     .actor = 0,
                     .lock = 0,
                     .holder = 1,
                     .doing = Kind::kDisk});
  };
}

TEST(Why, CountsADrainingBacklogWithTheLockThatLeftIt) {
  const auto trouble = Backlog(30 * kMillisecond, 15 * kMillisecond, "ledger-0");
  const Why why({}, {.workers = 128, .trouble = trouble});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kLock, "ledger", "ledger-0"));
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

TEST(Why, NamesNoCulpritForNoise) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Workload calm{.workers = 2, .rate = 40.0 * seed, .seed = seed};
    EXPECT_THAT(Why(calm, calm, 5).Causes(), ::testing::IsEmpty()) << seed;
  }
}

TEST(Why, NamesALockThatIsNeverReleased) {
  Why why({}, {.rate = 1e-6});
  why.Open("ledger", {.duration = 9 * kSecond, .kind = Kind::kLock, .lock = 0, .holder = 1}, 8);
  why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kQueue}, 500);
  why.Open("gateway", {.duration = 8 * kSecond, .kind = Kind::kNetwork, .call = 0}, 508);
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kLock, "ledger", "ledger-0"));
  EXPECT_EQ(cause.owner.holder, "compactor");
  EXPECT_EQ(cause.share, 1);
  EXPECT_EQ(cause.open_hops, 8);
  EXPECT_EQ(cause.open_ns, 9 * kSecond);
  EXPECT_THAT(cause.via.at(0), Blames(Kind::kQueue, "order", "order-0"));
}

TEST(Why, TellsTwoUnrelatedHangsApart) {
  // A ledger calls no order host, so it cannot be waiting for that lock.
  for (const Kind kind : {Kind::kDisk, Kind::kWait}) {
    Why why({}, {.rate = 1e-6});
    why.Open("order", {.duration = 9 * kSecond, .kind = Kind::kLock, .lock = 0, .holder = 1}, 6);
    why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kQueue}, 50);
    why.Open("ledger", {.duration = 9 * kSecond, .kind = kind}, 2);
    why.Open("gateway", {.duration = 8 * kSecond, .kind = Kind::kWait}, 58);
    const std::vector<Cause> causes = why.Causes();
    ASSERT_THAT(causes, ::testing::ElementsAre(Blames(Kind::kLock, "order", "order-0"),
                                               Blames(kind, "ledger", "ledger-0")));
    EXPECT_DOUBLE_EQ(causes[0].share, 0.75);
    EXPECT_EQ(causes[1].open_hops, 2);
    EXPECT_THAT(causes[0].via, ::testing::Contains(Blames(Kind::kWait, "gateway", "gateway-0")));
  }
}

TEST(Why, TakesLongPollsForGranted) {
  Why why({}, {});
  for (const bool in_baseline : {true, false}) {
    why.Open("gateway", {.duration = 20 * kSecond, .kind = Kind::kWait}, 500, in_baseline);
  }
  EXPECT_THAT(why.Causes(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace stitch
