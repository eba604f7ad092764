#include "analysis/slice/markers.h"

#include <algorithm>
#include <cerrno>

#include "analysis/slice/framing/frames.h"
#include "analysis/slice/framing/inbound.h"
#include "analysis/slice/framing/outbound.h"
#include "analysis/slice/framing/socket.h"
#include "analysis/slice/link/handoff.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/tasks/carriers.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxGaps = 16;

Object* Touch(Host& host, Id id) {
  Object* object = host.objects.Find(id);
  if (object != nullptr) object->seen = host.now;
  return object;
}

void EnterWrite(Host& host, Thread& thread, const Event& event) {
  thread.sched.retry = 0;
  Object* const known = Touch(host, event.object);
  if (known == nullptr) return;
  Object& object = *known;
  if (IsChannel(object.info)) return EnterChannelWrite(host, thread, object);
  if (!IsConnection(object.info)) return;
  object.info.accepted ? EnterReply(host, thread, object) : EnterCall(host, thread, object);
}

void ExitWrite(Host& host, Thread& thread, Object& object, const Event& event) {
  if (IsChannel(object.info)) return ExitChannelWrite(thread, object, event);
  if (!IsConnection(object.info)) return;
  object.info.accepted ? ExitReply(host, thread, object, event) : ExitCall(host, object, event);
  NoteWrite(host, thread, object, event);
}

void ExitRead(Host& host, Thread& thread, Object& object, const Event& event) {
  object.closed = false;
  object.user = thread.info.process;
  if (object.info.kind == ObjectKind::kOther) {
    NoteRead(host, thread, object, event);
    return NoteOtherInput(thread);
  }
  if (IsChannel(object.info)) {
    Object* source = object.info.paired ? host.objects.Find(object.channel.peer) : &object;
    if (source != nullptr) ExitChannelRead(host, thread, *source, event);
    return;
  }
  if (!IsConnection(object.info)) return;
  NoteRead(host, thread, object, event);
  object.info.accepted ? ReadRequest(host, thread, object, event)
                       : ReadAnswer(host, thread, object, event);
}

void Close(Host& host, Thread& thread, Object& object) {
  // A descriptor that was inherited or passed on may be closed by a process that never used it.
  object.closed |= object.user == thread.info.process || !object.info.accepted;
  if (!IsConnection(object.info)) return;
  if (object.path.unsent != Reason::kNone) EndUnsent(host, object, thread.entered);
  object.info.accepted ? CloseInbound(host, thread, object) : CloseOutbound(host, thread, object);
}

void BeginCall(Thread& thread, const Event& event) {
  thread.op = event.op;
  thread.syscall = event.syscall;
  thread.object = event.object;
  thread.entered = event.time;
  thread.work.before_call = thread.work.events;
  thread.slept = false;
  thread.sched.wants_lock = thread.sched.queued = false;
  thread.sched.early_waker = 0;
}

template <Op op>
void Enter(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  if constexpr (op == Op::kOther) {
    thread.syscall = event.syscall;
  } else {
    BeginCall(thread, event);
  }
  thread.work.events += {1, checksum};
  if constexpr (op == Op::kWrite) {
    EnterWrite(host, thread, event);
  } else if constexpr (op == Op::kPoll) {
    MarkPause(host, thread, event.time);
    NoteTimeout(thread, event);
    NotePoll(thread, event);
  } else if constexpr (op == Op::kSync) {
    NoteSync(thread, event.time, event.syscall);
  } else if constexpr (op == Op::kUring) {
    Process& process = host.processes[thread.info.process];
    process.link.uses_uring = true;
    process.seen = event.time;
  } else if constexpr (op == Op::kFutexWait) {
    Futex& futex = EnterFutexWait(host, thread, event);
    if (!thread.sched.wants_lock) NoteSleeper(host, thread, futex);
  } else if constexpr (op == Op::kFutexWake) {
    EnterFutexWake(host, thread, event);
  }
}

