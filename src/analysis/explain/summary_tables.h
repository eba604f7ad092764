// The inside of a Summary. Rows are summed by owner as requests come, and coarsened when folded.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "analysis/explain/hash_index.h"
#include "analysis/explain/operation_names.h"
#include "analysis/explain/profile.h"
#include "analysis/explain/servers.h"
#include "base/core/hash.h"

namespace stitch {

using NameId = uint32_t;  // 0 is the empty name.
using Row = BasicRow<NameId>;
using OpenRow = BasicOpenWait<NameId>;

// An owner keeps its names only while it has this part of the time: of a request when it is added,
// and of its band when that is folded. What explains a percentile is heavy in the percentile's
// band, however few of all requests it touches.
inline constexpr Nanos kHeavyPart = 32;

// The endpoints of one origin that a piece or a sum of pieces tells apart. Later ones get the empty
// name.
inline constexpr size_t kMostEndpoints = 256;

class Names {
 public:
  NameId Intern(std::string_view name) { return name.empty() ? 0 : Intern(name, HashBytes(name)); }
  NameId Intern(std::string_view name, uint64_t hash) {
    const auto [id, added] = ids_.Find(hash, names_.size());
    if (added) Add(name);
    return id;
  }
  std::string_view Keep(std::string_view name) { return (*this)[Intern(name)]; }
  std::string_view operator[](NameId id) const { return names_[id]; }
  size_t size() const { return names_.size(); }

 private:
  [[gnu::noinline]] void Add(std::string_view name) { names_.push_back(texts_.emplace_back(name)); }

  HashIndex<> ids_;
  std::deque<std::string> texts_;
  std::vector<std::string_view> names_{1};
};

inline bool HasLock(const BasicOwner<NameId>& owner) {
  return owner.kind == Kind::kLock || owner.doing == Kind::kLock;
}

// `owner` with each name passed through `rename`.
template <typename To, typename From, typename Rename>
BasicOwner<To> Renamed(const BasicOwner<From>& owner, Rename&& rename) {
  const auto place = [&](const BasicPlace<From>& from) {
    return BasicPlace<To>{rename(from.tier), rename(from.host), from.kind};
  };
  return {rename(owner.route),
          rename(owner.host),
          owner.lock,
          rename(owner.label),
          rename(owner.thread),
          owner.tid,
          owner.pid,
          rename(owner.holder),
          owner.holder_tid,
          owner.holder_pid,
          owner.syscall,
          owner.kind,
          owner.doing,
          owner.reason,
          rename(owner.unit),
          rename(owner.holder_unit),
          owner.inner_pid,
          owner.holder_inner_pid,
          owner.task,
          owner.holder_task,
          place(owner.felt),
          place(owner.behind),
          place(owner.ahead),
          rename(owner.endpoint),
          rename(owner.awaited),
          rename(owner.stack),
          rename(owner.holder_stack),
          owner.guess};
}

// Of a few values that are at hand in registers.
[[gnu::always_inline]] inline uint64_t HashOfFields(auto... fields) {
  constexpr auto kOdd = [] {
    std::array<uint64_t, sizeof...(fields)> factors{};
    for (size_t i = 0; i < factors.size(); ++i) factors[i] = Mix(i) | 1;
    return factors;
  }();
  uint64_t sum = 0;
  size_t i = 0;
  ((sum += static_cast<uint64_t>(fields) * kOdd[i++]), ...);
  return Mix(sum);
}

constexpr uint64_t Pair(uint32_t low, uint32_t high) { return low | uint64_t{high} << 32; }
constexpr uint32_t Quad(auto a, auto b, auto c, auto d) {
  return static_cast<uint32_t>(a) | static_cast<uint32_t>(b) << 8 | static_cast<uint32_t>(c) << 16 |
         static_cast<uint32_t>(d) << 24;
}

inline uint64_t KeyOf(const Endpoint& server) {
  const auto halves = std::bit_cast<std::array<uint64_t, 2>>(server.address);
  return Mix(halves[0] + server.port, halves[1]);
}

// Field by field: hashing the bytes of a key that was just changed stalls on the stores. Inner pids
// follow from the pids, and a summary keeps no waiter's task.
[[gnu::always_inline]] inline uint64_t HashOf(const BasicOwner<NameId>& key) {
  return HashOfFields(Pair(key.route, key.host), key.lock, Pair(key.label, key.thread),
                      Pair(key.tid, key.pid), Pair(key.holder, key.endpoint),
                      Pair(key.holder_tid, key.holder_pid), Pair(key.unit, key.holder_unit),
                      key.holder_task, key.awaited, Pair(key.stack, key.holder_stack),
                      Pair(key.felt.tier, key.felt.host), Pair(key.behind.tier, key.behind.host),
                      Pair(key.ahead.tier, key.ahead.host),
                      Pair(Quad(key.kind, key.doing, key.reason, key.felt.kind),
                           Quad(key.behind.kind, key.ahead.kind, key.syscall, key.guess)));
}

// Each owner once, so that a row holds a number. Many bands have the same owners.
class Owners {
 public:
  Owners() = default;
  // A copy with room for as many more.
  Owners(const Owners& other, size_t more) : numbers_(other.numbers_) {
    all_.reserve(other.size() + more);
    all_ = other.all_;
  }

