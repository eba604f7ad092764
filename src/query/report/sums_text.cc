// `services` and `profile`.
#include <fmt/format.h>

#include <set>

#include "query/answers/sentence.h"
#include "query/answers/words.h"
#include "query/report/report.h"
#include "query/report/table.h"

namespace stitch {
namespace {

std::string PeriodText(const Json& row) {
  return fmt::format("{}..{}", TimeText(row.at("from_ns")), TimeText(row.at("to_ns")));
}

// Of all calls. Those whose status was not seen may add to it.
std::string ShareCell(const Json& sums, const char* key) {
  const double calls = sums.at("calls");
  const double unseen = sums.at("unseen");
  const double hits = sums.at(key);
  if (unseen == calls) return "unseen";
  return Percent(hits / calls) + (unseen > 0 ? "+" : "");
}

std::vector<std::string> ServiceRow(std::string callee, std::string caller, const Json& sums) {
  return {std::move(callee),
          std::move(caller),
          CountText(sums.at("calls")),
          Count(sums.at("per_second")),
          ShareCell(sums, "failed"),
          ShareCell(sums, "refused"),
          DurationCell(sums.at("p50_ns")),
          DurationCell(sums.at("p99_ns")),
          sums.contains("operation") ? Cell(sums.at("operation")) : ""};
}

}  // namespace

std::string ProfileText(std::span<const std::string> lines) {
  constexpr double kLeastShare = 0.01;
  if (lines.empty()) return "No such request ended in this range.\n";
  Table table(">>><");
  table.Add({"SHARE", "TIME", "GAIN", "CAUSE"});
  double rest = 1;
  for (const std::string& line : lines) {
    const Json cost = Json::parse(line);
    const double share = cost.at("share");
    if (share < kLeastShare && cost.at("kind") != "lock") continue;
    rest -= share;
    const Json& gain = cost.at("gain_ns");
    table.Add({Percent(share), DurationCell(cost.at("ns")),
               gain.is_null() ? "expired" : DurationCell(gain), Cell(cost.at("text"))});
  }
  if (rest >= kLeastShare) table.Add({Percent(rest), "", "", "smaller ones"});
  const Json first = Json::parse(lines[0]);
  return fmt::format(
      "p{} is {}, of {} requests in {}.\n\n{}\nGAIN is the most that such a request gains if only "
      "that "
      "cause is removed.\n",
      first.at("percentile").dump(), DurationCell(first.at("latency_ns")),
      CountText(first.at("requests")), PeriodText(first), table.Text());
}

std::string ServicesText(std::span<const std::string> lines) {
  if (lines.empty()) return "No request ended in this range.\n";
  std::vector<Json> edges;
  std::multiset<std::string> callees;
  for (const std::string& line : lines)
    callees.insert(Cell(edges.emplace_back(Json::parse(line)).at("callee")));
  Table table("<<>>>>>><");
  table.Add({"CALLEE", "CALLER", "CALLS", "A SECOND", "FAILED", "REFUSED", "P50", "P99",
             edges[0].contains("operation") ? "OPERATION" : ""});
  std::string last;
  for (const Json& edge : edges) {
    const std::string callee = edge.at("callee");
    std::string name = std::exchange(last, callee) == callee ? "" : callee;
    if (!name.empty() && callees.count(callee) > 1)
      table.Add(ServiceRow(std::exchange(name, ""), "(all)", edge.at("of_callee")));
    const Json& caller = edge.at("caller");
    table.Add(ServiceRow(name, caller.is_null() ? "(outside)" : Cell(caller), edge));
  }
  return fmt::format("{}\nrange  {}\n", table.Text(), PeriodText(edges[0]));
}

}  // namespace stitch
