#include "trace/event/endpoint.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <bit>

#include "base/core/hash.h"

namespace stitch {
namespace {

uint64_t HashOf(const Endpoint& end) {
  return HashBytes({reinterpret_cast<const char*>(end.address.data()), end.address.size()},
                   end.port);
}

Endpoint Named(uint64_t hash, uint16_t port) {
  return {std::bit_cast<decltype(Endpoint::address)>(std::array<uint64_t, 2>{kNamedAddress, hash}),
          port};
}

}  // namespace

Endpoint UnixEndpoint(std::string_view name) { return Named(HashBytes(name, 0), 0); }

bool IsLocal(const Endpoint& endpoint) {
  const auto& address = endpoint.address;
  if (IsIpv4(endpoint)) return address[12] == 127;
  return address[0] == kNamedAddress || std::count(address.begin(), address.end() - 1, 0) == 15;
}

Endpoint AsKnownTo(std::string_view host, const Endpoint& endpoint) {
  return IsLocal(endpoint) ? Named(HashBytes(host, HashOf(endpoint)), endpoint.port) : endpoint;
}

uint32_t AddressHash(const Endpoint& endpoint) { return HashOf({endpoint.address}); }

std::string AddressText(const Endpoint& endpoint) {
  const auto& address = endpoint.address;
  if (IsIpv4(endpoint))
    return fmt::format("{}.{}.{}.{}", address[12], address[13], address[14], address[15]);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

std::string EndpointText(const Endpoint& endpoint) {
  if (IsUnix(endpoint)) return "unix";
  return IsIpv4(endpoint) ? fmt::format("{}:{}", AddressText(endpoint), endpoint.port)
                          : fmt::format("[{}]:{}", AddressText(endpoint), endpoint.port);
}

uint64_t KeyByAddresses(const ObjectInfo& socket) {
  const uint64_t local = HashOf(socket.local), remote = HashOf(socket.remote);
  return (socket.accepted ? Mix(remote, local) : Mix(local, remote)) | kByAddresses;
}

}  // namespace stitch
