#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "trace/collector/runtimes/go_program.h"
#include "trace/collector/stacks/inlined_calls.h"
#include "trace/collector/stacks/symbol_table.h"
#include "trace/event/reason.h"

struct Dwfl;
struct Dwarf_CFI_s;

namespace stitch {

// One instruction: whose it is, and how to get from there to the caller.
struct CodeSite {
  // The register that the caller's stack pointer is at a fixed distance from.
  enum class Base : uint8_t { kFramePointer, kStackPointer, kOutermost };

  std::string function;  // Empty if no symbol covers it.
  bool own = false;      // It is the application's, and no library's or runtime's.
  // The application's functions that the compiler copied into it here, innermost first.
  std::vector<std::string> inlined;
  Reason reason = Reason::kNone;
  // Code that has no unwind tables is taken to keep frame pointers.
  bool has_rule = false;
  Base base = Base::kFramePointer;
  int32_t frame_size = 16;
  int32_t saved_frame_pointer = -16;  // From the caller's stack pointer, or 0 if it is unchanged.
  int32_t saved_return = -8;          // Likewise, or 0 if it is in the link register.
};

// One program or library. Addresses are those of its symbols, wherever a process has put it.
class Binary {
 public:
  // Blocks while it reads the file. One that cannot be read has no symbols. `own` says whether it
  // may hold the application's code.
  Binary(const std::filesystem::path& path, bool own);
  Binary(const Binary&) = delete;
  ~Binary();

  // What a process adds to an address, if it maps this offset of the file at `start`.
  uint64_t Bias(uint64_t start, uint64_t file_offset) const;

  // Valid until the next call. `innermost` is false for an address within a call's instruction.
  const CodeSite& SiteAt(uint64_t address, bool innermost, const ClosedFile::Paths& paths = {});

  // Whether that could wait for a file server.
  bool MayStallAt(uint64_t address) const { return remote_ && !sites_.contains(address); }

  // "ledger_mutex", "accounts+0x40" or nothing.
  std::string VariableAt(uint64_t address, const ClosedFile::Paths& paths = {}) const;

  bool opened() const { return opened_; }
  bool is_remote() const { return remote_; }
  // Whether it is an interpreter or a virtual machine.
  bool is_runtime() const { return is_runtime_; }
  size_t MemoryBytes() const;

 private:
  struct Segment {
    uint64_t file_offset;
    uint64_t address;
    uint64_t size;
  };

  void ReadSegments();
  void ReadGoTables(const std::filesystem::path& path);
  bool DescribeGo(uint64_t address, CodeSite& site) const;
  // False if the file is out of reach.
  bool Name(uint64_t address, const ClosedFile::Paths& paths, CodeSite& site);
  void ReadUnwindRule(uint64_t address, CodeSite& site) const;
  bool Spins(uint64_t address, const ClosedFile::Paths& paths) const;

  bool own_;
  bool is_runtime_ = false;
  bool remote_ = false;
  bool opened_ = false;
  ClosedFile file_;
  Elf* elf_ = nullptr;  // `session_` owns it.
  std::unique_ptr<Dwfl, void (*)(Dwfl*)> session_;
  std::vector<Segment> segments_;
  std::vector<Segment> code_;
  Dwarf_CFI_s* unwind_tables_ = nullptr;
  size_t table_bytes_ = 0;
  std::optional<SymbolTable> symbols_;
  InlinedCalls inlined_;
  std::unique_ptr<GoProgram> go_;
  std::string go_module_;
  absl::node_hash_map<uint64_t, CodeSite> sites_;
  CodeSite unnamed_;
  absl::flat_hash_map<uint64_t, std::string> functions_;  // Of those, by their starts.
};

}  // namespace stitch
