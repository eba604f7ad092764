#include "analysis/explain/hangs.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>
#include <tuple>

#include "analysis/explain/summary.h"

namespace stitch {
namespace {

constexpr Nanos kLeastHang = kSecond;
constexpr size_t kMostDepth = 16;

// Long polls are always open, so only a wait of a sort that has doubled in number is news.
using Sort = std::tuple<std::string_view, std::string_view, Kind>;
Sort SortOf(const Owner& owner) { return {LastTier(owner.route), owner.endpoint, owner.kind}; }

// Nothing has woken it, so nothing says what for. It is most often a connection of a pool.
bool IsBareWait(const Owner& owner) { return owner.kind == Kind::kWait && !HasHolder(owner); }

bool NamesNothing(const Owner& end) {
  return IsBareWait(end) || (end.kind == Kind::kWait && IsRemote(end.doing));
}

// Nothing shows what it is for. A timer may have ended it, as a pool's time-out does.
bool IsBlind(const Owner& end) {
  return IsBareWait(end) || (end.kind == Kind::kSleep && end.guess == Guess::kKind) ||
         (end.reason == Reason::kFullPool && !HasHolder(end));
}

// As a server waits for news.
bool IsIdle(const Owner& owner) { return owner.kind == Kind::kSleep || IsBareWait(owner); }

// A wait for a worker, or for a thread that awaits a peer.
std::optional<Place> PoolOf(const Owner& owner) {
  const bool for_a_caller = owner.kind == Kind::kWait && IsRemote(owner.doing);
  if (owner.kind != Kind::kQueue && !for_a_caller) return std::nullopt;
  return Place{LastTier(owner.route), owner.host, Kind::kQueue};
}

bool IsAsOld(const OpenWait& other, const OpenWait& wait) {
  return other.longest + kLeastHang >= wait.longest;
}

// Whether `other` is a call of the same server that has hung for about as long, or longer.
bool CallsAhead(const OpenWait& other, const OpenWait& wait) {
  return other.owner.host == wait.owner.host && other.owner.route == wait.owner.route &&
         IsRemote(other.owner.kind) && IsAsOld(other, wait);
}

// The hops that are open at a period's end, and which of them wait for which.
class OpenHops {
 public:
  explicit OpenHops(const Period& period) : period_(period) {
    std::map<std::string_view, Window> latest;
    for (const OpenWait& wait : period.profile.open) {
      latest[wait.owner.host] = std::max(latest[wait.owner.host], wait.window);
    }
    for (const OpenWait& wait : period.profile.open) {
      if (wait.window == latest[wait.owner.host] &&
          wait.window >= period.windows.end - kOpenWindows) {
        waits_.push_back(&wait);
      }
    }
    for (const OpenWait* caller : waits_) {
      for (const OpenWait* callee : waits_) {
        if (caller == callee || !Meet(caller->awaited, callee->arrived)) continue;
        callees_[caller].push_back(callee);
        called_.insert(callee);
      }
    }
  }

  const std::vector<const OpenWait*>& waits() const { return waits_; }

  bool IsCalled(const OpenWait* wait) const { return called_.contains(wait); }
  bool Calls(const OpenWait* wait) const { return callees_.contains(wait); }

  std::vector<const OpenWait*> Roots() const {
    std::vector<const OpenWait*> roots;
    std::ranges::copy_if(waits_, std::back_inserter(roots), [&](const OpenWait* wait) {
      return !called_.contains(wait) && !wait->arrived.Has(ConnectionSample::kQueue) &&
             wait->longest >= kLeastHang &&
             Passes(wait, period_.through_tier,
                    [](const Owner& at) { return LastTier(at.route); }) &&
             Passes(wait, period_.through_host, [](const Owner& at) { return at.host; });
    });
    return roots;
  }

  // For each pool that is stuck behind workers that are stuck themselves, where their chains end.
  std::map<Place, std::map<Owner, double>> EndsOfPools() const {
    std::map<Place, std::map<Owner, double>> ends;
    for (const OpenWait* wait : waits_) {
      const std::optional<Place> pool = PoolOf(wait->owner);
      if (!pool || ends.contains(*pool) || Next(wait).empty()) continue;
      std::map<Owner, double> own = EndsOf(wait);
      if (!std::ranges::all_of(own, [](const auto& end) { return NamesNothing(end.first); }))
        ends[*pool] = std::move(own);
    }
    return ends;
  }

