#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

struct Dwfl_Module;
struct Elf;

namespace stitch {

// The symbols of one loaded binary. libdw would read all of their names, which can be many
// megabytes, and decode the whole table again for each address.
class SymbolTable {
 public:
  struct Match {
    std::string name;  // Mangled.
    uint64_t offset;
  };

  // `module` must outlive this. It may be null, and then has no symbols.
  explicit SymbolTable(Dwfl_Module* module);

  std::optional<Match> FunctionAt(uint64_t address) const { return Find(functions_, address); }
  std::optional<Match> VariableAt(uint64_t address) const { return Find(variables_, address); }

 private:
  struct Symbol {
    uint64_t start;
    uint32_t size;
    uint32_t name;
  };

  std::optional<Match> Find(const std::vector<Symbol>& symbols, uint64_t address) const;
  std::optional<Match> FindInStripped(uint64_t address) const;

  Dwfl_Module* module_;
  Elf* file_ = nullptr;
  uint64_t names_begin_ = 0;  // In the file. They are empty if it is stripped.
  uint64_t names_size_ = 0;
  // Unsorted: a sort would take longer than all the searches that follow it.
  std::vector<Symbol> functions_;
  std::vector<Symbol> variables_;
};

}  // namespace stitch
