#include "trace/event/columns.h"

#include <cstring>

#include "base/core/compress.h"

namespace stitch::body {
namespace {

constexpr size_t kMaxVarintBytes = 5;     // Of 32 bits,
constexpr size_t kMaxOverflowBytes = 10;  // and of 64.

// On a shorter column zstd saves little more than its own header, and takes 10 µs to set up.
constexpr size_t kLeastPacked = 96;
constexpr size_t kLeastPackedNoise = 192;
constexpr char kPlain = 0;  // No zstd frame begins with it.

// Sums in blocks that fit 16 bits, so that the compiler can add many at once.
template <typename Term>
uint64_t SumOver(std::span<const uint8_t> bytes, Term term) {
  constexpr size_t kBlock = 256;
  uint64_t sum = 0;
  for (; bytes.size() >= kBlock; bytes = bytes.subspan(kBlock)) {
    uint16_t part = 0;
    for (const uint8_t byte : bytes.first<kBlock>()) part += term(byte);
    sum += part;
  }
  for (const uint8_t byte : bytes) sum += term(byte);
  return sum;
}

}  // namespace

void WriteColumn(std::string_view bytes, Texture texture, WireWriter& out) {
  if (bytes.empty()) return out.String({});
  if (bytes.size() >= (texture == Texture::kNoisy ? kLeastPackedNoise : kLeastPacked))
    return out.String(texture == Texture::kNoisy ? CompressNoise(bytes) : Compress(bytes));
  out.Varint(bytes.size() + 1);
  out.Raw({&kPlain, 1});
  out.Raw(bytes);
}

WireReader ReadColumn(WireReader& in, size_t limit, std::string& room) {
  const std::string_view frame = in.String();
  if (frame.empty()) return WireReader(frame);
  if (frame[0] == kPlain) {
    if (frame.size() - 1 > limit) Malformed();
    return WireReader(room = frame.substr(1));
  }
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

void Varints::Read(WireReader& in, size_t most) {
  const std::string_view column = ReadColumn(in, kMaxVarintBytes * most, bytes_).rest();
  if (!column.empty() && column.back() < 0) Malformed();
  // From the back, a number's bytes come with the highest first, and so need no count of shifts.
  uint32_t* out = end_ = Room(numbers_, column.size() + 1) + column.size();
  uint32_t number = 0;
#pragma clang loop unroll_count(4)
  for (const char* next = column.data() + column.size(); next != column.data();) {
    const int64_t byte = *--next;  // NOLINT(bugprone-signed-char-misuse)
    const int64_t continued = byte >> 7;
    number = (number << 7 & continued) | (byte & 0x7f);
    out += ~continued;
    *out = number;
  }
  first_ = out;
  if (size() > most) Malformed();
}

SmallNumbers::Reader SmallNumbers::Read(WireReader& in, size_t count) {
  const std::string_view bytes = ReadColumn(in, count, room_).rest();
  if (bytes.size() != count) Malformed();
  bytes_ = {reinterpret_cast<const uint8_t*>(bytes.data()), count};
  WireReader overflows = ReadColumn(in, kMaxOverflowBytes * count, overflow_room_);
  large_.resize(SumOver(bytes_, [](uint8_t byte) { return byte == kOverflow; }));
  for (uint64_t& number : large_)
    number = kOverflow + std::min(overflows.Varint(), uint64_t{1} << 54);
  return {bytes_.data(), large_.data()};
}

uint64_t SmallNumbers::Sum() const {
  uint64_t sum = SumOver(bytes_, [](uint8_t byte) { return byte; });
  for (const uint64_t number : large_) sum = std::min(sum + number - kOverflow, uint64_t{1} << 63);
  return sum;
}

uint64_t SmallNumbers::Greatest() const {
  if (!large_.empty()) return std::ranges::max(large_);
  uint8_t greatest = 0;
  for (const uint8_t byte : bytes_) greatest = std::max(greatest, byte);
  return greatest;
}

void SmallNumbers::CopyTo(uint32_t* __restrict numbers) const {
  std::ranges::copy(bytes_, numbers);
  const uint8_t* at = bytes_.data();
  for (const uint64_t number : large_) {
    at =
        static_cast<const uint8_t*>(std::memchr(at, kOverflow, bytes_.data() + bytes_.size() - at));
    numbers[at++ - bytes_.data()] = std::min<uint64_t>(number, UINT32_MAX);
  }
}

}  // namespace stitch::body