  // Where the chains from `root` end, and the part of its hops that each has.
  std::map<Owner, double> EndsOf(const OpenWait* root) const {
    std::map<Owner, double> ends;
    // By the wait that was reached, and the first on the way that was no call.
    std::map<std::pair<const OpenWait*, Place>, double> front = {{{root, {}}, 1}};
    for (size_t depth = 0; !front.empty(); ++depth) {
      for (const auto& [at, part] : std::exchange(front, {})) {
        const auto& [wait, felt] = at;
        const std::vector<const OpenWait*> next = Next(wait);
        // Only a deadlock is so deep.
        if (next.empty() || depth >= kMostDepth) {
          Owner owner = wait->owner;
          if (!owner.label.empty() && IsRemote(owner.kind) && owner.reason != Reason::kRefused)
            owner.kind = Kind::kUnknown;
          owner.felt = felt;
          ends[owner] += part;
          continue;
        }
        double hops = 0;
        for (const OpenWait* each : next) hops += each->hops;
        const Place first =
            felt.known() || IsRemote(wait->owner.kind) ? felt : PlaceOf(wait->owner);
        for (const OpenWait* each : next) front[{each, first}] += part * each->hops / hops;
      }
    }
    return ends;
  }

 private:
  static bool Meet(const ConnectionSample& awaited, const ConnectionSample& arrived) {
    return std::ranges::any_of(awaited.hashes, [&](uint32_t hash) { return arrived.Has(hash); });
  }

  // Whether a hop of the request has that name. A queue's occupants are other requests.
  bool Passes(const OpenWait* root, std::string_view name, const auto& name_of) const {
    if (name.empty()) return true;
    std::set<const OpenWait*> seen = {root};
    for (std::vector front = {root}; !front.empty();) {
      const OpenWait* wait = front.back();
      front.pop_back();
      if (name_of(wait->owner) == name) return true;
      if (!IsRemote(wait->owner.kind) && !callees_.contains(wait)) continue;
      std::ranges::copy_if(Next(wait), std::back_inserter(front),
                           [&](const OpenWait* next) { return seen.insert(next).second; });
    }
    return false;
  }

  std::vector<const OpenWait*> Next(const OpenWait* wait) const {
    if (const auto own = callees_.find(wait); own != callees_.end()) return own->second;
    const Owner& owner = wait->owner;
    std::vector<const OpenWait*> next;
    // Samples of connections may miss each other. Its like that await the same peer stand in.
    if (!owner.label.empty() && IsRemote(owner.kind)) {
      for (const OpenWait* other : waits_) {
        const auto its = callees_.find(other);
        if (its != callees_.end() && other->owner.label == owner.label) return its->second;
      }
      // Or else the hops that have been open for as long at the server that answers there.
      const auto server = ServerAt(period_.profile, {}, LastTier(owner.route), owner.label);
      std::ranges::copy_if(waits_, std::back_inserter(next), [&](const OpenWait* other) {
        return server && other != wait && other->owner.host == server->host &&
               LastTier(other->owner.route) == server->tier && IsAsOld(*other, *wait);
      });
      if (!next.empty()) return next;
    }
    // Every hop in hand has a worker, but need not have a place in another pool.
    const bool for_a_worker = owner.kind == Kind::kQueue && owner.reason != Reason::kFullPool;
    for (const OpenWait* other : waits_) {
      if (other != wait && Occupies(other->owner, owner) &&
          (for_a_worker || other->owner.kind == Kind::kLock || callees_.contains(other))) {
        next.push_back(other);
      }
    }
    // The thread that would read it only idles between other work. The hops in hand have the
    // workers.
    if (next.empty() && for_a_worker && owner.doing == Kind::kSleep) {
      std::ranges::copy_if(waits_, std::back_inserter(next),
                           [&](const OpenWait* other) { return CallsAhead(*other, *wait); });
    }
    return next;
  }