  [[gnu::always_inline]] uint32_t Intern(const BasicOwner<NameId>& owner) {
    const auto [number, added] = numbers_.Find(HashOf(owner), all_.size());
    if (added) all_.push_back(owner);
    return number;
  }
  const BasicOwner<NameId>& operator[](uint32_t number) const { return all_[number]; }
  size_t size() const { return all_.size(); }

 private:
  HashIndex<> numbers_;
  std::vector<BasicOwner<NameId>> all_;
};

// A host at the end of a route.
struct Stop {
  NameId route = 0;
  uint32_t route_number = 0;  // See SummaryTables::Route.
  NameId host = 0;
  uint64_t key = 0;  // A hash of both.
};

struct BandTable {
  struct Route {
    uint64_t hops = 0;
    uint64_t untraced_calls = 0;
    TimeByKind light{};  // Time that was too light in its request to get a row.
  };
  // A Row. One owner may have several.
  struct Sum {
    uint32_t owner = 0;    // In SummaryTables::owners.
    uint32_t request = 0;  // The last that RequestAdder added to it, and how much.
    Nanos of_request = 0;
    Nanos ns = 0;
    Nanos inferred = 0;
    Example example;
  };

  int index = 0;  // Set by TrafficTable::Band.
  uint64_t requests = 0;
  uint64_t incomplete = 0;
  // The sum of w (w - 1) over the weights of the requests whose paths were walked. The variance of
  // what they are scaled up to goes with that.
  uint64_t unwalked = 0;
  std::map<NameId, Route> routes;
  std::vector<Route*> routes_by_number;  // Those that requests took. See SummaryTables::Route.
  std::vector<Sum> rows;
  HashIndex<> rows_by_key;  // Those that came from requests, and not from other summaries.
};

struct TrafficKey {
  Origin origin = Origin::kOutside;
  std::string_view tier;
  std::string_view endpoint;

  bool IsOf(const Traffic& traffic) const {
    return traffic.Has(origin) && traffic.Has(tier, endpoint);
  }
  auto operator<=>(const TrafficKey&) const = default;
};

// The requests of one TrafficKey.
struct TrafficTable {
  BandTable& Band(int index) {
    BandTable*& recent = recent_bands[index % recent_bands.size()];
    if (recent == nullptr || recent->index != index) (recent = &bands[index])->index = index;
    return *recent;
  }

