#include "analysis/join/callers.h"

#include <algorithm>
#include <map>

namespace stitch::join {

const CoverIndex& Callers::Add(Window window, const std::vector<Cover>& covers) {
  const auto place = std::ranges::upper_bound(recent_, window, {}, &Recent::window);
  return recent_.insert(place, {window, CoverIndex(covers)})->index;
}

void Callers::Retire(Window through, std::span<const HeldHop> open_hops) {
  if (through <= through_) return;
  through_ = through;
  const auto in_time = [&](const Cover& cover) { return cover.window + kHorizonWindows > through; };
  std::vector<Cover> lingering;
  std::ranges::copy_if(lingering_.covers(), std::back_inserter(lingering), in_time);
  const size_t kept = lingering.size();

  for (; !recent_.empty() && recent_.front().window + life_ <= through; recent_.pop_front()) {
    const CoverIndex& index = recent_.front().index;
    absl::flat_hash_set<const Cover*> awaited;
    for (const HeldHop& hop : open_hops) {
      if (const Cover* cover = index.Find(hop.key.link)) awaited.insert(cover);
    }
    for (const Cover& cover : index.covers()) {
      if ((cover.lingers || (!awaited.empty() && awaited.contains(&cover))) && in_time(cover))
        lingering.push_back(cover);
    }
  }
  if (lingering.size() != kept || kept != lingering_.covers().size()) SetLingering(lingering);
  absl::erase_if(spent_, [&](const auto& entry) { return !IsLive(entry.second); });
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

void Callers::Withdraw(const std::function<bool(const Cover&)>& gone) {
  std::vector<Cover> lingering;
  std::ranges::copy_if(lingering_.covers(), std::back_inserter(lingering), std::not_fn(gone));
  SetLingering(lingering);
}

void Callers::Save(Window frontier, Residue& residue) const {
  for (const Recent& recent : recent_) {
    if (recent.window >= frontier) break;
    std::ranges::copy(recent.index.covers(), std::back_inserter(residue.recent_covers));
  }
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
}

size_t Callers::MemoryBytes() const {
  size_t bytes = lingering_.MemoryBytes() + lingering_calls_.capacity() * sizeof(CallId) +
                 spent_.capacity() * (sizeof(CallId) + sizeof(SpentCall));
  for (const Recent& recent : recent_) bytes += recent.index.MemoryBytes();
  return bytes;
}

void Callers::SetLingering(const std::vector<Cover>& covers) {
  lingering_ = CoverIndex(covers);
  lingering_calls_.clear();
  for (const Cover& cover : lingering_.covers()) lingering_calls_.insert(cover.call);
}

}  // namespace stitch::join
