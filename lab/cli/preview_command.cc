// Holds the answers of a sampled preview against those of the exact join.
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <set>
#include <thread>

#include "base/program/program.h"
#include "lab/incidents/answer.h"
#include "lab/incidents/play.h"
#include "lab/incidents/traces.h"
#include "query/answers/local_answerer.h"
#include "query/offline/offline.h"

namespace stitch::stories {
namespace {

struct Flags {
  std::vector<std::string> paths;
  uint64_t seed = 1;
  size_t count = 1;
  size_t whole = 0;
  double exact_part = 0;
  int threads = static_cast<int>(std::thread::hardware_concurrency());
};

struct Score {
  struct Answers {
    uint64_t all = 0;
    uint64_t same = 0;
    uint64_t near = 0;  // Of those: its share is within 5 points.
  };

  Score& operator+=(const Score& other) {
    for (const auto& [state, some] : other.by_state) {
      by_state[state].all += some.all;
      by_state[state].same += some.same;
      by_state[state].near += some.near;
    }
    requests += other.requests;
    assembled += other.assembled;
    miscounted += other.miscounted;
    log += other.log;
    return *this;
  }

  std::map<std::string, Answers> by_state;  // The exact join's.
  uint64_t requests = 0;
  uint64_t assembled = 0;
  uint64_t miscounted = 0;  // Windows.
  std::string log;
};

// Its state, and whom it names first for a rise and for failures.
struct FirstCause {
  explicit FirstCause(const Json& why) : text(why["state"]) {
    const auto add = [&](const Json& causes, std::initializer_list<const char*> keys) {
      if (causes.empty()) return;
      for (const char* key : keys) text += " " + causes[0].value(key, Json()).dump();
      share = causes[0].value("share", 0.0);
    };
    if (!why["failures"].is_null())
      add(why["failures"]["causes"], {"tier", "host", "outcome", "code"});
    add(why["causes"], {"kind", "tier", "host", "lock"});
  }

