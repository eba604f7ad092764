// The part of the path that goes through tasks. Every wake between them is recorded, so it follows
// those and needs to guess nothing from slices.
#include <algorithm>
#include <array>
#include <ranges>

#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr int kMaxDepth = 24;
constexpr size_t kLookBack = 128;
// A caller that gives up resets its stream within this time, or within half of its wait.
constexpr Nanos kLongestCancel = kMillisecond;
constexpr size_t kMaxSpansBehind = 1024;

bool IsParked(State state) {
  return state == State::kWait || state == State::kSocket || state == State::kSleep;
}

// When the task last came out of a wait, before `time` and since `floor`.
Nanos AwakeSince(const Thread& task, Nanos floor, Nanos time) {
  size_t spans = 0;
  task.sched.timeline.WalkBack(floor, time, [&](Nanos from, Nanos, const Activity& doing) {
    if (!IsParked(doing.state)) time = from;
    return time == from && ++spans < kMaxSpansBehind;
  });
  return time;
}

}  // namespace

void PathFinder::WalkTasks() {
  const Work& work = *work_;
  WalkTask(work.handler != 0 ? work.handler : work.last_thread, work.start, 0);
}

// When the task began on the hop, or kNever.
Nanos PathFinder::JoinedAt(Id task) const {
  const auto first = std::ranges::find(work_->slices, task, &Slice::thread);
  return first != work_->slices.end() ? first->start : kNever;
}

// Explains the time from `floor` to the cursor by a task that works for the hop.
void PathFinder::WalkTask(Id id, Nanos floor, int depth) {
  const Thread* task = host_.threads.Find(id);
  if (task == nullptr) return WalkServant(id, floor, depth);
  const Timeline& timeline = task->sched.timeline;
  const Nanos joined = depth == 0 && JoinedAt(id) == kNever ? floor : JoinedAt(id);
  while (cursor_ > floor) {
    const ptrdiff_t index = timeline.Before(cursor_);
    if (index < 0) return WalkServant(id, floor, depth);
    const auto [start, activity] = timeline[index];
    const bool ended = index + 1 < std::ssize(timeline) && timeline[index + 1].start == cursor_;
    const bool by_member = (ended || activity.state == State::kUnborn) && depth < kMaxDepth &&
                           activity.other != 0 &&
                           (activity.state == State::kUnborn || activity.state == State::kWait) &&
                           JoinedAt(activity.other) < cursor_;
    const Nanos begin = std::max(floor, start);
    thread_ = id;
    if (by_member && (id != work_->handler || cursor_ > joined)) {
      WalkTask(activity.other, begin, depth + 1);
    } else if (cursor_ <= joined && KindOf(activity.state) != Kind::kRunqueue) {
      return WalkServant(id, floor, depth);
    } else if (IsParked(activity.state)) {
      WalkParked(begin, activity, ended, depth);
    } else {
      AddOwn(begin, cursor_, activity);
      cursor_ = begin;
    }
  }
}

// While a process is throttled, none of its tasks can wake another. If that was most of a wait, and
// tasks could not keep up, the chain of wakers says only who happened to run in between. Says
// whether it was so.
bool PathFinder::AddThrottledWait(const Thread& task, Nanos begin) {
  const ProcessTasks& process = host_.processes[task.info.process].tasks;
  if (process.behind <= work_->start) return false;
  const auto stops = process.ThrottlingsIn(begin, cursor_);
  Nanos throttled = 0;
  for (const Throttling& stop : stops)
    throttled += std::min(stop.end, cursor_) - std::max(stop.begin, begin);
  if (2 * throttled <= cursor_ - begin) return false;
  const Owner wait = {.actor = task.id, .kind = Kind::kWait};
  for (const Throttling& stop : stops | std::views::reverse) {
    const Nanos end = std::min(stop.end, cursor_);
    Add(end, cursor_, wait);
    cursor_ = std::max(stop.begin, begin);
    Add(cursor_, end, {.actor = task.id, .kind = Kind::kThrottled});
  }
  Add(begin, std::exchange(cursor_, begin), wait);
  return true;
}

