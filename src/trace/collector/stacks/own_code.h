// Decides what leaves the host of the names that a runtime gives its functions. Code that is made
// at run time can claim any file and any name, so a word of a name stays only if the program's own
// source files have it. A Java class stays if a class file or an archive has it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <optional>
#include <span>

#include "trace/collector/authorship.h"
#include "trace/collector/class_files.h"
#include "trace/collector/stacks/stack_frame.h"

namespace stitch {

// What is known of the code of one family of processes.
class OwnCode {
 public:
  explicit OwnCode(Authorship authorship) : authorship_(authorship) {}

  // Masks what no code vouches for in the frames of a process, innermost first. `pid` is 0 if no
  // file may be read. If one would have to be, it returns false and the frames must not be used.
  bool Vet(std::span<StackFrame> frames, uint32_t pid);

  size_t MemoryBytes() const;

 private:
  struct File {
    enum class Kind : uint8_t {
      kNoCode,  // It is absent, or the program may have written it.
      kRead,
      kPacked,  // Compiled, or in an archive that is no ZIP, so its words cannot be read.
    } kind = Kind::kNoCode;
    uint64_t stamp = 0;
    Nanos checked = 0;
  };

  bool Has(std::string_view word) const;
  bool HasAll(std::string_view text) const;
  void Add(std::string_view text);
  std::string Masked(std::string_view name) const;

  bool VetFunctions(std::span<StackFrame> frames, uint32_t pid);
  bool VetClass(StackFrame& frame, uint32_t pid);
  // Null if that takes a read, and `pid` is 0.
  const File* Learn(const StackFrame& frame, uint32_t pid);

  Authorship authorship_;
  absl::flat_hash_set<uint64_t> words_;        // Hashes of identifiers.
  absl::flat_hash_map<uint64_t, File> files_;  // By the hashes of their paths.
  std::optional<ClassFiles> classes_;
  Nanos classes_listed_ = 0;
  absl::flat_hash_map<uint64_t, Nanos> missed_classes_;  // When each was first sought in vain.
};

}  // namespace stitch
