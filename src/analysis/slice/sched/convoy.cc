#include "analysis/slice/sched/convoy.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <span>

namespace stitch::slice {
namespace {

constexpr int kPassesInAConvoy = 8;
constexpr size_t kMaxPassages = 256;
constexpr size_t kMaxReleases = 1024;
constexpr Nanos kLongSleep = 5 * kMillisecond;
constexpr Nanos kPoolLasts = 10 * kSecond;

// The latest first.
auto Since(std::vector<Passage>& passages, Nanos time) {
  auto first = passages.end();
  while (first != passages.begin() && first[-1].time >= time) --first;
  return std::span(first, passages.end()) | std::views::reverse;
}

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

// The start of the waker's last call, if it had then what the thread was waiting for, or kNever.
Nanos HeldSince(const Host& host, const Thread& waker, const Thread& thread) {
  const Job* job = host.jobs.Find(waker.work.job);
  if (job == nullptr || job->calls.empty()) return kNever;
  const OpenCall& open = *host.calls.Find(job->calls.back());
  const Call& call = open.call;
  const bool held = open.thread == waker.id && call.answered && waker.sched.relayed <= call.start &&
                    thread.sched.retry_since < call.end;
  return held ? call.start : kNever;
}

void MarkConvoy(Host& host, std::vector<Passage>& passages, Nanos convoy) {
  for (Passage& passage : Since(passages, convoy)) {
    if (passage.convoy != convoy || std::exchange(passage.pooled, true)) continue;
    if (Thread* thread = host.threads.Find(passage.thread)) MarkPooled(*thread, passage.time);
  }
}

// A lock's convoy is one chain, since a thread has one turn to pass on. One that lets a second
// sleeper through after a call has given back something that others had at the same time.
void NoteFork(Host& host, Passages& passages) {
  const Passage& last = passages.recent.back();
  bool forked = false;
  Id head = 0;
  for (const Passage& other : Since(passages.recent, last.convoy) | std::views::drop(1)) {
    if (other.convoy != last.convoy) continue;
    forked |= other.waker == last.waker;
    head = other.waker;
  }
  if (!forked || head == last.waker) return;
  MarkConvoy(host, passages.recent, last.convoy);
  if (const Thread* holder = host.threads.Find(head); holder != nullptr && IsHelper(*holder)) {
    passages.pool_holder = head;
    passages.pool_shown = host.now;
  }
}

// Threads that each make a call and then let a sleeper through were inside together if the calls
// overlap. Three show a pool. Two may hold a lock each.
void NoteOverlap(Host& host, std::vector<Passage>& passages, Nanos held_since) {
  absl::InlinedVector<const Passage*, 3> inside;
  for (const Passage& passage : Since(passages, held_since)) {
    if (passage.after_call && std::ranges::count(inside, passage.waker, &Passage::waker) == 0)
      inside.push_back(&passage);
    if (inside.size() < 3) continue;
    for (const Passage* one : inside) MarkConvoy(host, passages, one->convoy);
    return;
  }
}

void NotePassage(Host& host, const Thread& waker, Thread& thread) {
  Passages& passages = host.processes[thread.info.process].passages;
  std::vector<Passage>& recent = passages.recent;
  if (recent.size() == kMaxPassages) recent.erase(recent.begin(), recent.end() - kMaxPassages / 2);
  const Nanos held_since = HeldSince(host, waker, thread);
  Passage passage = {host.now, host.now, thread.id, waker.id, held_since != kNever};
  passage.pooled = waker.id == passages.pool_holder && host.now - passages.pool_shown < kPoolLasts;
  // A waker that was let through early in the thread's sleep had a turn of its own since.
  const Nanos midway = std::midpoint(thread.sched.retry_since, host.now);
  for (const Passage& earlier : Since(recent, waker.sched.relayed >= midway ? midway : kNever)) {
    if (earlier.thread != waker.id || earlier.convoy <= thread.sched.retry_since) continue;
    passage.convoy = earlier.convoy;
    passage.pooled = earlier.pooled;
  }
  recent.push_back(passage);
  const bool in_hand =
      thread.link.serving > 0 || (thread.work.attached && thread.work.resumed == 0);
  if (in_hand && host.now - thread.sched.retry_since >= kLongSleep) {
    if (passages.releases.size() == kMaxReleases)
      passages.releases.erase(passages.releases.begin(),
                              passages.releases.end() - kMaxReleases / 2);
    passages.releases.push_back(passage);
  }
  if (passage.pooled) MarkPooled(thread, host.now);
  if (!passage.after_call) return;
  NoteFork(host, passages);
  NoteOverlap(host, recent, held_since);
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
  NotePassage(host, waker, thread);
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
