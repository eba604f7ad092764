#include "analysis/explain/estate_test.h"
#include "analysis/explain/why_test.h"

namespace stitch::testing {
namespace {

constexpr uint16_t kDatabase = 1;
constexpr uint16_t kPartner = 2;

void AwaitConnection(Draft& request, uint16_t awaited) {
  request.hop(0).queued = {Ms(800), 10, AddressOf(kDatabase)};
  request.hop(0).leads.push_back({.span = Ms(100), .peer = AddressOf(awaited)});
  request.Spend(0, {.duration = Ms(800), .kind = Kind::kQueue, .doing = Kind::kNetwork, .lead = 0});
}

void Query(Draft& request, Nanos duration) {
  const auto position = static_cast<uint32_t>(10 * request.nodes.size());
  request.Spend(request.CallHost(0, "db-1", kDatabase, request.latency, duration),
                {duration, Kind::kDisk});
  request.hop(0).calls.back().link = {5, position};
  request.hop(0).calls.back().size = 10;
}

TEST(Pools, OneThatIsTooSmallIsTheCause) {
  const Estate estate([](Draft& request, int, bool incident) {
    if (incident) AwaitConnection(request, kDatabase);
    Query(request, Ms(100));
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_THAT(first, Blames(Kind::kQueue, "web", "web-1"));
  const Pool pool = first.pool.value_or(Pool());
  EXPECT_EQ(pool.places, 10);
  EXPECT_EQ(pool.server.tier, "db");
  const Pool::Occupant occupant = pool.occupant.value_or(Pool::Occupant());
  EXPECT_EQ(occupant.range.held, Ms(100));
  EXPECT_EQ(occupant.baseline.held, Ms(100));
}

Estate TooSmallAPool(Origin origin) {
  return Estate([=](Draft& request, int, bool incident) {
    request.origin = origin;
    if (incident) AwaitConnection(request, kDatabase);
    Query(request, Ms(100));
  });
}

double RequestsOfThePool(Estate& estate, Origin asked) {
  const Traffic traffic{.entry = "web", .origin = asked};
  Period range = estate.Read(true, traffic), baseline = estate.Read(false, traffic);
  range.whole = &estate.sum(true);
  baseline.whole = &estate.sum(false);
  const Pool pool = Explain(traffic, range, baseline, 99).causes.at(0).pool.value_or(Pool());
  return pool.occupant.value_or(Pool::Occupant()).range.per_second;
}

TEST(Pools, TheCallsOfAHostThatIsNotHeardFromAreNoMoreRequests) {
  Estate estate = TooSmallAPool(Origin::kOutside);
  Estate strays = TooSmallAPool(Origin::kUnknown);
  estate.sum(true).Merge(strays.sum(true).Encode());
  EXPECT_EQ(RequestsOfThePool(estate, Origin::kOutside), 100);
  EXPECT_EQ(RequestsOfThePool(strays, Origin::kUnknown), 100) << "they are all that there is";
}

TEST(Pools, ASlowServerThatFillsOneIsTheCauseEvenWithNoTrail) {
  const Estate estate([](Draft& request, int, bool incident) {
    if (incident) AwaitConnection(request, kDatabase);
    Query(request, Ms(incident ? 100 : 5));
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_THAT(first, Blames(Kind::kDisk, "db", "db-1"));
  EXPECT_GT(first.share, 0.9);
}

TEST(Pools, TheEndpointThatKeepsItsConnectionAcrossACallIsNamedAndNotItsVictim) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const bool verifies = number % 10 == 0;
    request.hop(0).route = verifies ? Route{1, "GET /verify"} : Route{2, "GET /profile"};
    if (incident && !verifies) AwaitConnection(request, kPartner);
    Query(request, Ms(1));
    if (!verifies) return;
    const Nanos asking = Ms(incident ? 450 : 8);
    request.CallPeer(0, kPartner, request.latency, asking);
    request.Spend(0, {.duration = asking, .kind = Kind::kExternal, .call = 1});
    Query(request, Ms(1));
  });
  const Cause first = estate.Why().causes.at(0);
  EXPECT_EQ(first.owner.label, "10.0.0.2:80");
  EXPECT_EQ(first.owner.endpoint, "GET /verify");
  EXPECT_GT(first.share, 0.9);
  const Pool::Occupant occupant = first.pool.value_or(Pool()).occupant.value_or(Pool::Occupant());
  EXPECT_EQ(occupant.range.held, Ms(452));
  EXPECT_EQ(occupant.baseline.held, Ms(10));
}

TEST(Pools, NoEndpointIsNamedIfAnothersCallsWentUnlinked) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const bool album = number % 3 == 0;
    request.hop(0).route = album ? Route{1, "GET /album"} : Route{2, "GET /photo"};
    if (incident) AwaitConnection(request, kDatabase);
    for (int i = 0; i < (album && !incident ? 4 : 1); ++i) Query(request, Ms(100));
  });
  const Pool pool = estate.Why().causes.at(0).pool.value_or(Pool());
  EXPECT_EQ(pool.places, 10);
  EXPECT_EQ(pool.occupant.value_or(Pool::Occupant()).endpoint, "");
}

