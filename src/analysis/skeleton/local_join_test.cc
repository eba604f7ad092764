#include "analysis/graph/link_time.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "analysis/join/testing.h"
#include "analysis/join/tree.h"
#include "analysis/skeleton/local_join.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using ::testing::ElementsAre;
using testing::HopBuilder;
using ::testing::UnorderedElementsAre;

class JoinTest : public ::testing::Test {
 protected:
  void Add(Window window, const Hop& hop) { writers_[window].AddHop(hop); }
  void Notice(WindowRange windows, Link link) {
    for (Window w = windows.begin; w < windows.end; ++w) writers_[w].AddOpenCall(link, 10);
  }

  // Its caller gives up in window 4. Its host tells of it until `forgotten`, and it ends in `end`.
  void Stall(uint64_t connection, Window forgotten, Window end) {
    Add(4, HopBuilder("a", {connection + 100, 0}).Call({connection, 0}, 100, 10, false));
    const HopBuilder callee = HopBuilder("b", {connection, 0}).Spend(Kind::kQueue, 500);
    for (Window window = 4; window < forgotten; ++window) writers_[window].AddOpenHop(callee);
    Add(end, callee);
  }

  // Settles windows one at a time, and describes each request as "window: the steps of its path".
  std::vector<std::string> Settle(Window lookahead = kSkewWindows) {
    for (auto& [window, writer] : writers_) records_[window] = Bytes(writer.Finish());
    LocalJoin join(linkers_, lookahead);
    for (const auto& [window, records] : records_) join.AddRecords(window, {&records, 1});
    const Window end = std::max(3 * kHorizonWindows, records_.rbegin()->first + kSkewWindows + 1);
    for (Window window = 0; window < end; ++window) {
      testing::AddPieces(join.Settle({window, window + 1}, false), settled_);
    }
    EXPECT_TRUE(join.idle());
    extra_rounds_ = join.rounds() - 3 * kHorizonWindows;
    std::vector<std::string> described;
    for (const auto& [window, settled] : settled_) {
      for (const Bytes& graphs : settled.graphs) {
        ForEachRequest(graphs.view(), [&](const Request& request) {
          described.push_back(Describe(request));
          requests_.push_back(request);
        });
      }
    }
    return described;
  }

  static std::string Describe(const Request& request) {
    std::string text = fmt::format("{}:", request.id.window);
    for (const Step& step : request.path) {
      text += fmt::format(" {}.{}={}", request.nodes[step.node].hop.tier,
                          kKindNames[static_cast<size_t>(step.kind)], step.duration);
    }
    return request.doubts.empty() ? text : text + " incomplete";
  }

  uint64_t Booked(Window window, Unmatched reason) {
    return settled_[window].head.ledger.unmatched[static_cast<size_t>(reason)].count;
  }

  size_t linkers_ = 3;
  std::map<Window, HostWindowWriter> writers_;
  std::map<Window, Bytes> records_;
  std::map<Window, testing::Settled> settled_;
  std::vector<Request> requests_;  // Their names dangle.
  uint64_t extra_rounds_ = 0;      // After the first of each window.
};

TEST_F(JoinTest, PairsStreamsInsideTlsByIdWhereverTheyLie) {
  Add(5, HopBuilder("a", {1, 0}).Call({3, 100, 1}, 50));
  Add(5, HopBuilder("b", {2, 0}).Call({3, 110, 3}, 60));
  Add(5, HopBuilder("one", {3, 115, 1}).Spend(Kind::kCpu, 50));
  Add(6, HopBuilder("three", {3, 900, 3}).Spend(Kind::kCpu, 60));
  Add(5, HopBuilder("five", {3, 105, 5}).Spend(Kind::kCpu, 7));
  EXPECT_THAT(Settle(), UnorderedElementsAre("5: one.cpu=50", "5: three.cpu=60", "5: five.cpu=7"));
}

TEST_F(JoinTest, PairsByPositionWhereOnlyOneEndSeesInsideTls) {
  Add(5, HopBuilder("a", {1, 0}).Call({3, 100, 1}, 50));
  HopBuilder blind("blind", {3, 105});
  blind.Spend(Kind::kCpu, 50).hop().flags = kHopUnsplit;
  Add(5, blind);
  Add(5, HopBuilder("b", {2, 0}).Call({4, 100}, 60));
  Add(5, HopBuilder("seeing", {4, 105, 7}).Spend(Kind::kCpu, 60));
  EXPECT_THAT(Settle(), UnorderedElementsAre("5: blind.cpu=50 incomplete", "5: seeing.cpu=60"));
}

