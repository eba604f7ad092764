#include "analysis/explain/why_test.h"

namespace stitch {
namespace {

using testing::Blames;
using testing::On;
using testing::Why;
using testing::Workload;

using Trouble = std::function<void(Nanos, Request&)>;

// `usual` holds throughout, and `added` only in the range.
Why Adding(const Trouble& usual, const Trouble& added, int ledgers = 4) {
  return {{.workers = 256, .ledgers = ledgers, .trouble = usual},
          {.workers = 256, .ledgers = ledgers, .trouble = [=](Nanos now, Request& request) {
             usual(now, request);
             added(now, request);
           }}};
}

constexpr Segment Sleep(Nanos ms) { return {ms * kMillisecond, Kind::kSleep, 0}; }
constexpr Segment Disk(Nanos ms) { return {ms * kMillisecond, Kind::kDisk, 0}; }

void Lock(Request& request, Nanos ms, LockName lock, Actor holder) {
  Hop& hop = request.nodes[2].hop;
  hop.locks.push_back(lock);
  hop.actors.push_back(holder);
  Workload::Spend(
      request, 2,
      {ms * kMillisecond, Kind::kLock, 0, kNone, static_cast<uint32_t>(hop.locks.size() - 1),
       static_cast<uint32_t>(hop.actors.size() - 1), Kind::kSleep});
}

void CallPeer(Request& request, uint16_t port, Nanos ms) {
  auto& calls = request.nodes[1].hop.calls;
  calls.push_back({.server = {.port = port}});
  Workload::Spend(
      request, 1,
      {ms * kMillisecond, Kind::kExternal, kNone, static_cast<uint32_t>(calls.size() - 1)});
}

TEST(Gains, LeavesOutWhatEveryHostAlwaysTook) {
  for (const Nanos jitter : {1, 60}) {
    const auto usual = [=](Nanos now, Request& request) {
      Workload::Spend(request, 2, Sleep(60 + now % jitter));
    };
    const Why why = Adding(usual, On("ledger-2", 2, Disk(40)));
    const Cause cause = why.Causes().at(0);
    EXPECT_THAT(cause, Blames(Kind::kDisk, "ledger", "ledger-2"));
    EXPECT_GT(cause.share, 0.93) << jitter;
  }
}

TEST(Gains, LeavesOutWhatAHostThatWasNotTheSlowestAlwaysTook) {
  const auto usual = [](Nanos now, Request& request) {
    On("ledger-0", 2, {100 * kMillisecond, Kind::kCpu, 0})(now, request);
    On("ledger-1", 2, Sleep(70))(now, request);
  };
  const Why why = Adding(usual, On("ledger-1", 2, Disk(70)));
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kDisk, "ledger", "ledger-1"));
  EXPECT_GT(cause.share, 0.95);
}

TEST(Gains, TakesANewHostToBeLikeTheOneThatItReplaces) {
  const auto usual = [](Nanos, Request& request) { CallPeer(request, 1, 70); };
  const Why why = Adding(usual, [](Nanos, Request& request) {
    request.nodes[1].hop.host = "order-new";
    Workload::Spend(request, 2, Disk(30));
  });
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", ""));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Gains, LeavesOutWaitsForACpuThatHaveOnlyMoved) {
  const auto waits = [](Nanos at_order, Nanos at_ledger, Nanos disk) {
    return [=](Nanos, Request& request) {
      Workload::Spend(request, 1, {at_order * kMillisecond, Kind::kRunqueue, 0});
      Workload::Spend(request, 2, {at_ledger * kMillisecond, Kind::kRunqueue, 0});
      if (disk > 0) Workload::Spend(request, 2, Disk(disk));
    };
  };
  const Why why({.workers = 256, .trouble = waits(8, 8, 0)},
                {.workers = 256, .trouble = waits(14, 2, 30)});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", ""));
  EXPECT_GT(why.Causes().at(0).share, 0.93);
}

