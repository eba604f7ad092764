// All times that are compared here are of one host, and so of one clock.
#include "analysis/explain/scene.h"

#include <algorithm>
#include <map>
#include <vector>

#include "analysis/explain/shares.h"

namespace stitch {
namespace {

constexpr size_t kMostWaiters = 32;
constexpr double kMost = 0.6;
// The slicer may put a holder in a group if it has at most one part in so many of the held time.
constexpr double kLightPart = 32;
// Of the time, for calls that overlap as a place changes hands.
constexpr double kAboveCeiling = 0.02;

// One hop's waits of one kind.
struct Waiter {
  const Hop& hop() const { return request->nodes[node].hop; }

  const Request* request = nullptr;
  uint32_t node = 0;
  std::vector<const Step*> steps;
  Nanos waited = 0;
  Nanos from = 0;  // Since when the scene has the hop's company.
};

std::vector<Waiter> LongestWaiters(const Scene& scene, const Place& wait) {
  std::vector<Waiter> waiters;
  for (const Request& request : scene.requests) {
    std::map<uint32_t, Waiter> by_node;
    for (const Step& step : request.path) {
      const Step& felt = FeltStep(request, step);
      const Hop& hop = request.nodes[felt.node].hop;
      if (Place{hop.tier, hop.host, felt.kind} != wait) continue;
      Waiter& waiter = by_node.try_emplace(felt.node, &request, felt.node).first->second;
      waiter.steps.push_back(&step);
      waiter.waited += step.duration;
      waiter.from = std::max(hop.start, scene.from - hop.clock_offset);
    }
    for (auto& [node, waiter] : by_node) {
      if (waiter.from < waiter.hop().end) waiters.push_back(std::move(waiter));
    }
  }
  std::ranges::sort(waiters, std::greater(), [](const Waiter& waiter) {
    return std::tuple(waiter.waited, waiter.request->id, waiter.node);
  });
  waiters.resize(std::min(waiters.size(), kMostWaiters));
  return waiters;
}

std::string EndpointOf(const Request& request) { return EndpointName(request.nodes[0].hop.route); }

// Whom the holder of the step's felt wait was itself waiting for.
Blocker::Awaited AwaitedIn(const Request& request, const Step& step) {
  const Step& felt = FeltStep(request, step);
  const Step* next = &step;
  while (next != &felt && &request.waits[next->behind] != &felt)
    next = &request.waits[next->behind];
  const Hop& hop = request.nodes[next->node].hop;
  if (next->node != felt.node) return {std::string(hop.tier), std::string(hop.host)};
  const Segment& segment = hop.segments[next->segment];
  if (segment.lead != kNone) return {.address = EndpointText(hop.leads[segment.lead].peer)};
  if (segment.kind != Kind::kIpc || segment.holder == kNone) return {};
  return {.process = std::string(hop.actors[segment.holder].name)};
}

// How long the thread did for this hop what a waiter saw it doing.
Nanos TimeAt(const Hop& hop, uint32_t tid, Kind doing) {
  Nanos time = 0;
  for (const Segment& segment : hop.segments) {
    const Segment* felt = &segment;
    while (felt->behind != kNone) felt = &hop.segments[felt->behind];
    const bool by_another = felt->actor != kNone && hop.actors[felt->actor].tid != tid;
    const bool for_peer =
        IsRemote(felt->kind) ||
        (felt->kind == Kind::kWait && felt->lead != kNone && felt->syscall != Segment::kNoSyscall);
    // The hop's own path has the work of a child or helper in place of the wait for it.
    const bool same = by_another ? doing == Kind::kIpc || doing == Kind::kWait
                                 : doing == (for_peer ? Kind::kNetwork : felt->kind);
    if (same && felt->kind != Kind::kQueue) time += segment.duration;
  }
  return time;
}

struct Claims {
  std::map<std::string, double> by_endpoint;  // The empty name has what no request accounts for.
  std::map<std::string, std::map<const Hop*, Nanos>> kept;
};

// Who kept one waiter waiting. Light holders may be in groups, which have no tid and so lead to no
// request. The slicer leaves a few of them out at random, as witnesses of the rest.
class Holders {
 public:
  void Add(uint32_t tid, Kind doing, double time) {
    (tid != 0 ? named_[{tid, doing}] : grouped_[doing]) += time;
    by_thread_[tid] += time;
    total_ += time;
  }
  // By tid and what it did.
  const auto& named() const { return named_; }
  const auto& grouped() const { return grouped_; }
  double Grouped(Kind doing) const { return grouped_.contains(doing) ? grouped_.at(doing) : 0; }
  bool IsWitness(uint32_t tid) const { return kLightPart * by_thread_.at(tid) <= total_; }
  double Witnessed(Kind doing) const {
    double time = 0;
    for (const auto& [who, ns] : named_)
      time += who.second == doing && IsWitness(who.first) ? ns : 0;
    return time;
  }