struct Heirs : JoinTest, ::testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, Heirs, ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST_P(Heirs, ThatDieBeforeTheirFirstHopLeaveTheirServersTraced) {
  const auto [dies, idle] = GetParam();
  constexpr Endpoint kDb{{2}, 5432};
  for (Window window = 0; window < 16; ++window) {
    const Window first = window / 8 * 8;
    Attendance told{.stream = static_cast<StreamId>(1 + first),
                    .stopped = window == 7 || (window == 15 && !dies),
                    .watches = {{StartOf(first), StartOf(window + 1)}}};
    if (first == 0 || !idle) told.portrait = {{{99, first}}};
    writers_[window].SetAttendance(told);
  }
  Notice({16, 300}, {9, 0});  // Another host goes on.
  HopBuilder served("db", {1, 0}, StartOf(3));
  served.Spend(Kind::kCpu, 5).hop().server = kDb;
  Add(3, served);
  HopBuilder caller("web", {2, 0}, StartOf(300));
  caller.Call({3, 0}, 20).hop().calls[0].server = kDb;
  Add(300, caller);
  EXPECT_EQ(Settle().back().ends_with("external=20"), !dies);
}

// It leaves its watch open, or has made calls and attends each window.
TEST_F(JoinTest, AServerWhoseHostIsSilentStaysTracedUntilThatHostDeniesIt) {
  constexpr Window kHours = WindowOf(2 * 3600 * kSecond);
  for (const StreamId stream : {1, 2}) {
    const Window first = 4 * stream;
    const TimeSpan watch{0, stream == 1 ? TimeSpan::kOpenEnd : StartOf(first + 1)};
    writers_[first].SetAttendance(
        {.stream = stream, .watches = {watch}, .portrait = {{{{TracedName(stream), first}}}}});
    Add(first, HopBuilder("db", {stream, 0}).Spend(Kind::kCpu, 5));
  }
  Notice({0, kHours + 400}, {9, 0});  // Another host goes on.
  for (Window window = kHours + 2; window < kHours + 400; ++window)
    writers_[window].SetAttendance({.stream = 1, .watches = {{0}}});
  const auto call = [&](Window window, uint64_t server) {
    Add(window, HopBuilder("web", {7, uint32_t(window)}).Call({server, 100}, 20));
  };
  call(300, 1), call(kHours, 1), call(kHours + 1, 2), call(kHours + 300, 1);
  EXPECT_THAT(Settle(), ElementsAre("4: db.cpu=5", "8: db.cpu=5", "300: web.unknown=20 incomplete",
                                    "14400: web.unknown=20 incomplete",
                                    "14401: web.unknown=20 incomplete", "14700: web.external=20"));
}

// Its host attends all the while. The second server has been idle for long when it is cut off.
TEST_F(JoinTest, AnUnansweredConnectToATracedServerIsNotExternal) {
  constexpr Endpoint kBusy{{2}, 80}, kIdle{{3}, 80}, kUntraced{{4}, 80};
  for (Window window = 0; window < 340; ++window) {
    writers_[window].SetAttendance(
        {.stream = 1, .watches = {{0}}, .portrait = {{{}, {GuiseOf("", kIdle, kAnyPort)}}}});
  }
  HopBuilder served("db", {1, 0});
  served.Spend(Kind::kCpu, 5).hop().server = kBusy;
  Add(0, served);
  const auto connect = [&](Window window, const Endpoint& server) {
    HopBuilder caller("web", {7, uint32_t(window)});
    Call& call = caller.Call({}, 20, 0, false).hop().calls[0];
    call.server = server;
    call.outcome = Outcome::kRefused;
    call.reason = Reason::kNoAnswer;
    Add(window, caller);
  };
  for (const Window window : {100, 200, 300}) connect(window, kBusy);
  connect(301, kIdle), connect(302, kUntraced);
  EXPECT_THAT(Settle(),
              ElementsAre("0: db.cpu=5", "100: web.unknown=20", "200: web.unknown=20",
                          "300: web.unknown=20", "301: web.unknown=20", "302: web.external=20"));
}

constexpr uint64_t kThroughFirewall = 7ULL << 32 | kByAddresses;

TEST_F(JoinTest, ASlowRequestKeepsItsCalleeWhenTheirAddressesAreUsedAgain) {
  constexpr Link kLink = {kThroughFirewall, 0};
  Add(0, HopBuilder("first", kLink).Spend(Kind::kCpu, 1));
  Notice({0, 8}, kLink);
  Add(4, HopBuilder("b", {2, 0}, StartOf(4)).Call(kLink, 2));
  Add(4, HopBuilder("second", kLink, StartOf(4)).Spend(Kind::kCpu, 2));
  Add(8, HopBuilder("c", {3, 0}, StartOf(8)).Call(kLink, 3));
  Add(8, HopBuilder("third", kLink, StartOf(8)).Spend(Kind::kCpu, 3));
  Add(8, HopBuilder("a", {1, 0}).Call(kLink, 1).Spend(Kind::kCpu, StartOf(8)));
  EXPECT_THAT(Settle(), UnorderedElementsAre("4: second.cpu=2", "8: third.cpu=3",
                                             "8: first.cpu=1 a.cpu=4000000000"));
}

