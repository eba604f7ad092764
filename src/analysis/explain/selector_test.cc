#include "analysis/explain/selector.h"

#include <gmock/gmock.h>

#include "analysis/explain/workload_test.h"

namespace stitch {
namespace {

TraceId TraceOf(uint64_t number) {
  return std::bit_cast<TraceId>(std::array<uint64_t, 2>{7, number});
}

TEST(RequestIndex, HoldsEveryKeyOfItsRequestsAndSeldomAnother) {
  RequestIndexWriter writer;
  uint64_t count = 0;
  const testing::Workload workload{.trouble = [&](Nanos, Request& request) {
    Hop& root = request.nodes[0].hop;
    root.trace = TraceOf(++count);
    root.route = {HashBytes("GET /")};
    root.client = {{0xfd}, static_cast<uint16_t>(1 + count % 50)};
  }};
  workload.Run(0, 2, [&](const Request& request) { writer.Add(request); });
  const std::string index = writer.Finish();
  EXPECT_LT(index.size(), 6 * count) << "each has an id and a trace";
  const auto holds = [&](const Selector& selector) { return MayHold(index, selector.Keys()); };
  for (uint64_t number = 1; number <= count; ++number)
    ASSERT_TRUE(holds({.trace = TraceOf(number)}));
  int others = 0;
  for (uint64_t number = 1; number <= 100'000; ++number)
    others += holds({.trace = TraceOf(count + number)});
  EXPECT_LT(others, 30);
  EXPECT_TRUE(holds(
      {.endpoint = "GET /", .tier = "order", .host = "ledger-2", .client = Endpoint{{0xfd}}}));
  EXPECT_TRUE(
      holds({.endpoint = EndpointName({HashBytes("GET /")}), .client = Endpoint{{0xfd}, 50}}));
  for (const Selector& absent :
       {Selector{.endpoint = "GET /a"}, Selector{.tier = "order-0"},
        Selector{.client = Endpoint{{0xfd}, 51}}, Selector{.failed = true}}) {
    EXPECT_FALSE(holds(absent));
    EXPECT_TRUE(MayHold("", absent.Keys())) << "a piece from before there were indexes";
  }
}

TEST(Selector, FindsATraceThatBeginsBelowTheRoot) {
  const testing::Workload workload{
      .trouble = [](Nanos, Request& request) { request.nodes[1].hop.trace = TraceOf(1); }};
  const Selector selector{.trace = TraceOf(1)};
  RequestIndexWriter writer;
  workload.Run(0, 0.1, [&](const Request& request) {
    writer.Add(request);
    EXPECT_TRUE(selector.Passes(Exchange::Of(request.nodes[0].hop)) &&
                selector.PassesHops(request));
    EXPECT_FALSE(Selector{.trace = TraceOf(2)}.PassesHops(request));
  });
  EXPECT_TRUE(MayHold(writer.Finish(), selector.Keys()));
}

}  // namespace
}  // namespace stitch
