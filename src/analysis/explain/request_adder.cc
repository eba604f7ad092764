#include "analysis/explain/request_adder.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr size_t kHostsCompared = 32;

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

}  // namespace

void RequestAdder::Add(const Request& request, BandTable& band) {
  visits_.assign(request.nodes.size(), {});
  host_times_.clear();
  TimeByKind time{};
  for (const Step& step : request.path) {
    Visit& visit = visits_[step.node];
    if (visit.sums == nullptr) EnterPath(VisitOf(request, step.node), band);
    host_times_[visit.host_time].time[Index(step.kind)] += step.duration;
    time[Index(step.kind)] += step.duration;
  }

  const TimeByKind heavy = HeavyFrom(time, request.latency);
  claims_.clear();
  for (const Step& step : request.path) {
    const Visit& visit = visits_[step.node];
    if (host_times_[visit.host_time].time[Index(step.kind)] >= heavy[Index(step.kind)]) {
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
    if (part.ns >= row.example.ns) row.example = std::max(row.example, {part.ns, request.id});
  }
}

RequestAdder::Visit& RequestAdder::VisitOf(const Request& request, uint32_t index) {
  Visit& visit = visits_[index];
  if (visit.route != 0) return visit;
  const Node& node = request.nodes[index];
  visit.route = tables_.Route(index == 0 ? 0 : VisitOf(request, node.parent).route, node.hop.tier);
  visit.host = tables_.names.Intern(node.hop.host);
  return visit;
}

void RequestAdder::EnterPath(Visit& visit, BandTable& band) {
  visit.sums = &band.routes[visit.route];
  ++visit.sums->hops;
  const auto recent = host_times_.end() - std::min(host_times_.size(), kHostsCompared);
  const auto same = std::ranges::find(recent, host_times_.end(), visit.host, &HostTime::host);
  visit.host_time = same - host_times_.begin();
  if (same == host_times_.end()) host_times_.emplace_back().host = visit.host;
}

// The row is found by the hashes of the owner's names, which are interned only if it is new.
[[gnu::always_inline]] inline void RequestAdder::AddClaim(const Hop& hop, const Step& step,
                                                          Visit& at, Nanos ns,
                                                          const BandTable& band) {
  const auto hash = [&](std::string_view name) -> uint64_t {
    const auto is = [&](std::string_view known) {
      return name.data() == known.data() && name.size() == known.size();
    };
    if (is(hop.host)) return at.host;
    // An address's text is gone after this call, and the next may stand in its place.
    if (step.kind == Kind::kExternal) return HashBytes(name);
    if (!is(at.last_name)) at.last_hash = HashBytes(at.last_name = name);
    return at.last_hash;
  };
  auto owner = OwnerOf<uint64_t>(hop, hop.segments[step.segment], step.kind, hash);
  owner.route = at.route;
  const Claim& claim = claims_.emplace_back() = {HashOf(owner), ns, &step, &at};
  band.rows_by_owner.Prefetch(claim.owner);
}

void RequestAdder::AddPart(const Request& request, const Claim& claim, BandTable& band) {
  const auto [place, added] =
      band.rows_by_owner.Find(claim.owner, {static_cast<uint32_t>(band.rows.size())});
  if (added) AddRow(request.nodes[claim.step->node].hop, *claim.step, *claim.at, band);
  if (place.part >= parts_.size() || parts_[place.part].row != place.row) {
    place.part = parts_.size();
    parts_.emplace_back().row = place.row;
    __builtin_prefetch(&band.rows[place.row].example);
  }
  parts_[place.part].ns += claim.ns;
}

void RequestAdder::AddRow(const Hop& hop, const Step& step, const Visit& at, BandTable& band) {
  BasicOwner<NameId>& owner = band.rows.emplace_back().owner;
  owner = OwnerOf<NameId>(hop, hop.segments[step.segment], step.kind,
                          [&](std::string_view name) { return tables_.names.Intern(name); });
  owner.route = at.route;
  owner.host = at.host;
  ++tables_.unfolded;
}

void RequestAdder::AddHeavyStep(const Request& request, const Step& step, const BandTable& band) {
  const Hop& hop = request.nodes[step.node].hop;
  const uint32_t callee = step.kind == Kind::kNetwork ? CalleeOf(request, step) : kNone;
  if (callee == kNone) return AddClaim(hop, step, visits_[step.node], step.duration, band);
  // Either end may be the slow one. Each gets half, and the one that many calls share stands out.
  AddClaim(hop, step, visits_[step.node], step.duration / 2, band);
  AddClaim(hop, step, VisitOf(request, callee), step.duration - step.duration / 2, band);
}

}  // namespace stitch
