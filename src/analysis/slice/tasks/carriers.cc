#include "analysis/slice/tasks/carriers.h"

#include <cerrno>
#include <ranges>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/charges.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/task.h"

namespace stitch::slice {
namespace {

// A shorter wait for a carrier is not worth explaining.
constexpr Nanos kShortestQueue = 100 * kMicrosecond;
constexpr Nanos kShortestNamedWait = kMillisecond;
constexpr Nanos kJustAfterStop = 10 * kMillisecond;
constexpr size_t kMaxThrottlings = 256;  // 25 s of a quota's usual periods.
constexpr size_t kMaxHolds = 256;
constexpr size_t kMaxPauses = 8;
constexpr size_t kMaxSpansOfQueue = 16;

// As a sample would, says where or why the task has slept since `begin`.
void NoteSleep(Host& host, const Thread& task, Nanos begin, Id stack, Reason reason) {
  if (Object* known = host.objects.Find(stack)) known->seen = host.now;
  const Nanos micros = std::min<Nanos>((host.now - begin) / kMicrosecond, UINT32_MAX);
  host.samples.Add({.time = host.now,
                    .object = stack,
                    .position = static_cast<uint32_t>(micros),
                    .op = Op::kSleep,
                    .flags = static_cast<uint8_t>(reason)},
                   task.id);
}

[[gnu::noinline]] void CopySpans(Thread& carrier, Thread& task) {
  const Timeline& timeline = carrier.sched.timeline;
  size_t first = timeline.size();
  while (first > 0 && timeline[first - 1].start > carrier.carrier.mirrored) --first;
  for (; first < timeline.size(); ++first)
    NoteStep(task, timeline[first].start, timeline[first].activity);
  // A span that has only just begun may yet be replaced.
  if (!timeline.empty())
    carrier.carrier.mirrored = std::max(carrier.carrier.mirrored, timeline[first - 1].start - 1);
}

// What happens to a carrier happens to the task on it. Between most events nothing has.
[[gnu::always_inline]] inline void Mirror(Thread& carrier, Thread& task) {
  const Timeline& timeline = carrier.sched.timeline;
  if (timeline.empty() || timeline.back().start <= carrier.carrier.mirrored) return;
  const Span& last = timeline.back();
  const Timeline& copy = task.sched.timeline;
  if (last.start - 1 != carrier.carrier.mirrored || copy.empty() ||
      copy.back().start < last.start || copy.back().activity != last.activity ||
      task.sched.state != last.activity.state) {
    CopySpans(carrier, task);
  }
}

Event FutexCall(const Host& host, Thread& task, Op op, Id lock) {
  task.op = op;
  task.object = lock;
  task.entered = host.now;
  return {.time = host.now, .object = lock, .op = op, .flags = kFutexPi};
}

// The scheduler does not say when a task stops. It has by the time that its carrier does anything
// else, and what it waits for shows in what it did last.
void Park(Host& host, Thread& carrier, Thread& task) {
  if (!std::exchange(carrier.carrier.mounted, false)) return;
  task.work.TakeEvents(carrier.work);
  const Object* awaited = host.objects.Find(task.task.awaited);
  if (task.task.awaits_io) {
    NoteStep(task, host.now, {.state = awaited != nullptr ? State::kSocket : State::kIdle});
  } else if (awaited != nullptr) {
    EnterFutexWait(host, task, FutexCall(host, task, Op::kFutexWait, awaited->id));
    SwitchOut(host, task, {.time = host.now, .flags = static_cast<uint8_t>(Off::kSleeping)});
  } else {
    NoteStep(task, host.now, {.state = State::kWait});
  }
  CloseSlice(host, task);
  const bool calling = task.duty.calls && task.work.job == task.duty.calls;
  task.work.Suspend(calling ? task.duty.calls : task.duty.charge.request);
  if (task.task.awaits_io && awaited != nullptr && awaited->info.accepted)
    MarkPause(host, task, host.now);
}

void ParkIfMounted(Host& host, Thread& task) {
  Thread* carrier = host.threads.Find(task.task.carrier);
  if (carrier != nullptr && carrier->carrier.task == task.id) Park(host, *carrier, task);
}

// The carrier has just got a CPU back.
[[gnu::noinline]] void NoteThrottling(Host& host, const Thread& carrier) {
  std::vector<Throttling>& all = host.processes[carrier.info.process].tasks.throttlings;
  const Timeline& timeline = carrier.sched.timeline;
  Nanos begin = timeline[timeline.size() - 1].start;
  for (; !all.empty() && all.back().end >= begin; all.pop_back())
    begin = std::min(begin, all.back().begin);
  if (all.size() == kMaxThrottlings) all.erase(all.begin());
  all.push_back({begin, host.now});
}

// The same. Until then, the tasks that it would have found or run could not go on either.
[[gnu::noinline]] void NoteEviction(Host& host, const Thread& carrier, const Event& switch_in) {
  const Thread* rival = host.threads.Find(switch_in.object);
  if (rival == nullptr || rival->info.process == carrier.info.process) return;
  std::vector<Eviction>& all = host.processes[carrier.info.process].tasks.evictions;
  Nanos begin = carrier.sched.timeline.back().start;
  if (switch_in.position != 0) begin = std::max(begin, host.now - switch_in.value * kUntracedUnit);
  if (!all.empty()) begin = std::max(begin, all.back().end);
  if (host.now - begin >= kLongWait) Remember(all, {begin, host.now, rival->id}, 16);
}

// A task's own request for a pause comes just before the pause itself.
void BeginPause(Host& host, Thread& carrier, Id stack) {
  ProcessTasks& process = host.processes[carrier.info.process].tasks;
  if (stack != 0) {
    process.asked = {.asker = carrier.carrier.task, .stack = stack};
  } else {
    process.paused = host.now;
    if (process.asked.asker != carrier.carrier.task) process.asked = {};
  }
}

void EndPause(Host& host, ProcessTasks& process) {
  if (process.paused <= process.resumed) return;
  process.resumed = host.now;
  const Pause asked = std::exchange(process.asked, {});
  if (host.now - process.paused < kShortestQueue) return;
  if (process.pauses.size() == kMaxPauses) process.pauses.erase(process.pauses.begin());
  process.pauses.push_back({process.paused, host.now, asked.asker});
  if (const Thread* asker = host.threads.Find(asked.asker))
    NoteSleep(host, *asker, process.paused, asked.stack, Reason::kNone);
}

// The task could have run since `ready`. Its carrier had other tasks or no CPU, or the whole
// process was stopped.
void Queue(Host& host, Thread& task, const Thread& carrier, Nanos ready) {
  const Activity unexplained = {.state = State::kWoken};
  NoteStep(task, ready, unexplained);
  if (host.now - ready < kShortestQueue) return;
  ProcessTasks& process = host.processes[task.info.process].tasks;
  if (process.ThrottlingsIn(ready, host.now).size() > 1) process.behind = host.now;
  const auto throttled_until = [&](Nanos begin, Nanos end, const Activity& otherwise) {
    for (const Throttling& stop : process.ThrottlingsIn(begin, end)) {
      NoteStep(task, stop.begin, {.state = State::kThrottled});
      NoteStep(task, std::min(stop.end, end), otherwise);
    }
  };
  for (const Pause& pause : process.pauses) {
    const Nanos paused = std::max(pause.begin, ready);
    if (pause.end - paused < kShortestQueue) continue;
    const Activity stopped = {
        .other = pause.asker,
        .state = State::kStalled,
        .reason = pause.asker != 0 ? Reason::kAllTasksStopped : Reason::kGarbageCollection};
    throttled_until(ready, paused, unexplained);
    NoteStep(task, paused, stopped);
    throttled_until(paused, pause.end, stopped);
    NoteStep(task, pause.end, unexplained);
    ready = pause.end;
  }
  absl::InlinedVector<Span, kMaxSpansOfQueue + 1> spans;
  const Id rival = carrier.carrier.task != task.id ? carrier.carrier.task : 0;
  carrier.sched.timeline.WalkBack(ready, host.now, [&](Nanos begin, Nanos, Activity activity) {
    if (activity.state == State::kRunning) {
      activity = {.other = rival, .object = rival, .state = State::kPreempted};
    } else if (activity.state != State::kThrottled && KindOf(activity.state) != Kind::kRunqueue) {
      activity = unexplained;
    }
    spans.push_back({begin, activity});
    return spans.size() < kMaxSpansOfQueue;
  });
  spans.push_back({ready, unexplained});
  for (size_t i = spans.size(); i-- > 0;) {
    const auto& [begin, activity] = spans[i];
    NoteStep(task, begin, activity);
    if (activity != unexplained) continue;
    const Nanos end = i > 0 ? spans[i - 1].start : host.now;
    throttled_until(begin, end, activity);
    for (const Eviction& eviction : process.evictions) {
      if (eviction.end <= task.sched.timeline.back().start || eviction.begin >= end) continue;
      NoteStep(task, eviction.begin, {.other = eviction.by, .state = State::kWoken});
      NoteStep(task, std::min(eviction.end, end), unexplained);
    }
  }
}

// A connection's arrival is not reported. One that is accepted just as a throttling or pause ends
// is taken to have waited through it.
Nanos AcceptableSince(Host& host, const Thread& task) {
  const ProcessTasks& process = host.processes[task.info.process].tasks;
  Nanos since = host.now;
  if (!process.throttlings.empty() && since - process.throttlings.back().end < kJustAfterStop)
    since = process.throttlings.back().begin;
  for (const Pause& pause : process.pauses | std::views::reverse) {
    if (since - pause.end < kJustAfterStop) since = std::min(since, pause.begin);
  }
  return since;
}

// When a task that no step woke became able to run.
Nanos ReadySince(Host& host, Thread& task) {
  const Nanos since = task.sched.timeline.back().start;
  if (task.sched.state == State::kIdle) return AcceptableSince(host, task);
  if (task.sched.state != State::kSocket) return since;  // It was woken then, or preempted.
  const Object* socket = host.objects.Find(task.task.awaited);
  // A datagram has no arrival, so its read takes this for one.
  if (socket != nullptr && socket->info.kind == ObjectKind::kOther) NoteWoken(task, host.now);
  const bool arrived = socket != nullptr && !ArrivalsAt(*socket).empty();
  return arrived ? std::max(since, ArrivalsAt(*socket).front().time) : host.now;
}

void Mount(Host& host, Thread& carrier, Thread& task) {
  NoteStep(task, host.now, {.object = carrier.carrier.task, .state = State::kRunning});
  NoteDispatched(task, task.seen = host.now);
  task.info.tid = carrier.info.tid;
  task.task.carrier = carrier.id;
  task.task.awaits_io = false;
  task.task.awaited = 0;
  carrier.carrier = {task.id, true, host.now, host.now};
  if (task.op == Op::kFutexWait) ExitFutexWait(host, task, {.time = host.now});
  task.op = Op::kOther;
  MarkResume(task, host.now);
  if (RequestOf(host, task) == nullptr) task.work.BeginAt(host.now);
}

// Its id is not yet known.
Thread& AddTask(Host& host, const Thread& carrier, Handle& handle) {
  do {
    handle.task = kFirstTaskId + host.tasks.started++ % (UINT32_MAX - kFirstTaskId);
  } while (host.threads.Find(handle.task) != nullptr);
  Thread& task = host.threads[handle.task];
  task.info = carrier.info;
  task.info.id = task.id;
  task.work.BeginAt(task.seen = host.now);
  return task;
}

// Handles are reused, so a new id for one is the end of the task that had it.
Thread& TaskWithId(Host& host, const Thread& carrier, const Event& step) {
  Handle& handle = HandleOf(host, carrier.info.process, step.position);
  const uint64_t number = std::max<uint32_t>(step.value, 1);
  Thread* task = host.threads.Find(handle.task);
  if (task != nullptr && task->info.task != number && task->info.task != 0) {
    ParkIfMounted(host, *task);
    task->ended = true;
  }
  if (task == nullptr || task->ended) task = &AddTask(host, carrier, handle);
  task->info.task = number;
  return *task;
}

// One that has been parked since before the stream, or for long, is first met as it is woken.
Thread& ParkedTask(Host& host, const Thread& carrier, const Event& step) {
  Handle& handle = HandleOf(host, carrier.info.process, step.position);
  Thread* task = host.threads.Find(handle.task);
  if (task == nullptr || task->ended) task = &AddTask(host, carrier, handle);
  if (task->sched.timeline.empty()) NoteStep(*task, host.last_gap + 1, {.state = State::kWait});
  return *task;
}

void Run(Host& host, Thread& carrier, const Event& step) {
  if (Thread* last = host.threads.Find(carrier.carrier.task)) Park(host, carrier, *last);
  Thread& task = TaskWithId(host, carrier, step);
  ParkIfMounted(host, task);
  if (task.sched.state == State::kMutex) TakeBackLockWait(host, task);
  if (!task.sched.timeline.empty()) Queue(host, task, carrier, ReadySince(host, task));
  Mount(host, carrier, task);
}

void Start(Host& host, const Thread& carrier, const Thread* parent, const Event& step) {
  Thread& child = TaskWithId(host, carrier, step);
  if (!child.sched.timeline.empty()) return;
  child.task.born = host.now;
  NoteStep(child, 0, {.other = parent != nullptr ? parent->id : 0, .state = State::kUnborn});
  NoteStep(child, host.now, {.state = State::kWoken});
  if (parent != nullptr) Inherit(host, *parent, child);
}

void Ready(Host& host, const Thread& carrier, Thread* waker, const Event& step) {
  Thread* task = &ParkedTask(host, carrier, step);
  if (task == waker) return;
  ParkIfMounted(host, *task);
  if (task->sched.state < State::kDisk) return;
  const auto kind = static_cast<TaskStep>(step.flags);
  if (kind == TaskStep::kUnlock && waker != nullptr && task->op == Op::kFutexWait) {
    const Nanos held = host.objects[task->object].futex.released;
    if (host.now - held >= kShortestNamedWait)
      NoteSleep(host, *waker, held, step.object, Reason::kNone);
    std::vector<Hold>& holds = waker->task.holds;
    if (holds.size() == kMaxHolds) holds.erase(holds.begin(), holds.begin() + kMaxHolds / 2);
    holds.push_back({std::max(held, task->entered), host.now, carrier.info.tid});
    EnterFutexWake(host, *waker, FutexCall(host, *waker, Op::kFutexWake, task->object));
    waker->op = Op::kOther;
  } else {
    TakeBackLockWait(host, *task);
  }
  Activity& sleep = LastSleep(*task);
  sleep.other = waker != nullptr ? waker->id : 0;
  if (kind == TaskStep::kTimer) {
    NoteWaker(host, nullptr, *task, step.value);
    if (sleep.state == State::kWait) sleep.state = State::kSleep;
  } else if (kind == TaskStep::kReady && waker != nullptr && sleep.state == State::kWait) {
    // To wait for a task that only reads for others is to wait for its socket.
    if (waker->task.last_read != 0 && !waker->duty.calls && !HandlesRequest(host, *waker))
      sleep.state = State::kSocket;
    NoteWaker(host, waker, *task, step.value);
  }
  const Nanos since = task->sched.timeline.back().start;
  if (kind != TaskStep::kUnlock && step.object != 0 && host.now - since >= kShortestNamedWait)
    NoteSleep(host, *task, since, step.object, Reason::kNone);
  NoteWoken(*task, task->seen = host.now);
  NoteStep(*task, host.now, {.state = State::kWoken});
}

// The task that the carrier last turned to, unless steps have been missed since.
Thread* TaskOn(Host& host, Thread& carrier) {
  Thread* task = host.threads.Find(carrier.carrier.task);
  if (task != nullptr && carrier.carrier.turned > host.last_gap) return task;
  carrier.carrier = {};
  return nullptr;
}

// The same, for an event that only a task can have caused. So a sleep of the carrier that was taken
// for the scheduler's was the task's own, in C code or on a lock of the runtime.
[[gnu::always_inline]] inline Thread* ActingTask(Host& host, Thread& carrier, Thread* task) {
  if (task == nullptr || task->task.carrier != carrier.id || task->ended) return nullptr;
  if (!carrier.carrier.mounted) {
    TakeBackLockWait(host, *task);
    [[clang::noinline]] Mount(host, carrier, *task);
  }
  task->seen = host.now;
  task->task.awaits_io = false;
  task->task.awaited = 0;
  return task;
}

Thread* ActingTask(Host& host, Thread& carrier) {
  return ActingTask(host, carrier, TaskOn(host, carrier));
}

[[gnu::noinline]] void Abandon(Host& host, Id process) {
  host.threads.ForEach([&](Thread& thread) {
    if (thread.info.process != process) return;
    thread.carrier = {};
    if (!IsTask(thread) || std::exchange(thread.ended, true)) return;
    CloseSlice(host, thread);
    NoteStep(thread, host.now, {});
  });
}

[[gnu::always_inline]] inline bool IsOnConnection(Host& host, const Event& event, Type type) {
  if (type != Type::kEnter && type != Type::kExit)
    return type == Type::kFrame || type == Type::kNote || type >= Type::kSocket;
  const Object* object = host.objects.Find(event.object);
  return event.op == Op::kConnect || event.op == Op::kAccept ||
         (object != nullptr && (IsConnection(object->info) || object->info.remote.port != 0));
}

bool IsSchedulers(const Event& event) {
  return event.op == Op::kPoll || event.op == Op::kFutexWait || event.op == Op::kSleep ||
         event.op == Op::kYield;
}

template <Type type>
void ApplyOfType(Host& host, Thread& carrier, const Event& event, uint64_t checksum,
                 EventRule rule) {
  Thread* task = TaskOn(host, carrier);
  if (task == nullptr) return rule(host, carrier, event, checksum);
  if (type == Type::kSwitchIn && KindOf(carrier.sched.state) == Kind::kRunqueue &&
      host.now - carrier.sched.timeline.back().start >= kLongWait)
    NoteEviction(host, carrier, event);
  if (carrier.sched.state == State::kThrottled && type == Type::kSwitchIn)
    NoteThrottling(host, carrier);
  if (carrier.carrier.mounted) Mirror(carrier, *task);
  const bool blocked =
      type == Type::kExit && (event.value == -EAGAIN || event.value == -EINPROGRESS);
  if (IsOnConnection(host, event, type) && ActingTask(host, carrier, task) != nullptr) {
    task->work.TakeEvents(carrier.work);
    rule(host, *task, event, checksum);
    if (type == Type::kExit && event.op == Op::kRead) task->task.last_read = event.object;
    task->task.awaits_io = blocked;
    task->task.awaited = blocked ? event.object : 0;
    return;
  }
  if (carrier.carrier.mounted && type == Type::kWake && task->op == Op::kWrite)
    return rule(host, *task, event, checksum);
  if (IsSchedulers(event)) [[clang::noinline]]
    Park(host, carrier, *task);
  if (event.op == Op::kFutexWait || event.op == Op::kFutexWake) {
    // No request's path leads through the scheduler's own futexes, so they need no holders.
    carrier.work.Count({1, checksum});
    return;
  }
  rule(host, carrier, event, checksum);
  if (carrier.carrier.mounted && carrier.carrier.task == task->id) Mirror(carrier, *task);
}

// One jump by type takes the place of many tests of it.
constexpr auto kByType = []<size_t... type>(std::index_sequence<type...>) {
  return std::array{ApplyOfType<static_cast<Type>(type)>...};
}(std::make_index_sequence<static_cast<size_t>(kLastType) + 1>());

}  // namespace

void ApplyOnCarrier(Host& host, Thread& carrier, const Event& event, uint64_t checksum,
                    EventRule rule) {
  kByType[static_cast<size_t>(event.type)](host, carrier, event, checksum, rule);
}

uint32_t TidDuring(const Thread& thread, Interval time) {
  std::pair<Nanos, uint32_t> longest = {0, thread.info.tid};
  for (const Hold& hold : thread.task.holds | std::views::reverse) {
    if (hold.end < time.begin) break;
    const Nanos shared = std::min(hold.end, time.end) - std::max(hold.begin, time.begin);
    if (shared > longest.first) longest = {shared, hold.tid};
  }
  return longest.second;
}

Id TaskOrThread(Host& host, Id id) {
  const Thread* thread = host.threads.Find(id);
  return thread != nullptr && thread->carrier.mounted ? thread->carrier.task : id;
}

void TakeStep(Host& host, Thread& carrier, const Event& event) {
  switch (static_cast<TaskStep>(event.flags)) {
    case TaskStep::kRun:
      return Run(host, carrier, event);
    case TaskStep::kStart:
      return Start(host, carrier, ActingTask(host, carrier), event);
    case TaskStep::kSpawn:
      return Start(host, carrier, nullptr, event);
    case TaskStep::kReady:
    case TaskStep::kUnlock:
      return Ready(host, carrier, ActingTask(host, carrier), event);
    case TaskStep::kTimer:
      if (Thread* last = TaskOn(host, carrier)) Park(host, carrier, *last);
      return Ready(host, carrier, nullptr, event);
    case TaskStep::kLockWait:
      if (Thread* task = ActingTask(host, carrier)) task->task.awaited = event.object;
      return;
    case TaskStep::kPause:
      return BeginPause(host, carrier, event.object);
    case TaskStep::kResume:
      return EndPause(host, host.processes[carrier.info.process].tasks);
    case TaskStep::kUnwatched:
      return Abandon(host, carrier.info.process);
    default:
      if (Thread* task = ActingTask(host, carrier)) TakeLibraryStep(host, *task, event);
  }
}

}  // namespace stitch::slice
