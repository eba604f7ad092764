#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/error.h"
#include "base/core/wire.h"

namespace stitch {

// Reads the byte that gives a format's version. `what` begins the error, as in "the batch".
inline void ExpectVersion(WireReader& in, uint8_t version, std::string_view what) {
  if (const auto found = in.Fixed<uint8_t>(); found != version) {
    throw Error("{} has format version {}, and this program reads {}", what, found, version);
  }
}

// The same for a format whose versions from `oldest` to `newest` are all read.
inline uint8_t ReadVersion(WireReader& in, uint8_t oldest, uint8_t newest, std::string_view what) {
  const auto found = in.Fixed<uint8_t>();
  if (found < oldest || found > newest) {
    throw Error("{} has format version {}, and this program reads {} to {}", what, found, oldest,
                newest);
  }
  return found;
}

}  // namespace stitch
