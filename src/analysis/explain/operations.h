// Which of the things that a tier or peer is asked for a cause's time went to.
#pragma once

#include <optional>

#include "analysis/explain/profile.h"

namespace stitch {

struct Operation {
  std::string_view name;      // An endpoint, a statement's shape or a command.
  std::string_view caller{};  // The tier that asks for most of them, if there is one.
  Nanos range = 0;            // The percentile of its calls' times, or 0 if none ended.
  Nanos baseline = 0;
  bool stands_out = false;  // Other things are asked for there, and were spared.
  int more = 0;  // So many others are about as much slower, and have the rest of the time.
};

// The one that has the greatest part of the new time of the owner's kind in its tier, or at its
// untraced peer. Nothing if many others are about as much slower. The periods must have all
// traffic, since what holds a request up may be of any.
std::optional<Operation> SlowerOperation(const Owner& owner, const Period& range,
                                         const Period& baseline, double percentile);

// The one that has nearly all the new calls from the owner's tier to that in its label.
std::optional<Operation> MultipliedOperation(const Owner& owner, const Period& range,
                                             const Period& baseline);

}  // namespace stitch
