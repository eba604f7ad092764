#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "trace/collector/stacks/closed_file.h"

struct Dwfl_Module;
struct Elf;

namespace stitch {

// The symbols of one binary. libdw would read all of their names, which can be many megabytes, and
// decode the whole table again for each address.
class SymbolTable {
 public:
  struct Match {
    std::string name;  // Mangled. Empty if the file is out of reach.
    uint64_t offset;
  };

  // `module` and `names` must outlive this. They and `fd` are of one file.
  SymbolTable(Dwfl_Module* module, int fd, const ClosedFile& names);

  std::optional<Match> FunctionAt(uint64_t address, const ClosedFile::Paths& paths) const {
    return Find(functions_, address, paths);
  }
  std::optional<uint64_t> StartOfFunction(uint64_t address) const;
  std::optional<Match> VariableAt(uint64_t address, const ClosedFile::Paths& paths) const {
    return Find(variables_, address, paths);
  }

  // No name may begin with `_`.
  bool ExportsAny(std::initializer_list<std::string_view> names) const;

  size_t MemoryBytes() const { return (functions_.size() + variables_.size()) * sizeof(Symbol); }

 private:
  struct Symbol {
    uint64_t start;
    uint32_t size;
    uint32_t name;  // An offset in the names, or in a stripped file libdw's index.
  };

  static std::vector<Symbol> Sorted(const std::vector<Symbol>& symbols);
  static const Symbol* Covering(const std::vector<Symbol>& symbols, uint64_t address);
  std::optional<Match> Find(const std::vector<Symbol>& symbols, uint64_t address,
                            const ClosedFile::Paths& paths) const;

  Dwfl_Module* module_;
  const ClosedFile& names_;
  Elf* file_ = nullptr;
  uint64_t names_begin_ = 0;  // In the file, or 0 if it is stripped.
  std::vector<Symbol> functions_;
  std::vector<Symbol> variables_;
};

}  // namespace stitch
