#include <gmock/gmock.h>

#include <cerrno>
#include <numeric>
#include <random>

#include "analysis/slice/link/model.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

// A loop reads and answers streams, and workers that nothing ties to them make the calls. Requests
// come in bursts, workers start in any order, and each answer is soon followed by its reply.
TEST(Reassign, GivesEachRequestItsOwnCallInBursts) {
  constexpr int kBurst = 50;
  constexpr int kBursts = 12;
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id client = trace.Inbound();
  std::vector<std::pair<Id, Id>> workers(kBurst);
  for (auto& [thread, server] : workers) thread = trace.Thread("worker"), server = trace.Outbound();
  std::mt19937 random(1);
  std::map<uint32_t, uint64_t> called;
  for (int burst = 0; burst < kBursts; ++burst) {
    const Nanos start = 1000 + burst * Nanos{200'000};
    trace.At(start).Poll(loop).Receive(loop, client, 100 * kBurst);
    std::vector<int> turns(kBurst);
    std::iota(turns.begin(), turns.end(), 0);
    std::ranges::shuffle(turns, random);
    std::ranges::shuffle(workers, random);
    const auto stream = [&](int i) { return 2 * (burst * kBurst + i) + 1; };
    for (int i = 0; i < kBurst; ++i) trace.Frame(loop, Framing::kHttp2, kWhole, 100 * i, stream(i));
    for (int i = 0; i < kBurst; ++i) {
      const auto [worker, server] = workers[i];
      const Nanos answered = start + 20'000 + turns[i] * Nanos{2000};
      trace.At(start + 100 + static_cast<Nanos>(random() % 1000)).Write(worker, server);
      trace.At(answered).Receive(worker, server);
      trace.At(answered + 100).Poll(loop).Write(loop, client);
      trace.Frame(loop, Framing::kHttp2, kWhole, 0, stream(i));
      called[stream(i)] = server;
    }
  }
  const Sliced sliced = trace.At(3'000'000).Slice();
  ASSERT_EQ(sliced.hops.size(), called.size());
  for (const Hop& hop : sliced.hops) {
    // The first bursts teach it the process's ways.
    if (hop.stream < 2 * 4 * kBurst) continue;
    ASSERT_THAT(Callees(hop), testing::ElementsAre(called[hop.stream])) << hop.stream;
    EXPECT_EQ(hop.calls[0].evidence, Evidence::kInferred);
  }
}

// Two requests at a time call after timers, in any order. In every tenth round just one of them
// calls, and both reply after timers, so nothing shows which it was.
TEST(Reassign, ACloseCallMarksBothRivalsAndNoOthers) {
  constexpr int kRounds = 400;
  Trace trace;
  const Id loop = trace.Thread("loop");
  const std::array clients = {trace.Inbound(), trace.Inbound()};
  const std::array servers = {trace.Outbound(), trace.Outbound()};
  std::mt19937 random(1);
  std::vector<uint64_t> called;
  Nanos now = 0;
  const auto sleep = [&](int32_t ready) -> Trace& {
    trace.Block(loop, Op::kPoll, 0, 1, kTimed).At(now += 500 + static_cast<Nanos>(random() % 2000));
    return trace.Unblock(loop, ready);
  };
  for (int round = 0; round < kRounds; ++round) {
    const size_t crossed = random() % 2, first = random() % 2;
    for (const Id client : clients) sleep(1).Receive(loop, client);
    const bool single = round % 10 == 0;
    for (const Id server : std::span(servers).first(2 - single)) sleep(0).Write(loop, server);
    for (const size_t i : {0, 1}) called.push_back(servers[i ^ crossed]);
    if (single) sleep(1).Receive(loop, servers[0]);
    for (const size_t i : {first, first ^ 1}) {
      single ? sleep(0) : sleep(1).Receive(loop, servers[i ^ crossed]);
      trace.At(now += 20).Write(loop, clients[i]);
    }
  }
  const std::vector<Hop> hops = trace.At(now + 1'000'000).Slice().hops;
  ASSERT_EQ(hops.size(), called.size());
  for (size_t i = kRounds; i < hops.size(); ++i) {
    const bool close = i / 2 % 10 == 0;
    EXPECT_EQ(hops[i].doubts.Has(Doubt::kAmbiguous), close) << i;
    EXPECT_TRUE(close || Callees(hops[i]) == std::vector{called[i]}) << i;
  }
}

// Two streams come in one read and are answered in one write. Their workers mostly call well apart.
TEST(Reassign, WorkersThatCallAtTheSameMomentLeaveBothRequestsInDoubt) {
  constexpr int kRounds = 300;
  Trace trace;
  const Id loop = trace.Thread("loop"), client = trace.Inbound();
  const std::array workers = {trace.Thread("worker"), trace.Thread("worker")};
  const std::array servers = {trace.Outbound(), trace.Outbound()};
  for (int round = 1; round <= kRounds; ++round) {
    const Nanos start = round * Nanos{5'000}, apart = round == kRounds ? 20 : 110;
    trace.At(start).Poll(loop).Receive(loop, client, 200);
    for (const int i : {0, 1})
      trace.Frame(loop, Framing::kHttp2, kWhole, 100 * i, 4 * round + 2 * i + 1);
    for (const int i : {0, 1}) trace.At(start + 1'000 + i * apart).Write(workers[i], servers[i]);
    for (const int i : {0, 1}) trace.At(start + 2'000 + i * apart).Receive(workers[i], servers[i]);
    trace.At(start + 3'000).Poll(loop).Write(loop, client);
    for (const int i : {0, 1})
      trace.Frame(loop, Framing::kHttp2, kWhole, 50 * i, 4 * round + 2 * i + 1);
  }
  const std::vector<Hop> hops = trace.At(3'000'000).Slice().hops;
  ASSERT_EQ(hops.size(), 2 * kRounds);
  for (size_t i = kRounds; i < hops.size(); ++i)
    EXPECT_EQ(hops[i].doubts.Has(Doubt::kAmbiguous), i + 2 >= hops.size()) << i;
}

// Each thread tests its pooled connection with a poll, as a loop with a timer seems to.
TEST(Reassign, AThreadKeepsTheConnectsThatItGivesUp) {
  Trace trace;
  const std::array threads = {trace.Thread("worker"), trace.Thread("worker")};
  const std::array clients = {trace.Inbound(), trace.Inbound()};
  for (Nanos turn = 0; turn < 400; ++turn) {
    const Id thread = threads[turn % 2], server = trace.Unconnected();
    trace.At(turn * 40'000).Receive(thread, clients[turn % 2]);
    trace.Enter(thread, Op::kPoll, 0, 0, kTimed).Exit(thread);
    trace.At(turn * 40'000 + (turn < 200 ? 10 : 2'000))
        .Call(thread, Op::kConnect, server, -EINPROGRESS);
    trace.Block(thread, Op::kPoll, 0, 64, kTimed).At(turn * 40'000 + 70'000).Unblock(thread, 0);
    trace.Call(thread, Op::kClose, server).Write(thread, clients[turn % 2]);
  }
  const std::vector<Hop> hops = trace.At(17'000'000).Slice().hops;
  ASSERT_EQ(hops.size(), 400);
  for (const Hop& hop : hops) ASSERT_TRUE(hop.calls.size() == 1 && hop.doubts.empty()) << hop.start;
}

TEST(Reassign, ACoursesLikelihoodOutlastsTheLearningOfOtherEndpoints) {
  slice::Model model;
  slice::OpenHop hop = {.route = 1};
  Learn(model, hop, {}, {}, true);
  const slice::Likelihood* const first = &LikelihoodOf(model, &hop);
  for (uint64_t route = 2; route < 16; ++route) Learn(model, {.route = route}, {}, {}, true);
  EXPECT_EQ(&LikelihoodOf(model, &hop), first);
}

TEST(Timers, ThePollWithTheLeastTimeoutHasItsAlarmInThePast) {
  slice::Thread thread;
  NoteTimeout(thread, {.value = INT32_MIN, .flags = kTimed});
  EXPECT_LT(thread.link.alarm, 0);
}

}  // namespace
}  // namespace stitch
