#pragma once

#include <chrono>
#include <cstdint>

namespace stitch {

// A duration, or an instant on the clock that its name gives, in nanoseconds.
using Nanos = int64_t;

inline constexpr Nanos kMicrosecond = 1'000;
inline constexpr Nanos kMillisecond = 1'000'000;
inline constexpr Nanos kSecond = 1'000'000'000;

inline Nanos WallClock() { return std::chrono::system_clock::now().time_since_epoch().count(); }
inline Nanos SteadyClock() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

}  // namespace stitch