TEST_F(JoinTest, ACallThatWasGivenUpBehindAFirewallKeepsALateCallee) {
  Add(0, HopBuilder("a", {1, 0}).Call({kThroughFirewall, 0}, 1, 10, false));
  Add(80, HopBuilder("stalled", {kThroughFirewall, 0}, StartOf(80)).Spend(Kind::kCpu, 1));
  EXPECT_EQ(Settle().size(), 1);
  EXPECT_EQ(Booked(80, Unmatched::kUnclaimed), 1);
}

TEST_F(JoinTest, ALaterCallFromTheSamePortTakesNoCalleeThatWasGivenUp) {
  constexpr Link kLink = {kThroughFirewall, 0};
  Add(0, HopBuilder("a", {1, 0}).Call(kLink, 1, 10, false));
  Add(8, HopBuilder("abandoned", kLink).Spend(Kind::kSleep, StartOf(8)));
  Add(8, HopBuilder("b", {2, 0}, StartOf(8)).Call(kLink, 2));
  Add(8, HopBuilder("own", kLink, StartOf(8)).Spend(Kind::kCpu, 2));
  ASSERT_EQ(Settle().size(), 2);
  for (const Request& request : requests_) EXPECT_LE(request.nodes.size(), 2);
  EXPECT_EQ(Booked(8, Unmatched::kUnclaimed), 1);
}

// The slow request's call lies between two quick ones, and all three are within the skew bound.
TEST_F(JoinTest, CallsFromAPortThatIsSoonUsedAgainKeepTheirCallees) {
  constexpr Link kLink = {kThroughFirewall, 0};
  constexpr Nanos kSlow = 480 * kMillisecond, kApart = 40 * kMillisecond;
  Add(0, HopBuilder("a", {1, 0}, kSlow - kApart).Call(kLink, 1));
  Add(0, HopBuilder("first", kLink, kSlow - kApart).Spend(Kind::kCpu, 1));
  Add(0, HopBuilder("second", kLink, kSlow).Spend(Kind::kCpu, 2));
  Notice({0, 8}, link_time::StampedOpen({.link = kLink, .start = kSlow}, 0));
  Add(1, HopBuilder("c", {3, 0}, kSlow + kApart).Call(kLink, 3));
  Add(1, HopBuilder("third", kLink, kSlow + kApart).Spend(Kind::kCpu, 3));
  Add(8, HopBuilder("b", {2, 0}, kSlow).Call(kLink, 2).Spend(Kind::kCpu, StartOf(7)));
  EXPECT_THAT(Settle(), UnorderedElementsAre("0: first.cpu=1", "1: third.cpu=3",
                                             "8: second.cpu=2 b.cpu=3500000000"));
}

TEST_F(JoinTest, ACallThatTakesTheCalleeOfAnotherFromItsPortIsIncomplete) {
  constexpr Link kLink = {kThroughFirewall, 0};
  Add(0, HopBuilder("a", {1, 0}, 0).Call(kLink, 1));
  Add(0, HopBuilder("first", kLink, 0).Spend(Kind::kCpu, 1));
  Add(0, HopBuilder("b", {2, 0}, 1000).Call(kLink, 1));
  Add(0, HopBuilder("second", kLink, 1000).Spend(Kind::kCpu, 1));
  EXPECT_THAT(Settle(), ::testing::ElementsAre(::testing::EndsWith("incomplete"),
                                               ::testing::EndsWith("incomplete")));
}

TEST_F(JoinTest, ACalleeWhoseClockIsSecondsAheadIsStillClaimed) {
  Add(5, HopBuilder("a", {1, 0}).Call({2, 0}, 50));
  Add(9, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 10));
  const size_t requests = Settle().size();
  EXPECT_EQ(requests, 1);
  EXPECT_EQ(Booked(9, Unmatched::kUnclaimed), 1);
}

// Its host never tells of them, since their clients leave at once.
TEST_F(JoinTest, TheBacklogOfAServerThatStoodStillForMinutesHasNoRequest) {
  constexpr uint64_t kBacklog = 1024;
  constexpr Window kEnd = 10 * kHorizonWindows;
  for (uint64_t i = 1; i <= kBacklog; ++i) {
    const Link link{i % 2 == 0 ? i : i << 32 | kByAddresses};
    Add(i / 8, HopBuilder("a", {kBacklog + i}, StartOf(i / 8)).Call(link, 1, 10, false));
    Add(kEnd, HopBuilder("stalled", link, StartOf(kEnd)).Spend(Kind::kCpu, 1));
  }
  Settle();
  EXPECT_EQ(std::ranges::count(requests_, Origin::kOutside, &Request::origin), kBacklog);
  EXPECT_EQ(std::ranges::count(requests_, Origin::kUnknown, &Request::origin), kBacklog / 2);
  EXPECT_EQ(Booked(kEnd, Unmatched::kUnclaimed), kBacklog / 2);
}

