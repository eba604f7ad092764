#include "collector/ring.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

namespace stitch {

Mapping::Mapping(int fd, size_t offset, size_t size, bool writable)
    : address_(mmap(nullptr, size, PROT_READ | (writable ? PROT_WRITE : 0), MAP_SHARED, fd, offset)),
      size_(size) {
  Must(address_ == MAP_FAILED ? -1 : 0, "map the kernel's memory");
}

Mapping::~Mapping() { munmap(address_, size_); }

Ring::Ring(size_t size)
    : size_(size),
      map_(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "stitch_ring", 0, 0, size, nullptr), "create a ring"),
      consumer_(fd(), 0, kPage, true),
      producer_(fd(), kPage, kPage + 2 * size, false) {}

}  // namespace stitch
