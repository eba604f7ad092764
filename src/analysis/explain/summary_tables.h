// The inside of a Summary. Rows are summed by owner as requests come, and coarsened when folded.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "analysis/explain/hash_index.h"
#include "analysis/explain/profile.h"
#include "base/core/hash.h"

namespace stitch {

using NameId = uint32_t;  // 0 is the empty name.
using Row = BasicRow<NameId>;
using OpenRow = BasicOpenWait<NameId>;
using TimeByKind = std::array<Nanos, kKindNames.size()>;

// An owner keeps its names only while it has this part of the time: of a request when it is added,
// and of its band when that is folded. What explains a percentile is heavy in the percentile's
// band, however few of all requests it touches.
inline constexpr Nanos kHeavyPart = 32;

class Names {
 public:
  NameId Intern(std::string_view name) {
    if (name.empty()) return 0;
    const auto [id, added] = ids_.Find(HashBytes(name), names_.size());
    if (added) Add(name);
    return id;
  }
  std::string_view operator[](NameId id) const { return names_[id]; }
  size_t size() const { return names_.size(); }

 private:
  [[gnu::noinline]] void Add(std::string_view name) { names_.push_back(texts_.emplace_back(name)); }

  HashIndex<> ids_;
  std::deque<std::string> texts_;
  std::vector<std::string_view> names_{1};
};

// `owner` with each name passed through `rename`.
template <typename To, typename From, typename Rename>
BasicOwner<To> Renamed(const BasicOwner<From>& owner, Rename&& rename) {
  return {rename(owner.route),  rename(owner.host), owner.lock,    rename(owner.label),
          rename(owner.thread), owner.tid,          owner.pid,     rename(owner.holder),
          owner.holder_tid,     owner.holder_pid,   owner.syscall, owner.kind,
          owner.doing};
}

// Field by field: hashing the bytes of a key that was just changed stalls on the stores.
template <typename Name>
[[gnu::always_inline]] inline uint64_t HashOf(const BasicOwner<Name>& key) {
  constexpr auto kOdd = [] {
    std::array<uint64_t, 9> factors{};
    for (size_t i = 0; i < factors.size(); ++i) factors[i] = Mix(i) | 1;
    return factors;
  }();
  const uint64_t kinds =
      key.syscall | static_cast<uint64_t>(key.kind) << 16 | static_cast<uint64_t>(key.doing) << 24;
  return Mix(key.route * kOdd[0] + key.host * kOdd[1] + key.lock * kOdd[2] + key.label * kOdd[3] +
             key.thread * kOdd[4] + key.holder * kOdd[5] + kinds * kOdd[6] +
             (key.tid + (uint64_t{key.pid} << 32)) * kOdd[7] +
             (key.holder_tid + (uint64_t{key.holder_pid} << 32)) * kOdd[8]);
}

struct BandTable {
  struct Route {
    uint64_t hops = 0;
    TimeByKind light{};  // Time that was too light in its request to get a row.
  };
  struct Place {
    uint32_t row = 0;
    uint32_t part = 0;  // Where RequestAdder last summed it.
  };

  uint64_t requests = 0;
  uint64_t incomplete = 0;
  std::map<NameId, Route> routes;
  std::vector<Row> rows;
  HashIndex<Place> rows_by_owner;  // Those that came from requests, and not from other summaries.
};

struct EntryTable {
  std::map<int, BandTable> bands;
  std::map<Window, Histogram> blocks;
};

struct SummaryTables {
  EntryTable& Entry(std::string_view tier);
  NameId Route(NameId parent, std::string_view tier);
  // Adds to the block that holds `window`, and is followed by LimitBlocks.
  Histogram& Block(EntryTable& entry, Window window) const {
    return entry.blocks[window >> block_shift << block_shift];
  }
  // Makes blocks at least 2^shift windows long, and longer until there are few enough.
  void LimitBlocks(int shift);

  Names names;
  std::map<std::string, EntryTable, std::less<>> entries;
  int block_shift = 0;
  std::vector<OpenRow> open;
  size_t unfolded = 0;  // Rows appended since all were last folded.
  HashIndex<> routes_by_step;
  std::vector<NameId> routes;
};

// A bounded number of rows with the band's total, and nearly always its total by route and kind.
std::vector<Row> Fold(const BandTable& band);
// A bounded number of open waits, with only the latest of each owner.
std::vector<OpenRow> Fold(const std::vector<OpenRow>& waits);

std::string EncodeTables(const SummaryTables& tables);
void MergeTables(std::string_view encoded, SummaryTables& tables);

}  // namespace stitch
