// The bytes of one read or write, as far as they were copied, and ways to read them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/time.h"

namespace stitch::framing {

enum Side : uint8_t { kIn, kOut };

inline Side Opposite(Side side) { return side == kIn ? kOut : kIn; }

struct Piece {
  uint32_t offset = 0;  // In the transfer.
  std::string_view bytes;
};

struct Transfer {
  // The bytes at its start and at its end. Empty if they are hidden.
  std::string_view head() const {
    return !pieces.empty() && pieces[0].offset == 0 ? pieces[0].bytes : std::string_view();
  }
  bool has_tail() const {
    return !pieces.empty() && pieces.back().offset + pieces.back().bytes.size() == size;
  }
  bool EndsWith(std::string_view tail) const;
  // All but its first `bytes`. The result's pieces are kept in `room`.
  Transfer After(uint32_t bytes, std::vector<Piece>& room) const;

  Side side = kIn;
  uint32_t position = 0;
  uint32_t size = 0;
  std::span<const Piece> pieces;  // In order, apart and not empty. Other bytes are hidden.
  // A reply can be read on one thread before the write of its request has returned on another.
  bool overtakes = false;  // A read, while a write is under way.
  bool overtaken = false;  // That write.
  Nanos time = 0;
  bool crowded = false;      // It may have found the ring of excerpts full.
  uint16_t whole_reply = 0;  // The status, if it is one HTTP/1 reply. It then has no pieces.
  bool two_bytes = false;    // A write of TLS that begins with so much plaintext, and so no alert.
};

// A place in a transfer.
class Cursor {
 public:
  explicit Cursor(const Transfer& transfer) : transfer_(transfer) {}

  const Transfer& transfer() const { return transfer_; }
  uint32_t position() const { return transfer_.position + offset_; }
  bool done() const { return offset_ == transfer_.size; }

  // The next bytes, up to the end of their piece. Empty if they are hidden.
  std::string_view Visible() const {
    if (piece_ == transfer_.pieces.size()) return {};
    const Piece& piece = transfer_.pieces[piece_];
    return offset_ < piece.offset ? std::string_view() : piece.bytes.substr(offset_ - piece.offset);
  }

  // Returns how many of them the transfer had.
  uint32_t Advance(uint64_t bytes) {
    const uint32_t step = std::min<uint64_t>(bytes, transfer_.size - offset_);
    offset_ += step;
    for (; piece_ < transfer_.pieces.size(); ++piece_) {
      const Piece& piece = transfer_.pieces[piece_];
      if (offset_ < piece.offset + piece.bytes.size()) break;
    }
    return step;
  }

  void Finish() { Advance(transfer_.size); }

 private:
  const Transfer& transfer_;
  size_t piece_ = 0;
  uint32_t offset_ = 0;
};

enum class Got : uint8_t { kAll, kPart, kHidden };

// A few bytes that may be spread over transfers.
template <size_t capacity>
class Gathered {
 public:
  // Takes bytes until it has `wanted`, or is full.
  [[gnu::always_inline]] Got Fill(Cursor& cursor, size_t wanted) {
    wanted = std::min(wanted, capacity);
    const std::string_view visible = cursor.Visible();
    if (size_ != 0 || visible.size() <= wanted - 1) return FillInParts(cursor, wanted);
    visible.copy(bytes_.data(), wanted);
    size_ = cursor.Advance(wanted);
    return Got::kAll;
  }

  std::string_view view() const { return {bytes_.data(), size_}; }
  size_t size() const { return size_; }
  void Clear() { size_ = 0; }

 private:
  Got FillInParts(Cursor& cursor, size_t wanted) {
    while (size_ < wanted) {
      if (cursor.done()) return Got::kPart;
      const size_t count = cursor.Visible().copy(bytes_.data() + size_, wanted - size_);
      if (count == 0) return Got::kHidden;
      size_ += cursor.Advance(count);
    }
    return Got::kAll;
  }

  std::array<char, capacity> bytes_{};
  uint8_t size_ = 0;
};

// The start of a message's body, up to its first hidden byte.
class BodyStart {
 public:
  static constexpr size_t kLongest = 16 << 10;

  // As Cursor::Advance. It keeps no more than the first `wanted` bytes of the body.
  uint32_t Advance(Cursor& cursor, uint32_t bytes, size_t wanted = kLongest);
  // Or, as Gathered::Fill, it takes only bytes that it keeps.
  Got Fill(Cursor& cursor, size_t wanted);
  void Clear();

  std::string_view view() const { return bytes_; }
  bool whole() const { return whole_; }
  size_t Footprint() const { return bytes_.capacity(); }

 private:
  std::string bytes_;
  bool whole_ = true;
};

// Lines that may be spread over transfers. Of a long one that is, it keeps the start.
class LineReader {
 public:
  static constexpr size_t kLongest = 1024;

  // With kAll, `line` has no line end, and lasts until the next call.
  Got Next(Cursor& cursor, std::string_view& line);

  // The same for a line that is all at the start of `text`, from which it is removed.
  static bool TakeWhole(std::string_view& text, std::string_view& line) {
    const size_t end = text.find('\n');
    if (end == text.npos) return false;
    line = text.substr(0, std::min(end, kLongest));
    text.remove_prefix(end + 1);
    if (line.ends_with('\r')) line.remove_suffix(1);
    return true;
  }

  bool inside() const { return inside_; }
  // Of the line that it is inside.
  std::string_view start() const { return start_; }

 private:
  std::string start_;
  bool inside_ = false;
};

inline uint32_t BigEndian(std::string_view bytes) {
  uint32_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

inline uint32_t LittleEndian(std::string_view bytes) {
  uint32_t number = 0;
  for (size_t at = bytes.size(); at-- > 0;) number = number << 8 | static_cast<uint8_t>(bytes[at]);
  return number;
}

}  // namespace stitch::framing
