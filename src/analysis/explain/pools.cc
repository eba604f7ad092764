#include "analysis/explain/pools.h"

#include "analysis/explain/shares.h"
#include "analysis/explain/summary.h"

namespace stitch {
namespace {

constexpr double kMost = 0.5;
constexpr double kNearlyAll = 0.8;
constexpr double kLeastSeen = 0.1;

struct Queueing {
  double total = 0;
  double longest = 0;
};

Queueing QueueingAt(std::string_view tier, const Profile& profile) {
  Queueing time;
  for (const auto& [index, band] : profile.bands) {
    for (const auto& row : band.rows) {
      const Place felt = row.owner.felt.known() ? row.owner.felt : PlaceOf(row.owner);
      if (felt.kind != Kind::kQueue || felt.tier != tier) continue;
      time = {time.total + row.ns, std::max<double>(time.longest, row.example.ns)};
    }
  }
  return time;
}

struct Turns {
  double requests = 0;
  double turns = 0;
  double held = 0;
};

Turns TurnsOf(const Profile::Endpoint& endpoint, const Pool& pool) {
  Turns sum;
  for (const auto& [key, sums] : endpoint.table) {
    const bool to_it = key.callee.empty() ? key.peer == pool.peer : key.callee == pool.server.tier;
    if (pool.peer.empty() ? key.callee != pool.tier : LastTier(key.caller) != pool.tier || !to_it)
      continue;
    sum.requests = endpoint.latencies.Count();
    sum.turns += sums.calls;
    sum.held += (pool.peer.empty() ? sums.workers : sums.connections).held;
  }
  return sum;
}

using TurnsByEndpoint = std::map<std::string_view, Turns>;

// While a host is not heard from, each of its calls stands alone, like a request of unknown origin.
// Those are parts of other requests, and no more load. They count only if there is nothing else.
TurnsByEndpoint TurnsIn(const Period& period, const Pool& pool) {
  constexpr Traffic kStrays{.origin = Origin::kUnknown};
  TurnsByEndpoint all;
  for (const auto& [name, each] : period.profile.endpoints) all[name] = TurnsOf(each, pool);
  if (period.whole == nullptr || period.whole->RequestsOf(kStrays) == 0) return all;
  TurnsByEndpoint known = all;
  const Profile strays = period.whole->Read(kStrays);
  for (const auto& [name, each] : strays.endpoints) {
    const Turns stray = TurnsOf(each, pool);
    Turns& rest = known[name];
    rest = {rest.requests - each.latencies.Count(), rest.turns - stray.turns,
            rest.held - stray.held};
    if (rest.turns <= 0) rest = {};
  }
  const auto has_turns = [](const auto& each) { return each.second.turns > 0; };
  return std::ranges::any_of(known, has_turns) ? known : all;
}

Turns SumOf(const TurnsByEndpoint& turns, std::string_view endpoint) {
  Turns sum;
  for (const auto& [name, own] : turns) {
    if (!endpoint.empty() && name != endpoint) continue;
    sum = {sum.requests + own.requests, sum.turns + own.turns, sum.held + own.held};
  }
  return sum;
}

std::optional<Pool::Occupant> OccupantOf(const Pool& pool, const Period& range,
                                         const Period& baseline) {
  const TurnsByEndpoint in_range = TurnsIn(range, pool), in_baseline = TurnsIn(baseline, pool);
  std::map<std::string_view, double> held;
  double missing = 0;  // Behind a queue, calls may be linked to no request or to the wrong one.
  for (const auto& [name, each] : range.profile.endpoints) {
    const Turns& own = in_range.at(name);
    const Turns usual = in_baseline.contains(name) ? in_baseline.at(name) : Turns();
    held[name] = own.held;
    const double requests = own.turns > 0 ? own.requests : each.latencies.Count();
    const double lost = requests * Part(usual.turns, usual.requests) - own.turns;
    missing += std::max(lost, 0.0) * Part(usual.held, usual.turns);
  }
  std::string_view endpoint = Leading(held, kMost).value_or("");
  if (missing > (1 - kNearlyAll) * held[endpoint]) endpoint = "";
  const Turns now = SumOf(in_range, endpoint);
  const Turns before = SumOf(in_baseline, endpoint);
  if (now.held == 0) return std::nullopt;
  // All places were held throughout the longest wait. If requests account for little of that, their
  // calls were not linked to them, or others held the places.
  const double all = SumOf(in_range, "").held;
  const double seen = Part(all, pool.places * QueueingAt(pool.tier, range.profile).longest);
  const bool timed =
      seen >= kMost && Part(now.turns, now.requests) >= kMost * Part(before.turns, before.requests);
  if (!timed && (seen < kLeastSeen || endpoint.empty() || now.held < kNearlyAll * all))
    return std::nullopt;
  return Pool::Occupant{endpoint,
                        now.held / all,
                        {range.PerSecond(now.requests), Part(now.held, now.requests)},
                        {baseline.PerSecond(before.requests), Part(before.held, before.requests)},
                        timed};
}

}  // namespace

std::optional<Pool> FullPoolOf(std::string_view tier, const Period& range, const Period& baseline) {
  // By the tier at the other end, or else its address: each of a tier's hosts has a pool.
  std::map<std::string_view, double> queued;
  std::map<std::string_view, std::pair<Nanos, Pool>> fullest;
  for (const auto& [name, endpoint] : range.profile.endpoints) {
    for (const auto& [key, sums] : endpoint.table) {
      const bool of_workers = key.callee == tier;
      const PoolUse& use = of_workers ? sums.workers : sums.connections;
      if (use.queued == 0 || use.places == 0 || (!of_workers && LastTier(key.caller) != tier))
        continue;
      const Server server =
          ServerAt(range.profile, baseline.profile, tier, key.peer).value_or(Server());
      const std::string_view end = server.tier.empty() ? key.peer : server.tier;
      queued[end] += use.queued;
      if (use.queued > fullest[end].first)
        fullest[end] = {use.queued, {tier, use.places, key.peer, server}};
    }
  }
  const std::optional<std::string_view> end = Leading(queued, 0);
  if (!end || queued[*end] < kMost * QueueingAt(tier, range.profile).total) return std::nullopt;
  Pool pool = fullest[*end].second;
  pool.occupant = OccupantOf(pool, range, baseline);
  return pool;
}

}  // namespace stitch
