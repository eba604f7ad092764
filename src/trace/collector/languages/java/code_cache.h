#pragma once

#include <absl/container/btree_map.h>

#include "trace/collector/languages/java/vm.h"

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
  Nanos checked = 0;
  std::vector<Mark> marks;
  absl::flat_hash_map<uint64_t, Methods> methods;  // By the address that they were asked for at.

  const Mark* MarkAt(uint64_t address) const;
};

class CodeCache {
 public:
  explicit CodeCache(const JavaVm& vm);

  bool Contains(uint64_t address) const { return address >= low_ && address < high_; }

  // Null if nothing is there. A method that was checked less than `trusted` ago is taken to be
  // there still. Valid until the next call.
  CodeBlob* BlobAt(uint64_t address, Nanos trusted);

  // The methods that are running before the instruction at `address`, inlined ones too.
  const CodeBlob::Methods& MethodsAt(CodeBlob& blob, uint64_t address);

  void Forget();
  size_t MemoryBytes() const { return bytes_; }

 private:
  struct Heap {
    uint64_t low, high, segments;
    uint32_t segment_bits;
  };

  uint64_t HeaderOf(uint64_t address) const;
  CodeBlob ReadBlob(uint64_t header) const;
  void ReadMethod(CodeBlob& blob) const;
  CodeBlob::Methods MethodsOf(const CodeBlob& blob, const CodeBlob::Mark& mark) const;
  CodeBlob::Methods MethodsBetweenMarks(const CodeBlob& blob, uint64_t address) const;

  const JavaVm& vm_;
  uint64_t low_, high_;
  uint64_t compile_id_;
  std::vector<Heap> heaps_;
  absl::btree_map<uint64_t, std::unique_ptr<CodeBlob>> blobs_;  // By their ends.
  size_t bytes_ = 0;
};

}  // namespace stitch
