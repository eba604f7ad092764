// The inside of a Summary. Rows are appended as they come, and grouped only when they are folded.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "explain/profile.h"

namespace stitch {

using NameId = uint32_t;  // 0 is the empty name.
using Row = BasicRow<NameId>;
using OpenRow = BasicOpenWait<NameId>;
using TimeByKind = std::array<Nanos, kKindNames.size()>;

// An owner keeps its names only while it has this part of the time: of a request when it is added,
// and of its band when that is folded. What explains a percentile is heavy in the percentile's
// band, however few of all requests it touches.
inline constexpr Nanos kHeavyPart = 32;

// For keys that are hashes already.
template <typename Value>
using ByHash = absl::flat_hash_map<uint64_t, Value, std::identity>;

class Names {
 public:
  NameId Intern(std::string_view name) {
    if (name.empty()) return 0;
    const auto [at, added] = ids_.try_emplace(HashBytes(name), names_.size());
    if (added) names_.emplace_back(name);
    return at->second;
  }
  std::string_view operator[](NameId id) const { return names_[id]; }
  size_t size() const { return names_.size(); }

 private:
  ByHash<NameId> ids_;
  std::deque<std::string> names_{1};
};

// `owner` with each name passed through `rename`.
template <typename To, typename From, typename Rename>
BasicOwner<To> Renamed(const BasicOwner<From>& owner, Rename&& rename) {
  return {rename(owner.route),  rename(owner.host), owner.lock,    rename(owner.label),
          rename(owner.thread), owner.tid,          owner.pid,     rename(owner.holder),
          owner.holder_tid,     owner.holder_pid,   owner.syscall, owner.kind,
          owner.doing};
}

struct BandTable {
  struct Route {
    uint64_t hops = 0;
    TimeByKind light{};  // Time that was too light in its request to get a row.
  };

  uint64_t requests = 0;
  uint64_t incomplete = 0;
  absl::flat_hash_map<NameId, Route> routes;
  std::vector<Row> rows;
};

struct EntryTable {
  std::map<int, BandTable> bands;
  std::map<Window, Histogram> blocks;
};

struct SummaryTables {
  // Per request, kept to save allocations.
  struct Visit {
    NameId route = 0;
    NameId host = 0;
    uint32_t first_on_host = 0;  // The node whose `time` counts for this host.
    TimeByKind time{};
    TimeByKind light{};
    bool on_path = false;
  };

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
  ByHash<NameId> routes;
  std::vector<Visit> visits;
};

// A bounded number of rows with the band's total, and nearly always its total by route and kind.
std::vector<Row> Fold(const BandTable& band);
// A bounded number of open waits, with only the latest of each owner.
std::vector<OpenRow> Fold(const std::vector<OpenRow>& waits);

std::string EncodeTables(const SummaryTables& tables);
void MergeTables(std::string_view encoded, SummaryTables& tables);

}  // namespace stitch
