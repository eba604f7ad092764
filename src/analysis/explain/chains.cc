// The requests that occupy a stalled pool are slow themselves. So the slow requests' time under a
// tier, less what as many ordinary hops take, is what held that tier's workers up. If that excess
// is small beside their ordinary work, the pool is simply too small for its load, and stays the
// cause. An owner's route says which tiers it was under, so this needs no table per pool.
#include "analysis/explain/chains.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <tuple>
#include <utility>

namespace stitch {
namespace {

// Excess over ordinary work: below the first nothing is handed over, from the second on all is.
constexpr double kNoiseExcess = 0.25;
constexpr double kPlainExcess = 0.75;
constexpr double kLeading = 0.3;
constexpr double kMostWaiters = 64;
constexpr double kNegligible = 0.001;

// A wait can be caused only by what comes later in this order, so chains end.
auto Order(const Owner& owner) {
  const int rank = owner.kind == Kind::kQueue ? 0
                   : !IsSync(owner.kind)      ? 3
                   : IsSync(owner.doing)      ? 1
                                              : 2;
  return std::pair(std::ranges::count(owner.route, kRouteEnd), rank);
}

// A thread's own wait on the network is for its client, as in an open transaction, not for a call.
bool IsDownstream(const Owner& wait, const Owner& other) {
  const bool call =
      IsRemote(other.kind) && other.thread.empty() && other.syscall == Segment::kNoSyscall;
  return other.route.starts_with(wait.route) && (other.route != wait.route || call);
}

bool IsLocal(const Owner& wait, const Owner& other) {
  return other.route == wait.route && !IsRemote(other.kind) && Order(other) > Order(wait);
}

// A worker that waits for another thread may be waiting for anything that the other does.
bool IsVague(const Owner& wait) {
  return wait.doing == Kind::kUnknown || (wait.kind == Kind::kQueue && wait.doing == Kind::kWait);
}

// Time that no crowd of requests brings about, so it is no effect of a queue.
bool IsStall(const Owner& owner) {
  const Kind kind = IsSync(owner.kind) ? owner.doing : owner.kind;
  return kind == Kind::kDisk || kind == Kind::kSleep || kind == Kind::kThrottled ||
         kind == Kind::kIpc;
}

// Whether `other` is what the occupants were doing, as far as the wait itself says.
bool MayCause(const Owner& wait, const Owner& other) {
  if (other.kind == Kind::kUnknown) return false;
  if (IsDownstream(wait, other)) return IsRemote(wait.doing) || IsVague(wait);
  // What a lock's holder waits for is never that lock.
  if (wait.kind == Kind::kLock && wait.lock != 0 && other.lock == wait.lock) return false;
  return IsLocal(wait, other) && (wait.host.empty() || other.host == wait.host) &&
         (other.kind == wait.doing || (wait.doing == Kind::kWait && IsStall(other)) ||
          (wait.kind == Kind::kQueue && wait.doing == Kind::kUnknown));
}

uint64_t Requests(const Profile& profile) { return profile.series.Total().Count(); }

class Chains {
 public:
  explicit Chains(const Comparison& comparison) : comparison_(comparison) {
    // Slow requests that the baseline had too are not the incident's.
    const double scale = 1.0 * Requests(comparison.range) / Requests(comparison.baseline);
    std::map<std::string_view, double> slow_hops;
    for (const auto& [profile, weight] :
         {std::pair(&comparison.range, 1.0), std::pair(&comparison.baseline, -scale)}) {
      for (auto at = profile->bands.lower_bound(BandOf(comparison.slow));
           at != profile->bands.end(); ++at) {
        AddBand(at->second, weight, excess_);
        for (const auto& [route, hops] : at->second.hops) slow_hops[route] += weight * hops;
      }
    }
    ExpectOrdinaryWork(slow_hops);
    for (const auto& [owner, amount] : ordinary_) excess_[owner].ns -= amount.ns;
    KeepGains(excess_);
    for (const auto& [index, band] : comparison.range.bands) {
      for (const auto& row : band.rows) workers_.emplace(row.owner.host, row.owner.tid);
    }
    FindPauses();
  }

