#pragma once

#include <string>

#include "trace/collector/process_memory.h"

namespace stitch {

// As UTF-8, from `length` characters of `width` bytes each. Empty if it is too long for a name.
std::string WideText(const ProcessMemory& memory, uint64_t address, uint64_t length, size_t width);
// The same from bytes. Empty also if they are not UTF-8.
std::string Utf8Text(const ProcessMemory& memory, uint64_t address, uint64_t length);

}  // namespace stitch
