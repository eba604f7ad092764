// Hierarchical heavy hitters: a light row forgets one detail after another, and joins the rows that
// it then equals, until together they are heavy.
#include <algorithm>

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
constexpr std::array<Forget, 8> kDetails = {
    [](Key& key) { key.tid = key.felt.host = 0; },
    [](Key& key) {
      key.thread = key.pid = key.inner_pid = 0;
      key.holder_task = 0;
    },
    [](Key& key) { key.holder_tid = key.ahead.host = 0; },
    [](Key& key) { key.behind.host = 0; },
    [](Key& key) { key.holder = key.holder_pid = key.holder_inner_pid = key.holder_unit = 0; },
    [](Key& key) { key.lock = key.unit = 0; },
    [](Key& key) {
      key.label = 0;
      key.syscall = Segment::kNoSyscall;
      key.ahead = {};
    },
    [](Key& key) { key.host = 0; }};

// Names stay, since a cause on every host of a tier has the same ones on each.
void ForgetHost(Key& key) {
  key.host = key.tid = key.pid = key.holder_tid = key.holder_pid = 0;
  key.inner_pid = key.holder_inner_pid = key.unit = key.holder_unit = 0;
  key.felt.host = key.behind.host = key.ahead.host = 0;
  key.lock = key.holder_task = 0;
}

void Absorb(Row& row, const Row& other) {
  row.ns += other.ns;
  row.inferred += other.inferred;
  row.example = std::max(row.example, other.example);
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
template <typename R, typename Light>
void ForgetIf(const std::vector<R>& rows, Forget forget, Light light, std::vector<R>& to) {
  HashIndex<> index(std::min<size_t>(rows.size(), 1024));
  size_t size = 0;
  for (R row : rows) {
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
class Scale {
 public:
  void Add(const Row& row) {
    total_ += row.ns;
    if (!Waits(row.owner)) service_ += row.ns;
  }
  bool Light(const Key& owner, Nanos ns) const {
    return ns < (Waits(owner) ? total_ : service_) / kHeavyPart;
  }
  Nanos total() const { return total_; }

 private:
  static bool Waits(const Key& owner) {
    return owner.kind == Kind::kQueue || owner.kind == Kind::kWait ||
           owner.doing == Kind::kNetwork || owner.felt.known();
  }

  Nanos total_ = 0;
  Nanos service_ = 0;
};

uint64_t HostKey(const Key& key) {
  return Mix(uint64_t{key.host} << 8 | static_cast<uint8_t>(key.kind));
}

}  // namespace

std::vector<Row> Fold(const BandTable& band) {
  std::vector<Row> plain;
  for (const auto& [route, sums] : band.routes) {
    for (size_t kind = 0; kind < sums.light.size(); ++kind) {
      if (sums.light[kind] == 0) continue;
      plain.push_back({{.route = route, .kind = static_cast<Kind>(kind)}, sums.light[kind]});
    }
  }

  Scale scale;
  HashIndex<> hosts(std::min<size_t>(band.rows.size(), 256));
  std::vector<Nanos> by_host;
  const auto host_time = [&](const Row& row) -> Nanos& {
    const auto [index, added] = hosts.Find(HostKey(row.owner), by_host.size());
    return added ? by_host.emplace_back() : by_host[index];
  };
  for (const Row& row : plain) scale.Add(row);
  for (const Row& row : band.rows) {
    scale.Add(row);
    host_time(row) += row.ns;
  }
  std::vector<Row> rows;
  ForgetIf(
      band.rows, ForgetHost, [&](const Row& row) { return scale.Light(row.owner, host_time(row)); },
      rows);
  rows.insert(rows.end(), plain.begin(), plain.end());
  const auto light = [&](const Row& row) { return scale.Light(row.owner, row.ns); };
  for (const Forget forget : kDetails) {
    // Most details are absent from most bands.
    const auto changes = [&](const Row& row) {
      if (!light(row)) return false;
      Key key = row.owner;
      forget(key);
      return key != row.owner;
    };
    if (std::ranges::any_of(rows, changes)) ForgetIf(rows, forget, light, rows);
  }
  if (rows.size() <= kMaxBandRows) return rows;
  ForgetIf(
      rows, [](Key& key) { key = {.kind = key.kind}; },
      [&](const Row& row) { return row.ns < scale.total() / Nanos{2 * kMaxBandRows}; }, rows);
  return rows;
}

std::vector<OpenRow> Fold(const std::vector<OpenRow>& waits) {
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
  for (const Forget forget : kDetails) {
    if (rows.size() > kMaxOpenRows) ForgetIf(rows, forget, light, rows);
  }
  return rows;
}

Samples Fold(const Samples& samples) {
  // Each leaves a part of the text, which stays where it is.
  constexpr std::array<void (*)(SampleKey&), 4> kSteps = {
      [](SampleKey& key) { key.stack = OwnPart(key.stack); },
      [](SampleKey& key) { key.place.host = {}; },
      [](SampleKey& key) { key.stack = FirstFrame(key.stack); },
      [](SampleKey& key) { key.stack = {}; }};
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
