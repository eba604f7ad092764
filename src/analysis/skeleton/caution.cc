#include "analysis/skeleton/caution.h"

#include <algorithm>

#include "analysis/join/seam.h"

namespace stitch::linking {

Doubter::Doubter(Caution& caution, const join::Origins& origins)
    : caution_(caution), origins_(origins) {
  for (const Caution::Unread& unread : caution.unread) {
    if (unread.windows.empty()) continue;
    by_stream_[unread.stream] = &unread;
    for (const Guise guise : unread.guises) by_guise_[guise].push_back(&unread);
  }
}

bool Doubter::Doubts(const Skeleton& root, join::Lot lot, bool proven) {
  const Window began = WindowOf(root.start);
  if (!proven) {
    // No later link will know more, so this doubt is final.
    if (lot.stream == join::kMissedStream && LooksTraced(root)) return true;
    if (MayLackCaller(root, lot.stream)) return true;
    if (caution_.carried_from != 0 && began < caution_.carried_from && LooksTraced(root))
      return true;
  }
  if (!proven && !LacksNothing(began)) return false;
  absl::btree_set<Guise>& met = caution_.clients_met[lot.stream];
  if (met.size() < Caution::kMostClients) met.insert(root.guises[1]);
  return false;
}

bool Doubter::LacksNothing(Window window) const {
  return by_stream_.empty() && caution_.carried_from == 0 && window >= caution_.wary_before;
}

void Doubter::AddUnreadServers(Window window, std::vector<uint64_t>& servers) {
  const size_t known = servers.size();
  for (const Caution::Unread& unread : caution_.unread) {
    if (unread.windows.empty() || unread.windows.back().end + kSkewWindows <= window) continue;
    servers.insert(servers.end(), unread.servers.begin(), unread.servers.end());
    // It may have begun to serve at any port of its addresses.
    servers.insert(servers.end(), unread.guises.begin(), unread.guises.end());
  }
  if (servers.size() == known) return;
  std::ranges::sort(servers);
  servers.erase(std::ranges::unique(servers).begin(), servers.end());
}

std::optional<std::vector<uint64_t>> Doubter::Untraced() const {
  if (caution_.wary_before == INT64_MIN && caution_.carried_from == 0) return std::nullopt;
  return caution_.servers;
}

void Doubter::NoteUntraced(const join::SeenServer& server) {
  if (LacksNothing(server.window)) caution_.servers_met.emplace(server.stream, server.key);
}

bool Doubter::MayLackCaller(const Skeleton& root, StreamId stream) {
  const Window began = WindowOf(root.start);
  const auto has_call = [&](WindowRange windows) {
    return windows.begin - kSkewWindows <= began && began < windows.end + kSkewWindows;
  };
  for (const Guise guise : root.guises) {
    const auto found = by_guise_.find(guise);
    if (found == by_guise_.end()) continue;
    for (const Caution::Unread* caller : found->second) {
      if (std::ranges::any_of(caller->windows, has_call)) return true;
    }
  }
  // A call is forgotten unless its callee's host says in each window that it is still at work.
  const auto own = by_stream_.find(stream);
  if (own != by_stream_.end() && began < own->second->windows.back().end && LooksTraced(root))
    return true;
  if (began >= caution_.wary_before) return false;
  const bool next_door = root.guises[0] == root.guises[1];
  if (next_door ? caution_.apart.contains(stream) : caution_.by_addresses) return false;
  return !caution_.open.contains(stream) && !caution_.clients.contains(root.guises[1]);
}

bool Doubter::LooksTraced(const Skeleton& root) {
  if (!traced_) traced_ = origins_.AllGuises();
  return std::ranges::any_of(root.guises, [&](Guise guise) { return traced_->contains(guise); });
}

}  // namespace stitch::linking