TEST(Gains, LeavesOutWhatRequestsAlwaysTookThatWereNotTheSlowest) {
  for (const bool named : {true, false}) {
    const auto usual = [=](Nanos now, Request& request) {
      const bool report = now % 5 == 0;
      if (named) request.nodes[0].hop.route = report ? Route{1, "/report"} : Route{2, "/pay"};
      report ? Workload::Spend(request, 2, Sleep(100)) : CallPeer(request, 1, 90);
    };
    const Why why = Adding(usual, [](Nanos now, Request& request) {
      if (now % 5 != 0) Workload::Spend(request, 2, Disk(40));
    });
    EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", ""));
    EXPECT_GT(why.Causes().at(0).share, 0.95) << named;
  }
}

TEST(Gains, LeavesOutALockThatWasAlwaysSlow) {
  const auto usual = [](Nanos now, Request& request) {
    request.nodes[2].hop.actors[0].tid = now / (100 * kMillisecond);  // Waiters come and go.
    Lock(request, now % 100, {0xa0, "audit"}, {"auditor", 7, 10});
  };
  const auto added = [](Nanos, Request& request) {
    if (request.nodes[2].hop.host == "ledger-0") Lock(request, 40, {0xb0}, {"backup", 8, 10});
  };
  for (const int ledgers : {1, 4}) {
    const Why why = Adding(usual, added, ledgers);
    const Cause cause = why.Causes().at(0);
    EXPECT_EQ(cause.owner.lock, 0xb0);
    EXPECT_GT(cause.share, 0.9) << ledgers;
  }
}

TEST(Gains, TakesNothingFromANewLockForAnotherThatOtherRequestsMeet) {
  const auto usual = [](Nanos now, Request& request) {
    if (now % 29 == 0) Lock(request, 100, {0xa0}, {"auditor", 7, 10});
  };
  const auto added = [](Nanos now, Request& request) {
    if (now % 29 != 1) return;
    Lock(request, 90, {0xb0}, {"backup", 8, 10});
    Workload::Spend(request, 1, Disk(60));
  };
  const Why why = Adding(usual, added, 1);
  EXPECT_EQ(why.Causes().at(0).owner.lock, 0xb0);
  EXPECT_NEAR(why.Causes().at(0).share, 0.6, 0.03);
}

TEST(Gains, TakesALockOrPeerThatHasMovedForTheSame) {
  const auto at = [](uint16_t address, Nanos disk) {
    return [=](Nanos, Request& request) {
      Lock(request, 50, {address}, {address == 1 ? "pool-1" : "pool-2", 7, 10});
      CallPeer(request, address, 50);
      Workload::Spend(request, 1, Disk(disk));
    };
  };
  const Why why({.workers = 256, .trouble = at(1, 0)}, {.workers = 256, .trouble = at(2, 40)});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "order", ""));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Gains, NamesTheSlowWorkThatHasBecomeCommon) {
  const auto reports = [](int one_in) {
    return [=](Nanos now, Request& request) {
      request.nodes[0].hop.route = {now % one_in == 0 ? 1U : 2U};
      if (now % one_in == 0) Workload::Spend(request, 2, Disk(40));
    };
  };
  const Why why({.workers = 64, .trouble = reports(499)}, {.workers = 64, .trouble = reports(19)});
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kDisk, "ledger", ""));
  EXPECT_GT(why.Causes().at(0).share, 0.95);
}

TEST(Gains, NamesTheTierThoughOneHostWasAlwaysSlower) {
  for (const Nanos gap : {6, 60}) {
    for (const int one_in : {1, 11}) {
      if (gap > 40 && one_in > 1) continue;  // Then only that host's requests are slower than p99.
      const auto added = [=](Nanos now, Request& request) {
        if (now % one_in == 0) Workload::Spend(request, 2, Sleep(40));
      };
      EXPECT_THAT(Adding(On("ledger-2", 2, Sleep(gap)), added).Causes().at(0),
                  Blames(Kind::kSleep, "ledger", ""))
          << gap << " " << one_in;
    }
  }
}

TEST(Gains, NamesTheHostThatRoseFarMoreThanItsPeers) {
  const Why why = Adding(On("ledger", 2, Sleep(20)), [](Nanos now, Request& request) {
    On("ledger", 2, Sleep(3))(now, request);
    if (now % 11 == 0) On("ledger-2", 2, Sleep(60))(now, request);
  });
  EXPECT_THAT(why.Causes().at(0), Blames(Kind::kSleep, "ledger", "ledger-2"));
}

