#include "trace/collector/languages/text.h"

#include <filesystem>

#include "trace/collector/languages/frames.h"

namespace stitch {

std::string WideText(const ProcessMemory& memory, uint64_t address, uint64_t length, size_t width) {
  constexpr char32_t kFirstSurrogate = 0xD800;
  if (length > kLongestText || width == 0 || width > sizeof(char32_t)) return "";
  const std::string bytes = memory.Bytes(address, length * width);
  if (bytes.size() != length * width) return "";
  std::u32string letters(length, 0);
  for (size_t at = 0; at < length; ++at) {
    bytes.copy(reinterpret_cast<char*>(&letters[at]), width, at * width);
    if (letters[at] >= kFirstSurrogate) letters[at] = '?';
  }
  return std::filesystem::path(letters);  // The library's one conversion that is not deprecated.
}

std::string Utf8Text(const ProcessMemory& memory, uint64_t address, uint64_t length) try {
  if (length > kLongestText) return "";
  const std::string bytes = memory.Bytes(address, length);
  return bytes.size() == length ? std::filesystem::path(std::filesystem::path(bytes).u32string())
                                : "";
} catch (const std::filesystem::filesystem_error&) {
  return "";
}

}  // namespace stitch
