// Hierarchical heavy hitters: a light row forgets one detail after another, and joins the rows that
// it then equals, until together they are heavy.
#include <algorithm>
#include <boost/pfr/core.hpp>

#include "analysis/explain/frames.h"
#include "analysis/explain/summary_tables.h"

namespace stitch {
namespace {

using Key = BasicOwner<NameId>;
using Forget = void (*)(Key&);

constexpr size_t kMaxBandRows = 128;
constexpr size_t kMaxOpenRows = 256;
constexpr size_t kMaxStacks = 48;

// A lock's waiters are many and its holder is the news, so the waiter goes first.
constexpr std::array<Forget, 9> kDetails = {
    [](Key& key) { key.tid = key.felt.host = 0; },
    [](Key& key) {
      key.thread = key.pid = key.inner_pid = 0;
      key.holder_task = 0;
    },
    [](Key& key) { key.holder_tid = key.ahead.host = 0; },
    [](Key& key) { key.behind.host = 0; },
    [](Key& key) { key.holder_pid = key.holder_inner_pid = 0; },  // Like processes share a name.
    [](Key& key) { key.holder = key.holder_pid = key.holder_inner_pid = key.holder_unit = 0; },
    [](Key& key) { key.lock = key.unit = 0; },
    [](Key& key) {
      key.label = key.awaited = key.stack = key.holder_stack = 0;
      key.syscall = Segment::kNoSyscall;
      key.ahead = {};
    },
    [](Key& key) { key.host = 0; }};

// A final answer is folded anew each time it is asked for, so stored sums keep the steps that they
// were sealed by. Up to 0.2.0 a holder's pid went only with its name.
bool Applies(size_t detail, const SummaryTables& tables) {
  constexpr size_t kHolderPid = 4;
  return detail != kHolderPid || !tables.all_old;
}

// Names stay, since a cause on every host of a tier has the same ones on each.
void ForgetHost(Key& key) {
  key.host = key.tid = key.pid = key.holder_tid = key.holder_pid = 0;
  key.inner_pid = key.holder_inner_pid = key.unit = key.holder_unit = 0;
  key.felt.host = key.behind.host = key.ahead.host = 0;
  key.lock = key.holder_task = 0;
}

// The steps of a band's fold are the details, and these two.
constexpr size_t kHostStep = kDetails.size();
constexpr size_t kLastStep = kHostStep + 1;

[[gnu::always_inline]] Key Forgotten(Key key, size_t step) {
  if (step == kLastStep) return {.kind = key.kind};
  step == kHostStep ? ForgetHost(key) : kDetails[step](key);
  return key;
}

// With no branch. Inlined for one step, it reads only the fields which that forgets.
[[gnu::always_inline]] bool Differ(const auto& a, const auto& b) {
  using Type = std::remove_cvref_t<decltype(a)>;
  if constexpr (std::is_scalar_v<Type>) {
    return a != b;
  } else {
    return [&]<size_t... field>(std::index_sequence<field...>) __attribute__((always_inline)) {
      return (int{Differ(boost::pfr::get<field>(a), boost::pfr::get<field>(b))} | ...) != 0;
    }(std::make_index_sequence<boost::pfr::tuple_size_v<Type>>());
  }
}

// A wait is reported anew in each window, so only an owner's latest counts.
void Absorb(OpenRow& row, const OpenRow& other) {
  if (other.window != row.window) {
    if (other.window > row.window) row = other;
    return;
  }
  row.hops += other.hops;
  row.ns += other.ns;
  row.longest = std::max(row.longest, other.longest);
  for (const uint32_t hash : other.arrived.hashes) row.arrived.Add(hash);
  for (const uint32_t hash : other.awaited.hashes) row.awaited.Add(hash);
}

// Replaces `to`, which may be `rows` itself.
template <typename Light>
void ForgetIf(const std::vector<OpenRow>& rows, Forget forget, Light light,
              std::vector<OpenRow>& to) {
  HashIndex<> index(std::min<size_t>(rows.size(), 1024));
  size_t size = 0;
  for (OpenRow row : rows) {
    if (light(row)) forget(row.owner);
    const auto [at, added] = index.Find(HashOf(row.owner), size);
    if (!added) {
      Absorb(to[at], row);
    } else if (size++ < to.size()) {
      to[at] = row;
    } else {
      to.push_back(row);
    }
  }
  to.resize(size);
}

// A few stalled workers can keep hundreds of requests waiting. Their time is the root cause, so it
// is weighed against the time that was not spent waiting for them.
bool Waits(const Key& owner) {
  return owner.kind == Kind::kQueue || owner.kind == Kind::kWait || owner.doing == Kind::kNetwork ||
         owner.felt.known();
}

}  // namespace

uint32_t BandFolder::Intern(const Key& owner) {
  const uint32_t number = owners_.Intern(owner);
  LearnNewOwners();
  return number;
}

void BandFolder::LearnNewOwners() {
  static_assert(kLastStep < kMostSteps);
  while (facts_.size() < owners_.size()) {
    const Key& owner = owners_[facts_.size()];
    Facts& facts = facts_.emplace_back();
    facts.coarser.fill(kNone);
    [&]<size_t... step>(std::index_sequence<step...>) {
      facts.changed_by = ((uint32_t{Differ(Forgotten(owner, step), owner)} << step) | ...);
    }(std::make_index_sequence<kLastStep + 1>());
    facts.host_and_kind =
        hosts_and_kinds_.Find(Mix(Pair(owner.host, Quad(owner.kind, 0, 0, 0))), host_times_.size())
            .first;
    if (facts.host_and_kind == host_times_.size()) host_times_.emplace_back();
    facts.waits = Waits(owner);
  }
}

[[gnu::always_inline]] inline uint32_t BandFolder::Coarser(uint32_t owner, size_t step) {
  if (!(facts_[owner].changed_by >> step & 1)) return owner;
  if (facts_[owner].coarser[step] == kNone) {
    const uint32_t coarser = Intern(Forgotten(owners_[owner], step));
    facts_[owner].coarser[step] = coarser;
  }
  return facts_[owner].coarser[step];
}

// Adds it to the first `kept` of `sums_`, which has room for one more.
[[gnu::always_inline]] inline void BandFolder::Keep(const BandTable::Sum& sum, uint32_t owner,
                                                    size_t& kept) {
  uint32_t& at = facts_[owner].row;
  if (at < kept && sums_[at].owner == owner) {
    BandTable::Sum& same = sums_[at];
    same.ns += sum.ns;
    same.inferred += sum.inferred;
    if (sum.example.ns >= same.example.ns) same.example = std::max(same.example, sum.example);
  } else {
    at = kept++;
    (sums_[at] = sum).owner = owner;
  }
}

template <typename Light>
void BandFolder::ForgetIf(size_t step, Light light) {
  // Most details are absent from most bands.
  const auto changes = [&](const BandTable::Sum& sum) {
    return (facts_[sum.owner].changed_by >> step & 1) && light(sum);
  };
  if (std::ranges::none_of(sums_, changes)) return;
  size_t kept = 0;
  for (const BandTable::Sum& sum : sums_) {
    Keep(sum, changes(sum) ? Coarser(sum.owner, step) : sum.owner, kept);
  }
  sums_.resize(kept);
}

const std::vector<Row>& BandFolder::Fold(const BandTable& band) {
  if (facts_.empty()) facts_.reserve(4 * owners_.size());
  LearnNewOwners();
  std::vector<BandTable::Sum> plain;
  for (const auto& [route, sums] : band.routes) {
    for (size_t kind = 0; kind < sums.light.size(); ++kind) {
      if (sums.light[kind] == 0) continue;
      const auto [owner, added] = plain_.Find(Mix(Pair(route, kind)), 0);
      if (added) owner = Intern({.route = route, .kind = static_cast<Kind>(kind)});
      plain.push_back({.owner = owner, .ns = sums.light[kind]});
    }
  }
  std::array<Nanos, 2> totals{};  // Of those that do not wait, and of all.
  for (const auto* some : {&std::as_const(plain), &band.rows}) {
    for (const BandTable::Sum& sum : *some) {
      totals[0] += facts_[sum.owner].waits ? 0 : sum.ns;
      totals[1] += sum.ns;
    }
  }
  const std::array<Nanos, 2> least = {totals[0] / kHeavyPart, totals[1] / kHeavyPart};
  const auto host_time = [&](const BandTable::Sum& sum) -> Nanos& {
    return host_times_[facts_[sum.owner].host_and_kind];
  };
  for (const BandTable::Sum& sum : band.rows) host_time(sum) += sum.ns;
  sums_.resize(band.rows.size());
  size_t kept = 0;
  for (const BandTable::Sum& sum : band.rows) {
    const bool light = host_time(sum) < least[facts_[sum.owner].waits];
    Keep(sum, light ? Coarser(sum.owner, kHostStep) : sum.owner, kept);
  }
  std::ranges::fill(host_times_, 0);
  sums_.resize(kept);
  sums_.insert(sums_.end(), plain.begin(), plain.end());
  for (size_t step = 0; step < kDetails.size(); ++step) {
    if (!Applies(step, tables_)) continue;
    ForgetIf(step,
             [&](const BandTable::Sum& sum) { return sum.ns < least[facts_[sum.owner].waits]; });
  }
  if (sums_.size() > kMaxBandRows) {
    ForgetIf(kLastStep, [&](const BandTable::Sum& sum) {
      return sum.ns < totals[1] / Nanos{2 * kMaxBandRows};
    });
  }
  rows_.clear();
  for (const BandTable::Sum& sum : sums_) {
    rows_.emplace_back() = {owners_[sum.owner], sum.ns, sum.example, sum.inferred};
  }
  return rows_;
}

std::vector<OpenRow> FoldOpen(const SummaryTables& tables) {
  const std::vector<OpenRow>& waits = tables.open;
  if (waits.empty()) return {};
  std::vector<OpenRow> rows;
  ForgetIf(waits, nullptr, [](const OpenRow&) { return false; }, rows);
  // One stuck lock is among thousands of callers that wait for it, and among waits that ended long
  // ago. So each kind is weighed alone, and the present apart from the past.
  const Window latest = std::ranges::max(rows, {}, &OpenRow::window).window;
  std::array<TimeByKind, 2> totals{};
  const auto total = [&](const OpenRow& row) -> Nanos& {
    return totals[row.window > latest - kOpenWindows][static_cast<size_t>(row.owner.kind)];
  };
  for (const OpenRow& row : rows) total(row) += row.ns;
  const auto light = [&](const OpenRow& row) { return row.ns < total(row) / kHeavyPart; };
  for (size_t step = 0; step < kDetails.size() && rows.size() > kMaxOpenRows; ++step) {
    if (Applies(step, tables)) ForgetIf(rows, kDetails[step], light, rows);
  }
  return rows;
}

Samples Fold(const Samples& samples) {
  // Each leaves a part of the text, which stays where it is.
  constexpr std::array<void (*)(SampleKey&), 5> kSteps = {
      [](SampleKey& key) { key.stack = OwnPart(key.stack); }, [](SampleKey& key) { key.lock = 0; },
      [](SampleKey& key) { key.place.host = {}; },
      [](SampleKey& key) { key.stack = FirstFrame(key.stack); },
      [](SampleKey& key) { key.stack = key.label = key.holder = {}; }};
  std::array<TimeByKind, 2> totals{};
  const auto total = [&](const SampleKey& key) -> Nanos& {
    return totals[key.of_holder][static_cast<size_t>(key.place.kind)];
  };
  for (const auto& [key, sampled] : samples) total(key) += sampled.ns;
  Samples folded = samples;
  for (const auto forget : kSteps) {
    if (folded.size() <= kMaxStacks) break;
    for (const auto& [key, sampled] : std::exchange(folded, {})) {
      SampleKey kept = key;
      if (sampled.ns < total(key) / (2 * kHeavyPart)) forget(kept);
      folded[kept] += sampled;
    }
  }
  return folded;
}

}  // namespace stitch
