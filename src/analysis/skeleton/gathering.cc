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

  static std::span<const CallRange> RangesOf(const join::HopKey& key) {
    return Skeleton::At(key.calls).ranges();
  }
  static void Prefetch(const join::HopKey& key) {
    __builtin_prefetch(key.calls.data());
    __builtin_prefetch(key.calls.data() + sizeof(Skeleton) + sizeof(Link));
  }
  void Ask(const join::Pull& pull) { pulls_.emplace_back() = pull; }

  void Take(const join::HeldHop& held, join::RootPlace root, Window window, join::Purpose purpose) {
    if (purpose == join::kDrop) return;
    const Held hop = Held::Of(held);
    if (last_ == nullptr || last_->first != window) last_ = &*windows_.try_emplace(window).first;
    Gathering& gathering = last_->second;
    if (IsBooking(purpose)) return gathering.Book(*hop.skeleton, ReasonOf(purpose));
    const Role role = RoleOf(purpose);
    (role == Role::kRoot ? gathering.roots : gathering.others).emplace_back() = {
        hop, hop->id, hop->bytes, root.index, role};
    if (role == Role::kRoot) gathering.events.emplace_back() = hop->events;
    if (role == Role::kCallee) gathering.events[root.index] += hop->events;
  }

  std::span<const CallRange> TakeTrail(const join::Pull& pull) {
    const Window window = pull.context.window;
    const std::optional<Held> trail = trails_.Find(pull.call.link, window, run_);
    if (!trail) return {};
    if (taken_trails_.emplace(window, pull.root.index, trail->skeleton).second)
      windows_[window].others.push_back(
          {*trail, (*trail)->id, (*trail)->bytes, pull.root.index, Role::kOpen});
    return trail->skeleton->ranges();
  }

 private:
  const join::Run& run_;
  TrailSkeletons& trails_;
  std::map<Window, Gathering>& windows_;
  std::pair<const Window, Gathering>* last_ = nullptr;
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