  // Whether `other` is a hop of the thread that holds `wait` up, or of the pool that it is queued
  // for.
  static bool Occupies(const Owner& other, const Owner& wait) {
    if (other.host != wait.host || other.route != wait.route) return false;
    // One that waits for a place in another pool keeps its worker meanwhile.
    if (other.kind == Kind::kQueue) {
      return other.reason == Reason::kFullPool && wait.kind == Kind::kQueue &&
             wait.reason != Reason::kFullPool && wait.doing == Kind::kWait;
    }
    if (wait.kind == Kind::kQueue) {
      return other.kind == wait.doing || wait.doing == Kind::kUnknown ||
             (other.kind == Kind::kLock && wait.doing == Kind::kWait);
    }
    return IsSync(wait.kind) && wait.holder_tid != 0 && other.tid == wait.holder_tid &&
           (other.lock == 0 || other.lock != wait.lock);
  }

  const Period& period_;
  std::vector<const OpenWait*> waits_;
  std::map<const OpenWait*, std::vector<const OpenWait*>> callees_;
  std::set<const OpenWait*> called_;
};

// What has hung ahead of the waits that name nothing.
class Fronts {
 public:
  Fronts(const OpenHops& open, const Period& baseline, const Period& range)
      : open_(open), usual_(baseline.profile) {
    for (const OpenWait& wait : NewWaits(baseline, range)) new_.insert(SortOf(wait.owner));
  }

  // Where those chains end, in parts of the whole. Empty if nothing is ahead.
  const std::map<Owner, double>& Of(const Owner& end) {
    const auto [known, added] = fronts_.try_emplace(
        IsBlind(end) ? Place{LastTier(end.route), end.host, Kind::kWait} : Place());
    const OpenWait* back = added ? LargestAt(known->first) : nullptr;
    if (back == nullptr) return known->second;
    std::map<Owner, double> ends;
    double hops = 0;
    for (const OpenWait* other : open_.waits()) {
      if (!new_.contains(SortOf(other->owner)) ||
          !(CallsAhead(*other, *back) || WasLeftAhead(other, *back)))
        continue;
      hops += other->hops;
      for (const auto& [owner, part] : open_.EndsOf(other)) {
        const std::map<Owner, double>& further = Of(owner);
        if (further.empty()) ends[owner] += part * other->hops;
        for (const auto& [last, its] : further) ends[last] += its * part * other->hops;
      }
    }
    for (auto& [owner, part] : ends) part /= hops;
    return known->second = std::move(ends);
  }

 private:
  const OpenWait* LargestAt(const Place& place) const {
    const OpenWait* largest = nullptr;
    for (const OpenWait* wait : open_.waits()) {
      const Owner& owner = wait->owner;
      if (IsBlind(owner) && LastTier(owner.route) == place.tier && owner.host == place.host &&
          !open_.Calls(wait) && wait->longest >= kLeastHang &&
          (largest == nullptr || wait->hops > largest->hops))
        largest = wait;
    }
    return largest;
  }

  // A call goes on, and keeps its connection, after the client of its request has given up. It then
  // shows only as a hop with no caller, for an operation that this tier usually asks for there.
  bool WasLeftAhead(const OpenWait* other, const OpenWait& wait) const {
    const Owner& left = other->owner;
    return !open_.IsCalled(other) && IsAsOld(*other, wait) &&
           CalleesFor(usual_, LastTier(wait.owner.route), left.endpoint)
               .contains(LastTier(left.route));
  }

