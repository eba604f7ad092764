#include "analysis/explain/scene.h"

#include <gtest/gtest.h>

#include "analysis/explain/estate_test.h"

namespace stitch::testing {
namespace {

constexpr Route kHome = {1, "GET /home"};
constexpr Route kExport = {2, "GET /export"};

class Scenes : public ::testing::Test {
 protected:
  // Its second actor is thread 7.
  static Draft Arrive(const Route& route, Nanos start, uint32_t tid = 7) {
    Draft request;
    request.start = start;
    request.nodes = {{.hop = {.host = "web-1",
                              .tier = "web",
                              .start = start,
                              .workers = 1,
                              .actors = {{"web", tid}, {"web", 7}},
                              .route = route}}};
    return request;
  }
  void Finish(Draft request) {
    request.hop(0).end = request.start + request.latency;
    requests_.push_back(request);
  }
  static void AwaitPeer(Draft& request, Nanos duration) {
    request.CallPeer(0, 9, request.start + request.latency, duration);
    request.Spend(0, {.duration = duration, .kind = Kind::kNetwork, .actor = 0, .call = 0});
  }
  void Wait(Kind kind, Kind doing, uint32_t tid = 7, Queued queued = {}) {
    Draft request = Arrive(kHome, Ms(10), tid);
    request.hop(0).queued = queued;
    request.hop(0).leads = {{.span = Ms(90), .peer = AddressOf(9)}};
    request.Spend(0, {.duration = Ms(90), .kind = kind, .holder = 1, .doing = doing, .lead = 0});
    Finish(request);
  }
  void Export(Nanos start = 0) {
    Draft request = Arrive(kExport, start);
    AwaitPeer(request, Ms(100));
    Finish(request);
  }
  // Requests come every 5 ms, and each makes a call of 40 ms after the wait that it is given.
  std::optional<Ceiling> CeilingAfter(const std::function<Nanos(int)>& wait) {
    for (int number = 0; number < 60; ++number) {
      Draft request = Arrive(kHome, number * Ms(5));
      request.Spend(0, {wait(number), Kind::kWait});
      AwaitPeer(request, Ms(40));
      Finish(request);
    }
    return FindCeiling({requests_}, {"web", "web-1", Kind::kWait});
  }
  Blocker BlockerOf(Kind kind) const {
    return FindBlocker({requests_}, {"web", "web-1", kind}).value_or(Blocker());
  }

 private:
  std::vector<Request> requests_;
};

TEST_F(Scenes, ALoopIsBlockedByTheRequestWhoseCallItAwaits) {
  Export();
  Wait(Kind::kQueue, Kind::kNetwork);
  const Blocker blocker = BlockerOf(Kind::kQueue);
  EXPECT_EQ(blocker.held, Blocker::kLoop);
  EXPECT_EQ(blocker.endpoint, "GET /export");
  EXPECT_EQ(blocker.victim, "GET /home");
  EXPECT_EQ(blocker.each, Ms(100));
  EXPECT_EQ(blocker.awaited.address, "10.0.0.9:80");
}

TEST_F(Scenes, ACallThatIsOutWhileTheLoopComputesDoesNotBlockIt) {
  Export();
  Wait(Kind::kQueue, Kind::kCpu);
  EXPECT_EQ(BlockerOf(Kind::kQueue).held, Blocker::kLoop);
  EXPECT_EQ(BlockerOf(Kind::kQueue).endpoint, "");
}

TEST_F(Scenes, ARequestOfAnotherTimeBlocksNothing) {
  Export(Ms(200));
  Wait(Kind::kQueue, Kind::kNetwork);
  EXPECT_EQ(BlockerOf(Kind::kQueue).endpoint, "");
}

// Exports sleep under the lock. The others sleep for longer, but after they have let it go.
TEST_F(Scenes, AGroupHoldsALockForTheRequestsOfItsWitnesses) {
  const auto add = [&](const Route& route, uint32_t tid, Nanos waited, Nanos slept) {
    Draft request = Arrive(route, 0, tid);
    request.hop(0).actors = {{"web", tid}, {"web"}, {"web", 100 + tid % 7}};
    const auto wait = [&](uint32_t holder, Nanos duration) {
      request.Spend(0, {.duration = duration,
                        .kind = Kind::kLock,
                        .actor = 0,
                        .holder = holder,
                        .doing = Kind::kSleep});
    };
    if (waited > 0) wait(1, waited);
    if (waited > 0 && tid % 2 == 0) wait(2, Ms(2));
    request.Spend(0, {.duration = slept, .kind = Kind::kSleep, .actor = 0});
    Finish(request);
  };
  for (uint32_t i = 0; i < 50; ++i) {
    add(kExport, 100 + i, (i + 1) * Ms(2), Ms(2));
    add(kHome, 200 + i, (i + 1) * Ms(2), Ms(50));
    add(kHome, 300 + i, 0, Ms(100));
  }
  EXPECT_EQ(BlockerOf(Kind::kLock).endpoint, "GET /export");
  EXPECT_EQ(BlockerOf(Kind::kLock).each, Ms(2));
}

TEST_F(Scenes, AWorkerIsNoLoop) {
  Export();
  Wait(Kind::kQueue, Kind::kNetwork, 7, {Ms(90), 4});
  EXPECT_EQ(BlockerOf(Kind::kQueue).held, Blocker::kWorker);
  EXPECT_EQ(BlockerOf(Kind::kQueue).endpoint, "GET /export");
}

TEST_F(Scenes, ALockIsHeldForItsHoldersRequest) {
  Export();
  Wait(Kind::kLock, Kind::kNetwork, 8);
  EXPECT_EQ(BlockerOf(Kind::kLock).held, Blocker::kLock);
  EXPECT_EQ(BlockerOf(Kind::kLock).endpoint, "GET /export");
}

TEST_F(Scenes, CallsThatBeginOnlyAsOthersEndHaveALimit) {
  const Ceiling ceiling =
      CeilingAfter([](int number) { return number / 4 * Ms(20); }).value_or(Ceiling());
  EXPECT_EQ(ceiling.calls, 4);
  EXPECT_EQ(ceiling.callee, "10.0.0.9:80");
}

TEST_F(Scenes, CallsAfterWaitsOfAnyLengthHaveNone) {
  EXPECT_FALSE(CeilingAfter([](int number) { return Ms(100 + Mix(number) % 100); }));
}

}  // namespace
}  // namespace stitch::testing
