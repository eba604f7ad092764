#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "query/answers/words.h"
#include "query/report/queue_text.h"
#include "query/report/report.h"
#include "query/report/table.h"

namespace stitch {
namespace {

std::string Causes(const Json& causes) {
  Table table(">><<<<<");
  table.Add(WithOwnerHeading({"SHARE", "TIME"}));
  for (const Json& cause : causes) {
    std::vector<std::string> row =
        WithOwner({PercentCell(cause.at("share")), DurationCell(cause.at("ns"))}, cause);
    if (cause.contains("calls") || cause.contains("new_connections"))
      row.back() = Cell(cause.at("text"));
    table.Add(row);
    for (const Json& via : cause.at("via")) {
      table.Add(WithOwner({"", "(" + DurationCell(via.at("ns")) + ")"}, via, "  via "));
    }
  }
  return table.Text();
}

std::string Endpoints(const Json& why) {
  constexpr size_t kShown = 8;
  Table table("<>>>");
  table.Add({"ENDPOINT", "A SECOND", "P" + why.at("percentile").dump(), "FAILED"});
  for (const Json& endpoint : why.at("endpoints") | std::views::take(kShown)) {
    const auto both = [&](const auto& cell) {
      return fmt::format("{} -> {}", cell(endpoint.at("baseline")), cell(endpoint.at("range")));
    };
    table.Add({Cell(endpoint.at("endpoint")), both([](const Json& side) {
                 return fmt::format("{:.1f}", side.at("per_second").get<double>());
               }),
               both([](const Json& side) { return DurationCell(side.at("latency_ns")); }),
               both([](const Json& side) { return CountText(side.at("failed")); })});
  }
  return table.Text();
}

// From what the cause's function called, outward.
std::string Stack(const Json& frames, const Json& function) {
  constexpr ptrdiff_t kShown = 4;
  constexpr ptrdiff_t kCalled = 2;
  const auto first = function.is_null() ? frames.begin() : std::ranges::find(frames, function);
  const std::vector<std::string> shown(first - std::min(first - frames.begin(), kCalled),
                                       first + std::min(frames.end() - first, kShown));
  return fmt::to_string(fmt::join(shown, " < "));
}

std::string Side(const Json& why, const char* key) {
  const Json& side = why.at(key);
  if (side.at("requests") == 0) return "no requests";
  return fmt::format("{}..{}  p{} {} of {} requests", TimeText(side.at("from_ns")),
                     TimeText(side.at("to_ns")), why.at("percentile").dump(),
                     DurationCell(side.at("latency_ns")), CountText(side.at("requests")));
}

std::string Coverage(const Json& why) {
  std::string text = PercentCell(why.at("coverage")) + " of the time is explained";
  if (!why.at("causes").empty() && why.at("causes")[0].at("evidence") == "inferred") {
    text += ", in part through inferred links";
  }
  constexpr double kLeastError = 0.02;
  if (const Json& causes = why.at("causes");
      !causes.empty() && causes[0].value("share_error", 0.0) >= kLeastError) {
    text += fmt::format("; the first share is from a sample, and good to {:.0f} points",
                        100 * causes[0].value("share_error", 0.0));
  }
  if (const uint64_t incomplete = why.at("range").at("incomplete")) {
    text += fmt::format("; {} requests are doubtful", CountText(incomplete));
  }
  if (why.at("lost_events") > 0)
    text += fmt::format("; {} events were lost", CountText(why.at("lost_events")));
  return text;
}

std::string Ending(const Json& why) {
  const Json& ended = why.at("ended_ns");
  if (ended.is_null()) return "";
  const Json failures = why.value("failures", Json());
  const Json last = failures.is_null() ? ended : failures.value("ended_ns", ended);
  if (last.is_null()) return ", and failures go on, though the rise ended " + TimeText(ended);
  return ", and ended " + TimeText(std::max(ended, last));
}

}  // namespace

std::string WhyText(std::string_view line) {
  const Json why = Json::parse(line);
  std::string text = Cell(why.at("verdict")) + ".\n\n" + BacklogsText(why);
  if (!why.at("causes").empty()) text += Causes(why.at("causes")) + '\n';
  if (why.at("endpoints").size() > 1) text += Endpoints(why) + '\n';
  Table facts("<<");
  facts.Add({"range", Side(why, "range")});
  facts.Add({why.contains("peers") ? "peers" : "baseline", Side(why, "baseline")});
  if (!why.at("began_ns").is_null()) {
    facts.Add({"began", TimeText(why.at("began_ns")) + Ending(why)});
  }
  if (why.at("entries").size() > 1) {
    facts.Add({"entry", fmt::format("{} of {} (choose with --entry)",
                                    why.at("entry").is_null() ? "all" : Cell(why.at("entry")),
                                    NameList(why.at("entries")))});
  }
  if (why.at("entries").size() > 1 && why.contains("front"))
    facts.Add({"front", NameList(why.at("front")) + " (choose with --front)"});
  if (why.at("range").at("requests") > 0) facts.Add({"coverage", Coverage(why)});
  if (why.at("state") == "calm") facts.Add({"scope", std::string(kOnlyRequests)});
  const Json& late = why.at("waiting_for");
  facts.Add({"state", why.at("final") ? "final"
                      : late.empty()  ? "provisional"
                                      : "provisional, waiting for " + NameList(late)});
  if (!why.at("causes").empty()) {
    const Json& first = why.at("causes")[0];
    if (first.contains("holder_stack")) {
      facts.Add({"holder in",
                 Stack(first.at("holder_stack"), first.at("holder").value("function", Json()))});
    }
    if (first.contains("stack"))
      facts.Add({"stack", Stack(first.at("stack"), first.value("function", Json()))});
    if (!first.at("examples").empty()) facts.Add({"examples", NameList(first.at("examples"))});
  }
  if (!why.at("note").is_null()) facts.Add({"note", Cell(why.at("note"))});
  return text + facts.Text();
}

std::string IncidentRow(std::string_view line) {
  const Json incident = Json::parse(line);
  const Json& ended = incident.at("ended_ns");
  return fmt::format(
      "{:<26}{:<26}{:<10}{}: {}\n{:62}on the page: /{}\n", TimeText(incident.at("began_ns")),
      ended.is_null() ? "goes on" : TimeText(ended), Cell(incident.at("state")),
      Cell(incident.at("entry")), Cell(incident.at("verdict")), "", Cell(incident.at("link")));
}

}  // namespace stitch
