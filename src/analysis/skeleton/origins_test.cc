// Where the hops at a back end come from, around the times in which a gateway is watched.
#include "analysis/join/origins.h"

#include <gtest/gtest.h>

#include <random>

#include "analysis/graph/doubts.h"
#include "analysis/graph/first_calls.h"
#include "analysis/graph/machine.h"
#include "analysis/join/keys.h"
#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"

namespace stitch {
namespace {

using enum Origin;
using Found = std::map<Window, Origin>;

constexpr StreamId kFirst = 1, kNext = 2;
constexpr TracedName kGateway = 99, kOtherTier = 98;
constexpr Endpoint kBack{{2}, 5432};
constexpr Endpoint kFromGateway{{7}, 40'000};
constexpr Endpoint kFromUser{{8}, 40'000};
constexpr Endpoint kFromNat{{9}, 40'000};
constexpr Endpoint kLoopback{.port = 5432};

Endpoint Ipv4(uint8_t network, uint8_t subnet, uint8_t host) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, network, subnet, host}, 40'000};
}

// The connection of the hop that ends in that window.
uint64_t ConnectionIn(Window window) { return Mix(window); }

// More connections than a shard remembers, in the shard of each of those windows' hops.
std::vector<uint64_t> CrowdIn(std::initializer_list<Window> windows) {
  std::vector<uint64_t> crowd;
  for (const Window window : windows) {
    const size_t enough = crowd.size() + 40;
    for (uint64_t connection = 2; crowd.size() < enough; connection += 2) {
      if (join::ShardOf(connection) == join::ShardOf(ConnectionIn(window)))
        crowd.push_back(connection);
    }
  }
  return crowd;
}

class Origins : public ::testing::Test {
 protected:
  void Tell(Window window, const auto& write) {
    HostWindowWriter writer;
    write(writer);
    records_[window].emplace_back(writer.Finish());
  }
  void Watch(StreamId stream, WindowRange windows, TracedName name = kGateway, uint32_t epoch = 0) {
    for (Window window = windows.begin; window < windows.end; ++window) {
      Attendance told{stream, epoch, false, false, {{StartOf(windows.begin), StartOf(window + 1)}}};
      if (window == windows.begin) told.portrait = {{{name, window}}};
      if (window == windows.begin && stream == kFirst) {
        told.portrait->guises = {GuiseOf("", kFromGateway, kBack),
                                 GuiseOf("", kFromGateway, kAnyPort)};
      }
      Tell(window, [&](HostWindowWriter& writer) { writer.SetAttendance(told); });
    }
  }
  // It tells once that it serves at that address, and leaves its watch open.
  void OnlyServe(StreamId stream, const Endpoint& at, bool container) {
    const Portrait portrait{{{static_cast<TracedName>(stream), 0}},
                            {kOnlyServes, GuiseOf("", at, kAnyPort)},
                            {{NetworkHash(at), container}}};
    Tell(0, [&](HostWindowWriter& writer) {
      writer.SetAttendance({.stream = stream, .watches = {{0}}, .portrait = portrait});
    });
  }
  void Use(Window window, ConnectionUse use) {
    Tell(window, [&](HostWindowWriter& writer) { writer.AddUse(use); });
  }
  // The gateway has had an answer on that connection, and knows of no request for it.
  void Hear(Window window, uint64_t connection) {
    Tell(window, [&](HostWindowWriter& writer) {
      writer.AddUse({connection});
      writer.AddSpecimen({connection, kFirst, ServerKey(kBack), GuiseOf("", kFromGateway, kBack)});
    });
  }
  void Serve(Window window, const Hop& like, std::optional<Window> began = {}) {
    testing::HopBuilder builder(like.host.empty() ? "back" : like.host, {ConnectionIn(window)},
                                StartOf(began.value_or(window)) + kWindowLength / 2);
    Hop& hop = builder.Spend(Kind::kCpu, 10).hop();
    hop.client = like.client;
    hop.server = like.server.port == 0 ? kBack : like.server;
    hop.doubts = like.doubts;
    Tell(window, [&](HostWindowWriter& writer) { writer.AddHop(hop); });
  }
  void Call(std::initializer_list<Window> windows, std::optional<Window> began = {}) {
    for (const Window window : windows) Serve(window, {.client = kFromGateway}, began);
  }
  // For a user's request to the gateway.
  void CallOn(Window window, const std::vector<uint64_t>& connections, bool answered) {
    testing::HopBuilder builder("gateway", {ConnectionIn(window)}, StartOf(window));
    for (const uint64_t connection : connections) builder.Call({connection}, 1, 10, answered);
    builder.hop().client = kFromUser;
    builder.hop().server = {{7}, 80};  // None of those that it calls.
    Tell(window, [&](HostWindowWriter& writer) { writer.AddHop(builder.hop()); });
  }

  // The same whether they are joined at once, or from residues by changing numbers of partitions.
  Found Requests() {
    const Found at_once = RequestsInSteps(records_.rbegin()->first + 1);
    const Window long_step = 1 + records_.rbegin()->first / 1000;
    EXPECT_EQ(RequestsInSteps(long_step), at_once);
    EXPECT_EQ(RequestsInSteps(7 * long_step), at_once);
    return at_once;
  }

  static void AddShown(const std::vector<Piece>& pieces, Found& found) {
    for (const Piece& piece : pieces) {
      ForEachRequest(piece.slow_graphs.view(), [&](const Request& request) {
        found[piece.window] = request.origin;
        EXPECT_EQ(request.doubts.empty(), request.origin == kOutside);
        EXPECT_EQ(piece.head.latencies.CountOf(request.origin), 1);
      });
    }
  }

  std::map<Window, std::vector<Bytes>> records_;
  std::vector<join::Gap> gaps_;

 private:
  Found RequestsInSteps(Window step) {
    Found found;
    std::vector<Bytes> residues;
    for (Window begin = 0; begin <= records_.rbegin()->first; begin += step) {
      LocalJoin join(1 + begin % 3, kSkewWindows, residues);
      for (const auto& [window, some] : records_) {
        if (window >= begin && window < begin + step + kSkewWindows) join.AddRecords(window, some);
      }
      // As the roster tells them.
      std::vector<join::Gap> gaps;
      for (join::Gap gap : gaps_) {
        gap.windows.end = std::min(gap.windows.end, begin + step + kSkewWindows);
        if (gap.windows.end > std::max(gap.windows.begin, begin)) gaps.push_back(gap);
      }
      join.AddGaps(gaps);
      AddShown(join.Settle({begin, begin + step}, false), found);
      residues = join.Carries();
    }
    return found;
  }
};

TEST_F(Origins, AServersCallForNoRequestIsInternalAndALoadGeneratorsIsNot) {
  Use(9, {ConnectionIn(10), ConnectionUse::kCalledByServer});
  Use(21, {ConnectionIn(20), ConnectionUse::kCalledByServer});
  Use(30, {ConnectionIn(30), ConnectionUse::kCalledByOther, 5});
  Call({10, 20, 30, 40});
  EXPECT_EQ(Requests(), (Found{{10, kInternal}, {20, kInternal}, {30, kOutside}, {40, kOutside}}));
}

TEST_F(Origins, ACalleeStaysInternalLongAfterItsClientHasLeft) {
  Use(10, {ConnectionIn(50), ConnectionUse::kCalledByServer});
  for (Window window = 10; window < 50; ++window)
    Use(window, {ConnectionIn(50), ConnectionUse::kServing});
  Call({50}, 10);
  EXPECT_EQ(Requests(), (Found{{50, kInternal}}));
}

TEST_F(Origins, WhatBeganBetweenTwoCollectorsIsUnknownHoweverLongThatTakes) {
  Watch(kFirst, {0, 10});
  Watch(kNext, {300, 600});
  // The callee's clock may be behind by a window, which shows only once its caller is back.
  Call({8, 9, 10, 299, 300, 590});
  Call({40}, 5);
  Call({340}, 290);
  Serve(100, {.client = kFromUser});
  EXPECT_EQ(Requests(), (Found{{8, kOutside},
                               {9, kUnknown},
                               {10, kUnknown},
                               {40, kOutside},
                               {100, kOutside},
                               {299, kUnknown},
                               {300, kOutside},
                               {340, kUnknown},
                               {590, kOutside}}));
}

TEST_F(Origins, AStreamThatGoesOnWithABlindSlicerIsStillKnownByItsLooks) {
  Watch(kFirst, {0, 10});
  Tell(12, [](HostWindowWriter& writer) {
    writer.SetAttendance({kFirst, 0, false, false, {}, Portrait()});
  });
  Call({14});
  EXPECT_EQ(Requests(), (Found{{14, kUnknown}}));
}

TEST_F(Origins, WhatBeganInAGapOrInLostWindowsKeepsItsOrigin) {
  Watch(kFirst, {0, 10});
  Watch(kFirst, {20, 60});
  Call({5, 10, 19, 23});
  Call({40}, 18);
  EXPECT_EQ(Requests(),
            (Found{{5, kOutside}, {10, kUnknown}, {19, kUnknown}, {23, kOutside}, {40, kUnknown}}));
}

TEST_F(Origins, AProcessIsAServerIfItWasOneUnderItsLastCollector) {
  Watch(kFirst, {0, 10});
  Watch(kNext, {14, 40});
  Use(20, {ConnectionIn(20), ConnectionUse::kCalledByOther, kGateway});
  Call({20});
  EXPECT_EQ(Requests(), (Found{{20, kInternal}}));
}

TEST_F(Origins, ACollectorOfOtherProcessesRelievesNobody) {
  Watch(kFirst, {0, 10});
  Watch(kNext, {12, 60}, kOtherTier);
  Watch(3, {1, 60});
  Call({30});
  EXPECT_EQ(Requests(), (Found{{30, kUnknown}}));
}

TEST_F(Origins, AMissingHostMayCallAnyPortForADay) {
  Watch(kFirst, {0, 10});
  Serve(20, {.client = kFromGateway, .server = {{3}, 6379}});
  const Window hours = WindowOf(5 * 3600 * kSecond), day = join::kRememberedWindows + 100;
  Watch(kNext, {day - 40, day + 5}, kOtherTier);
  Call({hours, day});
  EXPECT_EQ(Requests(), (Found{{20, kUnknown}, {hours, kUnknown}, {day, kOutside}}));
}

TEST_F(Origins, ACallOfATracedClientAtAMissingHostsAddressIsNotThatHosts) {
  Watch(kFirst, {0, 10});
  Use(20, {ConnectionIn(20), ConnectionUse::kCalledByOther, 5});
  Call({20});
  EXPECT_EQ(Requests(), (Found{{20, kOutside}}));
}

TEST_F(Origins, ItIsKnownByItsTranslatedAddressToo) {
  Watch(kFirst, {0, 10});
  Hear(5, ConnectionIn(5));
  for (const Window window : {5, 7, 400}) Serve(window, {.client = kFromNat});
  Serve(401, {.client = kFromNat, .server = {{3}, 443}});
  EXPECT_EQ(Requests(), (Found{{5, kInternal}, {7, kOutside}, {400, kUnknown}, {401, kOutside}}));
}

TEST_F(Origins, AMissingHostIsKnownOverLoopbackAtTheHostsThatItHasReached) {
  Watch(kFirst, {0, 10});
  Hear(5, ConnectionIn(5));
  for (const Window window : {5, 20}) Serve(window, {.client = kLoopback, .server = kLoopback});
  Serve(21, {.host = "far", .client = kLoopback, .server = kLoopback});
  EXPECT_EQ(Requests(), (Found{{5, kInternal}, {20, kUnknown}, {21, kOutside}}));
}

TEST_F(Origins, BehindAFirewallThatChangesEveryKeyItsCalleesAreInternal) {
  Watch(kFirst, {0, 40});
  Hear(5, 12345);
  Call({5, 6});
  Serve(7, {.client = kFromUser});
  EXPECT_EQ(Requests(), (Found{{5, kInternal}, {6, kInternal}, {7, kOutside}}));
}

TEST_F(Origins, WhileClocksAreOfTwoEpochsItsCalleesAreUnknown) {
  Watch(kFirst, {0, 60}, kGateway, 1);
  Watch(kNext, {20, 30}, kOtherTier, 2);
  Call({10, 25, 40});
  Serve(26, {.client = kFromUser});
  EXPECT_EQ(Requests(), (Found{{10, kOutside}, {25, kUnknown}, {26, kOutside}, {40, kOutside}}));
}

TEST_F(Origins, AHostThatHadOnlyServedMayMakeItsFirstCallInAGap) {
  OnlyServe(kFirst, kFromGateway, false);
  gaps_ = {{.stream = kFirst, .windows = {10, 30}, .told = true}};
  Call({5, 9, 29, 40});
  Call({50}, 20);
  Serve(20, {.client = kFromUser});
  EXPECT_EQ(Requests(), (Found{{5, kOutside},
                               {9, kUnknown},
                               {20, kOutside},
                               {29, kUnknown},
                               {40, kOutside},
                               {50, kUnknown}}));
}

TEST_F(Origins, AHostThatWasNeverHeardIsKnownByWhatItsCollectorTold) {
  OnlyServe(kNext, Ipv4(1, 0, 2), false);
  gaps_ = {{.stream = kFirst,
            .windows = {0, 100},
            .told = true,
            .addresses = {GuiseOf("", Ipv4(1, 0, 1), kAnyPort)},
            .networks = {NetworkHash(Ipv4(244, 3, 1))}}};
  Serve(10, {.client = Ipv4(1, 0, 1)});
  Serve(11, {.client = Ipv4(1, 0, 9)});
  Serve(12, {.client = Ipv4(244, 8, 8)});
  EXPECT_EQ(Requests(), (Found{{10, kUnknown}, {11, kOutside}, {12, kUnknown}}));
}

TEST_F(Origins, AHostThatToldNothingMayBeInAnyTracedNetwork) {
  OnlyServe(kNext, Ipv4(1, 0, 2), false);
  gaps_ = {{.stream = kFirst, .windows = {0, 100}}};
  Serve(10, {.client = Ipv4(1, 5, 1)});
  Serve(11, {.client = Ipv4(2, 0, 1)});
  Serve(12, {.client = kLoopback, .server = kLoopback});
  EXPECT_EQ(Requests(), (Found{{10, kUnknown}, {11, kOutside}, {12, kOutside}}));
}

TEST_F(Origins, AStrangerAmongAHostsContainersMayBeANewOneUntilTheHostIsGivenUp) {
  const Endpoint balancer = Ipv4(1, 200, 1), pod = Ipv4(1, 7, 7);
  OnlyServe(kFirst, Ipv4(1, 0, 2), true);
  gaps_ = {{.stream = kFirst, .windows = {10, 900}, .given_up_from = 500, .told = true}};
  for (const Window window : {5, 20, 400}) Serve(window, {.client = balancer});
  for (const Window window : {9, 21, 499, 500}) Serve(window, {.client = pod});
  Serve(22, {.client = Ipv4(2, 0, 1)});
  EXPECT_EQ(Requests(), (Found{{5, kOutside},
                               {9, kUnknown},
                               {20, kOutside},
                               {21, kUnknown},
                               {22, kOutside},
                               {400, kOutside},
                               {499, kUnknown},
                               {500, kOutside}}));
}

TEST_F(Origins, AHostWithNoContainersTakesNoNewAddress) {
  OnlyServe(kFirst, Ipv4(1, 0, 2), false);
  gaps_ = {{.stream = kFirst, .windows = {10, 100}, .told = true}};
  Serve(20, {.client = Ipv4(1, 0, 3)});
  EXPECT_EQ(Requests(), (Found{{20, kOutside}}));
}

TEST_F(Origins, AHostsFirstContainerMayBeAmongThoseOfOthers) {
  const Endpoint balancer = Ipv4(244, 200, 1);
  OnlyServe(kFirst, Ipv4(1, 0, 2), false);
  OnlyServe(kNext, Ipv4(244, 0, 2), true);
  gaps_ = {{.stream = kFirst, .windows = {10, 100}, .told = true}};
  for (const Window window : {5, 20}) Serve(window, {.client = balancer});
  Serve(21, {.client = Ipv4(244, 1, 2)});
  Serve(22, {.client = Ipv4(1, 0, 3)});
  EXPECT_EQ(Requests(), (Found{{5, kOutside}, {20, kOutside}, {21, kUnknown}, {22, kOutside}}));
}

TEST_F(Origins, AClientNextDoorMayBeASecondCollectorsUnlessThatHasWatchedItCall) {
  constexpr Endpoint kEntrance{.port = 80};
  for (const Window window : {5, 20}) Serve(window, {.client = kLoopback, .server = kEntrance});
  Serve(21, {.client = kLoopback, .server = kLoopback});
  Serve(22, {.host = "far", .client = kLoopback, .server = kLoopback});
  Serve(23, {.client = kFromUser});
  gaps_ = {{.stream = kFirst, .windows = {10, 100}, .told = true, .machines = {MachineOf("back")}}};
  Found expected{{5, kOutside}, {20, kOutside}, {21, kUnknown}, {22, kOutside}, {23, kOutside}};
  EXPECT_EQ(Requests(), expected);
  gaps_[0].watched_from = 10;
  expected[20] = kUnknown;
  EXPECT_EQ(Requests(), expected);
}

// The calls of window 10 go to an untraced server, and crowd out those of window 5.
TEST_F(Origins, ACalleeWhoseOverdueCallWasCrowdedOutIsNoRequestAndUsersStillAre) {
  Watch(kFirst, {0, 200});
  CallOn(5, {ConnectionIn(30)}, true);
  CallOn(10, CrowdIn({7, 30, 31, 32, 190}), true);
  Call({7, 30, 33, 190});
  Serve(31, {.client = kFromUser});
  Serve(32, {.client = kFromGateway, .server = {{2}, 80}});

  EXPECT_EQ(Requests(), (Found{{5, kOutside},
                               {7, kOutside},
                               {10, kOutside},
                               {30, kUnknown},
                               {31, kOutside},
                               {32, kOutside},
                               {33, kOutside},
                               {190, kOutside}}));
}

// It was met in window 2. Its call of window 5 is given up, and crowded out.
TEST_F(Origins, NorIsOneBehindNatWhoseServerHasStoodStill) {
  Watch(kFirst, {0, 200});
  Hear(2, ConnectionIn(2));
  CallOn(5, {ConnectionIn(190)}, false);
  CallOn(10, CrowdIn({190, 191, 192}), false);
  for (const Window window : {2, 190}) Serve(window, {.client = kFromNat});
  Serve(191, {.client = kFromUser});
  Serve(192, {.client = kFromNat, .server = {{2}, 80}});
  EXPECT_EQ(Requests(), (Found{{2, kInternal},
                               {5, kOutside},
                               {10, kOutside},
                               {190, kUnknown},
                               {191, kOutside},
                               {192, kOutside}}));
}

// The callee of the specimen is `unclaimed`, and shows what the other looks like.
TEST_F(Origins, NorIsOneBehindNatThatWasLateFromTheFirstCallOn) {
  for (const bool answered : {true, false}) {
    records_.clear();
    const Window late = answered ? 30 : 190;
    Watch(kFirst, {0, 200});
    Hear(3, ConnectionIn(late));
    for (const Window window : {3, 4})
      Tell(window, [&](HostWindowWriter& writer) { writer.AddOpenCall({ConnectionIn(late)}, 1); });
    CallOn(5, {ConnectionIn(late), ConnectionIn(late + 1)}, answered);
    CallOn(10, CrowdIn({late, late + 1, late + 2}), answered);
    for (const Window window : {late, late + 1}) Serve(window, {.client = kFromNat});
    Serve(late + 2, {.client = kFromUser});
    EXPECT_EQ(Requests(),
              (Found{{5, kOutside}, {10, kOutside}, {late + 1, kUnknown}, {late + 2, kOutside}}));
  }
}

// The first late callee is a specimen's. STITCH_SEEDS=COUNT runs more.
TEST_F(Origins, HoweverOverdueCallsAreCrowdedOnlyUsersAreOutside) {
  const char* seeds = std::getenv("STITCH_SEEDS");
  for (int seed = 0; seed < (seeds ? std::stoi(seeds) : 4); ++seed) {
    std::mt19937 random(seed);
    records_.clear();
    Watch(kFirst, {0, 200});
    const bool answered = random() % 2 == 0;
    const Window lateness = answered ? 60 : 140;
    std::set<Window> users;
    for (Window window = 3; window < 50; window += 1 + static_cast<Window>(random() % 4)) {
      const Window late = window + lateness;
      const bool user = window > 3 && random() % 3 == 0;
      if (!user && (window == 3 || random() % 4 == 0)) Hear(window, ConnectionIn(late));
      std::vector<uint64_t> calls;
      if (random() % 4 != 0) calls = CrowdIn({late});
      if (!user) calls.push_back(ConnectionIn(late));
      CallOn(window, calls, answered);
      Serve(late, {.client = user ? kFromUser : kFromNat});
      users.insert({window, user ? late : window});
    }
    std::set<Window> outside;
    for (const auto& [window, origin] : Requests()) {
      if (origin == kOutside) outside.insert(window);
    }
    EXPECT_EQ(outside, users) << seed;
  }
}

TEST_F(Origins, UsersBehindAServersNatStayOutsideHoweverManyCallsUntracedServersAnswer) {
  Watch(kFirst, {0, 200});
  Hear(2, ConnectionIn(2));
  CallOn(10, CrowdIn({30}), true);
  for (const Window window : {2, 30}) Serve(window, {.client = kFromNat});
  EXPECT_EQ(Requests(), (Found{{2, kInternal}, {10, kOutside}, {30, kOutside}}));
}

TEST_F(Origins, ARootWhoseStartWasNotSeenIsUnknown) {
  Serve(5, {.client = kFromUser, .doubts = {Doubts::Bit(Doubt::kStartUnseen)}});
  EXPECT_EQ(Requests(), (Found{{5, kUnknown}}));
}

TEST_F(Origins, WhileAHostIsLateTheyAreShownAsUnknownAndThenDecided) {
  Watch(kFirst, {0, 20});
  Use(12, {ConnectionIn(12), ConnectionUse::kCalledByServer});
  auto late = std::exchange(records_, {});
  for (Window window = 0; window < 10; ++window) records_.insert(late.extract(window));
  Call({12, 14});
  LocalJoin early(2, kSkewWindows), again(3, kSkewWindows);
  for (const auto& [window, some] : records_) early.AddRecords(window, some);
  const std::vector<Piece> pieces = early.Settle({0, 18}, false);
  Found provisional, final;
  AddShown(pieces, provisional);
  EXPECT_EQ(provisional, (Found{{12, kUnknown}, {14, kUnknown}}));

  for (const auto& [window, some] : records_) again.AddRecords(window, some);
  for (const auto& [window, some] : late) again.AddRecords(window, some);
  AddShown(again.Settle({0, 18}, false), final);
  EXPECT_EQ(final, (Found{{12, kInternal}, {14, kOutside}}));
}

// The host has sent window 0 and no more. The caller ends so early in window 1 that it left no open
// call, and the service takes requests from outside too.
TEST_F(Origins, ALateHostsLastWindowShowsItsLocalCalleeAsInternal) {
  Serve(0, {.client = kLoopback, .server = kLoopback});
  Use(0, {ConnectionIn(0), ConnectionUse::kCalledByServer});
  LocalJoin join(1, kSkewWindows);
  join.AddRecords(0, records_[0]);
  Found shown;
  AddShown(join.Settle({0, 3}, false), shown);
  EXPECT_EQ(shown, (Found{{0, kInternal}}));
}

}  // namespace
}  // namespace stitch
