#pragma once

#include <algorithm>
#include <array>
#include <string>

#include "trace/event/event.h"

namespace stitch {

// What stands before the four bytes of an IPv4 address.
inline constexpr std::array<uint8_t, 12> kMappedIpv4 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255};

inline bool IsIpv4(const Endpoint& endpoint) {
  return std::equal(kMappedIpv4.begin(), kMappedIpv4.end(), endpoint.address.begin());
}

// "10.0.0.1:80" or "[::1]:80"; "unix" for a Unix socket.
std::string EndpointText(const Endpoint& endpoint);

}  // namespace stitch
