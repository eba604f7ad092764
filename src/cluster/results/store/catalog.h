#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "analysis/graph/ledger.h"
#include "cluster/results/results.pb.h"
#include "cluster/results/store/block_store.h"
#include "cluster/results/store/host_lists.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {

inline WindowRange FromWire(const wire::Range& range) { return {range.begin(), range.end()}; }
wire::Range ToWire(WindowRange range);
Series FromWire(const wire::Series& series);
wire::Series ToWire(const Series& series);

using WireHoldings = google::protobuf::RepeatedPtrField<wire::Holding>;
Holdings FromWire(const WireHoldings& holdings);
WireHoldings ToWire(const Holdings& holdings);

// Raises each floor to at least the other's. Returns whether any rose.
bool Raise(wire::Floors& floors, const wire::Floors& other);

// Reads a seal's payload. Throws Error for another format.
wire::Catalog ParseCatalog(std::string_view payload);
std::string SerializeCatalog(wire::Catalog catalog);
// The same in parts, which read as one when they are put together. All but the last have only old
// eras or lists of hosts, and mostly stay the same from one seal to the next.
std::vector<std::string> SerializeInPages(wire::Catalog catalog);
// One past the last window. 0 if there is none.
Window EndOf(const wire::Catalog& catalog);
Window EndOf(const wire::Previews& previews);
// Earlier windows are final.
Window FinalBefore(const wire::Catalog& catalog);
inline WindowRange WindowsOf(const wire::Stretch& stretch) {
  return FromWire(stretch.era().windows());
}
wire::Stretch StretchOf(uint64_t era, uint32_t partitions, WindowRange windows);
Ledger LedgerOf(const wire::Catalog& catalog);
void SetTotal(wire::Catalog& catalog, const Ledger& total);
Ledger LedgerOf(const wire::Stretch& stretch);
Ledger LedgerOf(const wire::Supplement& supplement);

// Makes a stretch final. It begins at the catalog's end.
void Extend(wire::Catalog& catalog, const wire::Stretch& stretch);
void SetUnbooked(wire::Seam& seam, const Tally& unbooked);
// Raises the floors, but not past the catalog's end, and forgets the eras below them. Returns
// whether that changed anything.
bool Expire(wire::Catalog& catalog, const wire::Floors& wanted);

// The windows that are not thinned, and could be. None is of an earlier release.
WindowRange Thinnable(const wire::Catalog& catalog);
// Those of them that the floors allow it for.
WindowRange DueForThinning(const wire::Catalog& catalog);
inline bool IsThinned(const wire::Catalog& catalog, WindowRange windows) {
  return windows.begin >= catalog.thinned().begin() && windows.end <= catalog.thinned().end();
}
// An era of thinned results that has all its copies.
struct Replacement {
  wire::Era era;
  uint64_t last_seal = 0;  // That may name it. After that its holders delete it.
  uint64_t epoch = 0;      // Those copies count while this and Context::conditions stay the same.
  uint64_t conditions = 0;
  bool together = false;  // They may be in one zone.
};
// Puts it in place of the eras that have its windows, if the next seal may. Returns whether it did.
bool Replace(wire::Catalog& catalog, const Replacement& replacement);

// The part of an era that a range of windows meets.
struct EraSpan {
  uint64_t era = 0;
  uint32_t partitions = 0;
  WindowRange windows;
  bool sealed = true;    // Or else it is a preview's.
  bool overlay = false;  // It adds to another span's windows: see overlays.h.

  Series Of(uint32_t partition, Category category) const {
    return {era, partition, category, !sealed};
  }
};

// The two catalogs together: which stored blocks count.
struct Catalogs {
  // Takes each of these that is newer.
  void Learn(const wire::Catalog& other_sealed, const wire::Previews& other_provisional);
  // In order, and then the overlays. Only what is still kept in `category`; previews only where
  // nothing is stored.
  std::vector<EraSpan> Spans(Category category, WindowRange windows) const;
  // The overlays alone, in any order.
  std::vector<EraSpan> OverlaySpans(Category category, WindowRange windows) const;
  // These two are in kGraphs, and in any order. Unless `joinable` is set, both kinds are listed.
  std::vector<EraSpan> LooseRecordSpans(WindowRange windows) const;
  std::vector<EraSpan> SupplementSpans(WindowRange windows,
                                       std::optional<bool> joinable = std::nullopt) const;

  wire::Catalog sealed;
  wire::Previews provisional;
};

// The windows of each series that answers read. The catalogs must outlive it.
class Needs {
 public:
  explicit Needs(const Catalogs& catalogs);

  // From the first to the last of them.
  WindowRange Of(const Series& series) const;
  WindowSet Within(const Series& series, WindowRange windows) const;
  bool Any(const Series& series, WindowRange windows) const;

 private:
  // Of its era, before any floor is applied.
  std::span<const WindowRange> Listed(const Series& series) const;

  const Catalogs& catalogs_;
  std::shared_ptr<const EraWindows> supplements_;
  EraWindows sealed_;
  EraWindows provisional_;
  EraWindows loose_graphs_;  // With those that only a rejoin reads.
};

}  // namespace stitch::results
