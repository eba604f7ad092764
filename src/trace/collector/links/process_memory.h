#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/core/descriptor.h"

namespace stitch {

// Reads another process's memory. It may hold anything, and what cannot be read is zeros.
class ProcessMemory {
 public:
  // Throws Error if the process is gone, or we lack the right.
  explicit ProcessMemory(uint32_t pid);

  template <typename Value = uint64_t>
  Value Read(uint64_t address) const {
    Value value{};
    Copy(address, &value, sizeof value);
    return value;
  }
  std::vector<uint64_t> Words(uint64_t address, size_t count) const;
  // Up to its zero, or 127 bytes.
  std::string Text(uint64_t address) const;

 private:
  void Copy(uint64_t address, void* to, size_t size) const;

  Descriptor file_;
};

}  // namespace stitch
