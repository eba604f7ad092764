#include <gmock/gmock.h>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "query/answers/closer_look.h"
#include "query/answers/endpoint_name.h"
#include "query/answers/fake_results_test.h"
#include "query/answers/holders_client.h"
#include "query/answers/local_answerer.h"
#include "query/answers/reading.h"
#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using ::testing::HasSubstr;
using testing::Json;

constexpr Window kWindow = 100;

// One window with the hops that a test serves.
class Joined : public ::testing::Test, public testing::FakeResults {
 protected:
  void Serve(uint64_t connection, const Route& route = {}, uint64_t events = 1) {
    testing::HopBuilder builder("web", {connection}, StartOf(kWindow));
    builder.Spend(Kind::kCpu, 10).hop().route = route;
    builder.hop().events = {events, events};
    host.AddHop(builder);
  }
  void Settle(Window window = kWindow) {
    const Bytes records(host.Finish());
    LocalJoin join(1, kSkewWindows);
    join.AddRecords(window, {&records, 1});
    piece_ = join.Settle({window, window + 1}, false).at(0);
    extent = {.windows = {kWindow, window + 1}, .final_before = window + 1};
  }
  std::vector<Json> Lines(const Question& question) {
    std::vector<Json> lines;
    ForEachLine(answerer, question, [&](auto line) { lines.push_back(Json::parse(line)); });
    return lines;
  }

  std::vector<WindowInfo> Windows(WindowRange range, const EntryLatencies::Wanted&) override {
    if (piece_.window < range.begin || piece_.window >= range.end) return {};
    return {{piece_.window, true, piece_.head}};
  }
  std::vector<Bytes> Graphs(Window, bool) override {
    if (piece_.other_graphs.empty()) return {piece_.slow_graphs};
    return {piece_.slow_graphs, piece_.other_graphs};
  }
  std::optional<Bytes> Graph(RequestId id) override {
    const auto found = FindRequest(piece_.slow_graphs.view(), id);
    return found ? std::optional(Bytes(*found)) : std::nullopt;
  }

  static uint64_t Keyed(std::string_view name) { return HashBytes(name, 7); }

  HostWindowWriter host;
  LocalAnswerer answerer{*this, {}, 1, WallClock, Keyed};

 private:
  Piece piece_;
};

TEST_F(Joined, ALocksHolderIsNamedWithWhatItServesAndForWhom) {
  const Nanos start = StartOf(kWindow), held = 200 * kMillisecond;
  host.AddHop(testing::HopBuilder("backup", {1}, start).Call({2}, held));
  testing::HopBuilder holder("db", {2}, start), waiter("db", {3}, start);
  holder.Spend(Kind::kDisk, held).hop().route = {7, "select * from orders"};
  holder.hop().actors[0].tid = 12;
  host.AddHop(holder);
  waiter.Spend(Kind::kLock, held).hop().segments[0].holder = 1;
  waiter.hop().actors.push_back(holder.hop().actors[0]);
  host.AddHop(waiter);
  Settle();
  Verdict verdict;
  Cause& cause = verdict.causes.emplace_back();
  cause.owner = {.route = "db",
                 .host = "db",
                 .thread = "worker",
                 .holder = "worker",
                 .holder_tid = 12,
                 .kind = Kind::kLock};
  ForEachRequest(Graphs(kWindow, true)[0].view(), [&](const Request& request) {
    if (request.nodes.size() == 1) cause.examples = {request.id};
  });
  NameHoldersClient(*this, extent, verdict);
  EXPECT_THAT(Describe(cause),
              HasSubstr("12 while it serves \"select * from orders\" from backup on backup"));
}

TEST_F(Joined, ListsAndCountsAreOfRequestsFromOutsideAndTellOfTheOthers) {
  for (const uint64_t connection : {1, 2, 3}) Serve(connection);
  host.AddUse({3, ConnectionUse::kCalledByServer});
  Settle();
  EXPECT_EQ(Lines({"requests"}).size(), 2);
  EXPECT_THAT(answerer.Ask({"requests"}).note, HasSubstr("1 that traced servers made"));
  for (const auto& [origin, count] : {std::pair("internal", 1), {"unknown", 0}, {"all", 3}}) {
    EXPECT_EQ(Lines({"requests", {{"origin", origin}}}).size(), count);
    EXPECT_EQ(Lines({"requests", {{"origin", origin}, {"slowest", "9"}}}).size(), count);
    for (const char* name : {"windows", "heatmap"}) {
      const Json counts = Lines({name, {{"origin", origin}}}).at(0);
      EXPECT_EQ(counts["requests"], count);
      EXPECT_EQ(counts["origins"], (Json{{"outside", 2}, {"internal", 1}, {"unknown", 0}}));
    }
  }
  EXPECT_THROW(answerer.Ask({"requests", {{"origin", "abroad"}}}), UsageError);
}

