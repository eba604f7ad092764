#include "analysis/explain/narrow.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace stitch {
namespace {

using Item = Items::value_type;

constexpr double kNearlyAll = 0.8;
constexpr double kMost = 0.5;
constexpr double kOwnLock = 0.3;
constexpr double kOwnHolder = 0.2;
constexpr double kTimesPeers = 3;
constexpr size_t kMaxStandouts = 3;
constexpr size_t kMaxExamples = 3;

// The values of `key`, heaviest first, without the one that means "unknown".
template <typename Key>
auto Ranked(const Items& items, Key key) {
  using Value = std::decay_t<std::invoke_result_t<Key, const Owner&>>;
  std::map<Value, double> sums;
  for (const Item item : items) sums[std::invoke(key, item->first)] += item->second.ns;
  const Owner unknown;
  sums.erase(std::invoke(key, unknown));
  std::vector<std::pair<Value, double>> ranked(sums.begin(), sums.end());
  std::ranges::stable_sort(ranked, std::greater(), &std::pair<Value, double>::second);
  return ranked;
}

// Moves the items with this value out of `items`.
template <typename Key, typename Value>
Items Extract(Items& items, Key key, const Value& value) {
  const auto matches = std::ranges::stable_partition(
      items, [&](Item item) { return std::invoke(key, item->first) != value; });
  Items extracted(matches.begin(), matches.end());
  items.erase(matches.begin(), matches.end());
  return extracted;
}

// If one value has `part` of the items' time, sets it in `owner` and returns the items that have
// it.
template <typename Field>
Items Adopt(Items items, Field field, double part, Owner& owner) {
  const auto ranked = Ranked(items, field);
  if (ranked.empty() || ranked[0].second < part * Sum(items)) return {};
  owner.*field = ranked[0].first;
  return Extract(items, field, ranked[0].first);
}

// Time that lost its name in a summary most likely belongs to the one name that there is.
template <typename Field, typename Value>
Items ExtractWithNameless(Items& items, Field field, const Value& value) {
  Items taken = Extract(items, field, value);
  if (Sum(items) > (1 - kNearlyAll) * (Sum(items) + Sum(taken))) return taken;
  const Items nameless = Extract(items, field, Value{});
  taken.insert(taken.end(), nameless.begin(), nameless.end());
  return taken;
}

// Where newcomers pass a lock's queue, only its last few holders are known. If they are many, they
// stand for the rest. So do the longer waits for a CPU, which alone say who had it.
Items WithAHolder(const Items& items, Kind kind) {
  Items known = items;
  const double unknown = Sum(Extract(known, &Owner::doing, Kind::kUnknown));
  if (kind == Kind::kRunqueue) return Sum(known) >= kOwnLock * Sum(items) ? known : items;
  const auto threads = Ranked(known, &Owner::holder_tid);
  const bool sample = kind == Kind::kLock && !known.empty() && unknown > Sum(known) &&
                      (threads.empty() || threads[0].second < kMost * Sum(known));
  return sample ? known : items;
}

// Threads with several names may be one neighbour's. The busiest then stands for them.
Items AdoptProcess(const Items& items, Owner& owner) {
  Owner other = owner;
  Items process = Adopt(items, &Owner::holder_pid, kMost, other);
  const auto waits = [&](Item item) { return item->first.pid == other.holder_pid; };
  if (std::ranges::any_of(items, waits) || Adopt(process, &Owner::holder, 0, owner).empty())
    return {};
  return process;
}

void DescribeHolder(const Items& items, Owner& owner) {
  // A long hold leaves a convoy of short ones behind, so its holder may have under half.
  const auto holders = Ranked(items, &Owner::holder);
  const bool clear = holders.size() < 2 || holders[0].second >= 3 * holders[1].second;
  // A pool's workers all hold it up, and the busiest of them is no culprit.
  const double part = owner.kind == Kind::kQueue ? kNearlyAll : clear ? kOwnLock : kMost;
  Items held = Adopt(items, &Owner::holder, part, owner);
  if (held.empty() && owner.kind == Kind::kRunqueue && !owner.host.empty())
    held = AdoptProcess(items, owner);
  if (Owner of_holder;
      !Adopt(held, &Owner::guess, kMost, of_holder).empty() && owner.guess == Guess::kNone)
    owner.guess = of_holder.guess;
  Adopt(held, &Owner::holder_unit, kMost, owner);
  if (!owner.host.empty()) {
    const Items process = Adopt(held, &Owner::holder_pid, kMost, owner);
    Adopt(process, &Owner::holder_inner_pid, kMost, owner);
    Adopt(held, &Owner::holder_task, kMost, owner);
    Items alone = Adopt(held, &Owner::holder_tid, kMost, owner);
    if (!alone.empty()) held = std::move(alone);
  }
  const Items doing = Adopt(held.empty() ? items : held, &Owner::doing, kMost, owner);
  Adopt(doing.empty() ? items : doing, &Owner::syscall, kMost, owner);
  Adopt(doing.empty() ? items : doing, &Owner::ahead, kMost, owner);
  Adopt(doing, &Owner::awaited, kMost, owner);
}

class Narrower {
 public:
  Narrower(const TierHosts& hosts, const Spread& spread) : hosts_(hosts), spread_(spread) {}

