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

TEST(StuckTest, ManyEndpointsShareABoundedReport) {
  EXPECT_EQ(Told({600, 600, 600, 600, 600, 48}),
            (std::vector<size_t>{400, 400, 400, 400, 400, 48}));
}

}  // namespace
}  // namespace stitch