TEST_F(Joined, ALargeRequestIsNotShownWhileAnotherHasTheMemory) {
  testing::HopBuilder large("web", {1}, StartOf(kWindow));
  for (int i = 0; i < 2000; ++i) large.Spend(i % 2 ? Kind::kCpu : Kind::kDisk, 10);
  host.AddHop(large);
  Settle();
  const Question show{"show", {{"id", Lines({"requests"}).at(0)["id"]}}};
  const size_t size = answerer.Ask(show).lines.size();
  for (const size_t room : {size / 2, 20 * size}) {
    LocalAnswerer limited(*this, {}, 1, WallClock, {}, room);
    std::vector<Page> held;
    const auto ask_many = [&] {
      while (held.size() < 10) held.push_back(limited.Ask(show));
    };
    EXPECT_THROW(ask_many(), NoRoom);
    EXPECT_EQ(held.size() > 1, room > size);
    ASSERT_FALSE(held.empty());
    held.pop_back();
    EXPECT_EQ(limited.Ask(show).lines.size(), size);
  }
}

// A preview ends a paused collector's stream where it stands.
TEST_F(Joined, AnIdStillFindsARequestThatWentOnIntoTheNextWindow) {
  Serve(1);
  Settle();
  const std::string id = Lines({"requests"}).at(0)["id"];
  for (const Window window : {kWindow, kWindow + 1}) {
    Serve(1, {}, 5);
    Settle(window);
    EXPECT_EQ(Lines({"show", {{"id", id}}}).at(0)["events"], 5);
  }
}

TEST_F(Joined, ANameThatSomeCollectorSendsFindsItsKeyedIdAndAGuessDoesNot) {
  Serve(1, {HashBytes("GET /quote"), "GET /quote"});
  Serve(2, {Keyed("GET /quote")});
  Serve(3, {Keyed("GET /users/alice")});
  Settle();
  EXPECT_EQ(Lines({"requests", {{"endpoint", "GET /quote"}}}).size(), 2);
  EXPECT_FALSE(FindNamedEndpoint(*this, "GET /users/alice", Keyed));
  EXPECT_THROW(Lines({"requests", {{"endpoint", "GET /users/alice"}}}), NotFound);
}

TEST_F(Joined, AnEndpointThatOnlySomeCollectorsNameIsListedWholeByNameOrId) {
  for (uint64_t request = 1; request <= 6; ++request)
    Serve(request, {0x77, request == 4 ? "GET /kestrel" : ""});
  Serve(7, {0x78});
  Settle();
  for (const char* asked : {"GET /kestrel", "0000000000000077"})
    EXPECT_EQ(Lines({"requests", {{"endpoint", asked}}}).size(), 6) << asked;
}

TEST_F(Joined, PeersAreComparedByTheirOwnEndpointOrThatOfTheirRequests) {
  const Nanos start = StartOf(kWindow);
  for (uint64_t request = 1; request <= 40; ++request) {
    testing::HopBuilder web("web", {request}, start);
    web.Call({100 + request}, 20).hop().route =
        request <= 10 ? Route{1, "GET /orders"} : Route{2, "GET /cart"};
    testing::HopBuilder db("db", {100 + request}, start);
    db.Spend(Kind::kCpu, 10).hop().route = {3, "GET /items"};
    db.hop().host = request % 2 == 0 ? "db-1" : "db-2";
    host.AddHop(web);
    host.AddHop(db);
  }
  Settle();
  const auto served = [&](const char* endpoint) {
    const Question why{"why", {{"host", "db-2"}, {"against", "peers"}, {"endpoint", endpoint}}};
    return Lines(why).at(0)["range"]["requests"];
  };
  EXPECT_EQ(served("GET /orders"), 5);
  EXPECT_EQ(served("GET /items"), 20);
  EXPECT_THROW(served("GET /none"), NotFound);
}

