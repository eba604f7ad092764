#include "analysis/breakdown/breakdown.h"

#include <gmock/gmock.h>

#include "analysis/explain/estate_test.h"

namespace stitch {
namespace {

using testing::Draft;
using testing::Ms;

class Profiled {
 public:
  explicit Profiled(const std::function<void(Draft&, int number)>& shape, double percentile = 50) {
    std::vector<Request> requests;
    for (int number = 0; number < 1000; ++number) {
      Draft request;
      request.id = {1000, Mix(number)};
      request.nodes = {{.hop = {.host = "web-1", .tier = "web", .actors = {{"main", 1, 1}}}}};
      shape(request, number);
      summary_.Add(requests.emplace_back(request));
    }
    period_ = {{1000, 1001}, summary_.Read()};
    breakdown_.emplace(period_, percentile);
    std::erase_if(requests, [&](const Request& one) { return !breakdown_->Wants(one.latency); });
    costs = breakdown_->Costs(requests);
  }

  std::vector<Cost> costs;

 private:
  Summary summary_;
  Period period_;
  std::optional<Breakdown> breakdown_;
};

// Makes a call that begins at `start`, and unless it is `beside` another, waits for it.
void Query(Draft& request, std::string_view host, Nanos start, Nanos ns,
           const Route& operation = {}, bool beside = false) {
  const uint32_t node = request.CallHost(0, host, host.size(), start, ns);
  request.hop(node).route = operation;
  request.Spend(node, {ns, Kind::kDisk}, !beside);
  if (!beside) request.Spend(0, {ns, Kind::kNetwork, kNone, request.nodes[node].call}, false);
}

TEST(Breakdown, APeerWithLittleOfTheTimeIsNamed) {
  const Profiled profiled([](Draft& request, int) {
    for (uint32_t call = 0; const Nanos ns : {Ms(30), Ms(0.4), Ms(0.2)}) {
      request.CallPeer(0, 1 + call, request.latency, ns);
      request.Spend(0, {ns, Kind::kExternal, kNone, call++});
    }
  });
  ASSERT_EQ(profiled.costs.size(), 3);
  EXPECT_EQ(profiled.costs[1].owner.label, "10.0.0.2:80");
  EXPECT_EQ(profiled.costs[1].owner.host, "web-1");
  EXPECT_NEAR(profiled.costs[1].ns, Ms(0.4), Ms(0.02));
  EXPECT_EQ(profiled.costs[2].owner.label, "10.0.0.3:80");
}

TEST(Breakdown, AParallelCallBoundsTheGain) {
  const auto gain = [](std::string_view other_host) {
    const Profiled profiled([&](Draft& request, int) {
      request.Spend(0, {Ms(2), Kind::kCpu});
      Query(request, "ledger-1", Ms(2), Ms(30));
      Query(request, other_host, Ms(2), Ms(20), {}, true);
    });
    EXPECT_NEAR(profiled.costs.at(0).share, 30.0 / 32, 0.01);
    EXPECT_NEAR(profiled.costs.at(1).gain, Ms(2), Ms(0.2));
    return profiled.costs[0].gain;
  };
  EXPECT_NEAR(gain("fraud-1"), Ms(10), Ms(0.5));
  EXPECT_NEAR(gain("ledger-1"), Ms(30), Ms(1.5)) << "both calls get quicker";
}

TEST(Breakdown, NamesTheStatementsOfItsOwnPercentile) {
  const auto shape = [](Draft& request, int number) {
    Query(request, "db-1", 0, Ms(6), {1, "select a"});
    Query(request, "db-1", Ms(6), Ms(3), {2, "update b"});
    if (number % 40 == 0) Query(request, "db-1", Ms(9), Ms(50), {3, "select c"});
  };
  const Profiled typical(shape);
  ASSERT_EQ(typical.costs.size(), 2);
  EXPECT_EQ(typical.costs[0].operation->name, "select a");
  EXPECT_EQ(typical.costs[1].operation->name, "update b");
  EXPECT_NEAR(typical.costs[1].gain, Ms(3), Ms(0.2));
  EXPECT_EQ(Profiled(shape, 99).costs.at(0).operation->name, "select c");
}

TEST(Breakdown, RanksEveryLockAndFunction) {
  const Profiled profiled([](Draft& request, int) {
    request.hop(0).locks = {{0x10}, {0x20}, {0x30}};
    request.hop(0).stacks = {"parse\nmain\n", "~memcpy\nrender\nmain\n"};
    for (const auto& [lock, ms] : {std::pair(0U, 3), {1, 40}, {2, 5}})
      request.Spend(0, {.duration = Ms(ms), .kind = Kind::kLock, .actor = 0, .lock = lock});
    request.Spend(0, {.duration = Ms(8), .kind = Kind::kCpu, .actor = 0, .stack = 0});
    request.Spend(0, {.duration = Ms(24), .kind = Kind::kCpu, .actor = 0, .stack = 1});
  });
  std::vector<std::pair<uint64_t, std::string_view>> names;
  double shares = 0;
  for (const Cost& cost : profiled.costs) {
    names.emplace_back(cost.owner.lock, cost.where.function);
    shares += cost.share;
  }
  EXPECT_EQ(names,
            (decltype(names){{0x20, ""}, {0, "render"}, {0, "parse"}, {0x30, ""}, {0x10, ""}}));
  EXPECT_NEAR(shares, 1, 0.001);
}

}  // namespace
}  // namespace stitch
