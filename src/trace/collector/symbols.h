#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <string>

#include "trace/collector/bpf/records.h"
#include "trace/collector/symbol_table.h"

struct Dwfl;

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

  const SymbolTable& TableOf(Dwfl_Module* module);
  std::string Variable(uint64_t address);
  std::string Caller(const site_record& site);

  std::filesystem::path proc_folder_;
  std::unique_ptr<Dwfl, void (*)(Dwfl*)> modules_;
  absl::flat_hash_map<Dwfl_Module*, SymbolTable> tables_;
  const site_record* unwinding_ = nullptr;
};

}  // namespace stitch
