#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "trace/collector/stacks/binary.h"
#include "trace/event/event.h"

namespace stitch {

// A thread's registers and the top of its stack, as the kernel side copied them.
struct StackCopy {
  Id process = 0;
  uint32_t pid = 0;
  uint64_t ip = 0;
  uint64_t sp = 0;
  uint64_t bp = 0;
  std::span<const uint8_t> bytes;  // From `sp` up.
  uint64_t lr = 0;                 // arm64's link register.
  // Of a deep stack, also the outermost frames. What lies between the two was not copied.
  uint64_t outer_address = 0;
  std::span<const uint8_t> outer_bytes;
  std::span<const uint64_t> trail;  // A runtime's frames that are kept elsewhere, innermost first.
  uint64_t sleeper = 0;  // The thread's pointer, if it still sleeps and nothing has been copied.
};

// Steps from a frame to its caller's within a copy of a stack.
class Registers {
 public:
  explicit Registers(const StackCopy& stack)
      : stack_(stack), ip_(stack.ip), sp_(stack.sp), bp_(stack.bp) {}

  // Within the instruction that is running, or that made the call.
  uint64_t instruction() const { return ip_; }
  uint64_t sp() const { return sp_; }
  uint64_t bp() const { return bp_; }
  bool innermost() const { return innermost_; }
  // Where the innermost function returns to, if it has not begun to make its frame.
  uint64_t BareReturn() const;

  // Nothing if it was not copied.
  std::optional<uint64_t> Read(uint64_t address) const;

  enum class Step : uint8_t { kCaller, kOutermost, kNotCopied };
  Step Return(const CodeSite& site);
  void SkipTo(uint64_t sp) { sp_ = std::max(sp_, sp); }

  // Skips what was not copied of a recursion, to its next frame that the outer part has. `call` is
  // where the recursion calls itself, and `site` describes that.
  bool Resume(uint64_t call, const CodeSite& site);

 private:
  const StackCopy& stack_;
  uint64_t ip_, sp_, bp_;
  bool innermost_ = true;
};

}  // namespace stitch
