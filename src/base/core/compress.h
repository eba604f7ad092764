#pragma once

#include <string>
#include <string_view>

namespace stitch {

// One zstd frame. Negative levels trade size for speed.
std::string Compress(std::string_view bytes, int level = 1);

// One zstd frame, for bytes that are unevenly common but do not come in repeated runs.
std::string CompressNoise(std::string_view bytes);

// Replaces `out`. Throws Error if `frame` is damaged or holds more than `limit` bytes.
void Decompress(std::string_view frame, size_t limit, std::string& out);

}  // namespace stitch
