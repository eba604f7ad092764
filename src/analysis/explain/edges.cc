// An edge says what the occupants of a pool did while a request waited. That is not yet the cause:
// in a pool that is too small they do their ordinary work. So only what they did beyond that takes
// the wait's time, along with a backlog in the same pool that it was enough to leave.
#include "analysis/explain/edges.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "analysis/explain/branches.h"
#include "analysis/explain/computing.h"
#include "analysis/explain/herds.h"
#include "analysis/explain/pools.h"
#include "trace/event/syscall.h"

namespace stitch {
namespace {

// Less than this part of some work, or of a pool's time, is not told from the ordinary.
constexpr double kLeastExcess = 0.25;
// From this much more load on, a pool may not keep up even with its ordinary work.
constexpr double kMoreLoad = 1.5;
constexpr double kLeastOfAPool = 0.1;  // Less new work than so many of its places cannot fill it.
constexpr double kSomewhatSlower = 1.5;
constexpr double kMoreOfTheQuota = 2;
// A lock gives way to what its holder met only if requests met that too: this much more of it than
// usual, and enough to account for the wait of so many threads.
constexpr double kPlainlySlower = 3;
constexpr double kMostWaiters = 32;
// So small a part of the waits for a thread that computes is enough to show that it has a lock.
constexpr double kLeastSampled = 0.05;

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
          .reason = wait.reason == Reason::kFullPool ? Reason::kNone : wait.reason,
          .unit = wait.holder_unit,
          .inner_pid = wait.holder_inner_pid,
          .endpoint = wait.endpoint};
}

// A wait for a thread that was on disk, as in a group commit, is that disk's time. One for a thread
// that was ready to run is a wait for a CPU.
Owner PastAThread(const Owner& wait) {
  const bool ready = wait.doing == Kind::kRunqueue || wait.doing == Kind::kThrottled;
  if (wait.kind != Kind::kWait || (wait.doing != Kind::kDisk && !ready)) return wait;
  Owner met = OccupantOf(wait);
  met.felt = wait.felt.known() ? wait.felt : PlaceOf(wait);
  met.behind = wait.behind;
  return met;
}

struct Everyone {
  explicit Everyone(const Period& period) : profile(period.profile), work(profile, 0) {}

  // By endpoint: the time at `place` in its whole tier, with the waits that led there.
  std::map<std::string_view, double> TimeAt(const Place& place) const {
    std::map<std::string_view, double> time;
    for (const auto& [index, band] : profile.bands) {
      for (const auto& row : band.rows) {
        if (row.owner.kind == place.kind && LastTier(row.owner.route) == place.tier)
          time[row.owner.endpoint] += row.ns;
      }
    }
    return time;
  }

  const Profile& profile;
  Work work;
};

class Edges {
 public:
  explicit Edges(const Comparison& comparison)
      : comparison_(comparison),
        slow_(comparison.slow),
        usual_(comparison.baseline.profile, 0),
        as_slow_(Work::OfSlowest(
            comparison.baseline.profile,
            slow_.requests() / std::max(1.0 * comparison.range.profile.latencies.Count(), 1.0))),
        now_(comparison.all_range),
        before_(comparison.all_baseline) {}

