#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "analysis/graph/doubts.h"
#include "base/core/number.h"
#include "query/answers/words.h"
#include "query/report/queue_text.h"
#include "query/report/report.h"
#include "query/report/table.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

constexpr Nanos kBarWidth = 48;
constexpr size_t kBlameRows = 12;
constexpr size_t kChains = 4;

double PartOf(const Json& request, const Json& ns) {
  return ns.get<double>() / std::max(request.at("latency_ns").get<double>(), 1.0);
}

// One bar for each hop: thin where it was open, and solid where it was on the critical path.
std::vector<std::string> Bars(const Json& request) {
  const Nanos cell = request.at("latency_ns").get<Nanos>() / kBarWidth + 1;
  std::vector<std::vector<Nanos>> critical(request.at("hops").size(),
                                           std::vector<Nanos>(kBarWidth));
  for (const Json& step : request.at("path")) {
    if (step.at("kind") == "network") continue;
    const Nanos begin = step.at("offset_ns");
    const Nanos end = begin + step.at("ns").get<Nanos>();
    for (Nanos i = begin / cell; i * cell < end && i < kBarWidth; ++i) {
      critical[step.at("hop")][i] += std::min(end, (i + 1) * cell) - std::max(begin, i * cell);
    }
  }
  std::vector<std::string> bars;
  for (const Json& hop : request.at("hops")) {
    const Nanos begin = hop.at("offset_ns");
    const Nanos end =
        begin + hop.at("end_mono_ns").get<Nanos>() - hop.at("start_mono_ns").get<Nanos>();
    std::string bar = "|";
    for (Nanos i = 0; i < kBarWidth; ++i) {
      const Nanos own = critical[bars.size()][i];
      const bool open = begin < (i + 1) * cell && end >= i * cell;
      bar += 2 * own >= cell ? "█" : own > 0 ? "▒" : open ? "─" : " ";
    }
    bars.push_back(bar + "|");
  }
  return bars;
}

std::string LinkText(const Json& hop) {
  std::string text = Cell(hop.at("evidence"));
  for (const Json& doubt : hop.at("doubts")) text += ", " + Cell(doubt);
  if (std::ranges::count(hop.at("flags"), Json("open")) > 0) text += ", open";
  return text;
}

// What a hop or a call asked, and how that ended unless it went well.
std::string OperationText(const Json& exchange) {
  std::vector<std::string> parts;
  if (exchange.contains("operation")) parts.push_back(Cell(exchange.at("operation")));
  if (exchange.contains("code")) {
    parts.push_back(Cell(exchange.at("code")));
  } else if (exchange.value("failed", false) && exchange.at("outcome") != "refused") {
    parts.emplace_back("failed");
  }
  if (exchange.at("outcome") != "replied") parts.push_back(Cell(exchange.at("outcome")));
  return fmt::to_string(fmt::join(parts, ", "));
}

// Those that no hop served have no row in the waterfall. Like ones are summed.
std::string UnservedCalls(const Json& request) {
  struct Sum {
    bool failed = false;
    Nanos ns = 0;
    uint64_t calls = 0;

    auto operator<=>(const Sum&) const = default;
  };
  const Json& hops = request.at("hops");
  std::set<const Json*> served;
  for (const Json& hop : hops | std::views::drop(1)) {
    served.insert(
        &hops.at(hop.at("parent").get<size_t>()).at("calls").at(hop.at("call").get<size_t>()));
  }
  using Names = std::array<std::string, 3>;
  std::map<Names, Sum> sums;
  for (const Json& hop : hops) {
    for (const Json& call : hop.at("calls")) {
      const bool failed = call.at("outcome") != "replied" || call.value("failed", false);
      const bool only_connects = call.at("bytes") == 0 && !failed;
      if (served.contains(&call) || only_connects) continue;
      Sum& sum = sums[{Cell(hop.at("host")), Cell(call.at("server")), OperationText(call)}];
      sum = {failed, sum.ns + call.at("ns").get<Nanos>(), sum.calls + 1};
    }
  }
  if (sums.empty()) return "";
  std::multimap<Sum, Names, std::greater<>> rows;
  for (const auto& [names, sum] : sums) rows.emplace(sum, names);
  Table table("<<>><");
  table.Add({"CALLER", "PEER WITH NO HOP", "CALLS", "TIME", "OPERATION"});
  for (const auto& [sum, names] : rows | std::views::take(kBlameRows)) {
    table.Add({names[0], names[1], CountText(sum.calls), DurationText(sum.ns), names[2]});
  }
  if (rows.size() > kBlameRows) table.Add({fmt::format("and {} more", rows.size() - kBlameRows)});
  return "\n" + table.Text();
}

