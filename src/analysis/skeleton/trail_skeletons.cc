#include "analysis/skeleton/trail_skeletons.h"

#include "analysis/join/leads.h"

namespace stitch::linking {
namespace {

Window LastWindowOf(const Skeleton& trail, Window window) {
  return join::LastWindowOfTrail(window, trail.bits & Skeleton::kStall);
}

}  // namespace

void TrailSkeletons::Add(LotId lot, Bytes records) {
  if (records.empty()) return;
  OfWindow& held = windows_[lot.window];
  held.lots[lot.stream] = {lot, std::move(records)};
  held.by_connection.reset();
}

void TrailSkeletons::Remove(LotId lot) {
  const auto held = windows_.find(lot.window);
  if (held != windows_.end() && held->second.lots.erase(lot.stream) > 0)
    held->second.by_connection.reset();
}

std::span<const TrailSkeletons::Trail> TrailSkeletons::OfWindow::On(uint64_t connection,
                                                                    Window window) {
  if (by_connection) return (*by_connection)[Mix(connection)];
  std::vector<Trail> all;
  ForEach(
      [&](Held held) { all.push_back({held->link, LastWindowOf(*held.skeleton, window), held}); });
  const auto before = [](const Trail& a, const Trail& b) {
    const auto rank = [](const Trail& of) {
      return std::tuple(of.last, of.held->trail.precedence, of.held.name());
    };
    const auto order = join::OrderOf(a.link) <=> join::OrderOf(b.link);
    return std::is_eq(order) ? rank(a) < rank(b) : std::is_lt(order);
  };
  by_connection
      .emplace(all, 2 * all.size(), [](const Trail& of) { return Mix(of.link.connection); })
      .EditEach([&](std::span<Trail> some) {
        std::ranges::sort(some, before);
        return some.size();
      });
  return On(connection, window);
}

std::optional<Held> TrailSkeletons::Find(Link lead, Window window, const join::Run& run) {
  for (auto at = windows_.lower_bound(window - join::kTrailWindowsOfStall);
       at != windows_.end() && at->first <= run.Visible(window); ++at) {
    const std::span<const Trail> near = at->second.On(lead.connection, at->first);
    const Trail* trail = near.empty() ? nullptr : join::FindTrail(near, lead);
    if (trail != nullptr && trail->last >= window) return trail->held;
  }
  return std::nullopt;
}

void TrailSkeletons::Close(const join::Run& run) {
  for (auto& [window, held] : windows_) {
    if (!run.Reaches(window + join::kTrailWindows)) break;
    for (auto& [stream, some] : held.lots) {
      std::string kept;
      ForEachSkeleton(some.records.view(), [&](const Skeleton& trail) {
        if (!run.Reaches(LastWindowOf(trail, window))) kept += trail.record();
      });
      if (kept.size() == some.records.size()) continue;
      some.records = Bytes(std::move(kept));
      held.by_connection.reset();
    }
    std::erase_if(held.lots, [](const auto& one) { return one.second.records.empty(); });
  }
  std::erase_if(windows_, [](const auto& one) { return one.second.lots.empty(); });
}

}  // namespace stitch::linking
