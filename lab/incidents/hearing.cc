#include "lab/incidents/hearing.h"

#include <set>

#include "lab/incidents/play.h"
#include "lab/incidents/rules.h"
#include "lab/incidents/traces.h"
#include "query/answers/local_answerer.h"

namespace stitch::stories {
namespace {

// While each fault is at its worst, and at the end.
std::set<Nanos> MomentsToAsk(const Story& story) {
  std::set<Nanos> moments = {story.length};
  for (const Fault& fault : story.faults)
    moments.insert(std::min(story.length, fault.span.to / kSecond * kSecond));
  return moments;
}

std::vector<Json> Ask(Answerer& answerer, const Question& question) {
  std::vector<Json> rows;
  ForEachLine(
      answerer, question, [&](std::string_view line) { rows.push_back(Json::parse(line)); },
      [](std::string_view) {});
  return rows;
}

void Check(const char* question, const Answer& answer, Breaches& breaches, Hearing& hearing) {
  ++hearing.verdicts;
  hearing.log += fmt::format("  {}: {} at {}, {} (range {}, baseline {})\n    {}\n", question,
                             answer.state, TextOf(answer.why, "entry"), Describe(answer.lasted),
                             Describe(answer.range), Describe(answer.baseline), answer.verdict);
  for (const Json& other : answer.why["others"])
    hearing.log +=
        fmt::format("    Also {}: {}\n", TextOf(other, "text"), TextOf(other, "verdict"));
  CheckBaseline(answer, breaches);
  CheckBlame(answer, breaches);
  CheckClauses(answer, breaches);
}

void Examine(const Truth& truth, Traces& traces, Nanos now, Hearing& hearing) {
  const bool live = traces.GetExtent().live;
  hearing.log += fmt::format("At {} s, {}:\n", now / kSecond, live ? "live" : "from recordings");
  LocalAnswerer answerer(traces, {}, 1, [&] { return kEpoch + now; });
  Breaches breaches;
  std::vector<Answer> listed;
  for (const Json& row : Ask(answerer, {"incidents"})) {
    const Answer& answer = listed.emplace_back(
        truth, Ask(answerer, {"why", {{"incident", row["incident"]}}})[0], now, row);
    Check("incidents", answer, breaches, hearing);
  }
  CheckList(truth, listed, now, breaches);
  const Answer bare(truth, Ask(answerer, {"why"})[0], now);
  Check("why", bare, breaches, hearing);
  CheckBareWhy(bare, {live ? now - 60 * kSecond : 0, now}, breaches);
  for (const auto& [sort, example] : breaches)
    hearing.log += fmt::format("  BROKEN, rule {}: {}: {}\n", sort.first + 1, sort.second, example);
  hearing.breaches.merge(breaches);
}

}  // namespace

Hearing Hear(uint64_t seed) {
  const Story story = DrawStory(seed);
  Traces traces(story.length);
  const Record record = Play(story, [&](const Hop& hop) { traces.File(hop); });
  const Truth truth(story, record);
  Hearing hearing{.log = Describe(story)};
  for (const int fault : truth.FaultsIn({0, story.length}))
    hearing.plain_incidents += truth.IsPlain(fault, {0, story.length}) ? 1 : 0;
  for (const Nanos now : MomentsToAsk(story)) {
    traces.AdvanceTo(now);
    // Where recordings end in an outage, it may as well be that their load had ended.
    const auto down = [&](const Fault& fault) { return fault.stops() && fault.span.Has(now); };
    if (now == story.length && seed % 2 == 0 && std::ranges::none_of(story.faults, down))
      traces.EndStreams();
    Examine(truth, traces, now, hearing);
  }
  return hearing;
}

}  // namespace stitch::stories
