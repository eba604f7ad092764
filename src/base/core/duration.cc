#include "base/core/duration.h"

#include <absl/time/time.h>

#include <limits>

namespace stitch {

std::optional<Nanos> ParseDuration(std::string text) {
  // Abseil has no unit of days.
  const bool days = text.ends_with('d') && text.find_first_of("hms") == std::string::npos;
  if (days) text.back() = 'h';
  absl::Duration duration;
  if (!absl::ParseDuration(text, &duration)) return std::nullopt;
  if (days) duration *= 24;
  if (duration < absl::ZeroDuration() ||
      duration > absl::Nanoseconds(std::numeric_limits<Nanos>::max())) {
    return std::nullopt;
  }
  return absl::ToInt64Nanoseconds(duration);
}

}  // namespace stitch
