#include "base/heap/heap.h"

#include <fcntl.h>
#include <gperftools/malloc_extension.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>

namespace stitch {

void LimitThreadCaches(size_t bytes) {
  MallocExtension::instance()->SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", bytes);
}

void EmptyThreadCache() { MallocExtension::instance()->MarkThreadTemporarilyIdle(); }

void ReturnFreeMemory() {
  EmptyThreadCache();
  MallocExtension::instance()->ReleaseFreeMemory();
}

void ReturnMemoryAtOnce(bool on) {
  MallocExtension::instance()->SetNumericProperty("tcmalloc.aggressive_memory_decommit", on);
}

size_t AllocatedBytes() {
  size_t bytes = 0;
  MallocExtension::instance()->GetNumericProperty("generic.current_allocated_bytes", &bytes);
  return bytes;
}

// It allocates nothing, so that it never waits for the allocator.
size_t ResidentBytes() {
  static const int kFile = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(kFile, text.data(), text.size() - 1, 0) <= 0) return 0;
  // The second number is the resident pages.
  return std::strtoull(std::strchr(text.data(), ' '), nullptr, 10) * getpagesize();
}

}  // namespace stitch
