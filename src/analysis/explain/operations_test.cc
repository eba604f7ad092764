#include "analysis/explain/estate_test.h"
#include "analysis/explain/why_test.h"

namespace stitch::testing {
namespace {

constexpr Route kOrders = {1, "select * from orders where id = ?"};
constexpr Route kRefunds = {2, "select * from refunds where order_id = ?"};

void Ask(Draft& request, const Route& statement, const Segment& work) {
  const uint32_t node = request.CallHost(0, "db-1", 1, request.latency, work.duration);
  request.hop(node).route = statement;
  request.Spend(node, work);
}

Operation FirstOperation(const Estate& estate) {
  return estate.Why().causes.at(0).operation.value_or(Operation());
}

TEST(Operations, TheOneThatGotSlowerIsNamedWithItsCallerAndTimes) {
  const Estate estate([](Draft& request, int, bool incident) {
    Ask(request, kOrders, {Ms(300), Kind::kCpu});
    Ask(request, kRefunds, {Ms(incident ? 210 : 0.2), Kind::kCpu});
  });
  const Operation operation = FirstOperation(estate);
  EXPECT_EQ(operation.name, kRefunds.name);
  EXPECT_EQ(operation.caller, "web");
  EXPECT_NEAR(operation.baseline, Ms(0.2), Ms(0.02));
  EXPECT_NEAR(operation.range, Ms(210), Ms(10));
  EXPECT_TRUE(operation.stands_out);
}

TEST(Operations, TheCommonestIsNotNamedIfAllAreAsMuchSlower) {
  const Estate estate([](Draft& request, int number, bool incident) {
    Ask(request, number % 10 == 0 ? kRefunds : kOrders, {Ms(incident ? 50 : 1), Kind::kDisk});
  });
  EXPECT_EQ(FirstOperation(estate).name, "");
}

TEST(Operations, TheGreatestOfAFewThatShareAFaultIsNamed) {
  const Estate estate([](Draft& request, int, bool incident) {
    for (int each = 0; each < 20; ++each) Ask(request, kOrders, {Ms(0.2), Kind::kCpu});
    for (const Route& statement : {kRefunds, kRefunds, Route{3, "update refunds"}})
      Ask(request, statement, {Ms(incident ? 80 : 0.2), Kind::kCpu});
  });
  EXPECT_EQ(FirstOperation(estate).name, kRefunds.name);
  EXPECT_EQ(FirstOperation(estate).more, 1);
}

TEST(Operations, ARareOneThatHoldsUpTheRestIsNamedAndNotItsVictims) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (number % 250 == 0) return Ask(request, kRefunds, {Ms(incident ? 400 : 1), Kind::kCpu});
    Ask(request, kOrders, {Ms(0.1), Kind::kCpu});
    const Nanos left = incident ? Ms(400 - number % 250 * 10) : 0;
    if (left > 0) request.Spend(1, {.duration = left, .kind = Kind::kQueue, .doing = Kind::kCpu});
  });
  EXPECT_THAT(estate.Why().causes.at(0), Blames(Kind::kCpu, "db", "db-1"));
  EXPECT_EQ(FirstOperation(estate).name, kRefunds.name);
}

TEST(Operations, OfAnUntracedPeerAreAsItsCallerSawThem) {
  const Estate estate([](Draft& request, int, bool incident) {
    for (const uint32_t call : {0, 1}) {
      const Nanos duration = Ms(incident && call == 1 ? 80 : 1);
      request.CallPeer(0, 1, request.latency, duration).operation = call == 1 ? kRefunds : kOrders;
      request.Spend(0, {.duration = duration, .kind = Kind::kExternal, .call = call});
    }
  });
  EXPECT_EQ(FirstOperation(estate).name, kRefunds.name);
}

TEST(Operations, TheOneThatMultipliedIsNamed) {
  const Estate estate([](Draft& request, int, bool incident) {
    Ask(request, kOrders, {Ms(1), Kind::kCpu});
    for (int i = 0; i < (incident ? 50 : 1); ++i) Ask(request, kRefunds, {Ms(1), Kind::kCpu});
  });
  EXPECT_TRUE(estate.Why().causes.at(0).calls);
  EXPECT_EQ(FirstOperation(estate).name, kRefunds.name);
}

TEST(Operations, ABystanderIsNotNamedBesideOneThatBecameCommon) {
  const Estate estate([](Draft& request, int number, bool incident) {
    if (number % (incident ? 10 : 500) == 0) return Ask(request, kRefunds, {Ms(80), Kind::kCpu});
    Ask(request, kOrders, {Ms(incident ? 0.4 : 0.2), Kind::kCpu});
  });
  EXPECT_NE(FirstOperation(estate).name, kOrders.name);
}

}  // namespace
}  // namespace stitch::testing
