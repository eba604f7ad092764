#include "base/log.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <cstdio>

namespace stitch {

void LogLine(std::string_view line) {
  const std::string text = fmt::format(
      "{} {}\n", absl::FormatTime("%H:%M:%E3S", absl::Now(), absl::UTCTimeZone()), line);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace stitch
