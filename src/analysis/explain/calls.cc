// More calls cost their own time, and they crowd both ends. So a call is judged by its work,
// without its waits for other requests. Those waits follow only where their edge leads to that
// work.
#include "analysis/explain/calls.h"

#include <algorithm>
#include <cmath>

#include "analysis/explain/shares.h"
#include "analysis/explain/work.h"

namespace stitch {
namespace {

constexpr double kMoreCalls = 1.8;
constexpr double kMoreCallsOverall = 1.3;
// A call that most requests did not make, as on a miss in a cache, must be so many times as common,
// and be made by this part more of the requests.
constexpr double kMoreOfARareCall = 3;
constexpr double kLeastNewPart = 0.05;
constexpr double kLeastCalls = 10;  // Fewer tell neither how common a call is, nor how long.
constexpr double kAsFast = 2;       // A call that takes up to so many times as long is no slower.
constexpr double kLeastShare = 0.3;
constexpr double kMost = 0.5;
constexpr double kNearlyAll = 0.8;

bool IsForOthers(Kind kind) {
  return kind == Kind::kQueue || kind == Kind::kRunqueue || kind == Kind::kWait;
}

bool IsForACpu(const Owner& owner) {
  return owner.kind == Kind::kRunqueue || (owner.kind == Kind::kThrottled && !IsStop(owner.reason));
}

// The calls of one endpoint from one route to the next, or with no callee to untraced peers.
struct CallSite {
  std::string_view endpoint;
  std::string_view caller;
  std::string_view callee;

  // Other endpoints come by other routes, so these go by tier.
  bool IsBelow(const Owner& owner) const {
    if (callee.empty()) return IsAtCaller(owner) && owner.kind == Kind::kExternal;
    return PassesThrough(owner.route, LastTier(callee)) ||
           (IsAtCaller(owner) && owner.kind == Kind::kNetwork);
  }
  bool IsAtCaller(const Owner& owner) const { return LastTier(owner.route) == LastTier(caller); }
  // The callee's side is judged whole, since its time moves between kinds when calls come quickly.
  std::optional<Kind> PartOf(const Owner& owner) const {
    if (IsBelow(owner))
      return IsForOthers(owner.kind) || IsForACpu(owner) ? Kind::kQueue : Kind::kNetwork;
    return IsAtCaller(owner) && owner.kind != Kind::kExternal ? std::optional(owner.kind)
                                                              : std::nullopt;
  }

