// Most requests that hang stand at the back of some queue, and its front tells why.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr Route kPay{1, "POST /pay"}, kRare{2, "GET /rare"};
constexpr Route kCommit{3, "commit"}, kAlter{4, "alter"};

// The gateway has the host of FakeResults::AddHang, and asks the next tier for `operation`.
Workload Paying(const Route& operation = kCommit, const Segment& at_gateway = {}) {
  return With(Calls(kPay, 10), [=](Nanos, Request& request) {
    request.nodes[0].hop.host = "gateway";
    request.nodes[1].hop.route = operation;
    Workload::Spend(request, 0, at_gateway);
  });
}

// Clients give up after 30 s, so those of the first commits have gone.
Json AfterCommitsStuck(const Route& stuck, double stuck_from) {
  FakeResults results;
  const Segment timed_out{.duration = 30 * kSecond, .kind = Kind::kSleep, .actor = 0};
  results.Add(Paying(), 0, 120).Add(Paying(kCommit, timed_out), 121, 126);
  results.AddHang("order", 8, stuck_from, 156, stuck, Kind::kDisk);
  return results.AddHang("gateway", 200, 126, 156, kPay, Kind::kWait).Why();
}

TEST(HungQueues, LeadWithCallsThatOutliveTheirRequests) {
  const Json why = AfterCommitsStuck(kCommit, 120);
  EXPECT_EQ(why["state"], "hang") << why["verdict"];
  EXPECT_EQ(why["entry"], "gateway");
  EXPECT_EQ(why["causes"][0]["tier"], "order") << why["verdict"];
  EXPECT_THAT(why["verdict"], HasSubstr("perhaps for a connection that those keep"));
}

TEST(HungQueues, LeadWithNoHopThatIsYoungerOrOfOtherWork) {
  for (const Json& why : {AfterCommitsStuck(kCommit, 140), AfterCommitsStuck(kAlter, 120)})
    EXPECT_EQ(why["causes"][0]["tier"], "gateway") << why["verdict"];
}

TEST(HungQueues, NameAnUnusualOperationThatWaitedFirst) {
  for (const bool first : {true, false}) {
    FakeResults results;
    results.Add(Paying(), 0, 120).AddHang("order", 1, first ? 119 : 122, 150, kAlter, Kind::kWait);
    results.AddHang("order", 8, 120, 150, kCommit, Kind::kWait);
    const Json why = results.AddHang("gateway", 200, 121, 150, kPay, Kind::kWait).Why();
    const auto names_it = HasSubstr("the first to wait was an unusual \"alter\"");
    EXPECT_EQ(::testing::Value(why["verdict"].get<std::string>(), names_it), first)
        << why["verdict"];
  }
}

TEST(HungQueues, SayThatAProxyHasNotPassedThemOn) {
  for (const Route& operation : {kPay, kCommit}) {
    FakeResults results;
    results.Add(Paying(operation), 0, 150).AddHang("gateway", 8, 120, 150, kPay, Kind::kWait);
    const std::string verdict = results.Why()["verdict"];
    EXPECT_EQ(::testing::Value(verdict, HasSubstr("with no call out to order")),
              operation.id == kPay.id)
        << verdict;
  }
}

TEST(HungQueues, AreNoneInABacklogThatOnlyLacksCpuTime) {
  for (const Route& route : {kPay, kRare}) {
    FakeResults results;
    const Segment throttled{.duration = 8 * kSecond, .kind = Kind::kThrottled, .actor = 0};
    results.Add(Paying(), 0, 120).Add(Calls(kRare, 1), 0, 120);
    results.Add(Paying(kCommit, throttled), 120, 142);
    const Json why = results.AddHang("gateway", 40, 140, 150, route, Kind::kLock).Why();
    EXPECT_EQ(why["state"], "rise") << why["verdict"];
    EXPECT_EQ(why["causes"][0]["kind"], "throttled") << why["verdict"];
    EXPECT_THAT(why["note"].dump(), Not(HasSubstr("hung")));
  }
}

TEST(HungQueues, StayHangsOnceNothingComesThrough) {
  FakeResults results;
  const Segment throttled{.duration = 8 * kSecond, .kind = Kind::kThrottled, .actor = 0};
  results.Add(Paying(), 0, 120).Add(Paying(kCommit, throttled), 120, 125);
  const Json why = results.AddHang("gateway", 40, 130, 160, kPay, Kind::kLock).Why();
  EXPECT_EQ(why["state"], "hang") << why["verdict"];
  EXPECT_EQ(why["causes"][0]["kind"], "lock");
}

TEST(HungQueues, StayHangsOnAHostThatIsAlsoBusy) {
  const auto waits_longer = [](Nanos, Request& request) {
    Workload::Spend(request, 0, {.duration = 6 * kSecond, .kind = Kind::kWait, .actor = 0});
  };
  FakeResults results;
  const Segment crowded{.duration = 2 * kSecond, .kind = Kind::kRunqueue, .actor = 0};
  results.Add(Paying(), 0, 120).Add(Calls(kRare, 1), 0, 120);
  results.Add(With(Paying(kCommit, crowded), waits_longer), 120, 142);
  EXPECT_EQ(results.AddHang("gateway", 40, 140, 150, kRare, Kind::kLock).Why()["hung"], 40);
}

}  // namespace
}  // namespace stitch::testing
