#include "explain/summary.h"

#include <algorithm>

#include "explain/summary_tables.h"

namespace stitch {
namespace {

constexpr size_t kMaxEntries = 64;  // Further ones share the entry with no name.
constexpr size_t kMaxBlocks = 32;
constexpr ptrdiff_t kMaxRouteDepth = 8;
constexpr size_t kMaxUnfoldedRows = 1 << 17;
constexpr size_t kHostsCompared = 32;

size_t Index(Kind kind) { return static_cast<size_t>(kind); }

void VisitNodes(const Request& request, SummaryTables& tables) {
  auto& visits = tables.visits;
  visits.assign(request.nodes.size(), {});
  for (uint32_t i = 0; i < visits.size(); ++i) {
    const Node& node = request.nodes[i];
    auto& visit = visits[i];
    visit.route = tables.Route(i == 0 ? 0 : visits[node.parent].route, node.hop.tier);
    visit.host = tables.names.Intern(node.hop.host);
    visit.first_on_host = i;
    for (uint32_t j = i > kHostsCompared ? i - kHostsCompared : 0; j < i; ++j) {
      if (visits[j].host == visit.host) visit.first_on_host = visits[j].first_on_host;
    }
  }
  for (const Step& step : request.path) {
    visits[step.node].on_path = true;
    visits[visits[step.node].first_on_host].time[Index(step.kind)] += step.duration;
  }
}

// A request that queued for seconds and then spent 20 ms on a slow disk holds the root cause in
// those 20 ms. So each kind is weighed without the kinds of wait that it may be the cause of.
TimeByKind HeavyFrom(const Request& request) {
  TimeByKind time{};
  for (const Step& step : request.path) time[Index(step.kind)] += step.duration;
  TimeByKind heavy{};
  Nanos rest = request.latency;
  for (const Kind kind : {Kind::kQueue, Kind::kWait, Kind::kLock}) {
    heavy[Index(kind)] = rest / kHeavyPart + 1;
    rest -= time[Index(kind)];
  }
  std::ranges::replace(heavy, 0, rest / kHeavyPart + 1);
  return heavy;
}

// Sums the steps of one request that have one owner, as far as a short look back finds them.
class RowWriter {
 public:
  RowWriter(std::vector<Row>& rows, RequestId id) : rows_(rows), first_(rows.size()), id_(id) {}

  // Inlined, so that `owner` goes from registers straight into its row.
  [[gnu::always_inline]] void Add(const BasicOwner<NameId>& owner, Nanos ns) {
    for (size_t i = rows_.size(); i > first_ && i + 6 > rows_.size(); --i) {
      if (Row& row = rows_[i - 1]; row.owner == owner) {
        row.example.ns = row.ns += ns;
        return;
      }
    }
    rows_.emplace_back() = {owner, ns, {ns, id_}};
    __builtin_prefetch(reinterpret_cast<const char*>(&rows_.back()) + 512, 1);
  }
  size_t added() const { return rows_.size() - first_; }

