// The memory allocator.
#pragma once

#include <cstddef>

namespace stitch {

// Bounds what all threads together keep for themselves of what they free.
void LimitThreadCaches(size_t bytes);

// Gives what this thread keeps of that to all.
void EmptyThreadCache();

// Gives the pages that hold nothing back to the kernel.
void ReturnFreeMemory();

// Whether that happens as they are freed, which costs a fault each time that one is used again.
void ReturnMemoryAtOnce(bool on);

size_t AllocatedBytes();
size_t ResidentBytes();  // Of the whole process.

}  // namespace stitch
