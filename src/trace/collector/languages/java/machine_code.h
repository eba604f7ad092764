// What a compiled method's instructions tell, where its tables are silent.
#pragma once

#include "trace/collector/languages/java/code_cache.h"

namespace stitch {

// Whether the mark at `poll` is a loop's safepoint, and the code goes from there to `address` and
// back without passing another mark.
bool LoopsThroughPoll(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address,
                      uint64_t poll);

// How large the frame is before the instruction at `address`. It is less than the blob's while
// the frame is being built or taken down.
int32_t FrameBytesAt(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address);

}  // namespace stitch