 private:
  std::vector<Row>& rows_;
  size_t first_;
  RequestId id_;
};

void AddHeavyStep(const Request& request, const Step& step, SummaryTables& tables,
                  RowWriter& rows) {
  const auto& visit = tables.visits[step.node];
  const Hop& hop = request.nodes[step.node].hop;
  auto owner =
      OwnerOf<NameId>(hop, hop.segments[step.segment], step.kind, [&](std::string_view name) {
        const bool host = name.data() == hop.host.data() && name.size() == hop.host.size();
        return host ? visit.host : tables.names.Intern(name);
      });
  owner.route = visit.route;
  const uint32_t callee = step.kind == Kind::kNetwork ? CalleeOf(request, step) : kNone;
  if (callee == kNone) return rows.Add(owner, step.duration);
  // Either end may be the slow one. Each gets half, and the one that many calls share stands out.
  rows.Add(owner, step.duration / 2);
  owner.route = tables.visits[callee].route;
  owner.host = tables.visits[callee].host;
  rows.Add(owner, step.duration - step.duration / 2);
}

// Bounds the memory of a summary that takes in a great deal.
void FoldIfLarge(SummaryTables& tables) {
  if (tables.unfolded < kMaxUnfoldedRows) return;
  const std::string encoded = EncodeTables(tables);
  tables = {};
  MergeTables(encoded, tables);
  tables.unfolded = 0;
}

}  // namespace

EntryTable& SummaryTables::Entry(std::string_view tier) {
  if (const auto at = entries.find(tier); at != entries.end()) return at->second;
  return entries[std::string(entries.size() < kMaxEntries ? tier : "")];
}

NameId SummaryTables::Route(NameId parent, std::string_view tier) {
  NameId& route = routes[HashBytes(tier) + Mix(parent)];
  if (route != 0) return route;
  std::string_view above = names[parent];
  if (std::ranges::count(above, kRouteEnd) >= kMaxRouteDepth) {
    above.remove_suffix(LastTier(above).size() + 1);
  }
  return route = names.Intern(std::string(above).append(tier) + kRouteEnd);
}

void SummaryTables::LimitBlocks(int shift) {
  const auto too_many = [](const auto& entry) { return entry.second.blocks.size() > kMaxBlocks; };
  while (block_shift < shift || std::ranges::any_of(entries, too_many)) {
    ++block_shift;
    for (auto& [name, entry] : entries) {
      for (const auto& [first, block] : std::exchange(entry.blocks, {})) {
        Block(entry, first) += block;
      }
    }
  }
}

Summary::Summary() : tables_(std::make_unique<SummaryTables>()) {}
Summary::Summary(Summary&&) noexcept = default;
Summary& Summary::operator=(Summary&&) noexcept = default;
Summary::~Summary() = default;

void Summary::Add(const Request& request) {
  SummaryTables& tables = *tables_;
  EntryTable& entry = tables.Entry(request.nodes.front().hop.tier);
  tables.Block(entry, request.id.window).Add(request.latency);
  if (entry.blocks.size() > kMaxBlocks) tables.LimitBlocks(0);
  BandTable& band = entry.bands[BandOf(request.latency)];
  ++band.requests;
  band.incomplete += request.complete ? 0 : 1;

  VisitNodes(request, tables);
  RowWriter rows(band.rows, request.id);
  const TimeByKind heavy = HeavyFrom(request);
  for (const Step& step : request.path) {
    auto& visit = tables.visits[step.node];
    if (tables.visits[visit.first_on_host].time[Index(step.kind)] >= heavy[Index(step.kind)]) {
      AddHeavyStep(request, step, tables, rows);
    } else {
      visit.light[Index(step.kind)] += step.duration;
    }
  }
  for (const auto& visit : tables.visits) {
    if (!visit.on_path) continue;
    BandTable::Route& route = band.routes[visit.route];
    ++route.hops;
    for (size_t kind = 0; kind < route.light.size(); ++kind) route.light[kind] += visit.light[kind];
  }
  tables.unfolded += rows.added();
  FoldIfLarge(tables);
}

void Summary::AddOpenHop(Window window, const Hop& hop) {
  if (hop.segments.empty()) return;
  SummaryTables& tables = *tables_;
  const Segment& wait = hop.segments.back();
  auto owner = OwnerOf<NameId>(hop, wait, wait.kind,
                               [&](std::string_view name) { return tables.names.Intern(name); });
  owner.route = tables.Route(0, hop.tier);
  tables.open.push_back({owner, window, 1, wait.duration, wait.duration});
  ++tables.unfolded;
  FoldIfLarge(tables);
}

void Summary::Merge(std::string_view encoded) {
  MergeTables(encoded, *tables_);
  FoldIfLarge(*tables_);
}

std::string Summary::Encode() const { return EncodeTables(*tables_); }

Profile Summary::Read(std::optional<std::string_view> entry) const {
  const Names& names = tables_->names;
  const auto named = [&](const BasicOwner<NameId>& owner) {
    return Renamed<std::string_view>(owner, [&](NameId id) { return names[id]; });
  };
  Profile profile;
  profile.series.block_windows = Window{1} << tables_->block_shift;
  for (const auto& [tier, table] : tables_->entries) {
    for (const auto& [index, band] : table.bands) profile.entries[tier] += band.requests;
    if (entry && *entry != tier) continue;
    for (const auto& [first, block] : table.blocks) profile.series.blocks[first] += block;
    for (const auto& [index, from] : table.bands) {
      Profile::Band& band = profile.bands[index];
      band.requests += from.requests;
      band.incomplete += from.incomplete;
      for (const auto& [route, sums] : from.routes) band.hops[names[route]] += sums.hops;
      for (const Row& row : Fold(from))
        band.rows.push_back({named(row.owner), row.ns, row.example});
    }
  }
  for (const OpenRow& row : Fold(tables_->open)) {
    profile.open.push_back({named(row.owner), row.window, row.hops, row.ns, row.longest});
  }
  return profile;
}

}  // namespace stitch