void ExitPoll(Thread& thread, const Event& event) {
  NoteReady(thread, event);
  thread.link.timed_out = event.value == 0;
  if (thread.link.timed_out) Reclassify(thread, State::kPoll, State::kTimer);
  MarkResume(thread, std::max(thread.entered, thread.sched.woken));
}

template <Op op>
void Exit(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  // A call that was entered before the stream began, or in a gap, is taken to have been instant.
  if (op != Op::kOther && thread.op != op) [[unlikely]] {
    BeginCall(thread, event);
    if constexpr (op == Op::kWrite) EnterWrite(host, thread, event);
  }
  thread.work.events += {1, checksum};
  if constexpr (op == Op::kRead) {
    if (event.value == -EAGAIN) {
      thread.link.drained = event.object;
    } else if (Object* object = Touch(host, event.object)) {
      event.value > 0 ? ExitRead(host, thread, *object, event) : ReadEnd(host, thread, *object);
    }
  } else if constexpr (op == Op::kWrite) {
    if (Object* object = Touch(host, event.object)) ExitWrite(host, thread, *object, event);
  } else if constexpr (op == Op::kConnect) {
    Object* object = Touch(host, event.object);
    const bool begun = event.value == 0 || event.value == -EINPROGRESS;
    if (begun && object != nullptr && IsConnection(object->info)) Connect(host, thread, *object);
  } else if constexpr (op == Op::kClose) {
    if (Object* object = Touch(host, event.object)) Close(host, thread, *object);
  } else if constexpr (op == Op::kFileLock || op == Op::kFileUnlock) {
    Object* file = event.value == 0 ? Touch(host, event.object) : nullptr;
    if (file != nullptr && (op == Op::kFileLock || file->futex.acquirer == thread.id)) {
      file->futex.acquirer = op == Op::kFileLock ? thread.id : 0;
    }
  } else if constexpr (op == Op::kSync) {
    NoteSync(thread, event.time, Segment::kNoSyscall);
  } else if constexpr (op == Op::kAccept) {
    if (thread.slept) {
      MarkPause(host, thread, thread.entered);
      MarkResume(thread, thread.sched.woken);
    }
  } else if constexpr (op == Op::kPoll) {
    ExitPoll(thread, event);
  } else if constexpr (op == Op::kFutexWait) {
    if (thread.link.began == 0) thread.link.began = event.time;
    ExitFutexWait(host, thread, event);
  }
  thread.op = Op::kOther;
  thread.syscall = Segment::kNoSyscall;
}

void ApplyWake(Host& host, Thread& waker, const Event& event, uint64_t checksum) {
  Thread& thread = host.threads[event.object];
  (event.thread == 0 ? thread : waker).work.events += {1, checksum};
  if (Wake(host, event.thread == 0 ? nullptr : &waker, thread) && thread.op == Op::kFutexWait &&
      !thread.sched.wants_lock) {
    HandOffByWake(host, waker, thread);
  }
}

template <Type type>
void ApplyOther(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  if constexpr (type == Type::kWake) return ApplyWake(host, thread, event, checksum);
  if constexpr (type == Type::kArrive) {
    return Arrive(host, host.objects[event.object], event.position, {1, checksum});
  }
  thread.work.events += {1, checksum};
  if constexpr (type == Type::kSwitchOut) {
    SwitchOut(host, thread, event);
  } else if constexpr (type == Type::kSwitchIn) {
    SwitchIn(thread, event);
  } else if constexpr (type == Type::kSample) {
    if (Object* stack = host.objects.Find(event.object)) stack->seen = event.time;
    host.samples.Add(event, TaskOrThread(host, static_cast<Id>(event.value)));
  } else if constexpr (type == Type::kTask) {
    TakeStep(host, thread, event);
  } else if constexpr (type == Type::kFrame) {
    if (Object* object = Touch(host, event.object)) TakeFrame(host, thread, *object, event);
  } else if constexpr (type == Type::kNote) {
    if (const Object* object = host.objects.Find(event.object)) TakeNote(host, *object, event);
  } else if constexpr (type == Type::kSocket) {
    NoteDelay(host, event);
  } else if constexpr (type == Type::kFork) {
    if (event.object == thread.id) return;
    NoteBirth(host.threads[event.object], thread, event.time);
    Fork(host, thread, host.threads[event.object]);
  } else if constexpr (type == Type::kEnd) {
    CloseSlice(host, thread);
    thread.work.job = {};
    thread.ended = true;
  }
}

