#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "trace/collector/languages/java/code_blob.h"
#include "trace/collector/process_memory.h"

namespace stitch {

// Follows the branches of compiled methods. A loop's blocks lie in any order, and its hottest may
// have no mark of their own, so the marks at the nearest addresses often belong to other code.
class Loops {
 public:
  explicit Loops(const ProcessMemory& memory) : memory_(memory) {}

  // The marks that the code passes last before `address` and first after it, on its shortest way
  // round. A check that branches to a trap counts as that trap's mark.
  struct Around {
    const CodeBlob::Mark *before, *after;
  };
  std::optional<Around> MarksAround(const CodeBlob& blob, uint64_t address);

  // It decodes only so many instructions between two calls of this.
  void Forget() { steps_ = {}; }
  size_t MemoryBytes() const { return steps_.capacity() * sizeof(Steps::value_type); }

 private:
  struct Step {
    uint64_t next = 0;    // 0 if nothing follows.
    uint64_t branch = 0;  // The other way, if there is one.
    uint64_t trap = 0;    // If it calls one: the address of its mark.
  };
  using Steps = absl::flat_hash_map<std::pair<uint32_t, uint64_t>, Step>;  // By compile id too.

  Step StepAt(const CodeBlob& blob, uint64_t address);
  const CodeBlob::Mark* TrapFrom(const CodeBlob& blob, uint64_t address);

  const ProcessMemory& memory_;
  Steps steps_;
};

}  // namespace stitch
