// What is said of requests that nothing lets go on.
#include "analysis/explain/why_test.h"

namespace stitch::testing {
namespace {

TEST(Hangs, NameTheFunctionInWhichOpenHopsWait) {
  const Summary baseline = Workload{.rate = 50}.Summarize(0, 10);
  Summary range = Workload{.rate = 50}.Summarize(10, 12);
  for (uint64_t connection = 1; connection <= 100; ++connection) {
    range.AddOpenHop(
        Workload::Windows(10, 20).end - 1,
        {.link = {connection},
         .host = "gateway-0",
         .tier = "gateway",
         .actors = {{"worker", 100, 10}},
         .segments = {{.duration = 5 * kSecond, .kind = Kind::kWait, .actor = 0, .stack = 0}},
         .stacks = {"~futex\n~park\n~Future.get\nloadOrder\nserve\n"}});
  }
  const Traffic traffic{"gateway"};
  const Verdict verdict = Explain(traffic, {Workload::Windows(10, 20), range.Read(traffic)},
                                  {Workload::Windows(0, 10), baseline.Read(traffic)}, 99);
  EXPECT_EQ(verdict.causes.at(0).where.function, "loadOrder");
  EXPECT_EQ(verdict.causes.at(0).where.entry, "Future.get");
}

TEST(Hangs, FollowAQueueThroughWorkersThatWaitForAConnection) {
  const Segment call{.duration = 9 * kSecond, .kind = Kind::kNetwork, .call = 0};
  Why why({.rate = 50}, {.rate = 1e-6});
  why.Open("gateway", call, 500);
  why.Open("order", call, 10, 1001);
  why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kWait}, 1, 1011);
  why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kQueue, .reason = Reason::kFullPool},
           89, 1012);
  why.Open("order", {.duration = 7 * kSecond, .kind = Kind::kQueue, .doing = Kind::kWait}, 400,
           1101);
  why.Open("ledger", {.duration = 9 * kSecond, .kind = Kind::kDisk}, 10, 2001);
  const Cause cause = why.Causes().at(0);
  EXPECT_THAT(cause, Blames(Kind::kDisk, "ledger", "ledger-0"));
  EXPECT_GT(cause.share, 0.95);
}

TEST(Hangs, FollowAQueueWhoseReaderIdlesToTheHopsInHand) {
  const Segment call{.duration = 9 * kSecond, .kind = Kind::kNetwork, .call = 0};
  Why why({.rate = 50}, {.rate = 1e-6});
  why.Open("gateway", call, 100);
  why.Open("order", call, 5, 1001);
  why.Open("order", {.duration = 8 * kSecond, .kind = Kind::kQueue, .doing = Kind::kSleep}, 95,
           1006);
  why.Open("ledger", {.duration = 9 * kSecond, .kind = Kind::kDisk}, 5, 2001);
  EXPECT_THAT(why.Causes(), ::testing::ElementsAre(Blames(Kind::kDisk, "ledger", "ledger-0")));
}

TEST(CeasedCalls, AreToldOnlyIfNoRequestMakesThem) {
  for (const bool leaked : {false, true}) {
    const auto time_out = [=](Nanos, Request& request) {
      if (leaked) {
        std::erase_if(request.path, [&](const Step& step) {
          const bool gone = step.node == 2 || (step.node == 1 && step.kind == Kind::kNetwork);
          request.latency -= gone ? step.duration : 0;
          return gone;
        });
        request.nodes.pop_back();
        request.nodes[1].hop.calls.clear();
        request.nodes[1].hop.segments.pop_back();
      }
      Workload::Spend(request, 1, {100 * kMillisecond, Kind::kSleep, 0});
    };
    const Why why({.rate = 50}, {.rate = 50, .trouble = time_out});
    EXPECT_EQ(why.Causes().at(0).ceased.value_or(CeasedCalls()).callee, leaked ? "ledger" : "");
  }
}

Tenures ServedInTurnBy(std::initializer_list<uint32_t> pids) {
  Tenures tenures("app", "app-1");
  Nanos now = 0;
  for (const uint32_t pid : pids) {
    const Hop hop{.host = "app-1",
                  .tier = "app",
                  .end = now += 10,
                  .workers = 1,
                  .actors = {{"w", pid, pid}}};
    tenures.Add({.nodes = {{hop}}});
  }
  return tenures;
}

TEST(Restarts, AreReplacementsAndNotAdditions) {
  const Tenures before = ServedInTurnBy({1, 2, 1, 2});
  EXPECT_EQ(ServedInTurnBy({1, 2, 1, 3, 2, 4, 3, 5, 4, 5}).Replacements(before), 3);
  EXPECT_EQ(ServedInTurnBy({1, 2, 3, 4, 1, 2, 3, 4}).Replacements(before), 0);
  EXPECT_EQ(ServedInTurnBy({1, 1, 2, 2}).Replacements(before), 0);
}

}  // namespace
}  // namespace stitch::testing
