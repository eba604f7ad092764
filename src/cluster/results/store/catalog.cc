#include "cluster/results/store/catalog.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "analysis/graph/fields.h"
#include "analysis/join/piece.h"
#include "analysis/join/seam.h"
#include "base/core/error.h"
#include "base/core/hash.h"
#include "cluster/control/options.h"
#include "cluster/control/state.h"
#include "cluster/results/store/absence_pages.h"
#include "cluster/results/store/overlays.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {
namespace {

constexpr uint32_t kFormat = 6;
constexpr uint32_t kFirstFormatWithHostPages = 6;
// The state's format in 0.3.0, which knew of only one upgrade.
constexpr uint32_t kFirstBoundedRelease = 3;
constexpr uint32_t kFirstGraphSumsRelease = 6;  // That of 0.6.0.
// More than there are windows in four weeks. At about 11 bytes each, they fill a reply of etcd.
constexpr int kMaxEras = 5'000'000;
// An era itself decides whether it begins a page, so the pages stay when earlier eras expire.
constexpr uint64_t kUsualPageEras = 4096;
constexpr int kMostPageEras = 32768;
// Longer lists of hosts are pages too, so that a seal writes only those that have changed.
constexpr size_t kFewHostBytes = 2048;
// Some megabytes. Beyond this the oldest graphs expire, and their supplements with them.
constexpr int kMaxSupplements = 100'000;

Window FloorOf(const Catalogs& catalogs, Category category, bool provisional) {
  const Window sealed_before = EndOf(catalogs.sealed);
  if (provisional) return sealed_before;
  if (category == Category::kResidue) return sealed_before - 1;
  const wire::Floors& floors = catalogs.sealed.floors();
  return category == Category::kGraphs ? floors.graphs() : floors.kept();
}

void AddOverlaySpans(const google::protobuf::RepeatedPtrField<wire::Era>& eras, WindowRange windows,
                     std::vector<EraSpan>& spans) {
  for (const wire::Era& era : eras) {
    const WindowRange part = Overlap(FromWire(era.windows()), windows);
    if (!Empty(part)) spans.push_back({era.id(), era.partitions(), part, true, true});
  }
}

void MoveHostsToPages(std::string_view payload, wire::Catalog& catalog) {
  wire::HostLists lists;
  lists.ParseFromArray(payload.data(), payload.size());
  lists.DiscardUnknownFields();
  if (!lists.packed_absences().empty())
    *lists.mutable_absences() = UnpackAbsences(lists.packed_absences());
  lists.clear_packed_absences();
  SetHostLists(catalog, lists);
}

// The window before which graphs must expire for the list of supplements to keep its bound.
Window CrowdedBySupplements(const wire::Catalog& catalog) {
  const auto hosts = HostListsOf(catalog);
  if (hosts->supplements_size() <= kMaxSupplements) return 0;
  std::vector<Window> ends;
  for (const wire::Supplement& one : hosts->supplements())
    ends.push_back(one.has_tail_at() ? kEndOfTime
                                     : std::max(one.era().windows().end(), one.joinable().end()));
  const auto last_to_go = ends.end() - kMaxSupplements - 1;
  std::ranges::nth_element(ends, last_to_go);
  return *last_to_go == kEndOfTime ? 0 : *last_to_go;
}

}  // namespace

wire::Range ToWire(WindowRange range) {
  wire::Range out;
  out.set_begin(range.begin);
  out.set_end(range.end);
  return out;
}

Series FromWire(const wire::Series& series) {
  return {series.era(), series.partition(), static_cast<Category>(series.category()),
          series.provisional()};
}

wire::Series ToWire(const Series& series) {
  wire::Series out;
  out.set_era(series.era);
  out.set_partition(series.partition);
  out.set_category(static_cast<uint32_t>(series.category));
  out.set_provisional(series.provisional);
  return out;
}

Holdings FromWire(const WireHoldings& holdings) {
  Holdings out;
  for (const wire::Holding& holding : holdings) {
    WindowSet& held = out[FromWire(holding.series())];
    for (const wire::Range& run : holding.windows()) held += AsInterval(FromWire(run));
  }
  return out;
}

WireHoldings ToWire(const Holdings& holdings) {
  WireHoldings out;
  for (const auto& [series, held] : holdings) {
    wire::Holding& holding = *out.Add();
    *holding.mutable_series() = ToWire(series);
    for (const Interval run : held) *holding.add_windows() = ToWire(AsRange(run));
  }
  return out;
}

bool Raise(wire::Floors& floors, const wire::Floors& other) {
  const bool rose = other.kept() > floors.kept() || other.graphs() > floors.graphs() ||
                    other.thin() > floors.thin();
  if (other.thin() > floors.thin()) {
    floors.set_thin(other.thin());
    floors.set_thin_age_ns(other.thin_age_ns());
  }
  floors.set_kept(std::max(floors.kept(), other.kept()));
  floors.set_graphs(std::max({floors.graphs(), other.graphs(), floors.kept()}));
  return rose;
}

