#include "analysis/explain/request_adder.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr size_t kHostsCompared = 32;
constexpr size_t kFirstRows = 16;

size_t Index(Kind kind) { return static_cast<size_t>(kind); }

bool IsSameView(std::string_view a, std::string_view b) {
  return a.data() == b.data() && a.size() == b.size();
}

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

}  // namespace

void RequestAdder::Add(const Request& request) {
  visits_.assign(request.nodes.size(), {});
  host_times_.clear();
  sampled_ = false;
  TrafficTable& table = TableOf(request);
  table.latencies.Add(request.latency);
  BandTable& band = table.bands[BandOf(request.latency)];
  ++band.requests;
  band.incomplete += request.complete ? 0 : 1;

  TimeByKind time{};
  for (const Step& step : request.path) {
    if (step.behind != kNone) [[unlikely]] {
      time[Index(Kind::kQueue)] += step.duration;
      continue;
    }
    Visit& visit = visits_[step.node];
    if (visit.sums == nullptr) EnterPath(request, step.node, band);
    host_times_[visit.host_time].time[Index(step.kind)] += step.duration;
    time[Index(step.kind)] += step.duration;
    if (step.kind == Kind::kExternal) ++visit.sums->untraced_calls;
  }

  const TimeByKind heavy = HeavyFrom(time, request.latency);
  claims_.clear();
  for (const Step& step : request.path) {
    const Visit& visit = visits_[step.node];
    if (step.behind != kNone ||
        host_times_[visit.host_time].time[Index(step.kind)] >= heavy[Index(step.kind)]) {
      AddHeavyStep(request, step, band);
    } else {
      visit.sums->light[Index(step.kind)] += step.duration;
    }
  }

  // Finding a row misses the cache, and so does changing it. Each loop prefetches for the next.
  parts_.clear();
  for (const Claim& claim : claims_) AddPart(request, claim, band);
  for (const Part& part : parts_) {
    Row& row = band.rows[part.row];
    row.ns += part.ns;
    row.inferred += part.inferred;
    if (part.ns >= row.example.ns) row.example = std::max(row.example, {part.ns, request.id});
  }
  if (sampled_ || !request.waits.empty()) AddSamples(request, table);
  if (request.nodes.front().hop.status == Status::kFailed) AddFailure(request, table);
}

TrafficTable& RequestAdder::TableOf(const Request& request) {
  const Hop& root = request.nodes.front().hop;
  const auto [table, added] =
      tables_.tables_by_id.Find(Mix(VisitOf(request, 0).route + root.route.id), nullptr);
  if (added) {
    table = &tables_.TableOf(root.tier, EndpointName(root.route), kMostEndpointsAdded);
    ++tables_.unfolded;
  }
  return *table;
}

RequestAdder::Visit& RequestAdder::VisitOf(const Request& request, uint32_t index) {
  Visit& visit = visits_[index];
  if (visit.route != 0) return visit;
  const Node& node = request.nodes[index];
  const Visit* parent = index == 0 ? nullptr : &VisitOf(request, node.parent);
  visit.route_number = tables_.Route(parent != nullptr ? parent->route : 0, node.hop.tier);
  visit.route = tables_.routes[visit.route_number];
  visit.host = tables_.names.Intern(node.hop.host);
  visit.inferred = (node.hop.flags & kHopUnsplit) != 0 ||
                   (parent != nullptr && (parent->inferred || node.evidence != Evidence::kProven));
  return visit;
}

void RequestAdder::EnterPath(const Request& request, uint32_t node, BandTable& band) {
  Visit& visit = VisitOf(request, node);
  auto& known = band.routes_by_number;
  if (visit.route_number >= known.size()) known.resize(tables_.routes.size());
  if (known[visit.route_number] == nullptr) known[visit.route_number] = &band.routes[visit.route];
  visit.sums = known[visit.route_number];
  ++visit.sums->hops;
  sampled_ |= !request.nodes[node].hop.stacks.empty();
  const auto recent = host_times_.end() - std::min(host_times_.size(), kHostsCompared);
  const auto same = std::ranges::find(recent, host_times_.end(), visit.host, &HostTime::host);
  visit.host_time = same - host_times_.begin();
  if (same == host_times_.end()) host_times_.emplace_back().host = visit.host;
}

