#include "trace/collector/languages/java/frame_size.h"

#include <algorithm>

namespace stitch {
namespace {

int32_t OnArm64(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address) {
  const auto moves_stack = [](uint32_t one) { return (one & 0xbf8003ff) == 0x910003ff; };
  if (address < blob.body) {
    const auto done = memory.Array<uint32_t>(blob.begin, (address - blob.begin) / 4);
    return std::ranges::any_of(done, moves_stack) ? blob.frame_bytes : kBareFrame;
  }
  // A method ends with `add sp`, three instructions that poll, and `ret`.
  constexpr uint32_t kReturn = 0xd65f03c0;
  const std::vector<uint32_t> next = memory.Array<uint32_t>(address, 4);
  const auto end = std::ranges::find(next, kReturn);
  const bool left = end != next.end() && std::none_of(next.begin(), end, moves_stack);
  return left ? kBareFrame : blob.frame_bytes;
}

int32_t OnX86(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address) {
  constexpr int32_t kReturnAddress = kBareFrame, kAndFramePointer = 16;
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
  const bool left =
      next.starts_with("\x49\x3b\x67") || next.starts_with("\x49\x3b\xa7") ||
      next.starts_with('\xc3') ||
      ((next.starts_with("\x0f\x87") || next.starts_with("\x0f\x85")) && next.ends_with('\xc3'));
  return left ? kReturnAddress : blob.frame_bytes;
}

}  // namespace

int32_t FrameBytesAt(const ProcessMemory& memory, const CodeBlob& blob, uint64_t address) {
  return (kArm64 ? OnArm64 : OnX86)(memory, blob, address);
}

}  // namespace stitch
