// Answers that are made from stored graphs, and not from sums.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "analysis/join/testing.h"
#include "analysis/skeleton/local_join.h"
#include "query/answers/answers.h"
#include "query/answers/holders_client.h"
#include "query/answers/sentence.h"
#include "query/offline/spilled_results.h"

namespace stitch::offline {
namespace {

using testing::HopBuilder;

constexpr Window kFirst = WindowOf(1'800'000'000 * kSecond);

void Serve(SpilledResults& results, Window windows,
           const std::function<void(Window, HostWindowWriter&)>& add) {
  LocalJoin join(1, kSkewWindows);
  for (Window window = 0; window < windows; ++window) {
    HostWindowWriter writer;
    add(window, writer);
    const Bytes records(writer.Finish());
    join.AddRecords(kFirst + window, {&records, 1});
  }
  for (const Piece& piece : join.Settle({kFirst, kFirst + windows}, true)) results.Add(piece);
  results.Complete({kFirst, kFirst + windows}, 0, {});
}

void ExpectNoRiseFrom(Window seen) {
  constexpr Window kSlow = 180;
  SpilledResults results;
  uint64_t connection = 0;
  Serve(results, 240, [&](Window window, HostWindowWriter& writer) {
    for (int each = 0; each < 50; ++each) {
      const Nanos start = StartOf(kFirst + window) + each * kMillisecond;
      const Nanos disk = (window < kSlow ? 5 : 15) * kMillisecond + Mix(++connection) % 500'000;
      HopBuilder web("web", {2 * connection}, start);
      web.Spend(Kind::kCpu, 100'000).Call({2 * connection + 1}, disk).hop().status = Status::kOk;
      web.hop().calls[0].server = testing::ServerOf(1);
      writer.AddHop(web);
      HopBuilder db("db", {2 * connection + 1}, start + 100'000);
      db.Spend(Kind::kDisk, disk).hop().server = testing::ServerOf(1);
      if (window >= seen) writer.AddHop(db);
    }
  });
  for (const char* flag : {"tier", "host"}) {
    const auto why = nlohmann::json::parse(
        AnswerWhy(results, {"why", {{flag, "web"}}}, StartOf(kFirst + 1000)).lines);
    ASSERT_EQ(why["state"], "rise") << why["verdict"];
    EXPECT_NEAR(WindowOf(why["began_ns"]) - kFirst, kSlow, 2) << why["verdict"];
    EXPECT_THAT(why["verdict"], ::testing::EndsWith("on db waiting for the disk"));
    // A baseline is a minute long, and the latency in it is true whoever was traced.
    if (seen + 120 > kSlow) continue;
    EXPECT_GE(WindowOf(why["baseline"]["from_ns"]) - kFirst, seen) << why["verdict"];
  }
}

TEST(NewSights, DoNotDateTheIncidentOfOneHostOrTier) {
  for (const Window seen : {16, 42, 140, 165}) ExpectNoRiseFrom(seen);
}

// Requests have hung for 5 s. Each statement is of one client's port, in the windows before that.
std::string HangAfter(const std::vector<std::pair<uint16_t, std::string_view>>& statements,
                      Framing framing = Framing::kPostgres) {
  SpilledResults results;
  Serve(results, 20, [&](Window window, HostWindowWriter& writer) {
    if (window >= std::ssize(statements)) return;
    const auto& [port, statement] = statements[window];
    HopBuilder builder("db", {static_cast<uint64_t>(window + 1)}, StartOf(kFirst + window));
    Hop& hop = builder.Spend(Kind::kCpu, kMillisecond).hop();
    hop.route = {HashBytes(statement), statement, {framing}};
    hop.client = {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 10, 0, 0, 9}, port};
    hop.status = Status::kOk;
    writer.AddHop(hop);
  });
  Cause cause{.owner = {.route = "db", .host = "db", .kind = Kind::kLock},
              .open_hops = 9,
              .open_ns = 5 * kSecond};
  SuspectALocker(results, results.GetExtent(), kFirst + 20, cause);
  return Describe(cause);
}

TEST(TableLocks, TheOneSessionThatHasNotUnlockedIsSuspected) {
  EXPECT_THAT(HangAfter({{1, "lock tables a"}, {2, "lock tables b"}, {1, "unlock"}, {2, "show"}}),
              ::testing::HasSubstr("perhaps held by 10.0.0.9:2, which ran \"lock tables b\""));
  for (const std::string& text :
       {HangAfter({{1, "lock tables a"}, {2, "lock tables b"}}),
        HangAfter({{1, "lock table a"}, {1, "commit"}}), HangAfter({{1, "begin"}})})
    EXPECT_EQ(text, "db threads on db waiting on a lock");
}

TEST(TableLocks, SoIsOneThatHasChangedATableInAnOpenTransaction) {
  EXPECT_THAT(
      HangAfter({{1, "begin"}, {1, "alter table a"}, {2, "alter table b"}, {1, "update"}}),
      ::testing::HasSubstr("10.0.0.9:1, which ran \"alter table a\" and has not committed"));
  for (const std::string& text :
       {HangAfter({{1, "begin"}, {1, "commit"}, {1, "alter table a"}}),
        HangAfter({{1, "begin"}, {1, "alter table a"}, {1, "commit"}, {1, "begin"}}),
        HangAfter({{1, "begin"}, {1, "alter table a"}}, Framing::kMysql)})
    EXPECT_EQ(text, "db threads on db waiting on a lock");
}

}  // namespace
}  // namespace stitch::offline
