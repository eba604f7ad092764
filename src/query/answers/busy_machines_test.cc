// What any machine does in ten minutes is no incident, and hides none.
#include <gmock/gmock.h>

#include "query/answers/fake_results_test.h"

namespace stitch::testing {
namespace {

using ::testing::HasSubstr;

constexpr Route kPage = {1, "GET /"};

Workload Computes(double cpu_ms, double waits_ms = 0, uint32_t taken_by = kNone) {
  return With(Calls(kPage, 40), [=](Nanos now, Request& request) {
    const double luck = (0.9 + Mix(now) % 100 / 500.0) * kMillisecond;
    Workload::Spend(request, 1, {static_cast<Nanos>(cpu_ms * luck), Kind::kCpu, 0});
    Workload::Spend(request, 1,
                    {.duration = static_cast<Nanos>(waits_ms * luck),
                     .kind = Kind::kRunqueue,
                     .actor = 0,
                     .holder = taken_by,
                     .doing = Kind::kCpu});
  });
}

TEST(BusyMachines, ACrowdOnTheCpusIsAnIncidentOnlyIfItDoublesTheTimeOrIsANeighbours) {
  const auto why = [](const Workload& busy) {
    return FakeResults().Add(Computes(100), 0, 90).Add(busy, 90, 130).Why();
  };
  EXPECT_EQ(why(Computes(110, 50))["state"], "calm");
  EXPECT_THAT(why(Computes(110, 50))["note"], HasSubstr("waiting for a CPU"));
  EXPECT_EQ(why(Computes(110, 150))["state"], "rise");
  EXPECT_THAT(why(Computes(110, 50, 1))["verdict"], HasSubstr("taken by compactor"));
}

TEST(BusyMachines, AFewQuickSecondsAtTheStartAreNoBaselineForGood) {
  const auto why = [](double cpu_ms) {
    return FakeResults().Add(Computes(100), 0, 12).Add(Computes(cpu_ms), 12, 200).Why();
  };
  EXPECT_EQ(why(140)["state"], "calm") << why(140)["verdict"];
  EXPECT_EQ(why(250)["state"], "rise");
}

// Its baseline reaches back to where blocks are longer than the spike.
TEST(BusyMachines, MayHaveTwoLikeSpikesMinutesAgoWhereNoStatusIsSeen) {
  const Workload spiky = With(Calls(kPage, 40), [](Nanos now, Request& request) {
    for (Node& node : request.nodes) node.hop.status = Status::kUnknown;
    const auto is_in = [&](Nanos from) { return now >= from && now < from + kSecond; };
    if (is_in(101 * kSecond) || is_in(161 * kSecond))
      Workload::Spend(request, 2, {300 * kMillisecond, Kind::kDisk, 0});
  });
  EXPECT_THAT(FakeResults().Add(spiky, 0, 360).Why()["verdict"], HasSubstr("in the baseline"));
}

TEST(BusyMachines, DoNotDateWhatComesOnTopOfThem) {
  FakeResults results;
  results.Add(Computes(20), 0, 60).Add(Computes(20, 60), 60, 105).Add(Computes(20, 900), 105, 140);
  const Json why = results.Why();
  EXPECT_NEAR(Seconds(why["began_ns"]), 105, 1.5) << why["verdict"];
  EXPECT_NEAR(Seconds(why["baseline"]["to_ns"]), 60, 1) << why["verdict"];
}

TEST(BusyMachines, ComeAfterASleepThatHoldsUpFewRequests) {
  const auto why = [](double busy_from, Kind lost) {
    const Workload edits = With(Calls({2, "POST /edit"}, 0.5), [=](Nanos now, Request& request) {
      Workload::Spend(request, 1, {900 * kMillisecond, Kind::kCpu, 0});
      Workload::Spend(request, 1, {now < busy_from * kSecond ? 0 : 1700 * kMillisecond, lost, 0});
      Workload::Spend(request, 1, {now < 150 * kSecond ? 0 : 1500 * kMillisecond, Kind::kSleep, 0});
    });
    FakeResults results;
    results.Add(Computes(20), 0, busy_from).Add(Computes(20, 200), busy_from, 185);
    return results.Add(edits, 0, 185).Why();
  };
  for (const Json& answer : {why(90, Kind::kRunqueue), why(150, Kind::kCpu)})
    EXPECT_EQ(answer["causes"][0]["kind"], "sleep") << answer["verdict"];
}

TEST(BusyMachines, ComeAfterFailuresThatBeginElsewhere) {
  const Workload failing = With(Computes(20, 900), [](Nanos now, Request& request) {
    if (Mix(now) % 20 != 0) return;
    for (Node& node : request.nodes) node.hop.status = node.hop.calls[0].status = Status::kFailed;
    request.nodes[2].hop.calls.clear();
  });
  const Json why = FakeResults().Add(Computes(20), 0, 60).Add(failing, 60, 90).Why();
  EXPECT_THAT(why["verdict"], ::testing::ContainsRegex("fail.*begin in ledger.*waiting for a CPU"));
}

TEST(BusyMachines, RaiseNoAlarmBehindTheFrontOnAFewFirstRequests) {
  Workload store = With(Import(), [](Nanos now, Request& request) {
    const Nanos slow = Mix(now) % 30 == 0 ? 70 : 12;
    Workload::Spend(request, 0,
                    {(now < 3 * kSecond ? 8 : 8 + slow) * kMillisecond, Kind::kDisk, 0});
  });
  store.rate = 20;
  const Json why = FakeResults().Add(Calls(kPage, 40), 0, 12).Add(store, 0, 12).Why();
  EXPECT_EQ(why["state"], "calm") << why["verdict"];
}

TEST(BusyMachines, ASlightRiseAtTheFrontHidesNoHangBehindIt) {
  FakeResults results;
  results.Add(Calls(kPage, 100, 20 * kMillisecond), 0, 90).Add(Import(), 0, 125);
  results.Add(Calls(kPage, 100, 47 * kMillisecond), 90, 125).AddHang("ledger", 8, 90, 125);
  const Json why = results.Why();
  EXPECT_EQ(why["state"], "hang") << why["verdict"];
  EXPECT_THAT(why["note"], HasSubstr("waiting for the disk"));
}

TEST(LateHosts, DoNotBeginTheirIncidentAnew) {
  const auto losing = [](uint32_t node, Kind kind) {
    return With(Calls(kPage, 40), [=](Nanos, Request& request) {
      Workload::Spend(request, node, {100 * kMillisecond, kind, 0});
    });
  };
  FakeResults results;
  results.Add(Calls(kPage, 40), 0, 60).Add(losing(2, Kind::kLock), 60, 90);
  results.Add(losing(1, Kind::kUnknown), 90, 110);
  results.late["ledger-0"] = Workload::Windows(90, 110).begin;
  const Json why = results.Why();
  EXPECT_NEAR(Seconds(why["began_ns"]), 60, 1) << why["verdict"];
}

// The worker's collector starts late, and the store's requests from outside become its jobs' calls.
TEST(NewSights, AreNoOutageOfAStoreThatOnlyJobsCall) {
  const Workload jobs = With(Calls({3, "queue"}, 5), [](Nanos, Request& request) {
    request.origin = Origin::kJob;
    request.nodes[0].hop.tier = "worker";
    request.nodes[2].hop.tier = "warehouse";
  });
  const Workload direct =
      With(Import(), [](Nanos, Request& request) { request.nodes[0].hop.tier = "warehouse"; });
  FakeResults results;
  results.Add(Calls(kPage, 40), 0, 330).Add(direct, 0, 30).Add(jobs, 30, 330);
  EXPECT_EQ(results.Why()["state"], "calm") << results.Why()["verdict"];
}

}  // namespace
}  // namespace stitch::testing
