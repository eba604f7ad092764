#include "analysis/explain/request_adder.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr size_t kFirstRows = 16;

size_t Index(Kind kind) { return static_cast<size_t>(kind); }

// A request that queued for seconds and then spent 20 ms on a slow disk holds the root cause in
// those 20 ms. So each kind is weighed without the kinds of wait that it may be the cause of.
TimeByKind HeavyFrom(const TimeByKind& time, Nanos latency) {
  const Nanos unqueued = latency - time[Index(Kind::kQueue)];
  const Nanos unwaited = unqueued - time[Index(Kind::kWait)];
  TimeByKind heavy;
  heavy.fill((unwaited - time[Index(Kind::kLock)]) / kHeavyPart + 1);
  heavy[Index(Kind::kQueue)] = latency / kHeavyPart + 1;
  heavy[Index(Kind::kWait)] = unqueued / kHeavyPart + 1;
  heavy[Index(Kind::kLock)] = unwaited / kHeavyPart + 1;
  return heavy;
}

// The step that answers for a step's time: the last lock on the way to it, or else itself.
const Step* Answerable(const Request& request, const Step& step) {
  for (const Step* at = &step;; at = &request.waits[at->behind]) {
    if (at->kind == Kind::kLock) return at;
    if (at->behind == kNone) return &step;
  }
}

template <typename T>
void GrowTo(std::vector<T>& items, size_t size) {
  if (items.size() < size) [[unlikely]]
    items.resize(2 * size);
}

[[gnu::always_inline]] uint64_t KeyOf(const Actor& actor) {
  return actor.hash != 0 ? actor.hash : HashBytes(actor.name, Pair(actor.tid, actor.pid));
}
[[gnu::always_inline]] uint64_t KeyOf(const LockName& lock) {
  return lock.hash != 0 ? lock.hash : HashBytes(lock.label, lock.address);
}
[[gnu::always_inline]] uint64_t KeyOfPlace(const Hop& hop) {
  return hop.place != 0 ? hop.place : HashBytes(hop.host, HashBytes(hop.tier));
}

// All that a step which is no call gives to its owner's key.
[[gnu::always_inline]] uint64_t KeyOfWork(const Hop& hop, const Segment& segment,
                                          const Step& step) {
  uint64_t key = Pair(Quad(step.kind, step.reason, segment.doing, segment.reason),
                      (step.kind == Kind::kCpu ? 0 : segment.syscall) |
                          static_cast<uint32_t>(GuessOf(segment)) << 16);
  if (segment.actor != kNone) key += KeyOf(hop.actors[segment.actor]);
  if (segment.lock != kNone) key += KeyOf(hop.locks[segment.lock]) * 3;
  if (segment.holder != kNone) {
    const Actor& holder = hop.actors[segment.holder];
    key += KeyOf(holder) * 5 + holder.task * 0x9e3779b97f4a7c15;
  }
  return key;
}

// Whether the caller may have been waiting for something else while this long call was out.
bool MayNotAwait(const Hop& caller, const Node& callee) {
  return callee.hop.end - callee.hop.start >= kMillisecond && callee.call != kNone &&
         std::ranges::any_of(caller.segments, [&](const Segment& segment) {
           return segment.call == callee.call && segment.kind_evidence != Evidence::kProven;
         });
}

uint64_t KeyOfCall(const Segment& segment, const Step& step) {
  return Pair(Quad(step.kind, step.reason, GuessOf(segment), segment.reason), UINT32_MAX);
}

}  // namespace

void RequestAdder::Enter(const Request& request, bool count, std::span<const Nanos> alike) {
  const uint64_t times = count ? 1 + alike.size() : 0;
  GrowTo(visits_, request.nodes.size());
  EnterNode(request, 0);
  table_ = &TableOf(request);
  band_ = &table_->Band(BandOf(request.latency));
  if (count) {
    tables_.all_old &= request.old;
    table_->latencies.Add(request.latency);
    table_->slowest = std::max(table_->slowest, request.latency);
    for (const Nanos other : alike) {
      table_->latencies.Add(other);
      table_->slowest = std::max(table_->slowest, other);
    }
    band_->requests += times;
    band_->incomplete += request.doubts.empty() ? 0 : times;
  }
  EnterOwnNodes(request, times);
  calls_.Begin(request, visits_[0].stop, *table_, table_key_, times);
  for (uint32_t node = 0, own = OwnNodes(request).size(); node < own; ++node) {
    calls_.AddCalls(node, &callees_[visits_[node].first_call],
                    [&](uint32_t of) -> const Stop& { return visits_[of].stop; });
  }
  calls_.Finish();
}

