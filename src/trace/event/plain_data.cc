#include "trace/event/plain_data.h"

#include <algorithm>
#include <array>
#include <cctype>

namespace stitch {
namespace {

constexpr size_t kShortestCard = 13;
constexpr size_t kLeastCardGroup = 4;
constexpr size_t kLongestTime = 19;  // In nanoseconds.
constexpr size_t kNone = std::string_view::npos;

bool IsDigit(char byte) { return byte >= '0' && byte <= '9'; }

// In any script.
bool IsLetter(unsigned char byte) { return byte >= 0x80 || std::isalpha(byte) != 0; }

bool JoinsGroups(char byte) { return byte == '-' || byte == '_' || byte == '.' || byte == ' '; }

bool IsInName(char byte) {
  return IsDigit(byte) || IsLetter(byte) || std::string_view("-_.+%@").find(byte) != kNone;
}

struct Number {
  size_t end = 0;
  size_t digits = 0;
};

// The digits at `at`, with the groups that follow if each has `least_group` or more.
Number NumberAt(std::string_view text, size_t at, size_t least_group) {
  const auto group_at = [&](size_t begin) {
    return std::find_if_not(text.begin() + begin, text.end(), IsDigit) - text.begin() - begin;
  };
  Number number{at + group_at(at), group_at(at)};
  while (number.digits >= least_group && number.end < text.size() &&
         JoinsGroups(text[number.end]) && group_at(number.end + 1) >= least_group) {
    const size_t group = group_at(number.end + 1);
    number = {number.end + 1 + group, number.digits + group};
  }
  return number;
}

std::string WithoutNumbersIf(std::string_view name, size_t least_group, const auto& is_data) {
  std::string shown;
  for (size_t at = 0; at < name.size();) {
    const Number number = IsDigit(name[at]) ? NumberAt(name, at, least_group) : Number{at + 1};
    shown += is_data(at, number) ? "*" : name.substr(at, number.end - at);
    at = number.end;
  }
  return shown;
}

// As in "i-0a4929173065528", which names a machine.
bool IsInHexId(std::string_view name, size_t at) {
  const auto in_word = [](char byte) { return IsDigit(byte) || IsLetter(byte); };
  while (at > 0 && in_word(name[at - 1])) --at;
  const std::string_view word(name.begin() + at,
                              std::find_if_not(name.begin() + at, name.end(), in_word));
  return word.find_first_not_of("0123456789abcdef") == kNone && !std::ranges::all_of(word, IsDigit);
}

// A date, a count of milliseconds and a padded serial number begin as no card does.
std::string WithoutCards(std::string_view name) {
  return WithoutNumbersIf(name, kLeastCardGroup, [&](size_t at, Number number) {
    if (number.digits < kShortestCard) return false;
    const bool time =
        number.digits <= kLongestTime && (name[at] < '2' || name.substr(at, 2) == "20");
    return !time && !IsInHexId(name, at);
  });
}

// What systemd calls the kind of a unit.
std::string_view UnitEnding(std::string_view name) {
  for (const std::string_view ending : {".service", ".scope", ".slice"}) {
    if (name.ends_with(ending)) return ending;
  }
  return "";
}

// Services' instances are named after such files, and no domain ends so.
bool NamesSettings(std::string_view name) {
  return std::ranges::any_of(std::array{".ini", ".conf", ".cfg", ".cnf", ".env", ".json", ".toml",
                                        ".xml", ".yaml", ".yml"},
                             [&](const char* ending) { return name.ends_with(ending); });
}

// "app@orders", "uwsgi@shop.ini" and "lodash@4.17.21" are none.
bool IsAddress(std::string_view name) {
  const size_t sign = std::min(name.find('@', 1), name.find("%40", 1));
  if (sign == kNone || name[sign - 1] == '@') return false;
  if (NamesSettings(name)) name = name.substr(0, name.rfind('.'));
  for (size_t dot = sign + 1; (dot = name.find('.', dot + 1)) != kNone;) {
    if (dot + 2 < name.size() && IsLetter(name[dot + 1]) && IsLetter(name[dot + 2])) return true;
  }
  return false;
}

bool IsNumberOrId(std::string_view name) {
  return name.starts_with("0x") || name.find_first_not_of("0123456789abcdef-+.") == kNone;
}

// The name around `at`. A letter that ends an escape of JSON is no part of it.
std::string_view NameAround(std::string_view text, size_t at) {
  size_t begin = at, end = at;
  while (begin > 0 && IsInName(text[begin - 1])) --begin;
  while (end < text.size() && IsInName(text[end])) ++end;
  const size_t backslashes = begin - (text.substr(0, begin).find_last_not_of('\\') + 1);
  if (backslashes % 2 == 1) begin = std::min(end, begin + (text[begin] == 'u' ? 5 : 1));
  while (end > std::max(begin, at + 1) && text[end - 1] == '.') --end;
  return text.substr(begin, end - begin);
}

}  // namespace

std::string WithoutPlainData(std::string text) {
  std::string shown;
  size_t copied = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    if (IsDigit(text[at])) {
      const Number number = NumberAt(text, at, kLeastCardGroup);
      if (number.digits < kShortestCard) {
        at = number.end - 1;
        continue;
      }
    } else if (text[at] != '@' && text[at] != '%') {
      continue;
    }
    const std::string_view name = NameAround(text, at);
    const size_t begin = name.data() - text.data();
    at = std::max(at + 1, begin + name.size()) - 1;
    if (IsNumberOrId(name)) continue;
    const std::string_view ending = UnitEnding(name);
    const std::string masked = IsAddress(name.substr(0, name.size() - ending.size()))
                                   ? '*' + std::string(ending)
                                   : WithoutCards(name);
    if (masked == name) continue;
    shown.append(text, copied, begin - copied).append(masked);
    copied = begin + name.size();
  }
  if (copied == 0) return text;
  return shown.append(text, copied);
}

std::string NameWithoutPlainData(std::string name) {
  return WithoutCards(WithoutPlainData(std::move(name)));
}

std::string WithoutNumbers(std::string_view name, size_t least) {
  return WithoutNumbersIf(name, 1, [&](size_t, Number number) { return number.digits >= least; });
}

}  // namespace stitch