// How to learn what the longest of its nameless operations is.
std::string NamingHint(const Json& request) {
  constexpr size_t kDigits = 16;
  std::pair<Nanos, std::string> longest;
  const auto consider = [&](const Json& exchange, Nanos ns) {
    const std::string name = exchange.value("operation", "");
    uint64_t id = 0;
    if (name.size() < kDigits || !ParseNumber(name.substr(name.size() - kDigits), id, 16)) return;
    const std::string how = HowToName(id, name.size() == kDigits ? "" : name);
    if (!how.empty())
      longest = std::max(longest, {ns, fmt::format("For {}: {}.\n", Printable(name), how)});
  };
  for (const Json& hop : request.at("hops")) {
    consider(hop, hop.at("end_mono_ns").get<Nanos>() - hop.at("start_mono_ns").get<Nanos>());
    for (const Json& call : hop.at("calls")) consider(call, call.at("ns"));
  }
  return longest.second;
}

// A line for an origin other than outside, for late filing, and for each doubt.
std::string Reservations(const Json& request) {
  std::string text;
  if (request.at("origin") == "internal") text = "Origin: a traced server called it.\n";
  if (request.at("origin") == "unknown")
    text = "Origin: unknown. Its caller or its start may have gone unseen.\n";
  if (request.contains("filed_late"))
    text +=
        "It counts in a later window than it ended in, since more of its reply or calls was "
        "expected.\n";
  for (const auto& [name, meaning] : kDoubtTexts) {
    if (std::ranges::count(request.at("doubts"), Json(name)) > 0)
      text += fmt::format("Doubt: {} ({}).\n", meaning, name);
  }
  return text;
}

std::string Waterfall(const Json& request) {
  const Json& hops = request.at("hops");
  const std::vector<std::string> bars = Bars(request);
  std::vector<std::vector<size_t>> children(hops.size());
  for (size_t i = 1; i < hops.size(); ++i) children[hops[i].at("parent")].push_back(i);
  Table table("<<><<<");
  table.Add({"HOST", "TIER", "TIME", "█ on the critical path", "LINK", "OPERATION"});
  std::vector<std::pair<size_t, size_t>> pending = {{0, 0}};  // A hop and its depth.
  while (!pending.empty()) {
    const auto [index, depth] = pending.back();
    pending.pop_back();
    const Json& hop = hops[index];
    table.Add(
        {std::string(2 * depth, ' ') + Cell(hop.at("host")), Cell(hop.at("tier")),
         DurationText(hop.at("end_mono_ns").get<Nanos>() - hop.at("start_mono_ns").get<Nanos>()),
         bars[index], LinkText(hop), OperationText(hop)});
    std::ranges::sort(children[index], std::greater(),
                      [&](size_t child) { return hops[child].at("offset_ns").get<Nanos>(); });
    for (const size_t child : children[index]) pending.emplace_back(child, depth + 1);
  }
  return table.Text();
}

