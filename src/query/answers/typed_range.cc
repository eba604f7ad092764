#include "query/answers/typed_range.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <ctime>
#include <optional>
#include <regex>

#include "base/core/duration.h"
#include "base/core/error.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr Nanos kLatest = 9'000'000'000 * kSecond;
// 0800 and 20270106 are smaller, and nobody means them as seconds since 1970, unless the
// clock is a simulated one that starts there.
constexpr absl::Duration kLeastUnixTime = absl::Seconds(100'000'000);
constexpr size_t kDigitsOfUnixMilliseconds = 13;
constexpr size_t kLongestTime = 64;
constexpr absl::Duration kDay = absl::Hours(24);

// A date, a time of day or both, in the pieces of RFC 3339. What was not typed is empty.
struct Civil {
  std::string date;
  std::string clock;
  std::string offset;

  std::optional<absl::Time> On(const std::string& day) const {
    absl::Time time;
    const std::string text = fmt::format("{}T{}{}", day, clock.empty() ? "00:00:00" : clock,
                                         offset.empty() ? "Z" : offset);
    if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return std::nullopt;
    return time;
  }
};

std::optional<Civil> SplitCivil(const std::string& text) {
  static const std::regex pattern(
      R"((\d{4}-\d\d-\d\d)?(?:(?:^|[T ]+)(\d?\d:\d\d)(:\d\d(?:\.\d+)?)?)? *(Z|UTC|[+-]\d\d(?::?\d\d)?)?)",
      std::regex::icase);
  std::smatch parts;
  if (text.size() > kLongestTime || !std::regex_match(text, parts, pattern) ||
      (!parts[1].matched && !parts[2].matched)) {
    return std::nullopt;
  }
  Civil civil{parts[1], "", absl::AsciiStrToUpper(parts[4].str())};
  if (civil.offset == "UTC") civil.offset = "Z";
  if (parts[2].matched) {
    civil.clock =
        fmt::format("{:0>5}{}", parts[2].str(), parts[3].matched ? parts[3].str() : ":00");
  }
  return civil;
}

// Through durations, since a double cannot hold Unix seconds to the nanosecond.
std::optional<absl::Time> UnixTime(const std::string& digits, absl::Time latest) {
  const bool milliseconds =
      digits.size() == kDigitsOfUnixMilliseconds && digits.find('.') == std::string::npos;
  absl::Duration since;
  if (!absl::ParseDuration(digits + (milliseconds ? "ms" : "s"), &since) ||
      (since != absl::ZeroDuration() && since < kLeastUnixTime &&
       latest > absl::UnixEpoch() + kLeastUnixTime)) {
    return std::nullopt;
  }
  return absl::UnixEpoch() + since;
}

// A time of day alone is the last such time up to `latest`.
std::optional<absl::Time> ParseInstant(std::string text, Nanos now, absl::Time latest) {
  if (const std::optional<Civil> civil = SplitCivil(text)) {
    if (!civil->date.empty()) return civil->On(civil->date);
    const std::optional<absl::Time> first = civil->On("1970-01-01");
    if (!first) return std::nullopt;
    return *first + absl::Floor(latest - *first, kDay);
  }
  if (text.find_first_not_of("0123456789.") == std::string::npos) return UnixTime(text, latest);
  std::erase(text, ' ');
  if (text == "now") return absl::FromUnixNanos(now);
  const size_t sign = text.starts_with("now-") ? 4 : text.starts_with('-') ? 1 : 0;
  const std::optional<Nanos> ago = ParseDuration(text.substr(sign));
  if (!ago || text.starts_with('+')) return std::nullopt;
  return absl::FromUnixNanos(now) - absl::Nanoseconds(*ago);
}

Nanos ParseTime(const std::string& name, const std::string& text, Nanos now, absl::Time latest) {
  const std::optional<absl::Time> time = ParseInstant(text, now, latest);
  if (!time || *time > absl::FromUnixNanos(kLatest)) {
    throw UsageError(
        "{}: \"{}\" is not a time; use one like 08:00, 2027-01-05 08:00, now, -5m, RFC 3339 or "
        "Unix seconds, and for a range two of them, as in 08:00..08:05",
        name, Printable(text));
  }
  return absl::ToUnixNanos(std::max(*time, absl::UnixEpoch()));
}

