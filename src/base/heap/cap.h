// Holds a process's memory under a limit, whatever it allocates.
//
// Budgets keep a stitcher well below its limit by spilling and waiting, but no budget can divide
// one huge window or one huge slicer. So the heap's pages are counted as the allocator takes them
// from the kernel, and those beyond the limit are mapped from a file. The kernel can write these
// out, so a container of that size slows the process down where it would have killed it.
// Those that are in use count as resident, so the threads that use them also unmap them in time.
// That holds for all threads that start after the call.
#pragma once

#include <cstdint>
#include <filesystem>

namespace stitch {

// Call it once, early. The file is in `folder` and has no name. Throws Error.
void CapMemory(uint64_t limit, const std::filesystem::path& folder);

// One helper process at a time may share the cap: its heap and this one's then count together, in
// memory and in their files. It gets this descriptor, which is -1 if there is no cap.
int CapDescriptor();
// The helper calls this in place of CapMemory.
void ShareMemoryCap(int descriptor, const std::filesystem::path& folder);
// Once the helper has ended.
void ForgetHelpersMemory();
// What the other of the two has allocated, as of half a second ago.
uint64_t OthersAllocatedBytes();

// The file grows no further than this, and not at all on a tmpfs, whose pages are memory too. If
// the heap then reaches the limit, a thread that needs more says so and waits. At first there is no
// bound.
void LimitOverflow(uint64_t bytes);

// How much of the heap is in that file now.
uint64_t OverflowBytes();

// Whether the heap is so near the cap that all who can give memory up should.
bool MemoryIsTight();

}  // namespace stitch
