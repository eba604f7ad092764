// The part of the path that says what a sleep was for, where its system call does not.
#include <algorithm>

#include "analysis/slice/path/path.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"

namespace stitch::slice {
namespace {

// Only some sleeps are sampled. Of other requests' at the same time, the most alike stands in.
const Sample* SampleOf(Host& host, const Thread& sleeper, Interval sleep, bool or_alike) {
  const auto own = host.samples.Of(sleeper.id);
  const auto at = std::ranges::lower_bound(own, sleep.end, {}, &Sample::end);
  if (at != own.end() && at[0].begin < sleep.end && at[0].stack != 0) return &*at;
  if (!or_alike) return nullptr;
  const Sample* best = nullptr;
  Nanos least = kNever;
  for (const Sample& one : host.samples.Between(sleep.begin, sleep.end + kLongestPickUp)) {
    const Nanos apart = std::abs(one.begin - sleep.begin) + std::abs(one.end - sleep.end);
    const Thread* other = one.serving && one.begin < sleep.end && apart < least
                              ? host.threads.Find(one.thread)
                              : nullptr;
    if (other != nullptr && other->info.process == sleeper.info.process)
      std::tie(best, least) = std::pair(&one, apart);
  }
  return best;
}

// Where no frames tell the protocol, a transaction still shows: the wakes lead back to a worker
// that awaited its own client's next word, and let go when that came.
bool WasKeptByASession(Host& host, Id waker, Interval wait) {
  constexpr int kMostSpans = 1024;
  bool kept = false;
  for (int spans = 0; const Thread* thread = host.threads.Find(std::exchange(waker, 0));) {
    const Object* client = host.objects.Find(thread->path.stint.client);
    if (client == nullptr || !IsWorker(*thread) || client->connection.framed() ||
        client->path.shared)
      break;
    thread->sched.timeline.WalkBack(wait.begin, wait.end, [&](Nanos from, Nanos to, auto& sleep) {
      if (sleep.state < State::kWait || to - from < kLongWait) return ++spans < kMostSpans;
      if (sleep.state == State::kWait) {
        waker = sleep.other;
      } else if (const Reading* input = FindInput(host, *thread, {from, to}, wait.end)) {
        kept = from == wait.begin && input->socket == client->id && input->asked != 0;
      }
      wait.end = to;
      return false;
    });
    if (++spans >= kMostSpans) break;
  }
  return kept;
}

}  // namespace

bool IsOfPython(const Object* word) {
  return word != nullptr && word->info.label.ends_with("PyThread_acquire_lock_timed");
}

bool IsSession(Host& host, const Thread* thread) {
  const Object* client = thread != nullptr ? host.objects.Find(thread->path.stint.client) : nullptr;
  return client != nullptr && client->path.database && IsWorker(*thread);
}

Awaited PathFinder::AwaitedIn(const Activity& wait, Interval time) const {
  const Thread* sleeper = host_.threads.Find(thread_);
  if (wait.awaited != Awaited::kUnknown || sleeper == nullptr) return wait.awaited;
  const Object* word = host_.objects.Find(wait.object);
  const std::string_view name = word != nullptr ? word->info.label : std::string_view();
  // No other lock than the interpreter's lies within that structure of Python. Its conditions give
  // each sleeper a word of its own.
  if (name.starts_with("_PyRuntime+") || name.ends_with("PGSemaphoreLock")) return Awaited::kLock;
  if (IsOfPython(word) && word->futex.crowded > time.begin - kSecond) return Awaited::kLock;
  if (IsSession(host_, sleeper) && IsSession(host_, host_.threads.Find(wait.other)))
    return Awaited::kLock;
  if (work_->end - work_->start < kLongWait) return Awaited::kUnknown;
  if (time.end - time.begin >= kLongWait && IsWorker(*sleeper) &&
      WasKeptByASession(host_, wait.other, time))
    return Awaited::kLock;
  const Sample* sample = SampleOf(host_, *sleeper, time, word != nullptr && !word->futex.shared);
  const Object* stack = sample != nullptr ? host_.objects.Find(sample->stack) : nullptr;
  if (stack != nullptr) return stitch::AwaitedIn(stack->info.label);
  // Each place at which threads sleep is sampled several times a second, and all were locks.
  const bool only_locks = std::ranges::any_of(host_.sched.sampled, [&](const SampledWaits& seen) {
    return seen.process == sleeper->info.process && seen.lock > time.begin - kSecond &&
           seen.other < time.begin - 2 * kSecond;
  });
  return only_locks && word != nullptr && wait.other != 0 && time.begin >= work_->read
             ? Awaited::kLock
             : Awaited::kUnknown;
}

// Only a timer ended the sleep. That is a loop's way to delay a request which then succeeds.
Owner PathFinder::OwnerOfTimer(Nanos begin, Nanos end, const Activity& sleep) {
  const Awaited awaited = sleep.object != 0 || thread_ >= kFirstTaskId
                              ? AwaitedIn(sleep, {begin, end})
                              : Awaited::kUnknown;
  Owner owner = {.actor = thread_, .syscall = sleep.syscall, .kind = Kind::kLock};
  if (awaited == Awaited::kLock) return owner;
  timer_ = std::max(timer_, end);
  owner.kind = Kind::kSleep;
  if (awaited != Awaited::kTime && (work_->failed || !IsEpoll(sleep.syscall)))
    owner.basis = Basis::kTimeOut;
  return owner;
}

// From when the hop's timer was seen to be set, it was not waiting for the call. Says whether that
// was before the cursor. A nearer timer may hide it, and then its length must be the known one.
bool PathFinder::AddEarlierTimer(const Thread& loop, const Call& call) {
  const Timeline& timeline = loop.sched.timeline;
  const auto alarm = std::ranges::equal_range(loop.sched.alarms, timer_, {}, &Alarm::time);
  Nanos set = alarm ? alarm[0].set / kTick * kTick : timer_;
  if (set < work_->read - kLongWait) return false;
  Nanos slept = 0;
  timeline.WalkBack(call.start, set, [&](Nanos from, Nanos to, const Activity& doing) {
    slept += IsPoll(doing) ? to - from : 0;
    return slept < kLongWait;
  });
  const bool usual = IsUsualDelay(host_, *work_, call, timer_ - call.start);
  if (slept < kLongWait) NoteDelayBeside(host_, *work_, call, timer_ - call.start);
  if (slept < kLongWait || (usual && MayAwaitOnlyItsTimer(loop)))
    set = std::max(call.start, work_->start);
  if (set >= cursor_) return false;
  AddTimer(set, cursor_, timeline[std::max<ptrdiff_t>(timeline.Before(timer_), 0)].activity);
  cursor_ = set;
  return true;
}

// Not if the poll that the answer ended would have outlasted that timer, which was then set later.
bool PathFinder::MayAwaitOnlyItsTimer(const Thread& loop) const {
  const ptrdiff_t index = loop.sched.timeline.Before(cursor_);
  const Span poll = index >= 0 ? loop.sched.timeline[index] : Span();
  return poll.activity.state != State::kPoll || TimesOutBy(poll.activity, poll.start, timer_);
}

}  // namespace stitch::slice
