// How many requests each culprit held up or failed. Heads carry this, so that each culprit has a
// series of its own. docs/formats/summary.md has the bytes.
#pragma once

#include <span>
#include <vector>

#include "analysis/explain/fate.h"
#include "analysis/explain/histogram.h"
#include "analysis/explain/owner.h"

namespace stitch {

struct SummaryTables;
struct TrafficTable;

// One kind of time in a tier, or the requests of one ill fate whose failure began there.
struct CulpritKey {
  static CulpritKey OfTime(const Owner& owner);
  // `where` is a tier, or the address of a peer that is not traced.
  // Time-outs may be its callers' doing, and are kept apart from its errors as `Kind::kWait`.
  static CulpritKey OfFailures(std::string_view where, Fate fate, bool timed_out = false);

  uint32_t tier = 0;  // A hash of its name.
  Fate fate = Fate::kFine;
  Kind kind = Kind::kUnknown;

  auto operator<=>(const CulpritKey&) const = default;
};

class CulpritCounts {
 public:
  struct Cell {
    Nanos time() const { return Histogram::LowerBound(band * kBandWidth); }

    CulpritKey culprit;
    uint16_t band = 0;  // Of the time that each of the requests spent there. 0 for failures.
    uint16_t host = 0;  // A hash of its name, if one has them all. Else 0.
    uint64_t requests = 0;
  };

  static constexpr int kBandWidth = 2;          // In a Histogram's buckets.
  static constexpr Nanos kLeastTime = 1 << 18;  // Less is not counted.
  // Later ones are left out, so a sum does not depend on the order of its parts.
  static constexpr size_t kMostCells = 4096;

  CulpritCounts() = default;
  // A summary has no single requests. Those of about one latency count with their mean time.
  CulpritCounts(const TrafficTable& table, const SummaryTables& tables);

  CulpritCounts& operator+=(const CulpritCounts& other);

  // How many it was made from. Heads up to 0.5.0 have none.
  uint64_t requests() const { return requests_; }
  std::span<const Cell> cells() const { return cells_; }  // By culprit and band.
  std::span<const Cell> Of(CulpritKey culprit) const;

  void Encode(WireWriter& out) const;
  static CulpritCounts Decode(WireReader& in);

 private:
  void SumLikeCells();

  uint64_t requests_ = 0;
  std::vector<Cell> cells_;
};

}  // namespace stitch
