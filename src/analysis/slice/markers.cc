#include "analysis/slice/markers.h"

#include <ranges>

#include <algorithm>
#include <cerrno>

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/framed/frames.h"
#include "analysis/slice/exchange/framed/messages.h"
#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/inbound.h"
#include "analysis/slice/exchange/lookups.h"
#include "analysis/slice/exchange/outbound.h"
#include "analysis/slice/exchange/set_up.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/exchange/survey.h"
#include "analysis/slice/exchange/unreported.h"
#include "analysis/slice/link/handoff.h"
#include "analysis/slice/link/named.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/path/outages.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/programs.h"
#include "analysis/slice/queues/hand_overs.h"
#include "analysis/slice/queues/steps.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/sched/file_locks.h"
#include "analysis/slice/sched/shifts.h"
#include "analysis/slice/tasks/carriers.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/endpoint.h"
#include "trace/event/names.h"
#include "trace/event/plain_data.h"
#include "trace/event/sight.h"
#include "trace/event/socket_delay.h"
#include "trace/event/syscall.h"

namespace stitch::slice {
namespace {

[[gnu::always_inline]] inline Object* Touch(Host& host, Id id) {
  Object* object = host.objects.Find(id);
  if (object != nullptr) object->seen = host.now;
  return object;
}

// It may be a call, for any request that the process has open.
void WriteToUndefined(Host& host, const Thread& thread, Id object) {
  const Process* process =
      host.blind && object != 0 ? host.processes.Find(thread.info.process) : nullptr;
  if (process == nullptr) return;
  for (const Ref<OpenHop> open : std::views::reverse(process->serving)) {
    OpenHop* hop = host.hops.Find(open);
    if (hop == nullptr) continue;
    if (hop->doubts.Has(Doubt::kGap)) break;  // So have all older ones.
    hop->doubts.Add(Doubt::kGap);
  }
}

[[gnu::noinline]] void EnterWrite(Host& host, Thread& thread, const Event& event) {
  NoteProgress(thread);
  Object* const known = Touch(host, event.object);
  if (known == nullptr) return WriteToUndefined(host, thread, event.object);
  Object& object = *known;
  if (IsChannel(object.info)) return EnterChannelWrite(host, thread, object);
  if (!IsConnection(object.info)) return;
  object.info.accepted ? EnterReply(host, thread, object) : EnterCall(host, thread, object);
}

void ExitWrite(Host& host, Thread& thread, Object& object, const Event& event) {
  if (event.syscall == sys::sendmsg && object.info.kind == ObjectKind::kUnix)
    NoteSharing(host, thread);
  if (IsChannel(object.info)) return ExitChannelWrite(thread, object, event);
  if (object.info.kind == ObjectKind::kOther) {
    if (event.value == -ECONNREFUSED) RefuseLookups(host, thread, object);
    NoteAsking(thread, object);
  }
  if (!IsConnection(object.info)) return;
  object.info.accepted ? ExitReply(host, thread, object, event)
                       : ExitCall(host, thread, object, event);
  NoteWrite(host, thread, object, event);
  host.contacts.NoteWrite(object.info, thread.info, host.now);
}

void ExitRead(Host& host, Thread& thread, Object& object, const Event& event) {
  object.closed = false;
  object.user = thread.info.process;
  if (object.info.kind == ObjectKind::kOther) {
    if (!NoteAlarm(host, thread, object, event)) NoteRead(host, thread, object, event);
    return NoteOtherInput(thread);
  }
  if (IsChannel(object.info)) {
    Object* source = object.info.paired ? host.objects.Find(object.channel.peer) : &object;
    if (source != nullptr) ExitChannelRead(host, thread, *source, event);
    return;
  }
  if (!IsConnection(object.info)) return;
  host.contacts.NoteRead(object.info, thread.info, host.now);
  NoteRead(host, thread, object, event);
  if (!object.info.accepted) NoteCue(host, thread, object);
  object.info.accepted ? ReadRequest(host, thread, object, event)
                       : ReadAnswer(host, thread, object, event);
}

void Close(Host& host, Thread& thread, Object& object, const Event& event) {
  if (object.info.kind == ObjectKind::kOther) AbandonLookups(host, thread, object);
  if (!IsConnection(object.info)) return void(object.closed = true);
  if (object.path.unsent != Reason::kNone) CloseWithUnsent(host, object, thread.entered);
  NoteUnfinishedHandshake(host, object);
  CloseDescriptor(host, thread, object, event);
}

void BeginCall(Thread& thread, const Event& event) {
  thread.op = event.op;
  thread.syscall = event.syscall;
  thread.object = event.object;
  thread.entered = event.time;
  thread.work.EnterCall();
  thread.slept = false;
  NoteCall(thread);
}

template <Op op>
void Enter(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  if constexpr (op == Op::kOther) {
    thread.syscall = event.syscall;
  } else {
    BeginCall(thread, event);
  }
  thread.work.Count({1, checksum});
  if constexpr (op == Op::kWrite) {
    EnterWrite(host, thread, event);
  } else if constexpr (op == Op::kPoll) {
    MarkPause(host, thread, event.time);
    NoteTimeout(thread, event);
    NotePoll(thread, event);
  } else if constexpr (op == Op::kSync) {
    NoteSync(thread, event.time, event.syscall);
  } else if constexpr (op == Op::kFutexWait) {
    Object& futex = EnterFutexWait(host, thread, event);
    if (!thread.sched.wants_lock) NoteSleeper(host, thread, futex.sleepers);
  } else if constexpr (op == Op::kFutexWake) {
    EnterFutexWake(host, thread, event);
  } else if constexpr (op == Op::kFileLock || op == Op::kFileUnlock) {
    EnterFileLock(thread, event);
  }
}

void ExitPoll(Thread& thread, const Event& event) {
  NoteReady(thread, event);
  EndPoll(thread, event);
  MarkResume(thread, std::max(thread.entered, thread.sched.woken));
}

template <Op op>
void Exit(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  // A call that was entered before the stream began, or in a gap, is taken to have been instant.
  if (op != Op::kOther && thread.op != op) [[unlikely]] {
    BeginCall(thread, event);
    if constexpr (op == Op::kWrite) EnterWrite(host, thread, event);
  }
  thread.work.Count({1, checksum});
  if constexpr (op == Op::kOther || op == Op::kAccept || op == Op::kWrite) {
    if (ShortageOf(event.value) != Reason::kNone) [[unlikely]]
      NoteShortage(host, thread, event);
  }
  if (op == Op::kUring ||
      ((op == Op::kRead || op == Op::kWrite) && event.syscall == sys::io_uring_enter)) [[unlikely]]
    NoteRing(host, thread, op);
  if constexpr (op == Op::kRead) {
    if (event.value == -EAGAIN) {
      NoteDrained(host, thread, event.object);
      if (Object* object = host.objects.Find(event.object)) ReadNothing(host, SocketOf(*object));
    } else if (Object* object = Touch(host, event.object)) {
      if (event.flags & kEndsReply) [[unlikely]]
        StampEndOfAnswer(host, thread, *object);
      if (event.value > 0) {
        ExitRead(host, thread, *object, event);
      } else if (IsConnection(object->info)) {
        ReadEnd(host, *object, event);
      } else if (event.value == -ECONNREFUSED) {
        RefuseLookups(host, thread, *object);
      }
    }
  } else if constexpr (op == Op::kWrite) {
    if (Object* object = Touch(host, event.object)) ExitWrite(host, thread, *object, event);
  } else if constexpr (op == Op::kConnect) {
    if (event.value == -EADDRNOTAVAIL) NoteShortage(host, thread, event);
    Object* object = Touch(host, event.object);
    if (object != nullptr && IsConnection(object->info))
      Connect(host, thread, *object, event.value);
  } else if constexpr (op == Op::kClose) {
    if (Object* object = Touch(host, event.object)) Close(host, thread, *object, event);
  } else if constexpr (op == Op::kFileLock || op == Op::kFileUnlock) {
    if (Object* file = Touch(host, event.object)) ExitFileLock(host, thread, *file, event);
  } else if constexpr (op == Op::kSync) {
    NoteSync(thread, event.time, Segment::kNoSyscall);
  } else if constexpr (op == Op::kAccept) {
    NoteAccept(host, thread);
    if (thread.slept) {
      MarkPause(host, thread, thread.entered);
      MarkResume(thread, thread.sched.woken);
    }
  } else if constexpr (op == Op::kPoll) {
    ExitPoll(thread, event);
  } else if constexpr (op == Op::kFutexWait) {
    NoteRoused(thread, event.time);
    ExitFutexWait(host, thread, event);
  }
  thread.op = Op::kOther;
  thread.syscall = Segment::kNoSyscall;
}

void ApplyWake(Host& host, Thread& waker, const Event& event, uint64_t checksum) {
  Thread& thread = host.threads[event.object];
  (event.thread == 0 ? thread : waker).work.Count({1, checksum});
  if (Wake(host, event.thread == 0 ? nullptr : &waker, thread) && thread.op == Op::kFutexWait &&
      !thread.sched.wants_lock) {
    HandOffByWake(host, waker, thread);
  } else if (thread.op == Op::kFileLock) [[unlikely]] {
    NoteLetThrough(host, waker, thread);
  } else if (waker.op == Op::kSignal) [[unlikely]] {
    NoteRelay(host, waker, thread);
  }
}

template <Type type>
void ApplyOther(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  if constexpr (type == Type::kWake) return ApplyWake(host, thread, event, checksum);
  if constexpr (type == Type::kArrive) {
    Object& object = host.objects[event.object];
    // A read will follow, and a host may have too many connections to keep them all in the cache.
    Prefetch(object.path);
    Prefetch(object.connection);
    return Arrive(host, object, event.position, {1, checksum});
  }
  thread.work.Count({1, checksum});
  if constexpr (type == Type::kSwitchOut) {
    SwitchOut(host, thread, event);
  } else if constexpr (type == Type::kSwitchIn) {
    SwitchIn(thread, event);
  } else if constexpr (type == Type::kCpuWait) {
    NoteCpuWait(host, event);
  } else if constexpr (type == Type::kSample) {
    NoteSample(host, event, TaskOrThread(host, static_cast<Id>(event.value)));
  } else if constexpr (type == Type::kTask) {
    TakeStep(host, thread, event);
  } else if constexpr (type == Type::kFrame) {
    Object* const object = Touch(host, event.object);
    if (object == nullptr) return;
    NoteFrame(host, *object, event);
    IsWholeTurn(host, *object, event) ? TakeWholeTurn(host, thread, *object, event)
                                      : TakeFrame(host, thread, *object, event);
  } else if constexpr (type == Type::kNote) {
    if (Object* object = host.objects.Find(event.object)) TakeNote(host, *object, event);
  } else if constexpr (type == Type::kServes) {
    if (Object* object = host.objects.Find(event.object)) TakeServes(host, thread, *object, event);
  } else if constexpr (type == Type::kSocket) {
    Object* const object = host.objects.Find(event.object);
    if (object == nullptr) return;
    const auto delay = static_cast<SocketDelay>(event.flags);
    delay == SocketDelay::kOpen || delay == SocketDelay::kEnded ? TakeCounts(host, *object, event)
                                                                : NoteDelay(host, event);
  } else if constexpr (type == Type::kState) {
    if (event.object == 0) return host.listeners.Note(thread.info, event);
    Object* const object = Touch(host, event.object);
    if (object != nullptr && IsConnection(object->info)) TakeState(host, thread, *object, event);
  } else if constexpr (type == Type::kCode) {
    if (Object* object = host.objects.Find(event.object)) TakeCode(*object, event);
  } else if constexpr (type == Type::kQueue) {
    TakeQueueStep(host, thread, event);
  } else if constexpr (type == Type::kMessage) {
    TakeMessage(host, thread, event);
  } else if constexpr (type == Type::kFork) {
    if (event.object == thread.id) return;
    NoteSharing(host, thread, event.object);
    InheritProgram(host, thread, host.threads[event.object]);
    BeginShift(host, thread, host.threads[event.object]);
    NoteBirth(host.threads[event.object], thread, event.time);
    Fork(host, thread, host.threads[event.object]);
  } else if constexpr (type == Type::kExec) {
    BeginProgram(host, thread);
    thread.parent = 0;
  } else if constexpr (type == Type::kEnd) {
    CloseSlice(host, thread);
    thread.work.TurnTo({});
    thread.ended = true;
    NoteEnd(thread, event.time);
    EndShift(host, thread);
    NoteThreadsEnd(host, thread);
  }
}

// One jump by type and operation together costs one mispredicted branch instead of two or three.
constexpr size_t kOps = static_cast<size_t>(Op::kUring) + 1;
constexpr size_t kTypes = static_cast<size_t>(kLastType) + 1;

constexpr size_t IndexOf(Type type, Op op = Op::kOther) {
  return static_cast<size_t>(type) * kOps + static_cast<size_t>(op);
}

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

[[gnu::noinline]] void ApplyAny(Host& host, Thread& thread, const Event& event, uint64_t checksum) {
  if (thread.sched.state != State::kRunning && event.type != Type::kSwitchIn) [[unlikely]] {
    NoteRunning(thread, event.time);
  }
  const EventRule rule = kRules[IndexOf(event.type, event.op)];
  thread.carrier.task != 0 ? ApplyOnCarrier(host, thread, event, checksum, rule)
                           : rule(host, thread, event, checksum);
  if (host.queues.has_workers()) ObserveWorkers(host, thread, event);
}

// Gives each event in turn its checksum.
class Checksums {
 public:
  explicit Checksums(uint64_t serial) : serial_(serial), before_(ChecksumBefore(serial)) {}

