// An edge says what the occupants of a pool did while a request waited. That is not yet the cause:
// in a pool that is too small they do their ordinary work. So only what they did beyond that takes
// the wait's time, along with the backlog that it left in the same pool.
#include "analysis/explain/edges.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <tuple>

namespace stitch {
namespace {

// Less than this part of some work, or of a pool's time, is not told from the ordinary.
constexpr double kLeastExcess = 0.25;
constexpr double kNoticeableLoad = 1.25;
// A lock gives way to what its holder met only if requests met that too: this much more of it than
// usual, and enough to account for the wait of so many threads.
constexpr double kPlainlySlower = 3;
constexpr double kMostWaiters = 32;

Owner OwnerAt(const Place& place) {
  return {.route = place.tier, .host = place.host, .kind = place.kind};
}

Owner WithoutEdges(Owner owner) {
  owner.felt = owner.behind = {};
  return owner;
}

// The wait says no more than that its occupants waited too.
bool IsUnfollowed(const Owner& wait) {
  return wait.kind == Kind::kQueue && (IsRemote(wait.doing) || wait.doing == Kind::kWait ||
                                       wait.doing == Kind::kQueue || wait.doing == Kind::kUnknown);
}

// The holder at its work, as the wait itself tells it.
Owner OccupantOf(const Owner& wait) {
  return {.route = wait.route,
          .host = wait.host,
          .thread = wait.holder,
          .tid = wait.holder_tid,
          .pid = wait.holder_pid,
          .syscall = wait.doing == Kind::kCpu ? Segment::kNoSyscall : wait.syscall,
          .kind = wait.doing,
          .reason = wait.reason,
          .unit = wait.holder_unit,
          .inner_pid = wait.holder_inner_pid,
          .endpoint = wait.endpoint};
}

// A wait for a thread that was on disk is that disk's time.
Owner PastAGroupCommit(const Owner& wait) {
  if (wait.kind != Kind::kWait || wait.doing != Kind::kDisk) return wait;
  Owner disk = OccupantOf(wait);
  disk.felt = wait.felt.known() ? wait.felt : PlaceOf(wait);
  disk.behind = wait.behind;
  return disk;
}

bool PassesThrough(std::string_view route, std::string_view tier) {
  for (; !route.empty(); route.remove_suffix(LastTier(route).size() + route.ends_with(kRouteEnd))) {
    if (LastTier(route) == tier) return true;
  }
  return false;
}

// The requests' own time in some bands, and their hops.
struct Work {
  Work(const Profile& profile, int first_band) {
    for (auto at = profile.bands.lower_bound(first_band); at != profile.bands.end(); ++at) {
      for (const auto& [route, count] : at->second.hops) hops[LastTier(route)] += count;
      for (const auto& row : at->second.rows) {
        if (row.owner.felt.known()) continue;
        by_group[{LastTier(row.owner.route), row.owner.kind}] += row.ns;
        if (row.owner.kind != Kind::kQueue) by_route[row.owner.route] += row.ns;
        if (!row.owner.host.empty()) by_place[PlaceOf(row.owner)].push_back(&row);
      }
    }
  }

  template <typename Map>
  static typename Map::mapped_type At(const Map& map, const typename Map::key_type& key) {
    const auto at = map.find(key);
    return at == map.end() ? typename Map::mapped_type() : at->second;
  }
  double Of(const Place& place) const { return At(by_group, {place.tier, place.kind}); }
  double PerHop(const Place& place) const {
    return Of(place) / std::max(At(hops, place.tier), 1.0);
  }
  double Under(std::string_view tier) const {
    double sum = 0;
    for (const auto& [route, ns] : by_route) sum += PassesThrough(route, tier) ? ns : 0;
    return sum;
  }

  std::map<std::string_view, double> hops;  // By tier.
  std::map<Group, double> by_group;
  std::map<std::string_view, double> by_route;  // But for queues.
  std::map<Place, std::vector<const BasicRow<std::string_view>*>> by_place;
};

class Edges {
 public:
  explicit Edges(const Comparison& comparison)
      : comparison_(comparison),
        slow_(comparison.range.profile, BandOf(comparison.slow)),
        usual_(comparison.baseline.profile, 0) {}

