#pragma once

#include <optional>
#include <string>

#include "trace/collector/languages/reader.h"

namespace stitch {

// V8's objects, by the offsets that it exports for debuggers. They are known by tagged pointers,
// and may have moved since those were copied.
class V8Heap {
 public:
  // Throws Error if an offset is missing.
  explicit V8Heap(const Running& process);

  static bool IsObject(uint64_t word) { return word % 4 == 1; }

  // What all closures of `function` share, if it is a function that can run in `context`. Else 0.
  uint64_t SharedOf(uint64_t function, uint64_t context) const;

  struct Definition {
    uint64_t name_or_scope = 0;
    uint64_t script = 0;
    bool operator==(const Definition&) const = default;
  };
  Definition DefinitionOf(uint64_t shared) const;

  // Empty if it is anonymous.
  std::string NameOf(const Definition& function) const;
  // That of a function which it is written in, if any closure uses that one's variables.
  std::string NameAround(const Definition& function) const;
  // Where its text begins, or 0 if that cannot be told.
  int64_t LineOf(const Definition& function) const;
  // Its script's path or URL: empty for the text of an `eval`, and nothing for one of V8's own.
  std::optional<std::string> FileOf(const Definition& function) const;

  bool IsShared(uint64_t object) const { return TypeOf(object) == shared_type_; }

 private:
  using Fields = std::array<uint64_t, 6>;
  struct Tail {
    std::vector<uint64_t> words;
    uint64_t outer;  // The scope around it, or 0.
  };

  uint64_t Field(uint64_t object, int offset) const { return memory_.Word(object - 1 + offset); }
  int TypeOf(uint64_t object) const;
  int TypeByMap(uint64_t map) const;
  Tail TailOf(uint64_t scope) const;
  bool IsString(uint64_t object) const;
  std::string String(uint64_t object, int& parts_left) const;
  std::string String(uint64_t object) const;

  ProcessMemory memory_;
  int shared_, context_, name_or_scope_, script_;  // Indices into Fields.
  int script_name_, scope_locals_, scope_first_;
  int function_type_, shared_type_, scope_type_, script_type_, undefined_type_;
};

}  // namespace stitch