  std::vector<Cause> Run(const Amounts& amounts) {
    std::map<Group, Items> groups;
    for (const auto& entry : amounts) {
      if (entry.second.ns > 0) groups[GroupOf(entry.first)].push_back(&entry);
    }
    for (auto& [key, items] : groups) {
      Owner owner{.route = key.first, .kind = key.second};
      const bool in_transit = owner.kind == Kind::kNetwork && IsBetweenTiers(items[0]->first);
      if (owner.kind == Kind::kNetwork && !in_transit) owner.reason = Reason::kHeldBack;
      in_transit ? SplitNetwork(items, owner) : SplitHosts(items, owner);
    }
    std::ranges::stable_sort(causes_, std::greater(), &Cause::ns);
    return std::move(causes_);
  }

 private:
  // Each end of a call has half its network time, so a slow host has about half of the whole.
  void SplitNetwork(const Items& items, Owner owner) {
    const double total = Sum(items);
    std::map<std::string_view, double> depth;
    for (const Item item : items) {
      depth[item->first.host] = std::ranges::count(item->first.route, kRouteEnd);
    }
    auto ranked = Ranked(items, &Owner::host);
    // With only two ends there is no telling, and the callee is named.
    std::ranges::stable_sort(ranked, std::greater(), [&](const auto& host) {
      return host.second * (1 + 0.02 * depth[host.first]);
    });
    for (const auto& [host, ns] : ranked) {
      if (2 * ns < kNearlyAll * total) break;
      if (!IsEndOfMost(host, GroupOf(items[0]->first), total)) continue;
      owner.host = host;
      break;
    }
    Emit(items, owner);
  }

  // The slowest requests may all take one link, though the others have slowed as much.
  bool IsEndOfMost(std::string_view host, const Group& network, double gain) const {
    const auto known = hosts_.find(network.first);
    const size_t hosts = known == hosts_.end() ? 1 : known->second.size();
    const double all = spread_.RiseOf({network, {}, {}, hosts});
    const double others = spread_.RiseOf({network, {}, {host}, hosts}) * (1 - 1.0 / hosts);
    return kTimesPeers * all < gain || all - others >= kOwnLock * all;
  }

  // How many of the heaviest hosts have the problem while their peers do not.
  size_t Standouts(const Items& items, size_t hosts, std::set<std::string_view> named) const {
    const auto ranked = Ranked(items, &Owner::host);
    const double total = Sum(items);
    const size_t all = hosts + named.size();
    Owner like;
    Adopt(items, &Owner::label, kMost, like);
    Adopt(items, &Owner::holder, kMost, like);
    double top = 0;
    for (size_t k = 1; k <= std::min(kMaxStandouts, ranked.size()); ++k) {
      top += ranked[k - 1].second;
      named.insert(ranked[k - 1].first);
      if (k > 1 && 3 * k > hosts) break;
      const double peer = hosts > k ? (total - top) / static_cast<double>(hosts - k) : 0;
      if (top >= (k == 1 ? kMost : kNearlyAll) * total &&
          ranked[k - 1].second >= kTimesPeers * peer &&
          top >= kTimesPeers * spread_.RiseOf({GroupOf(items[0]->first), like, named, all})) {
        return k;
      }
    }
    return 0;
  }

  void SplitHosts(Items items, const Owner& tier) {
    const auto known = hosts_.find(tier.route);
    size_t hosts = known == hosts_.end() ? 1 : known->second.size();
    // In a tier of one host, what lost its name is that host's too. But it may be many locks.
    if (Owner only = tier; hosts == 1 && !IsSync(tier.kind) &&
                           !Adopt(items, &Owner::host, 1 - kNearlyAll, only).empty())
      return SplitLocks(std::move(items), only);
    std::set<std::string_view> named;
    while (const size_t count = Standouts(items, hosts, named)) {
      const auto ranked = Ranked(items, &Owner::host);
      for (size_t i = 0; i < count; ++i) {
        Owner host = tier;
        host.host = *named.insert(ranked[i].first).first;
        SplitLocks(ExtractWithNameless(items, &Owner::host, host.host), host);
      }
      hosts -= std::min(hosts, count);
    }
    // Two hosts with a different holder each are two incidents, not one of the whole tier.
    const auto holders = Ranked(items, &Owner::holder);
    if (IsSync(tier.kind) && holders.size() > 1 && holders[1].second >= kOwnLock * Sum(items)) {
      SplitHosts(Extract(items, &Owner::holder, holders[0].first), tier);
      SplitHosts(std::move(items), tier);
    } else if (!items.empty()) {
      SplitLocks(std::move(items), tier);
    }
  }