  double CallsIn(const Period& period) const {
    const Profile::Endpoint& own = period.profile.Of(endpoint);
    if (callee.empty()) return UnservedIn(period, Fate::kFine);
    return own.calls.contains(callee) ? own.calls.at(callee) : 0;
  }
  // The caller's calls that no hop served, and that fared no better than `best`.
  double UnservedIn(const Period& period, Fate best) const {
    return CountIf(period.profile.Of(endpoint).table, [&](const CallKey& key) {
      return key.caller == caller && key.callee.empty() && key.fate >= best;
    });
  }
  // Only the critical path is timed, so those beside a longer call tell nothing of their speed.
  double TimedCallsIn(const Period& period) const {
    const auto& untraced = period.profile.Of(endpoint).untraced_calls;
    if (callee.empty()) return untraced.contains(caller) ? untraced.at(caller) : 0;
    const auto is_its = [&](const auto& row) { return row.owner.route == callee; };
    double calls = 0;
    for (const auto& [index, band] : period.profile.Of(endpoint).bands) {
      const auto route = band.routes.find(callee);
      if (route != band.routes.end() &&
          std::ranges::any_of(period.profile.bands.at(index).rows, is_its))
        calls += route->second.hops;
    }
    return calls;
  }
  // The part of its requests that are in bands where they make so many calls.
  double PartThatMakes(double calls, const Period& period) const {
    double requests = 0;
    for (const auto& [index, band] : period.profile.Of(endpoint).bands) {
      const auto route = band.routes.find(callee);
      if (route != band.routes.end() && route->second.hops >= calls * band.requests)
        requests += band.requests;
    }
    return requests / RequestsIn(period);
  }
  double RequestsIn(const Period& period) const {
    return period.profile.Of(endpoint).latencies.Count();
  }
};

// That of the calls which come to the end of a route. At an entry tier it has no caller.
CallSite SiteBefore(std::string_view endpoint, std::string_view route) {
  return {endpoint, route.substr(0, route.size() - LastTier(route).size() - 1), route};
}

std::vector<CallSite> SitesOf(const Profile& profile) {
  std::vector<CallSite> sites;
  for (const auto& [name, endpoint] : profile.endpoints) {
    for (const auto& [route, calls] : endpoint.calls) {
      if (const CallSite site = SiteBefore(name, route); !site.caller.empty())
        sites.push_back(site);
    }
    for (const auto& [route, calls] : endpoint.untraced_calls) sites.push_back({name, route});
  }
  return sites;
}

// In a backlog, calls may be linked to another endpoint's requests. That one then lacks as many.
bool AreOthersCalls(const CallSite& site, const Period& range, const Period& baseline) {
  const auto surplus = [&](std::string_view endpoint) {
    const CallSite at{endpoint, site.caller, site.callee};
    return at.CallsIn(range) -
           at.RequestsIn(range) * Part(at.CallsIn(baseline), at.RequestsIn(baseline));
  };
  double lacking = 0;
  for (const auto& [name, endpoint] : range.profile.endpoints)
    lacking -= std::min(surplus(name), 0.0);
  // Or they were linked to none before, as a worker's are until requests wait for it.
  const auto unlinked = [&](const Period& period) {
    const auto at = period.profile.entries.find(LastTier(site.callee));
    return at == period.profile.entries.end() ? 0 : period.PerSecond(at->second);
  };
  if (!site.callee.empty()) {
    lacking += std::max(unlinked(baseline) - unlinked(range), 0.0) / range.PerSecond(1);
    // Or they were made, but never got through, or went to a server that was not yet traced.
    const auto unserved = [&](const Period& period, Fate best) {
      return Part(site.UnservedIn(period, best), site.RequestsIn(period));
    };
    lacking += site.RequestsIn(range) *
               std::max(unserved(baseline, Fate::kDropped),
                        unserved(baseline, Fate::kFine) - unserved(range, Fate::kFine));
  }
  return lacking >= kMost * surplus(site.endpoint);
}

// Whether the operations that requests always asked for lose more time than the further calls take.
bool AreUsualCallsSlower(const CallSite& site, const Period& range, const Period& baseline) {
  const auto by_operation = [&](const Period& period, Fate least = Fate::kFine) {
    std::map<std::string_view, CallSums> sums;
    for (const auto& [key, its] : period.profile.Of(site.endpoint).table) {
      if (key.caller == site.caller && key.callee == LastTier(site.callee) && key.fate >= least)
        sums[key.operation] += its;
    }
    return sums;
  };
  std::map<std::string_view, CallSums> before = by_operation(baseline);
  std::map<std::string_view, CallSums> failed = by_operation(range, Fate::kError);
  double of_more = 0;
  double of_slower = 0;
  for (const auto& [operation, now] : by_operation(range)) {
    const CallSums& usual = before[operation];
    const double calls = now.calls / site.RequestsIn(range);
    const double as_ever = std::min(calls, usual.calls / site.RequestsIn(baseline));
    // Tries that fail, as when time runs out, may be more only because they are slower.
    const bool retried =
        usual.calls > 0 && calls > as_ever &&
        failed[operation].calls >= kMost * (calls - as_ever) * site.RequestsIn(range);
    const double gain = now.PerCall(now.ns) - usual.PerCall(usual.ns);
    of_more += (calls - as_ever) * (retried ? usual.PerCall(usual.ns) : now.PerCall(now.ns));
    of_slower += (retried ? calls : as_ever) * gain;
  }
  return of_slower > of_more;
}

// A request whose calls are guessed gets more of other requests' the longer it takes.
bool IsMostlyGuessed(const Profile& profile) {
  double doubtful = 0;
  for (const auto& [index, band] : profile.bands) doubtful += band.incomplete;
  return doubtful > kNearlyAll * profile.latencies.Count();
}

std::optional<Cause::Calls> Multiplied(const CallSite& site, const Period& range,
                                       const Period& baseline, const Typical& typical) {
  if (site.RequestsIn(baseline) == 0 || site.CallsIn(range) < kLeastCalls) return std::nullopt;
  const double usual = site.CallsIn(baseline) / site.RequestsIn(baseline);
  const double mean = site.CallsIn(range) / site.RequestsIn(range);
  // Where only some requests make more calls, the slow ones tell how many.
  const auto slow = typical.calls.find(site.callee);
  const double like = usual >= 1 && mean < kMoreCalls * usual ? std::min(usual, mean) : mean;
  const bool of_some = slow != typical.calls.end() && slow->second > kMoreCalls * like;
  const double calls = of_some ? slow->second : mean;
  // If about as many always did, their number moves the mean by chance.
  const double about = calls / kMoreCallsOverall;
  if (of_some &&
      kMoreOfARareCall * site.PartThatMakes(about, baseline) > site.PartThatMakes(about, range)) {
    return std::nullopt;
  }
  if (usual > 0 && mean >= kMoreCallsOverall * usual && calls >= kMoreCalls * std::max(usual, 1.0))
    return Cause::Calls{usual, calls};
  // Waits for untraced peers are counted only on the critical path, which a slow one joins.
  const bool no_longer_rare = !site.callee.empty() && !IsMostlyGuessed(range.profile) &&
                              mean >= kMoreOfARareCall * usual && mean - usual >= kLeastNewPart &&
                              mean * site.RequestsIn(baseline) >= kLeastCalls;
  return no_longer_rare ? std::optional(Cause::Calls{usual, mean}) : std::nullopt;
}

// A tier that makes as many calls as ever for each that it gets only passes the others' on.
std::pair<CallSite, Cause::Calls> WhereMultiplied(const CallSite& site, const Cause::Calls& calls,
                                                  const Period& range, const Period& baseline,
                                                  const Typical& typical) {
  const CallSite above = SiteBefore(site.endpoint, site.caller);
  const auto each = [&](const Period& in) { return Part(site.CallsIn(in), above.CallsIn(in)); };
  const bool passes_on = !above.caller.empty() && each(range) < kMoreCallsOverall * each(baseline);
  const auto more = passes_on ? Multiplied(above, range, baseline, typical) : std::nullopt;
  return more ? WhereMultiplied(above, *more, range, baseline, typical) : std::pair(site, calls);
}

// Requests' own time at both ends of a site.
struct TimeAtSite {
  TimeAtSite(const CallSite& site, const Period& period) : calls(site.TimedCallsIn(period)) {
    for (const auto& [index, band] : period.profile.bands) {
      for (const auto& row : band.rows) {
        const std::optional<Kind> part = site.PartOf(row.owner);
        if (!part || row.owner.felt.known()) continue;
        const bool own = row.owner.endpoint == site.endpoint;
        if (own) per_call[*part] += row.ns / std::max(calls, 1.0);
        if (!IsForOthers(*part)) (own ? work : others_work) += period.PerSecond(row.ns);
      }
    }
  }

