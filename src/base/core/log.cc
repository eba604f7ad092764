#include "base/core/log.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <cstdio>

namespace stitch {
namespace {

thread_local std::function<void(std::string_view)> redirection;

}  // namespace

void RedirectLog(std::function<void(std::string_view)> sink) { redirection = std::move(sink); }

void LogLine(std::string_view line) {
  if (redirection) return redirection(line);
  const std::string text = fmt::format(
      "{} {}\n", absl::FormatTime("%H:%M:%E3S", absl::Now(), absl::UTCTimeZone()), line);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace stitch
