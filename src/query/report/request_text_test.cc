#include <gmock/gmock.h>

#include "analysis/graph/doubts.h"
#include "query/answers/request_json.h"
#include "query/report/report.h"

namespace stitch {
namespace {

using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;

class RequestText : public ::testing::Test {
 protected:
  std::string Shown() const { return ShowText(RequestLine(request, true, Detail::kWaterfall)); }

  Request request{.latency = kSecond, .nodes = {{.hop = {.host = "web-1", .tier = "web"}}}};
  Hop& root = request.nodes[0].hop;
};

TEST_F(RequestText, SumsTheCallsToAnUntracedDatabaseWithFailuresFirst) {
  root.calls.assign(3, {.size = 9, .end = 10 * kMillisecond, .operation = {1, "SELECT a"}});
  root.calls.push_back({.end = kMillisecond, .answered = false, .outcome = Outcome::kRefused});
  EXPECT_THAT(Shown(), ContainsRegex(" 1 +1 ms +refused\nweb-1 .* 3 +30 ms +SELECT a\n"));
}

TEST_F(RequestText, SaysIfARequestCountsInALaterWindowThanItEndedIn) {
  request.id.window = WindowOf(request.latency);
  EXPECT_THAT(Shown(), ::testing::Not(HasSubstr("later window")));
  ++request.id.window;
  EXPECT_THAT(Shown(), HasSubstr("later window"));
}

TEST_F(RequestText, SaysHowToNameAStatement) {
  root.route = {1, "GET /cart"};
  EXPECT_THAT(Shown(), ::testing::Not(HasSubstr("--name")));
  root.calls = {{.size = 9, .operation = {0xab, "select #00000000000000ab"}}};
  EXPECT_THAT(Shown(), HasSubstr("stitch statement 00000000000000ab"));
}

TEST_F(RequestText, GivesTheOriginTheOutcomeAndEachDoubt) {
  root.outcome = Outcome::kClientLeft;
  request.origin = Origin::kInternal;
  request.doubts.Add(Doubt::kGap);
  EXPECT_THAT(Shown(), AllOf(HasSubstr("a traced server called it"), HasSubstr("client_left"),
                             HasSubstr("events were lost while it ran")));
  EXPECT_THAT(RequestRow(RequestLine(request, true, Detail::kBrief)),
              HasSubstr("origin internal, doubtful (gap)"));
}

TEST_F(RequestText, CallsARequestWithNoDoubtAndNoProofLikely) {
  EXPECT_THAT(Shown(), HasSubstr("(complete, "));
  request.unproven = true;
  EXPECT_THAT(Shown(), HasSubstr("(likely, "));
  EXPECT_THAT(RequestLine(request, true, Detail::kBrief),
              HasSubstr(R"("certainty":"likely","complete":false,"doubts":[])"));
}

}  // namespace
}  // namespace stitch
