#include "explain/owner.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace stitch {

std::string EndpointText(const Endpoint& endpoint) {
  if (endpoint == Endpoint{}) return "unix";
  constexpr std::array<uint8_t, 12> kMapped = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  const auto& address = endpoint.address;
  if (std::equal(kMapped.begin(), kMapped.end(), address.begin())) {
    return fmt::format("{}.{}.{}.{}:{}", address[12], address[13], address[14], address[15],
                       endpoint.port);
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, address.data(), text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), endpoint.port);
}

std::string_view LastTier(std::string_view route) {
  if (route.ends_with(kRouteEnd)) route.remove_suffix(1);
  return route.substr(route.rfind(kRouteEnd) + 1);
}

std::string_view TierOf(const Owner& owner) {
  return IsRemote(owner.kind) ? kKindNames[static_cast<size_t>(owner.kind)] : LastTier(owner.route);
}

uint32_t CalleeOf(const Request& request, const Step& step) {
  const uint32_t call = request.nodes[step.node].hop.segments[step.segment].call;
  if (call == kNone) return kNone;
  for (uint32_t i = step.node + 1; i < request.nodes.size(); ++i) {
    if (request.nodes[i].parent == step.node && request.nodes[i].call == call) return i;
  }
  return kNone;
}

}  // namespace stitch
