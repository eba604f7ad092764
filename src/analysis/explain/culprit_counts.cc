#include "analysis/explain/culprit_counts.h"

#include "analysis/explain/summary_tables.h"
#include "base/core/error.h"

namespace stitch {
namespace {

using Cell = CulpritCounts::Cell;

constexpr double kFarMore = 1.25;
constexpr int kLastBand = Histogram::BucketOf(1'000'000 * kSecond) / CulpritCounts::kBandWidth;

bool Precedes(const Cell& a, const Cell& b) {
  return std::tie(a.culprit, a.band) < std::tie(b.culprit, b.band);
}

uint16_t HostHash(std::string_view name) { return name.empty() ? 0 : 1 + HashBytes(name) % 16'383; }

// The time of some requests at one culprit.
struct Sum {
  CulpritKey culprit;
  Nanos ns = 0;
  Nanos most = 0;   // That one request is known to have.
  NameId host = 0;  // If `lead` is most of `ns`, that has most of it.
  Nanos lead = 0;
};

void Add(const Owner& owner, NameId host, Nanos ns, Nanos most, std::vector<Sum>& sums) {
  const CulpritKey culprit = CulpritKey::OfTime(owner);
  const auto known = std::ranges::find(sums, culprit, &Sum::culprit);
  Sum& sum = known != sums.end() ? *known : sums.emplace_back(culprit);
  sum.ns += ns;
  sum.most = std::max(sum.most, std::min(most, ns));
  sum.lead += sum.host == host ? ns : -ns;
  if (sum.lead < 0) std::tie(sum.host, sum.lead) = std::pair(host, -sum.lead);
}

}  // namespace

CulpritKey CulpritKey::OfTime(const Owner& owner) {
  // Time that is lost to retries is no wait for other requests.
  return {static_cast<uint32_t>(HashBytes(TierOf(owner))), Fate::kFine,
          owner.reason == Reason::kRetries ? Kind::kExternal : owner.kind};
}

CulpritKey CulpritKey::OfFailures(std::string_view where, Fate fate, bool timed_out) {
  return {static_cast<uint32_t>(HashBytes(where)), fate, timed_out ? Kind::kWait : Kind::kUnknown};
}

CulpritCounts::CulpritCounts(const TrafficTable& table, const SummaryTables& tables)
    : requests_(table.latencies.Count()) {
  const Names& names = tables.names;
  std::vector<Sum> sums;
  for (const auto& [index, band] : table.bands) {
    sums.clear();
    for (const BandTable::Sum& row : band.rows) {
      const BasicOwner<NameId>& owner = tables.owners[row.owner];
      Add({.route = names[owner.route], .kind = owner.kind, .reason = owner.reason},
          owner.kind == Kind::kExternal ? owner.label : owner.host, row.ns, row.example.ns, sums);
    }
    for (const auto& [route, own] : band.routes) {
      for (size_t kind = 0; kind < own.light.size(); ++kind) {
        if (own.light[kind] > 0)
          Add({.route = names[route], .kind = static_cast<Kind>(kind)}, 0, own.light[kind], 0,
              sums);
      }
    }
    for (const Sum& sum : sums) {
      const auto count = [&](Nanos ns, uint64_t requests) {
        const Nanos each = requests == 0 ? 0 : ns / static_cast<Nanos>(requests);
        if (each < kLeastTime) return;
        const int own = std::min(Histogram::BucketOf(each) / kBandWidth, kLastBand);
        cells_.push_back({sum.culprit, static_cast<uint16_t>(own),
                          HostHash(names[2 * sum.lead > sum.ns ? sum.host : 0]), requests});
      };
      // A mean would hide a request that had far more than the others.
      const bool apart = band.requests > 1 && 1.0 * sum.most * band.requests > kFarMore * sum.ns;
      if (apart) count(sum.most, 1);
      count(sum.ns - (apart ? sum.most : 0), band.requests - (apart ? 1 : 0));
    }
  }
  ForEachOrigin(table.failures, [&](const FailureOrigin& origin, uint64_t requests) {
    const std::string_view where = origin.tier.empty() ? origin.peer : origin.tier;
    cells_.push_back({CulpritKey::OfFailures(where, origin.fate, origin.timed_out), 0,
                      HostHash(origin.host), requests});
  });
  std::ranges::sort(cells_, Precedes);
  SumLikeCells();
}

void CulpritCounts::SumLikeCells() {
  size_t kept = 0;
  for (const Cell& cell : cells_) {
    if (kept == 0 || Precedes(cells_[kept - 1], cell)) {
      cells_[kept++] = cell;
      continue;
    }
    Cell& sum = cells_[kept - 1];
    sum.requests += cell.requests;
    if (sum.host != cell.host) sum.host = 0;
  }
  cells_.resize(std::min(kept, kMostCells));
}

CulpritCounts& CulpritCounts::operator+=(const CulpritCounts& other) {
  requests_ += other.requests_;
  std::vector<Cell> both(cells_.size() + other.cells_.size());
  std::ranges::merge(cells_, other.cells_, both.begin(), Precedes);
  cells_ = std::move(both);
  SumLikeCells();
  return *this;
}

std::span<const Cell> CulpritCounts::Of(CulpritKey culprit) const {
  return std::ranges::equal_range(cells_, culprit, {}, &Cell::culprit);
}

void CulpritCounts::Encode(WireWriter& out) const {
  out.Varint(requests_);
  out.Varint(cells_.size());
  for (const Cell* last = nullptr; const Cell& cell : cells_) {
    const bool same = last != nullptr && last->culprit == cell.culprit;
    if (!same) {
      out.Varint(0);
      out.Fixed(cell.culprit.tier);
      out.Fixed(cell.culprit.fate);
      out.Fixed(cell.culprit.kind);
    }
    out.Varint(cell.band - (same ? last->band : 0));
    out.Varint(cell.host);
    out.Varint(cell.requests);
    last = &cell;
  }
}

CulpritCounts CulpritCounts::Decode(WireReader& in) {
  CulpritCounts counts;
  counts.requests_ = in.Varint();
  counts.cells_.resize(in.Count());
  for (Cell last; Cell & cell : counts.cells_) {
    uint64_t step = in.Varint();
    if (step == 0) {
      last = {{in.Fixed<uint32_t>(), in.Fixed<Fate>(), in.Fixed<Kind>()}};
      step = in.Varint();
    }
    cell = {last.culprit, static_cast<uint16_t>(last.band + step),
            static_cast<uint16_t>(in.Varint()), in.Varint()};
    if (cell.band > kLastBand) throw Error("a head's culprits are damaged");
    last = cell;
  }
  return counts;
}

}  // namespace stitch
