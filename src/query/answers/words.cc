#include "query/answers/words.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>

#include "base/core/error.h"
#include "base/core/number.h"
#include "trace/event/syscall.h"

namespace stitch {
namespace {

constexpr std::array<std::pair<const char*, int>, 6> kUnits = {
    {{"us", 1000}, {"ms", 1000}, {"s", 1000}, {"min", 60}, {"h", 60}, {"d", 24}}};

// The length of the character that `text` begins with, or 0 if it is malformed or a control.
size_t PrintableLength(std::string_view text) {
  const auto first = static_cast<uint8_t>(text[0]);
  if (first < 0x80) return first >= ' ' && first != 0x7f ? 1 : 0;
  const size_t length = std::countl_one(first);
  if (length < 2 || length > 4 || length > text.size()) return 0;
  uint32_t code = first & (0x7f >> length);
  for (const char next : text.substr(1, length - 1)) {
    if ((next & 0xc0) != 0x80) return 0;
    code = code << 6 | (next & 0x3f);
  }
  const uint32_t least = length == 2 ? 0xa0 : length == 3 ? 0x800 : 0x10000;
  const bool surrogate = code >= 0xd800 && code < 0xe000;
  const bool reorders = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  return code < least || code > 0x10ffff || surrogate || reorders ? 0 : length;
}

}  // namespace

std::string Printable(std::string_view name) {
  std::string text;
  while (!name.empty()) {
    const size_t length = PrintableLength(name);
    if (length == 1) {
      text += name[0];
    } else if (length > 1) {
      text += name.substr(0, length);
    } else {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(name[0]));
    }
    name.remove_prefix(std::max<size_t>(length, 1));
  }
  return text;
}

std::string FromPrintable(std::string_view text) {
  std::string name;
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t byte = 0;
    const std::string_view escape = text.substr(at, 4);
    if (escape.size() == 4 && escape.starts_with("\\x") &&
        std::from_chars(escape.begin() + 2, escape.end(), byte, 16).ptr == escape.end()) {
      name += static_cast<char>(byte);
      at += 3;
    } else {
      name += text[at];
    }
  }
  return Printable(name) == text ? name : std::string(text);
}

std::string Unescape(std::string_view text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    auto byte = static_cast<uint8_t>(text[i]);
    if (byte == '%') {
      const std::string_view digits = text.substr(i + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        throw UsageError("%{} is a bad escape", Printable(digits));
      }
      i += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

std::string DurationText(Nanos duration) {
  auto value = static_cast<double>(duration);
  const char* unit = "ns";
  for (const auto& [larger, factor] : kUnits) {
    if (std::abs(value) < 999.5) break;
    value /= factor;
    unit = larger;
  }
  return fmt::format("{:.{}g} {}", value, std::abs(value) < 999.5 ? 3 : 6, unit);
}

std::string TimeText(Nanos time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(time), absl::UTCTimeZone());
}

std::string RangeText(WindowRange range) {
  return TimeText(StartOf(range.begin)) + ".." + TimeText(StartOf(range.end));
}

std::string CountText(uint64_t count) { return fmt::format("{}", fmt::group_digits(count)); }

std::string AgeText(Nanos age) {
  const Nanos seconds = age / kSecond;
  if (seconds < 120) return fmt::format("{} s", seconds);
  if (seconds < 7200) return fmt::format("{} min", seconds / 60);
  return seconds < 172'800 ? fmt::format("{} h", seconds / 3600)
                           : fmt::format("{} days", seconds / 86'400);
}

bool IsEndpointId(std::string_view endpoint) {
  uint64_t id = 0;
  return endpoint.size() == 16 && ParseNumber(endpoint, id, 16);
}

std::string EndpointText(std::string_view endpoint) {
  return fmt::format("{}{}", IsEndpointId(endpoint) ? "endpoint " : "", endpoint);
}

std::string SyscallName(uint16_t number) {
#define STITCH_NAME(name, number) {number, #name},
  static const std::map<uint16_t, std::string_view> names = {STITCH_SYSCALLS(STITCH_NAME)};
#undef STITCH_NAME
  if (number == Segment::kNoSyscall) return "";
  if (number >= sys::kOfArm64) return fmt::format("syscall {} of arm64", number - sys::kOfArm64);
  const auto at = names.find(number);
  return at == names.end() ? fmt::format("syscall {}", number) : std::string(at->second);
}

std::string TraceText(const TraceId& trace) { return fmt::format("{:02x}", fmt::join(trace, "")); }

std::optional<TraceId> ParseTrace(std::string_view text) {
  TraceId trace;
  if (text.size() != 2 * trace.size()) return std::nullopt;
  for (size_t i = 0; i < trace.size(); ++i) {
    if (!ParseNumber(text.substr(2 * i, 2), trace[i], 16)) return std::nullopt;
  }
  return trace;
}

std::string IdText(RequestId id) { return fmt::format("{:08x}{:016x}", id.window, id.hash); }

std::optional<RequestId> ParseId(std::string_view text) {
  uint64_t window = 0;
  uint64_t hash = 0;
  if (text.size() < 24 || text.size() > 25 ||
      !ParseNumber(text.substr(0, text.size() - 16), window, 16) ||
      !ParseNumber(text.substr(text.size() - 16), hash, 16)) {
    return std::nullopt;
  }
  return RequestId{static_cast<Window>(window), hash};
}

}  // namespace stitch
