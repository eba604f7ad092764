#include "analysis/explain/summary.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "analysis/explain/frames.h"
#include "analysis/explain/request_adder.h"
#include "analysis/explain/summary_tables.h"
#include "analysis/graph/doubts.h"
#include "analysis/graph/queue_notes.h"

namespace stitch {
namespace {

constexpr size_t kMaxEntries = 64;  // Further ones share the entry with no name.
constexpr ptrdiff_t kMaxRouteDepth = 8;
constexpr size_t kMaxUnfoldedRows = 1 << 17;

// Bounds the memory of a summary that takes in a great deal.
void FoldIfLarge(SummaryTables& tables) {
  if (tables.unfolded < kMaxUnfoldedRows) return;
  const std::string encoded = EncodeTables(tables);
  const bool all_old = std::exchange(tables, {}).all_old;
  MergeTables(encoded, tables);
  tables.all_old = all_old;
  tables.unfolded = 0;
}

uint32_t HashOf(const Link& link) { return static_cast<uint32_t>(Mix(link.connection) >> 33); }

// A thread that shares its CPU is on and off it by turns, so the instant says nothing. If it does
// get a fair part and still does not finish, it is its own work that is too long.
const Segment* ComputingOrItsWait(const Hop& hop) {
  constexpr Nanos kStarved = 3;
  const auto computes = [](const Segment& one) {
    return one.kind == Kind::kCpu || (one.kind == Kind::kQueue && one.doing == Kind::kCpu);
  };
  const auto is_ready = [](const Segment& one) { return one.kind == Kind::kRunqueue; };
  if (!computes(hop.segments.back()) && !is_ready(hop.segments.back())) return nullptr;
  Nanos computing = 0;
  Nanos ready = 0;
  for (const Segment& one : hop.segments) {
    computing += computes(one) ? one.duration : 0;
    ready += is_ready(one) ? one.duration : 0;
  }
  // A moment on a CPU, as for a signal, is not what has kept it.
  const Segment& longest = *std::ranges::max_element(hop.segments, {}, &Segment::duration);
  if (longest.duration > kStarved * (computing + ready)) return &longest;
  if (ready == 0) return nullptr;
  const bool starved = ready > kStarved * computing;
  return &*std::ranges::max_element(hop.segments, {}, [&](const Segment& one) {
    return (starved ? is_ready(one) : computes(one)) ? one.duration : -1;
  });
}

// What keeps an open hop: as a rule its present wait. But a call that has only just been made has
// kept it from nothing, and its callee is too young to be reported.
const Segment& WaitOf(const Hop& hop) {
  const Segment& last = hop.segments.back();
  // It is seen a little after its window's end, and may have got free since.
  for (Nanos since = 0; const Segment& one : hop.segments | std::views::reverse) {
    if (since > 0 && 2 * one.duration > hop.end - hop.start) return one;
    since += one.duration;
    if (since > kEmitDelay) break;
  }
  if (last.call == kNone) {
    if (const Segment* on_cpu = ComputingOrItsWait(hop)) return *on_cpu;
    // Samples split a wait into parts, which are in no order.
    const auto wait = [](const Segment& one) {
      return std::tie(one.kind, one.actor, one.call, one.lock, one.holder, one.behind);
    };
    return *std::ranges::max_element(
        hop.segments | std::views::reverse, {},
        [&](const Segment& one) { return wait(one) == wait(last) ? one.duration : -1; });
  }
  if (last.duration >= kWindowLength) return last;
  const Segment& longest = *std::ranges::max_element(
      hop.segments, {}, [](const Segment& one) { return one.call == kNone ? one.duration : 0; });
  return longest.call == kNone && longest.duration > last.duration ? longest : last;
}

// The application's innermost few frames, and the one that they called.
std::string_view AroundOwnCode(std::string_view stack) {
  constexpr int kFrames = 4;
  if (OwnFunction(stack).empty()) return "";
  while (stack.starts_with(kForeignFrame) && Callers(stack).starts_with(kForeignFrame))
    stack = Callers(stack);
  std::string_view rest = stack;
  for (int frame = 0; frame < kFrames; ++frame) rest = Callers(rest);
  return stack.substr(0, stack.size() - rest.size());
}

void ReadTable(const TrafficTable& table, std::string_view endpoint, const SummaryTables& tables,
               BandFolder& folder, Profile& profile) {
  const Names& names = tables.names;
  Profile::Endpoint& counts = profile.endpoints[endpoint];
  counts.slowest = std::max(counts.latencies.Count() > 0 ? counts.slowest : 0, table.slowest);
  profile.slowest = std::max(profile.latencies.Count() > 0 ? profile.slowest : 0, table.slowest);
  profile.latencies += table.latencies;
  counts.latencies += table.latencies;
  counts.failed += FailedRequests(table.failures);
  for (const auto& [trail, sums] : Bounded(table.failures)) counts.failures[trail] += sums;
  for (const auto& [key, sums] : Bounded(table.calls)) counts.table[key] += sums;
  for (const auto& [key, sampled] : table.samples) counts.samples[key] += sampled;
  for (const auto& [index, from] : table.bands) {
    Profile::Band& band = profile.bands[index];
    band.requests += from.requests;
    band.incomplete += from.incomplete;
    band.unwalked += from.unwalked;
    Profile::Endpoint::Band& own = counts.bands[index];
    own.requests += from.requests;
    for (const auto& [route, sums] : from.routes) {
      own.routes[names[route]].hops += sums.hops;
      own.routes[names[route]].untraced_calls += sums.untraced_calls;
      band.hops[names[route]] += sums.hops;
      counts.calls[names[route]] += sums.hops;
      if (sums.untraced_calls > 0) counts.untraced_calls[names[route]] += sums.untraced_calls;
    }
    for (const Row& row : folder.Fold(from)) {
      band.rows.push_back({tables.Shown(row.owner), row.ns, row.example, row.inferred});
      band.rows.back().owner.endpoint = endpoint;
    }
  }
}

}  // namespace

TrafficTable& SummaryTables::TableOf(TrafficKey key) {
  if (const auto at = traffic.find(key); at != traffic.end()) return at->second;
  const auto origin = static_cast<size_t>(key.origin);
  const bool named = !key.endpoint.empty();
  if (named && endpoints[origin] >= kMostEndpoints) return TableOf({key.origin, key.tier, ""});
  if (!named && entries[origin] >= kMaxEntries) key.tier = "";
  ++(named ? endpoints : entries)[origin];
  return traffic[{key.origin, names.Keep(key.tier), names.Keep(key.endpoint)}];
}

uint32_t SummaryTables::Route(NameId parent, std::string_view tier) {
  const auto [index, added] = routes_by_step.Find(HashBytes(tier) + Mix(parent), routes.size());
  if (!added) return index;
  std::string_view above = names[parent];
  if (std::ranges::count(above, kRouteEnd) >= kMaxRouteDepth) {
    above.remove_suffix(LastTier(above).size() + 1);
  }
  routes.push_back(names.Intern(std::string(above).append(tier) + kRouteEnd));
  return index;
}

Stop SummaryTables::AddStop(uint64_t key, NameId parent, const Hop& hop) {
  const uint32_t number = Route(parent, hop.tier);
  const NameId host = names.Intern(hop.host);
  ++unfolded;
  return stops.Find(key, {routes[number], number, host, Mix(Pair(routes[number], host))}).first;
}

Owner SummaryTables::Shown(BasicOwner<NameId> owner) const {
  const auto label = may_name_file.find(owner.label);
  if (label != may_name_file.end() && label->second && HasLock(owner)) owner.label = 0;
  return Renamed<std::string_view>(owner, [&](NameId id) { return names[id]; });
}

struct Summary::State {
  SummaryTables tables;
  RequestAdder adder{tables};
};

Summary::Summary() : state_(std::make_unique<State>()) {}
Summary::Summary(Summary&&) noexcept = default;
Summary& Summary::operator=(Summary&&) noexcept = default;
Summary::~Summary() = default;

void Summary::Add(const Request& request) {
  state_->adder.Enter(request, true);
  state_->adder.AddBlame(request, {});
  FoldIfLarge(state_->tables);
}

void Summary::Count(const Request& request, std::span<const Nanos> alike) {
  state_->adder.Enter(request, true, alike);
  FoldIfLarge(state_->tables);
}

void Summary::AddBlame(const Request& request, Weight weight) {
  state_->adder.Enter(request, false);
  state_->adder.AddBlame(request, weight);
  FoldIfLarge(state_->tables);
}

void Summary::AddOpenHop(Window window, const Hop& hop) {
  if (hop.segments.empty()) return;
  SummaryTables& tables = state_->tables;
  const auto intern = [&](std::string_view name) { return tables.names.Intern(name); };
  const Segment& wait = WaitOf(hop);
  const Nanos age = std::max(wait.duration, hop.end - hop.start);
  OpenRow row{OwnerOf<NameId>(hop, wait, wait.kind, intern), window, 1, age, age};
  row.owner.route = tables.routes[tables.Route(0, hop.tier)];
  row.owner.task = 0;
  row.owner.endpoint = intern(EndpointName(hop.route));
  if (hop.doubts.Has(Doubt::kSubscription)) {
    OpenRow stream{{}, window, 0, 0, age};
    stream.owner.route = row.owner.route;
    stream.owner.endpoint = row.owner.endpoint;
    tables.open.push_back(stream);
    return;
  }
  row.owner.stack = intern(AroundOwnCode(StackAt(hop, wait.stack)));
  row.owner.holder_stack = intern(AroundOwnCode(StackAt(hop, wait.holder_stack)));
  row.arrived.Add(IsJob(hop) ? ConnectionSample::kQueue : HashOf(hop.link));
  if (wait.call != kNone) {
    row.owner.label = intern(EndpointText(hop.calls[wait.call].server));
    row.awaited.Add(HashOf(hop.calls[wait.call].link));
    if (wait.actor != kNone) row.owner.tid = hop.actors[wait.actor].tid;  // It may hold a lock.
  } else if (wait.lead != kNone && (wait.kind == Kind::kExternal || wait.doing == Kind::kNetwork)) {
    (wait.kind == Kind::kExternal ? row.owner.label : row.owner.awaited) =
        intern(EndpointText(hop.leads[wait.lead].peer));
  } else if (wait.kind == Kind::kWait || wait.kind == Kind::kUnknown) {
    // Another of its threads may have made the call.
    for (const Call& call : hop.calls) {
      if (!call.answered) row.awaited.Add(HashOf(call.link));
    }
  }
  tables.open.push_back(row);
  tables.all_old = false;
  ++tables.unfolded;
  FoldIfLarge(tables);
}

void Summary::AddOpenHopsOf(const Summary& other) {
  SummaryTables& tables = state_->tables;
  const SummaryTables& from = other.state_->tables;
  for (OpenRow row : from.open) {
    row.owner = Renamed<NameId>(from.Shown(row.owner),
                                [&](std::string_view name) { return tables.names.Intern(name); });
    tables.open.push_back(row);
  }
}

void Summary::Merge(std::string_view encoded, const Traffic& only) {
  MergeTables(encoded, state_->tables, only);
  FoldIfLarge(state_->tables);
}

const SummaryTables& Summary::tables() const { return state_->tables; }

std::string Summary::Encode() const { return EncodeTables(state_->tables); }

// A tier further down may have sent a name for the endpoint's id, which its heads lack.
static Traffic AsNamedIn(const SummaryTables& tables, Traffic traffic) {
  const auto& names = tables.operations.all();
  const auto known = names.find(IdIfUnnamed(traffic.endpoint.value_or("")));
  if (traffic.endpoint && known != names.end()) traffic.endpoint = known->second;
  return traffic;
}

Profile Summary::Read(const Traffic& traffic) const {
  const SummaryTables& tables = state_->tables;
  const Traffic named = AsNamedIn(tables, traffic);
  Profile profile{.servers = &tables.servers, .counts_path_only = tables.counts_path_only};
  BandFolder folder(tables);
  for (const auto& [key, table] : tables.traffic) {
    profile.entries[key.tier] += table.latencies.Count();
    for (const auto& [sample, time] : table.samples) profile.stacks.insert(sample.stack);
    if (key.IsOf(named)) ReadTable(table, key.endpoint, tables, folder, profile);
  }
  for (const OpenRow& row : FoldOpen(tables)) {
    (row.hops == 0 ? profile.streams : profile.open)
        .push_back({tables.Shown(row.owner), row.window, row.hops, row.ns, row.longest, row.arrived,
                    row.awaited});
  }
  return profile;
}

bool Summary::MayLack(const Traffic& traffic) const {
  const SummaryTables& tables = state_->tables;
  for (size_t origin = 0; origin < kOriginNames.size(); ++origin) {
    if (!traffic.Has(static_cast<Origin>(origin))) continue;
    if (traffic.endpoint && tables.endpoints[origin] >= kMostEndpoints) return true;
    if (!traffic.entry.value_or("").empty() && tables.entries[origin] >= kMaxEntries) return true;
  }
  return false;
}

uint64_t Summary::RequestsOf(const Traffic& traffic) const {
  const Traffic named = AsNamedIn(state_->tables, traffic);
  uint64_t requests = 0;
  for (const auto& [key, table] : state_->tables.traffic)
    requests += key.IsOf(named) ? table.latencies.Count() : 0;
  return requests;
}

}  // namespace stitch