// One jump by type and operation together costs one mispredicted branch instead of two or three.
constexpr size_t kOps = static_cast<size_t>(Op::kUring) + 1;
constexpr size_t kTypes = static_cast<size_t>(kLastType) + 1;

template <size_t index>
constexpr EventRule RuleAt() {
  constexpr auto type = static_cast<Type>(index / kOps);
  constexpr auto op = static_cast<Op>(index % kOps);
  if constexpr (type == Type::kEnter) return Enter<op>;
  if constexpr (type == Type::kExit) return Exit<op>;
  return ApplyOther<type>;
}
constexpr auto kRules = []<size_t... index>(std::index_sequence<index...>) {
  return std::array<EventRule, sizeof...(index)>{RuleAt<index>()...};
}(std::make_index_sequence<kTypes * kOps>());

}  // namespace

void Define(Host& host, const Batch& batch) {
  for (const ThreadInfo& info : batch.threads) {
    Thread& thread = host.threads[info.id];
    thread.info = info;
    thread.seen = std::max(thread.seen, batch.header.begin);
  }
  for (const ObjectInfo& info : batch.objects) {
    if (info.kind == ObjectKind::kTrace) {
      DefineTrace(host, info);
      continue;
    }
    Object& object = host.objects[info.id];
    object.info = info;
    object.seen = batch.header.progress;
    if (info.paired) FindPeer(host, object);
  }
}

void NoteGap(Host& host, Nanos time) {
  if (host.gaps.size() == kMaxGaps) {
    host.gaps[1].begin = host.gaps[0].begin;
    host.gaps.erase(host.gaps.begin());
  }
  host.gaps.push_back({host.now, time});
  host.last_gap = time;
}

void ApplyQuietRun(Thread& thread, QuietRun run, uint64_t checksum) {
  thread.work.events += {run.events(), checksum};
  // Markers follow runs at random, so these are masks and not branches.
  const uint32_t kept = run.empty() ? UINT32_MAX : 0;
  static_assert(Op::kOther == Op{0} && Segment::kNoSyscall == UINT16_MAX);
  thread.op = static_cast<Op>(static_cast<uint32_t>(thread.op) & kept);
  thread.syscall |= ~kept;
  thread.sched.retry &= static_cast<uint32_t>(run.wrote()) - 1;
}

uint64_t Apply(Host& host, std::span<const Event> markers, const QuietRun* runs, uint64_t serial) {
  uint64_t before = ChecksumBefore(serial);
  for (const Event& event : markers) {
    const QuietRun run = *runs++;
    const uint64_t after_run = ChecksumBefore(serial += run.events());
    const uint64_t after = ChecksumBefore(++serial);
    Thread& thread = host.threads[event.thread];  // That of id 0 stands in for an interrupt.
    host.now = thread.seen = event.time;
    host.upcoming.next = &event;
    ApplyQuietRun(thread, run, after_run - std::exchange(before, after));
    if (thread.sched.state != State::kRunning && event.type != Type::kSwitchIn) [[unlikely]] {
      NoteRunning(thread, event.time);
    }
    const EventRule rule =
        kRules[static_cast<size_t>(event.type) * kOps + static_cast<size_t>(event.op)];
    if (thread.carrier.task != 0) [[unlikely]] {
      ApplyOnCarrier(host, thread, event, after - after_run, rule);
    } else {
      rule(host, thread, event, after - after_run);
    }
  }
  return serial;
}

}  // namespace stitch::slice