  void Follow(Amounts& rise) const {
    UniteLocks(rise);
    const double negligible = kNegligible * Total(rise);
    std::set<Owner> owners;
    for (const auto& [owner, amount] : rise) owners.insert(owner);
    for (const auto& [owner, amount] : excess_) owners.insert(owner);
    for (const auto& [owner, amount] : pauses_) owners.insert(owner);
    std::vector<Owner> ordered(owners.begin(), owners.end());
    std::ranges::stable_sort(ordered, {}, Order);
    for (const Owner& wait : ordered) {
      const auto at = rise.find(wait);
      if (at == rise.end() || at->second.ns <= negligible) continue;
      if (CanPassOn(wait)) PassOn(wait, rise);
      if (wait.kind == Kind::kWait && wait.doing == Kind::kDisk) PassToWaker(wait, rise);
    }
    UniteLocks(rise);  // A queue may have gone to a wait that no request met.
    UniteConvoys(rise);
  }

 private:
  void ExpectOrdinaryWork(const std::map<std::string_view, double>& slow_hops) {
    std::map<std::string_view, double> hops;
    Amounts usual;
    for (const auto& [index, band] : comparison_.baseline.bands) {
      for (const auto& [route, count] : band.hops) hops[route] += count;
      AddBand(band, 1, usual);
    }
    for (const auto& [owner, amount] : usual) {
      const auto slow = slow_hops.find(owner.route);
      if (slow == slow_hops.end() || slow->second <= 0 || hops[owner.route] == 0) continue;
      ordinary_[owner].ns = amount.ns * slow->second / hops[owner.route];
    }
  }

  bool CanPassOn(const Owner& wait) const {
    if (wait.route.empty() || (wait.kind != Kind::kQueue && !IsSync(wait.kind))) return false;
    if (wait.kind != Kind::kLock && (IsVague(wait) || IsRemote(wait.doing))) return true;
    // What a background thread does is in no request, so nothing in the excess can stand for it.
    if (wait.holder_tid != 0 && !workers_.contains({wait.host, wait.holder_tid})) return false;
    // What a thread chooses to do while others wait for it is told best by that wait, which names
    // it. A slow peer or machine is not its choice.
    return wait.kind == Kind::kQueue || IsRemote(wait.doing) || IsSync(wait.doing) ||
           wait.doing == Kind::kRunqueue || wait.doing == Kind::kThrottled ||
           (wait.doing == Kind::kDisk && WasUsual(wait));
  }

  // What the slow requests lost in waits like this one.
  double Waited(const Owner& wait) const {
    double waited = 0;
    for (const auto& [owner, amount] : excess_) {
      const bool alike = std::tie(owner.route, owner.host, owner.kind, owner.doing) ==
                         std::tie(wait.route, wait.host, wait.kind, wait.doing);
      waited += alike ? amount.ns : 0;
    }
    return waited;
  }

  // Only threads wait for a lock, so its wait is at most so many times what its holders lost.
  bool Accounts(const Owner& wait, double excess) const {
    return wait.kind == Kind::kQueue || (wait.kind == Kind::kWait && IsRemote(wait.doing)) ||
           Waited(wait) <= kMostWaiters * excess;
  }

  bool WasUsual(const Owner& wait) const {
    return std::ranges::any_of(ordinary_, [&](const auto& entry) {
      const Owner& usual = entry.first;
      return usual.route == wait.route && usual.kind == wait.kind && usual.doing == wait.doing;
    });
  }

