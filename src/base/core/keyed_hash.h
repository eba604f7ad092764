#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace stitch {

inline constexpr size_t kSecretBytes = 32;

// Random bytes that nobody can guess.
std::string NewSecret();

// HMAC-SHA256, cut to 64 bits.
uint64_t KeyedHash(std::string_view secret, std::string_view text);

}  // namespace stitch