  std::array<BandTable*, 64> recent_bands{};
  Histogram latencies;
  Nanos slowest = 0;  // INT64_MAX if some are from a version that did not keep it.
  std::map<int, BandTable> bands;
  // By tier and host, as versions 1 and 2 have them. A sum of only those is written as one.
  std::map<std::pair<NameId, NameId>, uint64_t> old_failures;
  CallTable calls;  // The names of these three are kept in `names`.
  FailureTable failures;
  Samples samples;
};

struct SummaryTables {
  TrafficTable& TableOf(TrafficKey key);
  // The index in `routes` of the one that leads on from `parent` to `tier`.
  uint32_t Route(NameId parent, std::string_view tier);
  [[gnu::noinline]] Stop AddStop(uint64_t key, NameId parent, const Hop& hop);
  // With its names, but no label that may be a locked file's own.
  Owner Shown(BasicOwner<NameId> owner) const;

  Names names;
  OperationNames operations;  // They are kept in `names`.
  Owners owners;
  std::map<TrafficKey, TrafficTable> traffic;  // Its names are kept in `names`.
  // Of those, by origin: how many have an endpoint, and how many have none.
  std::array<size_t, kOriginNames.size()> endpoints{};
  std::array<size_t, kOriginNames.size()> entries{};
  HashIndex<TrafficTable*> tables_by_id;  // For requests.
  std::vector<OpenRow> open;
  Servers servers;
  bool counts_path_only = false;  // As in Profile.
  bool all_old = true;            // Nothing in it is from a later release than 0.2.0.
  // By old labels of locks. They are hidden only after the last fold, which they take part in.
  std::map<NameId, bool> may_name_file;
  size_t unfolded = 0;  // Rows appended since all were last folded.
  HashIndex<> routes_by_step;
  std::vector<NameId> routes;
  // By RequestAdder's keys.
  HashIndex<Stop> stops;
  HashIndex<> owners_by_key;
  HashIndex<Sampled*> samples_by_key;
  HashIndex<CallTable::value_type*> calls_by_key;
  HashIndex<Window*> answers_by_key;
};

// Folds any number of bands. It works out each owner's coarser forms once for them all.
class BandFolder {
 public:
  explicit BandFolder(const SummaryTables& tables)
      : tables_(tables), owners_(tables.owners, 3 * tables.owners.size()) {}

  // A bounded number of rows with the band's total, and nearly always its total by route and kind.
  // Valid until the next call.
  const std::vector<Row>& Fold(const BandTable& band);

 private:
  static constexpr size_t kMostSteps = 12;
  struct Facts {
    std::array<uint32_t, kMostSteps> coarser;  // After each step of forgetting, or kNone.
    uint32_t changed_by = 0;                   // A bit for each step that leaves another owner.
    uint32_t row = 0;                          // Where it may be in `sums_`.
    uint32_t host_and_kind = 0;                // In `host_times_`.
    bool waits = false;
  };

  uint32_t Intern(const BasicOwner<NameId>& owner);
  void LearnNewOwners();
  uint32_t Coarser(uint32_t owner, size_t step);
  void Keep(const BandTable::Sum& sum, uint32_t owner, size_t& kept);
  template <typename Light>
  void ForgetIf(size_t step, Light light);

  const SummaryTables& tables_;
  Owners owners_;
  std::vector<Facts> facts_;
  HashIndex<> hosts_and_kinds_;
  std::vector<Nanos> host_times_;
  HashIndex<> plain_;  // The owners that are only a route and a kind.
  std::vector<BandTable::Sum> sums_;
  std::vector<Row> rows_;
};
// A bounded number of open waits, with only the latest of each owner.
std::vector<OpenRow> FoldOpen(const SummaryTables& tables);
// A bounded number of stacks with the same time in each tier and kind.
Samples Fold(const Samples& samples);

std::string EncodeTables(const SummaryTables& tables);
void MergeTables(std::string_view encoded, SummaryTables& tables,
                 const Traffic& only = kAllTraffic);

}  // namespace stitch
