#include "analysis/slice/queues/hand_overs.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/link/workers.h"
#include "analysis/slice/queues/chores.h"
#include "analysis/slice/queues/go_betweens.h"
#include "analysis/slice/queues/notices.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/task.h"

namespace stitch::slice {
namespace {

constexpr size_t kMostHeirs = 4;
constexpr size_t kMostLoads = 1024;
// A thread that waits for an interpreter's lock tries again sooner.
constexpr Nanos kLeastIdle = 10 * kMillisecond;
constexpr Nanos kRestOnItsFeed = 100 * kMillisecond;
constexpr Nanos kLongestJob = 6 * 3600 * kSecond;
constexpr Nanos kYoung = 5 * kSecond;
constexpr Nanos kForgotten = 60 * kSecond;

// Since when a thread or task has slept for no lock, peer or time. 0 if it does not.
Nanos RestingSince(const Thread& thread) {
  if (IsTask(thread)) {
    // It may seem to wait for a socket that it has closed.
    const State state = thread.sched.state;
    const bool rests =
        state == State::kWait || state == State::kIdle || state == State::kSocket || thread.ended;
    return rests && !thread.sched.timeline.empty() ? thread.sched.timeline.back().start : 0;
  }
  return thread.op == Op::kFutexWait && !thread.sched.wants_lock ? thread.entered : 0;
}

// Both words of a condition variable are one feed.
bool IsOnItsFeed(Host& host, const Thread& thread, Id feed) {
  const Object* futex = IsTask(thread) ? nullptr : host.objects.Find(thread.object);
  const Object* known = host.objects.Find(feed);
  return futex != nullptr && known != nullptr && (futex->info.key ^ known->info.key) < 8;
}

Worker* FetcherOf(Host& host, const Chore& chore) {
  return host.queues.depot().workers.Find(chore.fetcher);
}

// A child's report of its result is the last of its job, whatever it then waits for.
void EndOnItsPipe(Host& host, Chore& chore, bool just_now) {
  const Nanos back = chore.rests != 0 ? chore.rests : host.now;
  EndJob(
      host, chore,
      chore.reported && chore.acted > HopOf(host, chore).start + kMillisecond ? chore.acted : back,
      just_now);
}

// A loop that polls for its children's results is no worker, though none has been free yet.
bool OnlyHolds(Host& host, const Thread& thread, const Chore& chore, Nanos time) {
  return host.queues.depot().workers[thread.id].hands_over > 1 ||
         (IsLoop(thread) && HearsOtherProcesses(thread) && chore.heirs.empty() && !chore.acked &&
          time - HopOf(host, chore).start < kHandOverTime);
}

bool CanInherit(Host& host, const Heir& heir) {
  const Thread* thread = host.threads.Find(heir.thread);
  return thread != nullptr && !thread->ended && ChoreOf(host, heir.thread) == nullptr;
}

// The last that it woke, and of those one that has not gone back to sleep.
const Heir* HeirOf(Host& host, const Chore& chore) {
  const Heir* best = nullptr;
  for (const Heir& heir : chore.heirs) {
    if (!CanInherit(host, heir)) continue;
    const Thread& thread = host.threads[heir.thread];
    if (RestingSince(thread) <= heir.since || !IsOnItsFeed(host, thread, heir.feed)) best = &heir;
  }
  return best;
}

// `thread` has the message of `chore` in hand, and has just woken or started `other`.
void NoteHeir(Host& host, Thread& thread, Chore* chore, Thread& other, Id feed) {
  Worker& worker = WorkerOf(host, thread);
  if (FetcherBehind(host, other) == &worker && ChoreOf(host, other.id) == nullptr) {
    LeaveInBetween(host, *chore);
    return worker.batch.empty() ? void() : TurnToNext(host, thread);
  }
  const auto is_other = [&](const Heir& heir) { return heir.thread == other.id; };
  if (std::ranges::any_of(chore->heirs, is_other)) return;
  // It deals a batch out.
  if (const Heir* first = worker.batch.empty() ? nullptr : HeirOf(host, *chore)) {
    PassOn(host, *chore, *first);
    TurnToNext(host, thread);
    chore = ChoreOf(host, thread.id);
  }
  if (chore->heirs.size() == kMostHeirs) chore->heirs.erase(chore->heirs.begin());
  chore->heirs.push_back({other.id, feed, host.now});
  host.contacts.NoteWorker(other.info, host.now);
  Enlist(host, other, HopOf(host, *chore));
}

// One that has just ended a job, and will find the next without a sleep.
Id FreeRunnerOf(Host& host, const Thread& fetcher) {
  Id found = 0;
  const Worker& own = WorkerOf(host, fetcher);
  if (!own.aside.empty() || !own.batch.empty()) return 0;
  host.queues.depot().workers.ForEach([&](const Worker& worker) {
    const Thread* thread = host.threads.Find(worker.id);
    if (worker.fetcher == fetcher.id && worker.made_room && worker.chore == 0 &&
        thread != nullptr && !thread->ended)
      found = worker.id;
  });
  return found;
}

// The job that the thread has fetched and has done no work for.
Chore* InTransit(Host& host, const Thread& thread) {
  Chore* chore = ChoreOf(host, thread.id);
  return chore != nullptr && chore->fetcher == thread.id && !HasWorked(host, *chore) ? chore
                                                                                     : nullptr;
}

bool IsRelayedTo(Host& host, const Thread& thread) {
  const Worker* worker = host.queues.depot().workers.Find(thread.id);
  const Worker* fetcher =
      worker != nullptr ? host.queues.depot().workers.Find(worker->fetcher) : nullptr;
  return fetcher != nullptr && fetcher->relays && worker->acknowledges;
}

// `slept` is since when `woken` had rested.
void NoteWake(Host& host, Thread& waker, Thread& woken, Nanos slept) {
  if (slept == 0 || woken.info.process != waker.info.process) return;
  if (Chore* own = ChoreOf(host, waker.id)) own->woke |= !woken.sched.timed;
  if (NoteGoBetween(host, waker, woken, slept)) return;
  Chore* its = ChoreOf(host, woken.id);
  if (its == nullptr && IsRelayedTo(host, woken)) return TurnToNext(host, woken);
  if (Chore* chore = InTransit(host, waker)) {
    // A thread that was started for its first job has shown no feed yet.
    const bool on_feed = its != nullptr && (IsOnItsFeed(host, woken, its->feed) ||
                                            (!woken.sched.timed && HasWorked(host, *its)));
    const bool known = its == nullptr && host.queues.depot().workers.Find(woken.id) != nullptr;
    const bool idle =
        on_feed || IsTask(woken) || host.now - slept >= kLeastIdle || (known && !woken.sched.timed);
    if (!idle || (woken.link.serving > 0 && its == nullptr)) return;
    if (its != nullptr) {
      if (its->fetcher != waker.id || its->handed >= slept || HasCallOut(host, *its)) return;
      EndAtRest(host, *its, slept);
    }
    return NoteHeir(host, waker, chore, woken, IsTask(woken) ? 0 : woken.object);
  }
  // The fetcher has waited for a free worker, and this one has come for more or made room.
  Worker* worker = host.queues.depot().workers.Find(waker.id);
  if (worker == nullptr || worker->fetcher != woken.id) return;
  Chore* next = InTransit(host, woken);
  Chore* done = ChoreOf(host, waker.id);
  if (done != nullptr && HasCallOut(host, *done)) return;
  if (!IsTask(waker)) {
    // An interpreter's lock is waited for with a time limit, and not for long.
    if (done == nullptr || woken.sched.timed || host.now - slept < kMillisecond ||
        !HasWorked(host, *done) || worker->acknowledges)
      return;
    worker->made_room = true;
    const Id feed = done->feed;
    EndJob(host, *done, host.now, true);
    TurnToNext(host, waker);
    if (next != nullptr && worker->chore == 0 && HeirOf(host, *next) == nullptr)
      NoteHeir(host, woken, next, waker, feed);
    return;
  }
  if (next == nullptr) return;
  if (done != nullptr) EndJob(host, *done, host.now, true);
  next->blocked = true;
  NoteHeir(host, woken, next, waker, 0);
}

// A worker may wait for its next job and for a timer at once. Its stack tells that from a job's
// sleep.
void NoteTimer(Host& host, const Thread& task, Nanos slept, int32_t depth) {
  Chore* chore = ChoreOf(host, task.id);
  const Worker* fetcher = chore != nullptr ? FetcherOf(host, *chore) : nullptr;
  if (fetcher == nullptr || fetcher->id == task.id || HasCallOut(host, *chore) ||
      WorkerOf(host, task).acknowledges)
    return;
  const bool passed_on = chore->handed == 0;
  if (passed_on && fetcher->feed_depth == 0) {
    HopOf(host, *chore).doubts.Add(Doubt::kGuessedBounds);
  } else if (depth != fetcher->feed_depth || !(passed_on || HasWorked(host, *chore))) {
    return;
  }
  EndAtRest(host, *chore, slept);
}

// The last thing that was done for a job which a loop goes on with.
Nanos LastStepOf(const Host& host, const Chore& chore) {
  Nanos last = chore.left;
  ForEachCall(host, HopOf(host, chore).job,
              [&](const OpenCall& open) { last = std::max(last, open.heard); });
  return last;
}

// The process's tasks have come into sight. Its threads only carried those, and will never again be
// seen to fetch or acknowledge.
void RetireCarriers(Host& host, Id process) {
  const auto carries = [&](const Worker& worker) {
    const Thread* thread = host.threads.Find(worker.id);
    return thread != nullptr && !IsTask(*thread) && thread->info.process == process;
  };
  host.queues.depot().workers.ForEach([&](const Worker& worker) {
    if (!carries(worker)) return;
    if (Chore* chore = ChoreOf(host, worker.id)) {
      HopOf(host, *chore).doubts.Add(Doubt::kGuessedBounds);
      EndJob(host, *chore, HasCallOut(host, *chore) ? host.now : LastStepOf(host, *chore), false);
    }
    for (const auto* held : {&worker.batch, &worker.aside}) {
      for (const Taken& message : *held)
        TellTaken(host, host.threads[worker.id], QueueNote::kPass, message, host.now);
    }
  });
  host.queues.depot().workers.RemoveIf(carries);
}

void NoteTaskStep(Host& host, const Thread& carrier, const Event& event) {
  const auto step = static_cast<TaskStep>(event.flags);
  if (step == TaskStep::kRun && host.queues.depot().workers.Find(carrier.id) != nullptr)
    return RetireCarriers(host, carrier.info.process);
  if (step != TaskStep::kStart && step != TaskStep::kReady && step != TaskStep::kTimer) return;
  Thread* task = host.threads.Find(carrier.carrier.task);
  Thread* other = host.threads.Find(TaskOfHandle(host, carrier.info.process, event.position));
  if (other == nullptr || (step != TaskStep::kTimer && (task == nullptr || other == task))) return;
  if (step == TaskStep::kStart) {
    if (Chore* chore = InTransit(host, *task)) NoteHeir(host, *task, chore, *other, 0);
    NoteGoBetween(host, *task, *other, host.now);
    return;
  }
  const Timeline& timeline = other->sched.timeline;
  if (timeline.size() < 2) return;
  const Span rest = timeline[timeline.size() - 2];
  if (step == TaskStep::kTimer) return NoteTimer(host, *other, rest.start, event.value);
  // A wait for a task that only reads is taken for one on its socket.
  if (rest.activity.state != State::kWait && rest.activity.state != State::kSocket) return;
  NoteWake(host, *task, *other, rest.start);
  const Chore *given = ChoreOf(host, other->id), *held = InTransit(host, *task);
  if (held != nullptr && !held->heirs.empty() && held->heirs.back().thread == other->id) {
    given = held;
  } else if (given == nullptr || HopOf(host, *given).start != host.now) {
    return;
  }
  if (Worker* fetcher = FetcherOf(host, *given)) fetcher->feed_depth = event.value;
}

void Fail(OpenHop& hop) {
  hop.status = Status::kFailed;
  hop.closer = Closer::kServer;
}

// `status` is as `wait` gives it.
void NoteEnd(Host& host, Thread& thread, uint32_t status) {
  constexpr uint32_t kSignalBits = 0x7f;
  if (Chore* chore = ChoreOf(host, thread.id)) {
    const bool back = chore->rests != 0;
    if (status != 0 && !back) Fail(HopOf(host, *chore));
    chore->by_pipe ? EndOnItsPipe(host, *chore, false) : EndJob(host, *chore, host.now, false);
    if (status != 0 && !back) HopOf(host, *chore).end = host.now;
    return;
  }
  if ((status & kSignalBits) == 0 || thread.parent == 0) return;
  // A copy of the worker that was to run the job has been killed.
  host.queues.depot().chores.ForEach([&](const Chore& chore) {
    if (FindChore(host, chore.id) != nullptr && HopOf(host, chore).serving &&
        std::ranges::count(chore.heirs, thread.id, &Heir::thread) > 0)
      Fail(HopOf(host, chore));
  });
}

// Where the fetcher has its message, if anywhere. The job that it began for that is taken back.
std::optional<Taken> Reclaim(Host& host, Worker& fetcher, MessageMark mark, Thread& reader) {
  for (auto* held : {&fetcher.aside, &fetcher.batch}) {
    if (const auto found = std::ranges::find(*held, mark, &Taken::mark); found != held->end()) {
      const Taken message = *found;
      held->erase(found);
      return message;
    }
  }
  std::optional<Taken> message;
  host.queues.depot().chores.ForEach([&](Chore& chore) {
    if (message || chore.message.mark != mark || chore.runner != fetcher.id ||
        FindChore(host, chore.id) == nullptr || HasWorked(host, chore) ||
        std::ranges::count(chore.heirs, reader.id, &Heir::thread) > 0)
      return;
    message = chore.message;
    Retract(host, chore);
  });
  return message;
}

void Unload(Host& host, Chute& chute, const Chute::Load& load) {
  Thread* reader = host.threads.Find(chute.reader);
  Worker* fetcher = host.queues.depot().workers.Find(load.fetcher);
  if (reader == nullptr || fetcher == nullptr || reader->id == fetcher->id) return;
  // A job may give a message's id to a program that it runs, as a forge does to git.
  if (!fetcher->pipes && host.queues.depot().launches.Find(reader->info.process) != nullptr) return;
  std::optional<Taken> message = Reclaim(host, *fetcher, load.message.mark, *reader);
  if (!message && !fetcher->pipes) return;
  if (!message) (message = load.message)->broker = {};
  message->bits = load.message.bits;
  fetcher->pipes = true;
  for (; !fetcher->batch.empty(); fetcher->batch.pop_front())
    fetcher->aside.push_back(fetcher->batch.front());
  if (Chore* other = ChoreOf(host, fetcher->id)) {
    fetcher->aside.push_back(other->message);
    Retract(host, *other);
  }
  if (Chore* last = ChoreOf(host, reader->id)) EndOnItsPipe(host, *last, false);
  Chore& chore = BeginJob(host, *reader, fetcher->id, *message, chute.read_at);
  chore.by_pipe = true;
  chore.feed = chute.id;
  TellStart(host, chore);
}

void UnloadWhatIsRead(Host& host, Chute& chute) {
  while (!chute.loads.empty() && chute.reader != 0 && Ahead(chute.read, chute.loads[0].end) >= 0) {
    const Chute::Load load = chute.loads[0];
    chute.loads.erase(chute.loads.begin());
    Unload(host, chute, load);
  }
}

void NotePipeRead(Host& host, Thread& thread, const Event& event) {
  Depot& depot = host.queues.depot();
  // It only passes messages on, so what its children report leads to no call of theirs.
  if (const Worker* worker = depot.workers.Find(thread.id); worker != nullptr && worker->pipes)
    LetGoOfWork(host, thread);
  Chute& chute = depot.chutes[event.object];
  chute.seen = chute.read_at = host.now;
  chute.reader = thread.id;
  chute.read = event.position + event.value;
  if (Chore* chore = ChoreOf(host, thread.id); chore != nullptr && chore->acted == 0)
    chore->rests = 0;  // It was the rest of a long message.
  UnloadWhatIsRead(host, chute);
}

bool IsPipe(Host& host, Id id) {
  const Object* object = host.objects.Find(id);
  return object != nullptr && object->info.kind == ObjectKind::kPipe;
}

// No fetch follows a job whose message was delivered. Unless it is acknowledged, only this ends it.
void StopListening(Host& host, Thread& thread, Chore& chore) {
  if (chore.acked || !WorkerOf(host, thread).acknowledges) {
    if (HeirOf(host, chore) == nullptr) HopOf(host, chore).doubts.Add(Doubt::kGuessedBounds);
    MoveOn(host, thread, chore.rests != 0 ? chore.rests : host.now);
  }
}

void NoteListening(Host& host, Thread& thread, Chore& chore, const Event& event) {
  const bool reads = event.op == Op::kRead && event.object == chore.message.socket;
  if (!reads && event.op != Op::kPoll) {
    if (event.object != chore.message.socket) chore.rests = 0;
    return;
  }
  if (HasCallOut(host, chore)) return;
  if (!reads || chore.rests == 0) chore.rests = host.now;
  const bool hands_on = !HasWorked(host, chore) &&
                        (HeirOf(host, chore) != nullptr || WorkerOf(host, thread).hands_over > 1);
  if (hands_on) return MoveOn(host, thread, host.now);
  if (reads && MayBeDone(host, chore)) StopListening(host, thread, chore);
}

void NoteEntry(Host& host, Thread& thread, const Event& event) {
  Chore* chore = ChoreOf(host, thread.id);
  if (chore == nullptr) return;
  if (chore->fetcher == thread.id) {
    if (event.op == Op::kFutexWait && chore->heirs.empty()) chore->blocked = true;
    if (chore->message.delivered) NoteListening(host, thread, *chore, event);
  } else if (chore->by_pipe && event.op == Op::kRead && event.object == chore->feed) {
    chore->rests = host.now;
    if (chore->acted != 0) EndOnItsPipe(host, *chore, true);
  } else if (chore->by_pipe && event.op == Op::kFutexWait && chore->reported) {
    chore->rests = host.now;  // Children that share a pipe take turns at it.
  } else if (chore->by_pipe && (event.op == Op::kWrite || event.op == Op::kSleep)) {
    chore->rests = 0;
    chore->acted = host.now;
    chore->reported = event.op == Op::kWrite && IsPipe(host, event.object);
  }
}

// At the `last` look, a short rest counts as an end.
void Tend(Host& host, Chore& chore, bool last = false) {
  OpenHop& hop = HopOf(host, chore);
  Thread* runner = host.threads.Find(chore.runner);
  if (!hop.serving) {
    if (host.now - hop.end >= kHandOverTime) CloseJob(host, chore);
    return;
  }
  if (runner == nullptr || host.now - hop.start > kLongestJob) {
    hop.doubts.Add(Doubt::kEndUnseen);
    return EndJob(host, chore, host.now, false);
  }
  const Nanos rests = chore.by_pipe ? chore.rests : RestingSince(*runner);
  Worker* fetcher = FetcherOf(host, chore);
  // It went to rest at once, so another has that message.
  if (rests != 0 && rests - hop.start < kMillisecond && !chore.told && fetcher != nullptr &&
      IsRelayedTo(host, *runner) && !HasWorked(host, chore)) {
    fetcher->aside.push_front(chore.message);
    return Retract(host, chore);
  }
  // Its fetcher may be waiting for a worker to be free.
  const bool held = chore.fetcher == chore.runner && rests != 0 && fetcher != nullptr &&
                    fetcher->hands_over > 0 && !HasWorked(host, chore);
  chore.blocked |= held;
  if (host.now - hop.start >= kHandOverTime && !held) TellStart(host, chore);
  if (chore.left == 0 && !chore.by_pipe && chore.fetcher == chore.runner) {
    if (chore.rests != 0 && runner->entered == chore.rests && runner->op != Op::kOther &&
        host.now - chore.rests >= kRestOnItsFeed && ChoreOf(host, runner->id) == &chore)
      StopListening(host, *runner, chore);
    return;
  }
  if (HasCallOut(host, chore)) return;
  if (chore.fetcher == chore.runner) {
    if (const Nanos step = LastStepOf(host, chore); host.now - step >= kRestOnItsFeed) {
      hop.doubts.Add(Doubt::kGuessedBounds);
      EndJob(host, chore, step, false);
    }
    return;
  }
  if (rests <= std::max(chore.handed, hop.start)) return;
  const bool sure = chore.by_pipe || runner->ended || IsOnItsFeed(host, *runner, chore.feed);
  if (sure || last ? host.now - rests < kRestOnItsFeed
                   : host.now - rests < kRestElsewhere || WorkerOf(host, *runner).acknowledges)
    return;
  if (!sure) hop.doubts.Add(Doubt::kGuessedBounds);
  chore.by_pipe ? EndOnItsPipe(host, chore, false) : EndAtRest(host, chore, rests);
}

void Tidy(Host& host, Depot& depot) {
  const auto keep = [&](Id queue) {
    if (Object* object = host.objects.Find(queue)) object->seen = host.now;
  };
  depot.held = depot.puts = 0;
  depot.workers.RemoveIf([&](Worker& worker) {
    const Thread* thread = host.threads.Find(worker.id);
    if (FindChore(host, worker.chore) == nullptr) worker.chore = 0;
    std::ranges::for_each(worker.queues, keep);
    while (!worker.aside.empty() && host.now - worker.aside.front().fetched > kLongestJob)
      worker.aside.pop_front();
    depot.held += worker.batch.size() + worker.aside.size();
    // No event tells of a task's end.
    return thread == nullptr || thread->ended ||
           (IsTask(*thread) && worker.chore == 0 && worker.fetcher != 0 && !worker.ran_before &&
            !worker.has_passed_on && host.now - thread->seen > kRestElsewhere);
  });
  depot.launches.RemoveIf([&](const Launch& launch) { return host.now - launch.time > kYoung; });
  depot.chutes.RemoveIf([&](const Chute& chute) {
    return host.now - chute.seen > (chute.loads.empty() ? kSecond : kLongestJob);
  });
  depot.fetchings.RemoveIf([&](const Fetching& fetching) {
    return host.now - fetching.seen > kForgotten && host.objects.Find(fetching.id) == nullptr;
  });
  for (IdTable<Puts>* table : {&depot.puts_by_call, &depot.puts_by_job}) {
    table->RemoveIf([&](const Puts& puts) {
      for (const Put& put : puts.all) keep(put.queue);
      depot.puts += puts.all.size();
      return host.calls.Find(puts.call) == nullptr && host.jobs.Find(puts.job) == nullptr;
    });
  }
  host.queues.set_has_workers(depot.workers.size() > 0);
}

std::vector<Id> ChoresOf(const Depot& depot) {
  std::vector<Id> all;
  depot.chores.ForEach([&](const Chore& chore) { all.push_back(chore.id); });
  return all;
}

}  // namespace

void ObserveWorkers(Host& host, Thread& thread, const Event& event) {
  if (event.type == Type::kEnter && event.op != Op::kOther) {
    Thread* task = thread.carrier.task != 0 ? host.threads.Find(thread.carrier.task) : nullptr;
    NoteEntry(host, task != nullptr ? *task : thread, event);
  } else if (event.type == Type::kExit) {
    if (event.op == Op::kRead && event.value > 0 && IsPipe(host, event.object))
      NotePipeRead(host, thread, event);
  } else if (event.type == Type::kWake) {
    Thread* woken = host.threads.Find(event.object);
    if (woken != nullptr && event.thread != 0 && thread.carrier.task == 0)
      NoteWake(host, thread, *woken, RestingSince(*woken));
  } else if (event.type == Type::kFork) {
    Chore* chore = ChoreOf(host, thread.id);
    if (chore != nullptr && chore->fetcher == thread.id && event.object != thread.id)
      NoteHeir(host, thread, chore, host.threads[event.object], 0);
  } else if (event.type == Type::kExec) {
    host.queues.depot().launches[thread.info.process].time = host.now;
  } else if (event.type == Type::kTask) {
    NoteTaskStep(host, thread, event);
  } else if (event.type == Type::kEnd) {
    NoteEnd(host, thread, event.position);
  }
}

void MoveOn(Host& host, Thread& thread, Nanos time) {
  Chore& chore = *ChoreOf(host, thread.id);
  Worker& worker = WorkerOf(host, thread);
  if (chore.fetcher != thread.id) return EndJob(host, chore, time, true);
  const bool worked = HasWorked(host, chore);
  if (worked) worker.hands_over = 0;
  if (const Id free = worked || HeirOf(host, chore) ? 0 : FreeRunnerOf(host, thread))
    NoteHeir(host, thread, &chore, host.threads[free], 0);
  const Heir* heir = worked ? nullptr : HeirOf(host, chore);
  if (heir != nullptr) {
    PassOn(host, chore, *heir);
  } else if (!worked && OnlyHolds(host, thread, chore, time)) {
    SetAside(host, thread, chore.message);
    Retract(host, chore);
  } else if (thread.link.juggles || (IsLoop(thread) && HasCallOut(host, chore))) {
    chore.left = time;
    worker.chore = 0;
    for (; !worker.batch.empty(); worker.batch.pop_front())
      AddSibling(host, chore, worker.batch.front());
  } else {
    EndJob(host, chore, time, true);
    for (; !worker.batch.empty(); worker.batch.pop_front())
      AddSibling(host, chore, worker.batch.front());
  }
  for (; !worker.batch.empty(); worker.batch.pop_front())
    SetAside(host, thread, worker.batch.front());
}

void TurnToNext(Host& host, Thread& thread) {
  Worker& worker = WorkerOf(host, thread);
  if (!worker.batch.empty()) {
    BeginJob(host, thread, thread.id, worker.batch.front(), host.now);
    return worker.batch.pop_front();
  }
  Worker* fetcher = host.queues.depot().workers.Find(worker.fetcher);
  if (fetcher == nullptr || fetcher->aside.empty()) return;
  const Chore* last = FindChore(host, worker.last_chore);
  Chore& chore = BeginJob(host, thread, fetcher->id, fetcher->aside.front(), host.now);
  chore.message.bits |= kMessageIsGuessed;
  chore.feed = last != nullptr ? last->feed : 0;
  fetcher->aside.pop_front();
}

void LoadPipe(Host& host, Thread& thread, const Taken& message, uint32_t end) {
  Depot& depot = host.queues.depot();
  // Another thread of the process may write for the one that fetches.
  Id fetcher = 0;
  depot.workers.ForEach([&](const Worker& worker) {
    const Thread* its = host.threads.Find(worker.id);
    if (its != nullptr && !IsTask(*its) && its->info.process == thread.info.process &&
        worker.fetcher == 0 && fetcher != thread.id &&
        std::ranges::count(worker.queues, message.queue) > 0)
      fetcher = worker.id;
  });
  Chute& chute = depot.chutes[message.socket];
  chute.seen = host.now;
  if (fetcher == 0 || chute.loads.size() == kMostLoads) return;
  chute.loads.push_back({message, fetcher, end});
  UnloadWhatIsRead(host, chute);
}

void TendJobs(Host& host) {
  Depot* depot = host.queues.find();
  if (depot == nullptr) return;
  for (const Id id : ChoresOf(*depot)) {
    if (Chore* chore = FindChore(host, id)) Tend(host, *chore);
  }
  depot->workers.ForEach([&](const Worker& worker) {
    if (Thread* thread = host.threads.Find(worker.id)) TendGoBetween(host, *thread);
  });
  depot->chores.RemoveIf([&](Chore& chore) {
    if (host.hops.Find(chore.hop) != nullptr) return false;
    TellStart(host, chore);
    return true;
  });
  Tidy(host, *depot);
}

void TellAllStarts(Host& host) {
  Depot* depot = host.queues.find();
  if (depot == nullptr) return;
  for (const Id id : ChoresOf(*depot)) {
    if (Chore* chore = FindChore(host, id)) Tend(host, *chore, true);
  }
  depot->chores.ForEach([&](Chore& chore) { TellStart(host, chore); });
}

bool IsTended(Host& host, OpenHop& hop) {
  if (!IsJob(hop)) return false;
  Depot* depot = host.queues.find();
  // Another release has handed it over, without what is known of its thread.
  if (!hop.closed && (depot == nullptr || depot->chores.Find(hop.self.serial) == nullptr)) {
    if (hop.serving) hop.doubts.Add(Doubt::kEndUnseen);
    CloseHop(host, hop);
  }
  return true;
}

}  // namespace stitch::slice