TEST(Restarts, AreCountedForAsLongAsFailuresGoOn) {
  struct ANewProcessInEachWindow : testing::FakeResults {
    std::vector<Bytes> Graphs(Window window, bool /*slow_only*/) override {
      testing::HopBuilder builder("web", {1}, StartOf(window));
      builder.Spend(Kind::kCpu, 10).hop().actors[0].pid += std::max<Window>(window - kWindow, 0);
      HostWindowWriter host;
      host.AddHop(builder);
      const Bytes records(host.Finish());
      LocalJoin join(1, kSkewWindows);
      join.AddRecords(window, {&records, 1});
      return {join.Settle({window, window + 1}, false).at(0).slow_graphs};
    }
  } results;
  Finding finding{.about = {.range = {kWindow, kWindow + 2}, .baseline = {kWindow - 9, kWindow}}};
  finding.failing = finding.about;
  finding.failing->range.end = kWindow + 9;
  finding.failures = {.culprits = {{.tier = "web", .host = "web", .outcome = Outcome::kRefused}}};
  LookAtFailures(results, results.extent, finding);
  EXPECT_EQ(finding.verdict.restarts.value_or(Restarts()).count, 8);
}

TEST_F(Joined, NoAnswerShowsTheDataThatAnOlderCollectorSentInNames) {
  testing::HopBuilder builder("web", {1}, StartOf(kWindow));
  Hop& hop = builder.Spend(Kind::kCpu, kMillisecond).hop();
  hop.tier = "export-dupont@example.com";
  hop.actors[0].unit = "export-4929173065528841.service";
  hop.stacks = {"rule_4929173065528841\ndupont@example.com:1:11\n"};
  hop.segments[0].stack = 0;
  host.AddHop(builder);
  Settle();
  const Json listed = Lines({"requests"}).at(0);
  std::string shown = listed.dump() + Json(Lines({"show", {{"id", listed["id"]}}})).dump();
  try {
    Lines({"requests", {{"tier", "export"}}});
  } catch (const NotFound& error) {
    shown += error.what();
  }
  EXPECT_THAT(shown, AllOf(HasSubstr("export-*.service"), HasSubstr("rule_*"), HasSubstr("nearest"),
                           Not(HasSubstr("49291730")), Not(HasSubstr("dupont"))));
}

TEST_F(Joined, AnIdFindsItsRequestHoweverMuchLaterThatEnded) {
  host.AddHop(testing::HopBuilder("web", {1}, StartOf(kWindow)).Spend(Kind::kCpu, StartOf(40)));
  Settle(kWindow + 40);
  const std::string id = Lines({"requests"}).at(0)["id"];
  for (const Window shown : {kWindow, kWindow + 20, kWindow + 39}) {
    WithRequest(*this, {shown, ParseId(id).value().hash},
                [&](const Request& request, bool) { EXPECT_EQ(IdText(request.id), id); });
  }
}

TEST_F(Joined, AnIdFindsItsRequestThoughThatWentOnForHours) {
  constexpr Window kLasted = WindowOf(3 * 3600 * kSecond);
  host.AddHop(testing::HopBuilder("web", {1}, StartOf(kWindow - kLasted))
                  .Spend(Kind::kCpu, StartOf(kLasted)));
  Settle();
  extent.windows.begin = kWindow - kLasted;
  const std::string id = Lines({"requests"}).at(0)["id"];
  for (const Window shown : {kWindow - kLasted, kWindow - kLasted / 2}) {
    WithRequest(*this, {shown, ParseId(id).value().hash},
                [&](const Request& request, bool) { EXPECT_EQ(IdText(request.id), id); });
  }
}

TEST_F(Joined, NoRequestIsSaidNotToExistBeforeItsTimeIsFinal) {
  Serve(1);
  Settle();
  const auto is_denied = [&] {
    try {
      WithRequest(*this, {kWindow, 7}, [](const Request&, bool) { FAIL(); });
    } catch (const NotFound&) {
      return true;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("ask again"));
    }
    return false;
  };
  EXPECT_TRUE(is_denied());
  extent.live = true;
  extent.final_before = kWindow;
  EXPECT_FALSE(is_denied());
  extent.final_before = extent.windows.end = kWindow + 10;
  EXPECT_TRUE(is_denied());
}

}  // namespace
}  // namespace stitch
