#include "trace/collector/ring.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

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

// Each event is made in its place. One that is put together first and then copied would have to
// wait for all earlier stores, most of which miss the cache.
Event& Append(const event_record& record, Nanos time, std::vector<Event>& out) {
  Event& event = out.emplace_back();
  std::memcpy(static_cast<void*>(&event), &record, sizeof(event));
  event.time = time;
  return event;
}

// Appends the events that a record with marks stands for. None is earlier than `floor`.
void Expand(const event_record& record, const call_notes& notes, Nanos time, Nanos floor,
            uint16_t ring, std::vector<Event>& out) {
  const uint8_t marks = record.marks;
  const Nanos entered = std::clamp(floor, time - LeadOf(record, notes), time);
  if ((marks & MARK_WITH_ENTRY) != 0) {
    constexpr uint8_t kOfExit = kPositionUnsure | FLAG_COUNTED | FLAG_SOCKET | FLAG_KERNEL_TLS;
    Event& entry = Append(record, entered, out);
    entry.object = record.op == OP_ACCEPT ? 0 : record.object;
    entry.position = notes.entry_position;
    entry.value = notes.entry_value;
    entry.type = Type::kEnter;
    entry.flags = record.flags & ~kOfExit;
  }
  Append(record, record.type == EV_ENTER ? entered : time, out);
  if ((marks & (MARK_EXCERPT | MARK_NO_EXCERPT | MARK_WHOLE_REPLY)) == 0) return;
  Event& frame = Append(record, time, out);
  frame.type = Type::kFrame;
  frame.syscall = ring;
  frame.flags = (marks & MARK_EXCERPT) != 0 ? 0 : EXCERPT_NONE;
  if ((marks & MARK_EXCERPT) != 0) frame.value = static_cast<int32_t>(notes.excerpt);
  if ((marks & MARK_WHOLE_REPLY) == 0) return;
  frame.syscall = notes.excerpt;
  frame.value = record.op == OP_READ ? static_cast<int32_t>(notes.began) : 0;
  frame.flags |= EXCERPT_WHOLE_REPLY;
}

}  // namespace

SharedMap::SharedMap(int fd, size_t offset, size_t size, bool writable)
    : address_(mmap(nullptr, size, PROT_READ | (writable ? PROT_WRITE : 0),
                    MAP_SHARED | MAP_POPULATE, fd, offset)),
      size_(size) {
  Must(address_ == MAP_FAILED ? -1 : 0, "map the kernel's memory");
}

SharedMap::~SharedMap() { munmap(address_, size_); }

RecordRing::RecordRing(int fd, size_t size)
    : size_(size),
      page_(getpagesize()),
      consumer_(fd, 0, page_, true),
      producer_(fd, page_, page_ + 2 * size, false) {}

EventRings::EventRings(int events_fd, int states_fd, size_t cpus, size_t rings, int bits,
                       Spills spills)
    : cpus_(cpus),
      bits_(bits),
      events_(events_fd, 0, rings * sizeof(ring_slot) << bits, false),
      states_(states_fd, 0, cpus * sizeof(cpu_state), true),
      spills_(spills),
      emptied_(rings),
      floors_(rings) {}

const ring_slot* EventRings::Spilled(size_t ring, uint64_t position) {
  const spill_key key = {SPILLED_EVENTS, static_cast<uint16_t>(ring),
                         static_cast<uint32_t>(position / SPILL_SLOTS)};
  const size_t index = position % SPILL_SLOTS;
  const auto is_copied = [&] {
    return key.ring == copied_.ring && key.number == copied_.number &&
           copies_[0].slots[index].event.lap != 0;
  };
  if (spills_.empty()) return nullptr;
  if (!is_copied()) {
    copied_ = key;
    if (!spills_.Read(key, copies_[0]) || !spills_.Read(key, copies_[1])) copies_[0] = {};
  }
  return is_copied() ? &copies_[1].slots[index] : nullptr;
}

Nanos EventRings::Drain(Nanos now, Nanos shift, std::vector<Event>& out) {
  constexpr uint64_t kAhead = 32;
  const uint64_t mask = (uint64_t{1} << bits_) - 1;
  const Nanos released = std::ranges::min(emptied_);
  filling_ = false;
  for (size_t index = 0; index < emptied_.size(); ++index) __builtin_prefetch(&states()[index]);
  for (size_t index = 0; index < emptied_.size(); ++index) {
    cpu_state& state = states()[index];
    ring_slot* const ring = events_.as<ring_slot>() + (index << bits_);
    const uint64_t head = std::atomic_ref(state.head).load(std::memory_order_acquire);
    uint64_t at = state.tail;
    filling_ |= head - at > mask / 2;
    Nanos floor = std::max(floors_[index], released);
    for (uint64_t ahead = at; ahead < std::min(at + kAhead, head); ahead += 2)
      __builtin_prefetch(&ring[ahead & mask]);
    for (int looks = 0; at < head && looks < kLooksAtOpenRecord;) {
      const ring_slot* slot = &ring[at & mask];
      const ring_slot* next = &ring[(at + 1) & mask];
      if (std::atomic_ref(ring[at & mask].event.lap).load(std::memory_order_acquire) !=
          static_cast<uint16_t>((at >> bits_) + 1)) [[unlikely]] {
        slot = Spilled(index, at);
        if (slot == nullptr) {
          looks += spills_.empty() ? 1 : kLooksAtOpenRecord / 8;
          continue;
        }
        next = slot + 1;
      }
      const event_record& record = slot->event;
      if (at + kAhead < head) __builtin_prefetch(&ring[(at + kAhead) & mask]);
      const Nanos time = static_cast<Nanos>(record.time) + shift;
      __builtin_prefetch(out.data() + std::min(out.size() + kAhead, out.capacity()), 1);
      if (record.marks == 0) {
        Append(record, time, out);
      } else {
        const bool noted = (record.marks & MARK_NOTES) != 0;
        Expand(record, noted ? next->notes : call_notes{}, time, floor, index, out);
        at += noted;
      }
      if (record.thread != 0) floor = time;
      ++at;
    }
    floors_[index] = floor;
    if (at != state.tail) std::atomic_ref(state.tail).store(at, std::memory_order_release);
    if (at == head) emptied_[index] = now;
  }
  spills_.FreeIf([&](spill_key key) {
    const auto first_unread = static_cast<uint32_t>(states()[key.ring].tail / SPILL_SLOTS);
    return key.kind == SPILLED_EVENTS && static_cast<int32_t>(key.number - first_unread) < 0;
  });
  return std::ranges::min(emptied_);
}

}  // namespace stitch