 private:
  std::map<std::pair<uint32_t, Kind>, double> named_;
  std::map<Kind, double> grouped_;
  std::map<uint32_t, double> by_thread_;
  double total_ = 0;
};

// Shares out `time`, for which the waiter saw the thread at `doing`, among the thread's other hops.
// It counts `weight` times.
void ShareOut(const Scene& scene, const Waiter& waiter, uint32_t tid, Kind doing, double time,
              double weight, Claims& claims) {
  const Hop& own = waiter.hop();
  time *= Part(own.end - waiter.from, own.end - own.start);
  std::map<std::string, double> claimed;
  double total = 0;
  for (const Request& request : scene.requests) {
    for (const Node& node : OwnNodes(request)) {
      const Hop& hop = node.hop;
      const Nanos overlap = std::min(hop.end, own.end) - std::max(hop.start, waiter.from);
      if (overlap <= 0 || &hop == &own || hop.host != own.host ||
          std::ranges::count(std::span(hop.actors).first(hop.workers), tid, &Actor::tid) == 0)
        continue;
      const Nanos kept = TimeAt(hop, tid, doing);
      if (kept == 0) continue;
      const std::string endpoint = EndpointOf(request);
      claimed[endpoint] += std::min(kept, overlap);
      total += std::min(kept, overlap);
      Nanos& longest = claims.kept[endpoint][&hop];
      longest = std::max(longest, kept);
    }
  }
  for (const auto& [endpoint, ns] : claimed)
    claims.by_endpoint[endpoint] += weight * ns * std::min(time / total, 1.0);
  claims.by_endpoint[""] += weight * std::max(time - total, 0.0);
}

// The groups' time at each thing goes to the requests of the witnesses that did the same.
Claims ClaimsOn(const Scene& scene, const std::vector<std::pair<Waiter, Holders>>& waits) {
  std::map<Kind, double> grouped, witnessed;
  for (const auto& [waiter, holders] : waits) {
    for (const auto& [doing, time] : holders.grouped()) {
      grouped[doing] += time;
      if (holders.Witnessed(doing) > 0) witnessed[doing] += time;
    }
  }
  Claims claims;
  for (const auto& [doing, time] : grouped) {
    if (witnessed[doing] == 0) claims.by_endpoint[""] += time;
  }
  for (const auto& [waiter, holders] : waits) {
    for (const auto& [who, time] : holders.named()) {
      const auto [tid, doing] = who;
      double weight = 1;
      if (time > 0 && holders.Grouped(doing) > 0 && holders.IsWitness(tid)) {
        weight +=
            holders.Grouped(doing) / holders.Witnessed(doing) * grouped[doing] / witnessed[doing];
      }
      ShareOut(scene, waiter, tid, doing, time, weight, claims);
    }
  }
  return claims;
}

// The slicer notes every wait for a thread that serves one request at a time.
Blocker::Held HeldIn(const Hop& hop, const Segment& wait) {
  if (wait.kind == Kind::kLock) return Blocker::kLock;
  const Actor& holder = hop.actors[wait.holder];
  if (wait.actor != kNone && hop.actors[wait.actor].tid != holder.tid) return Blocker::kPlace;
  return hop.queued.ns == 0 && holder.tid == hop.actors[0].tid && holder.task == 0 &&
                 wait.doing != Kind::kWait
             ? Blocker::kLoop
             : Blocker::kWorker;
}

// By callee: each time at which the number of the host's calls that are out changes, and by what.
using Changes = std::vector<std::pair<Nanos, int>>;
std::map<std::string, Changes> CallsFrom(const Scene& scene, const Place& place) {
  std::map<std::string, Changes> by_callee;
  for (const Request& request : scene.requests) {
    for (uint32_t node = 0; node < OwnNodes(request).size(); ++node) {
      const Hop& hop = request.nodes[node].hop;
      if (hop.host != place.host || hop.tier != place.tier) continue;
      for (uint32_t call = 0; call < hop.calls.size(); ++call) {
        Changes& changes = by_callee[CalleeName(request, node, call)];
        changes.insert(changes.end(), {{hop.calls[call].start, 1}, {hop.calls[call].end, -1}});
      }
    }
  }
  for (auto& [callee, changes] : by_callee) std::ranges::sort(changes);
  return by_callee;
}

// The number that was out for most of the waits, and that no newcomer added to. Else 0.
int LevelOf(const Changes& changes, const std::vector<Waiter>& waiters) {
  std::map<int, double> time;
  std::map<int, int> reached;
  double total = 0;
  for (const Waiter& waiter : waiters) total += waiter.hop().end - waiter.from;
  time[0] = total;
  int out = 0;
  for (size_t i = 0; i + 1 < changes.size(); ++i) {
    out += changes[i].second;
    Nanos during = 0;
    for (const Waiter& waiter : waiters) {
      during += std::max<Nanos>(std::min(changes[i + 1].first, waiter.hop().end) -
                                    std::max(changes[i].first, waiter.from),
                                0);
    }
    time[out] += during;
    time[0] -= during;
    reached[out] += during > 0 && changes[i].second > 0 ? 1 : 0;
  }
  const int level = Leading(time, kMost).value_or(0);
  double above = 0;
  for (const auto& [calls, ns] : time) above += calls > level ? ns : 0;
  // Calls that only hang side by side show no limit. Places must have been freed and taken again.
  return above <= kAboveCeiling * total && reached[level] > std::max(level, 3) ? level : 0;
}

}  // namespace

const Node* CalleeOf(const Request& request, uint32_t node, uint32_t call) {
  const auto callee = std::ranges::find_if(
      request.nodes, [&](const Node& each) { return each.parent == node && each.call == call; });
  return callee == request.nodes.end() ? nullptr : &*callee;
}

std::string CalleeName(const Request& request, uint32_t node, uint32_t call) {
  const Node* callee = CalleeOf(request, node, call);
  return callee != nullptr ? std::string(callee->hop.tier)
                           : EndpointText(request.nodes[node].hop.calls[call].server);
}

std::optional<Blocker> FindBlocker(const Scene& scene, const Place& wait) {
  std::map<Blocker::Held, double> held;
  std::map<Kind, double> doing;
  std::map<Blocker::Awaited, double> awaited;
  std::map<std::string, double> victims;
  std::vector<std::pair<Waiter, Holders>> waits;
  double total = 0;
  double known = 0;
  for (const Waiter& waiter : LongestWaiters(scene, wait)) {
    const Hop& hop = waiter.hop();
    Holders& holders = waits.emplace_back(waiter, Holders()).second;
    total += waiter.waited;
    victims[EndpointOf(*waiter.request)] += waiter.waited;
    for (const Step* step : waiter.steps) {
      const Segment& felt = hop.segments[FeltStep(*waiter.request, *step).segment];
      if (felt.holder == kNone) continue;
      const Actor& holder = hop.actors[felt.holder];
      const bool of_tasks =
          holder.tid == 0 && felt.actor != kNone && hop.actors[felt.actor].task != 0;
      if (holder.task != 0 || of_tasks) continue;
      known += step->duration;
      held[HeldIn(hop, felt)] += step->duration;
      doing[felt.doing] += step->duration;
      awaited[AwaitedIn(*waiter.request, *step)] += step->duration;
      holders.Add(holder.tid, felt.doing, step->duration);
    }
  }
  if (known <= kMost * total) return std::nullopt;
  Claims claims = ClaimsOn(scene, waits);
  Blocker blocker{.held = Leading(held, kMost).value_or(Blocker::kWorker),
                  .tier = std::string(wait.tier),
                  .host = std::string(wait.host),
                  .doing = Leading(doing, kMost).value_or(Kind::kUnknown),
                  .awaited = Leading(awaited, kMost).value_or(Blocker::Awaited()),
                  .victim = Leading(victims, kMost).value_or(""),
                  .endpoint = Leading(claims.by_endpoint, kMost).value_or("")};
  // Half of the time is in longer holds. Most of an endpoint's requests may be harmless.
  std::vector<Nanos> holds;
  Nanos left = 0;
  for (const auto& [hop, ns] : claims.kept[blocker.endpoint]) left += holds.emplace_back(ns);
  std::ranges::sort(holds, std::greater());
  for (auto hold = holds.begin(); left > 0; left -= 2 * *hold++) blocker.each = *hold;
  return blocker;
}

std::optional<Ceiling> FindCeiling(const Scene& scene, const Place& wait) {
  std::vector<Waiter> waiters = LongestWaiters(scene, wait);
  std::erase_if(waiters, [](const Waiter& waiter) {
    return 2 * waiter.waited < waiter.hop().end - waiter.hop().start;
  });
  for (const auto& [callee, changes] : CallsFrom(scene, wait)) {
    if (const int level = LevelOf(changes, waiters))
      return Ceiling{std::string(wait.tier), callee, level};
  }
  return std::nullopt;
}

}  // namespace stitch
