#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/core/descriptor.h"

namespace stitch {

// Another process's memory, which is never stopped or written. It may hold anything, and what
// cannot be read is zero or empty. A read may wait for swap, or for a lock that a throttled process
// holds, so the thread that drains the rings makes none.
class ProcessMemory {
 public:
  // While one lasts, its thread reads each block of memory once, and may not see later changes.
  // Readers follow many small fields that lie close together, and a system call for each was most
  // of their cost. A pointer to something newer than the glance may lead to stale bytes, so it is
  // not for lists that grow.
  class Glance {
   public:
    Glance();
    Glance(const Glance&) = delete;
    ~Glance();
  };

  // Throws Error if the process is gone, or we lack the right.
  explicit ProcessMemory(uint32_t pid);

  template <typename Plain = uint64_t>
  Plain Read(uint64_t address) const {
    Plain value{};
    return Copy(address, &value, sizeof value) == sizeof value ? value : Plain{};
  }
  uint64_t Word(uint64_t address) const { return Read<uint64_t>(address); }
  std::vector<uint64_t> Words(uint64_t address, size_t count) const;

  // As many of them as are mapped.
  template <typename Plain>
  std::vector<Plain> Array(uint64_t address, size_t count) const {
    std::vector<Plain> values(count);
    values.resize(Copy(address, values.data(), count * sizeof(Plain)) / sizeof(Plain));
    return values;
  }
  std::string Bytes(uint64_t address, size_t count) const;
  // Up to a zero byte.
  std::string Text(uint64_t address, size_t most = 128) const;

 private:
  size_t Copy(uint64_t address, void* to, size_t bytes) const;
  size_t CopyNow(uint64_t address, void* to, size_t bytes) const;

  uint32_t pid_;
  std::shared_ptr<const Descriptor> file_;
};

}  // namespace stitch
