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
      AddHeavyStep(request, step, band, tables);
    } else {
      visit.sums->light[Index(step.kind)] += step.duration;
    }
  }

  AddParts(request.id, band, tables);
}

// In two passes, so that the rows' cache misses are side by side.
void RequestAdder::AddParts(RequestId id, BandTable& band, SummaryTables& tables) {
  for (Part& part : parts_) {
    const auto [row, added] = band.rows_by_owner.Find(part.hash, band.rows.size());
    if (added) band.rows.emplace_back().owner = part.owner;
    tables.unfolded += added ? 1 : 0;
    part.row = row;
    __builtin_prefetch(&band.rows[row].example);
  }
  for (const Part& part : parts_) {
    Row& row = band.rows[part.row];
    row.ns += part.ns;
    if (part.ns >= row.example.ns) row.example = std::max(row.example, {part.ns, id});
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
[[gnu::always_inline]] inline void RequestAdder::AddPart(const BandTable& band,
                                                         const BasicOwner<NameId>& owner,
                                                         Nanos ns) {
  const uint64_t hash = HashOf(owner);
  for (size_t i = parts_.size(); i > 0 && i + kPartsCompared > parts_.size(); --i) {
    if (parts_[i - 1].hash == hash) return void(parts_[i - 1].ns += ns);
  }
  parts_.emplace_back() = {hash, ns, owner};
  band.rows_by_owner.Prefetch(hash);
}

void RequestAdder::AddHeavyStep(const Request& request, const Step& step, const BandTable& band,
                                SummaryTables& tables) {
  Visit& visit = visits_[step.node];
  const Hop& hop = request.nodes[step.node].hop;
  auto owner =
      OwnerOf<NameId>(hop, hop.segments[step.segment], step.kind, [&](std::string_view name) {
        const auto is = [&](std::string_view known) {
          return name.data() == known.data() && name.size() == known.size();
        };
        if (is(hop.host)) return visit.host;
        if (!is(visit.last_name)) visit.last_id = tables.names.Intern(visit.last_name = name);
        return visit.last_id;
      });
  owner.route = visit.route;
  const uint32_t callee = step.kind == Kind::kNetwork ? CalleeOf(request, step) : kNone;
  if (callee == kNone) return AddPart(band, owner, step.duration);
  // Either end may be the slow one. Each gets half, and the one that many calls share stands out.
  AddPart(band, owner, step.duration / 2);
  const Visit& other = Name(request, callee, tables);
  owner.route = other.route;
  owner.host = other.host;
  AddPart(band, owner, step.duration - step.duration / 2);
}

}  // namespace stitch
