#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "trace/event/event.h"

namespace stitch {

// What stands before the four bytes of an IPv4 address.
inline constexpr std::array<uint8_t, 12> kMappedIpv4 = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255};

inline bool IsIpv4(const Endpoint& endpoint) {
  return std::equal(kMappedIpv4.begin(), kMappedIpv4.end(), endpoint.address.begin());
}

// No connection has a multicast address, so those that begin with this byte stand for names.
inline constexpr uint8_t kNamedAddress = 0xff;

// Stands for the Unix socket of that name.
Endpoint UnixEndpoint(std::string_view name);
inline bool IsUnix(const Endpoint& endpoint) {
  return endpoint == Endpoint{} || (endpoint.address[0] == kNamedAddress && endpoint.port == 0);
}
// Whether nothing tells it from another server's.
inline bool IsNameless(const Endpoint& server) {
  return server.port == 0 && server.address[0] != kNamedAddress;
}

// Whether it means another server on each host: a loopback address, or a Unix socket.
bool IsLocal(const Endpoint& endpoint);
// The same endpoint, unless it is local. Then it is one that no other host has.
Endpoint AsKnownTo(std::string_view host, const Endpoint& endpoint);

// Of an address that is not local, whatever its port.
uint32_t AddressHash(const Endpoint& endpoint);

std::string AddressText(const Endpoint& endpoint);  // "10.0.0.1" or "::1".
// "10.0.0.1:80" or "[::1]:80"; "unix" for a Unix socket.
std::string EndpointText(const Endpoint& endpoint);

// A key that both ends of a TCP connection have whatever their sequence numbers. A later connection
// may have it too, so it proves nothing, and its low bits say so.
inline constexpr uint64_t kByAddresses = 0xffffff;
uint64_t KeyByAddresses(const ObjectInfo& socket);
inline bool IsKeyByAddresses(uint64_t key) { return (key & kByAddresses) == kByAddresses; }

}  // namespace stitch
