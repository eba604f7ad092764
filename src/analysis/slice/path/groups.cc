#include "analysis/slice/path/groups.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "analysis/slice/sums.h"

namespace stitch::slice {
namespace {

// Calls `visit` with each thread of the owner that is not the hop's own.
void ForEachOther(auto& part, auto visit) {
  Owner& owner = part.owner;
  if (owner.holder != 0 && (owner.holder != owner.actor || part.behind != 0)) visit(owner.holder);
  if (owner.actor != 0 && part.behind != 0) visit(owner.actor);
}

// The hop's own wait, in place of which the share or wait stands.
Owner FeltAs(const std::vector<Detail>& waits, Owner owner, uint8_t behind) {
  return behind == 0 ? owner : FeltAs(waits, waits[behind - 1].owner, waits[behind - 1].behind);
}

uint64_t SortOf(const Owner& wait) {
  return uint64_t{wait.lock} << 8 | static_cast<int>(wait.kind);
}

// All of a share that is not its length.
struct Likeness {
  Detail detail;
  Id stack = 0;
  Id holder_stack = 0;

  bool operator==(const Likeness&) const = default;
  uint64_t Hash() const { return detail.Hash() + Mix(stack, holder_stack); }
};

Likeness LikenessOf(const Share& share) {
  return {{share.owner, share.behind, share.lead, share.reason}, share.stack, share.holder_stack};
}

// For each sort of wait and each thing that its holders did, draws one of the light threads with a
// chance in proportion to its time. Such a witness keeps its name, since only a thread leads to the
// request for which a lock or a worker was held.
void DrawWitnesses(const std::vector<Detail>& waits, const std::vector<Share>& shares,
                   absl::flat_hash_set<Id>& named) {
  absl::flat_hash_map<std::pair<uint64_t, Kind>, std::pair<Id, uint64_t>> drawn;
  for (const Share& share : shares) {
    const Owner wait = FeltAs(waits, share.owner, share.behind);
    const bool by_a_thread =
        wait.holder != 0 && wait.holder != wait.actor && wait.holder < Groups::kAnyThreads;
    if (!by_a_thread || wait.kind == Kind::kRunqueue || share.duration <= 0 ||
        named.contains(wait.holder))
      continue;
    auto& [witness, total] = drawn[{SortOf(wait), wait.doing}];
    total += share.duration;
    if (std::cmp_less(Mix(total, wait.actor) % total, share.duration)) witness = wait.holder;
  }
  for (const auto& [sort, draw] : drawn) named.insert(draw.first);
}

}  // namespace

void SumAlike(std::vector<Detail>& waits, std::vector<Share>& shares) {
  std::array<uint8_t, UINT8_MAX + 1> renumbered{};
  auto end = waits.begin();
  for (size_t i = 0; i < waits.size(); ++i) {
    const Detail wait = {waits[i].owner, renumbered[waits[i].behind]};
    const auto same = std::find(waits.begin(), end, wait);
    if (same == end) *end++ = wait;
    renumbered[i + 1] = same - waits.begin() + 1;
  }
  waits.erase(end, waits.end());

  thread_local Sums<Likeness> places;  // From 1.
  places.Clear();
  size_t kept = 0;
  for (Share share : shares) {
    share.behind = renumbered[share.behind];
    if (share.call != kNone) {
      places.Clear();
    } else {
      // Thousands of threads may have worked for the hop in turn.
      if (places.Crowds(LikenessOf(share))) share.owner.actor = 0;
      if (const Nanos place = places.Find(LikenessOf(share))) {
        shares[place - 1].duration += share.duration;
        continue;
      }
      if (!places.full()) places.Add(LikenessOf(share), static_cast<Nanos>(kept) + 1);
    }
    shares[kept++] = share;
  }
  shares.resize(kept);
}

Id Groups::Add(const Group& group) {
  const Actor& actor = group.actor;
  const auto [at, added] = ids_.try_emplace(
      {group.is_process ? "" : actor.name, actor.unit, actor.pid, group.is_process},
      kAnyThreads + groups_.size());
  if (added) groups_.push_back(group);
  return at->second;
}

Id Groups::Of(const ThreadInfo& thread) {
  // Where each is a process, as a database's sessions are, the group has no pid.
  if (thread.tid == thread.pid && thread.task == 0)
    return Add({{.name = thread.name, .unit = thread.unit}});
  return Add({{thread.name, 0, thread.pid, thread.inner_pid, thread.unit}});
}

Id Groups::Widen(Host& host, Id light, const Owner& wait) {
  const Group* group = Find(light);
  if (group == nullptr) {
    const Thread* thread = host.threads.Find(light);
    return thread != nullptr ? Of(thread->info) : kAnyThreads;
  }
  // A neighbour that takes the CPU may have a name for each of its threads.
  const Thread* waiter = wait.kind == Kind::kRunqueue ? host.threads.Find(wait.actor) : nullptr;
  const uint32_t pid = group->actor.pid;
  const bool neighbour = waiter != nullptr && pid != 0 && pid != waiter->info.pid;
  return neighbour && !group->is_process ? Add({group->actor, {}, true}) : kAnyThreads;
}

bool Groups::WidenLight(Host& host, std::vector<Detail>& waits, std::vector<Share>& shares) {
  // By the sort of wait and the thread, with all of that sort's held time under thread 0.
  absl::flat_hash_map<std::pair<uint64_t, Id>, Nanos> weights(shares.size());
  std::array<Nanos, UINT8_MAX + 1> behind{};
  const auto weigh = [&](auto& part, Nanos time) {
    const uint64_t sort = SortOf(FeltAs(waits, part.owner, part.behind));
    behind[part.behind] += time;
    const Id through = part.behind != 0 ? waits[part.behind - 1].owner.holder : 0;
    Id last = 0;
    ForEachOther(part, [&](Id id) {
      if (id != through && id != std::exchange(last, id)) weights[{sort, id}] += time;
    });
    if (part.behind == 0 && (last != 0 || std::is_same_v<decltype(part), Detail&>))
      weights[{sort, 0}] += time;
  };
  for (Share& share : shares) weigh(share, share.duration);
  for (size_t wait = waits.size(); wait > 0; --wait) weigh(waits[wait - 1], behind[wait]);

  absl::flat_hash_set<Id> heavy = {kAnyThreads};
  for (const auto& [key, weight] : weights) {
    if (weight * kNamedPart > weights.find({key.first, 0})->second) heavy.insert(key.second);
  }
  // An open hop is known by its latest share.
  ForEachOther(shares[0], [&](Id id) { heavy.insert(id); });
  for (uint8_t wait = shares[0].behind; wait != 0; wait = waits[wait - 1].behind)
    ForEachOther(waits[wait - 1], [&](Id id) { heavy.insert(id); });
  DrawWitnesses(waits, shares, heavy);

  bool any = false;
  const auto widen = [&](auto& part) {
    ForEachOther(part, [&](Id& id) {
      if (heavy.contains(id)) return;
      id = Widen(host, id, FeltAs(waits, part.owner, part.behind));
      any = true;
    });
  };
  std::ranges::for_each(waits, widen);
  std::ranges::for_each(shares, widen);
  return any;
}

void Groups::Fold(Host& host, std::vector<Detail>& waits, std::vector<Share>& shares) {
  const auto is_held = [](const Share& share) {
    return share.behind != 0 ||
           (share.owner.holder != 0 && share.owner.holder != share.owner.actor);
  };
  if (empty() &&
      (std::ssize(shares) <= kNamedPart || std::ranges::count_if(shares, is_held) <= kNamedPart))
    return;
  while (!shares.empty() && WidenLight(host, waits, shares)) SumAlike(waits, shares);
}

}  // namespace stitch::slice