  void SplitLocks(Items items, const Owner& place) {
    const double total = Sum(items);
    // An address means nothing outside its host. Only a lock is told apart by it: a thread that
    // waits for a result has a new address each time.
    if (place.kind == Kind::kLock && !place.host.empty()) {
      for (const auto& [address, ns] : Ranked(items, &Owner::lock)) {
        if (ns < kOwnLock * total) break;
        Owner lock = place;
        lock.lock = address;
        SplitHolders(ExtractWithNameless(items, &Owner::lock, address), lock);
      }
    }
    // A pool is one, whatever its workers were held up by.
    if (place.kind == Kind::kQueue) return Emit(items, place);
    for (const auto& [label, ns] : Ranked(items, &Owner::label)) {
      if (ns < kOwnLock * total) break;
      SplitHolders(ExtractWithNameless(items, &Owner::label, label), place);
    }
    if (!items.empty()) SplitHolders(std::move(items), place);
  }

  // A long hold leaves a convoy of waiters that hold each other up, and that is still its doing.
  // Another thread that is none of the waiters is a cause of its own.
  void SplitHolders(Items items, const Owner& place) {
    const double total = Sum(items);
    std::set<std::string_view> waiters;
    for (const Item item : items) waiters.insert(item->first.thread);
    auto holders = Ranked(items, &Owner::holder);
    std::erase_if(holders, [&](const auto& holder) {
      return waiters.contains(holder.first) || holder.second < kOwnHolder * total;
    });
    double named = 0;
    for (const auto& [holder, ns] : holders) named += ns;
    // Else it is a crowd.
    Owner taker = place;
    const bool one_process = place.kind == Kind::kRunqueue && !place.host.empty() &&
                             Sum(AdoptProcess(items, taker)) >= named;
    for (size_t i = 1; i < holders.size() && named >= kNearlyAll * total && !one_process; ++i)
      Emit(Extract(items, &Owner::holder, holders[i].first), place);
    Emit(items, place);
  }

  void Emit(const Items& items, Owner owner) {
    Adopt(items, &Owner::endpoint, kMost, owner);
    Adopt(items, &Owner::reason, kOwnLock, owner);
    Adopt(items, &Owner::guess, kMost, owner);
    if (owner.kind != Kind::kNetwork || !IsBetweenTiers(owner)) {
      Adopt(items, &Owner::unit, kNearlyAll, owner);
      Adopt(items, &Owner::label, kMost, owner);
      const Items named = Adopt(items, &Owner::thread, kNearlyAll, owner);
      if (!owner.host.empty()) {
        Adopt(items, &Owner::lock, kNearlyAll, owner);
        Adopt(Adopt(items, &Owner::pid, kNearlyAll, owner), &Owner::inner_pid, kMost, owner);
        Adopt(named, &Owner::tid, kNearlyAll, owner);
      }
      DescribeHolder(WithAHolder(items, owner.kind), owner);
    }
    Cause cause{.owner = owner, .ns = Sum(items), .examples = BestExamples(items)};
    if (owner.kind == Kind::kExternal) {
      const auto tiers = Ranked(items, [](const Owner& each) { return LastTier(each.route); });
      if (!tiers.empty()) cause.caller = tiers[0].first;
    }
    Amounts via;
    for (const Item item : items) {
      cause.inferred += item->second.inferred;
      cause.doubtful += item->second.doubtful;
      for (const auto& [wait, ns] : item->second.via) via[wait].ns += ns;
    }
    cause.caused = Total(via);
    cause.via = Narrow(via, hosts_);
    causes_.push_back(std::move(cause));
  }

  const TierHosts& hosts_;
  const Spread& spread_;
  std::vector<Cause> causes_;
};

}  // namespace

std::vector<RequestId> BestExamples(const Items& items) {
  std::vector<Example> all;
  for (const Item item : items) {
    all.insert(all.end(), item->second.examples.begin(), item->second.examples.end());
  }
  std::ranges::sort(all, std::greater());
  std::vector<RequestId> best;
  for (const Example& example : all) {
    if (best.size() == kMaxExamples) break;
    if (std::ranges::find(best, example.id) == best.end()) best.push_back(example.id);
  }
  return best;
}

std::vector<Cause> Narrow(const Amounts& amounts, const TierHosts& hosts, const Spread& spread) {
  return Narrower(hosts, spread).Run(amounts);
}

}  // namespace stitch
