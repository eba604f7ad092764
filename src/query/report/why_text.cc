#include <fmt/format.h>

#include "query/answers/words.h"
#include "query/report/report.h"
#include "query/report/table.h"

namespace stitch {
namespace {

std::string Causes(const Json& causes) {
  Table table(">><<<<<");
  table.Add(WithOwnerHeading({"SHARE", "TIME"}));
  for (const Json& cause : causes) {
    table.Add(WithOwner({PercentCell(cause["share"]), DurationCell(cause["ns"])}, cause));
    for (const Json& via : cause["via"]) {
      table.Add(WithOwner({"", "(" + DurationCell(via["ns"]) + ")"}, via, "  via "));
    }
  }
  return table.Text();
}

std::string Side(const Json& why, const char* key) {
  const Json& side = why[key];
  if (side["requests"] == 0) return "no requests";
  return fmt::format("{}..{}  p{} {} of {} requests", TimeText(side["from_ns"]),
                     TimeText(side["to_ns"]), why["percentile"].dump(),
                     DurationCell(side["latency_ns"]), CountText(side["requests"]));
}

std::string Coverage(const Json& why) {
  std::string text = PercentCell(why["coverage"]) + " of the time is explained";
  if (const uint64_t incomplete = why["range"]["incomplete"]) {
    text += fmt::format("; {} requests are incomplete", CountText(incomplete));
  }
  if (why["lost_events"] > 0)
    text += fmt::format("; {} events were lost", CountText(why["lost_events"]));
  return text;
}

}  // namespace

std::string WhyText(std::string_view line) {
  const Json why = Json::parse(line);
  std::string text = Cell(why["verdict"]) + ".\n\n";
  if (!why["causes"].empty()) text += Causes(why["causes"]) + '\n';
  Table facts("<<");
  facts.Add({"range", Side(why, "range")});
  facts.Add({"baseline", Side(why, "baseline")});
  if (why["entries"].size() > 1) {
    facts.Add({"entry", fmt::format("{} of {} (choose with --entry)",
                                    why["entry"].is_null() ? "all" : Cell(why["entry"]),
                                    NameList(why["entries"]))});
  }
  if (why["range"]["requests"] > 0) facts.Add({"coverage", Coverage(why)});
  const Json& late = why["waiting_for"];
  facts.Add({"state", why["final"]   ? "final"
                      : late.empty() ? "provisional"
                                     : "provisional, waiting for " + NameList(late)});
  if (!why["causes"].empty() && !why["causes"][0]["examples"].empty()) {
    facts.Add({"examples", NameList(why["causes"][0]["examples"])});
  }
  if (!why["note"].is_null()) facts.Add({"note", Cell(why["note"])});
  return text + facts.Text();
}

}  // namespace stitch
