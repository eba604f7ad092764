#pragma once

#include <optional>
#include <string>

#include "base/core/time.h"

namespace stitch {

// Reads "50ms", "1.5s", "1h30m" or "2d". Refuses one that is negative, or too long for Nanos.
std::optional<Nanos> ParseDuration(std::string text);

}  // namespace stitch
