#include "base/core/lz4_block.h"

#include <lz4.h>

#include "base/core/error.h"

namespace stitch {
namespace {

// Nothing that LZ4 makes expands further.
constexpr size_t kMaxExpansion = 256;

}  // namespace

std::string_view CompressLz4(std::string_view bytes, std::string& room) {
  if (bytes.size() > LZ4_MAX_INPUT_SIZE) throw Error("cannot compress {} bytes", bytes.size());
  const int bound = LZ4_compressBound(bytes.size());
  if (std::ssize(room) < bound) room.resize(bound);
  const int size = LZ4_compress_default(bytes.data(), room.data(), bytes.size(), bound);
  STITCH_CHECK(size > 0);
  return std::string_view(room).substr(0, size);
}

void DecompressLz4(std::string_view block, size_t size, std::string_view what, std::string& out) {
  const bool possible = size <= block.size() * kMaxExpansion && size <= LZ4_MAX_INPUT_SIZE;
  if (possible) out.resize(size);
  if (!possible ||
      LZ4_decompress_safe(block.data(), out.data(), block.size(), size) != static_cast<int>(size)) {
    throw Error("{} is damaged", what);
  }
}

}  // namespace stitch
