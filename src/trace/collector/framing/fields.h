#pragma once

#include <utility>

#include "trace/collector/framing/transfer.h"

namespace stitch::framing {

// Reads a big-endian message. Past the end of the bytes, every number is 0.
class Fields {
 public:
  explicit Fields(std::string_view bytes) : rest_(bytes) {}

  std::string_view Take(size_t bytes) {
    whole_ &= bytes <= rest_.size();
    return std::exchange(rest_, rest_.substr(std::min(bytes, rest_.size()))).substr(0, bytes);
  }
  uint32_t Number(size_t bytes) { return BigEndian(Take(bytes)); }
  uint64_t Long() {
    const uint64_t high = Number(4);
    return high << 32 | Number(4);
  }
  bool whole() const { return whole_; }

  // The rest are Kafka's. In its later versions lengths are `compact`.
  uint32_t Varint() {
    uint32_t number = 0;
    for (uint32_t shift = 0, byte = 128; byte >= 128 && shift < 32; shift += 7) {
      byte = Number(1);
      number |= (byte & 127) << shift;
    }
    return number;
  }
  uint32_t Count(bool compact) { return compact ? Varint() : Number(4); }
  std::string_view String(bool compact) {
    const uint32_t size = compact ? (Varint() - 1) & kNull : Number(2);
    return Take(size == kNull ? 0 : size);
  }
  void SkipTags() {
    for (uint32_t left = Varint(); left != 0 && whole_; --left) Varint(), Take(Varint());
  }
  // Calls `read` for each element of an array, as far as they are seen.
  void ForEach(bool compact, const auto& read) {
    for (auto left = static_cast<int32_t>(Count(compact) - (compact ? 1 : 0)); left > 0 && whole_;
         --left) {
      read();
      if (compact) SkipTags();
    }
  }

 private:
  static constexpr uint32_t kNull = 0xffff;

  std::string_view rest_;
  bool whole_ = true;
};

}  // namespace stitch::framing
