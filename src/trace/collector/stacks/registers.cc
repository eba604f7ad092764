#include "trace/collector/stacks/registers.h"

#include <cstring>

#include "base/core/machine.h"

namespace stitch {
namespace {

constexpr uint64_t kWord = sizeof(uint64_t);

std::optional<uint64_t> WordAt(std::span<const uint8_t> bytes, uint64_t offset) {
  if (offset >= bytes.size() || offset + kWord > bytes.size()) return std::nullopt;
  uint64_t word = 0;
  std::memcpy(&word, bytes.data() + offset, kWord);
  return word;
}

// arm64 may sign a return address, in its top bits.
uint64_t Unsigned(uint64_t address) { return kArm64 ? address << 16 >> 16 : address; }

}  // namespace

uint64_t Registers::BareReturn() const { return kArm64 ? stack_.lr : Read(sp_).value_or(0); }

std::optional<uint64_t> Registers::Read(uint64_t address) const {
  const auto word = WordAt(stack_.bytes, address - stack_.sp);
  return word ? word : WordAt(stack_.outer_bytes, address - stack_.outer_address);
}

Registers::Step Registers::Return(const CodeSite& site) {
  const uint64_t caller =
      (site.base == CodeSite::Base::kStackPointer ? sp_ : bp_) + site.frame_size;
  const bool in_register = site.saved_return == 0;
  if (site.base == CodeSite::Base::kOutermost || (in_register ? !innermost_ : caller <= sp_))
    return Step::kOutermost;
  const auto returns_to = in_register ? stack_.lr : Read(caller + site.saved_return);
  if (!returns_to) return Step::kNotCopied;
  // In an epilogue, the saved value is below the stack pointer and already back in its register.
  if (site.saved_frame_pointer != 0) bp_ = Read(caller + site.saved_frame_pointer).value_or(bp_);
  sp_ = caller;
  ip_ = Unsigned(*returns_to) - 1;
  innermost_ = false;
  return *returns_to != 0 ? Step::kCaller : Step::kOutermost;
}

bool Registers::Resume(uint64_t call, const CodeSite& site) {
  if (sp_ >= stack_.outer_address) return false;
  for (uint64_t at = stack_.outer_address + kWord; const auto word = Read(at); at += kWord) {
    if (Unsigned(*word) != call + 1) continue;
    ip_ = call;
    sp_ = at - site.saved_return;
    // A function that keeps a frame pointer saves its caller's next to the return address.
    if (site.base == CodeSite::Base::kFramePointer) bp_ = Read(at - kWord).value_or(0);
    return true;
  }
  return false;
}

}  // namespace stitch
