#include "query/answers/incident_record.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "query/answers/words.h"

namespace stitch {
namespace {

using Json = nlohmann::json;
using Strand = IncidentRecord::Strand;
using Match = IncidentRecord::Match;

constexpr size_t kRecordLines = 3;

Json ToJson(const std::vector<Strand>& strands) {
  Json list = Json::array();
  for (const Strand& each : strands)
    list.push_back({each.part, each.time.begin, each.time.end, each.vague});
  return list;
}

std::vector<Strand> StrandsOf(const Json& list) {
  std::vector<Strand> strands;
  for (const Json& each : list)
    strands.push_back({each.at(0), {each.at(1), each.at(2)}, each.at(3)});
  return strands;
}

IncidentRecord FromLines(std::span<const std::string> lines) {
  IncidentRecord record{.row = lines[0] + '\n', .why = lines[1] == "null" ? "" : lines[1] + '\n'};
  const Json row = Json::parse(lines[0]);
  record.id = ListedIncident::Parse(row.at("incident"));
  record.stop = row.value("state", "") == "stopped";
  if (lines.size() < kRecordLines) {
    record.ended = true;
    record.strands = {
        {record.id.part, {WindowOf(row.at("began_ns")), WindowOf(row.at("ended_ns"))}}};
    return record;
  }
  const Json identity = Json::parse(lines[2]);
  record.strands = StrandsOf(identity.at("strands"));
  record.aliases = StrandsOf(identity.at("aliases"));
  record.ended = identity.at("ended");
  record.lost = identity.at("lost");
  return record;
}

std::vector<std::string> LinesOf(std::string_view text) {
  return absl::StrSplit(std::string(text), '\n', absl::SkipEmpty());
}

Window SlackOf(const Strand& one, const Strand& other) {
  return Policy::kLongestLull + std::max(one.vague, other.vague);
}

// The two are one stretch of time, or the second is a piece of the first.
bool HasTimeOf(const Strand& told, const Strand& other) {
  const Window slack = SlackOf(told, other);
  const Window earlier = told.time.begin - other.time.begin;
  const Window later = other.time.end - told.time.end;
  if (!Meet(Around(told.time, 1), other.time)) return false;
  if (std::abs(earlier) <= slack) return later <= std::max(slack, Policy::kLookBack);
  return later <= slack && (earlier < 0 || later >= -slack);
}

bool HaveOneTraffic(const IncidentRecord& one, const IncidentRecord& other) {
  return one.id.HasTrafficOf(other.id) && one.stop == other.stop;
}

void KeepBetter(std::optional<Match>& best, Match match) {
  best = std::min(best.value_or(match), match);
}

}  // namespace

IncidentRecord IncidentRecord::Parse(std::string_view text) {
  const std::vector<std::string> lines = LinesOf(text);
  if (lines.size() < 2) throw Error("a stored incident is damaged");
  return FromLines(lines);
}

std::string IncidentRecord::Text() const {
  const Json identity = {
      {"strands", ToJson(strands)}, {"aliases", ToJson(aliases)}, {"ended", ended}, {"lost", lost}};
  return row + (why.empty() ? "null\n" : why) + identity.dump() + '\n';
}

WindowRange IncidentRecord::time() const {
  WindowRange all = strands[0].time;
  for (const Strand& each : strands)
    all = {std::min(all.begin, each.time.begin), std::max(all.end, each.time.end)};
  return all;
}

const Strand& IncidentRecord::named() const {
  const auto own = std::ranges::find(strands, id.part, &Strand::part);
  return own == strands.end() ? strands[0] : *own;
}

ListedIncident IncidentRecord::latest_id() const {
  ListedIncident latest = id;
  std::tie(latest.began, latest.part) = std::pair(named().time.begin, named().part);
  return latest;
}

std::optional<Match> IncidentRecord::MatchOf(const ListedIncident& asked) const {
  if (asked == id) return Match();
  if (!id.HasTrafficOf(asked)) return std::nullopt;
  const WindowRange start = {asked.began,
                             std::max(asked.ended, asked.began + Policy::kLongestLull)};
  std::optional<Match> best;
  for (const auto* some : {&strands, &aliases}) {
    for (const Strand& each : *some) {
      const Window apart = std::abs(each.time.begin - asked.began);
      // An id of 0.5.0 has both ends, and no culprit.
      const bool has_its_ends =
          std::max(apart, std::abs(each.time.end - asked.ended)) <= Policy::kLongestLull;
      if ((each.part == asked.part || has_its_ends) &&
          Meet({each.time.begin - each.vague, each.time.end}, start))
        KeepBetter(best, {some == &aliases || each.part != asked.part, apart, true});
    }
  }
  return best;
}

std::optional<Match> IncidentRecord::MatchOf(const IncidentRecord& later) const {
  std::optional<Match> best;
  const auto compare = [&](const auto& own, const auto& others, bool by_alias) {
    for (const Strand& one : own) {
      for (const Strand& other : others) {
        if (one.part == other.part && Meet(one.time, other.time))
          KeepBetter(best, {by_alias, std::abs(one.time.begin - other.time.begin),
                            other.part != later.id.part});
      }
    }
  };
  if (!HaveOneTraffic(*this, later)) return best;
  compare(std::span(&named(), 1), later.strands, false);
  compare(std::span(&named(), 1), later.aliases, true);
  compare(aliases, later.strands, true);
  return best;
}

bool IncidentRecord::Tells(const IncidentRecord& other, const Strand& strand) const {
  const auto is_it = [&](const Strand& own) {
    return own.part == strand.part && HasTimeOf(own, strand);
  };
  const auto is_its_alias = [&](const Strand& own) {
    return HasTimeOf(own, strand) && std::ranges::any_of(other.aliases, [&](const Strand& alias) {
             return alias.part == own.part && HasTimeOf(alias, strand);
           });
  };
  return HaveOneTraffic(*this, other) &&
         (std::ranges::any_of(strands, is_it) || std::ranges::any_of(aliases, is_it) ||
          std::ranges::any_of(strands, is_its_alias));
}

bool IncidentRecord::Tells(const IncidentRecord& other) const {
  return std::ranges::all_of(other.strands, [&](const Strand& each) { return Tells(other, each); });
}

void IncidentRecord::Rename(const ListedIncident& name) {
  for (std::string* words : {&row, &why}) absl::StrReplaceAll({{id.Text(), name.Text()}}, words);
  id = name;
}

void IncidentRecord::AnswerTo(const IncidentRecord& earlier) {
  // Failures that were told with it may since have become an incident of their own.
  std::vector<Strand> former = earlier.aliases;
  former.insert(former.begin(), earlier.named());
  for (const Strand& each : former) {
    const auto has_it = [&](const Strand& own) {
      return own.part == each.part && own.time.begin <= each.time.begin + Policy::kLull;
    };
    if (aliases.size() < kMostAliases && std::ranges::none_of(strands, has_it) &&
        std::ranges::none_of(aliases, has_it))
      aliases.push_back(each);
  }
}

void IncidentRecord::EndWhereLastSeen() {
  for (std::string* words : {&row, &why}) {
    if (words->empty()) continue;
    auto json = nlohmann::ordered_json::parse(*words);
    if (!json.at("ended_ns").is_null()) continue;
    json["ended_ns"] = StartOf(time().end);
    json["verdict"] = fmt::format("{}; it was last seen at {}, and its end is not known",
                                  json.value("verdict", ""), TimeText(StartOf(time().end)));
    *words = json.dump() + '\n';
  }
}

IncidentSearch IncidentSearch::Parse(const Page& page) {
  const std::vector<std::string> lines = LinesOf(page.lines);
  const Json head = Json::parse(lines.at(0));
  IncidentSearch search{.note = page.note,
                        .too_many = head.at("too_many"),
                        .unreadable = {head.at("unreadable").at(0), head.at("unreadable").at(1)},
                        .empty_until = head.at("empty_until")};
  for (size_t at = 1; at + kRecordLines <= lines.size(); at += kRecordLines)
    search.records.push_back(FromLines(std::span(lines).subspan(at, kRecordLines)));
  return search;
}

Page IncidentSearch::ToPage() const {
  const Json head = {{"too_many", too_many},
                     {"unreadable", {unreadable.begin, unreadable.end}},
                     {"empty_until", empty_until}};
  Page page{.lines = head.dump() + '\n', .note = note};
  for (const IncidentRecord& record : records) page.lines += record.Text();
  return page;
}

Page IncidentSearch::Rows() const {
  std::multimap<Window, std::string_view> rows;
  for (const IncidentRecord& record : records) rows.emplace(record.time().begin, record.row);
  Page page{.note = note};
  for (const auto& [began, row] : rows) page.lines += row;
  return page;
}

}  // namespace stitch
