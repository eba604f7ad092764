#include <sys/syscall.h>

#include "analysis/graph/host_window.h"
#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

// Opens so many requests to each endpoint in turn, and counts those that the last window tells of.
std::vector<size_t> Told(const std::vector<size_t>& opened) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  for (size_t i = 0; i < opened.size(); ++i) {
    const Id route = trace.Named(ObjectKind::kEndpoint, std::to_string(i));
    for (size_t request = 0; request < opened[i]; ++request) {
      const Id client = trace.Inbound();
      trace.Receive(loop, client).Frame(loop, Framing::kHttp1, kFrameBegins | kFrameEnds);
      trace.Add({.thread = loop, .object = client, .position = route, .type = Type::kNote});
    }
  }
  const Sliced sliced = trace.Block(loop, Op::kPoll).At(2 * kSecond / kUnit).Slice();
  std::vector<size_t> told(opened.size());
  for (const Hop& hop : sliced.open_hops)
    told[std::stoi(std::string(hop.route.name))] += hop.end == sliced.open_hops.back().end;
  return told;
}

TEST(StuckTest, LongPollsLeaveRoomForAnotherEndpointsHang) {
  EXPECT_EQ(Told({1500, 30}), (std::vector<size_t>{2 * kMostOpenHops, 30}));
}

TEST(StuckTest, TheNewestAreToldBesideTheOldest) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  std::vector<Id> clients;
  for (int i = 0; i < 1500; ++i) trace.Receive(loop, clients.emplace_back(trace.Inbound()));
  const Sliced sliced = trace.Block(loop, Op::kPoll).At(2 * kSecond / kUnit).Slice();
  const auto told = [&](Id client) {
    return std::ranges::any_of(sliced.open_hops,
                               [&](const Hop& hop) { return hop.link.connection == client; });
  };
  EXPECT_TRUE(told(clients.front()));
  EXPECT_FALSE(told(clients[750]));
  EXPECT_TRUE(told(clients.back()));
}

TEST(StuckTest, ARequestWhoseAnswerLiesUnreadWaitsForItsBlockedLoop) {
  Trace trace;
  const Id loop = trace.Thread("loop");
  const Id held = trace.Inbound(), blocker = trace.Inbound();
  const Id sound = trace.Outbound(), hung = trace.Outbound();
  const auto sleep_in = [&](uint16_t syscall) {
    trace.Add({0, loop, 0, 0, 0, Type::kEnter, Op::kPoll, 0, syscall}).Off(loop, Off::kSleeping);
  };
  trace.At(10).Receive(loop, held).Write(loop, sound);
  sleep_in(SYS_epoll_wait);
  trace.At(100).Arrive(blocker).Wake(loop).On(loop);
  trace.Add({0, loop, 0, 0, 1, Type::kExit, Op::kPoll, 0, SYS_epoll_wait});
  trace.Read(loop, blocker).Write(loop, hung);
  sleep_in(SYS_poll);
  const Sliced sliced = trace.At(1000).Arrive(sound).At(2 * kSecond / kUnit).Slice();
  const auto wait_of = [&](Id client) {
    const auto is_it = [&](const Hop& hop) { return hop.link.connection == client; };
    return std::ranges::find_if(sliced.open_hops.rbegin(), sliced.open_hops.rend(), is_it)
        ->segments.back();
  };
  EXPECT_EQ(wait_of(held).kind, Kind::kQueue);
  EXPECT_EQ(wait_of(held).doing, Kind::kNetwork);
  EXPECT_NE(wait_of(blocker).call, kNone);
}

TEST(StuckTest, AThreadThatARequestOnceWokeIsNotItsWorker) {
  Trace trace;
  const Id worker = trace.Thread("worker"), compiler = trace.Thread("compiler");
  const Id tasks = trace.Object(ObjectKind::kFutex), pool = trace.Object(ObjectKind::kFutex);
  trace.Await(compiler, tasks);
  trace.At(100).Receive(worker, trace.Inbound());
  trace.At(110).Signal(worker, tasks, compiler);
  trace.At(120).Await(worker, pool);
  trace.At(500).Await(compiler, tasks);
  const Sliced sliced = trace.At(2 * kSecond / kUnit).Slice();
  ASSERT_FALSE(sliced.open_hops.empty());
  const Hop& hop = sliced.open_hops.back();
  EXPECT_EQ(hop.actors[Longest(hop).actor].name, "worker");
}

TEST(StuckTest, ManyEndpointsShareABoundedReport) {
  EXPECT_EQ(Told({600, 600, 600, 600, 600, 48}),
            (std::vector<size_t>{400, 400, 400, 400, 400, 48}));
}

}  // namespace
}  // namespace stitch
