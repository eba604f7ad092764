#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "collector/bpf/records.h"

struct Dwfl;
struct Dwfl_Module;

namespace stitch {

// The symbols of one running process, from its own binaries. It is never stopped or attached to.
class ProcessSymbols {
 public:
  explicit ProcessSymbols(std::filesystem::path proc_folder);
  ProcessSymbols(const ProcessSymbols&) = delete;
  ~ProcessSymbols();

  // "ledger_mutex" or "accounts+0x40" for a lock with a symbol; or else "in Ledger::Commit", the
  // caller of the library that waited; or else nothing.
  std::string Describe(const site_record& site);

 private:
  struct Callbacks;
  struct Symbol {
    uint64_t start;
    uint64_t size;
    const char* name;
  };
  // Unsorted: a sort would take longer than all the searches that follow it.
  struct Tables {
    std::vector<Symbol> functions;
    std::vector<Symbol> variables;
  };

  const Symbol* SymbolAt(Dwfl_Module* module, uint64_t address, bool function);

  std::string Variable(uint64_t address);
  std::string Caller(const site_record& site);

  std::filesystem::path proc_folder_;
  std::unique_ptr<Dwfl, void (*)(Dwfl*)> modules_;
  // libdw would decode a whole table again for each address.
  absl::flat_hash_map<Dwfl_Module*, Tables> symbols_;
  const site_record* unwinding_ = nullptr;
};

}  // namespace stitch
