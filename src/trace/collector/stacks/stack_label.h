#pragma once

#include <span>
#include <string>

#include "trace/collector/stacks/unwinder.h"

namespace stitch {

// The label of an ObjectKind::kStack. Of a run of frames that are not the application's it keeps
// only the two ends, so that few stacks differ.
std::string StackLabel(std::span<const StackFrame> frames, bool asleep = false);

// The reason of the innermost frame that has one.
Reason ReasonOf(std::span<const StackFrame> frames);

}  // namespace stitch
