#include "trace/event/columns.h"

#include "base/core/compress.h"

namespace stitch::body {
namespace {

constexpr size_t kMaxVarintBytes = 5;     // Of 32 bits,
constexpr size_t kMaxOverflowBytes = 10;  // and of 64.

}  // namespace

void WriteColumn(std::string_view bytes, Texture texture, WireWriter& out) {
  if (bytes.empty()) return out.String({});
  out.String(texture == Texture::kNoisy ? CompressNoise(bytes) : Compress(bytes));
}

WireReader ReadColumn(WireReader& in, size_t limit, std::string& room) {
  const std::string_view frame = in.String();
  if (frame.empty()) return WireReader(frame);
  Decompress(frame, limit, room);
  return WireReader(room);
}

void WriteVarints(std::span<const uint32_t> numbers, Texture texture, WireWriter& out) {
  std::string bytes(kMaxVarintBytes * numbers.size() + 1, '\0');
  char* next = bytes.data();
  for (uint32_t number : numbers) {
    for (; number >= 1 << 14; number >>= 7) *next++ = static_cast<char>(number | 0x80);
    // One byte and two are both common.
    const uint32_t two = number >= 0x80;
    next[0] = static_cast<char>(number | two << 7);
    next[1] = static_cast<char>(number >> 7);
    next += 1 + two;
  }
  WriteColumn({bytes.data(), next}, texture, out);
}

void Varints::Read(WireReader& in, uint64_t bound, size_t most) {
  const std::string_view column = ReadColumn(in, kMaxVarintBytes * most, bytes_).rest();
  uint32_t* out = Room(numbers_, std::max(column.size(), most));
  uint64_t number = 0;
  uint32_t shift = 0;
  uint64_t greatest = 0;
  for (const char byte : column) {
    const uint32_t more = Mask(byte < 0);
    number |= static_cast<uint64_t>(byte & 0x7f) << (shift & 63);
    greatest = std::max(greatest, number);
    *out = number;
    out += more + 1;
    number &= static_cast<int32_t>(more);
    shift = (shift + 7) & more;
  }
  size_ = out - data();
  if (shift != 0 || greatest >= bound || size_ > most) Malformed();
  std::fill(out, numbers_.data() + most, 0);
}

SmallNumbers::Reader SmallNumbers::Read(WireReader& in, size_t count) {
  const std::string_view bytes = ReadColumn(in, count, bytes_).rest();
  if (bytes.size() != count) Malformed();
  overflows_ = ReadColumn(in, kMaxOverflowBytes * count, overflow_bytes_);
  return {bytes, &overflows_};
}

uint64_t SmallNumbers::Overflow(WireReader& in) {
  return kOverflow + std::min(in.Varint(), uint64_t{1} << 54);
}

}  // namespace stitch::body
