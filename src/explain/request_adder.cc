#include "explain/request_adder.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr size_t kHostsCompared = 32;
constexpr size_t kPartsCompared = 6;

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

void RequestAdder::Add(const Request& request, BandTable& band, SummaryTables& tables) {
  visits_.assign(request.nodes.size(), {});
  host_times_.clear();
  TimeByKind time{};
  for (const Step& step : request.path) {
    Visit& visit = visits_[step.node];
    if (visit.sums == nullptr) EnterPath(Name(request, step.node, tables), band);
    host_times_[visit.host_time].time[Index(step.kind)] += step.duration;
    time[Index(step.kind)] += step.duration;
  }

  const TimeByKind heavy = HeavyFrom(time, request.latency);
  parts_.clear();
  for (const Step& step : request.path) {
    const Visit& visit = visits_[step.node];
    if (host_times_[visit.host_time].time[Index(step.kind)] >= heavy[Index(step.kind)]) {
      AddHeavyStep(request, step, tables);
    } else {
      visit.sums->light[Index(step.kind)] += step.duration;
    }
  }

  for (const Part& part : parts_) band.rows_by_owner.Prefetch(part.hash);
  for (const Part& part : parts_) {
    const Example example{part.ns, request.id};
    const auto [index, added] = band.rows_by_owner.Find(part.hash, band.rows.size());
    if (added) {
      band.rows.push_back({part.owner, part.ns, example});
      ++tables.unfolded;
    } else {
      Row& row = band.rows[index];
      row.ns += part.ns;
      if (example.ns >= row.example.ns) row.example = std::max(row.example, example);
    }
  }
}

RequestAdder::Visit& RequestAdder::Name(const Request& request, uint32_t index,
                                        SummaryTables& tables) {
  Visit& visit = visits_[index];
  if (visit.route != 0) return visit;
  const Node& node = request.nodes[index];
  visit.route =
      tables.Route(index == 0 ? 0 : Name(request, node.parent, tables).route, node.hop.tier);
  visit.host = tables.names.Intern(node.hop.host);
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

// Inlined, so that `owner` goes from registers straight into its part.
[[gnu::always_inline]] inline void RequestAdder::AddPart(const BasicOwner<NameId>& owner,
                                                         Nanos ns) {
  const uint64_t hash = HashOf(owner);
  for (size_t i = parts_.size(); i > 0 && i + kPartsCompared > parts_.size(); --i) {
    if (parts_[i - 1].hash == hash) return void(parts_[i - 1].ns += ns);
  }
  parts_.emplace_back() = {hash, ns, owner};
}

void RequestAdder::AddHeavyStep(const Request& request, const Step& step, SummaryTables& tables) {
  const Visit& visit = visits_[step.node];
  const Hop& hop = request.nodes[step.node].hop;
  auto owner =
      OwnerOf<NameId>(hop, hop.segments[step.segment], step.kind, [&](std::string_view name) {
        const bool host = name.data() == hop.host.data() && name.size() == hop.host.size();
        return host ? visit.host : tables.names.Intern(name);
      });
  owner.route = visit.route;
  const uint32_t callee = step.kind == Kind::kNetwork ? CalleeOf(request, step) : kNone;
  if (callee == kNone) return AddPart(owner, step.duration);
  // Either end may be the slow one. Each gets half, and the one that many calls share stands out.
  AddPart(owner, step.duration / 2);
  const Visit& other = Name(request, callee, tables);
  owner.route = other.route;
  owner.host = other.host;
  AddPart(owner, step.duration - step.duration / 2);
}

}  // namespace stitch