  Amounts Follow(const Amounts& rise) {
    Pools pools;
    for (const auto& [found, amount] : rise) {
      const Owner owner = PastAGroupCommit(found);
      if (const std::optional<Stay> stay = StayOf(owner, amount)) {
        pools[PlaceOf(stay->wait)].push_back(*stay);
      } else {
        Keep(owner, amount, 1);
      }
    }
    PlaceTheNameless(pools);
    for (const auto& [pool, stays] : pools) Share(pool, stays);
    PassLocks();
    UniteLocks();
    return std::move(moved_);
  }

 private:
  // Some of the time that requests waited for a pool.
  struct Stay {
    Owner wait;
    std::optional<Owner> work;  // What its occupants did, if that is known.
    Owner felt;
    Amount amount;
  };
  using Pools = std::map<Place, std::vector<Stay>>;

  static double TimeOf(const std::vector<Stay>& stays) {
    double time = 0;
    for (const Stay& stay : stays) time += stay.amount.ns;
    return time;
  }

  // Light time has lost its pool's host in the summary. It is the rest of the heavy pools' time.
  static void PlaceTheNameless(Pools& pools) {
    for (auto nameless = pools.begin(); nameless != pools.end(); ++nameless) {
      if (!nameless->first.host.empty()) continue;
      std::map<Place, double> named;
      double total = 0;
      for (const auto& [pool, stays] : pools) {
        if (pool.host.empty() || Place{pool.tier, "", pool.kind} != nameless->first) continue;
        total += named[pool] = TimeOf(stays);
      }
      if (total <= TimeOf(nameless->second)) continue;
      for (const Stay& stay : std::exchange(nameless->second, {})) {
        for (const auto& [pool, time] : named)
          pools[pool].emplace_back(stay).amount.Scale(time / total);
      }
    }
  }

  static Owner FeltOf(const Owner& owner) {
    if (owner.felt.known()) return OwnerAt(owner.felt);
    Owner shown = owner;  // These would multiply the entries and never be shown.
    shown.tid = 0;
    shown.endpoint = {};
    return shown;
  }

  static std::optional<Stay> StayOf(const Owner& owner, const Amount& amount) {
    if (owner.kind == Kind::kQueue) {
      return Stay{owner, IsUnfollowed(owner) ? std::nullopt : std::optional(OccupantOf(owner)),
                  FeltOf(owner), amount};
    }
    // A CPU is a pool too, but only the process's own threads are known as requests' work.
    const bool own = owner.holder_pid != 0 && owner.pid != 0
                         ? owner.holder_pid == owner.pid
                         : !owner.holder.empty() && owner.holder == owner.thread;
    if (owner.kind == Kind::kRunqueue && owner.doing == Kind::kCpu && own) {
      return Stay{owner, OccupantOf(owner), FeltOf(owner), amount};
    }
    const Place& pool = owner.behind;
    if (!pool.known() || (pool.kind != Kind::kQueue && pool.kind != Kind::kWait))
      return std::nullopt;
    Owner wait = OwnerAt(pool);
    const bool local = LastTier(owner.route) == pool.tier && !IsRemote(owner.kind);
    wait.doing = local ? owner.kind : Kind::kNetwork;
    wait.felt = owner.felt;
    wait.endpoint = owner.endpoint;
    return Stay{wait, WithoutEdges(owner), FeltOf(owner), amount};
  }

  // The part of the occupants' time at `place`, which is `share` of the pool's, that is not
  // ordinary: requests themselves take longer there, or it is far more of the pool's time than it
  // was.
  double Excess(const Place& place, double share, double usual_work) const {
    const double now = slow_.PerHop(place);
    const double excess = std::max(now > 0 ? 1 - usual_.PerHop(place) / now : 0,
                                   1 - 2 * usual_.Of(place) / std::max(usual_work, 1.0) / share);
    return excess < kLeastExcess ? 0 : excess;
  }

  // Contention itself makes code somewhat slower.
  double ExcessOfComputing(const Place& place) const {
    const double now = slow_.PerHop(place);
    return now > kPlainlySlower * usual_.PerHop(place) ? 1 - usual_.PerHop(place) / now : 0;
  }

