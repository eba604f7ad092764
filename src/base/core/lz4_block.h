// Faster and larger than base/compress.h. A block does not hold its plain size.
#pragma once

#include <string>
#include <string_view>

namespace stitch {

// Returns a view into `room`, which can be used again. Throws Error past 2 GB.
std::string_view CompressLz4(std::string_view bytes, std::string& room);

// Replaces `out`. Throws Error, which begins with `what`, unless `block` holds `size` bytes.
void DecompressLz4(std::string_view block, size_t size, std::string_view what, std::string& out);

}  // namespace stitch
