#include "analysis/skeleton/gathering.h"

#include <absl/container/flat_hash_set.h>

#include "analysis/join/claimer.h"

namespace stitch::linking {
namespace {

using join::Role;

class Gatherer {
 public:
  Gatherer(const join::Run& run, TrailSkeletons& trails, std::map<Window, Gathering>& windows)
      : run_(run), trails_(trails), windows_(windows) {}

  void ClaimAll(join::Matcher& matcher) {
    join::Claimer claimer(*this, 0, run_, matcher);
    claimer.ClaimRoots();
    claimer.ServeAll(pulls_);
    for (auto& [window, notes] : claimer.TakeNotes()) windows_[window].notes = std::move(notes);
  }

  // The rest is for the Claimer.

  // Only the call that an open hop now waits for is followed, so a cycle cannot multiply the pulls.
  static std::span<const Skeleton::Call> RangesOf(const join::HopKey& key) {
    const Skeleton& hop = Skeleton::At(key.calls);
    if (!key.open()) return hop.ranges();
    const uint32_t awaited = hop.segments().back().call;
    return awaited == kNone ? hop.calls().first(0) : hop.calls().subspan(awaited, 1);
  }
  static void Prefetch(const join::HopKey& key) {
    __builtin_prefetch(key.calls.data() + offsetof(Skeleton, call_count));
    __builtin_prefetch(key.calls.data() + sizeof(Skeleton) + sizeof(Link));
  }
  void Ask(const join::Pull& pull) { pulls_.emplace_back() = pull; }

  void Take(const join::HeldHop& held, join::RootPlace root, Window window, join::Purpose purpose) {
    if (purpose == join::kDrop) return;
    const Held hop = Held::Of(held);
    Gathering& gathering = windows_[window];
    if (IsBooking(purpose)) return gathering.Book(*hop.skeleton, ReasonOf(purpose));
    const Role role = RoleOf(purpose);
    (role == Role::kRoot ? gathering.roots : gathering.others).emplace_back() = {hop, root.index,
                                                                                 role};
  }

  std::span<const Skeleton::Call> TakeTrail(const join::Pull& pull) {
    const Window window = pull.context.window;
    const std::optional<Held> trail = trails_.Find(pull.call.link, window, run_);
    if (!trail) return {};
    if (taken_trails_.emplace(window, pull.root.index, trail->skeleton).second)
      windows_[window].others.push_back({*trail, pull.root.index, Role::kOpen});
    return trail->skeleton->ranges();
  }

 private:
  const join::Run& run_;
  TrailSkeletons& trails_;
  std::map<Window, Gathering>& windows_;
  std::vector<join::Pull> pulls_;
  absl::flat_hash_set<std::tuple<Window, uint32_t, const Skeleton*>> taken_trails_;
};

}  // namespace

std::map<Window, Gathering> Gather(const join::Run& run, join::Matcher& matcher,
                                   TrailSkeletons& trails) {
  std::map<Window, Gathering> windows;
  Gatherer(run, trails, windows).ClaimAll(matcher);
  const Window end = run.everything ? join::Run::kEndOfTime : run.windows.end;
  matcher.ForEachOpenHop(end, [&](const join::HeldHop& held) {
    windows[run.Booking(held.window())].open_hops.push_back(Held::Of(held));
  });
  matcher.ForEachWaiting(end - kHorizonWindows, [&](const join::HeldHop& held) {
    windows[run.Booking(held.window() + kHorizonWindows)].Book(*Held::Of(held).skeleton,
                                                               Unmatched::kOverLimit);
  });
  return windows;
}

}  // namespace stitch::linking
