#include "analysis/join/callers.h"

#include <algorithm>
#include <array>
#include <map>

#include "analysis/join/roll.h"

namespace stitch::join {
namespace {

// Its host ends a hop after ten minutes. But it forgets a request that lies unread once the client
// has left, and says nothing if that is never read. So of the calls that have waited for longer,
// each shard keeps only so many, for a day. That is more than many listen queues hold.
constexpr Window kLongestHop = 11 * kHorizonWindows;
constexpr size_t kMostStalled = 256;

void ForgetStalled(Window through, std::vector<Cover>& covers) {
  const auto stalled = std::ranges::partition(
      covers, [&](const Cover& cover) { return cover.window + kLongestHop > through; });
  if (stalled.size() <= kMostStalled) return;
  std::ranges::sort(stalled, std::greater(), [](const Cover& cover) {
    return std::tuple(cover.window, cover.call, cover.first, cover.stream);
  });
  std::array<size_t, kShards> counts{};
  const auto surplus = std::ranges::remove_if(stalled, [&](const Cover& cover) {
    return ++counts[ShardOf(cover.connection)] > kMostStalled;
  });
  covers.erase(surplus.begin(), surplus.end());
}

absl::flat_hash_set<const Cover*> CoversOf(std::span<const HeldHop> hops, const CoverIndex& index) {
  absl::flat_hash_set<const Cover*> covers;
  for (const HeldHop& hop : hops) {
    if (const Cover* cover = index.Find(hop.key.link)) covers.insert(cover);
  }
  return covers;
}

}  // namespace

const CoverIndex& Callers::Add(Window window, const std::vector<Cover>& covers) {
  const auto place = std::ranges::upper_bound(recent_, window, {}, &Recent::window);
  return recent_.insert(place, {window, CoverIndex(covers)})->index;
}

void Callers::Retire(Window through, std::span<const HeldHop> open_hops,
                     std::span<const HeldHop> closed_hops) {
  if (through <= through_) return;
  through_ = through;
  std::vector<Cover> lingering;
  const auto keep = [&](Cover cover, bool awaited) {
    cover.lingers = !awaited;
    if (cover.window + (awaited ? kRememberedWindows : kHorizonWindows) > through)
      lingering.push_back(cover);
  };
  const auto is_awaited = [&](const Cover& cover) {
    // After a restart it may have begun to linger later than this window, which is read again.
    return !cover.lingers && EndOfLife(cover.window) < through;
  };
  const bool awaits = std::ranges::any_of(lingering_.covers(), is_awaited);
  const auto ended = CoversOf(closed_hops.first(awaits ? closed_hops.size() : 0), lingering_);
  bool changed = false;
  for (const Cover& cover : lingering_.covers()) {
    const bool ends = is_awaited(cover) && ended.contains(&cover);
    keep(cover, !cover.lingers && !ends);
    changed |= ends;
  }
  ForgetStalled(through, lingering);
  const size_t kept = lingering.size();

  for (; !recent_.empty() && EndOfLife(recent_.front().window) <= through; recent_.pop_front()) {
    NoteUnserved(recent_.front());
    const CoverIndex& index = recent_.front().index;
    const auto open = CoversOf(open_hops, index);
    for (const Cover& cover : index.covers()) {
      const bool awaited = !open.empty() && open.contains(&cover);
      if (cover.lingers || awaited) keep(cover, awaited);
    }
  }
  if (changed || lingering.size() != kept || kept != lingering_.covers().size())
    SetLingering(lingering);
  absl::erase_if(spent_, [&](const auto& entry) { return !IsLive(entry.second); });
}

void Callers::NoteUnserved(const Recent& recent) {
  absl::flat_hash_map<uint64_t, UnservedCall> calls;
  for (const Cover& cover : recent.index.covers()) {
    if (cover.served) continue;
    UnservedCall& call =
        calls
            .try_emplace(cover.connection,
                         UnservedCall{cover.connection, recent.window, true, UINT32_MAX})
            .first->second;
    call.answered &= !cover.lingers;
    call.first = std::min(call.first, cover.first);
    call.last = std::max(call.last, cover.last);
  }
  for (uint64_t last = 0; const Cover& cover : recent.index.covers()) {
    if (calls.empty()) break;
    if (cover.served && std::exchange(last, cover.connection) != cover.connection)
      calls.erase(cover.connection);
  }
  for (auto [at, end] = served_.equal_range(recent.window); at != end; ++at)
    calls.erase(at->second);
  served_.erase(served_.begin(), served_.upper_bound(recent.window));
  for (auto& [connection, call] : calls) {
    call.specimen = origins_.IsSpecimen(connection, recent.window);
    unserved_.Add(call);
  }
}

const Cover* Callers::Find(Link link) const {
  const Cover* best = nullptr;
  const auto search = [&](const CoverIndex& index) {
    const Cover* cover = index.Find(link);
    if (cover != nullptr && (best == nullptr || IsNearer(*cover, *best, link))) best = cover;
    return best != nullptr && !link_time::IsTimed(link);
  };
  for (auto recent = recent_.rbegin(); recent != recent_.rend(); ++recent) {
    if (search(recent->index)) return best;
  }
  search(lingering_);
  return best;
}

Fate Callers::FateUnder(const Cover& cover) const {
  const bool spent = !spent_.empty() && spent_.contains(cover.call);
  if (cover.call == kAmbiguousCall || spent) return {Fate::kOrphan};
  return {Fate::kChild, cover.call, cover.window};
}

void Callers::Save(Window frontier, Residue& residue) const {
  std::vector<std::pair<Window, uint64_t>> served(served_.begin(), served_.end());
  for (const auto& [window, index] : recent_) {
    if (window < frontier)
      std::ranges::copy(index.covers(), std::back_inserter(residue.recent_covers));
    for (const Cover& cover : index.covers()) {
      // Other callees find their calls again when their windows are read again.
      if (cover.served &&
          (window < frontier || cover.served_early || FateUnder(cover).state == Fate::kOrphan))
        served.emplace_back(window, cover.connection);
    }
  }
  std::ranges::sort(served);
  served.erase(std::ranges::unique(served).begin(), served.end());
  for (const auto& [window, connection] : served) residue.served.push_back({connection, window});
  residue.unserved = unserved_.All(frontier - life_);
  std::ranges::copy(lingering_.covers(), std::back_inserter(residue.lingering_covers));
  for (const auto& [id, call] : spent_) residue.spent.push_back(call);
  std::ranges::sort(residue.spent, {}, &SpentCall::call);
}

void Callers::Load(const Residue& residue) {
  std::map<Window, std::vector<Cover>> by_window;
  for (const Cover& cover : residue.recent_covers) by_window[cover.window].push_back(cover);
  for (const auto& [window, covers] : by_window) Add(window, covers);
  SetLingering(residue.lingering_covers);
  for (const SpentCall& call : residue.spent) spent_.emplace(call.call, call);
  for (const UnservedCall& call : residue.unserved) unserved_.Add(call);
  for (const auto& [connection, window] : residue.served) served_.emplace(window, connection);
}

size_t Callers::MemoryBytes() const {
  size_t bytes = lingering_.MemoryBytes() + lingering_calls_.capacity() * sizeof(CallId) +
                 spent_.capacity() * (sizeof(CallId) + sizeof(SpentCall)) + unserved_.MemoryBytes();
  for (const Recent& recent : recent_) bytes += recent.index.MemoryBytes();
  return bytes;
}

void Callers::SetLingering(const std::vector<Cover>& covers) {
  lingering_ = CoverIndex(covers);
  lingering_calls_.clear();
  for (const Cover& cover : lingering_.covers()) lingering_calls_.insert(cover.call);
}

}  // namespace stitch::join
