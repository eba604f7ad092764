#pragma once

#include <absl/container/btree_map.h>

#include "trace/collector/languages/java/loops.h"
#include "trace/collector/languages/java/vm.h"

namespace stitch {

class CodeCache {
 public:
  explicit CodeCache(const JavaVm& vm);

  bool Contains(uint64_t address) const { return address >= low_ && address < high_; }

  // Null if nothing is there. A method that was checked less than `trusted` ago is taken to be
  // there still. Valid until the next call.
  CodeBlob* BlobAt(uint64_t address, Nanos trusted);

  // The methods that are running before the instruction at `address`, inlined ones too.
  CodeBlob::Methods MethodsAt(CodeBlob& blob, uint64_t address);

  void Forget();
  size_t MemoryBytes() const { return bytes_ + loops_.MemoryBytes(); }

 private:
  struct Heap {
    uint64_t low, high, segments;
    uint32_t segment_bits;
  };

  uint64_t HeaderOf(uint64_t address) const;
  CodeBlob ReadBlob(uint64_t header) const;
  void ReadMethod(CodeBlob& blob) const;
  CodeBlob::Methods MethodsOf(const CodeBlob& blob, const CodeBlob::Mark& mark) const;
  CodeBlob::Methods MethodsBetween(CodeBlob& blob, Loops::Around marks);

  const JavaVm& vm_;
  Loops loops_;
  uint64_t low_, high_;
  uint64_t compile_id_;
  std::vector<Heap> heaps_;
  absl::btree_map<uint64_t, std::unique_ptr<CodeBlob>> blobs_;  // By their ends.
  size_t bytes_ = 0;
};

}  // namespace stitch
