#include "analysis/explain/summary.h"

#include <algorithm>

#include "analysis/explain/request_adder.h"
#include "analysis/explain/summary_tables.h"

namespace stitch {
namespace {

constexpr size_t kMaxEntries = 64;  // Further ones share the entry with no name.
constexpr size_t kMaxBlocks = 32;
constexpr ptrdiff_t kMaxRouteDepth = 8;
constexpr size_t kMaxUnfoldedRows = 1 << 17;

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
  const auto [index, added] = routes_by_step.Find(HashBytes(tier) + Mix(parent), routes.size());
  if (!added) return routes[index];
  std::string_view above = names[parent];
  if (std::ranges::count(above, kRouteEnd) >= kMaxRouteDepth) {
    above.remove_suffix(LastTier(above).size() + 1);
  }
  return routes.emplace_back(names.Intern(std::string(above).append(tier) + kRouteEnd));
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

struct Summary::State {
  SummaryTables tables;
  RequestAdder adder{tables};
};

Summary::Summary() : state_(std::make_unique<State>()) {}
Summary::Summary(Summary&&) noexcept = default;
Summary& Summary::operator=(Summary&&) noexcept = default;
Summary::~Summary() = default;

void Summary::Add(const Request& request) {
  SummaryTables& tables = state_->tables;
  EntryTable& entry = tables.Entry(request.nodes.front().hop.tier);
  tables.Block(entry, request.id.window).Add(request.latency);
  if (entry.blocks.size() > kMaxBlocks) tables.LimitBlocks(0);
  BandTable& band = entry.bands[BandOf(request.latency)];
  ++band.requests;
  band.incomplete += request.complete ? 0 : 1;
  state_->adder.Add(request, band);
  FoldIfLarge(tables);
}

void Summary::AddOpenHop(Window window, const Hop& hop) {
  if (hop.segments.empty()) return;
  SummaryTables& tables = state_->tables;
  const Segment& wait = hop.segments.back();
  auto owner = OwnerOf<NameId>(hop, wait, wait.kind,
                               [&](std::string_view name) { return tables.names.Intern(name); });
  owner.route = tables.Route(0, hop.tier);
  tables.open.push_back({owner, window, 1, wait.duration, wait.duration});
  ++tables.unfolded;
  FoldIfLarge(tables);
}

void Summary::Merge(std::string_view encoded) {
  MergeTables(encoded, state_->tables);
  FoldIfLarge(state_->tables);
}

std::string Summary::Encode() const { return EncodeTables(state_->tables); }

Profile Summary::Read(std::optional<std::string_view> entry) const {
  const Names& names = state_->tables.names;
  const auto named = [&](const BasicOwner<NameId>& owner) {
    return Renamed<std::string_view>(owner, [&](NameId id) { return names[id]; });
  };
  Profile profile;
  profile.series.block_windows = Window{1} << state_->tables.block_shift;
  for (const auto& [tier, table] : state_->tables.entries) {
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
  for (const OpenRow& row : Fold(state_->tables.open)) {
    profile.open.push_back({named(row.owner), row.window, row.hops, row.ns, row.longest});
  }
  return profile;
}

}  // namespace stitch