  double LoadRatio(std::string_view tier) const {
    const auto rate = [&](const Period& period) {
      double hops = 0;
      for (const auto& [name, endpoint] : period.profile.endpoints) {
        for (const auto& [route, calls] : endpoint.calls)
          hops += LastTier(route) == tier ? calls : 0;
      }
      return period.PerSecond(hops);
    };
    const double before = rate(comparison_.baseline);
    const double ratio = before > 0 ? rate(comparison_.range) / before : 1;
    return ratio < kNoticeableLoad ? 1 : ratio;
  }

  void Share(const Place& pool, const std::vector<Stay>& stays) {
    const auto group = [](const Stay& stay) {
      return Place{LastTier(stay.work->route), "", stay.work->kind};
    };
    const double total = TimeOf(stays);
    double unfollowed = 0;
    std::map<Place, double> excess;  // First each one's time, and then the part of it that is.
    for (const Stay& stay : stays) {
      (stay.work ? excess[group(stay)] : unfollowed) += stay.amount.ns;
    }
    const double usual_work = usual_.Under(pool.tier);
    double extra = 0;
    for (auto& [place, part] : excess) {
      const double time = part;
      part = pool.kind == Kind::kRunqueue ? ExcessOfComputing(place)
                                          : Excess(place, time / total, usual_work);
      extra += time * part;
    }
    // The rest is a backlog, which slower work and more load both make. What was not followed may
    // be anything, so no more of it is taken for backlog than was seen to be excess.
    double handed = 0;
    if (extra > 0 && extra >= kLeastExcess * total) {
      const double slower = -std::log(std::max(1 - extra / total, 0.01));
      handed = slower / (slower + std::log(LoadRatio(pool.tier)));
    }
    const double handed_unfollowed = unfollowed > extra ? handed * extra / unfollowed : handed;
    Amounts backlog;
    for (const Stay& stay : stays) {
      const double own = stay.work ? excess[group(stay)] : 0;
      const double part = (1 - own) * (stay.work ? handed : handed_unfollowed);
      if (own > 0) Give(*stay.work, stay.felt, stay.amount, own);
      if (part > 0) backlog[stay.felt].Add({stay.amount.ns, stay.amount.inferred}, part);
      Keep(stay.wait, stay.amount, 1 - own - part);
    }
    for (const Stay& stay : stays) {
      const double weight =
          stay.work && handed > 0 ? excess[group(stay)] * stay.amount.ns / extra : 0;
      if (weight <= 0) continue;
      for (const auto& [felt, amount] : backlog) Give(*stay.work, felt, amount, weight);
    }
  }

  void Keep(const Owner& owner, const Amount& amount, double part) {
    const bool own = !owner.felt.known() ||
                     (owner.felt.tier == LastTier(owner.route) && owner.felt.kind == owner.kind);
    if (part <= 0) return;
    own ? moved_[WithoutEdges(owner)].Add(amount, part)
        : Add(WithoutEdges(owner), OwnerAt(owner.felt), amount, part);
  }

  void Add(const Owner& cause, const Owner& felt, const Amount& amount, double part) {
    Amount& to = moved_[cause];
    to.Add(amount, part);
    double direct = amount.ns;
    for (const auto& [wait, ns] : amount.via) direct -= ns;
    to.via[felt] += direct * part;
  }

  // An edge to a lock or a CPU's queue may not say who had it. Requests that were there do.
  void Give(const Owner& cause, const Owner& felt, const Amount& amount, double part) {
    if (part <= 0) return;
    const bool bare = (cause.kind == Kind::kLock || cause.kind == Kind::kRunqueue)
                          ? !HasHolder(cause) && cause.lock == 0
                          : cause.thread.empty() && cause.label.empty();
    std::vector<std::pair<Owner, double>> there;
    if (bare) there = OwnersAt(PlaceOf(cause));
    double total = 0;
    for (const auto& [owner, ns] : there) total += ns;
    if (total <= 0) return Add(cause, felt, amount, part);
    for (auto& [owner, ns] : there) {
      owner.endpoint = cause.endpoint;
      Add(owner, felt, amount, part * ns / total);
    }
  }

