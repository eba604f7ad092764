#include "trace/collector/languages/java/frame_size.h"

namespace stitch {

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
  const bool left =
      next.starts_with("\x49\x3b\x67") || next.starts_with("\x49\x3b\xa7") ||
      next.starts_with('\xc3') ||
      ((next.starts_with("\x0f\x87") || next.starts_with("\x0f\x85")) && next.ends_with('\xc3'));
  return left ? kReturnAddress : blob.frame_bytes;
}

}  // namespace stitch
