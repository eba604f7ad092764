// Proxies that hold requests back, so that a call seldom follows the read of its own request.
#include <algorithm>
#include <map>
#include <random>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

constexpr int kRequests = 200;
constexpr int kHeld = 20;
constexpr int kOut = 8;
constexpr Framing kHttp = Framing::kHttp1;
constexpr uint8_t kWhole = kFrameBegins | kFrameEnds;

struct Queues : testing::Test {
  Trace& Sleep(int32_t ready = 1) {
    return trace.Block(loop, Op::kPoll, 0, 1, kTimed).At(now += 1'000).Unblock(loop, ready);
  }
  void Take() {
    Sleep().Receive(loop, in.emplace_back(trace.Inbound())).Frame(loop, kHttp, kWhole);
  }
  void Reply(int request) { trace.At(++now).Write(loop, in[request]).Frame(loop, kHttp, kWhole); }
  // The next request in line gets a connection, and sends its call in the next turn.
  void Dial() {
    open.push_back(out.size());
    trace.At(++now).Call(loop, Op::kConnect, out.emplace_back(trace.Outbound(81)));
  }
  void Send() { trace.At(++now).Poll(loop).Write(loop, out.back()).Frame(loop, kHttp, kWhole); }
  // Any request whose call is out.
  int Pick() {
    std::swap(open[random() % open.size()], open.back());
    const int request = open.back();
    open.pop_back();
    return request;
  }
  int Right() {
    const std::vector<Hop> hops = trace.Slice().hops;
    int right = 0;
    for (size_t i = 0; i < out.size(); ++i)
      right += Callees(hops.at(i)) == std::vector<uint64_t>{out[i]};
    return right;
  }

  Trace trace;
  Nanos now = 0;
  const Id loop = trace.Thread("loop");
  std::vector<Id> in, out;
  std::vector<int> open;
  std::mt19937 random{1};
};

// As nginx does with `limit_req`, before a server that sends no length.
TEST_F(Queues, ATimersCallBetweenAnAnswerAndItsCloseIsAnotherRequests) {
  Take(), Dial(), Send();
  for (int i = 1; i < kHeld; ++i) Take();
  while (!open.empty()) {
    if (in.size() < kRequests) Take();
    while (open.size() < kOut && out.size() < in.size()) Sleep(0), Dial(), Send();
    const int request = Pick();
    Sleep().Receive(loop, out[request]).Frame(loop, kHttp, kFrameBegins);
    if (out.size() < in.size()) Dial(), Send();
    trace.At(++now).Poll(loop).Enter(loop, Op::kRead, out[request], 0, kEndsReply).Exit(loop);
    trace.Call(loop, Op::kClose, out[request]);
    Reply(request);
  }
  EXPECT_EQ(Right(), kRequests);
}

// A sync worker's answer has no length, and nginx reads a second one before it passes that on.
TEST_F(Queues, ACallThatHadNoRivalStaysThoughItsAnswerAwaitsItsClose) {
  for (int i = 0; i < 2; ++i) Take(), Dial(), Send();
  Sleep(2).Receive(loop, out[0]).Frame(loop, kHttp, kFrameBegins);
  trace.Receive(loop, out[1]).Frame(loop, kHttp, kWhole);
  Reply(0), Reply(1);
  EXPECT_EQ(Right(), 2);
}

// As HAProxy does with `mode tcp`.
TEST_F(Queues, AConnectionThatIsOpenedAtTheAcceptIsForTheRequestThatItCarries) {
  for (int i = 0; i < 3; ++i) {
    Sleep(), Dial();
    Take(), trace.Write(loop, out.back()).Frame(loop, kHttp, kWhole);
  }
  for (const int i : {1, 2, 0}) Sleep().Receive(loop, out[i]).Frame(loop, kHttp, kWhole), Reply(i);
  EXPECT_EQ(Right(), 3);
}

// As HAProxy does with `maxconn`, when it is busy from its first requests on.
TEST_F(Queues, ACallThatAnAnswerMakesRoomForIsAnotherRequests) {
  for (int i = 0; i < kOut; ++i) Take(), Dial(), Send();
  for (int i = kOut; i < kHeld; ++i) Take();
  for (int done = 0; !open.empty(); ++done) {
    if (in.size() < kRequests) Take();
    const int request = Pick();
    Sleep().Receive(loop, out[request]).Frame(loop, kHttp, kWhole);
    const bool dials = out.size() < in.size(), first = done >= kOut && done % 3 == 0;
    if (!first) Reply(request);
    if (dials) Dial();
    if (first) Reply(request);
    if (dials) Send();
  }
  EXPECT_EQ(Right(), kRequests);
}

// As nginx does with `limit_req`, if first answers have X-Accel-Redirect.
struct Redirects : Queues {
  // Any call that is out is answered. That leads to its request's second call, or to the reply.
  void Answer(bool redirects) {
    const int call = Pick(), request = owners[call];
    Sleep().Receive(loop, out[call]).Frame(loop, kHttp, kWhole).Call(loop, Op::kClose, out[call]);
    if (redirects && made[request].size() == 1) return DialFor(request);
    Reply(request);
  }
  void DialFor(int request) {
    Dial();
    owners.push_back(request);
    made[request].push_back(out.back());
  }
  void Release() { DialFor(static_cast<int>(made.size())); }
  void SendAll() {
    if (sent < out.size()) trace.At(++now).Poll(loop);
    while (sent < out.size()) trace.Write(loop, out[sent++]).Frame(loop, kHttp, kWhole);
  }
  // With `together`, some timers are due in the turn of an answer. Returns the wrong graphs.
  int Run(int plain, bool together) {
    for (int i = 0; i < plain; ++i) Take(), Release(), SendAll(), Answer(false);
    Take(), Release(), SendAll();
    for (int i = 1; i < kHeld; ++i) Take();
    for (int turn = 0; !open.empty(); ++turn) {
      while (in.size() < kRequests && in.size() < made.size() + kHeld) Take();
      while (open.size() < kOut && made.size() < in.size()) Sleep(0), Release(), SendAll();
      Answer(true);
      if (together && turn % 5 == 0 && made.size() < in.size()) Release();
      SendAll();
    }
    const std::vector<Hop> hops = trace.Slice().hops;
    return static_cast<int>(std::ranges::count_if(
        made, [&](const auto& each) { return Callees(hops.at(each.first)) != each.second; }));
  }

