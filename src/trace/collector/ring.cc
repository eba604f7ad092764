#include "trace/collector/ring.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/core/descriptor.h"
#include "trace/collector/framing/bpf/excerpt_records.h"

namespace stitch {
namespace {

// How long before the time of its record a call began. One that took longer than this on the CPU
// is taken to have been instant.
Nanos LeadOf(const event_record& record, const call_notes& notes) {
  constexpr uint32_t kLongest = 200 * kMicrosecond;
  if ((record.marks & MARK_EARLY) != 0) return 3 * kMicrosecond;
  const uint32_t lead = static_cast<uint32_t>(record.time) - notes.began;
  return (record.marks & MARK_BEGAN) != 0 && lead < kLongest ? lead : 0;
}

// Appends the events that a record with marks stands for. None is earlier than `floor`.
void Expand(const event_record& record, const call_notes& notes, Event event, Nanos floor,
            uint16_t ring, std::vector<Event>& out) {
  const uint8_t marks = record.marks;
  const Nanos entered = std::clamp(floor, event.time - LeadOf(record, notes), event.time);
  if ((marks & MARK_WITH_ENTRY) != 0) {
    constexpr uint8_t kOfExit = kPositionUnsure | FLAG_COUNTED | FLAG_SOCKET | FLAG_KERNEL_TLS;
    out.push_back({entered, event.thread, event.op == Op::kAccept ? 0 : event.object,
                   notes.entry_position, notes.entry_value, Type::kEnter, event.op,
                   static_cast<uint8_t>(event.flags & ~kOfExit), event.syscall});
  }
  if (event.type == Type::kEnter) event.time = entered;
  out.push_back(event);
  if ((marks & (MARK_EXCERPT | MARK_NO_EXCERPT)) == 0) return;
  event.type = Type::kFrame;
  event.syscall = ring;
  event.flags = (marks & MARK_EXCERPT) != 0 ? 0 : EXCERPT_NONE;
  if (event.flags == 0) event.value = static_cast<int32_t>(notes.excerpt);
  out.push_back(event);
}

}  // namespace

Mapping::Mapping(int fd, size_t offset, size_t size, bool writable)
    : address_(mmap(nullptr, size, PROT_READ | (writable ? PROT_WRITE : 0),
                    MAP_SHARED | MAP_POPULATE, fd, offset)),
      size_(size) {
  Must(address_ == MAP_FAILED ? -1 : 0, "map the kernel's memory");
}

Mapping::~Mapping() { munmap(address_, size_); }

RecordRing::RecordRing(int fd, size_t size)
    : size_(size),
      page_(getpagesize()),
      consumer_(fd, 0, page_, true),
      producer_(fd, page_, page_ + 2 * size, false) {}

EventRings::EventRings(int events_fd, int states_fd, size_t cpus, size_t rings, int bits)
    : cpus_(cpus),
      bits_(bits),
      events_(events_fd, 0, rings * sizeof(ring_slot) << bits, false),
      states_(states_fd, 0, cpus * sizeof(cpu_state), true),
      emptied_(rings),
      floors_(rings) {}

Nanos EventRings::Drain(Nanos now, Nanos shift, std::vector<Event>& out) {
  constexpr uint64_t kAhead = 32;
  const uint64_t mask = (uint64_t{1} << bits_) - 1;
  const Nanos released = std::ranges::min(emptied_);
  for (size_t index = 0; index < emptied_.size(); ++index) {
    cpu_state& state = states()[index];
    ring_slot* const ring = events_.as<ring_slot>() + (index << bits_);
    const uint64_t head = std::atomic_ref(state.head).load(std::memory_order_acquire);
    uint64_t at = state.tail;
    Nanos floor = std::max(floors_[index], released);
    for (int looks = 0; at < head && looks < kLooksAtOpenRecord;) {
      event_record& record = ring[at & mask].event;
      if (std::atomic_ref(record.lap).load(std::memory_order_acquire) !=
          static_cast<uint16_t>((at >> bits_) + 1)) {
        ++looks;
        continue;
      }
      if (at + kAhead < head) __builtin_prefetch(&ring[(at + kAhead) & mask]);
      auto event = std::bit_cast<Event>(record);
      event.time += shift;
      if (record.marks == 0) {
        out.push_back(event);
      } else {
        const bool noted = (record.marks & MARK_NOTES) != 0;
        Expand(record, noted ? ring[++at & mask].notes : call_notes{}, event, floor, index, out);
      }
      if (event.thread != 0) floor = event.time;
      ++at;
    }
    floors_[index] = floor;
    if (at != state.tail) std::atomic_ref(state.tail).store(at, std::memory_order_release);
    if (at == head) emptied_[index] = now;
  }
  return std::ranges::min(emptied_);
}

}  // namespace stitch
