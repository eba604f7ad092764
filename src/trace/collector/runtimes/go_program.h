#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "trace/collector/runtimes/elf_image.h"

namespace stitch {

bool IsGo(const ElfImage& image);

// The functions of a program built by Go 1.18 or later, from the table that its runtime needs and
// that stripping therefore keeps. Addresses are those that it was linked for.
class GoProgram {
 public:
  struct Function {
    std::string_view name;  // Such as "net/http.(*conn).serve". Valid as long as the program.
    uint64_t entry = 0;
    uint64_t end = 0;
  };

  // Null if it is not a Go program. Throws Error if it is one of an unknown layout, or unreadable.
  static std::unique_ptr<GoProgram> Open(ElfImage image);

  const ElfImage& image() const { return image_; }

  uint32_t function_count() const { return function_count_; }
  Function FunctionNumber(uint32_t number) const;
  std::optional<Function> FunctionAt(uint64_t address) const;

  // How far above the stack pointer the return address is, before the instruction at `address`.
  std::optional<uint32_t> FrameSize(uint64_t address) const;

  // The functions that the compiler copied into FunctionAt(address) there, innermost first.
  std::vector<std::string_view> InlinedAt(uint64_t address) const;

  // Where the descriptors of its types are.
  uint64_t types_begin() const { return types_begin_; }
  uint64_t types_end() const { return types_end_; }

 private:
  explicit GoProgram(ElfImage image) : image_(std::move(image)) {}

  bool TakeModule(uint64_t module);
  std::optional<uint32_t> NumberAt(uint64_t address) const;
  uint64_t EntryOf(uint32_t number) const;
  uint64_t RecordOf(uint32_t number) const;
  std::string_view NameAt(uint32_t offset) const;
  std::optional<uint32_t> ValueAt(uint32_t number, uint64_t field, uint64_t address) const;

  ElfImage image_;
  uint32_t function_count_ = 0;
  bool since_120_ = false;
  uint64_t text_ = 0;
  uint64_t names_ = 0;
  uint64_t values_ = 0;     // Tables from addresses to values, such as frame sizes.
  uint64_t functions_ = 0;  // Pairs of offsets: of a function's code, and of its record.
  uint64_t extras_ = 0;     // What the records point to, such as trees of inlined calls.
  uint64_t types_begin_ = 0;
  uint64_t types_end_ = 0;
};

// Removes one of Go's variable-length numbers from the front of `bytes`.
uint32_t TakeGoVarint(std::string_view& bytes);

}  // namespace stitch
