#include "analysis/slice/sched/activity.h"

#include <sys/signalfd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "analysis/slice/connections.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/syscall.h"

namespace stitch::slice {
namespace {

// A thread that runs for longer than this between two sleeps did more than try again.
constexpr Nanos kLongestRetry = 200 * kMicrosecond;
// A woken waiter that gets no CPU for longer than this is held up by that, not by the lock.
constexpr Nanos kLongestHandOver = kMillisecond;
constexpr Nanos kLongHold = 500 * kMicrosecond;
// A thread that has not been in an epoll for so long may have begun another kind of loop.
constexpr Nanos kLongestHandler = 60 * kSecond;
constexpr size_t kMaxSpansPerRetry = 8;
constexpr ptrdiff_t kMaxSpansPerHold = 4096;

[[gnu::always_inline]] inline void Become(Thread& thread, Nanos time, Activity activity) {
  thread.sched.state = activity.state;
  thread.sched.timeline.Append(time, activity);
}

uint16_t SyncOf(const Thread& thread) {
  return thread.op == Op::kSync ? thread.syscall : Segment::kNoSyscall;
}

bool Asleep(State state) { return state >= State::kDisk; }

State SleepInIo(Host& host, const Thread& thread) {
  const Object* object = host.objects.Find(thread.object);
  if (object == nullptr) return State::kWait;
  if (IsConnection(object->info)) return State::kSocket;
  if (IsChannel(object->info)) return State::kPipe;
  return object->info.kind == ObjectKind::kFile ? State::kDisk : State::kWait;
}

bool RestsInEpoll(const Thread& thread) {
  return thread.sched.epolled != 0 && thread.entered - thread.sched.epolled <= kLongestHandler;
}

// In a loop on epoll, a poll of another kind is a handler's. It blocks the loop until a peer
// answers or its time runs out.
bool BlocksItsLoop(const Thread& thread) {
  return thread.link.juggles && !IsEpoll(thread.syscall) && RestsInEpoll(thread);
}

State SleepOf(Host& host, const Thread& thread) {
  switch (thread.op) {
    case Op::kRead:
    case Op::kWrite:
    case Op::kPeek:
      return SleepInIo(host, thread);
    case Op::kAccept:
      return State::kIdle;
    case Op::kConnect:
      return State::kSocket;
    case Op::kPoll:
      return BlocksItsLoop(thread) ? State::kSocket : State::kPoll;
    case Op::kUring:
      return State::kPoll;
    case Op::kFutexWait:
      return thread.sched.wants_lock ? State::kMutex : State::kWait;
    case Op::kSleep:
      return State::kSleep;
    case Op::kSync:
      return State::kDisk;
    case Op::kFileLock:
      return State::kBlocked;
    case Op::kWaitChild:
      return State::kPipe;
    default:
      return State::kWait;
  }
}

// A thread that wakes, finds the lock taken or its timeout passed, and sleeps again has waited all
// along. Takes back the spans since its last sleep, and says whether it did.
bool MergeRetry(Thread& thread, Nanos time, const Activity& sleep) {
  if (thread.sched.retry != sleep.object || time - thread.sched.dispatched > kLongestRetry)
    return false;
  const ptrdiff_t index = thread.sched.timeline.Before(thread.sched.retry_since + 1);
  if (index < 0 || thread.sched.timeline.size() - index > kMaxSpansPerRetry) return false;
  Activity& earlier = thread.sched.timeline[index].activity;
  if (earlier.object != sleep.object || !Asleep(earlier.state)) return false;
  earlier = sleep;
  thread.sched.timeline.Truncate(index + 1);
  thread.sched.state = sleep.state;
  return true;
}

// A thread that has replied keeps that job until it turns to another.
bool HasARequestInHand(Host& host, const Thread& thread) {
  if (thread.link.serving > 0) return true;
  if (!thread.work.attached || thread.work.resumed != 0) return false;
  Job* job = host.jobs.Find(thread.work.job);
  const OpenHop* hop = job != nullptr ? HopOf(host, *job) : nullptr;
  return !thread.link.replies || (job != nullptr && (hop == nullptr || hop->serving));
}

void FallAsleep(Host& host, Thread& thread, Nanos time) {
  const bool on_object = thread.op == Op::kFutexWait || thread.op == Op::kFileLock;
  Activity sleep = {0, on_object ? thread.object : 0, thread.syscall, SleepOf(host, thread)};
  if (thread.op == Op::kFutexWait) {
    sleep.awaited = thread.sched.awaited;
    sleep.timed = thread.sched.timed;
  }
  if (thread.op == Op::kPoll && sleep.state == State::kPoll)
    sleep.timeout_bits = thread.sched.timeout_bits;
  if (thread.op == Op::kWrite && sleep.state == State::kSocket) [[unlikely]] {
    const Reason unsent = host.objects.Find(thread.object)->path.unsent;
    sleep.reason = unsent == Reason::kClosedWindow ? unsent : Reason::kFullSendBuffer;
  }
  thread.slept = true;
  thread.sched.served = thread.op == Op::kFutexWait && HasARequestInHand(host, thread);
  if (on_object && MergeRetry(thread, time, sleep)) return;
  thread.sched.retry = 0;
  thread.sched.retry_since = time;
  Become(thread, time, sleep);
}

// Whether `waker` woke the thread on purpose, rather than by delivering a packet in passing.
bool Caused(Host& host, const Thread& waker, const Thread& thread) {
  if (waker.op == Op::kFutexWake) {
    return thread.op == Op::kFutexWait && waker.object == thread.object;
  }
  if (thread.op == Op::kFutexWait && thread.sched.wants_lock) return false;
  if (waker.op != Op::kWrite && waker.op != Op::kRead) return waker.op != Op::kConnect;
  const Object* object = host.objects.Find(waker.object);
  return object == nullptr || !IsConnection(object->info);
}

// The thread's last sleep is being ended. Those before it that only a timer ended, and for which
// `is_round` holds, were earlier rounds of the same wait.
void JoinRounds(Timeline& timeline, Nanos since, auto is_round) {
  constexpr size_t kMostSpans = 1024;
  const size_t first = timeline.size() - std::min(timeline.size(), kMostSpans);
  for (size_t i = timeline.size() - 1, next = i; i > first && timeline[i - 1].start >= since; --i) {
    Activity& earlier = timeline[i - 1].activity;
    if (!Asleep(earlier.state)) continue;
    const Nanos length = timeline[i].start - timeline[i - 1].start;
    if (earlier.other != 0 || !is_round(earlier, length, timeline[next].start - timeline[i].start))
      return;
    earlier = timeline.back().activity;
    next = i - 1;
  }
}

// A poll that another thread ends with a signal was a wait for that thread.
void BlockedSinceMarker(Thread& thread) {
  thread.sched.timeline.back().activity.state = State::kBlocked;
  JoinRounds(thread.sched.timeline, thread.work.marked,
             [](const Activity& earlier, Nanos, Nanos) { return IsPoll(earlier); });
}

// A request may wait on one futex in rounds, and look whether its client has left between them.
void WaitedInRounds(const Host& host, Thread& thread) {
  constexpr Nanos kLongerThanALook = 64;
  const Span last = thread.sched.timeline.back();
  JoinRounds(thread.sched.timeline, 0, [&](const Activity& earlier, Nanos length, Nanos look) {
    return earlier.timed && earlier.object == last.activity.object &&
           earlier.awaited == last.activity.awaited && length > kLongerThanALook * look &&
           length + kLongWait >= host.now - last.start;
  });
}

// A loop's own poll ends when input comes. One that slept on, until another process woke it, was
// not watching the loop's connections: it was a wait for that process, such as a child.
bool IgnoredInput(Host& host, const Thread& waker, const Thread& loop) {
  if (!loop.link.juggles || waker.info.process == loop.info.process ||
      host.now - loop.entered < kLongWait) {
    return false;
  }
  return std::ranges::any_of(host.exchange.unread, [&](Id id) {
    const Object* socket = host.objects.Find(id);
    return socket != nullptr && !socket->closed && !ArrivalsAt(*socket).empty() &&
           (socket->user == loop.info.process || (socket->user == 0 && socket->info.accepted)) &&
           host.now - ArrivalsAt(*socket)[0].time >= kLongWait;
  });
}

void NoteSilence(Host& host, Thread& thread) {
  const Object* socket = AwaitedPeer(host, thread);
  if (const Object* last = host.objects.Find(thread.path.asking);
      socket == nullptr && last != nullptr && last->path.failed > last->path.wrote)
    return AddSilence(thread, {host.now, {}, last->info.remote, last->path.failed});
  if (socket == nullptr || !ArrivalsAt(*socket).empty()) return;
  AddSilence(thread, {host.now,
                      {WriterKey(socket->info.key, true), socket->path.last_byte + 1},
                      socket->info.remote});
}

// The sleep then names no object: whatever else that word is used for, this was for news.
void MarkAsNews(Thread& thread) {
  thread.sched.got_news = true;
  const ptrdiff_t index = thread.sched.timeline.Before(thread.sched.released);
  if (index >= 0 && thread.sched.timeline[index].activity.state == State::kWait)
    thread.sched.timeline[index].activity.object = 0;
}

// `waker` ends the thread's sleep on a futex that is no lock's word. Three that it lets through at
// once have been given news, and so has whomever they pass that on to.
void NoteRelease(Host& host, Thread& waker, Thread& thread) {
  constexpr Nanos kLongSleep = 5 * kMillisecond;
  ThreadSched& own = thread.sched;
  waker.sched.retry = 0;  // It has done more than try again.
  if (host.objects[thread.object].futex.shared) return;
  const Id releaser = std::exchange(waker.sched.releaser, 0);
  std::tie(own.released, own.releaser, own.got_news) = std::tuple(host.now, waker.id, false);
  if (own.served && host.now - own.retry_since >= kLongSleep)
    Remember(host.processes[thread.info.process].releases, {host.now, thread.id, waker.id}, 8192);
  if (!thread.work.attached) return;
  const auto at_once = [&](Id id) {
    const Thread* earlier = host.threads.Find(id);
    return earlier != nullptr && earlier->sched.releaser == waker.id &&
           own.retry_since < earlier->sched.released && id != thread.id;
  };
  const auto [last, before] =
      std::exchange(waker.sched.let_through, {thread.id, waker.sched.let_through[0]});
  if (last != before && at_once(last) && at_once(before)) {
    for (const Id id : {before, last, thread.id}) MarkAsNews(*host.threads.Find(id));
  }
  if (waker.sched.got_news && releaser != 0 && releaser != thread.id &&
      own.retry_since < waker.sched.woken)
    MarkAsNews(thread);
}

// The thread's wait for a CPU ends. Untraced tasks may have had that CPU for only the last of it.
void EndWaitForCpu(Timeline& timeline, const Event& switch_in) {
  Span& wait = timeline.back();
  wait.activity.other = switch_in.object;
  if (switch_in.position == 0) return;
  const Nanos untraced_since = switch_in.time - std::max(switch_in.value, 0) * kUntracedUnit;
  if (untraced_since - wait.start < 2 * kUntracedUnit) return;
  Activity last = wait.activity;
  last.object = 0;
  wait.activity.other = switch_in.position;
  timeline.Append(untraced_since, last);
}

// Lock words hold 2 or 3 while contended, or have the top bit set, or hold an owner. Condition
// variables and semaphores count, so they pass through those values only by chance. musl's do not:
// its condition variable sleeps on a 2 in the waiter's stack, and its semaphore on the top bit
// alone. Much sleeps on -1, and there the collector marks a lock. Readers of Rust's lock sleep on
// all bits but the top one while a writer has it, and on the top two and a count while one waits.
bool LooksLikeLock(const Event& event) {
  if (event.flags & kFutexPi) return true;
  if (event.flags & kFutexBitset) {
    return event.value == 2 || event.value == 3 || event.value == INT32_MAX ||
           static_cast<uint32_t>(event.value) >> 16 == 0xc000;
  }
  if (event.value == 2) return !(event.flags & kFutexOnStack);
  if (event.value == -1) return AwaitedOf(event) == Awaited::kLock;
  return event.value < 0 && event.value != INT32_MIN;
}

// The collector reads an owner where glibc's mutex has one, and other locks may have any data
// there. glibc sleeps in FUTEX_WAIT for ever, or in FUTEX_WAIT_BITSET until a deadline. Rust's and
// others' locks use the other two forms.
bool StoresItsOwner(const Event& wait) {
  return AwaitedOf(wait) == Awaited::kLock || (wait.flags & kFutexPi) ||
         !(wait.flags & kFutexBitset) == !(wait.flags & kTimed);
}

// The futex that the call is about. A condition variable alternates between two adjacent words,
// which count as one from the time that a thread uses one after the other.
Object& FutexOf(Host& host, Thread& thread, const Event& event) {
  Object* object = &host.objects[event.object];
  object->seen = event.time;
  if (object->futex.counter && object->futex.twin == 0 && thread.sched.last_counter != object->id) {
    Object* last = host.objects.Find(thread.sched.last_counter);
    if (last != nullptr && (last->info.key ^ object->info.key) == 4 && last->futex.twin == 0 &&
        last->info.process == object->info.process) {
      object->futex.twin = last->futex.twin = std::min(object->id, last->id);
    }
  }
  if (object->futex.counter) thread.sched.last_counter = object->id;
  if (Object* twin = object->futex.twin != 0 ? host.objects.Find(object->futex.twin) : nullptr) {
    object = twin;
    object->seen = event.time;
  }
  thread.object = object->id;
  return *object;
}

// A runtime that tells what is awaited gives each thread a word of its own. When the thread ends,
// the word goes to a new one.
void NoteSleeper(Host& host, Futex& futex, const Thread& thread) {
  if (futex.sleeper != thread.id) {
    const Thread* former = host.threads.Find(std::exchange(futex.sleeper, thread.id));
    futex.shared |= former != nullptr && !former->ended;
  }
  if (thread.sched.awaited != Awaited::kUnknown) futex.shared = false;
}

// The whole of a call that waits for a lock is part of the wait, even if it never slept. Only a
// long wait for a CPU is left as that.
void CountCallAsWait(Thread& thread, Nanos time) {
  Timeline& timeline = thread.sched.timeline;
  const Activity wait = {0, thread.object, thread.syscall, State::kMutex};
  size_t kept = timeline.size();
  for (Nanos end = time; kept > 0; end = timeline[--kept].start) {
    const Span& span = timeline[kept - 1];
    if (span.activity.state != State::kMutex && end - span.start > kLongestHandOver &&
        span.activity.state != State::kRunning) {
      return;
    }
    if (span.start <= thread.entered) break;
  }
  if (kept == 0) return;
  const Activity running = timeline.back().activity;
  timeline.Truncate(kept);
  if (timeline.back().activity.state != State::kMutex) timeline.Append(thread.entered, wait);
  thread.sched.retry_since = timeline.back().start;
  thread.sched.dispatched = time;
  thread.slept = true;
  timeline.Append(time, running);
}

// Gives the stretch since the last release to `holder`, less the part in which it was itself still
// waiting: the lock was then free and being handed over.
void RecordHold(Object& lock, const Thread& holder, Nanos time) {
  Futex& futex = lock.futex;
  const Timeline& history = holder.sched.timeline;
  const ptrdiff_t last = history.Before(time);
  ptrdiff_t first = last;
  bool handed_over = false;
  for (; first >= 0 && last - first < kMaxSpansPerHold; --first) {
    const Activity& activity = history[first].activity;
    handed_over = activity.object == lock.id;
    if (handed_over || history[first].start <= futex.released) break;
  }
  Nanos begin = futex.released;
  if (handed_over) ++first;
  if (first >= 1 && first <= last && history[first].activity.state == State::kWoken &&
      history[first - 1].activity.object == lock.id) {
    handed_over = true;
    while (first <= last && history[first].activity.state == State::kWoken) ++first;
  }
  if (handed_over) {
    futex.holders.Append(begin, {.state = State::kWoken});
    begin = first <= last ? std::max(begin, history[first].start) : time;
  }
  const bool forgotten = first < 0 || last - first >= kMaxSpansPerHold;
  if (forgotten) first = std::max<ptrdiff_t>(0, last + 1 - kMaxSpansPerHold);
  const auto name = static_cast<Id>(HashBytes(holder.info.name, holder.info.process));
  const auto record = [&](Timeline& holders) {
    if (forgotten) holders.Append(begin, {.other = holder.id});
    for (ptrdiff_t index = first; index <= last; ++index) {
      const Activity& doing = history[index].activity;
      const Nanos length = (index < last ? history[index + 1].start : time) - history[index].start;
      holders.Append(std::max(begin, history[index].start),
                     {holder.id, name, doing.syscall, AsHolder(doing, length)});
    }
    holders.Append(time, {});
  };
  record(futex.holders);
  if (time - begin >= kLongHold) record(futex.long_holders);
}

// A wake on another futex than the one that the thread went to sleep on. It waits for several, or
// the last call on its own futex moved it there, as musl does from a condition variable to its
// mutex. From then on it has waited for that lock.
void FollowToFutex(Host& host, const Thread& waker, Thread& thread) {
  Object* const own = thread.object == 0 ? &host.objects[0] : host.objects.Find(thread.object);
  Object* const lock = host.objects.Find(waker.object);
  if (own == nullptr || lock == nullptr || !thread.sched.queued) return;
  own->futex.waiters -= own->futex.waiters > 0;
  const bool held_for_others = lock->futex.waiters++ > 0;
  thread.object = lock->id;
  if (!Asleep(thread.sched.state)) return;
  const Nanos moved = own->futex.released;
  thread.sched.wants_lock = own->id != 0 && moved > thread.entered && !own->futex.counter;
  if (!thread.sched.wants_lock) {
    thread.sched.timeline.back().activity = {0, lock->id, thread.syscall, State::kWait};
    thread.sched.state = State::kWait;
    return;
  }
  Become(thread, std::max(moved, thread.sched.timeline.back().start),
         {0, lock->id, thread.syscall, State::kMutex});
  if (held_for_others) return;
  Timeline& holders = lock->futex.holders;
  lock->futex.released = holders.empty() ? moved : std::max(moved, holders.back().start);
  RecordHold(*lock, waker, host.now);
  lock->futex.released = host.now;
}

// A waiter that gives up is done with the lock before any release can say who held it.
void RecordUnfinishedHold(Host& host, const Thread& waiter, Object& lock) {
  // Only a mutex says who owns it. The last to be let into a read-write lock may have left unseen.
  if (waiter.sched.owner_hint == 0 || lock.futex.offset != 0) return;
  const Thread* holder = PresentHolder(host, waiter, lock);
  if (holder == nullptr || holder == &waiter) return;
  RecordHold(lock, *holder, host.now);
  lock.futex.released = host.now;
  lock.futex.acquirer = holder->id;
}

// The thread's last sleep was for a disk, which the event's other thread kept busy.
void NoteDiskUser(Host& host, const Event& event) {
  Thread* thread = host.threads.Find(event.object);
  const Thread* user = host.threads.Find(event.position);
  if (thread == nullptr || user == nullptr || user->info.process == thread->info.process) return;
  Timeline& timeline = thread->sched.timeline;
  const ptrdiff_t index =
      timeline.Before(Asleep(thread->sched.state) ? host.now : thread->sched.woken);
  if (index >= 0 && timeline[index].activity.state == State::kDisk)
    timeline[index].activity.object = user->id;
}

}  // namespace

bool IsEpoll(uint16_t syscall) {
  return syscall == sys::epoll_wait || syscall == sys::epoll_pwait || syscall == sys::epoll_pwait2;
}

const Object* AwaitedPeer(Host& host, const Thread& thread) {
  const State state = thread.sched.state;
  const bool for_peer = state == State::kSocket || (state == State::kPoll && !thread.link.juggles);
  const Object* socket = for_peer ? host.objects.Find(thread.path.asking) : nullptr;
  if (socket == nullptr || socket->closed) return nullptr;
  // What a broker has sent since may answer nothing.
  const bool listens = thread.link.drained == socket->id && CarriesMessages(*socket);
  return socket->path.asker == thread.id || listens ? socket : nullptr;
}

void NoteRunning(Thread& thread, Nanos time) {
  // A gap leaves no state. Any other should have ended with a switch.
  const bool missed = thread.sched.state != State::kUnknown;
  if (!thread.sched.timeline.empty()) {
    thread.sched.timeline.back().activity = {.reason =
                                                 missed ? Reason::kMissedSwitch : Reason::kNone};
  }
  Become(thread, time, {.state = State::kRunning});
}

void NoteSync(Thread& thread, Nanos time, uint16_t syscall) {
  thread.sched.synced = time;
  Become(thread, time, {0, thread.sched.timeline.back().activity.object, syscall, State::kRunning});
}

void NoteBirth(Thread& child, Thread& parent, Nanos time) {
  if (parent.syscall != Segment::kNoSyscall) parent.sched.fork_syscall = parent.syscall;
  if (!child.sched.timeline.empty()) return;
  const bool by_task = parent.carrier.task != 0 && child.info.process != parent.info.process;
  Become(child, 0, {.other = by_task ? parent.carrier.task : parent.id, .state = State::kUnborn});
  Become(child, time, {.state = State::kWoken});
}

void NoteBusyWrite(Thread& thread, Nanos time) {
  constexpr Nanos kLeastWriting = 500 * kMicrosecond;
  ThreadSched& sched = thread.sched;
  if (sched.state != State::kRunning || sched.timeline.empty()) return;
  auto& [start, run] = sched.timeline.back();
  if (std::exchange(sched.writing_run, start) != start) sched.writing = 0;
  sched.writing += time - std::max(thread.entered, start);
  run.writing = sched.writing >= kLeastWriting && 3 * sched.writing >= time - start;
  run.syscall = run.writing ? thread.syscall : Segment::kNoSyscall;
}

void SwitchOut(Host& host, Thread& thread, const Event& event) {
  switch (static_cast<Off>(event.flags)) {
    case Off::kSleeping:
      // The kernel has stalled it, whatever its call is meant to wait for.
      if (event.value != 0 && thread.op != Op::kFutexWait && thread.op != Op::kFileLock)
        return Become(thread, event.time, {.syscall = thread.syscall, .state = State::kStalled});
      return FallAsleep(host, thread, event.time);
    case Off::kDisk: {
      // A parent that lends its memory to a child sleeps, until the exec, as if for a disk.
      const bool lends =
          thread.sched.fork_syscall != 0 && thread.syscall == thread.sched.fork_syscall;
      return Become(thread, event.time,
                    {0, 0, thread.syscall, lends ? State::kPipe : State::kDisk});
    }
    case Off::kThrottled: {
      const auto why = static_cast<Reason>(event.value);
      return Become(thread, event.time,
                    {.state = State::kThrottled, .reason = IsStop(why) ? why : Reason::kNone});
    }
    default:
      return Become(thread, event.time, {.object = event.object, .state = State::kPreempted});
  }
}

void SwitchIn(Thread& thread, const Event& event) {
  if (thread.sched.state == State::kWoken) {
    EndWaitForCpu(thread.sched.timeline, event);
    thread.sched.dispatched = event.time;
  } else if (thread.sched.state == State::kPreempted) {
    EndWaitForCpu(thread.sched.timeline, event);
  } else if (Asleep(thread.sched.state)) {
    thread.sched.timeline.back().activity.other = thread.sched.early_waker;
    thread.sched.woken = thread.sched.dispatched = event.time;
  }
  thread.sched.early_waker = 0;
  Become(thread, event.time, {0, event.object, SyncOf(thread), State::kRunning});
}

bool Wake(Host& host, Thread* waker, Thread& thread) {
  if (waker != nullptr && waker->op == Op::kFutexWake && thread.op == Op::kFutexWait &&
      waker->object != thread.object) [[unlikely]]
    FollowToFutex(host, *waker, thread);
  const bool caused = waker != nullptr && waker != &thread && Caused(host, *waker, thread);
  if (!Asleep(thread.sched.state) && thread.sched.state != State::kUnknown) {
    if (caused) thread.sched.early_waker = waker->id;
    return caused;
  }
  if (caused && thread.sched.state != State::kUnknown) {
    Activity& sleep = thread.sched.timeline.back().activity;
    sleep.other = waker->id;
    thread.sched.poller_polled = IsHelper(*waker) ? waker->sched.polled : 0;
    if (sleep.state == State::kSocket && thread.op == Op::kPoll) {  // It was for no peer.
      sleep.state = State::kPoll;
      sleep.timeout_bits = thread.sched.timeout_bits;
    }
    if (sleep.state == State::kPoll && waker->op == Op::kSignal) BlockedSinceMarker(thread);
    if (sleep.state == State::kPoll && IgnoredInput(host, *waker, thread)) {
      sleep.state = State::kPipe;
      sleep.timeout_bits = 0;
    }
    if (sleep.state == State::kWait && sleep.timed && thread.link.serving > 0)
      WaitedInRounds(host, thread);
    if (sleep.awaited == Awaited::kLock) waker->sched.unlocked = host.now;
    if (sleep.state == State::kWait && sleep.object != 0) NoteRelease(host, *waker, thread);
  }
  const bool rested = thread.sched.state >= State::kWait && !thread.sched.timeline.empty() &&
                      host.now - thread.sched.timeline.back().start >= kLongWait;
  if (rested && !caused && thread.path.asking != 0) NoteSilence(host, thread);
  thread.sched.rested = rested ? host.now : thread.sched.rested;
  thread.sched.woken = host.now;
  Become(thread, host.now, {.syscall = SyncOf(thread), .state = State::kWoken});
  return caused;
}

void Reclassify(Thread& thread, State from, State to) {
  const ptrdiff_t index = thread.sched.timeline.Before(thread.sched.retry_since + 1);
  if (index < 0 || !thread.slept) return;
  State& state = thread.sched.timeline[index].activity.state;
  if (state == from) state = to;
}

void AddSilence(Thread& thread, const Silence& silence) {
  std::vector<Silence>& silences = thread.sched.silences;
  if (silences.empty() || silences.back().time < silence.time) Remember(silences, silence, 256);
}

void NoteSample(Host& host, const Event& sample, Id about) {
  Object* const stack = host.objects.Find(sample.object);
  if (stack != nullptr) stack->seen = sample.time;
  Thread* thread = host.threads.Find(sample.value);
  host.samples.Add(sample, about,
                   thread != nullptr && sample.op == Op::kSleep && thread->sched.served);
  if (thread == nullptr || sample.op != Op::kSleep) return;
  Timeline& timeline = thread->sched.timeline;
  const ptrdiff_t index = timeline.Before(thread->sched.woken);
  if (index < 0 || !Asleep(timeline[index].activity.state)) return;
  if (Activity& last = timeline[index].activity; last.object != 0 && stack != nullptr) {
    const bool locks = AwaitedIn(stack->info.label) == Awaited::kLock;
    if (last.state == State::kWait && last.other != 0 && thread->sched.served) {
      std::vector<SampledWaits>& all = host.sched.sampled;
      const Id process = thread->info.process;
      if (std::ranges::count(all, process, &SampledWaits::process) == 0)
        Remember(all, {process}, 256);
      SampledWaits& latest = *std::ranges::find(all, process, &SampledWaits::process);
      (locks ? latest.lock : latest.other) = sample.time;
    }
    if (last.state == State::kTimer && locks)
      std::tie(last.state, last.awaited) = std::pair(State::kWait, Awaited::kLock);
  }
  if (sample.flags != static_cast<uint8_t>(Reason::kOverslept)) return;
  // A freezer had caught it, after the last run of any thread of its process.
  Nanos frozen = timeline[index].start;
  host.threads.ForEach([&](const Thread& other) {
    if (other.info.process != thread->info.process || IsTask(other)) return;
    const Timeline& history = other.sched.timeline;
    const ptrdiff_t then = history.Before(thread->sched.woken - kLongWait);
    if (then >= 0 && history[then].activity.state >= State::kThrottled)
      frozen = std::max(frozen, history[then].start);
  });
  const Activity sleep = std::exchange(timeline[index].activity,
                                       {.state = State::kThrottled, .reason = Reason::kOverslept});
  if (frozen > timeline[index].start) timeline.Split(index, frozen, sleep);
}

void NoteCpuWait(Host& host, const Event& event) {
  if (static_cast<Off>(event.flags) == Off::kDisk) return NoteDiskUser(host, event);
  const Nanos length = std::max(event.value, 0) * kUntracedUnit;
  if (static_cast<Off>(event.flags) != Off::kThrottled)
    return Remember(host.sched.rivals, {host.now, event.object, event.position, length}, 1 << 15);
  Thread* thread = host.threads.Find(event.object);
  if (thread == nullptr || KindOf(thread->sched.state) != Kind::kRunqueue) return;
  Become(*thread, std::max(host.now - length, thread->sched.timeline.back().start),
         {.state = State::kThrottled});
}

void NoteEnd(Thread& thread, Nanos time) { Become(thread, time, {}); }

void NotePolledFor(Thread& thread, Nanos arrived) {
  Timeline& timeline = thread.sched.timeline;
  const ptrdiff_t index = timeline.Before(arrived);
  thread.sched.poller_polled = 0;
  if (index < 0 || index + 1 == std::ssize(timeline)) return;
  const Activity sleep = timeline[index].activity;
  if ((sleep.state == State::kWait || sleep.state == State::kPipe) && sleep.other != 0)
    timeline.Split(index, arrived, {.syscall = sleep.syscall, .state = State::kSocket});
}

void EndPoll(Thread& thread, const Event& exit) {
  thread.sched.polled = exit.time;
  if (IsEpoll(thread.syscall) && (thread.slept || RestsInEpoll(thread)))
    thread.sched.epolled = exit.time;
  if (exit.value != 0) return;
  Reclassify(thread, State::kPoll, State::kTimer);
  const Nanos set = exit.time - exit.position * kMillisecond;
  if (exit.position != 0 && set < thread.entered - kLongWait)
    Remember(thread.sched.alarms, {thread.sched.woken, set}, 256);
}

bool NoteAlarm(Host& host, Thread& thread, const Object& source, const Event& read) {
  // A timerfd gives one count, and a signalfd whole records. Neither has an address.
  const bool timer = read.value == sizeof(uint64_t);
  if (source.info.local.port != 0 || source.info.remote.port != 0 ||
      (!timer && read.value % sizeof(signalfd_siginfo) != 0)) {
    return false;
  }
  Timeline& timeline = thread.sched.timeline;
  const ptrdiff_t index = timeline.Before(thread.sched.retry_since + 1);
  if (index < 0 || timeline.size() - index > kMaxSpansPerRetry) return true;
  Activity& sleep = timeline[index].activity;
  const bool in_read = thread.slept && sleep.state == State::kWait;
  if (sleep.other != 0 || (sleep.state != State::kPoll && !in_read)) return true;
  const Object* drained = host.objects.Find(thread.link.drained);
  const bool awaits_client =
      drained != nullptr && drained->info.accepted && drained->path.wrote <= timeline[index].start;
  // With no timeout it was waiting for another's signal, as for a lock, and its own alarm gave up.
  const bool gave_up =
      !timer && !in_read && sleep.timeout_bits == 0 && !thread.link.juggles && !awaits_client;
  sleep.state = gave_up ? State::kBlocked : State::kTimer;
  return true;
}

Thread* PresentHolder(Host& host, const Thread& waiter, const Object& lock) {
  if (lock.futex.acquirer != 0) return host.threads.Find(lock.futex.acquirer);
  const bool told = waiter.sched.wants_lock && waiter.entered >= lock.futex.released;
  return told ? StoredOwner(host, waiter) : nullptr;
}

Thread* FindByTid(Host& host, Id process, uint32_t tid, Id& last) {
  if (tid == 0) return nullptr;
  const auto fits = [&](const Thread& thread) {
    return thread.info.tid == tid && thread.info.process == process;
  };
  Thread* found = host.threads.Find(last);
  if (found != nullptr && fits(*found) && !found->ended) return found;
  found = nullptr;
  host.threads.ForEach([&](Thread& thread) {
    if (fits(thread) && (found == nullptr || !thread.ended)) found = &thread;
  });
  if (found != nullptr) last = found->id;
  return found;
}

Thread* StoredOwner(Host& host, const Thread& waiter) {
  Object* const lock = waiter.sched.owner_hint != 0 ? host.objects.Find(waiter.object) : nullptr;
  Id none = 0;
  return FindByTid(host, waiter.info.process, waiter.sched.owner_hint,
                   lock != nullptr ? lock->futex.owner : none);
}

const Thread* DeadlockedBy(Host& host, const Thread& waiter) {
  std::array<const Thread*, 8> chain = {&waiter};
  for (size_t steps = 1; steps < chain.size(); ++steps) {
    const Thread& last = *chain[steps - 1];
    // A JVM has one waiter of a monitor try again every second.
    const bool lasts = host.now - last.sched.retry_since >= kSecond / 2 || last.sched.timed_out;
    const Thread* owner = lasts && SleepsForALock(last) ? StoredOwner(host, last) : nullptr;
    if (owner == nullptr || owner == &last) break;
    if (std::ranges::count(chain, owner) > 0) return chain[1];
    chain[steps] = owner;
  }
  return nullptr;
}

Object& EnterFutexWait(Host& host, Thread& thread, const Event& event) {
  Object& object = FutexOf(host, thread, event);
  Futex& futex = object.futex;
  thread.sched.awaited = event.value == -1 ? Awaited::kUnknown : AwaitedOf(event);
  NoteSleeper(host, futex, thread);
  const bool bitset = event.flags & kFutexBitset;
  // Memory that held a condition variable may come to hold a mutex.
  futex.counter =
      bitset ? futex.counter || !LooksLikeLock(event) : futex.counter && !LooksLikeLock(event);
  futex.may_be_rwlock = bitset && !futex.counter;
  thread.sched.told |= thread.sched.awaited != Awaited::kUnknown;
  thread.sched.timed = event.flags & kTimed;
  thread.sched.wants_lock =
      LooksLikeLock(event) && !futex.counter && thread.sched.awaited == Awaited::kUnknown;
  thread.sched.owner_hint = StoresItsOwner(event) ? event.position : 0;
  // A read-write lock's readers and first writer sleep on its third word, other writers on the
  // next.
  if (thread.sched.wants_lock && event.value == 3) futex.offset = object.info.key % 8 == 0 ? 8 : 12;
  if (thread.sched.wants_lock && bitset && event.value == 2 && thread.sched.owner_hint == 0)
    futex.for_readers = event.time;
  if (futex.waiters > 0) futex.crowded = event.time;
  if (futex.acquirer == thread.id) futex.acquirer = 0;
  if (futex.waiters++ == 0 && event.time - futex.left >= kLongestRetry) futex.released = event.time;
  thread.sched.queued = true;
  return object;
}

void ExitFutexWait(Host& host, Thread& thread, const Event& event) {
  if (!std::exchange(thread.sched.queued, false)) return;
  Object& object = host.objects[thread.object];
  Futex& futex = object.futex;
  futex.waiters -= futex.waiters > 0;
  futex.left = event.time;
  thread.sched.timed_out = event.value == -ETIMEDOUT;
  if (thread.sched.wants_lock) {
    if (event.value == -ETIMEDOUT) RecordUnfinishedHold(host, thread, object);
    if (event.value == 0) futex.acquirer = thread.id;
    CountCallAsWait(thread, event.time);
  } else if (event.value == -ETIMEDOUT && !futex.shared && thread.sched.awaited != Awaited::kLock &&
             thread.sched.awaited != Awaited::kPlace) {
    Reclassify(thread, State::kWait, State::kTimer);
  }
  if (thread.slept && (thread.sched.wants_lock || event.value == -ETIMEDOUT))
    thread.sched.retry = thread.object;
  thread.sched.wants_lock = false;
}

void TakeBackLockWait(Host& host, Thread& task) {
  if (task.op != Op::kFutexWait) return;
  task.sched.wants_lock = false;
  ExitFutexWait(host, task, {.time = host.now});
  task.op = Op::kOther;
  if (task.sched.state == State::kMutex)
    NoteStep(task, task.sched.timeline.back().start, {.state = State::kWait});
}

void EnterFutexWake(Host& host, Thread& thread, const Event& event) {
  Object& object = FutexOf(host, thread, event);
  Futex& futex = object.futex;
  if (thread.sched.retry == object.id) thread.sched.retry = 0;
  const bool wanted = futex.waiters > 0 || event.time - futex.left < kLongestRetry;
  if (wanted && (!futex.counter || HasHolders(futex))) {
    RecordHold(object, thread, event.time);
    if (event.value > 1 && futex.may_be_rwlock && futex.offset == 0) futex.offset = 8;
  }
  futex.released = event.time;
  futex.acquirer = 0;
}

}  // namespace stitch::slice