wire::Catalog ParseCatalog(std::string_view payload) {
  wire::Catalog catalog;
  if (!payload.empty() && (!catalog.ParseFromArray(payload.data(), payload.size()) ||
                           catalog.format() < 1 || catalog.format() > kFormat)) {
    throw Error("the seal's catalog has format {}, and this program reads 1 to {}",
                catalog.format(), kFormat);
  }
  // Up to 0.5.0 it also listed results that were not sealed.
  catalog.DiscardUnknownFields();
  const int eras = catalog.era_ids_size();
  if (catalog.era_partitions_size() != eras || catalog.era_lengths_size() != eras) {
    throw Error("the seal's catalog is damaged");
  }
  Window begin = catalog.eras_begin();
  for (int i = 0; i < eras; ++i) {
    wire::Era& era = *catalog.add_eras();
    era.set_id(catalog.era_ids(i));
    era.set_partitions(catalog.era_partitions(i));
    *era.mutable_windows() = ToWire(WindowRange{begin, begin + catalog.era_lengths(i)});
    begin = era.windows().end();
  }
  catalog.clear_eras_begin();
  catalog.clear_era_ids();
  catalog.clear_era_partitions();
  catalog.clear_era_lengths();
  if (catalog.format() < kFirstFormatWithHostPages) MoveHostsToPages(payload, catalog);
  if (catalog.release() == kFirstBoundedRelease && !catalog.has_bounded_from())
    catalog.set_bounded_from(catalog.seam().own_from());
  if (catalog.release() == kFirstGraphSumsRelease && !catalog.has_graph_sums_from())
    catalog.set_graph_sums_from(catalog.seam().own_from());
  return catalog;
}

std::string SerializeCatalog(wire::Catalog catalog) {
  return absl::StrJoin(SerializeInPages(std::move(catalog)), "");
}

std::vector<std::string> SerializeInPages(wire::Catalog catalog) {
  std::vector<std::string> parts;
  wire::Catalog page;
  for (wire::AbsencePage& absences : *catalog.mutable_absence_pages()) {
    *page.add_absence_pages() = std::move(absences);
    parts.push_back(std::exchange(page, {}).SerializeAsString());
  }
  catalog.clear_absence_pages();
  size_t host_bytes = 0;
  for (const std::string& hosts : catalog.host_pages()) host_bytes += hosts.size();
  if (host_bytes > kFewHostBytes) {
    for (std::string& hosts : *catalog.mutable_host_pages()) {
      page.add_host_pages(std::move(hosts));
      parts.push_back(std::exchange(page, {}).SerializeAsString());
    }
    catalog.clear_host_pages();
  }
  for (const wire::Era& era : catalog.eras()) {
    if (page.era_ids_size() == kMostPageEras ||
        (!page.era_ids().empty() && Mix(era.id(), era.windows().begin()) % kUsualPageEras == 0)) {
      parts.push_back(std::exchange(page, {}).SerializeAsString());
    }
    page.add_era_ids(era.id());
    page.add_era_partitions(era.partitions());
    page.add_era_lengths(era.windows().end() - era.windows().begin());
  }
  catalog.set_format(kFormat);
  if (!catalog.eras().empty()) catalog.set_eras_begin(catalog.eras(0).windows().begin());
  catalog.clear_eras();
  catalog.MergeFrom(page);
  parts.push_back(catalog.SerializeAsString());
  return parts;
}

Window EndOf(const wire::Catalog& catalog) {
  return catalog.eras().empty() ? 0 : catalog.eras().rbegin()->windows().end();
}

Window FinalBefore(const wire::Catalog& catalog) {
  return std::min(EndOf(catalog), catalog.has_awaited_from() ? catalog.awaited_from() : kEndOfTime);
}

Window EndOf(const wire::Previews& previews) {
  return previews.eras().empty() ? 0 : previews.eras().rbegin()->windows().end();
}

wire::Stretch StretchOf(uint64_t era, uint32_t partitions, WindowRange windows) {
  wire::Stretch stretch;
  stretch.mutable_era()->set_id(era);
  stretch.mutable_era()->set_partitions(partitions);
  *stretch.mutable_era()->mutable_windows() = ToWire(windows);
  return stretch;
}

Ledger LedgerOf(const wire::Catalog& catalog) {
  WireReader in(catalog.total());
  return in.done() ? Ledger{} : PieceHead::Decode(in).ledger;
}

