// The part of the path in which a request's virtual thread was parked, for a time or at a lock. No
// thread stands for it meanwhile, so only the collector's word tells.
#include <algorithm>
#include <ranges>

#include "analysis/slice/path/path.h"
#include "base/core/sorted.h"

namespace stitch::slice {
namespace {

// By the request's next step, the virtual thread had gone on.
Nanos EndOf(const Parked& park, const Work& work) {
  Nanos end = park.length != 0 ? std::min(park.time + park.length, work.end) : work.end;
  for (const Call& call : work.calls) {
    // It may await an answer with a time limit, and parks for that in the same way.
    if (call.end > park.time) end = std::min(end, std::max(call.start, park.time));
  }
  const auto next = std::ranges::upper_bound(work.slices, park.time, {}, &Slice::start);
  const bool went_on = park.length == 0 && next != work.slices.end() && work.replied;
  return went_on ? std::min(end, next->start) : end;
}

}  // namespace

// Explains the time from the hop's first park to the cursor.
void PathFinder::WalkParks() {
  const Work& work = *work_;
  // A reply may end before the last of its request is read.
  const Nanos first = work.whole != kNever ? work.whole : work.read;
  const auto during = Between(host_.path.parks, first, work.end, &Parked::time);
  for (const Parked& park : during | std::views::reverse) {
    const Nanos end = park.socket == work.socket ? std::min(EndOf(park, work), cursor_) : 0;
    if (end - park.time < kLongWait) continue;
    Work later = work;
    later.start = later.read = end;
    work_ = &later;
    WalkThreads();
    work_ = &work;
    cursor_ = park.time;
    // The carrier that last had the request stands for it.
    for (const Slice& slice : RecentSlices()) thread_ = slice.thread;
    const Owner own = {.actor = thread_, .kind = park.at_lock ? Kind::kLock : Kind::kSleep};
    const Thread* holder = host_.threads.Find(park.owner);
    if (holder == nullptr) {
      Add(park.time, end, own);
      continue;
    }
    holder->sched.timeline.Survey(park.time, end, [&](Nanos from, Nanos to, const Activity& doing) {
      AddHeld(from, to,
              {thread_, 0, holder->id, doing.syscall, Kind::kLock, KindOf(doing.state),
               Basis::kForAPart});
    });
  }
}

}  // namespace stitch::slice
