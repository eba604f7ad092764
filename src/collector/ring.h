#pragma once

#include <linux/bpf.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "collector/descriptor.h"

namespace stitch {

// A shared mapping of a BPF map.
class Mapping {
 public:
  Mapping(int fd, size_t offset, size_t size, bool writable);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  template <typename T>
  T* as() const { return static_cast<T*>(address_); }

 private:
  void* address_;
  size_t size_;
};

// One CPU's BPF ring buffer. libbpf's reader would do, but it does not tell an empty ring from one
// that stops at a record still being written, and safe progress depends on that.
class Ring {
 public:
  static constexpr size_t kPage = 4096;

  // `size` is a power of two, and a page or more.
  explicit Ring(size_t size);

  int fd() const { return map_.get(); }

  // The position after all records that have been begun.
  uint64_t reserved() const { return std::atomic_ref(*producer_.as<uint64_t>()).load(std::memory_order_acquire); }

  // Passes on the records before `end`. Returns false if it stopped at one that is not finished.
  template <typename Visit>
  bool Drain(uint64_t end, Visit visit) {
    const std::atomic_ref consumed(*consumer_.as<uint64_t>());
    uint64_t at = consumed.load(std::memory_order_relaxed);
    if (at == end) return true;
    while (at < end) {
      // The data is mapped twice in a row, so a record never wraps.
      std::byte* record = producer_.as<std::byte>() + kPage + (at & (size_ - 1));
      const uint32_t length = std::atomic_ref(*reinterpret_cast<uint32_t*>(record)).load(std::memory_order_acquire);
      if ((length & BPF_RINGBUF_BUSY_BIT) != 0) break;
      visit(std::span<const std::byte>(record + BPF_RINGBUF_HDR_SZ, length));
      at += (length + BPF_RINGBUF_HDR_SZ + 7) & ~7U;
    }
    consumed.store(at, std::memory_order_release);
    return at == end;
  }

 private:
  size_t size_;
  Descriptor map_;
  Mapping consumer_;
  Mapping producer_;
};

}  // namespace stitch
