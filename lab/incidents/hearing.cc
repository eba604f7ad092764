#include "lab/incidents/hearing.h"

#include <set>

#include "base/sim/instant_etcd.h"
#include "base/sim/world.h"
#include "cluster/results/query/incident_log.h"
#include "lab/incidents/given_ids.h"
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

// Soon after each fault begins, when its incident is least certain, and in its middle.
std::set<Nanos> MomentsToTakeIds(const Story& story) {
  std::set<Nanos> moments;
  for (const Fault& fault : story.faults) {
    for (const Nanos after : {6 * kSecond, fault.span.length() / 2})
      moments.insert(std::min(story.length, (fault.span.from + after) / kSecond * kSecond));
  }
  return moments;
}

// What answers in a cluster.
struct Stitcher {
  explicit Stitcher(Traces& traces)
      : fresh(traces, {}, 1, clock), log(fresh, traces, std::ref(etcd), disk, clock, 1) {}

  void StoreAll() {
    while (log.StoreSome()) {
    }
  }

  Nanos now = 0;
  std::function<Nanos()> clock = [this] { return kEpoch + now; };
  sim::World world{1};
  sim::FakeDisk disk{world};
  sim::InstantEtcd etcd;
  LocalAnswerer fresh;
  results::IncidentLog log;
};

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

void Note(const Breaches& breaches, Hearing& hearing) {
  for (const auto& [sort, example] : breaches)
    hearing.log += fmt::format("  BROKEN, rule {}: {}: {}\n", sort.first + 1, sort.second, example);
  hearing.breaches.insert(breaches.begin(), breaches.end());
}

void Examine(const Truth& truth, Answerer& answerer, bool live, Nanos now, Hearing& hearing) {
  hearing.log += fmt::format("At {} s, {}:\n", now / kSecond, live ? "live" : "from recordings");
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
  Note(breaches, hearing);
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
  Stitcher stitcher(traces);
  GivenIds ids(truth, stitcher.log);
  const std::set<Nanos> to_ask = MomentsToAsk(story);
  std::set<Nanos> moments = MomentsToTakeIds(story);
  moments.insert(to_ask.begin(), to_ask.end());
  for (const Nanos now : moments) {
    traces.AdvanceTo(stitcher.now = now);
    // Where recordings end in an outage, it may as well be that their load had ended.
    const auto down = [&](const Fault& fault) { return fault.stops() && fault.span.Has(now); };
    if (now == story.length && seed % 2 == 0 && std::ranges::none_of(story.faults, down))
      traces.EndStreams();
    stitcher.StoreAll();
    if (to_ask.contains(now)) Examine(truth, stitcher.log, traces.GetExtent().live, now, hearing);
    Note(ids.TakeAndCheck(now), hearing);
  }
  return hearing;
}

}  // namespace stitch::stories