void Extend(wire::Catalog& catalog, const wire::Stretch& stretch) {
  auto& eras = *catalog.mutable_eras();
  if (eras.empty() || eras.rbegin()->id() != stretch.era().id()) *eras.Add() = stretch.era();
  eras.rbegin()->mutable_windows()->set_end(WindowsOf(stretch).end);
  if (catalog.data_from() == 0) catalog.set_data_from(stretch.data_from());
  catalog.set_drained(stretch.drained());
  catalog.set_linkers(stretch.linkers());
  AddLooseWindows(stretch, catalog);

  Ledger added = LedgerOf(stretch);
  if (catalog.has_seam()) {
    wire::Seam& seam = *catalog.mutable_seam();
    const Tally unbooked{static_cast<uint64_t>(seam.unbooked_count()), seam.unbooked_checksum()};
    SetUnbooked(seam, join::BookUnaccounted(unbooked, added));
  }
  SetTotal(catalog, added += LedgerOf(catalog));
}

void SetUnbooked(wire::Seam& seam, const Tally& unbooked) {
  seam.set_unbooked_count(static_cast<int64_t>(unbooked.count));
  seam.set_unbooked_checksum(unbooked.checksum);
}

void SetTotal(wire::Catalog& catalog, const Ledger& total) {
  WireWriter out;
  PieceHead{.ledger = total}.Encode(out);
  catalog.set_total(out.Take());
}

Ledger LedgerOf(const wire::Stretch& stretch) {
  WireReader in(stretch.ledger());
  return in.done() ? Ledger{} : DecodeLedger(in);
}

Ledger LedgerOf(const wire::Supplement& supplement) {
  WireReader in(supplement.ledger());
  return in.done() ? Ledger{} : DecodeLedger(in);
}

bool Expire(wire::Catalog& catalog, const wire::Floors& wanted) {
  auto& eras = *catalog.mutable_eras();
  auto& pages = *catalog.mutable_absence_pages();
  const Window crowded =
      std::max(eras.size() > kMaxEras ? eras[eras.size() - kMaxEras].windows().begin() : 0,
               pages.size() > kMaxAbsencePages ? pages[0].windows().end() : 0);
  wire::Floors allowed;
  allowed.set_kept(std::clamp(wanted.kept(), crowded, EndOf(catalog)));
  allowed.set_graphs(
      std::min(std::max(wanted.graphs(), CrowdedBySupplements(catalog)), EndOf(catalog)));
  allowed.set_thin(std::min(wanted.thin(), EndOf(catalog)));
  allowed.set_thin_age_ns(wanted.thin_age_ns());
  if (!Raise(*catalog.mutable_floors(), allowed)) return false;
  // The last era stays, for its end and its residue.
  int gone = 0;
  while (gone + 1 < eras.size() && eras[gone].windows().end() <= catalog.floors().kept()) ++gone;
  eras.DeleteSubrange(0, gone);
  DropOverlays({0, catalog.floors().kept()}, catalog);
  EraseIf(pages, [&](const auto& page) { return page.windows().end() <= catalog.floors().kept(); });
  return true;
}

WindowRange Thinnable(const wire::Catalog& catalog) {
  if (catalog.release() != kClusterFormat || catalog.eras().empty()) return {};
  // The last window stays, for its residue.
  return {std::max({catalog.thinned().end(), catalog.floors().kept(),
                    catalog.eras(0).windows().begin()}),
          EndOf(catalog) - 1};
}

WindowRange DueForThinning(const wire::Catalog& catalog) {
  const WindowRange all = Thinnable(catalog);
  return {all.begin, std::min({all.end, catalog.floors().thin(), catalog.floors().graphs()})};
}

bool Replace(wire::Catalog& catalog, const Replacement& replacement) {
  const WindowRange due = DueForThinning(catalog);
  const WindowRange all = FromWire(replacement.era.windows());
  const WindowRange windows = Overlap(all, due);  // Its first may have expired meanwhile.
  if (catalog.version() >= replacement.last_seal || Empty(windows) ||
      all.begin < catalog.thinned().end() || all.end > due.end) {
    return false;
  }
  auto& eras = *catalog.mutable_eras();
  const auto add = [&](wire::Era era, WindowRange within) {
    const WindowRange part = Overlap(FromWire(era.windows()), within);
    if (Empty(part)) return;
    *era.mutable_windows() = ToWire(part);
    if (eras.empty() || eras.rbegin()->id() != era.id()) *eras.Add() = era;
    eras.rbegin()->mutable_windows()->set_end(part.end);
  };
  const auto before = std::exchange(eras, {});
  for (const wire::Era& era : before) add(era, {0, windows.begin});
  add(replacement.era, windows);
  for (const wire::Era& era : before) add(era, {windows.end, kEndOfTime});
  DropOverlays(windows, catalog);
  if (!catalog.has_thinned()) catalog.mutable_thinned()->set_begin(windows.begin);
  catalog.mutable_thinned()->set_end(windows.end);
  return true;
}

