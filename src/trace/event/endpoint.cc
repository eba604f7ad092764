#include "trace/event/endpoint.h"

#include <arpa/inet.h>
#include <fmt/core.h>

namespace stitch {

std::string EndpointText(const Endpoint& endpoint) {
  if (endpoint == Endpoint{}) return "unix";
  const auto& address = endpoint.address;
  if (IsIpv4(endpoint)) {
    return fmt::format("{}.{}.{}.{}:{}", address[12], address[13], address[14], address[15],
                       endpoint.port);
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, address.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), endpoint.port);
}

}  // namespace stitch