// The row is found by a hash of what decides its owner, whose names are interned only if it is new.
[[gnu::always_inline]] inline void RequestAdder::AddClaim(const Hop& hop, const Step& step,
                                                          Visit& at, Nanos ns,
                                                          const BandTable& band) {
  const Segment& segment = hop.segments[step.segment];
  const uint64_t place = Pair(at.route, at.host);
  const uint64_t kinds = Pair(Quad(step.kind, step.reason, segment.doing, segment.call != kNone),
                              step.kind == Kind::kCpu ? 0 : segment.syscall);
  uint64_t who = 0;
  if (segment.call != kNone) {
    if (step.kind == Kind::kExternal) {
      const Endpoint& server = hop.calls[segment.call].server;
      const auto halves = std::bit_cast<std::array<uint64_t, 2>>(server.address);
      who = Mix(halves[0] + server.port, halves[1]);
    }
  } else {
    if (segment.actor != kNone) {
      const Actor& actor = hop.actors[segment.actor];
      if (!IsSameView(actor.name, at.last_name)) {
        at.last_hash = HashBytes(at.last_name = actor.name);
      }
      who = at.last_hash + Pair(actor.tid, actor.pid);
    }
    if (segment.lock != kNone) {
      const LockName& lock = hop.locks[segment.lock];
      who = HashBytes(lock.label, Mix(who, lock.address));
    }
    if (segment.holder != kNone) {
      const Actor& holder = hop.actors[segment.holder];
      who = HashBytes(holder.name, HashOfFields(who, Pair(holder.tid, holder.pid), holder.task));
    }
  }
  const uint64_t owner = HashOfFields(place, kinds, who);
  if (!claims_.empty() && claims_.back().owner == owner && claims_.back().at == &at) {
    claims_.back().ns += ns;
    return;
  }
  claims_.emplace_back() = {owner, ns, &step, &at};
  band.rows_by_owner.Prefetch(owner);
}

void RequestAdder::AddRareClaim(const Request& request, const Step& step, Visit& at, Nanos ns) {
  claims_.push_back({HashOf(OwnerOfStep(request, step, at)), ns, &step, &at});
}

void RequestAdder::AddPart(const Request& request, const Claim& claim, BandTable& band) {
  const auto [slot, added] =
      band.rows_by_owner.Find(claim.owner, {static_cast<uint32_t>(band.rows.size())});
  if (added) {
    if (band.rows.empty()) band.rows.reserve(kFirstRows);
    band.rows.emplace_back().owner = OwnerOfStep(request, *claim.step, *claim.at);
    ++tables_.unfolded;
  }
  if (slot.part >= parts_.size() || parts_[slot.part].row != slot.row) {
    slot.part = parts_.size();
    parts_.emplace_back().row = slot.row;
    __builtin_prefetch(&band.rows[slot.row].example);
  }
  parts_[slot.part].ns += claim.ns;
  parts_[slot.part].inferred += claim.at->inferred ? claim.ns : 0;
}

BasicPlace<NameId> RequestAdder::PlaceOfStep(const Request& request, const Step& step) {
  return {tables_.names.Intern(request.nodes[step.node].hop.tier), VisitOf(request, step.node).host,
          step.kind};
}