TEST_F(JoinTest, EndsBehindAFirewallMeetDespiteSkewOrAStreamAtOneEnd) {
  Add(5, HopBuilder("a", {1, 0}, StartOf(5)).Call({kThroughFirewall, 0}, 1));
  Add(4, HopBuilder("early", {kThroughFirewall, 0}, StartOf(4)).Spend(Kind::kCpu, 1));
  Add(5, HopBuilder("b", {2, 0}, StartOf(5)).Call({kThroughFirewall, 10}, 2));
  Add(6, HopBuilder("late", {kThroughFirewall, 10}, StartOf(6)).Spend(Kind::kCpu, 2));
  Add(5, HopBuilder("c", {3, 0}, StartOf(5)).Call({kThroughFirewall, 20, 1}, 3));
  Add(5, HopBuilder("blind", {kThroughFirewall, 20}, StartOf(5)).Spend(Kind::kCpu, 3));
  Add(5, HopBuilder("d", {4, 0}, StartOf(5)).Call({kThroughFirewall, 30}, 4));
  Add(5, HopBuilder("seeing", {kThroughFirewall, 30, 3}, StartOf(5)).Spend(Kind::kCpu, 4));
  EXPECT_THAT(Settle(), UnorderedElementsAre("5: early.cpu=1", "5: late.cpu=2", "5: blind.cpu=3",
                                             "5: seeing.cpu=4"));
}

TEST_F(JoinTest, BlamesThreeTiersWithoutComparingClocks) {
  Add(5, HopBuilder("a", {1, 0}, 7000).Spend(Kind::kCpu, 5).Call({2, 0}, 100).Spend(Kind::kCpu, 3));
  Add(5 + kSkewWindows, HopBuilder("b", {2, 0}, -90).Spend(Kind::kQueue, 10).Call({3, 0}, 70));
  Add(5 - kSkewWindows, HopBuilder("c", {3, 0}, 1 << 30).Spend(Kind::kLock, 60));
  Notice({5, 5 + kSkewWindows}, {3, 0});
  EXPECT_THAT(Settle(), ElementsAre("5: a.cpu=5 a.network=10 b.queue=10 b.network=5 c.lock=60 "
                                    "b.network=5 a.network=10 a.cpu=3"));
  EXPECT_EQ(requests_[0].events.count, 3);
  EXPECT_EQ(requests_[0].nodes[2].offset, 30);
  EXPECT_LE(1 + extra_rounds_, 3);
}

TEST_F(JoinTest, ParallelCallThatDelayedNothingGetsNothing) {
  Add(0, HopBuilder("a", {1, 0}).Send({2, 0}, 40).Call({3, 0}, 100));
  Add(0, HopBuilder("b", {2, 0}).Spend(Kind::kDisk, 40));
  Add(0, HopBuilder("c", {3, 0}).Spend(Kind::kCpu, 100));
  EXPECT_THAT(Settle(), ElementsAre("0: c.cpu=100"));
  EXPECT_EQ(requests_[0].nodes.size(), 3);
}

TEST_F(JoinTest, CalleeIsClippedToTheCallersWait) {
  Add(0, HopBuilder("a", {1, 0}).Send({2, 0}, 100).Spend(Kind::kCpu, 30).Await(0));
  Add(0, HopBuilder("b", {2, 0}).Spend(Kind::kDisk, 40).Spend(Kind::kCpu, 90));
  EXPECT_THAT(Settle(), ElementsAre("0: a.cpu=30 b.disk=10 b.cpu=60"));
}

TEST_F(JoinTest, OneCallCoversSeveralHopsAcrossTheWrap) {
  Add(0, HopBuilder("a", {1, 0}).Call({2, UINT32_MAX - 4}, 100));
  Add(0, HopBuilder("b", {2, 4}, 550).Spend(Kind::kDisk, 30));
  Add(0, HopBuilder("b", {2, UINT32_MAX - 4}, 500).Spend(Kind::kCpu, 40));
  Add(0, HopBuilder("b", {2, 5}).Spend(Kind::kSleep, 1));
  EXPECT_THAT(Settle(),
              UnorderedElementsAre("0: a.network=10 b.cpu=40 a.network=10 b.disk=30 a.network=10",
                                   "0: b.sleep=1"));
}