std::string Blame(const Json& request) {
  Table table(">><<<<<");
  table.Add(WithOwnerHeading({"SHARE", "TIME"}));
  size_t rows = 0;
  Nanos rest = 0;
  std::map<std::vector<std::string>, Nanos> rest_by_place;
  for (const Json& row : request.at("blame")) {
    if (++rows > kBlameRows) {
      rest += row.at("ns").get<Nanos>();
      rest_by_place[{Cell(row.at("kind")), Cell(row.at("tier")), Cell(row.at("host"))}] +=
          row.at("ns").get<Nanos>();
    } else {
      table.Add(
          WithOwner({PercentCell(PartOf(request, row.at("ns"))), DurationCell(row.at("ns"))}, row));
    }
  }
  // Light rows may together outweigh the first, as those of a lock's many holders do.
  for (const auto& [place, ns] : rest_by_place) {
    if (ns <= request.at("blame")[0].at("ns").get<Nanos>()) continue;
    table.Add({PercentCell(PartOf(request, ns)), DurationText(ns), place[0], place[1], place[2],
               "-", "others"});
    rest -= ns;
  }
  if (rest > 0) table.Add({PercentCell(PartOf(request, rest)), DurationText(rest), "others"});
  return table.Text();
}

// The heaviest chains of waits that were followed, each from the request's own wait to its cause.
std::string Chains(const Json& request) {
  using Rows = std::vector<std::vector<std::string>>;
  std::map<Rows, Nanos> chains;
  for (const Json& step : request.at("path")) {
    if (!step.contains("behind")) continue;
    Rows rows;
    std::string edge = "waited";
    for (const Json& wait : step.at("behind")) {
      rows.push_back(WithOwner({"", edge}, wait));
      edge = fmt::format("└ {}, {}", Cell(wait.at("edge")), Cell(wait.at("evidence")));
    }
    rows.push_back(WithOwner({"", edge}, step));
    chains[rows] += step.at("ns").get<Nanos>();
  }
  if (chains.empty()) return "";
  std::multimap<Nanos, Rows, std::greater<>> heaviest;
  for (const auto& [rows, ns] : chains) heaviest.emplace(ns, rows);
  Table table("><<<<<<");
  table.Add(WithOwnerHeading({"TIME", "FOLLOWED BY"}));
  for (auto& [ns, rows] : heaviest | std::views::take(kChains)) {
    rows.front().front() = DurationText(ns);
    for (const auto& row : rows) table.Add(row);
  }
  return "\n" + table.Text();
}

}  // namespace

std::string ShowText(std::string_view line) {
  const Json request = Json::parse(line);
  std::vector<std::string> tiers;
  for (const auto& [tier, ns] : request.at("tiers").items())
    tiers.push_back(tier + " " + DurationCell(ns));
  return fmt::format("Request {} took {} from {} ({}, {}, {} events)\nBy tier: {}\n{}\n{}{}\n{}{}",
                     Cell(request.at("id")), DurationCell(request.at("latency_ns")),
                     TimeText(request.at("start_ns")), Cell(request.at("certainty")),
                     request.at("final") ? "final" : "provisional", CountText(request.at("events")),
                     fmt::join(tiers, ", "), Reservations(request) + LinksText(request),
                     Waterfall(request), UnservedCalls(request) + NamingHint(request),
                     Blame(request), Chains(request));
}

std::string RequestRow(std::string_view brief_line) {
  const Json request = Json::parse(brief_line);
  std::string mostly;
  if (!request.at("blame").empty()) {
    const Json& top = request.contains("mostly") ? request.at("mostly") : request.at("blame")[0];
    mostly = fmt::format("{:>4} {} on {}", PercentCell(PartOf(request, top.at("ns"))),
                         Cell(top.at("kind")), Cell(top.at("host")));
  }
  std::string marks;
  if (request.at("origin") != "outside") marks = ", origin " + Cell(request.at("origin"));
  if (request.contains("queue")) {
    marks = fmt::format(", job of {}", Cell(request.at("queue")));
    if (const Json& queued = request.at("queued_ns"); !queued.is_null())
      marks += " after " + DurationCell(queued);
  }
  if (!request.at("doubts").empty()) {
    marks += fmt::format(", doubtful ({})",
                         Printable(fmt::to_string(fmt::join(
                             request.at("doubts").get<std::vector<std::string>>(), ", "))));
  }
  return fmt::format("{}  {}  {:>9}  {:>4}  {}{}{}\n", Cell(request.at("id")),
                     TimeText(request.at("start_ns")), DurationCell(request.at("latency_ns")),
                     request.at("hop_count").get<size_t>(), mostly, marks,
                     request.at("final") ? "" : ", provisional");
}

}  // namespace stitch