BasicOwner<NameId> RequestAdder::OwnerOfStep(const Request& request, const Step& last,
                                             const Visit& at) {
  const Step& step = *Answerable(request, last);
  const Hop& hop = request.nodes[step.node].hop;
  const auto intern = [&](std::string_view name) -> NameId {
    if (name.empty()) return 0;
    if (IsSameView(name, hop.host)) return at.host;
    return tables_.names.Intern(name,
                                IsSameView(name, at.last_name) ? at.last_hash : HashBytes(name));
  };
  const Segment& segment = hop.segments[step.segment];
  auto owner = OwnerOf<NameId>(hop, segment, step.kind, intern);
  owner.route = at.route;
  owner.host = at.host;
  owner.task = 0;
  if (step.reason != Reason::kNone) owner.reason = step.reason;
  if (step.kind == Kind::kUnknown && segment.call != kNone) {
    const uint32_t callee = CalleeOf(request, step);
    owner.label = callee != kNone ? VisitOf(request, callee).host
                                  : intern(EndpointText(hop.calls[segment.call].server));
  }
  if (step.kind == Kind::kWait && segment.lead != kNone && segment.holder == kNone &&
      owner.lock == 0) {
    owner.label = intern(EndpointText(hop.leads[segment.lead].peer));
  }
  if (&step != &last) owner.ahead = PlaceOfStep(request, last);
  for (uint32_t next = step.behind; next != kNone; next = request.waits[next].behind) {
    owner.felt = PlaceOfStep(request, request.waits[next]);
    const bool first_queue = owner.felt.kind == Kind::kQueue && owner.behind.kind != Kind::kQueue;
    if (!owner.behind.known() || first_queue) owner.behind = owner.felt;
  }
  return owner;
}

void RequestAdder::AddHeavyStep(const Request& request, const Step& step, const BandTable& band) {
  const Hop& hop = request.nodes[step.node].hop;
  const bool awaits_input = step.kind == Kind::kWait && hop.segments[step.segment].lead != kNone;
  if (step.behind != kNone || step.kind == Kind::kUnknown || awaits_input) [[unlikely]] {
    return AddRareClaim(request, step, VisitOf(request, Answerable(request, step)->node),
                        step.duration);
  }
  const uint32_t callee = step.kind == Kind::kNetwork ? CalleeOf(request, step) : kNone;
  if (callee == kNone) return AddClaim(hop, step, visits_[step.node], step.duration, band);
  // Either end may be the slow one. Each gets half, and the one that many calls share stands out.
  AddClaim(hop, step, visits_[step.node], step.duration / 2, band);
  AddClaim(hop, step, VisitOf(request, callee), step.duration - step.duration / 2, band);
}

void RequestAdder::AddSamples(const Request& request, TrafficTable& table) {
  const auto add = [&](const Step& step, Nanos ns) {
    const Hop& hop = request.nodes[step.node].hop;
    const Segment& segment = hop.segments[step.segment];
    for (const bool of_holder : {false, true}) {
      const uint32_t stack = of_holder ? segment.holder_stack : segment.stack;
      if (stack == kNone) continue;
      Names& names = tables_.names;
      const auto [at, added] =
          table.samples.try_emplace({{names.Keep(hop.tier), names.Keep(hop.host), step.kind},
                                     of_holder,
                                     of_holder ? segment.doing : Kind::kUnknown,
                                     names.Keep(hop.stacks[stack])});
      at->second += {ns, 1};
      tables_.unfolded += added ? 1 : 0;
    }
  };
  for (const Step& step : request.path) add(step, step.duration);
  for (const Step& wait : request.waits) add(wait, wait.duration);
}

// Follows failed callees down from the root. Parents come first, so one pass will do.
void RequestAdder::AddFailure(const Request& request, TrafficTable& table) {
  uint32_t deepest = 0;
  for (uint32_t index = 0; const Node& node : OwnNodes(request)) {
    if (node.parent == deepest && node.hop.status == Status::kFailed) deepest = index;
    ++index;
  }
  const Hop& hop = request.nodes[deepest].hop;
  ++table.failed_at[{tables_.names.Intern(hop.tier), tables_.names.Intern(hop.host)}];
}

}  // namespace stitch
