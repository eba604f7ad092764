// The part of the path that goes into the processes which were started for a request. Their time is
// the request's own.
//
// A sleep is replaced by what its waker did meanwhile, and so on. All threads on the way are asleep
// for that stretch, so none is met twice.
#include <algorithm>

#include "analysis/slice/path/path.h"
#include "analysis/slice/path/transfers.h"

namespace stitch::slice {
namespace {

constexpr int kMaxDepth = 32;
// A runtime may have a thread that looks for work this often, and wakes others for it.
constexpr Nanos kLongestTick = 20 * kMillisecond;

// The latest that the thread started, of those that lived at `time`. One that reads a pipe comes
// last, since it waits for another.
const Thread* LivingChild(Host& host, const Thread& parent, Nanos since, Nanos time) {
  const Thread* found = nullptr;
  const auto rank = [](const Thread& one) { return std::pair(one.op != Op::kRead, one.id); };
  host.threads.ForEach([&](const Thread& child) {
    if (!IsChild(&child, parent.info.process, since) || (child.ended && child.seen < time)) return;
    const Timeline& life = child.sched.timeline;
    if (life[0].activity.other == parent.id && life[1].start < time &&
        (found == nullptr || rank(child) > rank(*found)))
      found = &child;
  });
  return found;
}

}  // namespace

bool IsChild(const Thread* thread, Id process, Nanos since) {
  if (thread == nullptr || thread->info.process == process || thread->link.reads_requests)
    return false;
  const Timeline& life = thread->sched.timeline;
  return life.size() > 1 && life[0].activity.state == State::kUnborn && life[1].start >= since;
}

// Says whether the sleep was for such a process.
bool PathFinder::AddChild(Nanos begin, Nanos end, const Activity& wait) {
  const bool is_long = end - begin >= kLongWait;
  const bool outermost = family_.depth == 0;
  if (outermost && !(is_long && (wait.state == State::kPipe || wait.state == State::kPoll)))
    return false;
  const Thread* sleeper = host_.threads.Find(thread_);
  if (sleeper == nullptr || family_.depth == kMaxDepth || family_.spans <= 0) return false;
  if (outermost) {
    // A holder's wait may have begun before the request did.
    const Timeline& own = sleeper->sched.timeline;
    const Nanos began = own[std::max<ptrdiff_t>(own.Before(end), 0)].start;
    family_.parent = thread_;
    family_.process = sleeper->info.process;
    family_.since = behind_ != 0 ? began - kLongestPickUp : work_->start;
  }
  const Thread* child = host_.threads.Find(wait.other);
  if (!IsChild(child, family_.process, family_.since)) {
    // The wait goes on, or was called off. A child's poll may be for the output of its own child.
    const bool for_a_child =
        wait.state == State::kPipe || (!outermost && IsPoll(wait) && wait.other == 0 &&
                                       (end == host_.now || wait.state == State::kTimer));
    child = is_long && for_a_child ? LivingChild(host_, *sleeper, family_.since, end) : nullptr;
  }
  if (child == nullptr) return false;
  const Thread* starter = host_.threads.Find(child->sched.timeline[0].activity.other);
  const bool further = starter != nullptr && starter->info.process == child->info.process;
  ++family_.depth;
  thread_ = child->id;
  child->sched.timeline.WalkBack(begin, end, [&](Nanos from, Nanos to, const Activity& doing) {
    if (--family_.spans <= 0) return false;
    if (further && KindOf(doing.state) == Kind::kSleep && to - from < kLongestTick) {
      Add(from, to, {.actor = sleeper->id, .kind = Kind::kWait});
    } else if (doing.state != State::kUnborn) {
      AddOwn(from, to, doing);
    } else if (!AddChild(from, to, doing)) {
      return false;
    }
    end = from;
    return true;
  });
  thread_ = sleeper->id;
  --family_.depth;
  Add(begin, end, {.actor = family_.parent, .kind = Kind::kIpc});
  return true;
}

}  // namespace stitch::slice