TEST_F(JoinTest, UntracedPeerIsExternalAndConnectingIsNetwork) {
  Add(0, HopBuilder("a", {1, 0}).Call({2, 0}, 7, 0).Call({2, 0}, 50));
  EXPECT_THAT(Settle(), ElementsAre("0: a.network=7 a.external=50"));
}

TEST_F(JoinTest, MissingCalleeOfATracedServerIsUnknown) {
  Add(0, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 1));
  Add(50, HopBuilder("a", {1, 0}).Call({2, 500}, 50));
  EXPECT_THAT(Settle(), ElementsAre("0: b.cpu=1", "50: a.unknown=50 incomplete"));
}

TEST_F(JoinTest, ALocalServerIsTracedOnlyForHostsThatHaveReachedIt) {
  const Endpoint loopback = {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 127, 0, 0, 1}, 6379};
  const auto call = [&](Window window, const char* host, uint64_t connection, Endpoint server) {
    HopBuilder caller = HopBuilder(host, {100 + connection, 0}).Call({connection, 0}, 50);
    caller.hop().calls[0].server = server;
    Add(window, caller);
  };
  const auto serve = [&](uint64_t connection, Endpoint server) {
    HopBuilder callee = HopBuilder("b", {connection, 0}).Spend(Kind::kCpu, 50);
    callee.hop().server = server;
    Add(0, callee);
  };
  serve(2, loopback), call(0, "a", 2, loopback);
  serve(3, UnixEndpoint("app.sock")), call(0, "a", 3, UnixEndpoint("app.sock"));
  call(50, "a", 4, loopback), call(51, "b", 5, loopback), call(52, "c", 6, loopback);
  call(53, "a", 7, UnixEndpoint("app.sock")), call(54, "a", 8, UnixEndpoint("cache.sock"));
  EXPECT_THAT(Settle(), ElementsAre("0: b.cpu=50", "0: b.cpu=50", "50: a.unknown=50 incomplete",
                                    "51: b.unknown=50 incomplete", "52: c.external=50",
                                    "53: a.unknown=50 incomplete", "54: a.external=50"));
}

TEST_F(JoinTest, MissingCalleeBehindATranslatedAddressIsUnknown) {
  const auto call = [&](Window window, uint64_t connection, uint16_t port) {
    HopBuilder caller = HopBuilder("a", {100 + connection, 0}).Call({connection, 0}, 50);
    caller.hop().calls[0].server = {.address = {0xfe}, .port = port};
    Add(window, caller);
  };
  call(0, 2, 80);
  Add(0, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 50));
  for (uint64_t connection = 3; connection < 9; ++connection) call(50, connection, 80);
  call(51, 9, 81);
  call(1 + kHorizonWindows, 10, 80);
  std::vector<std::string> expected(6, "50: a.unknown=50 incomplete");
  expected.insert(expected.begin(), "0: b.cpu=50");
  expected.insert(expected.end(), {"51: a.external=50", "121: a.external=50"});
  EXPECT_EQ(Settle(), expected);
}

TEST_F(JoinTest, CalleeWaitsWhileItsCallerIsOpen) {
  Add(1, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 10));
  Notice({1, 100}, {2, 0});
  Add(100, HopBuilder("a", {1, 0}).Call({2, 0}, 10).Spend(Kind::kLock, 900));
  EXPECT_THAT(Settle(), ElementsAre("100: b.cpu=10 a.lock=900"));
}

TEST_F(JoinTest, ACalleeWhoseCallerNeverEndsIsARequestOnceTheCallIsGone) {
  Add(1, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 10));
  Notice({1, 200}, {2, 0});
  EXPECT_THAT(Settle(), ElementsAre("199: b.cpu=10"));
  for (Window window = 0; window <= 200; ++window)
    EXPECT_EQ(Booked(window, Unmatched::kOverLimit), 0);
}

TEST_F(JoinTest, LargeHopsWaitWithTheirCallees) {
  for (const uint32_t i : {0, 1, 2}) {
    HopBuilder middle = HopBuilder("b", {2, 10 * i}).Call({3, 10 * i}, 10);
    middle.hop().segments.resize(4 << 20);  // Two bytes each.
    Add(1 + i, middle);
    Add(1 + i, HopBuilder("c", {3, 10 * i}).Spend(Kind::kCpu, 10));
    Notice({1 + i, 9}, {2, 10 * i});
  }
  Add(9, HopBuilder("a", {1, 0}).Call({2, 0}, 10).Call({2, 10}, 10).Call({2, 20}, 10));
  EXPECT_THAT(Settle(), ElementsAre("9: c.cpu=10 c.cpu=10 c.cpu=10"));
  EXPECT_EQ(Booked(3, Unmatched::kOverLimit), 0);
}