  [[gnu::always_inline]] uint64_t Take(uint32_t events = 1) {
    const uint64_t earlier = std::exchange(before_, ChecksumBefore(serial_ += events));
    return before_ - earlier;
  }
  uint64_t serial() const { return serial_; }

 private:
  uint64_t serial_;
  uint64_t before_;
};

template <size_t index>
[[gnu::always_inline]] inline void ApplyRule(Host& host, Thread& thread, const Event& event,
                                             uint64_t checksum) {
  constexpr EventRule rule = RuleAt<index>();
  [[clang::always_inline]] rule(host, thread, event, checksum);
}

// The same as ApplyAny, for a thread that carries no task and a marker of this index.
template <size_t index>
[[gnu::always_inline]] inline void ApplyInline(Host& host, Thread& thread, const Marker& marker,
                                               const Companions* companions, Checksums& checksums) {
  constexpr auto op = static_cast<Op>(index % kOps);
  if (index != IndexOf(Type::kSwitchIn) && thread.sched.state != State::kRunning) [[unlikely]] {
    NoteRunning(thread, marker.time);
  }
  if constexpr (index == IndexOf(Type::kExit, Op::kRead) ||
                index == IndexOf(Type::kExit, Op::kWrite)) {
    const auto apply = [&](const Event& event, auto type) __attribute__((always_inline)) {
      ApplyRule<IndexOf(decltype(type)::value, op)>(host, thread, event, checksums.Take());
    };
    ForEachEvent(marker, companions[marker.companions], apply);
  } else {
    ApplyRule<index>(host, thread, marker, checksums.Take());
  }
}

// These are over nine tenths of a server's events.
constexpr std::array kCommon = {IndexOf(Type::kEnter, Op::kRead),
                                IndexOf(Type::kExit, Op::kRead),
                                IndexOf(Type::kEnter, Op::kWrite),
                                IndexOf(Type::kExit, Op::kWrite),
                                IndexOf(Type::kEnter, Op::kPoll),
                                IndexOf(Type::kExit, Op::kPoll),
                                IndexOf(Type::kEnter, Op::kFutexWait),
                                IndexOf(Type::kExit, Op::kFutexWait),
                                IndexOf(Type::kEnter, Op::kFutexWake),
                                IndexOf(Type::kSwitchOut),
                                IndexOf(Type::kSwitchIn),
                                IndexOf(Type::kWake),
                                IndexOf(Type::kArrive),
                                IndexOf(Type::kFrame, Op::kRead),
                                IndexOf(Type::kFrame, Op::kWrite),
                                IndexOf(Type::kNote)};

// By index: its place in kCommon, or the size of that.
constexpr auto kPlaces = [] {
  std::array<uint8_t, kRules.size()> places{};
  for (size_t i = 0; i < places.size(); ++i)
    places[i] = std::ranges::find(kCommon, i) - kCommon.begin();
  return places;
}();

// The compiler makes one table of jumps from these comparisons.
template <size_t... place>
[[gnu::always_inline]] inline bool ApplyIfCommon(Host& host, Thread& thread, const Marker& event,
                                                 const Companions* companions, Checksums& checksums,
                                                 std::index_sequence<place...>) {
  const size_t own = kPlaces[IndexOf(event.type, event.op)];
  return ((own == place &&
           (ApplyInline<kCommon[place]>(host, thread, event, companions, checksums), true)) ||
          ...);
}

}  // namespace

void Define(Host& host, const Batch& batch) {
  host.contacts.Follow(batch.header, batch.threads);
  host.misses_rings = (batch.header.blind & BitOf(Blind::kIoUring)) != 0;
  for (const ThreadInfo& info : batch.threads) {
    Thread& thread = host.threads[info.id];
    const bool vetted = thread.info.name == info.name && thread.info.tier == info.tier;
    thread.info = info;
    if (!vetted) {  // An older collector does not.
      thread.info.name = WithoutData(info.name);
      thread.info.tier = NameWithoutPlainData(info.tier);
    }
    thread.seen = std::max(thread.seen, batch.header.begin);
  }
  for (const ObjectInfo& info : batch.objects) {
    if (info.kind == ObjectKind::kTrace) {
      DefineTrace(host, info);
      continue;
    }
    Object& object = host.objects[info.id];
    object.info = info;
    // Older collectors give a Unix socket only its path.
    if (Endpoint& server = info.accepted ? object.info.local : object.info.remote;
        info.kind == ObjectKind::kUnix && !info.label.empty() && IsNameless(server)) {
      server = UnixEndpoint(info.label);
    }
    object.seen = batch.header.progress;
    if (info.paired) FindPeer(host, object);
  }
}

void ApplyQuietRun(Thread& thread, QuietRun run, uint64_t checksum) {
  thread.work.Count({run.events(), checksum});
  thread.op = Op::kOther;
  thread.syscall = Segment::kNoSyscall;
  if (run.wrote()) NoteProgress(thread);
}

uint64_t Apply(Host& host, std::span<const Marker> markers, const QuietRun* runs,
               const Companions* companions, uint64_t serial) {
  Checksums checksums(serial);
  for (const Marker& marker : markers) {
    Thread& thread = host.threads[marker.thread];  // That of id 0 stands in for an interrupt.
    host.now = thread.seen = marker.time;
    host.upcoming.next = &marker;
    if (const QuietRun run = *runs++; !run.empty()) [[unlikely]]
      ApplyQuietRun(thread, run, checksums.Take(run.events()));
    if (thread.carrier.task == 0 && !host.queues.has_workers() &&
        ApplyIfCommon(host, thread, marker, companions, checksums,
                      std::make_index_sequence<kCommon.size()>())) {
      continue;
    }
    const auto apply = [&](const Event& event, auto) __attribute__((always_inline)) {
      ApplyAny(host, thread, event, checksums.Take());
    };
    marker.companions == 0 ? apply(marker, 0)
                           : ForEachEvent(marker, companions[marker.companions], apply);
  }
  return checksums.serial();
}

}  // namespace stitch::slice
