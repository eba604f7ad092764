// The rules must catch an answer that was true until one thing in it was changed.
#include "lab/incidents/rules.h"

#include <gmock/gmock.h>

#include <regex>

#include "lab/incidents/play.h"
#include "lab/incidents/traces.h"
#include "query/answers/answers.h"

namespace stitch::stories {
namespace {

using ::testing::_;
using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;

struct Lie {
  const char* truth;  // A pattern in the answer's JSON.
  const char* lie;
  const char* breach;
};

// shop calls stock and price side by side. The fault is the first's, unless it stops shop.
void ExpectCaught(Fault fault, const std::vector<Lie>& lies) {
  Story story{.length = 40 * kSecond};
  for (const std::string name : {"stock", "price", "shop"}) {
    const auto tier = static_cast<uint8_t>(story.tiers.size());
    story.tiers.push_back({name, {name + "-1"}, {{{0xfd, tier}, 80}}});
    story.operations.push_back({tier, "GET /" + name, kMillisecond});
  }
  story.operations[2].stages = {{{{.callee = 0}, {.callee = 1}}}};
  story.demands = {{.operation = 2, .rate = 50}};
  fault.span = {20 * kSecond, kForever};
  fault.tier = fault.stops() ? 2 : 0;
  story.faults = {fault};
  Traces traces(story.length);
  const Record record = Play(story, [&](const Hop& hop) { traces.File(hop); });
  traces.AdvanceTo(story.length);
  const Truth truth(story, record);
  const auto judge = [&](const std::string& why) {
    const Answer answer(truth, Json::parse(why), story.length);
    Breaches breaches;
    CheckBareWhy(answer, {0, story.length}, breaches);
    CheckBlame(answer, breaches);
    CheckClauses(answer, breaches);
    return breaches;
  };
  const std::string why = AnswerWhy(traces, {"why"}, kEpoch + story.length).lines;
  EXPECT_THAT(judge(why), IsEmpty());
  for (const auto& [pattern, lie, breach] : lies) {
    EXPECT_THAT(judge(std::regex_replace(why, std::regex(pattern), lie)),
                Contains(Key(Pair(_, breach))))
        << why;
  }
}

TEST(Lies, AboutARiseAreCaught) {
  ExpectCaught({.sort = Fault::kSlow, .delay = 50 * kMillisecond},
               {{"stock", "price", "why hides: slow"},
                {"stock", "price", "an unchanged tier is first in a rise"},
                {"sleep", "disk", "the wrong kind of time"},
                {"rose ", "rose 1", "the size of the rise"},
                {"; 100%", "; no endpoint is slower; 100%", "no endpoint is slower"},
                {"; 100%", "; load rose from 50 to 90 requests a second; 100%", "a rate"},
                {"; 100%", "; 7 users left; 100%", "a figure that no rule reads"}});
}

TEST(Lies, AboutFailuresAreCaught) {
  ExpectCaught({.sort = Fault::kErrors, .part = 0.5, .code = 503},
               {{"stock", "price", "an unchanged tier is first in failures"},
                {R"(\d+% of)", "70% of", "the part that fails"},
                {"against none", "against 5%", "the part that failed before"},
                {"\"503\"", "\"500\"", "how the culprit fails"}});
}

TEST(Lies, AboutAHangAreCaught) {
  ExpectCaught({.sort = Fault::kHang, .part = 0.1, .kind = Kind::kDisk},
               {{" requests have", "0 requests have", "how many hang"},
                {"up to ", "up to 1", "how long they hang"}});
}

TEST(Lies, AboutAnOutageAreCaught) {
  ExpectCaught({.sort = Fault::kOutage}, {{"\"stopped\":", "\"other\":", "why hides: outage"},
                                          {"T08:00:2", "T08:00:1", "no request finished"},
                                          {"after ", "after 1", "the rate before an outage"}});
}

}  // namespace
}  // namespace stitch::stories
