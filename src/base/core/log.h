#pragma once

#include <fmt/core.h>

#include <functional>
#include <string_view>
#include <utility>

namespace stitch {

// Writes one line to stderr, after the time of day. Safe from any thread.
void LogLine(std::string_view line);

// Gives this thread's lines to `sink` instead, or with null to stderr again. For simulations.
void RedirectLog(std::function<void(std::string_view line)> sink);

template <typename... Args>
void Log(fmt::format_string<Args...> format, Args&&... args) {
  LogLine(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace stitch
