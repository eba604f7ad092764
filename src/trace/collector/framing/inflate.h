#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace stitch::framing {

// In the order of MongoDB's numbers for them.
enum class Codec : uint8_t { kNone, kSnappy, kZlib, kZstd };

// Up to `most` bytes of what `packed` holds. It may be cut short or damaged, and then gives fewer.
std::string InflateStart(Codec codec, std::string_view packed, size_t most);

}  // namespace stitch::framing
