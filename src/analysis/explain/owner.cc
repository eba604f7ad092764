#include "analysis/explain/owner.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "trace/event/operation_name.h"

namespace stitch {

std::string_view LastTier(std::string_view route) {
  if (route.ends_with(kRouteEnd)) route.remove_suffix(1);
  return route.substr(route.rfind(kRouteEnd) + 1);
}

std::string_view TierOf(const Owner& owner) {
  return IsBetweenTiers(owner) ? kKindNames[static_cast<size_t>(owner.kind)]
                               : LastTier(owner.route);
}

std::string EndpointName(const Route& route) {
  return route.id == 0 || !route.name.empty() ? std::string(route.name)
                                              : fmt::format("{:016x}", route.id);
}

bool IsCalled(std::string_view endpoint, std::string_view asked) {
  const auto is_id_of = [](std::string_view id, std::string_view name) {
    return id.size() == 16 && id == EndpointName({HashBytes(name)});
  };
  const uint64_t id = IdIfUnnamed(asked);
  return endpoint == asked || (id != 0 && id == IdIfUnnamed(endpoint)) ||
         is_id_of(endpoint, asked) || is_id_of(asked, endpoint);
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