// The call that a task's wait from `begin` to the cursor was for, or kNone.
size_t PathFinder::AwaitedCall(Nanos begin, const Activity& wait, bool ended) {
  if (wait.state == State::kSleep && AwaitedIn(wait, {begin, cursor_}) == Awaited::kTime)
    return kNone;
  size_t answered = kNone;
  size_t open = kNone;
  // Another task may have written the call before this one got to sleep.
  const auto is_first_wait_since = [&](Nanos time) {
    return time >= begin || (wait.state == State::kWait &&
                             AwakeSince(*host_.threads.Find(thread_), time, begin) <= time);
  };
  for (size_t i = FirstRecentCall(); i < calls_; ++i) {
    const Call& call = work_->calls[i];
    if (call.end <= begin) continue;
    const bool own = work_->call_threads[i] == thread_;
    // A connection that was dialled for the request may be left for another.
    const bool given_up = call.reason == Reason::kNoAnswer;
    if (call.size == 0 && !own && ended && !given_up) continue;
    // A hop that its client leaves ends the calls that are still out, and so does a process's exit.
    const bool cut_off =
        !ended && !call.answered && work_->end - call.end <= (call.end - begin) / 8;
    if (call.end <= cursor_ && !cut_off) {
      if (wait.state == State::kSocket && (own || wait.other != 0) &&
          (answered == kNone || call.end >= work_->calls[answered].end))
        answered = i;
    } else if (wait.state == State::kSocket || cut_off || (!ended && call.end >= work_->end) ||
               ((is_first_wait_since(call.start) || given_up) &&
                call.end - cursor_ < std::max(kLongestCancel, (cursor_ - begin) / 2))) {
      open = i;
    }
  }
  return answered != kNone ? answered : open;
}

void PathFinder::WalkParked(Nanos begin, const Activity& wait, bool ended, int depth) {
  const Id id = thread_;
  if (!ended && cursor_ == work_->end && work_->replied && id != work_->last_thread) {
    return WalkServant(work_->last_thread, begin, depth + 1);  // It had left the reply to that one.
  }
  if (const size_t call = AwaitedCall(begin, wait, ended); call != kNone) {
    // The end of a bare connect is seen only when its task gets to run.
    if (ended && work_->calls[call].size == 0 && AddThrottledWait(*host_.threads.Find(id), begin))
      return;
    WalkServant(wait.other != 0 ? wait.other : id, std::min(work_->calls[call].end, cursor_),
                depth + 1);
    thread_ = id;
    AddCall(call);
    if (thread_ != id) WalkServant(thread_, begin, depth + 1);
    return;
  }
  if (!ended && cursor_ == work_->end && depth == 0) {
    // The request hangs, perhaps because a task that it started does.
    for (const Slice& slice : work_->slices | std::views::reverse | std::views::take(kLookBack)) {
      const Thread* other = host_.threads.Find(slice.thread);
      if (other != nullptr && other->id != id && other->duty.role == Role::kChild &&
          (other->sched.state == State::kMutex || other->sched.state == State::kDisk))
        return WalkTask(other->id, begin, depth + 1);
    }
  }
  if (const Thread* reader =
          ended && wait.state == State::kSocket ? host_.threads.Find(wait.other) : nullptr) {
    // Since the input came, it has been in the hands of its reader.
    WalkServant(reader->id, AwakeSince(*reader, begin, cursor_), depth + 1);
    thread_ = id;
  }
  if (ended && wait.state == State::kWait && AddThrottledWait(*host_.threads.Find(id), begin))
    return;
  AddOwnSleep(begin, cursor_, ended ? wait : Activity{.state = wait.state});
  cursor_ = begin;
}

// The same for a task that the hop was waiting for, and that serves others too. What it does is a
// queue, and what it waits for is followed.
void PathFinder::WalkServant(Id id, Nanos floor, int depth) {
  const Thread* task = host_.threads.Find(id);
  while (cursor_ > floor) {
    const ptrdiff_t index = task != nullptr ? task->sched.timeline.Before(cursor_) : -1;
    if (index < 0) {
      Add(floor, std::exchange(cursor_, floor), {});
      return;
    }
    const auto [start, activity] = task->sched.timeline[index];
    const Nanos begin = std::max(floor, start);
    if (activity.state == State::kWait && AddThrottledWait(*task, begin)) continue;
    const bool passed_on = activity.state == State::kUnborn || activity.state == State::kWait ||
                           activity.state == State::kSocket;
    if (passed_on && activity.other != 0 && depth < kMaxDepth) {
      WalkServant(activity.other, begin, depth + 1);
      continue;
    }
    thread_ = id;
    // A connection that it was to accept had come, so it only lacked a carrier.
    AddQueued(begin, cursor_,
              activity.state == State::kIdle ? Activity{.state = State::kWoken} : activity);
    cursor_ = begin;
  }
}

}  // namespace stitch::slice
