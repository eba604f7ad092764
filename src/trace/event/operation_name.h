// What stands for a statement whose shape stays on its host: its verb and id.
#pragma once

#include <fmt/format.h>

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace stitch {

inline std::string WithStatementId(std::string_view verb, uint64_t id) {
  return fmt::format("{} #{:016x}", verb, id);
}

// How to learn what an operation is, from its id and name. Empty if the name says that.
inline std::string HowToName(uint64_t id, std::string_view name) {
  if (id == 0) return "";
  if (name.empty()) return "collectors with --name-routes send its name";
  if (name != WithStatementId(name.substr(0, name.find(' ')), id)) return "";
  return fmt::format(
      "`stitch statement {:016x}` on its host shows it, and collectors with --name-statements send "
      "it",
      id);
}

// The id, if that is all that an answer's text for an endpoint or a statement has. Else 0.
inline uint64_t IdIfUnnamed(std::string_view text) {
  constexpr size_t kDigits = 16;
  if (text.size() < kDigits) return 0;
  uint64_t id = 0;
  if (std::from_chars(text.end() - kDigits, text.end(), id, 16).ptr != text.end()) return 0;
  return text.size() == kDigits || !HowToName(id, text).empty() ? id : 0;
}

}  // namespace stitch