  Amounts Follow(const Amounts& rise) {
    Pools pools;
    for (const auto& [found, amount] : rise) {
      const Owner owner = PastAThread(found);
      if (const std::optional<Stay> stay = StayOf(owner, amount)) {
        AddStay(*stay, pools[PlaceOf(stay->wait)]);
      } else {
        Keep(owner, amount, 1);
      }
    }
    PlaceTheNameless(pools);
    for (const auto& [pool, stays] : pools) Share(pool, stays);
    PassLocks();
    PassCpus();
    PassUnreadReplies();
    UniteLocks();
    PassHerds(comparison_, now_.work, before_.work, moved_);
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

  // No trail leads on from a call that got no answer, or went to an untraced peer. Its wait is
  // taken to be like those of the requests that made such calls themselves.
  void AddStay(const Stay& stay, std::vector<Stay>& stays) {
    const Owner& wait = stay.wait;
    if (stay.work && wait.kind == Kind::kQueue && wait.doing == Kind::kSleep) {
      const std::map<Owner, double>& slower = InPlaceOfRest(LastTier(wait.route));
      if (!slower.empty()) return AddLike(stay, slower, stays);
      if (Lingers(wait)) return stays.push_back({wait, std::nullopt, stay.felt, stay.amount});
    }
    const auto [known, added] = beyond_.try_emplace({LastTier(wait.route), wait.awaited});
    if (added && !wait.awaited.empty()) known->second = Beyond(LastTier(wait.route), wait.awaited);
    if (stay.work || known->second.empty()) return stays.push_back(stay);
    AddLike(stay, known->second, stays);
  }

  // Polls that time out for no request are a worker's wait for more on a connection that it keeps.
  bool Lingers(const Owner& wait) const {
    const std::string_view tier = LastTier(wait.route);
    return (wait.syscall == sys::poll || wait.syscall == sys::ppoll) &&
           now_.work.Of({tier, "", Kind::kSleep}) < kLeastOfAPool * now_.work.Under(tier) &&
           FullPoolOf(tier, comparison_.all_range, comparison_.all_baseline);
  }

  static void AddLike(const Stay& stay, const std::map<Owner, double>& parts,
                      std::vector<Stay>& stays) {
    for (const auto& [owner, part] : parts) {
      Stay& like = stays.emplace_back(stay);
      like.work = owner;
      like.work->endpoint = stay.wait.endpoint;
      like.amount.Scale(part);
      if (owner.kind != Kind::kExternal) like.amount.inferred = like.amount.ns;
    }
  }

  // Workers may sleep between requests, as on a connection that they keep open. That shows only
  // while others queue, so nothing says that it is new. If requests hold the workers plainly
  // longer, and not by sleeping, it gives way to what they are slower at, in parts of the whole.
  const std::map<Owner, double>& InPlaceOfRest(std::string_view tier) {
    const auto [known, added] = in_place_of_rest_.try_emplace(tier);
    std::map<Owner, double>& parts = known->second;
    if (!added) return parts;
    const auto pool = FullPoolOf(tier, comparison_.all_range, comparison_.all_baseline);
    if (!pool || !pool->peer.empty() || !pool->occupant) return parts;
    const Pool::Occupant& occupant = *pool->occupant;
    if (!occupant.timed || occupant.baseline.held == 0 ||
        occupant.range.held < kPlainlySlower * occupant.baseline.held)
      return parts;
    double total = 0;
    double asleep = 0;
    for (const auto& [index, band] : now_.profile.bands) {
      for (const auto& [owner, ns, example, inferred] : band.rows) {
        if (owner.felt.known() || owner.kind == Kind::kQueue || !PassesThrough(owner.route, tier))
          continue;
        const double gain = ns * Slower(PlaceOf(owner), now_.work, before_.work);
        if (gain <= 0) continue;
        parts[owner] += gain;
        total += gain;
        asleep += owner.kind == Kind::kSleep ? gain : 0;
      }
    }
    for (auto& [owner, part] : parts) part /= total;
    const double places =
        occupant.range.per_second * (occupant.range.held - occupant.baseline.held) / kSecond;
    if (asleep >= kLeastExcess * total || places < kLeastOfAPool * pool->places) parts.clear();
    return parts;
  }

  // Where the time of a tier's calls to a peer went, in parts of the whole.
  std::map<Owner, double> Beyond(std::string_view tier, std::string_view peer) const {
    const Server server = ServerAt(now_.profile, before_.profile, tier, peer).value_or(Server());
    const std::string edge = CalleeRoute({CalleeRoute({"", tier}), server.tier});
    const auto is_beyond = [&](const Owner& owner) {
      if (LastTier(owner.route) == tier &&
          (owner.kind == Kind::kExternal || owner.kind == Kind::kUnknown))
        return owner.label == peer || (!server.host.empty() && owner.label == server.host);
      const size_t at = owner.route.find(edge);
      if (at == std::string_view::npos || (at > 0 && owner.route[at - 1] != kRouteEnd))
        return false;
      return !owner.route.ends_with(edge) || server.host.empty() || owner.host == server.host;
    };
    std::map<Owner, double> parts;
    double total = 0;
    for (const auto& [index, band] : now_.profile.bands) {
      for (const auto& row : band.rows) {
        if (row.ns == 0 || row.owner.felt.known() || !is_beyond(row.owner)) continue;
        parts[row.owner] += row.ns;
        total += row.ns;
      }
    }
    for (auto& [owner, part] : parts) part /= total;
    return parts;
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

  std::optional<Stay> StayOf(const Owner& owner, const Amount& amount) const {
    if (owner.reason == Reason::kNewWorker) return std::nullopt;
    if (owner.kind == Kind::kQueue) {
      // As with a lock, the wait tells of such a holder best.
      if (owner.reason == Reason::kFullPool && now_.work.IsHeldByAJob(owner)) return std::nullopt;
      return Stay{owner, IsUnfollowed(owner) ? std::nullopt : std::optional(OccupantOf(owner)),
                  FeltOf(owner), amount};
    }
    if (owner.kind == Kind::kWait && !owner.awaited.empty() && !owner.behind.known())
      return Stay{owner, std::nullopt, FeltOf(owner), amount};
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
  double Excess(const Place& pool, const Place& place, double share) const {
    if (place.tier != pool.tier && IsAsFast(place.tier, now_.profile, before_.profile)) return 0;
    if (place.tier != pool.tier && IsAsEverForItsMainUser(place) &&
        SlowerForTheSlow(place) < kLeastExcess)
      return 0;
    // A pool may be for one endpoint's calls alone.
    const double usual = place.tier == pool.tier ? before_.work.PartUnder(pool.tier, place)
                                                 : before_.work.MostPartUnder(pool.tier, place);
    const double excess = std::max(
        {SlowerForTheSlow(place), Slower(place, now_.work, before_.work), 1 - 2 * usual / share});
    return excess < kLeastExcess ? 0 : excess;
  }

  // Whether the endpoint that usually spends most there spends much of its time so, and no more
  // now.
  bool IsAsEverForItsMainUser(const Place& place) const {
    const auto before = before_.TimeAt(place);
    const auto most =
        std::ranges::max_element(before, {}, [](const auto& each) { return each.second; });
    if (most == before.end()) return false;
    const Histogram& usual = before_.profile.Of(most->first).latencies;
    const double each = most->second / usual.Count();
    return each >= kLeastExcess * usual.Percentile(50) &&
           now_.TimeAt(place)[most->first] <
               kSomewhatSlower * each * now_.profile.Of(most->first).latencies.Count();
  }

  // The part of a hop's time at `place` that is new.
  static double Slower(const Place& place, const Work& now, const Work& before) {
    return now.PerHop(place) > 0 ? 1 - before.PerHop(place) / now.PerHop(place) : 0;
  }

  // Where work is uneven, the slow requests are those that drew the long work. So were they before.
  double SlowerForTheSlow(const Place& place) const {
    const double slower = Slower(place, slow_, usual_);
    if (Slower(place, now_.work, before_.work) >= kLeastExcess) return slower;
    return std::min(slower, Slower(place, slow_, as_slow_));
  }

  double LoadRatio(std::string_view tier) const {
    const double before = comparison_.baseline.PerSecond(before_.work.Hops(tier));
    return before > 0 ? comparison_.range.PerSecond(now_.work.Hops(tier)) / before : 1;
  }

  static Place GroupOfWork(const Stay& stay) {
    return {LastTier(stay.work->route), "", stay.work->kind};
  }

  // The most that any one request lost in the pool to its occupants' excess.
  double LongestHoldUp(const Place& pool, const std::map<Place, double>& excess) const {
    double longest = 0;
    const auto& bands = comparison_.range.profile.bands;
    for (auto at = bands.lower_bound(slow_.first_band()); at != bands.end(); ++at) {
      for (const auto& row : at->second.rows) {
        const std::optional<Stay> stay = StayOf(PastAThread(row.owner), {});
        if (!stay || !stay->work || PlaceOf(stay->wait) != pool) continue;
        const auto part = excess.find(GroupOfWork(*stay));
        if (part != excess.end()) longest = std::max(longest, part->second * row.example.ns);
      }
    }
    return longest;
  }

  // A pool that kept up gathers less work while it is held up than the time for which it is. So a
  // longer backlog needs work that is slower throughout, and more load may make one by itself.
  bool CouldLeave(const Place& pool, double backlog, double hold_up) const {
    const auto per_hop = [&](const Work& work) {
      return work.Under(pool.tier) / std::max(work.Hops(pool.tier), 1.0);
    };
    return LoadRatio(pool.tier) < kMoreLoad &&
           (backlog <= hold_up || per_hop(before_.work) <= (1 - kLeastExcess) * per_hop(now_.work));
  }

  // A chain of waits may pass through a pool at which requests themselves wait no longer than ever.
  // It is then not that one which is too small.
  bool IsOnlyOnTheWay(const Owner& wait) const {
    const Place pool = PlaceOf(wait);
    const double hops = before_.work.Hops(pool.tier);
    return wait.felt.known() && wait.felt.tier != pool.tier && hops > 0 &&
           std::max(now_.work.PerHop(pool), slow_.PerHop(pool)) - before_.work.PerHop(pool) <
               kLeastExcess * before_.work.Under(pool.tier) / hops;
  }

  static Owner OwnWaitOf(const Owner& wait) {
    Owner own = OwnerAt(wait.felt);
    own.doing = Kind::kNetwork;
    own.endpoint = wait.endpoint;
    return own;
  }

  void Share(const Place& pool, const std::vector<Stay>& stays) {
    const double total = TimeOf(stays);
    double unfollowed = 0;
    std::map<Place, double> excess;  // First each one's time, and then the part of it that is.
    for (const Stay& stay : stays) {
      (stay.work ? excess[GroupOfWork(stay)] : unfollowed) += stay.amount.ns;
    }
    double extra = 0;
    for (auto& [place, part] : excess) {
      const double time = part;
      part = Excess(pool, place, time / total);
      extra += time * part;
    }
    // What was not followed may be anything, so no more of it is backlog than was seen to be
    // excess.
    const double of_unfollowed = unfollowed > extra ? extra / unfollowed : 1;
    const bool left = extra > 0 && extra >= kLeastExcess * total &&
                      CouldLeave(pool, total - extra - (1 - of_unfollowed) * unfollowed,
                                 std::max(extra, LongestHoldUp(pool, excess)));
    Amounts backlog;
    for (const Stay& stay : stays) {
      const double own = stay.work ? excess[GroupOfWork(stay)] : 0;
      const double part = !left ? 0 : stay.work ? 1 - own : of_unfollowed;
      if (own > 0) Give(*stay.work, stay.felt, stay.amount, own);
      if (part > 0)
        backlog[stay.felt].Add({stay.amount.ns, stay.amount.inferred, stay.amount.doubtful}, part);
      Keep(IsOnlyOnTheWay(stay.wait) ? OwnWaitOf(stay.wait) : stay.wait, stay.amount,
           1 - own - part);
    }
    for (const Stay& stay : stays) {
      const double weight =
          stay.work && left ? excess[GroupOfWork(stay)] * stay.amount.ns / extra : 0;
      if (weight <= 0) continue;
      for (const auto& [felt, amount] : backlog) Give(*stay.work, felt, amount, weight);
    }
  }

  // The part of a tier's computing that is new, if it is so many times what it was.
  static double ComputesMore(const Place& cpu, const Work& now, const Work& before, double times) {
    return now.PerHop(cpu) > times * before.PerHop(cpu) ? Slower(cpu, now, before) : 0;
  }

  // On a machine that was always busy, a thread that computes longer is evicted more often.
  double AsUsualForItsComputing(const Place& wait) const {
    const Place cpu{wait.tier, "", Kind::kCpu};
    const double usual = usual_.Of(wait) / std::max(usual_.Of(cpu), 1.0) * slow_.Of(cpu);
    return std::min(usual / std::max(slow_.Of(wait), 1.0), 1.0);
  }

  // Who had a host's CPUs while its requests waited.
  struct Evictors {
    double own = 0;
    double named = 0;  // The own ones too.
    double known = 0;  // Also those with too little time each to keep their names.
    std::map<std::string_view, double> by_name;
    std::map<std::string_view, const Owner*> servers;  // Those of other tiers, at their own work.
  };

  bool PlainlyComputesMore(std::string_view tier) {
    const auto [known, added] = computes_more_.try_emplace(tier);
    if (added) known->second = stitch::PlainlyComputesMore(tier, now_.profile, before_.profile);
    return known->second;
  }

  // Another tier on the same machine, whose new computing has crowded it. Or null.
  const Owner* CrowdingTier(const Evictors& had) {
    for (const auto& [name, work] : had.servers) {
      if (had.by_name.at(name) >= kLeastExcess * had.named &&
          PlainlyComputesMore(LastTier(work->route)))
        return work;
    }
    return nullptr;
  }

  // The part of a wait for a CPU that comes of its own tier's computing more than it did.
  // Contention itself makes code somewhat slower, so that must be plain.
  double PartOfItsOwnCode(const Owner& wait, const Evictors& had) {
    const Place cpu{LastTier(wait.route), "", Kind::kCpu};
    // A quota is used up by all requests, and not by the slow ones alone.
    if (wait.kind == Kind::kThrottled && wait.reason == Reason::kNone)
      return ComputesMore(cpu, now_.work, before_.work, kMoreOfTheQuota);
    // A process may have been started for that very work, as for a part of a large query.
    if (wait.kind != Kind::kRunqueue ||
        (wait.reason != Reason::kNone && wait.reason != Reason::kJustStarted))
      return 0;
    const double throughout = ComputesMore(cpu, now_.work, before_.work, kPlainlySlower);
    double part = now_.work.IsHeldByItsOwn(wait) ? 1 : 0;
    if (wait.holder.empty() && had.own > 0) {
      // A crowd's ordinary work is the backlog of these CPUs, as in any pool. And the holder is
      // recorded only for the longer waits, so the rest are taken to be like those.
      const bool left = throughout > 0 && had.own >= kLeastExcess * had.named;
      part = left ? 1 : HasHolder(wait) ? part : had.own / had.known;
    }
    part += (1 - part) * AsUsualForItsComputing(PlaceOf(wait));
    if (now_.work.IsHeldByItsOwn(wait) && PlainlyComputesMore(cpu.tier)) return part;
    part *= std::max(throughout, ComputesMore(cpu, slow_, usual_, kPlainlySlower));
    // Where it mostly evicts itself, a neighbour that is named has only the time that it took.
    const bool stretched = wait.holder.empty() || 2 * had.own < had.named;
    return stretched && PlainlyComputesMore(cpu.tier)
               ? std::max(part, PartDueToComputing(cpu.tier, slow_, usual_))
               : part;
  }

  // Other edges may lead to a wait for a CPU, so this comes after them.
  void PassCpus() {
    std::map<Place, Evictors> evictors;
    for (const auto& [wait, amount] : moved_) {
      if (wait.kind != Kind::kRunqueue || !HasHolder(wait)) continue;
      Evictors& had = evictors[PlaceOf(wait)];
      const bool own = now_.work.IsHeldByItsOwn(wait);
      had.own += own ? amount.ns : 0;
      had.named += own || !wait.holder.empty() ? amount.ns : 0;
      had.known += amount.ns;
      had.by_name[wait.holder] += amount.ns;
      if (const Owner* work = own ? nullptr : now_.work.WorkOfHolder(wait))
        had.servers[wait.holder] = work;
    }
    for (const auto& [wait, amount] : std::exchange(moved_, {})) {
      const double part = PartOfItsOwnCode(wait, evictors[PlaceOf(wait)]);
      if (const Owner* other = CrowdingTier(evictors[PlaceOf(wait)])) {
        Give({.route = other->route,
              .host = other->host,
              .kind = Kind::kCpu,
              .endpoint = wait.endpoint},
             FeltOf(wait), amount, 1 - part);
      } else if (part < 1) {
        moved_[wait].Add(amount, 1 - part);
      }
      if (part <= 0) continue;
      const bool named = now_.work.IsHeldByItsOwn(wait);
      Owner code = named ? OccupantOf(wait)
                         : Owner{.route = wait.route, .host = wait.host, .endpoint = wait.endpoint};
      code.kind = Kind::kCpu;
      if (code.reason == Reason::kJustStarted) code.reason = Reason::kNone;
      Amount given = amount;
      if (!named) given.inferred = given.ns;
      Give(code, FeltOf(wait), given, part);
    }
  }

  // A caller that computes does not read meanwhile, and its callee's reply waits.
  void PassUnreadReplies() {
    std::vector<std::pair<Owner, Owner>> passed;
    for (const auto& [wait, amount] : moved_) {
      if (wait.reason != Reason::kClosedWindow || wait.kind != Kind::kNetwork) continue;
      const size_t own = LastTier(wait.route).size() + IsRoute(wait.route);
      const std::string_view caller = LastTier(wait.route.substr(0, wait.route.size() - own));
      const auto code = std::ranges::max_element(moved_, {}, [&](const auto& each) {
        return GroupOf(each.first) == Group(caller, Kind::kCpu) ? each.second.ns : 0;
      });
      if (GroupOf(code->first) == Group(caller, Kind::kCpu) && PlainlyComputesMore(caller))
        passed.emplace_back(wait, code->first);
    }
    for (const auto& [wait, code] : passed)
      Add(code, FeltOf(wait), moved_.extract(wait).mapped(), 1);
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
    // Waits that were followed there count too, and may be the only ones that met it.
    const auto& bands = comparison_.range.profile.bands;
    for (auto at = bands.lower_bound(slow_.first_band()); at != bands.end(); ++at) {
      for (const auto& row : at->second.rows) {
        if (!place.host.empty() && PlaceOf(row.owner) == place)
          add(WithoutEdges(row.owner), row.ns);
      }
    }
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
    const auto rows = slow_.RowsAt(place);
    const bool serves = std::ranges::any_of(rows, [&](const auto* row) {
      if (lock.holder_tid != 0 && row->owner.tid == lock.holder_tid) return true;
      // Many take turns at a disk, and a summary keeps the ids of only some.
      return (lock.holder_tid == 0 || place.kind == Kind::kDisk) && !lock.holder.empty() &&
             row->owner.thread == lock.holder &&
             (lock.thread.empty() || lock.thread == lock.holder);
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
      if (met && met->kind != Kind::kUnknown && usual_.Hops(met->tier) > 0 &&
          slow_.PerHop(*met) > kPlainlySlower * usual_.PerHop(*met) &&
          kMostWaiters * slow_.Of(*met) >= slow_.Of(PlaceOf(lock))) {
        passed.emplace_back(lock, *met);
      }
    }
    for (const auto& [lock, met] : passed) {
      Owner cause = OwnerAt(met);
      // Where many threads take turns, a summary forgets on which host their waits ended.
      if (met.host.empty() && met.tier == LastTier(lock.route)) cause.host = lock.host;
      cause.endpoint = lock.endpoint;
      Give(cause, FeltOf(lock), moved_.extract(lock).mapped(), 1);
    }
  }

  // Only some waits at one word, or behind one thread, may show that they are for a lock. Earlier
  // releases also took some for a pool's place to be, so with no word the larger kind is right. But
  // a thread that computes is more likely to keep an interpreter's lock than every place of a pool.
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
      const double weight = owner.doing == Kind::kCpu ? kLeastSampled : 1;
      lead_of_lock[identity(owner)] += owner.kind == Kind::kLock ? amount.ns
                                       : owner.lock == 0         ? -weight * amount.ns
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
  const Work& slow_;
  Work usual_;    // Of the same traffic in the baseline.
  Work as_slow_;  // Of as large a part of it as `slow_` is, from its slowest on.
  Everyone now_;
  Everyone before_;
  std::map<Place, std::vector<std::pair<Owner, double>>> owners_at_;
  std::map<std::pair<std::string_view, std::string_view>, std::map<Owner, double>> beyond_;
  std::map<std::string_view, std::map<Owner, double>> in_place_of_rest_;
  std::map<std::string_view, bool> computes_more_;
  Amounts moved_;
};

}  // namespace

Amounts FollowEdges(const Comparison& comparison, const Amounts& rise) {
  return Edges(comparison).Follow(rise);
}

}  // namespace stitch
