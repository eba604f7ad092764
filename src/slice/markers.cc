#include "slice/markers.h"

#include <algorithm>
#include <cerrno>

#include "slice/handoff.h"
#include "slice/inbound.h"
#include "slice/jobs.h"
#include "slice/outbound.h"
#include "slice/socket.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxGaps = 16;

Object* Touch(Host& host, Id id) {
  Object* object = id != 0 ? host.objects.Find(id) : nullptr;
  if (object != nullptr) object->seen = host.now;
  return object;
}

void EnterWrite(Host& host, Thread& thread, Object& object) {
  if (IsChannel(object.info)) return EnterChannelWrite(host, thread, object);
  if (!IsConnection(object.info)) return;
  object.info.accepted ? EnterReply(host, thread, object) : EnterCall(host, thread, object);
}

void ExitWrite(Host& host, Thread& thread, Object& object, const Event& event) {
  if (IsChannel(object.info)) return ExitChannelWrite(thread, object, event);
  if (!IsConnection(object.info)) return;
  object.info.accepted ? ExitReply(host, thread, object, event) : ExitCall(host, object, event);
}

void ExitRead(Host& host, Thread& thread, Object& object, const Event& event) {
  if (IsChannel(object.info)) return ExitChannelRead(host, thread, object, event);
  if (!IsConnection(object.info)) return;
  object.info.accepted ? ReadRequest(host, thread, object, event)
                       : ReadAnswer(host, thread, object, event);
}

void Close(Host& host, Thread& thread, Object& object) {
  object.closed = true;
  if (!IsConnection(object.info)) return;
  object.info.accepted ? CloseInbound(host, thread, object) : CloseOutbound(host, thread, object);
}

void BeginCall(Thread& thread, const Event& event) {
  thread.op = event.op;
  thread.syscall = event.syscall;
  thread.object = event.object;
  thread.entered = event.time;
  thread.before_call = thread.events;
  thread.slept = false;
  thread.early_waker = 0;
}

void Enter(Host& host, Thread& thread, const Event& event) {
  switch (event.op) {
    case Op::kWrite:
      thread.retry = 0;
      if (Object* object = Touch(host, event.object)) EnterWrite(host, thread, *object);
      return;
    case Op::kPoll:
      return MarkPause(host, thread, event.time);
    case Op::kUring:
      host.processes[thread.info.process].migrates = true;
      return;
    case Op::kFutexWait:
      EnterFutexWait(host, thread, event);
      if (!thread.wants_lock) NoteSleeper(host, thread, host.objects[event.object].futex);
      return;
    case Op::kFutexWake:
      return EnterFutexWake(host, thread, event);
    default:
      return;
  }
}

void Exit(Host& host, Thread& thread, const Event& event) {
  Object* object = Touch(host, event.object);
  switch (event.op) {
    case Op::kRead:
      if (object == nullptr || event.value <= 0) return;
      object->closed = false;
      return ExitRead(host, thread, *object, event);
    case Op::kWrite:
      if (object != nullptr) ExitWrite(host, thread, *object, event);
      return;
    case Op::kConnect:
      if (object == nullptr || !IsConnection(object->info)) return;
      if (event.value == 0 || event.value == -EINPROGRESS) Connect(host, thread, *object);
      return;
    case Op::kClose:
      if (object != nullptr) Close(host, thread, *object);
      return;
    case Op::kAccept:
      if (!thread.slept) return;
      MarkPause(host, thread, thread.entered);
      [[fallthrough]];
    case Op::kPoll:
      if (thread.slept && event.value == 0 && event.op == Op::kPoll) {
        Reclassify(thread, State::kPoll, State::kTimer);
      }
      return MarkResume(thread, std::max(thread.entered, thread.woken));
    case Op::kFutexWait:
      if (thread.began == 0) thread.began = event.time;
      return ExitFutexWait(host, thread, event);
    default:
      return;
  }
}

void ApplyWake(Host& host, Thread* waker, const Event& event, const Tally& tally) {
  Thread& thread = host.threads[event.object];
  if (waker == nullptr) thread.events += tally;
  if (Wake(host, waker, thread) && thread.op == Op::kFutexWait && !thread.wants_lock) {
    HandOffByWake(host, *waker, thread);
  }
}

void End(Host& host, Thread& thread) {
  CloseSlice(host, thread);
  thread.job = {};
  thread.ended = true;
}

}  // namespace

void Define(Host& host, const Batch& batch) {
  for (const ThreadInfo& info : batch.threads) {
    Thread& thread = host.threads[info.id];
    thread.info = info;
    thread.seen = std::max(thread.seen, batch.header.begin);
  }
  for (const ObjectInfo& info : batch.objects) {
    Object& object = host.objects[info.id];
    object.info = info;
    object.seen = batch.header.progress;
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

void Apply(Host& host, const Event& event, const Tally& tally) {
  if (event.type == Type::kArrive)
    return Arrive(host, host.objects[event.object], event.position, tally);
  if (event.type == Type::kWake && event.thread == 0) return ApplyWake(host, nullptr, event, tally);

  Thread& thread = host.threads[event.thread];
  thread.seen = event.time;
  if (thread.state != State::kRunning && event.type != Type::kSwitchIn) [[unlikely]] {
    NoteRunning(thread, event.time);
  }
  // A call that was entered before the stream began, or in a gap, is taken to have been instant.
  if (event.type == Type::kEnter || (event.type == Type::kExit && thread.op != event.op)) {
    BeginCall(thread, event);
    thread.wants_lock = false;
    if (event.type == Type::kExit && event.op == Op::kWrite) Enter(host, thread, event);
  }
  thread.events += tally;
  switch (event.type) {
    case Type::kEnter:
      return Enter(host, thread, event);
    case Type::kExit:
      Exit(host, thread, event);
      thread.op = Op::kOther;
      thread.syscall = Segment::kNoSyscall;
      return;
    case Type::kSwitchOut:
      return SwitchOut(host, thread, event);
    case Type::kSwitchIn:
      return SwitchIn(thread, event);
    case Type::kWake:
      return ApplyWake(host, &thread, event, tally);
    case Type::kFork:
      if (event.object == thread.id) return;
      NoteBirth(host.threads[event.object], thread, event.time);
      return Fork(host, thread, host.threads[event.object]);
    case Type::kEnd:
      return End(host, thread);
    default:
      return;
  }
}

}  // namespace stitch::slice
