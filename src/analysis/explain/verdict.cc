#include "analysis/explain/verdict.h"

#include <algorithm>
#include <tuple>

#include "analysis/explain/chains.h"
#include "analysis/explain/hangs.h"

namespace stitch {
namespace {

constexpr double kLeastShare = 0.02;
constexpr size_t kMaxCauses = 10;
constexpr double kLeastNeighbours = 10;

constexpr double kGreatPeak = 50 * kMillisecond;  // Times its seconds, of which two count.
constexpr Nanos kPlainPeak = 10 * kMillisecond;
constexpr double kPlainZ = 7;
constexpr double kPlainShare = 0.8;

Verdict::Side Measure(const Profile& profile, double percentile) {
  Verdict::Side side{.latency = profile.series.Total().Percentile(percentile)};
  for (const auto& [index, band] : profile.bands) {
    side.requests += band.requests;
    side.incomplete += band.incomplete;
  }
  return side;
}

// Adds the mean blame of the requests around the percentile, scaled to add up to `total`.
void AddBlameAround(const Profile& profile, const Verdict::Side& side, double percentile,
                    double total, Amounts& amounts) {
  const auto requests = static_cast<double>(side.requests);
  const double rank = requests * percentile / 100;
  const double reach = std::max(std::min((requests - rank) / 2, requests / 20), kLeastNeighbours);
  // Of few requests, the very slowest would outweigh those at the percentile.
  const double last = std::min(rank + reach, (rank + requests) / 2);
  std::vector<std::pair<const Profile::Band*, double>> weights;
  double below = 0;
  double sum = 0;
  for (const auto& [index, band] : profile.bands) {
    const auto count = static_cast<double>(band.requests);
    const double overlap = std::min(below + count, last) - std::max(below, rank - reach);
    below += count;
    if (overlap <= 0) continue;
    weights.emplace_back(&band, overlap / count);
    for (const auto& row : band.rows) sum += overlap / count * static_cast<double>(row.ns);
  }
  if (sum == 0) return;
  for (const auto& [band, weight] : weights) AddBand(*band, weight * total / sum, amounts);
}

double Coverage(const Amounts& amounts) {
  double known = 0;
  for (const auto& [owner, amount] : amounts) known += owner.kind == Kind::kUnknown ? 0 : amount.ns;
  return known > 0 ? known / Total(amounts) : 0;
}

TierHosts HostsOf(const Period& range, const Period& baseline) {
  TierHosts hosts;
  const auto note = [&](const Owner& owner) {
    if (owner.host.empty()) return;
    hosts[TierOf(owner)].insert(owner.host);
    hosts[LastTier(owner.route)].insert(owner.host);
  };
  for (const Profile* profile : {&range.profile, &baseline.profile}) {
    for (const auto& [index, band] : profile->bands) {
      for (const auto& row : band.rows) note(row.owner);
    }
    for (const OpenWait& wait : profile->open) note(wait.owner);
  }
  return hosts;
}

double Rate(const Period& period, const Verdict::Side& side) {
  const Series& series = period.profile.series;
  const Window begin = std::max(period.windows.begin, series.blocks.begin()->first);
  const Window end =
      std::min(period.windows.end, series.blocks.rbegin()->first + series.block_windows);
  return static_cast<double>(side.requests) / static_cast<double>(std::max<Window>(end - begin, 1));
}

// Whether the wait is behind the stalled thread, its process at large, or no one in particular.
bool IsBehindNoStranger(const Owner& wait, const Owner& stall) {
  if (wait.holder_tid != 0 && wait.holder_tid == stall.tid) return true;
  return wait.holder.empty() ||
         (wait.holder_tid == 0 && wait.holder_pid != 0 && wait.holder_pid == stall.pid);
}

// When a stall ends, all that it held up runs at once and contends with itself. So a small rise in
// the wait for a CPU or a worker on the stalled host belongs to the stall, unless it is behind one
// thread that had no part in it.
bool IsAftermath(const Cause& cause, const Cause& stall) {
  const Owner& owner = cause.owner;
  return (owner.kind == Kind::kRunqueue || owner.kind == Kind::kQueue) &&
         owner.kind != stall.owner.kind && IsBehindNoStranger(owner, stall.owner) &&
         cause.ns <= stall.ns / 4;
}

// What a stall lets go also reaches its callers and callees at once. There it contends for CPUs,
// workers and locks, behind threads that only compute.
bool IsCrowd(const Owner& owner, const Owner& stall) {
  const bool computing = owner.doing == Kind::kCpu || owner.doing == Kind::kRunqueue;
  const bool many = owner.holder.empty() ||
                    (owner.kind == Kind::kLock && owner.holder_pid != 0 && owner.holder_tid == 0);
  const bool contends = owner.kind == Kind::kRunqueue ||
                        (computing && (owner.kind == Kind::kQueue || owner.kind == Kind::kLock));
  return contends && many && stall.kind != Kind::kRunqueue;
}

// A request that holds a lock for long is slow itself, for the same reason as those that wait.
bool IsHolderOf(const Owner& work, const Owner& wait) {
  return IsSync(wait.kind) && wait.doing == work.kind && work.kind != Kind::kUnknown &&
         wait.holder_tid == work.tid && wait.holder == work.thread;
}

// Those who queued during a stall go on queueing after it, behind workers that do their ordinary
// work. That cannot be told from a pool that is too small, so it may at most double the stall's
// queue.
bool IsBacklog(const Cause& cause, const Cause& stall) {
  const Owner& owner = cause.owner;
  if (owner.kind != Kind::kQueue || owner.host != stall.owner.host ||
      !IsBehindNoStranger(owner, stall.owner))
    return false;
  double queued = 0;
  for (const Cause& via : stall.via) {
    const bool same = via.owner.kind == Kind::kQueue && via.owner.host == owner.host &&
                      TierOf(via.owner) == TierOf(owner);
    queued += same ? via.ns : 0;
  }
  return cause.ns <= queued;
}

// One wait is listed once, even if only a part of it knows the waiter's id.
void AddVia(const Cause& wait, std::vector<Cause>& via) {
  const auto place = [](const Owner& owner) {
    return std::tuple(TierOf(owner), owner.host, owner.kind, owner.thread, owner.holder,
                      owner.holder_tid, owner.doing);
  };
  const auto same = std::ranges::find(via, place(wait.owner),
                                      [&](const Cause& cause) { return place(cause.owner); });
  if (same == via.end()) return via.push_back({.owner = wait.owner, .ns = wait.ns});
  same->ns += wait.ns;
  if (same->owner.tid != wait.owner.tid) same->owner.tid = 0;
}

// Folds into the cause at `index` the smaller ones that pass `test`, which sees them in order.
template <typename Test>
void Absorb(std::vector<Cause>& causes, size_t index, Test test) {
  Cause& stall = causes[index];
  if (stall.owner.host.empty()) return;
  std::vector<Cause> absorbed;
  for (auto cause = causes.begin() + index + 1; cause != causes.end();) {
    if (test(*cause, stall)) {
      absorbed.push_back(std::move(*cause));
      cause = causes.erase(cause);
    } else {
      ++cause;
    }
  }
  for (const Cause& cause : absorbed) {
    stall.ns += cause.ns;
    AddVia(cause, stall.via);
  }
  std::ranges::stable_sort(stall.via, std::greater(), &Cause::ns);
}

// Joins causes that are the same trouble, seen from another side.
void AbsorbSideEffects(std::vector<Cause>& causes, double load_ratio) {
  if (causes.empty()) return;
  if (load_ratio < kNoticeableLoad) {
    for (size_t i = 0; i < causes.size(); ++i) Absorb(causes, i, IsBacklog);
    std::ranges::stable_sort(causes, std::greater(), &Cause::ns);
  }
  // A crowd is less plainly the stall's, since a busy machine looks the same. So all have one
  // limit.
  double room = causes[0].ns / 8;
  Absorb(causes, 0, [&room](const Cause& cause, const Cause& first) {
    if (cause.owner.host == first.owner.host &&
        (IsAftermath(cause, first) || IsHolderOf(cause.owner, first.owner) ||
         IsHolderOf(first.owner, cause.owner)))
      return true;
    if (!IsCrowd(cause.owner, first.owner) || cause.ns > room) return false;
    room -= cause.ns;
    return true;
  });
}

void Scale(Cause& cause, double factor) {
  cause.share *= factor;
  for (Cause& via : cause.via) via.share *= factor;
}

// Requests that gave up on a hang show it as a wait of some sort, and belong to it. Any other cause
// keeps its part by the number of requests that it made slow.
std::vector<Cause> Combine(std::vector<Cause> hangs, std::vector<Cause> finished, double slow) {
  std::erase_if(finished, [&](const Cause& cause) {
    const Kind kind = cause.owner.kind;
    const auto same = [&](const Cause& hang) {
      return hang.owner.kind == kind && hang.owner.host == cause.owner.host;
    };
    const auto hang = std::ranges::find_if(hangs, same);
    if (hang != hangs.end() && hang->examples.empty()) hang->examples = cause.examples;
    return hang != hangs.end() || kind == Kind::kQueue || kind == Kind::kWait ||
           kind == Kind::kUnknown || kind == Kind::kExternal || kind == Kind::kNetwork;
  });
  double hung = 0;
  for (const Cause& hang : hangs) hung += static_cast<double>(hang.open_hops);
  double rest = 0;
  for (Cause& cause : finished) {
    Scale(cause, std::min(slow / (slow + hung), 0.49));
    rest += cause.share;
  }
  for (Cause& hang : hangs) Scale(hang, 1 - rest);
  hangs.insert(hangs.end(), finished.begin(), finished.end());
  std::ranges::stable_sort(hangs, std::greater(), &Cause::share);
  return hangs;
}

void Finish(std::vector<Cause>& causes, Nanos rise) {
  std::erase_if(causes, [](const Cause& cause) { return cause.share < kLeastShare; });
  causes.resize(std::min(causes.size(), kMaxCauses));
  for (Cause& cause : causes) {
    cause.ns = cause.share * static_cast<double>(rise);
    Finish(cause.via, rise);
  }
}

}  // namespace

Verdict Explain(const Period& range, const Period& baseline, double percentile, bool searched) {
  Verdict verdict{
      .range = Measure(range.profile, percentile),
      .baseline = Measure(baseline.profile, percentile),
      .test = TestRise(range.profile.series, baseline.profile.series, percentile, searched)};
  const Nanos now = verdict.range.latency;
  const Nanos before = verdict.baseline.latency;
  if (verdict.range.requests > 0 && verdict.baseline.requests > 0) verdict.rise = now - before;
  Amounts rise;
  AddBlameAround(range.profile, verdict.range, percentile, static_cast<double>(now), rise);
  verdict.coverage = Coverage(rise);
  const TierHosts hosts = HostsOf(range, baseline);

  if (verdict.test.beyond_noise) {
    AddBlameAround(baseline.profile, verdict.baseline, percentile, -static_cast<double>(before),
                   rise);
    KeepGains(rise);
    const double load_ratio = Rate(range, verdict.range) / Rate(baseline, verdict.baseline);
    FollowChains({.range = range.profile,
                  .baseline = baseline.profile,
                  .slow = before + verdict.rise / 3,
                  .load_ratio = load_ratio},
                 rise);
    // What got faster leaves the gains larger than the rise, so they share it in proportion.
    const double gains = Total(rise);
    verdict.causes = Narrow(rise, hosts);
    AbsorbSideEffects(verdict.causes, load_ratio);
    for (Cause& cause : verdict.causes) {
      cause.share = std::min(cause.ns / gains, 1.0);
      for (Cause& via : cause.via) via.share = via.ns / gains;
    }
  }
  if (auto hangs = FindHangs(range, baseline, percentile, verdict, hosts); !hangs.empty()) {
    verdict.rise = std::max(verdict.rise, hangs[0].open_ns - before);
    if (verdict.range.requests == 0) verdict.coverage = hangs[0].owner.kind != Kind::kUnknown;
    verdict.causes = Combine(std::move(hangs), std::move(verdict.causes),
                             verdict.range.requests * (1 - percentile / 100));
  }
  Finish(verdict.causes, verdict.rise);
  return verdict;
}

// A busy machine slows a few requests in many ways at once, most of all by waits for a CPU.
bool IsBlip(const Verdict& verdict, WindowRange peak) {
  if (verdict.causes.empty()) return true;
  const double seconds = std::min(1.0 * StartOf(peak.end - peak.begin) / kSecond, 2.0);
  if (seconds * static_cast<double>(verdict.rise) >= kGreatPeak) return false;
  const Cause& first = verdict.causes[0];
  return first.share < kPlainShare || first.owner.kind == Kind::kRunqueue ||
         first.owner.doing == Kind::kRunqueue || first.owner.kind == Kind::kUnknown ||
         (verdict.rise < kPlainPeak && verdict.test.z < kPlainZ);
}

}  // namespace stitch