  // The part of a wait that the occupants' slowness explains, and more load does not.
  double Explained(const Owner& wait, double excess) const {
    const bool local = !IsRemote(wait.doing) && !IsVague(wait);
    double work = 0;
    for (const auto& [owner, amount] : ordinary_) {
      if (IsLocal(wait, owner) || (!local && IsDownstream(wait, owner))) work += amount.ns;
    }
    const double ratio = excess / std::max(work, 1.0);
    const double part =
        std::clamp((ratio - kNoiseExcess) / (kPlainExcess - kNoiseExcess), 0.0, 1.0);
    if (part == 0 || comparison_.load_ratio < kNoticeableLoad) return part;
    return part * std::log1p(ratio) / (std::log1p(ratio) + std::log(comparison_.load_ratio));
  }

  // A queue multiplies whatever it is handed. The release of a backlog slows everything a little,
  // so only the tiers and kinds that lead the excess take part.
  Items Occupants(const Owner& wait) const {
    Items occupants;
    std::map<Group, double> groups;
    for (const auto& entry : excess_) {
      if (!MayCause(wait, entry.first)) continue;
      occupants.push_back(&entry);
      groups[GroupOf(entry.first)] += entry.second.ns;
    }
    const auto excess = [&](const auto* entry) { return groups[GroupOf(entry->first)]; };
    // Workers that waited for a thread were not seen to wait for a call, so that needs more proof.
    const double proof = wait.doing == Kind::kWait ? kLeading * Waited(wait) : 0;
    std::erase_if(occupants, [&](const auto* entry) {
      return IsDownstream(wait, entry->first) && excess(entry) < proof;
    });
    if (occupants.empty()) return occupants;
    const double largest = excess(std::ranges::max(occupants, {}, excess));
    std::erase_if(occupants, [&](const auto* entry) { return excess(entry) < kLeading * largest; });
    return occupants;
  }

  // A pause of a whole process shows directly only in the few requests that were in hand. Their sum
  // is small beside the queue, but each waited about as long as those in it.
  bool IsPause(const Owner& owner, const Amount& amount) const {
    return IsSync(owner.kind) && !owner.holder.empty() &&
           !workers_.contains({owner.host, owner.holder_tid}) &&
           std::ranges::any_of(amount.examples, [&](const Example& example) {
             return example.ns >= comparison_.slow / 2;
           });
  }

  // The few threads that happened to be seen waiting are not named.
  void FindPauses() {
    for (const auto& [owner, amount] : excess_) {
      if (!IsPause(owner, amount)) continue;
      Owner pause = owner;
      pause.thread = {};
      pause.tid = 0;
      Amount& sum = pauses_[pause];
      sum.ns += amount.ns;
      sum.examples.insert(sum.examples.end(), amount.examples.begin(), amount.examples.end());
    }
  }

  Items PausesBehind(const Owner& wait) const {
    Items pauses;
    if (wait.kind != Kind::kQueue || wait.doing != Kind::kWait) return pauses;
    for (const auto& entry : pauses_) {
      if (IsLocal(wait, entry.first) && entry.first.host == wait.host) pauses.push_back(&entry);
    }
    return pauses;
  }

  void PassOn(const Owner& wait, Amounts& rise) const {
    Items occupants = Occupants(wait);
    const Items pauses = PausesBehind(wait);
    if (!pauses.empty() && Sum(pauses) >= kLeading * Sum(occupants)) {
      std::erase_if(occupants, [&](const auto* entry) {
        return IsLocal(wait, entry->first) && IsPause(entry->first, entry->second);
      });
      occupants.insert(occupants.end(), pauses.begin(), pauses.end());
      Hand(wait, 1, occupants, rise);
    } else if (Accounts(wait, Sum(occupants))) {
      Hand(wait, Explained(wait, Sum(occupants)), occupants, rise);
    }
  }

  static void Hand(const Owner& wait, double part, const Items& occupants, Amounts& rise) {
    if (part == 0) return;
    const double excess = Sum(occupants);
    const Amount moved = Take(wait, part, rise);
    for (const auto* occupant : occupants) {
      Amount& cause = rise[occupant->first];
      if (cause.examples.empty()) cause.examples = occupant->second.examples;
      Give(moved, occupant->second.ns / excess, cause);
    }
  }

