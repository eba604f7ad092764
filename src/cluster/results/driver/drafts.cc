#include "cluster/results/driver/drafts.h"

#include <algorithm>

namespace stitch::results {
namespace {

// Each is a stretch that one driver joined. The oldest go first, and are then joined from the
// start.
constexpr int kMostDraftEras = 1024;

void ReplaceEras(wire::Catalog& catalog, const Settled& step, Window sealed_before) {
  std::vector<wire::Era> eras;
  const auto add = [&](wire::Era era, WindowRange windows) {
    if (Empty(windows) || windows.end <= sealed_before) return;
    if (!eras.empty() && eras.back().id() == era.id() &&
        eras.back().windows().end() == windows.begin) {
      return eras.back().mutable_windows()->set_end(windows.end);
    }
    *era.mutable_windows() = ToWire(windows);
    eras.push_back(std::move(era));
  };
  for (const wire::Era& era : catalog.eras()) {
    add(era, Overlap(FromWire(era.windows()), {0, step.windows.begin}));
  }
  wire::Era added;
  added.set_id(step.era);
  added.set_partitions(step.partitions);
  add(added, step.windows);
  for (const wire::Era& era : catalog.eras()) {
    add(era, Overlap(FromWire(era.windows()), {step.windows.end, kEndOfTime}));
  }
  catalog.mutable_eras()->Assign(eras.end() - std::min<int>(eras.size(), kMostDraftEras),
                                 eras.end());
}

}  // namespace

DraftCatalog::DraftCatalog(const wire::Catalog& catalog) : catalog_(catalog) {
  for (const wire::Catalog::Lack& lack : catalog.lacks()) {
    lacks_[lack.tenure()] += AsInterval(FromWire(lack.windows()));
  }
}

WindowSet DraftCatalog::Lacking(TenureId tenure) const {
  if (tenure > catalog_.roster_revision()) return WindowSet(AsInterval({0, EndOf(catalog_)}));
  const auto found = lacks_.find(tenure);
  return found == lacks_.end() ? WindowSet() : found->second;
}

void AddDrafts(wire::Catalog& catalog, const Settled& step, const Lacks& lacks,
               uint64_t roster_revision, const ClusterView& view, Window sealed_before) {
  const pb::ControlState& state = view.state();
  // Another coordinator knew of tenures that this node does not, so their lacks cannot be kept.
  if (catalog.roster_revision() > state.roster_revision()) catalog.clear_eras();
  const DraftCatalog before(catalog);
  const WindowRange skipped{EndOf(catalog), step.windows.begin};
  ReplaceEras(catalog, step, sealed_before);
  if (step.first_data && (catalog.data_from() == 0 || *step.first_data < catalog.data_from())) {
    catalog.set_data_from(*step.first_data + 1);
  }
  catalog.set_roster_revision(state.roster_revision());
  catalog.clear_lacks();
  for (const pb::Tenure& tenure : state.roster()) {
    WindowSet lacking = before.Lacking(tenure.id());
    if (!Empty(skipped)) lacking += AsInterval(skipped);
    if (tenure.id() > roster_revision) {
      lacking += AsInterval(step.windows);
    } else {
      lacking -= AsInterval(step.windows);
      if (const auto found = lacks.find(tenure.id()); found != lacks.end()) {
        lacking += found->second & AsInterval(step.windows);
      }
    }
    const Progress progress = view.ProgressOf(tenure);
    lacking &= AsInterval({std::max(sealed_before, tenure.first_window()), EndOf(catalog)});
    lacking -= AsInterval({progress.data_before, progress.complete_before});
    for (const Interval run : lacking) {
      wire::Catalog::Lack& lack = *catalog.add_lacks();
      lack.set_tenure(tenure.id());
      *lack.mutable_windows() = ToWire(AsRange(run));
    }
  }
}

Holdings DraftsHeld(const BlockStore& store, WindowRange windows) {
  Holdings all = store.Held(windows);
  Holdings drafts;
  for (const auto& [series, held] : Holdings(all)) {
    if (!series.provisional || series.category != Category::kKept) continue;
    drafts[series] = held & all[series.On(Category::kGraphs)] & all[series.On(Category::kResidue)];
  }
  return drafts;
}

DraftReads ChooseDraftReaders(const wire::Catalog& provisional, WindowRange windows,
                              const std::vector<std::string>& addresses,
                              const std::vector<Holdings>& held) {
  std::map<Series, std::map<size_t, WindowSet>> holders;
  for (size_t node = 0; node < held.size(); ++node) {
    for (const auto& [series, some] : held[node]) holders[series][node] = some;
  }
  DraftReads reads;
  std::vector<Window> loads(addresses.size());
  for (const wire::Era& era : provisional.eras()) {
    const WindowRange range = Overlap(FromWire(era.windows()), windows);
    if (Empty(range)) continue;
    const auto series = [&](uint32_t i) { return Series{era.id(), i, Category::kKept, true}; };
    WindowSet usable(AsInterval(range));
    for (uint32_t i = 0; i < era.partitions(); ++i) {
      WindowSet anywhere;
      for (const auto& [node, some] : holders[series(i)]) anywhere += some;
      usable &= anywhere;
    }
    reads.windows += usable;
    for (uint32_t i = 0; i < era.partitions(); ++i) {
      std::vector<size_t> order;
      for (const auto& [node, some] : holders[series(i)]) order.push_back(node);
      const bool same_nodes = era.partitions() == addresses.size();
      std::ranges::sort(order, {}, [&](size_t node) {
        return std::tuple(!same_nodes || node != i, loads[node], node);
      });
      WindowSet left = usable;
      for (const size_t node : order) {
        for (const Interval run : left& holders[series(i)][node]) {
          reads.by_address[addresses[node]].emplace_back(series(i), AsRange(run));
          loads[node] += run.upper() - run.lower();
        }
        left -= holders[series(i)][node];
      }
    }
  }
  return reads;
}

}  // namespace stitch::results