// Requests queue for 4 workers that sleep between requests, and then wait so long for a CPU.
Estate Lingering(Nanos starved) {
  return Estate([=](Draft& request, int, bool incident) {
    if (!incident) return;
    request.hop(0).actors = {{"worker", 1, 1}};
    request.hop(0).queued = {Ms(300), 4};
    request.Spend(0,
                  {.duration = Ms(300), .kind = Kind::kQueue, .holder = 0, .doing = Kind::kSleep});
    request.Spend(0, {starved, Kind::kRunqueue, 0});
  });
}

TEST(Pools, SleepBetweenRequestsGivesWayToWhatTheyGotSlowerAt) {
  EXPECT_THAT(Lingering(Ms(20)).Why().causes.at(0), Blames(Kind::kRunqueue, "web", "web-1"));
}

TEST(Pools, SleepBetweenRequestsStaysIfTheirOwnTimeFillsLittle) {
  EXPECT_THAT(Lingering(Ms(1)).Why().causes.at(0), Blames(Kind::kSleep, "web", "web-1"));
}

TEST(Pools, RequestsThatAreAsTheyWereAreNotNamedForAJobThatFillsOne) {
  const Estate estate([](Draft& request, int, bool incident) {
    request.Spend(0, {Ms(2), Kind::kCpu});
    if (!incident) return;
    request.hop(0).actors = {{"worker", 1, 1}};
    request.hop(0).queued = {Ms(100), 1};
    request.Spend(0,
                  {.duration = Ms(100), .kind = Kind::kQueue, .holder = 0, .doing = Kind::kDisk});
  });
  const Pool pool = estate.Why().causes.at(0).pool.value_or(Pool());
  EXPECT_EQ(pool.places, 1);
  EXPECT_FALSE(pool.occupant);
}

TEST(Pools, AVictimIsNotNamedIfAnotherKeepsItsConnectionAfterItsLastQuery) {
  const Estate estate([](Draft& request, int number, bool incident) {
    const bool verifies = number % 10 == 0;
    request.hop(0).route = verifies ? Route{1, "GET /verify"} : Route{2, "GET /profile"};
    if (incident && !verifies) AwaitConnection(request, kPartner);
    Query(request, Ms(1));
    if (!verifies) return;
    const Nanos asking = Ms(incident ? 450 : 8);
    request.CallPeer(0, kPartner, request.latency, asking);
    request.Spend(0, {.duration = asking, .kind = Kind::kExternal, .call = 1});
  });
  const Pool pool = estate.Why().causes.at(0).pool.value_or(Pool());
  EXPECT_EQ(pool.places, 10);
  EXPECT_FALSE(pool.occupant);
}

TEST(Pools, AnOpenHopThatNamesNothingTakesNoTimeFromOne) {
  Estate estate([](Draft& request, int, bool incident) {
    if (incident) request.Spend(0, {Ms(2000), Kind::kQueue});
  });
  for (const Kind kind : {Kind::kQueue, Kind::kWait}) {
    estate.sum(true).AddOpenHop(
        Estate::Windows(true).end - 1,
        {.host = "web-1", .tier = "web", .end = Ms(600), .segments = {{Ms(600), kind}}});
  }
  EXPECT_THAT(estate.Why().causes.at(0), Blames(Kind::kQueue, "web", "web-1"));
}

TEST(Pools, ARequestThatWasNeverReadHeldNoWorker) {
  const Estate estate([](Draft& request, int, bool) {
    request.Spend(0, {Ms(800), Kind::kQueue});
    request.hop(0).outcome = Outcome::kDroppedUnread;
  });
  const Period period = estate.Read(true);
  const CallTable& table = period.profile.Of("").table;
  ASSERT_EQ(table.size(), 1);
  EXPECT_EQ(table.begin()->second.workers.held, 0);
}

}  // namespace
}  // namespace stitch::testing
