#include <fmt/core.h>
#include <gmock/gmock.h>

#include "analysis/explain/estate_test.h"
#include "analysis/explain/workload_test.h"

namespace stitch::testing {
namespace {

CallSums SumIf(const Period& period, const auto& test) {
  CallSums sum;
  for (const auto& [name, endpoint] : period.profile.endpoints) {
    for (const auto& [key, sums] : endpoint.table) {
      if (test(key)) sum += sums;
    }
  }
  return sum;
}

TEST(CallTable, TimesCallsOffThePathAndKnowsWhichStatusesItSaw) {
  const Estate estate([](Draft& request, int number, bool) {
    request.hop(request.CallHost(0, "db-1", 1, 0, Ms(4))).route = {7, "SELECT"};
    Call& call = request.CallPeer(0, 2, Ms(1), Ms(5));
    if (number % 4 == 0) Draft::Answer(call, 503);
  });
  const Period calm = estate.Read(false);
  const CallSums db = SumIf(calm, [](auto key) { return key.operation == "SELECT"; });
  EXPECT_EQ(db.calls, 1000);
  EXPECT_EQ(db.ns, 1000 * Ms(4));
  EXPECT_NEAR(db.latencies.Percentile(99), Ms(4), Ms(0.25));
  EXPECT_EQ(SumIf(calm, [](auto key) { return key.peer == "10.0.0.2:80"; }).overlapped,
            1000 * Ms(3));
  EXPECT_EQ(SumIf(calm, [](auto key) { return key.code == 503; }).calls, 250);
  EXPECT_EQ(SumIf(calm, [](auto key) { return key.fate == Fate::kUnseen; }).calls, 750);
  EXPECT_EQ(SumIf(calm, [](auto key) { return key.caller.empty(); }).calls, 1000);
}

TEST(CallTable, IsBoundedAndTheSameHoweverItIsPartitioned) {
  const auto rows = [](size_t partitions, int peers) {
    const Estate estate(
        [&](Draft& request, int number, bool) {
          for (int call = 0; call < 8; ++call) {
            const uint64_t dice = Mix(number, call);
            request.CallPeer(0, dice % peers, 0, Ms(1 + call)).operation = {1 + (dice >> 32) % 300};
          }
        },
        partitions);
    std::vector<std::string> lines;
    const Period period = estate.Read(false);
    for (const auto& [key, sums] : period.profile.Of("").table) {
      lines.push_back(fmt::format("{} {} {} {} {} {}", key.peer, key.operation, sums.calls, sums.ns,
                                  sums.latencies.Percentile(50), sums.example.id.hash));
    }
    EXPECT_EQ(SumIf(period, [](auto) { return true; }).calls, 9000);
    EXPECT_LE(lines.size(), kMostCallKeys);
    return lines;
  };
  for (const int peers : {5, 5000}) {
    for (const size_t partitions : {2, 7, 128}) EXPECT_EQ(rows(partitions, peers), rows(1, peers));
  }
}

TEST(CallTable, FiveThousandServersCostTenBytesEach) {
  Estate estate([](Draft& request, int number, bool) {
    static std::set<std::string> names;
    for (int host = 5 * number; host < 5 * number + 5; ++host)
      request.CallHost(0, *names.insert(fmt::format("db-{}", host)).first, host);
  });
  EXPECT_LT(estate.sum(false).Encode().size(), 50'000);
  const Profile profile = estate.Read(false).profile;
  EXPECT_EQ(profile.Of("").table.size(), 2);
  EXPECT_EQ(ServerAt(profile, {}, "web", "10.0.19.135:80").value_or(Server()).host, "db-4999");
}

TEST(CallTable, AnAddressNamesOnlyWhatAllWhoAnsweredThereShare) {
  const Estate estate([](Draft& request, int number, bool) {
    request.CallHost(0, number % 2 == 0 ? "db-1" : "db-2", 1);
    request.CallHost(0, number % 2 == 0 ? "db-1" : "cache-1", 2);
  });
  const Profile profile = estate.Read(false).profile;
  const Server shared = ServerAt(profile, {}, "web", "10.0.0.1:80").value_or(Server());
  EXPECT_EQ(shared.tier, "db");
  EXPECT_EQ(shared.host, "");
  EXPECT_FALSE(ServerAt(profile, {}, "web", "10.0.0.2:80"));
}

TEST(CallTable, OriginsStayApart) {
  const Estate estate([](Draft& request, int number, bool) {
    if (number < 300) request.origin = number < 100 ? Origin::kInternal : Origin::kUnknown;
  });
  const auto requests = [&](const Traffic& traffic) {
    return estate.Read(false, traffic).profile.latencies.Count();
  };
  EXPECT_EQ(requests({}), 700);
  EXPECT_EQ(requests({.origin = Origin::kInternal}), 100);
  EXPECT_EQ(requests({.origin = Origin::kUnknown}), 200);
  EXPECT_EQ(requests(kAllTraffic), 1000);
}

TEST(CallTable, AnOlderSummarysCallsAreCountedWithNoStatusOrTime) {
  // As version 4 has 1000 requests that each call db, and get over 10 errors of it.
  using namespace std::string_view_literals;
  WireWriter out;
  const auto numbers = [&](std::initializer_list<uint64_t> all) {
    for (const uint64_t each : all) out.Varint(each);
  };
  numbers({4, 2});
  for (const auto route : {"web\0db\0"sv, "web\0db\0\0"sv}) out.String(route);
  numbers({0, 0, 1});
  for (const auto name : {"web", ""}) out.String(name);
  numbers({1, 100, 1000});                      // The histogram,
  numbers({1, 25, 1000, 0, 0, 1, 1, 1000, 0});  // a band with no rows and one route,
  numbers({1, 2, 0, 10, 0, 0});                 // and the failures.
  Summary older;
  older.Merge(out.view());
  const Period period{{}, older.Read()};
  const auto at_db = [&](Fate fate) {
    return SumIf(period, [&](auto key) { return key.callee == "db" && key.fate == fate; });
  };
  EXPECT_EQ(at_db(Fate::kError).calls, 10);
  EXPECT_EQ(at_db(Fate::kUnseen).calls, 990);
  EXPECT_EQ(at_db(Fate::kUnseen).latencies.Count(), 0);
}

TEST(CallTable, ACallThatIsOnlyStillOutHasFailedIfItsCallerHas) {
  const Call call = {.answered = false, .outcome = Outcome::kUnknown};
  EXPECT_EQ(FateOf({.status = Status::kOk}, call, nullptr), Fate::kUnseen);
  EXPECT_EQ(FateOf({.status = Status::kFailed}, call, nullptr), Fate::kDropped);
}

}  // namespace
}  // namespace stitch::testing
