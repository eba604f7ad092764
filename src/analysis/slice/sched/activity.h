// Keeps each thread's timeline, and each lock's timeline of holders. It knows nothing of requests.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

// For upkeep.h, which forgets and coarsens them.
inline Timeline& HistoryOf(Thread& thread) { return thread.sched.timeline; }
inline std::array<Timeline*, 2> HistoryOf(Object& lock) {
  return {&lock.futex.holders, &lock.futex.long_holders};
}

// For tasks/, which is told a task's steps by its scheduler and not by the kernel.
inline void NoteStep(Thread& task, Nanos time, Activity activity) {
  Timeline& timeline = task.sched.timeline;
  task.sched.state = activity.state;
  timeline.Append(timeline.empty() ? time : std::max(time, timeline.back().start), activity);
}
inline void NoteWoken(Thread& task, Nanos time) { task.sched.woken = time; }
inline void NoteDispatched(Thread& task, Nanos time) { task.sched.dispatched = time; }
inline Activity& LastSleep(Thread& task) { return task.sched.timeline.back().activity; }
// Its last wait for a lock ended before it parked, so this wait is for something else.
void TakeBackLockWait(Host& host, Thread& task);

bool IsEpoll(uint16_t syscall);

// The connection on which the sleeping thread awaits an answer, or null.
const Object* AwaitedPeer(Host& host, const Thread& thread);

// The thread is on a CPU. If no event said so, what it did since it was last seen is unknown.
void NoteRunning(Thread& thread, Nanos time);

void NoteBirth(Thread& child, Thread& parent, Nanos time);
// The thread begins a system call other than Op::kOther.
inline void NoteCall(Thread& thread) {
  thread.sched.wants_lock = thread.sched.queued = false;
  thread.sched.early_waker = 0;
}
// It has done more than try its last wait again.
inline void NoteProgress(Thread& thread) { thread.sched.retry = 0; }
inline void NotePoll(Thread& thread, const Event& entry) {
  thread.sched.timeout_bits =
      entry.flags & kTimed ? 1 + std::bit_width(static_cast<uint32_t>(entry.value)) : 0;
}

void EndPoll(Thread& thread, const Event& exit);

// The thread reads an answer that came at `arrived`. If it slept until a helper's poll had found
// that, it was waiting for its own socket.
void NotePolledFor(Thread& thread, Nanos arrived);

// The thread has just returned from a write to a connection, perhaps one of very many.
void NoteBusyWrite(Thread& thread, Nanos time);

void NoteEnd(Thread& thread, Nanos time);
void NoteCpuWait(Host& host, const Event& event);
void SwitchOut(Host& host, Thread& thread, const Event& event);
void SwitchIn(Thread& thread, const Event& event);

// The thread enters or leaves a sync. Its spans in between bear the call's number.
void NoteSync(Thread& thread, Nanos time, uint16_t syscall);

// `waker` is null for an interrupt. Returns whether that thread's own action ended a sleep.
bool Wake(Host& host, Thread* waker, Thread& thread);

// The sleep that has just ended turned out to be of another kind.
void Reclassify(Thread& thread, State from, State to);

// Whether a read of something that is no connection took in a timer's expiry or a signal. The sleep
// before it was then no wait for input.
bool NoteAlarm(Host& host, Thread& thread, const Object& source, const Event& read);

// Nobody has released the lock since the waiter came, so its holder can only be hinted at.
Thread* PresentHolder(Host& host, const Thread& waiter, const Object& lock);
// `last` is the one that was found last time, and is tried first.
Thread* FindByTid(Host& host, Id process, uint32_t tid, Id& last);
// The owner that the lock named when the waiter's last wait began, or null.
Thread* StoredOwner(Host& host, const Thread& waiter);

inline bool SleepsForALock(const Thread& thread) {
  return thread.sched.state == State::kMutex ||
         (thread.sched.state == State::kWait && thread.op == Op::kFutexWait &&
          thread.sched.awaited == Awaited::kLock);
}
// The owner of the lock that the thread sleeps for, if the owners of such locks lead to a circle.
const Thread* DeadlockedBy(Host& host, const Thread& waiter);

// One of its long sleeps has ended with a call still unanswered.
void AddSilence(Thread& thread, const Silence& silence);

// `about` is the thread or task whose stack it is.
void NoteSample(Host& host, const Event& sample, Id about);

// Whether the thread that the futex is waking was waiting for work.
inline void NoteFeed(Object& awaited, bool feed) { awaited.futex.feed = feed; }
// Returns the futex.
Object& EnterFutexWait(Host& host, Thread& thread, const Event& event);
void ExitFutexWait(Host& host, Thread& thread, const Event& event);
void EnterFutexWake(Host& host, Thread& thread, const Event& event);

}  // namespace stitch::slice
