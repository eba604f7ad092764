#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "trace/collector/languages/readers.h"
#include "trace/collector/stacks/address_space.h"
#include "trace/collector/stacks/binary.h"
#include "trace/collector/stacks/own_code.h"
#include "trace/collector/stacks/registers.h"

namespace stitch {

// Finds the functions on stacks, from the processes' own files. It keeps those that were used
// lately, up to a bound. libdw decodes each instruction's unwind rule once.
class Unwinder {
 public:
  enum class Files : uint8_t { kKnownOnly, kMayRead };

  // Without `readers`, it reads no process's memory.
  Unwinder() = default;
  explicit Unwinder(Readers* readers) : readers_(readers) {}

  // If so, unwinding may wait for that even with kKnownOnly.
  bool ReadsMemoryOf(Id process) { return ReaderOf(process) != nullptr; }

  // The frames, innermost first. With kKnownOnly it never waits long, and gives nothing if it would
  // have had to read a file.
  std::optional<std::vector<StackFrame>> Unwind(const StackCopy& stack, Files files);

  // Blocks. The symbol of the variable at `address`, or nothing.
  std::string VariableAt(Id process, uint32_t pid, uint64_t address);

  // Forgets the files that no process uses any more. That of a Go program is open until then.
  // Call it every kSweepPeriod.
  void Sweep();
  static constexpr Nanos kSweepPeriod = kSecond;

 private:
  template <typename Value>
  struct Kept {
    std::optional<Value> value;
    uint64_t used = 0;
    Nanos made = SteadyClock();
    Id user = 0;  // Of a binary: the process that was last seen to have it.
  };

  std::optional<std::vector<StackFrame>> Walk(const StackCopy& stack, const AddressSpace& space,
                                              Files files, bool& met_new_code);
  const AddressSpace* SpaceOf(Id process, uint32_t pid, Files files, Nanos oldest);
  Binary* BinaryOf(const AddressSpace& space, const AddressSpace::Code& code, Files files);
  // See OwnCode::Vet.
  bool Vet(const StackCopy& stack, std::span<StackFrame> frames, Files files);
  RuntimeReader* ReaderOf(Id process) {
    return readers_ != nullptr ? readers_->Of(process) : nullptr;
  }
  void OpenReader(const StackCopy& stack, const AddressSpace& space);
  void Trim();

  Readers* readers_ = nullptr;
  absl::node_hash_map<Id, Kept<AddressSpace>> spaces_;
  absl::node_hash_map<std::string, Kept<Binary>> binaries_;
  absl::node_hash_map<Id, Authorship> authorships_;
  absl::node_hash_map<uint64_t, Kept<OwnCode>> codes_;  // By Authorship::family.
  uint64_t uses_ = 0;
};

}  // namespace stitch