  double calls;
  std::map<Kind, double> per_call;
  double work = 0;  // In each second.
  double others_work = 0;
};

// Whether one program that serves no requests had the CPUs for which the callee waited.
bool HasNoisyNeighbour(const CallSite& site, const Work& work, const Amounts& rise) {
  std::map<std::string_view, double> taken;
  for (const auto& [owner, amount] : rise) {
    if (site.IsBelow(owner) && IsForACpu(owner))
      taken[work.IsHeldByItsOwn(owner) ? "" : owner.holder] += amount.ns;
  }
  return !Leading(taken, kMost).value_or("").empty();
}

// The owners in `rise` whose time comes of the number of calls.
Items ComingOfMore(const CallSite& site, const Cause::Calls& calls, const Period& range,
                   const Period& baseline, const Amounts& rise) {
  TimeAtSite now(site, range);
  TimeAtSite before(site, baseline);
  const bool is_new = before.calls < kLeastCalls;
  // A flood slows each call too. It is still the cause while it is by far the greater change.
  const double flooded = std::max(kAsFast, std::sqrt(Part(calls.range, calls.baseline)));
  const auto as_fast = [&](Kind part) {
    const double most = part == Kind::kNetwork ? flooded : kAsFast;
    return is_new ? part == Kind::kNetwork : now.per_call[part] <= most * before.per_call[part];
  };
  Items items;
  if (!as_fast(Kind::kNetwork)) return items;
  const double gain = now.work - before.work;
  // Then it is these calls that a request finds ahead of it there.
  const bool crowds =
      now.work + now.others_work >= kMoreCalls * (before.work + before.others_work) &&
      gain >= kNearlyAll * (gain + now.others_work - before.others_work);
  const Work work(range.profile, 0);
  // A request that misses a cache does all the work that a hit spares it, and not only calls.
  const bool misses =
      FindMisses(site.endpoint, site.caller, range.profile, baseline.profile).has_value();
  // A callee that is given several times the work runs short of CPUs, whoever else uses them.
  const bool overloads = crowds && !HasNoisyNeighbour(site, work, rise);
  for (const auto& entry : rise) {
    const auto& [owner, amount] = entry;
    const std::optional<Kind> part = site.PartOf(owner);
    if (!part) continue;
    double caused = 0;
    for (const auto& [wait, ns] : amount.via) caused += ns;
    const bool its_work = as_fast(*part) || (is_new && site.IsBelow(owner)) ||
                          (misses && (owner.kind == Kind::kCpu || (owner.kind == Kind::kRunqueue &&
                                                                   work.IsHeldByItsOwn(owner))));
    const bool behind_requests = (owner.kind == Kind::kQueue || work.IsHeldByItsOwn(owner)) &&
                                 (owner.doing == Kind::kCpu || IsForOthers(owner.doing) ||
                                  owner.doing == Kind::kLock || owner.doing == Kind::kNetwork) &&
                                 (!is_new || site.IsBelow(owner) || owner.doing == Kind::kNetwork);
    if ((its_work && (owner.endpoint == site.endpoint || (crowds && 2 * caused > amount.ns))) ||
        (crowds && behind_requests) || (overloads && site.IsBelow(owner) && IsForACpu(owner))) {
      items.push_back(&entry);
    }
  }
  return items;
}

double TimeAt(const CallSite& site, const Amounts& rise) {
  double time = 0;
  for (const auto& [owner, amount] : rise) time += site.PartOf(owner) ? amount.ns : 0;
  return time;
}

double TimeOf(std::string_view endpoint, const Amounts& rise) {
  double time = 0;
  for (const auto& [owner, amount] : rise) time += owner.endpoint == endpoint ? amount.ns : 0;
  return time;
}

// The host that has nearly all of the caller's part, if one does.
std::string_view CallingHost(const CallSite& site, const Items& taken) {
  std::map<std::string_view, double> by_host;
  double total = 0;
  for (const auto* item : taken) {
    if (!site.IsAtCaller(item->first) || item->first.host.empty()) continue;
    by_host[item->first.host] += item->second.ns;
    total += item->second.ns;
  }
  for (const auto& [host, ns] : by_host) {
    if (ns >= kNearlyAll * total && total >= (1 - kNearlyAll) * Sum(taken)) return host;
  }
  return "";
}

}  // namespace

std::optional<Cause> TakeMoreCalls(const Period& range, const Period& baseline,
                                   const Typical& typical, const TierHosts& hosts, Amounts& rise) {
  if (range.profile.counts_path_only || baseline.profile.counts_path_only) return std::nullopt;
  const double least = kLeastShare * Total(rise);
  Cause cause;
  Items taken;
  double mean = 0;
  std::tuple<double, double, double> best;
  for (const CallSite& site : SitesOf(range.profile)) {
    const std::optional<Cause::Calls> calls = Multiplied(site, range, baseline, typical);
    if (!calls || TimeAt(site, rise) < least || AreOthersCalls(site, range, baseline) ||
        AreUsualCallsSlower(site, range, baseline)) {
      continue;
    }
    const auto [first, more] = WhereMultiplied(site, *calls, range, baseline, typical);
    if (AreUsualCallsSlower(first, range, baseline)) continue;
    Items items = ComingOfMore(site, *calls, range, baseline, rise);
    if (Sum(items) < least && TimeOf(site.endpoint, rise) < least) continue;
    // Any of a caller's calls may claim its own time, so the callees' tells between them.
    double below = 0;
    for (const auto* item : items) below += site.IsBelow(item->first) ? item->second.ns : 0;
    const std::tuple claim(below, Sum(items), calls->range);
    if (cause.calls && claim <= best) continue;
    best = claim;
    taken = std::move(items);
    cause.owner = {.route = LastTier(first.caller),
                   .host = CallingHost(first, taken),
                   .label = LastTier(first.callee),
                   .kind = Kind::kWait,
                   .endpoint = site.endpoint};
    cause.calls = more;
    cause.calls->misses = FindMisses(first.endpoint, first.caller, range.profile, baseline.profile);
    mean = first.CallsIn(range) / first.RequestsIn(range);
  }
  if (!cause.calls) return std::nullopt;
  if (taken.empty() || Sum(taken) < least) {
    // It is then no claim about slow requests, on whose paths alone untraced peers are counted.
    cause.calls->range = mean;
    // Nor is it known how many a caller made while it was not traced.
    const bool known =
        !cause.owner.label.empty() && Work(baseline.profile, 0).Hops(cause.owner.route) > 0;
    return known ? std::optional(cause) : std::nullopt;
  }
  cause.examples = BestExamples(taken);
  Amounts parts;
  for (const auto* item : taken) {
    cause.ns += item->second.ns;
    cause.inferred += item->second.inferred;
    cause.doubtful += item->second.doubtful;
    parts[item->first].ns = item->second.ns;
  }
  for (const auto& [owner, amount] : parts) rise.erase(owner);
  cause.via = Narrow(parts, hosts);
  return cause;
}

}  // namespace stitch