  // The slicer calls a semaphore a `wait` until it has seen it used as a lock.
  static void UniteLocks(Amounts& rise) {
    std::set<std::tuple<std::string_view, uint32_t, uint64_t>> locks;
    for (const auto& [owner, amount] : rise) {
      if (owner.kind == Kind::kLock && owner.lock != 0)
        locks.emplace(owner.host, owner.pid, owner.lock);
    }
    for (const auto& [wait, amount] : rise) {
      if (wait.kind == Kind::kWait && locks.contains({wait.host, wait.pid, wait.lock}))
        Rename(wait, Kind::kLock, rise);
    }
  }

  // And it calls a pool with no address a `lock` until it has seen several threads inside. Of the
  // two kinds of wait for one holder, the larger takes the other.
  static void UniteConvoys(Amounts& rise) {
    const auto is_convoy = [](const Owner& owner) {
      return (owner.kind == Kind::kLock || owner.kind == Kind::kWait) && owner.lock == 0 &&
             owner.holder_tid != 0;
    };
    std::map<std::pair<std::string_view, uint32_t>, double> lead_of_lock;
    for (const auto& [owner, amount] : rise) {
      if (!is_convoy(owner)) continue;
      lead_of_lock[{owner.host, owner.holder_tid}] +=
          owner.kind == Kind::kLock ? amount.ns : -amount.ns;
    }
    for (const auto& [owner, amount] : rise) {
      if (!is_convoy(owner)) continue;
      Rename(owner, lead_of_lock[{owner.host, owner.holder_tid}] > 0 ? Kind::kLock : Kind::kWait,
             rise);
    }
  }

  static void Rename(const Owner& owner, Kind kind, Amounts& rise) {
    if (owner.kind == kind) return;
    Owner renamed = owner;
    renamed.kind = kind;
    if (rise[renamed].examples.empty()) rise[renamed].examples = rise[owner].examples;
    Give(std::exchange(rise[owner], {}), 1, rise[renamed]);
  }

  // A wait for a thread that was on disk, such as a group commit, is that disk's time.
  static void PassToWaker(const Owner& wait, Amounts& rise) {
    Amount& cause = rise[{.route = wait.route,
                          .host = wait.host,
                          .thread = wait.holder,
                          .tid = wait.holder_tid,
                          .pid = wait.holder_pid,
                          .syscall = wait.syscall,
                          .kind = wait.doing}];
    if (cause.examples.empty()) cause.examples = rise[wait].examples;
    Give(Take(wait, 1, rise), 1, cause);
  }

  static Amount Take(const Owner& wait, double part, Amounts& rise) {
    Amount& from = rise[wait];
    Amount taken{.ns = from.ns * part};
    double own = taken.ns;
    for (auto& [owner, ns] : from.via) {
      own -= taken.via[owner] = ns * part;
      ns *= 1 - part;
    }
    from.ns *= 1 - part;
    Owner shown = wait;  // Thread ids would multiply the entries and never be shown.
    shown.tid = 0;
    taken.via[shown] += own;
    return taken;
  }

  static void Give(const Amount& moved, double part, Amount& to) {
    to.ns += moved.ns * part;
    for (const auto& [owner, ns] : moved.via) to.via[owner] += ns * part;
  }

  const Comparison& comparison_;
  Amounts excess_;    // Of the slow requests, over `ordinary_`.
  Amounts pauses_;    // A part of `excess_`.
  Amounts ordinary_;  // What the slow requests' hops would have taken in the baseline.
  std::set<std::pair<std::string_view, uint32_t>> workers_;  // Host and tid.
};

}  // namespace

void FollowChains(const Comparison& comparison, Amounts& rise) { Chains(comparison).Follow(rise); }

}  // namespace stitch
