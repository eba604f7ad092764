#include "trace/collector/ring.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/core/descriptor.h"

namespace stitch {

Mapping::Mapping(int fd, size_t offset, size_t size, bool writable)
    : address_(mmap(nullptr, size, PROT_READ | (writable ? PROT_WRITE : 0),
                    MAP_SHARED | MAP_POPULATE, fd, offset)),
      size_(size) {
  Must(address_ == MAP_FAILED ? -1 : 0, "map the kernel's memory");
}

Mapping::~Mapping() { munmap(address_, size_); }

RecordRing::RecordRing(int fd, size_t size)
    : size_(size), consumer_(fd, 0, kPage, true), producer_(fd, kPage, kPage + 2 * size, false) {}

EventRings::EventRings(int events_fd, int states_fd, size_t cpus, size_t rings, int bits)
    : cpus_(cpus),
      bits_(bits),
      events_(events_fd, 0, rings * sizeof(event_record) << bits, false),
      states_(states_fd, 0, cpus * sizeof(cpu_state), true),
      emptied_(rings) {}

Nanos EventRings::Drain(Nanos now, Nanos shift, std::vector<Event>& out) {
  constexpr uint64_t kAhead = 32;
  const uint64_t mask = (uint64_t{1} << bits_) - 1;
  event_record* ring = events_.as<event_record>();
  auto emptied = emptied_.begin();
  for (cpu_state& state : states().first(emptied_.size())) {
    const uint64_t head = std::atomic_ref(state.head).load(std::memory_order_acquire);
    uint64_t at = state.tail;
    for (int looks = 0; at < head && looks < kLooksAtOpenRecord;) {
      event_record& record = ring[at & mask];
      if (std::atomic_ref(record.lap).load(std::memory_order_acquire) !=
          static_cast<uint16_t>((at >> bits_) + 1)) {
        ++looks;
        continue;
      }
      if (at + kAhead < head) __builtin_prefetch(&ring[(at + kAhead) & mask]);
      out.push_back(std::bit_cast<Event>(record));
      out.back().time += shift;
      ++at;
    }
    if (at != state.tail) std::atomic_ref(state.tail).store(at, std::memory_order_release);
    if (at == head) *emptied = now;
    ++emptied;
    ring += mask + 1;
  }
  return std::ranges::min(emptied_);
}

}  // namespace stitch