void RequestAdder::AddBlame(const Request& request, Weight weight) {
  ++serial_;
  BandTable& band = *band_;
  band.unwalked += uint64_t{weight.requests} * (weight.requests - 1);
  const bool sampled = ClearHostTimes(request);
  Nanos left = request.latency + weight.others;  // In the end, what rounding has left over.
  const std::span<const Step> path =
      calls_.troubled().empty() ? std::span(request.path) : AddRetries(request, weight, left);

  TimeByKind time{};
  const Visit* const visits = visits_.data();
  for (const Step& step : path) {
    if (step.behind != kNone) [[unlikely]] {
      time[Index(Kind::kQueue)] += step.duration;
      continue;
    }
    (*visits[step.node].host_time)[Index(step.kind)] += step.duration;
    time[Index(step.kind)] += step.duration;
  }
  if (time[Index(Kind::kExternal)] > 0) {
    for (const Step& step : path) {
      if (step.kind == Kind::kExternal && step.behind == kNone)
        visits[step.node].sums->untraced_calls += weight.requests;
    }
  }

  // Which steps are heavy is as good as random, so no branch depends on it.
  const TimeByKind least = HeavyFrom(time, request.latency);
  GrowTo(heavy_, path.size());
  const Step** next = heavy_.data();
  Nanos* last_sum = nullptr;
  for (const Step& step : path) {
    *next = &step;
    if (step.behind != kNone) [[unlikely]] {
      ++next;
      continue;
    }
    const Visit& visit = visits[step.node];
    const size_t kind = Index(step.kind);
    const bool heavy = (*visit.host_time)[kind] >= least[kind];
    const Nanos light = weight.Of(step.duration) & (Nanos{heavy} - 1);
    *(last_sum = &visit.sums->light[kind]) += light;
    left -= light;
    next += heavy;
  }

  ListClaims(request, {heavy_.data(), next}, band);
  const RequestId id = request.id;
  for (const Claim& claim : std::span(claims_).first(claimed_)) {
    const uint32_t* known = band.rows_by_key.Get(claim.key);
    const uint32_t index = known != nullptr ? *known : RowOf(request, claim, band);
    BandTable::Sum& row = band.rows[index];
    const Nanos ns = weight.Of(claim.ns);
    *(last_sum = &row.ns) += ns;
    left -= ns;
    row.inferred += ns & -Nanos{claim.at->inferred};
    row.of_request = (row.of_request & -Nanos{row.request == serial_}) + claim.ns;
    row.request = serial_;
    if (row.of_request >= row.example.ns) row.example = std::max(row.example, {row.of_request, id});
  }
  if (weight.others > 0 && left > 0 && last_sum != nullptr) *last_sum += left;
  if (sampled || !request.waits.empty()) AddSamples(request, weight);
  if (request.nodes.back().followed) calls_.AddRelayedPeers();
  calls_.AddOwnTimes(weight);
  calls_.AddHindrances(weight);
  for (const Step* step : std::span(heavy_.data(), next)) calls_.AddStep(*step, weight);
  for (const Step& wait : request.waits) calls_.AddStep(wait, weight);
}