TEST_F(JoinTest, ManySlowRequestsCanShareOneConnection) {
  constexpr uint32_t kCalls = 10'000;
  for (uint32_t request = 0; request < 5; ++request) {
    HopBuilder slow("a", {1, request});
    for (uint32_t i = request * kCalls; i < (request + 1) * kCalls; ++i) {
      Add(1 + i % 2, HopBuilder("b", {2, 10 * i}).Spend(Kind::kCpu, 10));
      Notice({1 + i % 2, 4}, {2, 10 * i});
      slow.Call({2, 10 * i}, 10);
    }
    Add(4, slow);
  }
  Settle();
  ASSERT_EQ(requests_.size(), 5);
  for (const auto& request : requests_) EXPECT_EQ(request.nodes.size(), kCalls + 1);
}

TEST_F(JoinTest, AnyNumberOfSlowRequestsCanShareOneConnection) {
  constexpr uint32_t kCalls = 10'000;
  for (uint32_t request = 0; request < 14; ++request) {
    HopBuilder slow("a", {1, request});
    for (uint32_t i = request * kCalls; i < (request + 1) * kCalls; ++i) {
      Add(1, HopBuilder("b", {2, 10 * i}).Spend(Kind::kCpu, 10));
      Notice({1, 4}, {2, 10 * i});
      slow.Call({2, 10 * i}, 10);
    }
    Add(4, slow);
  }
  Settle();
  EXPECT_EQ(Booked(1, Unmatched::kOverLimit), 0);
}

TEST_F(JoinTest, HopBecomesARootWhenItsNoticeVanishes) {
  Add(1, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 10));
  Notice({1, 8 + kSkewWindows}, {2, 0});
  EXPECT_THAT(Settle(), ElementsAre("8: b.cpu=10"));
}

TEST_F(JoinTest, CallerThatGaveUpGetsTheOpenWaitAndLeavesItsCalleesUnclaimed) {
  Add(4, HopBuilder("a", {1, 0}).Call({2, 0}, 100, 10, false));
  const HopBuilder middle =
      HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 5).Call({3, 0}, 500, 10, false);
  const HopBuilder leaf = HopBuilder("c", {3, 0}).Spend(Kind::kLock, 500);
  for (Window window = 4; window < 30; ++window) {
    writers_[window].AddOpenHop(middle);
    writers_[window].AddOpenHop(leaf);
  }
  Notice({4, 30}, {3, 0});
  Add(30, middle);
  Add(30, leaf);
  EXPECT_THAT(Settle(), ElementsAre("4: b.cpu=5 c.lock=95 incomplete"));
  EXPECT_EQ(requests_[0].events.count, 1);
  EXPECT_TRUE(requests_[0].nodes[2].open);
  EXPECT_EQ(Booked(30, Unmatched::kUnclaimed), 2);
}

TEST_F(JoinTest, CalleeThatEndsPastTheHorizonIsNoRoot) {
  constexpr Window kEnd = 10 * kHorizonWindows;
  Stall(1, kEnd, kEnd);
  Stall(2, 7, kEnd);  // As in a listen backlog.
  EXPECT_THAT(Settle(), ElementsAre("4: b.queue=100 incomplete", "4: b.queue=100 incomplete"));
  EXPECT_EQ(Booked(kEnd, Unmatched::kUnclaimed), 2);
}

TEST_F(JoinTest, ACalleeThatLiesUnreadForAQuarterOfAnHourIsNoRoot) {
  Stall(1, 7, 15 * kHorizonWindows);
  const std::vector<std::string> requests = Settle();
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(JoinTest, ACallIsForgottenAtTheHorizonOnceItsCalleeHasEnded) {
  Stall(1, 20, 20);
  Add(4 + 2 * kHorizonWindows, HopBuilder("c", {1, 0}).Spend(Kind::kCpu, 1));
  EXPECT_THAT(Settle(), ElementsAre("4: b.queue=100 incomplete", "244: c.cpu=1"));
}

TEST_F(JoinTest, AnsweredCalleeThatStaysOpenIsNoRoot) {
  Add(4, HopBuilder("a", {1, 0}).Call({2, 0}, 100));
  const HopBuilder callee = HopBuilder("b", {2, 0}).Spend(Kind::kSleep, 500);
  for (Window window = 4; window < 20; ++window) writers_[window].AddOpenHop(callee);
  Add(20, callee);
  EXPECT_THAT(Settle(), ElementsAre("4: b.sleep=100 incomplete"));
  EXPECT_EQ(Booked(20, Unmatched::kUnclaimed), 1);
}

TEST_F(JoinTest, OneThatHasRepliedAndIsFiledLateIsNoRootAndNoHang) {
  Add(4, HopBuilder("a", {1, 0}).Call({2, 0}, 100));
  HopBuilder callee = HopBuilder("b", {2, 0}).Spend(Kind::kSleep, 100);
  Add(7, callee);
  callee.hop().flags = kHopSetUp;
  for (const Window window : {5, 6}) writers_[window].AddOpenHop(callee);
  EXPECT_THAT(Settle(), ElementsAre("4: b.sleep=100 incomplete"));
  EXPECT_THAT(settled_[5].summary.Read().open, ::testing::IsEmpty());
}

TEST_F(JoinTest, SetUpIsARequestsPartButNoRequest) {
  HopBuilder handshake = HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 10);
  handshake.hop().flags = kHopSetUp;
  Add(0, handshake);
  handshake.hop().link.connection = 3;
  Add(0, handshake);
  Add(0, HopBuilder("a", {1, 0}).Call({2, 0}, 10));
  EXPECT_THAT(Settle(), ElementsAre("0: b.cpu=10"));
  EXPECT_EQ(Booked(0, Unmatched::kSetUp), 1);
}

