#include "trace/collector/languages/java/machine_code.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "trace/collector/runtimes/instructions.h"

namespace stitch {
namespace {

using Forms = std::initializer_list<std::string_view>;

bool StartsWithAny(std::string_view code, Forms forms) {
  return std::ranges::any_of(forms, [&](auto form) { return code.starts_with(form); });
}

// `test [register], eax`.
bool IsPoll(std::string_view code) {
  if (code.starts_with('\x41')) code.remove_prefix(1);
  return code.size() >= 2 && code[0] == '\x85' && (code[1] & 0xB8) == 0;
}

// Within `code`, which is at `base`.
bool Reaches(std::string_view code, uint64_t base, const CodeBlob& blob, uint64_t from,
             uint64_t to) {
  constexpr size_t kMostInstructions = 600;
  absl::flat_hash_set<uint64_t> seen;
  for (std::deque starts = {from}; !starts.empty(); starts.pop_front()) {
    for (uint64_t at = starts.front(); at - base < code.size();) {
      if (at == to) return true;
      if (seen.size() == kMostInstructions || !seen.insert(at).second ||
          (at != from && blob.MarkAt(at) != nullptr))
        break;
      const std::optional<Instruction> one = DecodeOne(code.substr(at - base), at);
      if (!one || one->flow == Instruction::Flow::kReturn) break;
      if (one->flow == Instruction::Flow::kBranch) starts.push_back(one->target);
      at = one->flow == Instruction::Flow::kJump ? one->target : one->end;
    }
  }
  return false;
}

}  // namespace

bool LoopsThroughPoll(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address,
                      uint64_t poll) {
  constexpr uint64_t kReach = 2048;
  if (!IsPoll(memory.Bytes(poll, 3))) return false;
  const uint64_t base = address - std::min(address - blob.begin, kReach);
  const std::string code = memory.Bytes(base, std::min(blob.end - base, 2 * kReach));
  return Reaches(code, base, blob, address, poll) && Reaches(code, base, blob, poll, address);
}

int32_t FrameBytesAt(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address) {
  constexpr int32_t kReturnAddress = 8, kAndFramePointer = 16;
  if (address < blob.body) {
    const std::string done = memory.Bytes(blob.begin, address - blob.begin);
    // `sub rsp` makes the frame, after `push rbp` and perhaps `mov rbp, rsp`.
    if (done.find("\x48\x83\xec") != done.npos || done.find("\x48\x81\xec") != done.npos)
      return blob.frame_bytes;
    return done.ends_with('\x55') || done.ends_with("\x55\x48\x8b\xec") ? kAndFramePointer
                                                                        : kReturnAddress;
  }
  // A method ends with `pop rbp`, `cmp rsp, [r15 + poll]`, `ja` and `ret`.
  const std::string next = memory.Bytes(address, 7);
  if (next.starts_with('\x5d')) return kAndFramePointer;
  const bool left = StartsWithAny(next, {"\x49\x3b\x67", "\x49\x3b\xa7", "\xc3"}) ||
                    (StartsWithAny(next, {"\x0f\x87", "\x0f\x85"}) && next.ends_with('\xc3'));
  return left ? kReturnAddress : blob.frame_bytes;
}

}  // namespace stitch