  std::vector<int> owners;
  std::map<int, std::vector<uint64_t>> made;
  size_t sent = 0;
};

TEST_F(Redirects, ATimersCallStraightAfterASecondCallIsNoFanOut) { EXPECT_EQ(Run(0, true), 0); }

TEST_F(Redirects, APlainProxyMayBeginToMakeThem) { EXPECT_LE(Run(30, true), kRequests / 10); }

TEST_F(Queues, AnAnswerThatIsLeftOverTakesNoReplyFromAFreshOne) {
  Take(), Take(), Take(), Dial(), Send();
  for (int i = 0; i < 2; ++i) Sleep(0), Dial(), Send();
  const auto answer = [&](int call) {
    Sleep().Receive(loop, out[call]).Frame(loop, kHttp, kWhole);
  };
  answer(1);
  answer(2), Reply(2);
  answer(0), Reply(0);
  Reply(1);
  EXPECT_EQ(Callees(trace.Slice().hops.at(2)), std::vector<uint64_t>{out[2]});
}

TEST_F(Queues, ALongPollIsInNoQueueForARareSecondCall) {
  const Id client = trace.Inbound(), store = trace.Outbound(81);
  const auto ask = [&] { trace.At(++now).Write(loop, store), Sleep().Receive(loop, store); };
  for (int request = 0; request < 50; ++request) {
    if (request == 40) Take();
    Sleep().Receive(loop, client), ask();
    if (request == 49) ask();
    trace.Write(loop, client);
  }
  Sleep(0), Reply(0);
  EXPECT_EQ(Callees(trace.Slice().hops.at(50)), (std::vector<uint64_t>{store, store}));
}

}  // namespace
}  // namespace stitch