void Catalogs::Learn(const wire::Catalog& other_sealed, const wire::Previews& other_provisional) {
  if (other_sealed.version() > sealed.version()) sealed = other_sealed;
  if (other_provisional.version() > provisional.version()) provisional = other_provisional;
}

std::vector<EraSpan> Catalogs::Spans(Category category, WindowRange windows) const {
  std::vector<EraSpan> spans;
  windows.begin = std::max(windows.begin, FloorOf(*this, category, false));
  for (const wire::Era& era : sealed.eras()) {
    const WindowRange part = Overlap(FromWire(era.windows()), windows);
    if (!Empty(part)) spans.push_back({era.id(), era.partitions(), part});
  }
  if (category == Category::kResidue) {
    if (sealed.linkers() > 0 && !spans.empty()) spans.back().partitions = sealed.linkers();
    return spans;
  }
  const std::vector<EraSpan> overlays = OverlaySpans(category, windows);
  windows.begin = std::max(windows.begin, EndOf(sealed));
  for (const wire::Era& era : provisional.eras()) {
    const WindowRange part = Overlap(FromWire(era.windows()), windows);
    if (!Empty(part)) spans.push_back({era.id(), era.partitions(), part, false});
  }
  spans.insert(spans.end(), overlays.begin(), overlays.end());
  return spans;
}

std::vector<EraSpan> Catalogs::OverlaySpans(Category category, WindowRange windows) const {
  std::vector<EraSpan> spans;
  windows.begin = std::max(windows.begin, FloorOf(*this, category, false));
  AddOverlaySpans(sealed.loose(), windows, spans);
  AddOverlaySpans(sealed.rejoined(), windows, spans);
  return spans;
}

std::vector<EraSpan> Catalogs::LooseRecordSpans(WindowRange windows) const {
  std::vector<EraSpan> spans;
  windows.begin = std::max(windows.begin, sealed.floors().graphs());
  AddOverlaySpans(sealed.loose_records(), windows, spans);
  return spans;
}

std::vector<EraSpan> Catalogs::SupplementSpans(WindowRange windows,
                                               std::optional<bool> joinable) const {
  std::vector<EraSpan> spans;
  windows.begin = std::max(windows.begin, sealed.floors().graphs());
  const auto hosts = HostListsOf(sealed);
  for (const wire::Supplement& supplement : hosts->supplements()) {
    const WindowRange part = Overlap(FromWire(supplement.era().windows()), windows);
    if (!Empty(part) && joinable.value_or(supplement.has_joinable()) == supplement.has_joinable())
      spans.push_back({.era = supplement.era().id(), .partitions = 1, .windows = part});
  }
  return spans;
}

Needs::Needs(const Catalogs& catalogs)
    : catalogs_(catalogs), supplements_(SupplementErasOf(catalogs.sealed)) {
  const auto add = [](const auto& eras, EraWindows& to) {
    for (const wire::Era& era : eras) to[era.id()].push_back(FromWire(era.windows()));
  };
  const wire::Catalog& sealed = catalogs.sealed;
  for (const auto* eras : {&sealed.eras(), &sealed.loose(), &sealed.rejoined()})
    add(*eras, sealed_);
  for (const auto* eras : {&sealed.loose(), &sealed.loose_records()}) add(*eras, loose_graphs_);
  add(catalogs.provisional.eras(), provisional_);
}

std::span<const WindowRange> Needs::Listed(const Series& series) const {
  const bool loose = series.category == Category::kGraphs && loose_graphs_.contains(series.era);
  const EraWindows& eras = series.provisional             ? provisional_
                           : loose                        ? loose_graphs_
                           : sealed_.contains(series.era) ? sealed_
                                                          : *supplements_;
  const auto era = eras.find(series.era);
  return era == eras.end() ? std::span<const WindowRange>() : era->second;
}

WindowRange Needs::Of(const Series& series) const {
  const std::span<const WindowRange> listed = Listed(series);
  if (listed.empty()) return {};
  const Window floor = FloorOf(catalogs_, series.category, series.provisional);
  return {std::max(std::ranges::min(listed, {}, &WindowRange::begin).begin, floor),
          std::ranges::max(listed, {}, &WindowRange::end).end};
}

WindowSet Needs::Within(const Series& series, WindowRange windows) const {
  WindowSet all;
  for (const WindowRange some : Listed(series)) all += AsInterval(some);
  return all & AsInterval(Overlap(windows, Of(series)));
}

bool Needs::Any(const Series& series, WindowRange windows) const {
  windows = Overlap(windows, Of(series));
  return !Empty(windows) && std::ranges::any_of(Listed(series), [&](WindowRange some) {
    return !Empty(Overlap(some, windows));
  });
}

}  // namespace stitch::results