  std::string text;
  double share = 0;
};

std::vector<Json> Ask(Answerer& answerer, const Question& question) {
  std::vector<Json> rows;
  ForEachLine(
      answerer, question, [&](std::string_view line) { rows.push_back(Json::parse(line)); },
      [](std::string_view) {});
  return rows;
}

// A bare `why`, and one for each incident that either lists.
void CompareAnswers(const std::string& name, Answerer& exact, Answerer& preview, Score& score) {
  const auto verdicts = [](Answerer& answerer) {
    std::vector<Json> all = Ask(answerer, {"why"});
    for (const Json& row : Ask(answerer, {"incidents"}))
      all.push_back(Ask(answerer, {"why", {{"incident", row["incident"]}}})[0]);
    return all;
  };
  const std::vector<Json> wanted = verdicts(exact);
  const std::vector<Json> given = verdicts(preview);
  std::vector<bool> taken(given.size());
  for (size_t index = 0; index < wanted.size(); ++index) {
    const FirstCause cause(wanted[index]);
    Score::Answers& answers = score.by_state[wanted[index]["state"]];
    ++answers.all;
    size_t match = std::min<size_t>(index, 1);
    const size_t end = index == 0 ? 1 : given.size();
    while (match < end && (taken[match] || FirstCause(given[match]).text != cause.text)) ++match;
    if (match == end) {
      score.log += fmt::format("{}: {}\n  the preview: {}\n", name, cause.text,
                               index < given.size() ? FirstCause(given[index]).text : "nothing");
      continue;
    }
    taken[match] = true;
    ++answers.same;
    answers.near += std::abs(FirstCause(given[match]).share - cause.share) <= 0.05;
  }
  for (size_t index = wanted.size(); index < given.size(); ++index) {
    ++score.by_state["not listed"].all;
    score.log += fmt::format("{}: the preview lists one more incident\n", name);
  }
}

void CompareCounts(Results& exact, Results& preview, Window from, Score& score) {
  const auto all = [](std::string_view, const EntryLatencies::Endpoint&) { return true; };
  const auto counts = [](const WindowInfo& info) {
    WireWriter out;
    out.Varint(info.head.requests);
    out.Varint(info.head.ledger.in_graphs.count);
    const auto add = [&](const Outcomes& outcomes) {
      outcomes.histogram.Encode(out);
      outcomes.Encode(out);
    };
    for (const EntryLatencies::Entry& entry : info.head.latencies.EntriesOf(kAllTraffic)) {
      add(entry);
      std::ranges::for_each(entry.endpoints, add);
    }
    return out.Take();
  };
  const WindowRange windows{from, exact.GetExtent().windows.end};
  const std::vector<WindowInfo> sampled = preview.Windows(windows, all);
  for (size_t index = 0; const WindowInfo& info : exact.Windows(windows, all)) {
    score.miscounted += counts(info) != counts(sampled.at(index++));
    score.requests += info.head.requests;
    for (const Bytes& graphs : preview.Graphs(info.window, false))
      ForEachRequest(graphs.view(), [&](const Request&) { ++score.assembled; });
  }
}

linking::Sampling SamplingOf(const Flags& flags, WindowRange windows) {
  const auto length = static_cast<double>(windows.end - windows.begin);
  return {flags.whole, windows.begin + static_cast<Window>(flags.exact_part * length)};
}

Score OfRecordings(const std::string& path, const Flags& flags) {
  const auto exact = StitchRecordings({path});
  const linking::Sampling sampling = SamplingOf(flags, exact->GetExtent().windows);
  const auto preview = StitchRecordings({path}, sampling);
  LocalAnswerer from_exact(*exact);
  LocalAnswerer from_preview(*preview);
  Score score;
  CompareAnswers(path, from_exact, from_preview, score);
  CompareCounts(*exact, *preview, sampling.from, score);
  return score;
}

// It asks at the end of each fault, and of the story.
Score OfStory(uint64_t seed, const Flags& flags) {
  const Story story = DrawStory(seed);
  const linking::Sampling sampling =
      SamplingOf(flags, {WindowOf(kEpoch), WindowOf(kEpoch + story.length)});
  Traces exact(story.length);
  Traces preview(story.length, sampling);
  Play(story, [&](const Hop& hop) {
    exact.File(hop);
    preview.File(hop);
  });
  std::set<Nanos> moments = {story.length};
  for (const Fault& fault : story.faults)
    moments.insert(std::min(story.length, fault.span.to / kSecond * kSecond));
  Score score;
  for (const Nanos now : moments) {
    exact.AdvanceTo(now);
    preview.AdvanceTo(now);
    const auto clock = [now] { return kEpoch + now; };
    LocalAnswerer from_exact(exact, {}, 1, clock);
    LocalAnswerer from_preview(preview, {}, 1, clock);
    CompareAnswers(fmt::format("seed {} at {} s", seed, now / kSecond), from_exact, from_preview,
                   score);
  }
  CompareCounts(exact, preview, sampling.from, score);
  return score;
}

int Run(const Flags& flags) {
  std::vector<Score> scores(flags.paths.empty() ? flags.count : 0);
  boost::asio::thread_pool pool(flags.threads);
  for (size_t index = 0; index < scores.size(); ++index)
    post(pool, [&, index] { scores[index] = OfStory(flags.seed + index, flags); });
  pool.join();
  for (const std::string& path : flags.paths) scores.push_back(OfRecordings(path, flags));
  Score sum;
  for (const Score& score : scores) sum += score;
  fmt::print("{}", sum.log);
  Score::Answers total;
  for (const auto& [state, some] : sum.by_state) {
    fmt::print("{}: {} of {}\n", state, some.same, some.all);
    total = {total.all + some.all, total.same + some.same, total.near + some.near};
  }
  fmt::print(
      "{} of {} answers have the same first cause, and {} its share within 5 points. {} of {} "
      "requests were assembled, and {} windows have other counts\n",
      total.same, total.all, total.near, sum.assembled, sum.requests, sum.miscounted);
  return sum.miscounted == 0 && 50 * total.same >= 49 * total.all ? 0 : 1;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("FOLDER", flags->paths,
                     "Each has the recordings of one run. With none, the stories of `incidents`");
  command.add_option("--seed", flags->seed, "The first story");
  command.add_option("--count", flags->count, "How many stories")->check(CLI::Range(1, 1'000'000));
  command.add_option("--whole", flags->whole, "Sample only windows with more requests");
  command.add_option("--exact-part", flags->exact_part, "Join this first part of each exactly")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--threads", flags->threads, "Stories at once")->check(CLI::Range(1, 1024));
  return [flags] { return Run(*flags); };
}

const Command kPreview(32, "preview", "Compare a sampled preview's answers with the exact join's",
                       Declare);

}  // namespace
}  // namespace stitch::stories
