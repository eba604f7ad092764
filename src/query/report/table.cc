#include "query/report/table.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/answers/words.h"

namespace stitch {
namespace {

size_t Width(const std::string& text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

std::string ThreadCell(const Json& who) {
  if (who.at("tid").is_null()) return Cell(who.at("thread"));
  return fmt::format("{}[{}]", who.at("thread").is_null() ? "" : Cell(who.at("thread")),
                     who.at("tid").dump());
}

std::string DetailCell(const Json& row) {
  std::vector<std::string> words;
  if (!row.at("lock").is_null()) words.push_back(row.at("lock"));
  if (row.contains("lock_name")) words.push_back(row.at("lock_name"));
  if (row.contains("peer"))
    words.push_back((row.at("kind") == "network" ? "from " : "to ") + Cell(row.at("peer")));
  if (row.contains("syscall")) words.push_back("in " + Cell(row.at("syscall")));
  if (const Json& holder = row.at("holder"); !holder.is_null()) {
    const std::string who = ThreadCell(holder);
    words.push_back((row.at("kind") == "lock" ? "held by " : "behind ") +
                    (who == "-" ? "others" : who));
    if (holder.at("doing") != "unknown") {
      words.push_back(
          fmt::format("({}{})", Cell(holder.at("doing")),
                      holder.contains("syscall") ? ": " + Cell(holder.at("syscall")) : ""));
    }
  }
  if (row.contains("inferred"))
    words.push_back(fmt::format("[{} inferred]", Cell(row.at("inferred"))));
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace

std::string Table::Text() const {
  std::vector<size_t> widths(alignment_.size());
  for (const auto& row : rows_) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], Width(row[i]));
  }
  std::string text;
  for (const auto& row : rows_) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) {
      const std::string padding(widths[i] - Width(row[i]), ' ');
      line += (alignment_[i] == '>' ? padding + row[i] : row[i] + padding) + "  ";
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

std::string Cell(const Json& text) { return text.is_null() ? "-" : text.get<std::string>(); }

std::string DurationCell(const Json& nanoseconds) {
  return nanoseconds.is_null() ? "-" : DurationText(nanoseconds);
}

std::string PercentCell(double part) { return fmt::format("{:.0f}%", 100 * part); }

std::string NameList(const Json& names) {
  constexpr size_t kShown = 5;
  std::string text;
  for (size_t i = 0; i < std::min(names.size(), kShown); ++i)
    text += (i > 0 ? ", " : "") + Cell(names[i]);
  return names.size() > kShown ? fmt::format("{} and {} more", text, names.size() - kShown) : text;
}

std::vector<std::string> WithOwnerHeading(std::vector<std::string> cells) {
  cells.insert(cells.end(), {"KIND", "TIER", "HOST", "THREAD", "DETAIL"});
  return cells;
}

std::vector<std::string> WithOwner(std::vector<std::string> cells, const Json& row,
                                   const std::string& indent) {
  cells.insert(cells.end(), {indent + Cell(row.at("kind")), Cell(row.at("tier")),
                             Cell(row.at("host")), ThreadCell(row), DetailCell(row)});
  return cells;
}

}  // namespace stitch
