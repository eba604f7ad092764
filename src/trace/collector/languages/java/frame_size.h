#pragma once

#include "base/core/machine.h"
#include "trace/collector/languages/java/code_blob.h"
#include "trace/collector/process_memory.h"

namespace stitch {

// What a call itself puts on the stack.
inline constexpr int32_t kBareFrame = kArm64 ? 0 : 8;

// How large the frame is before the instruction at `address`. It is less than the blob's while
// the frame is being built or taken down.
int32_t FrameBytesAt(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address);

}  // namespace stitch
