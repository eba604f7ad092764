#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "trace/collector/bpf/records.h"

namespace stitch {

// The blocks that the kernel side takes when a ring's own memory is full: see bpf/output.h.
class Spills {
 public:
  // The kernel side counts the blocks that it makes in `made`.
  Spills(int fd, uint32_t& made) : fd_(fd), made_(made) {}

  bool empty() const;

  // Returns whether there is such a block. The kernel may be writing to it meanwhile.
  bool Read(spill_key key, spill_block& copy) const;

  void FreeIf(absl::FunctionRef<bool(spill_key)> is_read);

 private:
  int fd_;
  uint32_t& made_;
  uint32_t freed_ = 0;
};

}  // namespace stitch
