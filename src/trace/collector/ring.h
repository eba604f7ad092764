#pragma once

#include <linux/bpf.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "trace/collector/bpf/records.h"
#include "trace/collector/spills.h"
#include "trace/event/event.h"

namespace stitch {

// A record is open for nanoseconds, so a reader looks this often before it gives up for now.
inline constexpr int kLooksAtOpenRecord = 2000;

// A shared mapping of a BPF map.
class SharedMap {
 public:
  SharedMap(int fd, size_t offset, size_t size, bool writable);
  SharedMap(const SharedMap&) = delete;
  ~SharedMap();

  template <typename T>
  T* as() const {
    return static_cast<T*>(address_);
  }

 private:
  void* address_;
  size_t size_;
};

// A BPF ring buffer. libbpf's reader would do, but it does not tell an empty ring from one that
// stops at a record still being written, and safe progress depends on that.
class RecordRing {
 public:
  RecordRing(int fd, size_t size);

  // Passes on all records that were begun before the call. Returns false if one is not finished.
  template <typename Visit>
  bool Drain(Visit visit) {
    const uint64_t end = std::atomic_ref(*producer_.as<uint64_t>()).load(std::memory_order_acquire);
    const std::atomic_ref consumed(*consumer_.as<uint64_t>());
    uint64_t at = consumed.load(std::memory_order_relaxed);
    for (int looks = 0; at < end && looks < kLooksAtOpenRecord;) {
      // The data is mapped twice in a row, so a record never wraps.
      std::byte* record = producer_.as<std::byte>() + page_ + (at & (size_ - 1));
      const uint32_t length =
          std::atomic_ref(*reinterpret_cast<uint32_t*>(record)).load(std::memory_order_acquire);
      if ((length & BPF_RINGBUF_BUSY_BIT) != 0) {
        ++looks;
        continue;
      }
      visit(std::span<const std::byte>(record + BPF_RINGBUF_HDR_SZ, length));
      at += (length + BPF_RINGBUF_HDR_SZ + 7) & ~7U;
    }
    consumed.store(at, std::memory_order_release);
    return at == end;
  }

 private:
  size_t size_;
  size_t page_;
  SharedMap consumer_;
  SharedMap producer_;
};

// The rings of events, one for each CPU. bpf/output.h has the writing side.
class EventRings {
 public:
  EventRings(int events_fd, int states_fd, size_t cpus, size_t rings, int bits, Spills spills);

  std::span<cpu_state> states() const { return {states_.as<cpu_state>(), cpus_}; }

  // Appends the events of all slots that were taken before the call, with `shift` added to their
  // times. A ring is read only up to an event that is still being written. Returns the time before
  // which no more can come: `now`, or that of the last call that read such a ring to its end.
  Nanos Drain(Nanos now, Nanos shift, std::vector<Event>& out);

  // Whether the last call found half of a ring's own memory in use.
  bool filling() const { return filling_; }

 private:
  // The record at a position, with its notes after it, if it was spilled and is finished.
  const ring_slot* Spilled(size_t ring, uint64_t position);

  size_t cpus_;
  int bits_;
  SharedMap events_;
  SharedMap states_;
  Spills spills_;
  // The block that was last read, twice: a record that the first copy has finished is whole in the
  // second.
  std::array<spill_block, 2> copies_{};
  spill_key copied_{};
  bool filling_ = false;
  std::vector<Nanos> emptied_;  // By ring.
  std::vector<Nanos> floors_;   // By ring: the time of the last event of a thread.
};

}  // namespace stitch