// Returns the rest of the path.
std::span<const Step> RequestAdder::AddRetries(const Request& request, Weight weight, Nanos& left) {
  if (!retries_.Find(request, calls_.troubled())) return request.path;
  unretried_.clear();
  std::map<const Retries::Exchange*, Nanos> lost;
  for (const Step& step : request.path) {
    const Retries::Exchange* failed = retries_.LostTo(request, step);
    failed != nullptr ? void(lost[failed] += step.duration) : unretried_.push_back(step);
  }
  for (const auto& [failed, ns] : lost) {
    const bool served = failed->callee != kNone;
    const Stop& stop = visits_[served ? failed->callee : failed->caller].stop;
    const uint32_t owner = tables_.owners.Intern({.route = stop.route,
                                                  .host = stop.host,
                                                  .label = tables_.names.Intern(failed->key->peer),
                                                  .kind = served ? Kind::kWait : Kind::kExternal,
                                                  .reason = Reason::kRetries});
    band_->rows.push_back({.owner = owner, .ns = weight.Of(ns), .example = {ns, request.id}});
    left -= weight.Of(ns);
    ++tables_.unfolded;
  }
  return unretried_;
}

TrafficTable& RequestAdder::TableOf(const Request& request) {
  const Hop& root = request.nodes.front().hop;
  table_key_ =
      Mix(Pair(visits_[0].stop.route, static_cast<uint32_t>(request.origin)), root.route.id);
  const auto [table, added] = tables_.tables_by_id.Find(table_key_, nullptr);
  if (added) {
    table = &tables_.TableOf({request.origin, root.tier, EndpointName(root.route)});
    ++tables_.unfolded;
  }
  return *table;
}

RequestAdder::Visit& RequestAdder::VisitOf(const Request& request, uint32_t node) {
  if (visits_[node].stop.route == 0) {
    VisitOf(request, request.nodes[node].parent);
    EnterNode(request, node);
  }
  return visits_[node];
}

// After its parent.
[[gnu::always_inline]] inline void RequestAdder::EnterNode(const Request& request, uint32_t index) {
  const Node& node = request.nodes[index];
  const Visit* parent = index == 0 ? nullptr : &visits_[node.parent];
  const NameId above = parent != nullptr ? parent->stop.route : 0;
  const uint64_t key = KeyOfPlace(node.hop) + above * 0x9e3779b97f4a7c15;
  const Stop* known = tables_.stops.Get(key);
  Visit& visit = visits_[index];
  visit.stop = known != nullptr ? *known : tables_.AddStop(key, above, node.hop);
  visit.inferred = ((node.hop.flags & kHopUnsplit) != 0) |
                   (parent != nullptr && (parent->inferred | (node.evidence != Evidence::kProven)));
  visit.unawaited =
      parent != nullptr && (parent->unawaited || MayNotAwait(request.nodes[node.parent].hop, node));
}

// Those off the path count too, or a parallel call that turns slow would look like a new one.
[[gnu::always_inline]] inline void RequestAdder::EnterOwnNodes(const Request& request,
                                                               uint64_t times) {
  BandTable& band = *band_;
  const std::span<const Node> own = OwnNodes(request);
  for (size_t index = own.size(); index < request.nodes.size(); ++index) visits_[index] = {};
  uint32_t calls = 0;
  for (uint32_t index = 0; index < own.size(); ++index) {
    const Node& node = own[index];
    Visit& visit = visits_[index];
    if (index > 0) {
      EnterNode(request, index);
      const Visit& parent = visits_[node.parent];
      if (node.call < own[node.parent].hop.calls.size()) {
        uint32_t& callee = callees_[parent.first_call + node.call];
        callee = std::min(callee, index);
      }
    }
    visit.first_call = calls;
    calls += node.hop.calls.size();
    GrowTo(callees_, calls + 4);
    std::fill_n(&callees_[visit.first_call], 4, kNone);
    for (uint32_t call = visit.first_call + 4; call < calls; ++call) callees_[call] = kNone;

    GrowTo(band.routes_by_number, visit.stop.route_number + 1);
    BandTable::Route*& sums = band.routes_by_number[visit.stop.route_number];
    if (sums == nullptr) sums = &band.routes[visit.stop.route];
    visit.sums = sums;
    sums->hops += times;
  }
}

