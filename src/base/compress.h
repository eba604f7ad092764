#pragma once

#include <string>
#include <string_view>

namespace stitch {

// One zstd frame. Negative levels trade size for speed.
std::string Compress(std::string_view bytes, int level = 1);

// Replaces `out`. Throws Error if `frame` is damaged or holds more than `limit` bytes.
void Decompress(std::string_view frame, size_t limit, std::string& out);

}  // namespace stitch
