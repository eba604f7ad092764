#include "base/heap/heap.h"

#include <gperftools/malloc_extension.h>
#include <unistd.h>

#include <fstream>

namespace stitch {

void LimitThreadCaches(size_t bytes) {
  MallocExtension::instance()->SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", bytes);
}

void ReturnFreeMemory() {
  MallocExtension::instance()->MarkThreadTemporarilyIdle();  // Empties its cache.
  MallocExtension::instance()->ReleaseFreeMemory();
}

void ReturnMemoryAsItIsFreed(bool on) {
  MallocExtension::instance()->SetNumericProperty("tcmalloc.aggressive_memory_decommit", on);
}

size_t AllocatedBytes() {
  size_t bytes = 0;
  MallocExtension::instance()->GetNumericProperty("generic.current_allocated_bytes", &bytes);
  return bytes;
}

size_t ResidentBytes() {
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;  // The second number is the resident ones.
  return pages * getpagesize();
}

}  // namespace stitch
