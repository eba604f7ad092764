#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/core/time.h"

namespace stitch {

// One piece of the code that a JVM has made.
struct CodeBlob {
  enum class Kind : uint8_t { kMethod, kInterpreter, kRoutines, kStub };
  // A place where the compiler has noted which methods are running: a safepoint, or a call's
  // return.
  struct Mark {
    uint32_t offset, scope, objects, flags;
  };
  using Methods = std::vector<uint64_t>;  // Innermost first.

  Kind kind = Kind::kStub;
  uint64_t header = 0;
  uint64_t begin = 0, end = 0;
  int32_t frame_bytes = 0;
  // The rest is a method's.
  uint64_t body = 0;   // Where its frame is complete.
  uint64_t stubs = 0;  // Where its own code ends.
  uint64_t method = 0;
  uint64_t scopes = 0, metadata = 0;
  uint32_t compile_id = 0;
  uint32_t unmarked_samples = 0;
  Nanos checked = 0;
  std::vector<Mark> marks;
  absl::flat_hash_map<uint64_t, Methods> methods;  // By the address that they were asked for at.

  const Mark* MarkAt(uint64_t address) const {
    const auto found = std::ranges::lower_bound(marks, address - begin, {}, &Mark::offset);
    return found != marks.end() && begin + found->offset == address ? &*found : nullptr;
  }
};

}  // namespace stitch
