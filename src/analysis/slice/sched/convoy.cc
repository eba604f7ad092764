#include "analysis/slice/sched/convoy.h"

#include <algorithm>

namespace stitch::slice {
namespace {

constexpr int kPassesInAConvoy = 8;
constexpr size_t kMaxReleases = 1024;
constexpr Nanos kLongSleep = 5 * kMillisecond;

// The sleep that ended at `woken` then names no object, so it is a plain wait.
void MarkPooled(Thread& thread, Nanos woken) {
  thread.sched.pooled |= thread.sched.relayed == woken;
  const ptrdiff_t index = thread.sched.timeline.Before(woken);
  if (index >= 0 && thread.sched.timeline[index].activity.state == State::kWait) {
    thread.sched.timeline[index].activity.object = 0;
  }
}

// A lock lets the next waiter through only when the last has had its turn. What lets three through
// at once is a pool. Two may be the waiters of two nested locks.
void NoteBurst(Host& host, Thread& waker, Thread& thread) {
  const auto at_once = [&](Id id) {
    const Thread* earlier = host.threads.Find(id);
    return earlier != nullptr && earlier->sched.relay != 0 && earlier->sched.relayer == waker.id &&
           thread.sched.retry_since < earlier->sched.relayed && id != thread.id;
  };
  const auto [last, before] =
      std::exchange(waker.sched.let_through, {thread.id, waker.sched.let_through[0]});
  if (last == before || !at_once(last) || !at_once(before)) return;
  for (const Id id : {before, last, thread.id}) {
    Thread& woken = *host.threads.Find(id);
    MarkPooled(woken, woken.sched.relayed);
  }
}

void NoteRelease(Host& host, const Thread& waker, const Thread& thread) {
  const bool in_hand =
      thread.link.serving > 0 || (thread.work.attached && thread.work.resumed == 0);
  if (!in_hand || host.now - thread.sched.retry_since < kLongSleep) return;
  std::vector<Passage>& releases = host.processes[thread.info.process].releases;
  if (releases.size() == kMaxReleases)
    releases.erase(releases.begin(), releases.end() - kMaxReleases / 2);
  releases.push_back({host.now, thread.id, waker.id});
}

// A semaphore that the thread last let through is usually the next to post serves as a lock.
void NotePost(const Host& host, Futex& futex, const Thread& waker, const Thread& thread) {
  const bool passed_on = std::exchange(futex.last_woken, thread.id) == waker.id;
  // A post with nobody waiting is not seen, so a sleeper that came since the last wake is no test.
  const bool queued = thread.sched.retry_since < std::exchange(futex.last_wake, host.now);
  if (futex.passes == kPassesInAConvoy || !(passed_on || queued)) return;
  futex.passes = std::max(futex.passes + (passed_on ? 1 : -2), 0);
  futex.missed |= !passed_on;
  futex.relay = futex.passes >= (futex.missed ? kPassesInAConvoy : 2);
}

}  // namespace

// Where the address names the sleeper, a lock shows as a convoy: each thread that is let through
// soon lets the next one through, which was asleep already. Two that wake each other are no convoy.
void NoteConvoy(Host& host, Thread& waker, Thread& thread) {
  Futex& futex = host.objects[thread.object].futex;
  waker.sched.retry = 0;  // It has done more than try again.
  if (futex.shared) return NotePost(host, futex, waker, thread);
  Object* earlier = host.objects.Find(std::exchange(waker.sched.relay, 0));
  const bool passed_on = earlier != nullptr && thread.id != waker.sched.relayer &&
                         thread.sched.retry_since < waker.sched.woken;
  thread.sched.relay = thread.object;
  thread.sched.relayed = host.now;
  thread.sched.relayer = waker.id;
  thread.sched.pooled = false;
  NoteRelease(host, waker, thread);
  if (thread.work.attached) {
    NoteBurst(host, waker, thread);
    if (passed_on && waker.sched.pooled) MarkPooled(thread, host.now);
  }
  // CPython's locks are shared. A word of one sleeper's is a condition's, as in a queue or pool.
  const bool condition =
      passed_on && host.objects[thread.object].info.label.ends_with("PyThread_acquire_lock_timed");
  if (passed_on && !thread.sched.pooled && !condition) futex.relay = earlier->futex.relay = true;
}

}  // namespace stitch::slice
