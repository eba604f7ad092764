#include "analysis/explain/reconnects.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "analysis/explain/shares.h"

namespace stitch {
namespace {

// A client has written no more than this when a handshake with a certificate and a login are done.
constexpr uint32_t kOpeningBytes = 8192;
constexpr double kLeastHops = 20;
constexpr double kLeastMore = 0.25;  // New connections for each hop.
constexpr double kTimesMore = 3;
constexpr double kLeastCost = 0.1;  // Of what the hops got slower by.
constexpr double kMost = 0.5;

// Of the hops of one tier that call another.
struct Use {
  double hops = 0;
  double opened = 0;        // Connections.
  double kept = 0;          // Uses of the others,
  double kept_lead_in = 0;  // and their part of the next.
  double lead_in = 0;       // Until the first question on each of a hop's connections was served.
  double whole = 0;         // Both are without the time behind others.
};
using Edge = std::pair<std::string, std::string>;

// The hop's time within [from, to) that was not spent behind other requests or threads.
Nanos OwnTime(const Hop& hop, Nanos from, Nanos to) {
  Nanos time = 0;
  Nanos at = hop.start;
  for (const Segment& segment : hop.segments) {
    const Nanos begin = std::exchange(at, at + segment.duration);
    if (segment.behind == kNone && segment.kind != Kind::kQueue &&
        segment.kind != Kind::kRunqueue && segment.kind != Kind::kThrottled)
      time += std::max<Nanos>(std::min(at, to) - std::max(begin, from), 0);
  }
  return time;
}

// From the hop's last answer before call `first`, to the start of the first operation that was
// served on that call's connection. Also returns the call which has that operation.
std::pair<Nanos, uint32_t> LeadIn(const Request& request, uint32_t index, uint32_t first) {
  const Node& node = request.nodes[index];
  const std::vector<Call>& calls = node.hop.calls;
  Nanos from = node.hop.start;
  for (const Call& earlier : std::span(calls).first(first)) {
    if (earlier.end <= calls[first].start) from = std::max(from, earlier.end);
  }
  for (uint32_t call = first; call < calls.size(); ++call) {
    if (calls[call].link.connection != calls[first].link.connection) continue;
    const Node* callee = CalleeOf(request, index, call);
    if (callee != nullptr && callee->hop.route.id != 0)
      return {OwnTime(node.hop, from, calls[call].end - (callee->hop.end - callee->hop.start)),
              call};
    if (calls[call].operation.id != 0) return {OwnTime(node.hop, from, calls[call].start), call};
  }
  return {OwnTime(node.hop, from, calls[first].start), first};
}

// A connection was opened for a hop if no other is seen to use it, and it had carried little.
std::map<Edge, Use> UsesIn(std::span<const Request> requests) {
  std::map<Edge, Use> uses;
  std::map<uint64_t, std::pair<Use*, Nanos>> opened_by;
  for (const Request& request : requests) {
    for (uint32_t node = 0; node < OwnNodes(request).size(); ++node) {
      const Hop& hop = request.nodes[node].hop;
      std::set<uint64_t> connections;
      std::set<Use*> counted;
      for (uint32_t call = 0; call < hop.calls.size(); ++call) {
        const Link link = hop.calls[call].link;
        // A connection is often dropped for an error. That is then the cause.
        if (link.connection == 0 || !hop.calls[call].answered ||
            hop.calls[call].status == Status::kFailed ||
            !connections.insert(link.connection).second)
          continue;
        const auto [lead_in, asking] = LeadIn(request, node, call);
        Use& use = uses[{std::string(hop.tier), CalleeName(request, node, asking)}];
        use.lead_in += lead_in;
        use.kept_lead_in += lead_in;
        ++use.kept;
        const bool shared = opened_by.contains(link.connection);
        opened_by[link.connection] = {shared || link.position >= kOpeningBytes ? nullptr : &use,
                                      lead_in};
        if (!counted.insert(&use).second) continue;
        ++use.hops;
        use.whole += OwnTime(hop, hop.start, hop.end);
      }
    }
  }
  for (const auto& [use, lead_in] : opened_by | std::views::values) {
    if (use == nullptr) continue;
    ++use->opened;
    --use->kept;
    use->kept_lead_in -= lead_in;
  }
  return uses;
}

bool MayBeOf(const Reconnects& found, const Cause& cause) {
  const Owner& owner = cause.owner;
  if (cause.calls) return cause.tier() == found.caller && owner.label == found.callee;
  if (!MayBeConnecting(owner)) return false;
  if (IsRemote(owner.kind)) return owner.kind == Kind::kNetwork || owner.label == found.callee;
  return cause.tier() == found.caller || cause.tier() == found.callee;
}

}  // namespace

bool MayBeConnecting(const Owner& owner) {
  if (IsRemote(owner.kind)) {
    return owner.reason == Reason::kNone || owner.reason == Reason::kLogin ||
           owner.reason == Reason::kRoundTrip;
  }
  return owner.kind == Kind::kCpu || owner.kind == Kind::kUnknown ||
         (owner.kind == Kind::kWait && !HasHolder(owner));
}

bool MayHaveConnected(const Request& request, std::string_view tier) {
  return std::ranges::any_of(OwnNodes(request), [&](const Node& node) {
    const auto is_early = [](const Link& link) { return link.position < kOpeningBytes; };
    return node.hop.tier == tier && ((node.parent != kNone && is_early(node.hop.link)) ||
                                     std::ranges::any_of(node.hop.calls, is_early, &Call::link));
  });
}

std::optional<Reconnects> FindReconnects(std::string_view tier, std::span<const Request> range,
                                         std::span<const Request> baseline) {
  std::map<Edge, Use> usual = UsesIn(baseline);
  std::optional<Reconnects> best;
  for (const auto& [edge, now] : UsesIn(range)) {
    const Use& before = usual[edge];
    if ((edge.first != tier && edge.second != tier) || std::min(now.hops, before.hops) < kLeastHops)
      continue;
    double cost = now.lead_in / now.hops - before.lead_in / before.hops;
    // What also comes before the calls on kept connections is other work.
    if (now.kept >= kLeastHops) {
      const double if_kept = now.kept_lead_in / now.kept * (now.kept + now.opened);
      cost = std::min(cost, (now.lead_in - if_kept) / now.hops);
    }
    const double slower = now.whole / now.hops - before.whole / before.hops;
    const Reconnects found{.caller = edge.first,
                           .callee = edge.second,
                           .baseline = before.opened / before.hops,
                           .range = now.opened / now.hops,
                           .cost = std::llround(cost),
                           .is_most = slower > 0 && cost >= kMost * slower};
    // Where none was ever kept, more connections are only more calls.
    if (before.kept > 0 &&
        found.range >= std::max(kTimesMore * found.baseline, found.baseline + kLeastMore) &&
        cost > 0 && cost >= kLeastCost * slower && (!best || found.cost > best->cost))
      best = found;
  }
  return best;
}

void BlameReconnects(const Reconnects& found, Verdict& verdict) {
  std::vector<Cause>& causes = verdict.causes;
  const auto first =
      std::ranges::find_if(causes, [&](const Cause& each) { return MayBeOf(found, each); });
  if (!found.is_most || first == causes.end()) {
    verdict.reconnects = found;
    return;
  }
  Cause joint{.owner = {.route = first->tier(), .kind = Kind::kWait},
              .examples = first->examples,
              .reconnects = found};
  std::erase_if(causes, [&](const Cause& part) {
    if (!MayBeOf(found, part)) return false;
    if (part.tier() == found.caller && joint.owner.host.empty())
      joint.owner = {.route = part.tier(), .host = part.owner.host, .kind = Kind::kWait};
    joint.ns += part.ns;
    joint.inferred += part.inferred;
    joint.share = std::min(joint.share + part.share, 1.0);
    joint.via.push_back(part);
    return true;
  });
  const auto smaller =
      std::ranges::find_if(causes, [&](const Cause& each) { return each.share <= joint.share; });
  if (smaller != causes.begin()) verdict.reconnects = found;
  causes.insert(smaller, std::move(joint));
  if (verdict.more_calls && MayBeOf(found, *verdict.more_calls)) verdict.more_calls.reset();
}

}  // namespace stitch
