#include "base/core/keyed_hash.h"

#include <openssl/hmac.h>
#include <sys/random.h>

#include <array>

#include "base/core/descriptor.h"

namespace stitch {

std::string NewSecret() {
  std::string secret(kSecretBytes, 0);
  Must(getrandom(secret.data(), secret.size(), 0), "get random bytes");
  return secret;
}

uint64_t KeyedHash(std::string_view secret, std::string_view text) {
  std::array<uint64_t, 4> digest{};
  STITCH_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
                    reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest[0];
}

}  // namespace stitch
