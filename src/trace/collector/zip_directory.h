// Reads the directory of a ZIP archive, such as a jar or a zipapp. Any bytes are safe to give it.
#pragma once

#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace stitch {

// Gives a file's bytes, or fewer if it ends or fails.
using ReadBytes = std::function<std::string(uint64_t offset, uint64_t size)>;

// A number in a file's record. 0 past the end.
template <typename Number>
uint64_t FieldAt(std::string_view bytes, size_t at) {
  Number number = 0;
  if (at + sizeof number <= bytes.size()) std::memcpy(&number, bytes.data() + at, sizeof number);
  return number;
}

struct ZipMember {
  std::string_view name;   // Valid during the visit.
  bool is_stored = false;  // And not compressed.
  uint64_t head_at = 0;
  uint64_t packed_size = 0;
  uint64_t size = 0;

  uint64_t DataAt(const ReadBytes& read) const;
  // Nothing if it is damaged, longer than `most`, or compressed by another method than deflate.
  std::optional<std::string> Unpack(const ReadBytes& read, size_t most) const;
};

// Returns false if there is no archive between `begin` and `end`.
bool ForEachInZip(const ReadBytes& read, uint64_t begin, uint64_t end,
                  const std::function<void(const ZipMember&)>& visit);

}  // namespace stitch