  // The heaviest few.
  std::vector<std::pair<Owner, double>> OwnersAt(const Place& place) {
    constexpr size_t kMost = 8;
    const auto [known, added] = owners_at_.try_emplace(place);
    auto& owners = known->second;
    if (!added) return owners;
    std::map<Owner, double> sums;
    const auto add = [&](Owner owner, double ns) {
      if (IsSync(owner.kind) || owner.kind == Kind::kRunqueue) owner.tid = 0;
      owner.endpoint = {};
      sums[owner] += ns;
    };
    for (const auto* row : Work::At(slow_.by_place, place)) add(row->owner, row->ns);
    for (const OpenWait& wait : comparison_.range.profile.open) {
      if (PlaceOf(wait.owner) == place) add(wait.owner, wait.ns);
    }
    owners.assign(sums.begin(), sums.end());
    std::ranges::stable_sort(owners, std::greater(), &std::pair<Owner, double>::second);
    owners.resize(std::min(owners.size(), kMost));
    return owners;
  }

  // What a thread chooses to do while it holds a lock is told best by the lock, which names it. A
  // slow peer or machine is not its choice.
  std::optional<Place> MetByHolder(const Owner& lock) const {
    if (lock.kind != Kind::kLock) return std::nullopt;
    if (lock.ahead.known()) return lock.ahead;
    const Place place{LastTier(lock.route), lock.host, lock.doing};
    if (place.kind != Kind::kRunqueue && place.kind != Kind::kThrottled &&
        place.kind != Kind::kDisk) {
      return std::nullopt;
    }
    const auto rows = Work::At(slow_.by_place, place);
    const bool serves = std::ranges::any_of(rows, [&](const auto* row) {
      return lock.holder_tid != 0 ? row->owner.tid == lock.holder_tid
                                  : lock.holder == lock.thread && row->owner.thread == lock.holder;
    });
    return serves && (place.kind != Kind::kDisk || usual_.Of(place) > 0 ||
                      lock.reason != Reason::kNone)
               ? std::optional(place)
               : std::nullopt;
  }

  void PassLocks() {
    std::vector<std::pair<Owner, Place>> passed;
    for (const auto& [lock, amount] : moved_) {
      const std::optional<Place> met = MetByHolder(lock);
      if (met && met->kind != Kind::kUnknown && usual_.hops.contains(met->tier) &&
          slow_.PerHop(*met) > kPlainlySlower * usual_.PerHop(*met) &&
          kMostWaiters * slow_.Of(*met) >= slow_.Of(PlaceOf(lock))) {
        passed.emplace_back(lock, *met);
      }
    }
    for (const auto& [lock, met] : passed) {
      Owner cause = OwnerAt(met);
      cause.endpoint = lock.endpoint;
      Give(cause, FeltOf(lock), moved_.extract(lock).mapped(), 1);
    }
  }

  // The slicer calls a semaphore a `wait` until it has seen it used as a lock. And it calls a pool
  // with no address a `lock` until it has seen several threads inside: the larger kind is right.
  void UniteLocks() {
    const auto identity = [](const Owner& owner) {
      return std::tuple(owner.host, owner.lock, owner.lock != 0 ? owner.pid : owner.holder_tid);
    };
    const auto is_known = [](const Owner& owner) {
      return IsSync(owner.kind) && (owner.lock != 0 || owner.holder_tid != 0);
    };
    std::map<std::tuple<std::string_view, uint64_t, uint32_t>, double> lead_of_lock;
    for (const auto& [owner, amount] : moved_) {
      if (!is_known(owner)) continue;
      lead_of_lock[identity(owner)] += owner.kind == Kind::kLock ? amount.ns
                                       : owner.lock == 0         ? -amount.ns
                                                                 : 0;
    }
    for (const auto& [owner, amount] : std::exchange(moved_, {})) {
      Owner united = owner;
      if (is_known(owner))
        united.kind = lead_of_lock[identity(owner)] > 0 ? Kind::kLock : Kind::kWait;
      moved_[united].Add(amount, 1);
    }
  }

  const Comparison& comparison_;
  Work slow_;
  Work usual_;
  std::map<Place, std::vector<std::pair<Owner, double>>> owners_at_;
  Amounts moved_;
};

}  // namespace

Amounts FollowEdges(const Comparison& comparison, const Amounts& rise) {
  return Edges(comparison).Follow(rise);
}

}  // namespace stitch
