#pragma once

#include <fmt/core.h>

#include <string_view>
#include <utility>

namespace stitch {

// Writes one line to stderr, after the time of day. Safe from any thread.
void LogLine(std::string_view line);

template <typename... Args>
void Log(fmt::format_string<Args...> format, Args&&... args) {
  LogLine(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace stitch