// Returns whether any of its own hops has stacks.
[[gnu::always_inline]] inline bool RequestAdder::ClearHostTimes(const Request& request) {
  const std::span<const Node> own = OwnNodes(request);
  GrowTo(host_times_, own.size());
  size_t hosts = 0;
  bool sampled = false;
  for (uint32_t index = 0; index < own.size(); ++index) {
    Visit& visit = visits_[index];
    sampled |= !own[index].hop.stacks.empty();
    GrowTo(host_places_, visit.stop.host + 1);
    uint32_t& place = host_places_[visit.stop.host];
    host_times_[hosts] = {visit.stop.host};
    place = std::min<uint32_t>(place, hosts);
    place = host_times_[place].host == visit.stop.host ? place : hosts;
    hosts += place == hosts;
    visit.host_time = &host_times_[place].time;
  }
  return sampled;
}

// Only the request's own nodes have calls.
uint32_t RequestAdder::CalleeOfStep(const Step& step, const Segment& segment) const {
  return callees_[visits_[step.node].first_call + segment.call];
}

// Finding a row may miss the cache, so each is fetched here and found later.
[[gnu::always_inline]] inline void RequestAdder::ListClaims(const Request& request,
                                                            std::span<const Step* const> heavy,
                                                            BandTable& band) {
  GrowTo(claims_, 2 * heavy.size());
  Claim* next = claims_.data();
  const auto add = [&](uint64_t key, Nanos ns, const Step* step, const Visit& at) {
    key = Mix(key + at.stop.key + at.unawaited);
    *next++ = {key, ns, step, &at};
    band.rows_by_key.Prefetch(key);
  };
  for (const Step* step : heavy) {
    const Hop& hop = request.nodes[step->node].hop;
    const Segment& segment = hop.segments[step->segment];
    const Visit& at = visits_[step->node];
    if ((step->behind & segment.lead) != kNone || step->kind >= Kind::kExternal) [[unlikely]] {
      *next++ = RareClaim(request, *step);
    } else if (segment.call == kNone) {
      add(KeyOfWork(hop, segment, *step), step->duration, step, at);
    } else if (const uint32_t callee = CalleeOfStep(*step, segment);
               callee != kNone && step->kind == Kind::kNetwork) {
      // Either end may be the slow one. Each gets half, and the one that many calls share stands
      // out.
      add(KeyOfCall(segment, *step), step->duration / 2, step, at);
      add(KeyOfCall(segment, *step), step->duration - step->duration / 2, step, visits_[callee]);
    } else {
      add(KeyOfCall(segment, *step), step->duration, step, at);
    }
  }
  claimed_ = next - claims_.data();
}

// Its key has all that OwnerOfStep reads.
RequestAdder::Claim RequestAdder::RareClaim(const Request& request, const Step& last) {
  const Step& step = *Answerable(request, last);
  const Hop& hop = request.nodes[step.node].hop;
  const Segment& segment = hop.segments[step.segment];
  const Visit& at = VisitOf(request, step.node);
  uint64_t key = at.stop.key + at.unawaited;
  if (segment.call != kNone) {
    const uint32_t callee = step.kind == Kind::kUnknown ? CalleeOfStep(step, segment) : kNone;
    key += KeyOfCall(segment, step) + (callee != kNone ? Mix(visits_[callee].stop.host)
                                                       : KeyOf(hop.calls[segment.call].server));
  } else {
    key += KeyOfWork(hop, segment, step);
  }
  if (segment.lead != kNone) key += KeyOf(hop.leads[segment.lead].peer) * 7;
  const auto add_place = [&](const Step& other) {
    key = Mix(key) + KeyOfPlace(request.nodes[other.node].hop) + Index(other.kind);
  };
  if (&step != &last) add_place(last);
  key += &step != &last ? 1 << 8 : 0;
  for (uint32_t next = step.behind; next != kNone; next = request.waits[next].behind) {
    add_place(request.waits[next]);
  }
  return {Mix(key), last.duration, &last, &at};
}

// For a key that is new in this band.
uint32_t RequestAdder::RowOf(const Request& request, const Claim& claim, BandTable& band) {
  const auto [owner, new_key] = tables_.owners_by_key.Find(claim.key, 0);
  if (new_key) owner = tables_.owners.Intern(OwnerOfStep(request, *claim.step, *claim.at));
  if (band.rows.empty()) band.rows.reserve(kFirstRows);
  band.rows.emplace_back().owner = owner;
  ++tables_.unfolded;
  return band.rows_by_key.Find(claim.key, band.rows.size() - 1).first;
}

