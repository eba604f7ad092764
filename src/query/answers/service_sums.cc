#include "query/answers/service_sums.h"

#include <fmt/core.h>

#include "analysis/detect/timeline.h"

namespace stitch {
namespace {

std::string NameOr(std::string_view name) { return std::string(name.empty() ? kOthers : name); }

ServiceEdge EdgeOf(const CallKey& key, Origin origin, const Profile& profile) {
  ServiceEdge edge{NameOr(key.callee), "", std::string(key.operation)};
  if (key.caller.empty()) {
    if (origin != Origin::kOutside)
      edge.caller = fmt::format("({})", kOriginNames[static_cast<size_t>(origin)]);
    return edge;
  }
  edge.caller = NameOr(LastTier(key.caller));
  if (!key.callee.empty()) return edge;
  // A call that is refused has no hop, but others have shown whose address that is.
  const std::optional<Server> server = ServerAt(profile, {}, edge.caller, key.peer);
  edge.callee = NameOr(server ? server->tier : key.peer);
  edge.traced = server.has_value();
  return edge;
}

}  // namespace

ServiceSums& ServiceSums::operator+=(const ServiceSums& other) {
  calls += other.calls;
  failed += other.failed;
  refused += other.refused;
  unseen += other.unseen;
  ns = WrappingSum(ns, other.ns);
  latencies += other.latencies;
  slowest = std::max(slowest, other.slowest);
  slowest_failed = std::max(slowest_failed, other.slowest_failed);
  return *this;
}

ServiceTable ServicesIn(const Summary& summary) {
  ServiceTable table;
  for (const Origin origin : kAllOrigins) {
    const Profile profile = summary.Read({.origin = origin});
    for (const auto& [name, endpoint] : profile.endpoints) {
      for (const auto& [key, sums] : endpoint.table) {
        if (sums.calls == 0) continue;
        const bool failed = key.fate >= Fate::kError;
        table[EdgeOf(key, origin, profile)] +=
            {.calls = sums.calls,
             .failed = failed ? sums.calls : 0,
             .refused = key.fate == Fate::kRefused ? sums.calls : 0,
             .unseen = key.fate == Fate::kUnseen ? sums.calls : 0,
             .ns = sums.ns,
             .latencies = sums.latencies,
             .slowest = sums.example,
             .slowest_failed = failed ? sums.example : Example()};
      }
    }
  }
  return table;
}

}  // namespace stitch
