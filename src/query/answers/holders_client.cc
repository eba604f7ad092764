#include "query/answers/holders_client.h"

#include <algorithm>
#include <ranges>

#include "analysis/join/piece.h"

namespace stitch {
namespace {

// The hop of a request that waited longest for the holder.
struct Waiter {
  Nanos waited = 0;
  Nanos start = 0;
  Nanos end = 0;
  std::map<std::string, Cause::Client> traced;  // By address: where the holder's trails led.
};

Waiter WaiterIn(const Request& request, const Owner& lock) {
  Waiter waiter;
  for (const Node& node : OwnNodes(request)) {
    const Hop& hop = node.hop;
    Nanos waited = 0;
    for (const Segment& segment : hop.segments) {
      if (IsSync(segment.kind) && segment.holder != kNone &&
          hop.actors[segment.holder].tid == lock.holder_tid)
        waited += segment.duration;
    }
    if (hop.host == lock.host && waited > waiter.waited) waiter = {waited, hop.start, hop.end};
  }
  for (const Step& step : request.path) {
    const Node& trail = request.nodes[step.node];
    if (!trail.followed || step.behind == kNone) continue;
    const Step& wait = request.waits[step.behind];
    const Hop& hop = request.nodes[wait.node].hop;
    const uint32_t lead = hop.segments[wait.segment].lead;
    if (wait.node != trail.parent || hop.host != lock.host || lead == kNone) continue;
    waiter.traced[EndpointText(hop.leads[lead].peer)] = {std::string(trail.hop.tier),
                                                         std::string(trail.hop.host)};
  }
  return waiter;
}

// Both hops are of one host, and so of one clock.
bool IsHolders(const Hop& hop, const Owner& lock, const Waiter& waiter) {
  const Nanos overlap = std::min(hop.end, waiter.end) - std::max(hop.start, waiter.start);
  return hop.host == lock.host && 2 * overlap >= waiter.waited && hop.workers > 0 &&
         hop.actors[0].tid == lock.holder_tid &&
         std::ranges::none_of(hop.segments, [&](const Segment& segment) {
           return segment.kind == Kind::kQueue && 2 * segment.duration >= overlap;
         });
}

Cause::Client ClientOf(const Request& request, const Node& node, const Waiter& waiter) {
  Cause::Client client;
  const std::string address = EndpointText(node.hop.client);
  if (node.parent != kNone) {
    const Hop& caller = request.nodes[node.parent].hop;
    client = {std::string(caller.tier), std::string(caller.host)};
  } else if (waiter.traced.contains(address)) {
    client = waiter.traced.at(address);
  } else if (!IsUnix(node.hop.server)) {
    client.address = address;
  }
  client.operation = EndpointName(node.hop.route);
  return client;
}

// A holder that is named as its waiters are is one of the same server's sessions.
std::optional<Cause::Client> HoldersClient(Results& results, const Extent& extent,
                                           const Cause& cause) try {
  const Owner& lock = cause.owner;
  if (lock.kind != Kind::kLock || lock.holder_tid == 0 || lock.holder_task != 0 ||
      lock.holder != lock.thread || cause.examples.empty())
    return std::nullopt;
  const RequestId example = cause.examples[0];
  Waiter waiter;
  if (const std::optional<Bytes> graph = results.Graph(example))
    ForEachRequest(graph->view(), [&](const Request& each) { waiter = WaiterIn(each, lock); });
  if (waiter.waited == 0) return std::nullopt;

  // The holder's request ends about when its waiters do.
  std::vector<Window> windows;
  for (Window window = example.window - 1; window <= example.window + 1; ++window) {
    if (window >= extent.windows.begin && window < extent.windows.end) windows.push_back(window);
  }
  std::vector<Cause::Client> clients;
  const RequestFilter filter{waiter.waited / 2, {}, {.host = std::string(lock.host)}};
  for (Picked& slow : results.Pick(windows, filter, true)) {
    for (WindowRequests requests(std::move(slow), filter); const auto& one : requests.list()) {
      const Request& request = one.Decode();
      for (const Node& node : OwnNodes(request)) {
        if (IsHolders(node.hop, lock, waiter)) clients.push_back(ClientOf(request, node, waiter));
      }
    }
  }
  return clients.size() == 1 ? std::optional(clients[0]) : std::nullopt;
} catch (const ResultsUnknown&) {
  return std::nullopt;  // The verdict stands without it.
}

}  // namespace

void NameHoldersClient(Results& results, const Extent& extent, Verdict& verdict) {
  if (verdict.causes.empty()) return;
  verdict.causes[0].holder_serves = HoldersClient(results, extent, verdict.causes[0]);
}

}  // namespace stitch
