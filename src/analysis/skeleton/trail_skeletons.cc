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
  held.by_link.clear();
}

std::span<const TrailSkeletons::Trail> TrailSkeletons::OfWindow::Sorted(Window window) {
  if (!by_link.empty()) return by_link;
  ForEach([&](Held held) {
    by_link.push_back({held->link, LastWindowOf(*held.skeleton, window), held});
  });
  std::ranges::sort(by_link, [](const Trail& a, const Trail& b) {
    const auto rank = [](const Trail& of) {
      return std::tuple(of.last, of.held->trail.precedence, of.held.name());
    };
    const auto order = join::OrderOf(a.link) <=> join::OrderOf(b.link);
    return std::is_eq(order) ? rank(a) < rank(b) : std::is_lt(order);
  });
  return by_link;
}

std::optional<Held> TrailSkeletons::Find(Link lead, Window window, const join::Run& run) {
  const auto* trail = join::FindTrail<Trail>(windows_, lead, window, run.Visible(window));
  return trail != nullptr ? std::optional(trail->held) : std::nullopt;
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
      held.by_link = std::vector<Trail>();
    }
    std::erase_if(held.lots, [](const auto& one) { return one.second.records.empty(); });
  }
  std::erase_if(windows_, [](const auto& one) { return one.second.lots.empty(); });
}

}  // namespace stitch::linking
