// Calls and replies as a stream of bytes. See docs/formats/transport.md.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace stitch {

struct Frame {
  enum class Kind : uint8_t { kCall, kReply, kFailure };

  Kind kind = Kind::kCall;
  uint64_t call = 0;  // Chosen by the caller, and repeated in the answer.
  std::string text;   // A call's method, or a failure's reason.
  Message message;
};

size_t MessageSize(const Message& message);

// The pieces to send, in order. The parts are among them, not copied.
std::vector<Bytes> EncodeFrame(Frame frame);

// Puts frames together from pieces that are cut anywhere.
class FrameReader {
 public:
  explicit FrameReader(size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  // Appends the frames that `piece` completes. Throws Error for a malformed or oversized one.
  void Feed(std::string_view piece, std::vector<Frame>& frames);

 private:
  size_t max_message_bytes_;
  std::string length_;
  std::shared_ptr<char[]> body_;
  size_t size_ = 0;
  size_t filled_ = 0;
};

}  // namespace stitch