TEST(Gains, NamesAHostWhosePeersHaveAUsualTail) {
  for (Nanos tail = 120; tail < 145; tail += 4) {
    const auto usual = [=](Nanos now, Request& request) {
      Workload::Spend(request, 2, Sleep(now % 13 == 0 ? tail : 5));
    };
    EXPECT_THAT(Adding(usual, On("ledger-2", 2, Sleep(50))).Causes().at(0),
                Blames(Kind::kSleep, "ledger", "ledger-2"))
        << tail;
  }
}

TEST(Gains, NamesAHostWhosePeersTookOverMostOfItsRequests) {
  const auto added = [](Nanos now, Request& request) {
    if (request.nodes[2].hop.host == "ledger-1" && now % 7 != 0)
      request.nodes[2].hop.host = "ledger-0";
    On("ledger-1", 2, Sleep(50))(now, request);
  };
  EXPECT_THAT(Adding(On("ledger", 2, Sleep(90)), added, 2).Causes().at(0),
              Blames(Kind::kSleep, "ledger", "ledger-1"));
}

TEST(Gains, NamesTheEndThatAllSlowLinksShareThoughOneHostWasAlwaysSlower) {
  const Segment transit = {20 * kMillisecond, Kind::kNetwork, kNone, 0};
  const auto usual = On("order-1", 1, Sleep(10));
  for (const std::string_view far_end : {"order", "order-1"}) {
    const Why why({.orders = 4, .workers = 64, .trouble = usual},
                  {.orders = 4, .workers = 64, .trouble = [&](Nanos now, Request& request) {
                     usual(now, request);
                     if (request.nodes[1].hop.host.starts_with(far_end))
                       Workload::Spend(request, 0, transit);
                   }});
    EXPECT_THAT(why.Causes().at(0),
                Blames(Kind::kNetwork, "network", far_end == "order" ? "gateway-0" : "order-1"));
  }
}

TEST(Gains, BlamesMoreLoadOnNoWorkThatWasAlwaysUneven) {
  const auto uneven = [](Nanos now, Request& request) {
    Workload::Spend(request, 2, Sleep(now % 10 == 0 ? 60 : 2));
  };
  for (const double rate : {150, 170, 190}) {
    const Why why({.orders = 1, .workers = 2, .rate = 40, .trouble = uneven},
                  {.orders = 1, .workers = 2, .rate = rate, .trouble = uneven}, 30);
    EXPECT_THAT(why.Causes().at(0), Blames(Kind::kQueue, "order", "order-0"));
    EXPECT_GT(why.Causes().at(0).share, 0.85) << rate;
  }
}

TEST(Gains, GivesEachOfTwoPeersItsOwnShare) {
  const auto peers = [](Nanos first, Nanos second) {
    return [=](Nanos, Request& request) {
      CallPeer(request, 1, first);
      CallPeer(request, 2, second);
    };
  };
  for (const Nanos second : {24, 9}) {
    const Why why = Adding(peers(2, 2), peers(60 - second, second));
    const std::vector<Cause> causes = why.Causes();
    EXPECT_THAT(causes.at(0).owner.label, ::testing::EndsWith(":1"));
    EXPECT_NEAR(causes.at(0).share, 1 - second / 60.0, 0.03);
    EXPECT_THAT(causes.at(1).owner.label, ::testing::EndsWith(":2"));
  }
}

TEST(Gains, GivesEachOfTwoHoldersOfALockItsOwnShare) {
  const auto added = [](Nanos, Request& request) {
    Lock(request, 36, {0xa0}, {"backup", 7, 10});
    Lock(request, 24, {0xa0}, {"vacuum", 8, 10});
  };
  const Why why = Adding([](Nanos, Request&) {}, added, 1);
  EXPECT_EQ(why.Causes().at(0).owner.holder, "backup");
  EXPECT_NEAR(why.Causes().at(0).share, 0.6, 0.03);
  EXPECT_EQ(why.Causes().at(1).owner.holder, "vacuum");
}

}  // namespace
}  // namespace stitch
