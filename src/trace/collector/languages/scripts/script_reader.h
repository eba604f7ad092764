// What the readers of PHP and Ruby have in common.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "trace/collector/languages/frames.h"
#include "trace/collector/languages/reader.h"

namespace stitch {

using walked_memory = const ProcessMemory&;
inline uint64_t word_in(walked_memory memory, uint64_t address) { return memory.Word(address); }

#include "trace/collector/languages/scripts/bpf/walks.h"

class ScriptReader : public RuntimeReader {
 public:
  runtime_plan plan() const override { return {.kind = PLAN_SCRIPT, .script = plan_}; }
  void Finish(const StackCopy& stack, std::vector<StackFrame>& frames) override;
  void Forget() override { names_ = {}; }
  size_t MemoryBytes() const override { return names_.size() * kBytesForName; }

 protected:
  // `loop` is the native function that runs the language's code.
  ScriptReader(const Running& process, script_plan plan, std::string_view loop)
      : memory_(process.memory), plan_(plan), loop_(loop) {}

  // As a trail would have that address now.
  virtual uint64_t PlaceOf(uint64_t address) const = 0;
  virtual StackFrame Name(uint64_t address) const = 0;

  ProcessMemory memory_;
  script_plan plan_;

 private:
  std::vector<uint64_t> TrailOfSleeper(uint64_t thread) const;

  std::string_view loop_;
  absl::flat_hash_map<uint64_t, StackFrame> names_;
};

}  // namespace stitch
