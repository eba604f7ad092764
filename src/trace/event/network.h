// The network of an address, as far as an address alone can tell it.
#pragma once

#include <cstring>

#include "base/core/hash.h"
#include "trace/event/endpoint.h"

namespace stitch {

// Of its first 16 bits, or 48 for IPv6. Kubernetes and the clouds deal out containers' addresses
// from pools of that size or less. It is never 0.
inline uint32_t NetworkHash(const Endpoint& endpoint) {
  uint64_t prefix = 0;
  IsIpv4(endpoint) ? std::memcpy(&prefix, &endpoint.address[kMappedIpv4.size() - 2], 4)
                   : std::memcpy(&prefix, endpoint.address.data(), 6);
  return Mix(prefix, IsIpv4(endpoint)) | 1;
}

}  // namespace stitch