BasicPlace<NameId> RequestAdder::PlaceOfStep(const Request& request, const Step& step) {
  return {tables_.names.Intern(request.nodes[step.node].hop.tier),
          VisitOf(request, step.node).stop.host, step.kind};
}

BasicOwner<NameId> RequestAdder::OwnerOfStep(const Request& request, const Step& last,
                                             const Visit& at) {
  const Step& step = *Answerable(request, last);
  const Hop& hop = request.nodes[step.node].hop;
  const auto intern = [&](std::string_view name) { return tables_.names.Intern(name); };
  const Segment& segment = hop.segments[step.segment];
  auto owner = OwnerOf<NameId>(hop, segment, step.kind, intern);
  owner.route = at.stop.route;
  owner.host = at.stop.host;
  owner.task = 0;
  if (step.reason != Reason::kNone) owner.reason = step.reason;
  if (at.unawaited) owner.guess = Guess::kAwaited;
  if (step.kind == Kind::kUnknown && segment.call != kNone) {
    const uint32_t callee = CalleeOfStep(step, segment);
    owner.label = callee != kNone ? VisitOf(request, callee).stop.host
                                  : intern(EndpointText(hop.calls[segment.call].server));
  }
  if ((step.kind == Kind::kWait || step.kind == Kind::kExternal) && segment.lead != kNone &&
      segment.holder == kNone && owner.lock == 0) {
    owner.label = intern(EndpointText(hop.leads[segment.lead].peer));
  } else if (segment.lead != kNone && segment.doing == Kind::kNetwork && &step == &last) {
    owner.awaited = intern(EndpointText(hop.leads[segment.lead].peer));
  }
  if (&step != &last) owner.ahead = PlaceOfStep(request, last);
  for (uint32_t next = step.behind; next != kNone; next = request.waits[next].behind) {
    owner.felt = PlaceOfStep(request, request.waits[next]);
    const bool first_queue = owner.felt.kind == Kind::kQueue && owner.behind.kind != Kind::kQueue;
    if (!owner.behind.known() || first_queue) owner.behind = owner.felt;
  }
  return owner;
}

void RequestAdder::AddSamples(const Request& request, Weight weight) {
  const auto add_stack = [&](const Hop& hop, const Step& step, uint32_t stack, bool of_holder) {
    const Segment& segment = hop.segments[step.segment];
    const Kind doing = of_holder ? segment.doing : Kind::kUnknown;
    const bool on_lock = step.kind == Kind::kLock && segment.lock != kNone;
    const std::string_view holder =
        of_holder && segment.holder != kNone ? hop.actors[segment.holder].name : "";
    const uint64_t key =
        HashOfFields(table_key_, KeyOfPlace(hop), HashBytes(hop.stacks[stack]),
                     Quad(step.kind, of_holder, doing, 0),
                     on_lock ? KeyOf(hop.locks[segment.lock]) : 0, HashBytes(holder));
    const auto [sampled, added] = tables_.samples_by_key.Find(key, nullptr);
    if (added) {
      Names& names = tables_.names;
      const auto keep = [&](std::string_view name) { return names.Keep(name); };
      const Owner wait =
          on_lock ? OwnerOf<std::string_view>(hop, segment, step.kind, keep) : Owner();
      sampled = &table_->samples[{{keep(hop.tier), keep(hop.host), step.kind},
                                  of_holder,
                                  doing,
                                  keep(hop.stacks[stack]),
                                  wait.lock,
                                  wait.label,
                                  keep(holder)}];
      ++tables_.unfolded;
    }
    sampled->Add({weight.Of(step.duration), 1});
    sampled->bands[BandOf(request.latency)].Add({weight.Of(step.duration), 1});
  };
  for (const auto* steps : {&request.path, &request.waits}) {
    for (const Step& step : *steps) {
      const Hop& hop = request.nodes[step.node].hop;
      const Segment& segment = hop.segments[step.segment];
      if (segment.stack != kNone) add_stack(hop, step, segment.stack, false);
      if (segment.holder_stack != kNone) add_stack(hop, step, segment.holder_stack, true);
    }
  }
}

}  // namespace stitch
