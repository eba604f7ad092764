#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "trace/collector/runtimes/go_program.h"

namespace stitch {

// The layout of some of a Go program's structs, from the descriptors that it keeps for reflection.
// So no table of versions is needed.
class GoTypes {
 public:
  // `names` are such as "runtime.g", with the last word of the package. Their text must outlive
  // this.
  GoTypes(const GoProgram& program, std::span<const std::string_view> names);

  // How to get from a pointer to the struct `name` to `fields`, such as "rws.stream.id": add an
  // offset and read what is there, once for each element.
  std::optional<std::vector<uint32_t>> Path(std::string_view name, std::string_view fields) const;

 private:
  struct Field {
    uint64_t type = 0;
    uint32_t offset = 0;
  };

  std::string_view NameAt(uint64_t address) const;
  uint8_t KindOf(uint64_t type) const;
  std::optional<Field> FieldOf(uint64_t type, std::string_view name) const;
  std::optional<std::vector<uint32_t>> PathIn(uint64_t type, std::string_view fields) const;

  const ElfImage& image_;
  // Packages may share their last word, so a name may have several.
  absl::flat_hash_map<std::string_view, std::vector<uint64_t>> structs_;
  int offset_shift_ = 0;
};

}  // namespace stitch
