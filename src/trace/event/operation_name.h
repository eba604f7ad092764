// What stands for a name that stays on its host: its id, after a statement's verb or the common
// words of a route.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace stitch {

inline std::string WithStatementId(std::string_view verb, uint64_t id) {
  return fmt::format("{} #{:016x}", verb, id);
}

// How to learn what an operation is, from its id and name. Empty if the name says that.
inline std::string HowToName(uint64_t id, std::string_view name) {
  if (id == 0) return "";
  const size_t space = name.find(' ');
  const bool route = name.find(" /") == space && space != name.npos;
  if (!name.empty() &&
      name != WithStatementId(name.substr(0, route ? name.find(' ', space + 1) : space), id))
    return "";
  if (name.empty() || route) return "collectors with --name-routes send its name";
  return fmt::format(
      "`stitch statement {:016x}` on its host shows it, and collectors with --name-statements send "
      "it",
      id);
}

// The id, if an answer's text for an endpoint or a statement lacks its whole name. Else 0.
inline uint64_t IdIfUnnamed(std::string_view text) {
  constexpr size_t kDigits = 16;
  if (text.size() < kDigits) return 0;
  uint64_t id = 0;
  if (std::from_chars(text.end() - kDigits, text.end(), id, 16).ptr != text.end()) return 0;
  return text.size() == kDigits || !HowToName(id, text).empty() ? id : 0;
}

// Of two texts for one id. It is an order, so that any merge of them ends with the same.
inline bool SaysMore(std::string_view text, std::string_view other) {
  if (text == other || IdIfUnnamed(other) == 0) return false;
  return IdIfUnnamed(text) == 0 || std::pair(text.size(), text) > std::pair(other.size(), other);
}

// Whether it is an endpoint's id, alone or after the common words of its route.
inline bool IsUnnamedRoute(std::string_view text) {
  return IdIfUnnamed(text) != 0 && (text.size() == 16 || text.find(" /") != text.npos);
}

}  // namespace stitch
