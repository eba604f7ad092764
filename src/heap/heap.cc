#include "heap/heap.h"

#include <gperftools/malloc_extension.h>

namespace stitch {

void LimitThreadCaches(size_t bytes) {
  MallocExtension::instance()->SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", bytes);
}

void ReturnFreeMemory() {
  MallocExtension::instance()->MarkThreadTemporarilyIdle();  // Empties its cache.
  MallocExtension::instance()->ReleaseFreeMemory();
}

size_t AllocatedBytes() {
  size_t bytes = 0;
  MallocExtension::instance()->GetNumericProperty("generic.current_allocated_bytes", &bytes);
  return bytes;
}

}  // namespace stitch
