// The interface behind which each folder here names the functions of one language's runtime.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "trace/collector/languages/bpf/plans.h"
#include "trace/collector/process_memory.h"
#include "trace/collector/runtimes/elf_image.h"
#include "trace/collector/stacks/registers.h"
#include "trace/collector/stacks/stack_frame.h"

namespace stitch {

// Of one process, whose memory may hold anything by the time that a stack is unwound. A call that
// throws Error switches the reader off.
class RuntimeReader {
 public:
  virtual ~RuntimeReader() = default;

  // For each frame that no file's unwind table describes. If it is the runtime's, this appends its
  // functions and moves `registers` to its caller.
  virtual std::optional<Registers::Step> Unwind(Registers& /*registers*/, bool /*in_file*/,
                                                std::vector<StackFrame>& /*frames*/) {
    return std::nullopt;
  }

  // After the last frame. It adds those that are not on the machine's stack.
  virtual void Finish(const StackCopy& /*stack*/, std::vector<StackFrame>& /*frames*/) {}

  // For what the kernel side must read while the thread stands still.
  virtual runtime_plan plan() const { return {}; }

  // Drops what it remembers by address. The runtime may have put something else there.
  virtual void Forget() = 0;
  virtual size_t MemoryBytes() const = 0;
};

struct Release {
  std::string name;  // Such as "Java 21".
  bool known = false;
};

// A process, and the file that holds its runtime.
struct Running {
  ProcessMemory memory;
  const ElfImage& file;
  uint64_t bias;

  uint64_t AddressOf(std::string_view symbol) const { return file.Exported(symbol).address + bias; }
};

struct Language {
  // Nothing if the file does not hold this runtime.
  std::optional<Release> (*release)(const ElfImage& file);
  // For a known release. Null while the runtime is still starting. Throws Error.
  std::unique_ptr<RuntimeReader> (*open)(const Running& process);
};

extern const Language kJava, kPhp, kPython, kRuby, kV8;

}  // namespace stitch
