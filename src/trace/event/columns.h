// The kinds of column in a batch's body. Readers throw Error.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/core/wire.h"
#include "trace/event/body_format.h"

namespace stitch::body {

// Whether a column is worth searching for repeated runs of bytes.
enum class Texture : uint8_t { kRepetitive, kNoisy };

void WriteColumn(std::string_view bytes, Texture texture, WireWriter& out);
// The result is a view of `room`, and has at most `limit` bytes.
WireReader ReadColumn(WireReader& in, size_t limit, std::string& room);

void WriteVarints(std::span<const uint32_t> numbers, Texture texture, WireWriter& out);

// A column of varints, unpacked.
class Varints {
 public:
  // Each is below `bound`. There are at most `most`, and that many may be read from `data`.
  void Read(WireReader& in, uint64_t bound, size_t most);

  const uint32_t* data() const { return numbers_.data(); }
  const uint32_t* end() const { return data() + size_; }

 private:
  std::string bytes_;
  std::vector<uint32_t> numbers_;
  size_t size_ = 0;
};

// A small number takes a byte. For any other that byte is this, and the rest is in a second column.
inline constexpr uint8_t kOverflow = 255;

template <typename NumberAt>
void WriteSmallNumbers(size_t count, NumberAt number_at, Texture texture, WireWriter& out) {
  std::string bytes(count, '\0');
  char* const first = bytes.data();
  WireWriter overflows;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t number = number_at(i);
    first[i] = static_cast<char>(std::min<uint64_t>(number, kOverflow));
    if (number >= kOverflow) [[unlikely]]
      overflows.Varint(number - kOverflow);
  }
  WriteColumn(bytes, texture, out);
  WriteColumn(overflows.view(), Texture::kNoisy, out);
}

class SmallNumbers {
 public:
  // Cheap to copy into a loop. Entries that overflow must be read in order, once each.
  struct Reader {
    uint64_t operator[](size_t i) const {
      const auto byte = static_cast<uint8_t>(bytes[i]);
      if (byte == kOverflow) [[unlikely]]
        return Overflow(*overflows);
      return byte;
    }

    std::string_view bytes;
    WireReader* overflows;
  };

  // There must be `count` of them.
  Reader Read(WireReader& in, size_t count);

 private:
  static uint64_t Overflow(WireReader& in);

  std::string bytes_;
  std::string overflow_bytes_;
  WireReader overflows_{{}};
};

}  // namespace stitch::body
