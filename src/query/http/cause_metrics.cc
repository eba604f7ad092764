#include "query/http/cause_metrics.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "base/core/time.h"

namespace stitch {
namespace {

using Json = Exposition::Json;

constexpr size_t kMostTiers = 20;
constexpr Nanos kTimeForVerdicts = 5 * kSecond;  // Half of what a scrape usually has.
// A short cut must not resolve its alert. That for failures has a grace of its own.
constexpr Nanos kRiseOutlasts = 60 * kSecond;
constexpr size_t kMostCauses = 3;

Json Field(const Json& object, const char* name) {
  return object.is_object() ? object.value(name, Json()) : Json();
}

// With one entry tier the verdict is of all requests, and names none.
Json EntryOf(const Json& why) {
  return why["entry"].is_null() && why["entries"].size() == 1 ? why["entries"][0] : why["entry"];
}

// The verdict of a bare `why`, and those of the other entry tiers in which it saw a rise.
std::vector<Json> AskWhy(Answerer& answerer) {
  const Nanos deadline = SteadyClock() + kTimeForVerdicts;
  std::vector<Json> verdicts{Json::parse(answerer.Ask({"why"}).lines)};
  for (const Json& other : verdicts[0].value("others", Json::array())) {
    if (SteadyClock() > deadline) break;
    const Json& entry = other["entry"];
    if (entry.is_null() || other.contains("per_second") ||
        std::ranges::count(verdicts, entry, EntryOf) > 0)
      continue;
    verdicts.push_back(
        Json::parse(answerer.Ask({"why", {{"entry", entry.get<std::string>()}}}).lines));
  }
  return verdicts;
}

// Jobs have alerts of their own.
bool IsOfJobs(const Json& why) { return Field(why, "origin") == "job"; }

// An incident that is over stays in the verdict for a while, and must not keep an alert firing.
bool GoesOn(const Json& incident) {
  return !incident.is_null() && Field(incident, "ended_ns").is_null();
}

Json LabelsOf(const Json& why, size_t rank) {
  const Json& cause = why["causes"][rank];
  const Json held_in = Field(cause["holder"], "function");
  return {
      {"entry", EntryOf(why)}, {"rank", std::to_string(rank + 1)},
      {"tier", cause["tier"]}, {"host", cause["host"]},
      {"kind", cause["kind"]}, {"function", held_in.is_null() ? Field(cause, "function") : held_in},
      {"text", cause["text"]}};
}

void WriteOutages(const Json& why, Exposition& out) {
  out.Family("verdict_stopped_requests_per_second",
             "The rate that an entry tier had before its steady traffic stopped.");
  Json all = why.value("others", Json::array());
  all.push_back(Field(why, "stopped"));
  for (const Json& each : all) {
    if (each.contains("per_second") && Field(each, "ended_ns").is_null())
      out.Sample({{"entry", each["entry"]}}, each["per_second"]);
  }
}

void WriteFront(const Json& why, Exposition& out) {
  out.Family("entry_behind_front", "1 if requests that enter at this tier enter behind the front.");
  if (!why.contains("front")) return;
  for (const Json& entry : why["entries"])
    out.Sample("entry", entry, std::ranges::count(why["front"], entry) == 0);
}

}  // namespace

void WriteBlame(Answerer& answerer, double requests, Exposition& out) {
  std::map<std::string, std::map<std::string, double>> by_tier;
  std::map<std::string, double> totals;
  const auto add = [&](std::string_view line) {
    const Json row = Json::parse(line);
    const std::string tier = row["tier"].is_null() ? "" : row["tier"];
    by_tier[tier][row["kind"]] += Seconds(row["ns"]);
    totals[tier] += Seconds(row["ns"]);
  };
  ForEachLine(answerer, {"blame", {{"range", "-1m..now"}}}, add, [](std::string_view /*note*/) {});
  std::vector<std::pair<std::string, double>> ranked(totals.begin(), totals.end());
  std::ranges::sort(ranked, std::greater(), &decltype(ranked)::value_type::second);
  std::map<std::pair<std::string, std::string>, double> shown;
  for (size_t rank = 0; rank < ranked.size(); ++rank) {
    const std::string& tier = ranked[rank].first;
    for (const auto& [kind, seconds] : by_tier[tier]) {
      shown[{rank < kMostTiers && !tier.empty() ? tier : "(other)", kind}] += seconds;
    }
  }
  out.Family("blame_seconds",
             "Mean time of the last minute's requests, by where and how it was spent.");
  for (const auto& [key, seconds] : shown) {
    out.Sample({{"tier", key.first}, {"kind", key.second}}, seconds / std::max(requests, 1.0));
  }
}

void WriteLastOutages(Answerer& answerer, Exposition& out) {
  const Page page = answerer.Ask({"silence"});
  if (!page.lines.empty()) WriteOutages(Json::parse(page.lines), out);
}

void WriteVerdicts(Answerer& answerer, const Json& status, Exposition& out) {
  const std::vector<Json> verdicts = AskWhy(answerer);
  WriteFront(verdicts[0], out);
  WriteOutages(verdicts[0], out);
  // The last that was heard of a tier need not go on. Results that merely lag still move.
  const auto is_unheard = [&](const Json& why, Nanos least) {
    return why.contains("unheard_since_ns") && status["overloaded"] == false &&
           status["now_ns"].get<Nanos>() - why["unheard_since_ns"].get<Nanos>() >= least;
  };
  const auto risen = [&](const Json& why) {
    return GoesOn(why) && !IsOfJobs(why) && !why["causes"].empty() &&
           !is_unheard(why, kRiseOutlasts);
  };
  for (const auto& [name, side] :
       {std::pair("verdict_latency_seconds", "range"), {"verdict_baseline_seconds", "baseline"}}) {
    out.Family(name, fmt::format("The p99 in the {} of a rise that is going on.", side));
    for (const Json& why : verdicts) {
      if (!risen(why)) continue;
      out.Sample({{"entry", EntryOf(why)}, {"endpoint", Field(why, "endpoint")}},
                 Seconds(why[side]["latency_ns"]));
    }
  }
  out.Family("verdict_cause_ratio", "The share of that rise which each of its first causes has.");
  for (const Json& why : verdicts | std::views::filter(risen) | std::views::take(kMostTiers)) {
    for (size_t rank = 0; rank < std::min(why["causes"].size(), kMostCauses); ++rank) {
      out.Sample(LabelsOf(why, rank), why["causes"][rank]["share"]);
    }
  }
  out.Family("verdict_failed_ratio",
             "The part of requests that fail, while that is up, and where.");
  for (const Json& why : verdicts) {
    const Json failures = Field(why, "failures");
    if (!GoesOn(failures) || IsOfJobs(why) || IsOfJobs(failures) || is_unheard(why, 0)) continue;
    out.Sample({{"entry", EntryOf(why)},
                {"endpoint", failures["endpoint"]},
                {"tier", failures["tier"]},
                {"host", failures["host"]},
                {"text", failures.value("/causes/0/text"_json_pointer, Json())}},
               failures["range"]);
  }
}

}  // namespace stitch