TEST_F(JoinTest, LinkIsInferredIfEitherEndIs) {
  HopBuilder caller = HopBuilder("a", {1, 0}).Call({2, 0}, 1).Call({3, 0}, 1).Call({4, 0}, 1);
  caller.hop().calls[0].evidence = Evidence::kInferred;
  Add(0, caller);
  for (const uint64_t connection : {2, 3, 4}) {
    HopBuilder callee("b", {connection, 0});
    if (connection == 3) callee.hop().evidence = Evidence::kInferred;
    Add(0, callee);
  }
  Settle();
  EXPECT_EQ(requests_[0].nodes[1].evidence, Evidence::kInferred);
  EXPECT_EQ(requests_[0].nodes[2].evidence, Evidence::kInferred);
  EXPECT_EQ(requests_[0].nodes[3].evidence, Evidence::kProven);
}

TEST_F(JoinTest, ProvisionalResultFilesARequestWhereTheFinalOneDoes) {
  const Nanos edge = StartOf(3) - kMillisecond;
  Add(2, HopBuilder("a", {1, 0}, edge).Call({2, 0}, 10));
  Add(2, HopBuilder("b", {2, 0}, edge).Spend(Kind::kCpu, 10));
  Add(2, HopBuilder("e", {5, 0}, StartOf(2)).Spend(Kind::kCpu, 1));
  EXPECT_THAT(Settle(0), UnorderedElementsAre("2: e.cpu=1", "2: b.cpu=10"));
}

TEST_F(JoinTest, CycleIsBookedAtTheHorizon) {
  Add(0, HopBuilder("a", {1, 0}).Call({2, 0}, 10));
  Add(0, HopBuilder("b", {2, 0}).Call({1, 0}, 10));
  EXPECT_THAT(Settle(), ElementsAre());
  EXPECT_EQ(Booked(kHorizonWindows, Unmatched::kOverLimit), 2);
}

TEST_F(JoinTest, CalleeOfTwoIdenticalCallersGoesToNeither) {
  for (int copy = 0; copy < 2; ++copy) Add(0, HopBuilder("a", {1, 0}).Call({2, 0}, 10));
  Add(0, HopBuilder("b", {2, 0}).Spend(Kind::kCpu, 10));
  EXPECT_THAT(Settle(), ElementsAre("0: a.unknown=10 incomplete", "0: a.unknown=10 incomplete"));
  EXPECT_EQ(Booked(0, Unmatched::kUnclaimed), 1);
}

TEST_F(JoinTest, DeepChainIsCutAtTheDepthLimit) {
  for (uint64_t depth = 1; depth <= 1000; ++depth) {
    Add(0, HopBuilder("a", {depth, 0}).Call({depth + 1, 0}, 10));
  }
  EXPECT_THAT(Settle(), ElementsAre("0: a.unknown=10 incomplete"));
  EXPECT_EQ(requests_[0].nodes.size(), join::kMaxDepth + 1);
  EXPECT_EQ(Booked(kHorizonWindows, Unmatched::kOverLimit), 1000 - join::kMaxDepth - 1);
  EXPECT_LE(1 + extra_rounds_, join::kMaxDepth + 1);
}

TEST_F(JoinTest, WideTreeIsCutAtTheSizeLimit) {
  HopBuilder root("a", {1, 0});
  for (uint32_t call = 0; call < join::kMaxTreeHops + 99; ++call) {
    root.Call({2, call * 10}, 1);
    Add(0, HopBuilder("b", {2, call * 10}).Spend(Kind::kCpu, 1));
  }
  Add(0, root);
  Settle();
  ASSERT_EQ(requests_.size(), 1);
  EXPECT_FALSE(requests_[0].doubts.empty());
  EXPECT_EQ(requests_[0].nodes.size(), join::kMaxTreeHops);
  EXPECT_EQ(Booked(0, Unmatched::kOverLimit), 100);
}