std::string Trimmed(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// 06:05-06:06 is a range. What follows the dash is a zone only where it is written like one, and is
// not also a time shortly after.
std::optional<std::pair<std::string, std::string>> SplitAtDash(const std::string& text) {
  static const std::regex pattern(
      R"((.*\d:\d\d(?:\.\d+)?)( *(?:-|–|—|to) *)((?:[\d-]{10}[T ]+)?\d?\d:\d\d.*))");
  static const std::regex zone(R"((0\d|1[0-2]):[03]0)");
  std::smatch parts;
  if (text.size() > 2 * kLongestTime || !std::regex_match(text, parts, pattern))
    return std::nullopt;
  const std::optional<Civil> from = SplitCivil(parts[1]);
  const std::optional<Civil> to = SplitCivil(parts[3]);
  if (!from || !to) return std::nullopt;
  if (parts[2].str().ends_with('-') && std::regex_match(parts[3].str(), zone)) {
    const auto begin = from->On("1970-01-01");
    const bool soon = begin && (*to->On("1970-01-02") - *begin) % kDay < kDay / 4;
    const bool rfc3339 = !from->date.empty() && std::ranges::count(parts[1].str(), ':') > 1;
    if (rfc3339 || parts[2] != "-" || !soon) return std::nullopt;
  }
  return std::pair(parts[1].str() + (from->offset.empty() ? to->offset : ""), parts[3].str());
}

// A lone time stands for the range from then until now.
std::pair<std::string, std::string> SplitEnds(const std::string& text) {
  const size_t dots = text.find("..");
  if (dots == std::string::npos)
    return SplitAtDash(Trimmed(text)).value_or(std::pair(Trimmed(text), "now"));
  return {Trimmed(text.substr(0, dots)), Trimmed(text.substr(dots + 2))};
}

// 08:05..08:00 is a slip, and not a range of nearly a day.
bool IsBackward(const std::string& from, const std::string& to, Nanos length) {
  const std::optional<Civil> begin = SplitCivil(from);
  const std::optional<Civil> end = SplitCivil(to);
  return begin && end && end->date.empty() && end->clock < begin->clock &&
         absl::Nanoseconds(length) > kDay / 2;
}

// The C library, unlike Abseil, knows every form of TZ.
absl::Time FromLocal(absl::CivilSecond civil) {
  tm fields = absl::ToTM(absl::FromCivil(civil, absl::UTCTimeZone()), absl::UTCTimeZone());
  fields.tm_isdst = -1;
  return absl::FromTimeT(mktime(&fields));
}

absl::TimeZone LocalOffsetAt(absl::Time time) {
  const time_t seconds = absl::ToTimeT(time);
  tm fields{};
  tzset();
  localtime_r(&seconds, &fields);
  return absl::FixedTimeZone(static_cast<int>(fields.tm_gmtoff));
}

// When a local time is. One with no date is the last such up to `latest`.
std::optional<absl::Time> LocalTime(const Civil& civil, const std::function<absl::Time()>& latest) {
  const auto as_utc = civil.On(civil.date.empty() ? "1970-01-01" : civil.date);
  if (!as_utc) return std::nullopt;
  if (!civil.date.empty()) return FromLocal(absl::ToCivilSecond(*as_utc, absl::UTCTimeZone()));
  const absl::Time limit = latest();
  const absl::CivilDay day = absl::ToCivilDay(limit, LocalOffsetAt(limit));
  const auto on = [&](absl::CivilSecond midnight) {
    return FromLocal(midnight + absl::ToUnixSeconds(*as_utc));
  };
  return on(day) <= limit ? on(day) : on(day - 1);
}

}  // namespace

WindowRange ParseRange(const std::string& name, const std::string& text, Nanos now,
                       WindowRange all) {
  if (Trimmed(text).empty()) throw UsageError("{}: give a range such as 5m or 08:00..08:05", name);
  const auto [from, to] = SplitEnds(text);
  // Recordings may be days old, and a time of day then means one of theirs.
  const absl::Time newest =
      absl::FromUnixNanos(all.begin < all.end ? std::min(now, StartOf(all.end)) : now);
  const Nanos begin = from.empty() ? StartOf(all.begin) : ParseTime(name, from, now, newest);
  // After a date or a time of day, the end is the next such time: 23:50..00:10 crosses midnight.
  const absl::Time day_later = absl::FromUnixNanos(begin) + kDay - absl::Nanoseconds(1);
  const absl::Time latest_end = from.empty()       ? newest
                                : SplitCivil(from) ? day_later
                                                   : std::max(newest, day_later);
  const Nanos end = to.empty() ? StartOf(all.end) : ParseTime(name, to, now, latest_end);
  if (!from.empty() && !to.empty() && (end <= begin || IsBackward(from, to, end - begin))) {
    throw UsageError("{}: \"{}\" does not end after it begins", name, Printable(text));
  }
  return {WindowOf(begin), WindowOf(std::max(begin, end) + kWindowLength - 1)};
}

std::string InLocalZone(const std::string& text, const std::function<Nanos()>& newest) {
  std::optional<absl::Time> begin;
  const auto latest = [&] {
    return begin ? *begin + kDay - absl::Seconds(1) : absl::FromUnixNanos(newest());
  };
  // With the offset of that day, which may be on the other side of a change of the clocks.
  const auto with_offset = [&](const std::string& end) {
    const std::optional<Civil> civil = SplitCivil(end);
    begin = civil && civil->offset.empty() ? LocalTime(*civil, latest) : std::nullopt;
    if (!begin) return end;
    const absl::TimeZone zone = LocalOffsetAt(*begin);
    // A day with a change of the clocks has not 24 hours, so an offset alone may miss the day.
    if (civil->date.empty() && zone != LocalOffsetAt(*begin + kDay))
      return absl::FormatTime("%F ", *begin, zone) + end + absl::FormatTime(" %Ez", *begin, zone);
    if (zone.At(*begin).offset == 0) return end;
    return end + absl::FormatTime(" %Ez", *begin, LocalOffsetAt(*begin));
  };
  const auto [from, to] = SplitEnds(text);
  const std::string local_from = with_offset(from);
  const std::string local_to = with_offset(to);
  return local_from == from && local_to == to ? text : local_from + ".." + local_to;
}

std::string UnixRange(Nanos from, Nanos to) {
  return fmt::format("{:.1f}..{:.1f}", 1.0 * from / kSecond, 1.0 * to / kSecond);
}

}  // namespace stitch
