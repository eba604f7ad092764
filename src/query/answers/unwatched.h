// The time between two streams of one host. A cluster and `--input` tell it by this one rule.
#pragma once

#include <optional>
#include <span>

#include "trace/event/window.h"

namespace stitch {

struct Watched {
  Window first = 0;
  std::optional<Window> last;  // Nothing if it goes on.
};

// For a stream that was closed in window `last`, and its host's other streams. Nothing if none of
// those goes further, and an empty range if one has begun by then. The first and the last window
// are watched only in part.
inline std::optional<WindowRange> UnwatchedAfter(Window last, std::span<const Watched> others) {
  std::optional<Window> back;
  for (const Watched& other : others) {
    if (other.last.value_or(INT64_MAX) > last)
      back = std::min(back.value_or(INT64_MAX), other.first);
  }
  if (!back) return std::nullopt;
  return WindowRange{last, *back > last ? *back + 1 : last};
}

}  // namespace stitch
