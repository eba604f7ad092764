#include "analysis/skeleton/caution.h"

#include <algorithm>

#include "analysis/join/seam.h"
#include "analysis/join/tree.h"

namespace stitch::linking {

Doubter::Doubter(Caution& caution, const join::Origins& origins)
    : caution_(caution), origins_(origins) {
  for (const Caution::Unread& unread : caution.unread) {
    if (unread.windows.empty()) continue;
    by_stream_[unread.stream] = &unread;
    if (unread.stranger) strangers_.push_back(&unread);
    for (const Guise guise : unread.guises) by_guise_[guise].push_back(&unread);
  }
}

bool Doubter::Doubts(const Skeleton& root, join::Lot lot, bool proven) {
  if (proven) return false;
  // No later link will know more, so this doubt is final.
  if (lot.stream == join::kMissedStream && LooksTraced(root)) return true;
  if (MayLackCaller(root, lot.stream)) return true;
  if (caution_.carried_from != 0 && WindowOf(root.start) < caution_.carried_from &&
      LooksTraced(root))
    return true;
  if (std::exchange(last_entered_, lot.stream) != lot.stream) caution_.entered.insert(lot.stream);
  return false;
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

// One hop of each order is sample enough.
void Doubter::NoteCalled(const Plan& plan) {
  const auto is_callee = [](uint32_t tag) {
    return tag == join::TagOf(tag / 3, join::Role::kCallee);
  };
  for (const Task& task : plan) {
    for (const Order& order : task.orders) {
      if (!order.of_requests.empty() && is_callee(order.of_requests[0].tag))
        caution_.called.insert(order.lot.stream);
    }
  }
}

bool Doubter::MayLackCaller(const Skeleton& root, StreamId stream) {
  if (by_stream_.empty()) return false;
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
  if (!caution_.strangers_callees.contains(stream)) return false;
  // Earlier roots count too, or its callees would become entrances while it starts.
  return std::ranges::any_of(strangers_, [&](const Caution::Unread* one) {
    return began < one->windows.back().end + kSkewWindows;
  });
}

bool Doubter::LooksTraced(const Skeleton& root) {
  if (!traced_) traced_ = origins_.AllGuises();
  return std::ranges::any_of(root.guises, [&](Guise guise) { return traced_->contains(guise); });
}

}  // namespace stitch::linking
