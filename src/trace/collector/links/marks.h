// What a call may repeat of the request that it is made for. These hashes stay in the collector.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace stitch::links {

// The ids come first, and of the others the most telling.
enum Mark : uint8_t { kSpan, kTrace, kRequestId, kTargetAndUser, kTarget, kUser, kMarks };

inline constexpr bool IsId(size_t mark) { return mark <= kRequestId; }

class Marks {
 public:
  // Whether a header that starts so can matter, in either case.
  static bool MayMatter(std::string_view start);

  void NoteHeader(std::string_view name, std::string_view value);
  // After the headers.
  void NoteTarget(std::string_view method, std::string_view target);

  // 0 if the message has none.
  uint64_t operator[](size_t mark) const { return hashes_[mark]; }

 private:
  std::array<uint64_t, kMarks> hashes_{};
};

}  // namespace stitch::links
