// The part of the path that says whom a sleeping thread was waiting for.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "analysis/slice/link/helpers.h"
#include "analysis/slice/path/path.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"

namespace stitch::slice {
namespace {

// One wait is followed through this many spans at most, however many threads queue for the lock.
// Further back, only long holds are named.
constexpr int kMaxSteps = 2048;
constexpr ptrdiff_t kMostHoldsWalked = 4 * kNamedPart;
constexpr int kMaxFeeders = 64;
constexpr Nanos kShortestStop = kMillisecond;
// From a release to the time when its woken waiter runs, on a busy host.
constexpr Nanos kLongestHandOver = 50 * kMillisecond;

// Whether the waker's own sleep was for the same thing as `wait`, so that it held nothing yet.
bool SameQueue(Host& host, const Activity& wait, const Activity& earlier) {
  if (earlier.state != wait.state || earlier.other == 0) return false;
  if (earlier.object == wait.object) return true;
  if (wait.awaited == Awaited::kLock && earlier.awaited != Awaited::kLock) return false;
  const Object* one = host.objects.Find(wait.object);
  const Object* other = host.objects.Find(earlier.object);
  if (wait.state != State::kWait || one == nullptr || other == nullptr) return false;
  return !one->futex.shared && !other->futex.shared;
}

// Whether the thread had the file to itself at `time`, or was the last to have had it.
bool WasLastOwner(const Object& file, Id thread, Nanos time) {
  const Timeline& owners = file.futex.holders;
  ptrdiff_t index = owners.Before(time);
  if (index > 0 && owners[index].activity.state == State::kWoken) --index;
  return thread != 0 && index >= 0 && owners[index].activity.other == thread;
}

// Whether the thread neither serves requests nor makes calls for them.
bool InBackground(Host& host, const Thread& thread) {
  const Process* process = host.processes.Find(thread.info.process);
  return IsHelper(thread) &&
         (thread.link.tasked == 0 || process == nullptr || !process->link.has_helpers);
}

// Whether the thread was started after `since`, and has no requests of its own.
bool IsNewWorker(const Thread& thread, Nanos since) {
  const ptrdiff_t index = thread.sched.timeline.Before(since + 1);
  return !thread.link.reads_requests && index >= 0 &&
         thread.sched.timeline[index].activity.state == State::kUnborn;
}

// A new worker that still ran at `end`, and whose parent `asker` woke after `since` to start it.
const Thread* WorkerOf(Host& host, Id asker, Nanos since, Nanos end) {
  const Thread* found = nullptr;
  host.threads.ForEach([&](const Thread& worker) {
    if (!IsNewWorker(worker, since) || (worker.ended && worker.seen < end - kShortestStop)) return;
    const Timeline& life = worker.sched.timeline;
    const Thread* parent = host.threads.Find(life[0].activity.other);
    if (parent == nullptr || life.size() < 2 || life[1].start >= end) return;
    parent->sched.timeline.WalkBack(since, life[1].start, [&](Nanos, Nanos, const Activity& doing) {
      if (IsPoll(doing) || doing.state == State::kBlocked) {
        if (doing.other == asker && (found == nullptr || worker.id < found->id)) found = &worker;
        return false;
      }
      return true;
    });
  });
  return found;
}

// What the waker had in hand during a span of its own.
enum class Hands : uint8_t {
  kFull,
  kEmpty,
  // It awaited an answer, which may be a subscriber's news. Or it awaited its own client, whose
  // transaction may hold a lock between requests.
  kUnsure,
};

// Java, Python and libpq await the answer to a call in a poll, where others block in the read. A
// poll that another thread ends is a loop's.
bool PollsForAnAnswer(const Thread& thread, const Activity& doing) {
  return doing.state == State::kPoll && doing.other == 0 && thread.path.asking != 0 &&
         !thread.link.reads_requests && !thread.link.juggles;
}

Hands HandsOf(Host& host, const Thread& waker, const Activity& doing, Interval span) {
  if (PollsForAnAnswer(waker, doing)) return Hands::kUnsure;
  if (doing.state == State::kUnborn || doing.state == State::kIdle ||
      (doing.state == State::kPoll && (!waker.link.replies || waker.link.juggles))) {
    return Hands::kEmpty;
  }
  const bool listened = doing.state == State::kPoll || doing.state == State::kTimer ||
                        (doing.state == State::kSocket && doing.reason == Reason::kNone);
  if (!listened || !waker.link.reads_requests) return Hands::kFull;
  const Reading* input = FindInput(host, waker, span, span.end + kLongestHandOver);
  const Object* source = input != nullptr ? host.objects.Find(input->socket) : nullptr;
  if (source == nullptr || !source->info.accepted) return Hands::kFull;
  return input->thread == waker.id && input->asked != 0 ? Hands::kUnsure : Hands::kEmpty;
}

// Whether the thread that was let through soon had to wait again.
bool MayHaveLost(Host& host, const Passage& release) {
  constexpr ptrdiff_t kSpansOfRetry = 12;
  const Thread* woken = host.threads.Find(release.thread);
  if (woken == nullptr) return false;
  const Timeline& timeline = woken->sched.timeline;
  const ptrdiff_t first = timeline.Before(release.time) + 1;
  for (ptrdiff_t i = first; i < std::min(first + kSpansOfRetry, std::ssize(timeline)); ++i) {
    const State state = timeline[i].activity.state;
    if (state >= State::kWait) return state == State::kWait || state == State::kTimer;
  }
  return false;
}

// A newcomer may take a lock or a pooled connection as it is being handed on, and wake the next
// waiter in its turn. The chain of wakers then leads to a thread that was idle, in `idle`, and held
// nothing. Returns the hand-over that it got in the way of, which came before `before`.
const Passage* SkippedRelease(Host& host, const Thread& waker, Interval idle, Nanos before) {
  const Process* process = host.processes.Find(waker.info.process);
  if (process == nullptr) return nullptr;
  const std::vector<Passage>& releases = process->releases;
  const auto fits = [&](const Passage& release) {
    return release.time > idle.begin && release.time < before && release.waker != waker.id;
  };
  const auto next = std::ranges::lower_bound(releases, idle.end, {}, &Passage::time);
  if (next != releases.begin() && fits(next[-1])) return &next[-1];
  return next != releases.end() && fits(*next) ? &*next : nullptr;
}

}  // namespace

void PathFinder::AddHolders(Nanos begin, Nanos end, const Activity& wait) {
  const Object* lock = host_.objects.Find(wait.object);
  const bool locks = wait.state == State::kMutex || AwaitedIn(wait, {begin, end}) == Awaited::kLock;
  Owner unnamed = {.actor = thread_,
                   .lock = wait.object,
                   .kind = KindOfSleep(locks ? Kind::kLock : Kind::kWait)};
  if (lock != nullptr && lock->futex.for_readers >= work_->start) unnamed.basis = Basis::kForAPart;
  const auto add = [&](Nanos from, Nanos to, Id holder, const Activity& doing) {
    AddHeld(from, to, HeldBy(unnamed, holder, doing.state, doing));
  };
  if (lock == nullptr) return Add(begin, end, unnamed);

  if (const Nanos released = std::max(begin, lock->futex.released); released < end) {
    const Thread* waiter = end == host_.now ? host_.threads.Find(thread_) : nullptr;
    const Thread* holder = waiter != nullptr ? PresentHolder(host_, *waiter, *lock) : nullptr;
    if (holder == nullptr) {
      Add(released, end, unnamed);
    } else {
      holder->sched.timeline.Survey(
          released, end,
          [&](Nanos from, Nanos to, const Activity& doing) { add(from, to, holder->id, doing); });
    }
    end = released;
  }
  end = std::min(end, visible_until_);
  const Timeline& holders = lock->futex.holders;
  const ptrdiff_t last = holders.Before(end);
  // Running sums outlast a path's groups, and a gap must be found by its time.
  const bool convoy = last > kMostHoldsWalked && holders[last - kMostHoldsWalked].start > begin &&
                      locks && !scouting_ && begin >= host_.last_gap;
  int steps = 0;
  holders.WalkBack(begin, end, [&](Nanos from, Nanos to, const Activity& hold) {
    add(from, to, hold.other, hold);
    end = from;
    // An open hop is known by its latest share, so that is always walked.
    return ++steps < kMaxSteps && !convoy;
  });
  if (convoy) {
    const Nanos since =
        std::max(begin, holders[std::max<ptrdiff_t>(last + 1 - kMaxSteps, 0)].start);
    AddConvoy(holders, {since, end}, unnamed);
    end = since;
  }
  lock->futex.long_holders.Survey(begin, end, [&](Nanos from, Nanos to, const Activity& hold) {
    add(from, to, hold.other, hold);
  });
}

// For a wait that goes on. Says whether it is one that cannot end.
bool PathFinder::AddDeadlock(Nanos begin, const Activity& wait) {
  const Thread* waiter = wait.state >= State::kMutex ? host_.threads.Find(thread_) : nullptr;
  const Thread* holder = waiter != nullptr ? DeadlockedBy(host_, *waiter) : nullptr;
  if (holder == nullptr) return false;
  AddDetail(begin, host_.now,
            {.owner = {.actor = thread_,
                       .lock = wait.state == State::kMutex ? wait.object : 0,
                       .holder = holder->id,
                       .kind = Kind::kLock,
                       .doing = Kind::kLock},
             .reason = Reason::kDeadlock});
  Flush();  // An open hop is known by its latest share.
  return true;
}

// A switch names one untraced thread for all that had the CPU, and their parts were told before it.
void PathFinder::AddTaken(Nanos begin, Nanos end, Id taker) {
  constexpr ptrdiff_t kSearched = 256;
  Owner owner = {.actor = thread_, .holder = taker, .kind = Kind::kRunqueue, .doing = Kind::kCpu};
  const std::vector<Rival>& all = host_.sched.rivals;
  const Thread* named =
      !all.empty() && all.back().time >= begin ? host_.threads.Find(taker) : nullptr;
  if (named == nullptr || named->info.traced) return Add(begin, end, owner);
  auto at = std::ranges::lower_bound(all, end - kShortestEviction, {}, &Rival::time);
  absl::InlinedVector<Rival, 9> told;
  Nanos total = 0;
  for (const auto last = at + std::min(all.end() - at, kSearched); at != last; ++at) {
    if (!told.empty() && at->time > told[0].time + kShortestEviction) break;
    if (at->busiest == taker) total += told.emplace_back(*at).had;
  }
  if (total == 0 || told[0].time - total > end) return Add(begin, end, owner);
  for (const Rival& rival : told) {
    const double part = rival.had < total ? static_cast<double>(rival.had) / total : 1;
    const Nanos length =
        static_cast<Nanos>(part * static_cast<double>(end - begin)) / kTick * kTick;
    owner.holder = rival.thread;
    Add(end - length, end, owner);
    end -= length;
    total -= rival.had;
  }
  Add(begin, end, owner);
}

// Follows the CPU back from thread to thread. One that is not traced has no history, and gets the
// rest.
void PathFinder::AddEvictors(Nanos begin, Nanos end, const Activity& wait) {
  Owner owner = {.actor = thread_, .kind = Kind::kRunqueue};
  Id last = wait.other;
  for (int steps = 0; end - begin >= kShortestEviction && steps < kMaxSteps; ++steps) {
    const Thread* holder = host_.threads.Find(last);
    if (holder == nullptr || last == thread_) break;
    Span run = {begin};
    const Timeline& history = holder->sched.timeline;
    if (ptrdiff_t index = history.Before(end); index >= 0) {
      // One thread leaves the CPU a moment before the next gets it.
      while (index > 0 && history[index].activity.state != State::kRunning &&
             end - history[index].start < kShortestEviction) {
        --index;
      }
      run = history[index];
      if (run.activity.state != State::kRunning) break;
    }
    const Nanos from = std::max(begin, run.start);
    AddTaken(from, end, last);
    end = from;
    last = run.activity.object;
    // Its own wait may tell that untraced tasks had the CPU for only the last of that time.
    const ptrdiff_t waited = history.Before(end);
    if (waited < 1 || KindOf(history[waited].activity.state) != Kind::kRunqueue) continue;
    const auto& [since, own] = history[waited];
    const Activity& earlier = history[waited - 1].activity;
    last = own.other;
    if (earlier.state != own.state || since <= begin) continue;
    AddTaken(since, end, last);
    end = since;
    last = earlier.other;
  }
  // The first to take the CPU may have had it for a moment only, unless its history says more.
  const Thread* first =
      end - begin >= kShortestEviction ? host_.threads.Find(wait.object) : nullptr;
  if (first != nullptr && (first->info.traced || wait.other == 0)) {
    owner.holder = wait.object;
    owner.doing = Kind::kCpu;
  }
  Add(begin, end, owner);
}

// The kernel or a runtime held the thread. Whoever releases a kernel lock wakes the next in line.
void PathFinder::AddStalled(Nanos begin, Nanos end, const Activity& stall) {
  Owner owner = {.actor = thread_, .syscall = stall.syscall, .kind = Kind::kWait};
  if (stall.reason == Reason::kAllTasksStopped || stall.reason == Reason::kGarbageCollection) {
    owner.holder = stall.other;
    return AddDetail(begin, end, {.owner = owner, .reason = stall.reason});
  }
  if (stall.other == 0 || end - begin < kShortestStop) return Add(begin, end, owner);
  Reason reason = Reason::kNone;
  for (const Sample& sample : host_.samples.Between(end, end + kLongestHandOver)) {
    if (sample.thread == thread_ && sample.begin < end) reason = sample.reason;
  }
  if (reason != Reason::kNone && reason != Reason::kKernelLock) return Add(begin, end, owner);
  AddWakers(begin, end, stall);
}

// A worker's sleep may have lasted because the thread that feeds it was itself stopped by a
// background thread, as in a collector's pause. Adds that part of the sleep, and returns it.
Interval PathFinder::AddStoppedFeeder(Nanos begin, Nanos end) {
  const Nanos middle = std::midpoint(begin, end);
  const Thread* sleeper = host_.threads.Find(thread_);
  for (int steps = 0; sleeper != nullptr && steps < kMaxFeeders; ++steps) {
    const Timeline& timeline = sleeper->sched.timeline;
    const ptrdiff_t index = timeline.Before(middle);
    if (index < 0 || index + 1 == std::ssize(timeline)) break;
    const Activity& sleep = timeline[index].activity;
    const Interval whole = {timeline[index].start, timeline[index + 1].start};
    if (sleep.state != State::kWait || whole.end - whole.begin < kShortestStop) break;
    const Thread* waker = host_.threads.Find(sleep.other);
    if (sleeper->link.replies) {
      sleeper = waker;
      continue;
    }
    if (sleeper->link.polled == 0 || waker == nullptr || !InBackground(host_, *waker)) break;
    const Interval stop = {std::max(begin, whole.begin), std::min(end, whole.end)};
    const Id worker = std::exchange(thread_, sleeper->id);
    const bool locks = AwaitedIn(sleep, whole) == Awaited::kLock;
    thread_ = worker;
    Owner owner = {.actor = sleeper->id, .kind = locks ? Kind::kLock : Kind::kWait};
    const Object* word = host_.objects.Find(sleep.object);
    if (word != nullptr && word->futex.shared) owner.lock = sleep.object;
    waker->sched.timeline.Survey(stop.begin, stop.end, [&](Nanos from, Nanos to, auto& doing) {
      Add(from, to, HeldBy(owner, waker->id, AsHolder(doing, to - from), doing));
    });
    return stop;
  }
  return {end, end};
}

// A thread that finds a file's lock free takes it without a wait, so the chain of wakers does not
// show when it did. Returns the time before which the owners are not known.
Nanos PathFinder::AddFileOwners(Nanos begin, Nanos end, const Object& file, const Owner& unnamed) {
  int steps = 0;
  file.futex.holders.WalkBack(begin, end, [&](Nanos since, Nanos until, const Activity& hold) {
    const Thread* holder = host_.threads.Find(hold.other);
    if (hold.state == State::kUnknown || (hold.other != 0 && holder == nullptr)) return false;
    if (holder == nullptr || holder->id == thread_) {
      Add(since, until, unnamed);
    } else {
      holder->sched.timeline.Survey(since, until, [&](Nanos from, Nanos to, const Activity& doing) {
        AddHeld(from, to, HeldBy(unnamed, holder->id, AsHolder(doing, to - from), doing));
      });
    }
    end = since;
    return ++steps < kMaxSteps;
  });
  return end;
}

// Blames the waker for as long as it was not itself waiting for the same thing, then its waker.
void PathFinder::AddWakers(Nanos begin, Nanos end, const Activity& wait) {
  Owner owner = {
      .actor = thread_, .lock = wait.object, .syscall = wait.syscall, .basis = BasisOf(wait)};
  owner.kind =
      wait.state == State::kPoll || wait.state == State::kSocket ? Kind::kWait : KindOf(wait.state);
  const Object* object = host_.objects.Find(wait.object);
  if (wait.state == State::kWait && object != nullptr && HasHolders(object->futex) &&
      !object->futex.holders.empty() && object->futex.holders[0].start <= begin) {
    return AddHolders(begin, end, wait);
  }
  const Thread* last = host_.threads.Find(wait.other);
  const Thread* waiter = host_.threads.Find(thread_);
  if (wait.state == State::kWait) {
    const Awaited awaited = AwaitedIn(wait, {begin, end});
    if (awaited == Awaited::kLock) owner.kind = Kind::kLock;
    if (object != nullptr && !object->futex.shared &&
        !(awaited == Awaited::kLock && IsOfPython(object)))
      owner.lock = 0;
    // A helper that is idle awaits its next task as others do a place.
    if (awaited == Awaited::kPlace && waiter != nullptr && !IsHelper(*waiter) && behind_ == 0)
      owner.kind = Kind::kQueue;
    if (wait.awaited == Awaited::kLock && last == nullptr && waiter != nullptr &&
        end == host_.now) {
      // The owner at the start of the wait may have passed the lock on since, or ended its work.
      last = StoredOwner(host_, *waiter);
      if (last != nullptr &&
          (last->sched.unlocked > waiter->entered || last->path.stint.end > waiter->entered))
        last = nullptr;
    }
  }
  const bool convoy = wait.state == State::kWait && owner.kind == Kind::kLock;
  owner.kind = KindOfSleep(owner.kind);
  const bool still_locked = wait.state == State::kBlocked && object != nullptr && end == host_.now;
  // A signal from a process that was started for the request brings its results, and frees no lock.
  // So would the signal for which an alarm came instead.
  const bool for_signal = wait.state == State::kBlocked && wait.object == 0;
  if (for_signal && wait.other == 0 && end - begin >= kLongWait)
    last = WorkerOf(host_, thread_, work_->start, end);
  if (for_signal && last != nullptr && IsNewWorker(*last, work_->start)) owner.kind = Kind::kIpc;
  // So does one that reads a stream, as of a standby's answers.
  if (for_signal && owner.kind == Kind::kLock && IsSession(host_, waiter)) {
    owner.basis = Basis::kRecorded;
    if (last != nullptr && last->link.reads_requests && !IsSession(host_, last))
      owner.kind = Kind::kWait;
  }
  const Id first = last != nullptr ? last->id : still_locked ? object->futex.acquirer : 0;
  if (owner.kind != Kind::kLock) owner.basis = Basis::kRecorded;
  // A word of the sleeper's own may stand for a lock or a pool.
  const bool in_turn = wait.state == State::kWait && (object == nullptr || !object->futex.shared) &&
                       last != nullptr && last->link.reads_requests;
  // The log of owners lacks those that are not traced, so it must agree with the wake.
  if (wait.state == State::kBlocked && object != nullptr && WasLastOwner(*object, first, end)) {
    const Nanos known_from = AddFileOwners(begin, end, *object, owner);
    return Add(begin, known_from, owner);
  }
  if (wait.state == State::kBlocked && object != nullptr && !wait.timed)
    owner.basis = Basis::kForAPart;
  Nanos before = end;
  int steps = 0;
  for (Id waker = first; end > begin && steps++ < kMaxSteps;) {
    const Thread* holder = host_.threads.Find(std::exchange(waker, 0));
    if (holder == nullptr) break;
    if (!holder->info.traced) {
      // All that is known of it is that it ended the wait.
      owner.holder = holder->id;
      break;
    }
    holder->sched.timeline.WalkBack(begin, end, [&](Nanos from, Nanos to, const Activity& doing) {
      // Before a task began, the way to it led through the one that started it.
      if (SameQueue(host_, wait, doing) || (doing.state == State::kUnborn && IsTask(*holder))) {
        waker = doing.other;
        return false;
      }
      const Hands hands = (convoy || in_turn) && to - from >= kShortestEviction
                              ? HandsOf(host_, *holder, doing, {from, to})
                              : Hands::kFull;
      const bool idle = hands == Hands::kEmpty;
      const Passage* release =
          hands != Hands::kFull ? SkippedRelease(host_, *holder, {begin, to}, before) : nullptr;
      if (release != nullptr && ((convoy && idle) || release->time > to - kLongestHandOver) &&
          (idle || MayHaveLost(host_, *release))) {
        Add(release->time, to, owner);
        before = release->time;
        end = std::min(before, to);
        waker = release->waker;
        if (owner.basis == Basis::kRecorded) owner.basis = Basis::kForAPart;
        return false;
      }
      // It held nothing, and who did is not known.
      if (idle && convoy) return false;
      AddHeld(from, to, HeldBy(owner, holder->id, AsHolder(doing, to - from), doing));
      end = from;
      return ++steps < kMaxSteps;
    });
  }
  Add(begin, end, owner);
}

}  // namespace stitch::slice