  const OpenHops& open_;
  const Profile& usual_;
  std::set<Sort> new_;
  std::map<Place, std::map<Owner, double>> fronts_;
};

Nanos MeanAge(const std::vector<const OpenWait*>& waits) {
  double ns = 0;
  double hops = 0;
  for (const OpenWait* wait : waits) {
    ns += wait->ns;
    hops += wait->hops;
  }
  return static_cast<Nanos>(ns / std::max(hops, 1.0));
}

// The most that were open at once.
std::map<Sort, uint64_t> UsuallyOpen(const std::vector<OpenWait>& waits) {
  std::map<std::pair<Sort, Window>, uint64_t> by_time;
  for (const OpenWait& wait : waits) {
    by_time[{SortOf(wait.owner), wait.window / kOpenWindows}] += wait.hops;
  }
  std::map<Sort, uint64_t> most;
  for (const auto& [key, hops] : by_time) most[key.first] = std::max(most[key.first], hops);
  return most;
}

// Whether enough requests of that age have ended to tell of the `hung` ones. A request that has not
// been read has no endpoint yet.
bool Moves(const Histogram& finished, const Profile& profile, std::string_view endpoint, Nanos age,
           uint64_t hung) {
  constexpr uint64_t kEnough = 10;
  return (endpoint.empty() ? finished : profile.Of(endpoint).latencies)
             .CountFrom(Histogram::BucketOf(age / 2)) >= std::min(hung, kEnough);
}

// Work that none of the requests of that age has come through. They ended another hang.
bool NonePassed(const Owner& end, const Profile& profile, Nanos age) {
  if (end.kind != Kind::kDisk && end.kind != Kind::kSleep) return false;
  for (auto at = profile.bands.lower_bound(BandOf(age / 2)); at != profile.bands.end(); ++at) {
    for (const auto& row : at->second.rows) {
      if (LastTier(row.owner.route) == LastTier(end.route) && row.owner.kind == end.kind &&
          row.example.ns >= kLeastHang / 10)
        return false;
    }
  }
  return true;
}

// One instant's state of a server that lacks CPU time says little: in the next, its threads wait
// for each other in another way. Requests of that age, to any endpoint, have lately come through
// it, and lost most of their time there to that lack.
bool IsOnlyBusy(const Owner& end, const Period& range, Nanos own_age, Nanos mean_age) {
  const auto [age, recent] = std::minmax(own_age, mean_age);  // It need not serve in order.
  const auto lacks_cpu = [](Kind kind, Reason reason) {
    return kind == Kind::kRunqueue || (kind == Kind::kThrottled && !IsStop(reason));
  };
  const bool for_others = end.kind == Kind::kQueue || (IsSync(end.kind) && !HasHolder(end));
  if (!for_others && !lacks_cpu(end.kind, end.reason)) return false;
  Nanos lacking = 0;
  Nanos other = 0;
  const auto& bands = range.profile.bands;
  for (auto at = bands.lower_bound(BandOf(age / 2)); at != bands.end(); ++at) {
    for (const auto& [owner, ns, example, inferred] : at->second.rows) {
      if (LastTier(owner.route) != LastTier(end.route) || owner.host != end.host ||
          2 * StartOf(range.windows.end - example.id.window) > recent)
        continue;
      if (lacks_cpu(owner.kind, owner.reason) || lacks_cpu(owner.doing, owner.reason)) {
        lacking += ns;
      } else if (owner.kind != Kind::kQueue) {
        other += ns;
      }
    }
  }
  return lacking >= std::max(age, other);
}

// The slowest request that has ended was younger than `wait`, and is long gone. So it came out of
// an earlier hang, and shows no backlog that moves.
bool OutlivesAll(const OpenWait& wait, const Profile& profile) {
  Example slowest;
  for (const auto& [key, sums] : profile.Of(wait.owner.endpoint).table) {
    if (key.caller.empty()) slowest = std::max(slowest, sums.example);
  }
  return slowest.ns > 0 && slowest.ns < wait.longest &&
         2 * StartOf(wait.window - slowest.id.window) > wait.longest;
}

// A later window no longer has it, and requests of its age have ended: but not by being cut off, as
// at the end of a recording.
bool IsOver(const OpenWait& wait, const Period& period) {
  // In a later window that is not final, its host may be late. Then its oldest must have ended.
  const Nanos slowest = period.profile.Of(wait.owner.endpoint).Percentile(100);
  if (wait.window + 1 >= period.windows.end ||
      (wait.window + 1 >= period.final_before && slowest < wait.longest))
    return false;
  uint64_t requests = 0;
  uint64_t incomplete = 0;
  const auto& bands = period.profile.bands;
  for (auto at = bands.lower_bound(BandOf(wait.longest / 2)); at != bands.end(); ++at) {
    requests += at->second.requests;
    incomplete += at->second.incomplete;
  }
  return 2 * incomplete < requests;
}

// Requests that were given up in such a queue end before anything wakes them, so no edge leads on.
void FollowAbandoned(const OpenHops& open, Profile& profile) {
  const auto queues = open.EndsOfPools();
  for (auto band = profile.bands.lower_bound(BandOf(kLeastHang / 2)); band != profile.bands.end();
       ++band) {
    for (const auto& row : std::exchange(band->second.rows, {})) {
      const auto ends = queues.find(PoolOf(row.owner).value_or(Place()));
      const bool has_edge = row.owner.doing != Kind::kUnknown && !IsRemote(row.owner.doing);
      if (ends == queues.end() || has_edge) {
        band->second.rows.push_back(row);
        continue;
      }
      for (const auto& [owner, part] : ends->second) {
        auto& moved =
            band->second.rows.emplace_back(owner, static_cast<Nanos>(part * row.ns), row.example);
        moved.owner.endpoint = row.owner.endpoint;
        moved.inferred = row.owner.kind == Kind::kWait ? moved.ns : 0;
      }
    }
  }
}

// A call that ended while it was still unread in a server's backlog has no hop there. It waited for
// what those did that came through.
void FollowIntoBacklogs(const Profile& baseline, Profile& profile) {
  const auto slow = std::ranges::subrange(profile.bands.lower_bound(BandOf(kLeastHang / 2)),
                                          profile.bands.end()) |
                    std::views::values;
  std::map<Place, std::map<Owner, Example>> backlogs;  // Each with the sum of its time.
  std::map<Place, double> totals;
  for (const OpenWait& wait : profile.open) {
    if (wait.owner.kind == Kind::kQueue && wait.owner.endpoint.empty())
      backlogs[PlaceOf(wait.owner)];
  }
  if (backlogs.empty()) return;
  for (const Profile::Band& band : slow) {
    for (auto [owner, ns, example, inferred] : band.rows) {
      const auto backlog = backlogs.find(owner.felt.known() ? owner.felt : PlaceOf(owner));
      if (backlog == backlogs.end()) continue;
      owner.endpoint = {};
      Example& sum = backlog->second[owner];
      sum = {sum.ns + ns, example.ns > 0 ? example.id : sum.id};
      totals[backlog->first] += ns;
    }
  }
  for (Profile::Band& band : slow) {
    for (const auto& row : std::exchange(band.rows, {})) {
      const Owner& call = row.owner;
      const Server server = ServerAt(profile, baseline, LastTier(call.route),
                                     call.kind == Kind::kUnknown ? call.label : "")
                                .value_or(Server());
      const auto total = totals.find({server.tier, server.host, Kind::kQueue});
      if (total == totals.end() || total->second < row.example.ns || total->second == 0) {
        band.rows.push_back(row);
        continue;
      }
      for (const auto& [owner, sum] : backlogs[total->first]) {
        const auto part = static_cast<Nanos>(row.ns * (sum.ns / total->second));
        const Example example = {sum.id != RequestId() ? part : 0, sum.id};
        band.rows.emplace_back(owner, part, example, part).owner.endpoint = call.endpoint;
      }
    }
  }
}

std::optional<Hang::Untold> OldestNewStream(const Traffic& traffic, const Period& baseline,
                                            const Period& range) {
  std::optional<Hang::Untold> oldest;
  for (const OpenWait& wait : range.profile.streams) {
    if (wait.window >= range.windows.end - kOpenWindows &&
        traffic.Has(LastTier(wait.owner.route), wait.owner.endpoint) &&
        std::ranges::count(baseline.profile.streams, wait.owner, &OpenWait::owner) == 0 &&
        (!oldest || wait.longest > oldest->longest))
      oldest = {wait.owner.endpoint, 1, wait.longest};
  }
  return oldest;
}

}  // namespace

std::optional<Period> WithAllTraffic(const Period& period) {
  if (period.whole == nullptr) return std::nullopt;
  return Period{.windows = period.windows,
                .profile = period.whole->Read(kAllTraffic),
                .busy = period.busy,
                .whole = period.whole,
                .stall = period.stall};
}

std::set<std::string_view> CalleesFor(const Profile& profile, std::string_view caller,
                                      std::string_view operation) {
  std::set<std::string_view> callees;
  for (const Profile::Endpoint& endpoint : profile.endpoints | std::views::values) {
    for (const CallKey& key : endpoint.table | std::views::keys) {
      if (!operation.empty() && key.operation == operation && !key.callee.empty() &&
          (caller.empty() || LastTier(key.caller) == caller))
        callees.insert(key.callee);
    }
  }
  return callees;
}

std::vector<HangStart> HangStarts(const Period& period) {
  std::map<Sort, Window> by_sort;
  std::map<Traffic, uint64_t> hops;
  for (const OpenWait* root : OpenHops(period).Roots()) {
    const Window start = root->window + 1 - WindowOf(root->longest);
    Window& earliest = by_sort.try_emplace(SortOf(root->owner), start).first->second;
    earliest = std::min(earliest, start);
    hops[{LastTier(root->owner.route)}] += root->hops;
    hops[{LastTier(root->owner.route), root->owner.endpoint}] += root->hops;
  }
  std::vector<HangStart> starts;
  for (const auto& [sort, start] : by_sort) {
    const auto& [tier, endpoint, kind] = sort;
    starts.push_back({{tier}, start});
    if (!endpoint.empty()) starts.push_back({{tier, endpoint}, start});
  }
  std::ranges::sort(starts, {}, [&](const HangStart& each) {
    return std::tuple(each.traffic.endpoint.has_value(), ~hops[each.traffic], each.traffic,
                      each.start);
  });
  // The endpoints of one hang meet it one after another.
  const auto one_hang = [](const HangStart& first, const HangStart& later) {
    return first.traffic == later.traffic && later.start - first.start <= 2 * kOpenWindows;
  };
  starts.erase(std::ranges::unique(starts, one_hang).begin(), starts.end());
  return starts;
}

std::map<Owner, double> WhatHoldsJobs(const Period& period, std::string_view tier,
                                      std::string_view queue) {
  const OpenHops hops(period);
  std::map<Owner, double> ends;
  for (const OpenWait* wait : hops.waits()) {
    if (!wait->arrived.Has(ConnectionSample::kQueue) || LastTier(wait->owner.route) != tier ||
        wait->owner.endpoint != queue)
      continue;
    for (const auto& [owner, part] : hops.EndsOf(wait)) ends[owner] += part * wait->hops;
  }
  return ends;
}

std::vector<OpenWait> NewWaits(const Period& baseline, const Period& range) {
  std::vector<OpenWait> waits = range.profile.open;
  std::erase_if(
      waits, [&](const OpenWait& wait) { return wait.window < range.windows.end - kOpenWindows; });
  std::map<Sort, uint64_t> now;
  std::map<Sort, Window> since;
  for (const OpenWait& wait : waits) {
    now[SortOf(wait.owner)] += wait.hops;
    Window& first = since.try_emplace(SortOf(wait.owner), wait.window).first->second;
    first = std::min(first, wait.window - WindowOf(wait.longest));
  }
  // A hang may spread to more requests long after it began. It was not usual meanwhile.
  std::vector<OpenWait> earlier = baseline.profile.open;
  std::erase_if(earlier, [&](const OpenWait& wait) {
    const auto first = since.find(SortOf(wait.owner));
    return first != since.end() && first->second > baseline.windows.begin &&
           wait.window >= first->second;
  });
  std::map<Sort, uint64_t> usual = UsuallyOpen(earlier);
  std::erase_if(waits, [&](const OpenWait& wait) {
    return now[SortOf(wait.owner)] <= 2 * usual[SortOf(wait.owner)];
  });
  return waits;
}

Hang AddHungRequests(const Traffic& traffic, const Period& baseline, Period& range) {
  const OpenHops open(range);
  FollowIntoBacklogs(baseline.profile, range.profile);
  FollowAbandoned(open, range.profile);
  std::vector<const OpenWait*> roots = open.Roots();
  const Nanos of_all = MeanAge(roots);
  std::erase_if(roots, [&](const OpenWait* root) {
    return !traffic.Has(LastTier(root->owner.route), root->owner.endpoint) || range.hang_is_over ||
           IsOver(*root, range);
  });
  std::map<Sort, uint64_t> usual = UsuallyOpen(baseline.profile.open);
  std::map<Sort, uint64_t> now;
  for (const OpenWait* root : roots) now[SortOf(root->owner)] += root->hops;
  std::erase_if(roots, [&](const OpenWait* root) {
    return now[SortOf(root->owner)] <= 2 * usual[SortOf(root->owner)] || root->hops == 0;
  });

  Hang hang;
  hang.stream = OldestNewStream(traffic, baseline, range);
  if (roots.empty()) return hang;
  const std::optional<Period> wider_range = WithAllTraffic(range);
  const std::optional<Period> wider_baseline = WithAllTraffic(baseline);
  Fronts fronts(open, wider_baseline ? *wider_baseline : baseline, range);
  const Histogram finished = range.profile.latencies;
  double ages = 0;
  std::vector<BasicRow<std::string_view>> rows;
  for (const OpenWait* root : roots) {
    const Sort sort = SortOf(root->owner);
    const Nanos age = root->ns / static_cast<Nanos>(root->hops);
    std::map<Owner, double> ends = open.EndsOf(root);
    const std::string_view endpoint = root->owner.endpoint;
    if (!endpoint.empty() && usual[sort] == 0 && !range.profile.endpoints.contains(endpoint) &&
        !baseline.profile.endpoints.contains(endpoint) &&
        baseline.profile.entries.contains(LastTier(root->owner.route)) &&
        std::ranges::all_of(ends, [](const auto& end) { return IsIdle(end.first); })) {
      Hang::Untold& untold = hang.untold ? *hang.untold : hang.untold.emplace(endpoint);
      untold.requests += untold.endpoint == endpoint ? root->hops : 0;
      untold.longest = std::max(untold.longest, root->longest);
    }
    // A backlog that still moves is told better by those that came through it.
    if (Moves(finished, range.profile, root->owner.endpoint, age, now[sort]) &&
        !OutlivesAll(*root, range.profile)) {
      std::erase_if(ends, [&](const auto& end) {
        return end.first.kind != Kind::kLock && !NonePassed(end.first, range.profile, age) &&
               fronts.Of(end.first).empty();
      });
    }
    std::erase_if(ends, [&](const auto& end) {
      return IsOnlyBusy(end.first, wider_range ? *wider_range : range, age, of_all);
    });
    double stuck = 0;
    for (const auto& [owner, part] : ends) stuck += part;
    const auto requests = static_cast<uint64_t>(
        std::llround(stuck * root->hops * (1 - 1.0 * usual[sort] / now[sort])));
    if (requests == 0) continue;
    range.profile.slowest = std::max(range.profile.slowest, root->longest);
    for (const auto& [owner, part] : ends) {
      const auto ns = static_cast<Nanos>(part / stuck * requests * age);
      Owner blamed = owner;
      blamed.endpoint = root->owner.endpoint;
      rows.push_back({blamed, ns, {}, owner.felt.kind == Kind::kWait ? ns : 0});
    }
    hang.requests += requests;
    hang.longest = std::max(hang.longest, root->longest);
    ages += 1.0 * requests * age;
  }
  if (hang.requests == 0) return hang;
  hang.mean_age = static_cast<Nanos>(ages / hang.requests);
  // All count at one age, or the percentile would have only the oldest of two hangs.
  range.profile.latencies.Add(hang.mean_age, hang.requests);
  Profile::Band& band = range.profile.bands[BandOf(hang.mean_age)];
  band.requests += hang.requests;
  band.rows.insert(band.rows.end(), rows.begin(), rows.end());
  std::map<CulpritKey, double> times;
  const auto add = [&](Owner owner, double ns) {
    // The wait for a peer that has not answered will be the peer's time.
    if (owner.kind == Kind::kUnknown && !owner.label.empty()) owner.kind = Kind::kExternal;
    times[CulpritKey::OfTime(owner)] += ns;
  };
  double behind = 0;
  for (const auto& [owner, ns, example, inferred] : rows) {
    const std::map<Owner, double>& front = fronts.Of(owner);
    if (front.empty()) {
      add(owner, ns);
      continue;
    }
    for (const Kind kind : {Kind::kWait, Kind::kSleep, Kind::kQueue})
      hang.back.insert({LastTier(owner.route), owner.host, kind});
    behind += ns;
    for (const auto& [end, part] : front) {
      add(end, part * ns);
      hang.front[end] += part * ns;
    }
  }
  for (auto& [end, part] : hang.front) part /= behind;
  hang.culprit = std::ranges::max_element(times, {}, [](auto& each) { return each.second; })->first;
  return hang;
}

}  // namespace stitch