TEST_F(JoinTest, FindsEachRequestAmongMany) {
  for (uint32_t i = 0; i < 9000; ++i) Add(1, HopBuilder("a", {1, i}).Spend(Kind::kCpu, i));
  Settle();
  for (size_t i = 0; i < requests_.size(); i += 37) {
    std::vector<Nanos> found;
    for (const Bytes& graphs : settled_[1].graphs) {
      EXPECT_FALSE(FindRequest(graphs.view(), {1, requests_[i].id.hash + 1}));
      EXPECT_FALSE(FindRequest(graphs.view(), {2, requests_[i].id.hash}));
      ForEachRequest(FindRequest(graphs.view(), requests_[i].id).value_or(""),
                     [&](const Request& request) { found.push_back(request.latency); });
    }
    EXPECT_THAT(found, ElementsAre(requests_[i].latency));
  }
}

TEST_F(JoinTest, StoresEachRequestOfALargePieceOnceWithItsMissingCallee) {
  constexpr uint32_t kRequests = 9000;
  Add(0, HopBuilder("b", {2, 0}));
  for (uint32_t i = 0; i < kRequests; ++i) {
    Add(1, HopBuilder("a", {1, i}).Call({i % 3 == 0 ? 2U : 3U, 10 + 10 * i}, 1 + i));
  }
  Settle();
  std::set<Nanos> latencies;
  for (const Request& request : requests_) {
    latencies.insert(request.latency);
    EXPECT_EQ(request.doubts.empty(), request.latency % 3 != 1);
  }
  EXPECT_EQ(requests_.size(), 1 + kRequests);
  EXPECT_EQ(latencies.size(), 1 + kRequests);
}

TEST_F(JoinTest, KeepsTheSlowestRequestsApart) {
  for (uint32_t i = 0; i < 1000; ++i) Add(1, HopBuilder("a", {1, i}).Spend(Kind::kCpu, i));
  Settle();
  std::vector<Nanos> slow;
  ForEachRequest(settled_[1].graphs[0].view(),
                 [&](const Request& request) { slow.push_back(request.latency); });
  EXPECT_LT(slow.size(), 20);
  for (Nanos latency = 990; latency < 1000; ++latency) {
    EXPECT_THAT(slow, ::testing::Contains(latency));
  }
}

TEST(JoinRunTest, WaitingCalleeIsNoRootWhenPartsOfTheResidueAreLost) {
  constexpr uint64_t kCallers = 20;
  std::array<HostWindowWriter, 2> writers;
  for (uint64_t i = 1; i <= kCallers; ++i) {
    writers[0].AddHop(HopBuilder("b", {i, 0}).Call({100 + i, 0}, 10));
    writers[0].AddHop(HopBuilder("c", {100 + i, 0}));
    writers[1].AddOpenCall({i, 0}, 10);
  }
  const std::array records = {Bytes(writers[0].Finish()), Bytes(writers[1].Finish())};
  LocalJoin before(4, kSkewWindows);
  for (const Window window : {0, 1}) before.AddRecords(window, {&records[window], 1});
  before.Settle({0, 1}, false);

  // The first linker has a quarter of the hops, and few of their callers.
  LocalJoin after(4, kSkewWindows, std::array{before.Carries()[0]});
  std::map<Window, testing::Settled> settled;
  testing::AddPieces(after.Settle({1, 2}, true), settled);
  for (const Bytes& graphs : settled[1].graphs) {
    ForEachRequest(graphs.view(),
                   [](const Request& request) { EXPECT_EQ(request.nodes[0].hop.tier, "b"); });
  }
  Tally booked = settled[1].head.ledger.in_graphs;
  for (const Tally& tally : settled[1].head.ledger.unmatched) booked += tally;
  uint64_t kept = 0;
  for (uint64_t i = 1; i <= kCallers; ++i)
    kept += (join::LinkerOf(i, 4) == 0) + (join::LinkerOf(100 + i, 4) == 0);
  EXPECT_GT(kept, 4);
  EXPECT_EQ(booked.count, kept);
}

TEST(JoinRunTest, YearsOfEmptyWindowsCostNothing) {
  constexpr Window kLater = 4'000'000'000;
  LocalJoin join(2, kSkewWindows);
  for (const Window window : {Window{0}, kLater}) {
    HostWindowWriter writer;
    writer.AddHop(HopBuilder("a", {1, 0}));
    const Bytes records(writer.Finish());
    join.AddRecords(window, {&records, 1});
  }
  const std::vector<Piece> pieces = join.Settle({0, 2 * kLater}, false);
  ASSERT_EQ(pieces.size(), 2);
  EXPECT_EQ(pieces[1].window, kLater);
}

}  // namespace
}  // namespace stitch
