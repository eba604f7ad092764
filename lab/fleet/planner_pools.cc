// The planner's worker pools and locks.
#include "lab/fleet/planner.h"

namespace stitch::fleet {
namespace {

constexpr uint32_t kJobsOfAThread = 2000;
constexpr Nanos kCompaction = 50 * kMillisecond;

void Sleep(Pen& pen, Nanos duration) {
  pen.Block(kSleep);
  pen.ResumeAt(pen.time + duration);
  pen.Exit(kSleep);
}

void Sync(Pen& pen, Id file, Nanos duration) {
  pen.Block(kSync, file, 0, Off::kDisk);
  pen.ResumeAt(pen.time + duration);
  pen.Exit(kSync, file);
}

}  // namespace

// The job that a worker was woken for may have gone to one that never slept.
void Planner::Look(Worker& worker) {
  Host& host = *worker.host;
  if (random_.OneIn(kJobsOfAThread)) {
    Turn(*this, worker).Mark(Type::kEnd);
    RenewThread(worker);
    Turn(*this, worker).SwitchIn();
    return At(worker.time, Action::kLook, &worker);
  }
  Turn turn(*this, worker);
  if (host.queue.empty()) {
    turn.Block(kConditionWait, host.condition);
    host.idle.push_back(&worker);
    return;
  }
  worker.hop = host.queue.front();
  host.queue.pop_front();
  worker.hop->worker = &worker;
  if (host.tier == kOrder) {
    worker.hop->stages_left = options_.shape == Shape::kFleet ? 3 : 1;
    if (During(Incident::kStall)) Sleep(turn, 500 * kMillisecond);
    return At(turn.time, Action::kCall, &worker);
  }
  turn.Work(0.6);
  if (During(Incident::kDisk) && &host == fleet_.tiers[kLedger].hosts[0] && random_.OneIn(4)) {
    const Nanos slow = options_.shape == Shape::kFleet ? 9 * kMillisecond : 2 * kMillisecond;
    Sync(turn, worker.kit.data_file, random_.Around(slow));
  }
  worker.lock = &host.locks[random_.OneIn(4) ? 1 + random_.Below(2) : 0];
  At(turn.time, Action::kTryLock, &worker);
}

void Planner::Call(Worker& worker) {
  Hop& hop = *worker.hop;
  Turn turn(*this, worker);
  const bool fleet_shape = options_.shape == Shape::kFleet;
  turn.Work(fleet_shape ? 0.25 : 0.5);
  if (hop.stages_left == 0) {
    Reply(hop, turn);
    return At(turn.time, Action::kLook, &worker);
  }
  --hop.stages_left;
  uint32_t calls = options_.shape == Shape::kLean ? 1 : 3;
  if (options_.shape != Shape::kLean && hop.stages_left == (fleet_shape ? 1 : 0))
    calls = 2 + random_.Below(3);
  for (uint32_t i = 0; i < calls; ++i) Send(hop, kLedger, turn);
  At(turn.time, Action::kCollect, &worker);
}

// Reads the replies of parallel calls in the order of the calls.
void Planner::Collect(Worker& worker) {
  Hop& hop = *worker.hop;
  Hop& call = *hop.calls.back();
  Turn turn(*this, worker);
  if (!call.reply_arrived) {
    turn.Block(kRecv, call.connection.caller_socket);
    worker.awaited = &call;
    return;
  }
  if (std::exchange(worker.awaited, nullptr) == nullptr)
    turn.Enter(kRecv, call.connection.caller_socket);
  turn.ReadReply(call);
  hop.calls.pop_back();
  Release(call, &turn);
  At(turn.time, hop.calls.empty() ? Action::kCall : Action::kCollect, &worker);
}

// As with a glibc mutex, a thread that never slept can take the lock before the one that was woken.
void Planner::TryLock(Worker& worker) {
  Lock& lock = *worker.lock;
  Turn turn(*this, worker);
  if (lock.held) {
    turn.Block(kMutexWait, lock.futex, 2);
    lock.waiters.push_back(&worker);
    lock.contended = worker.slept_on_lock = true;
    return;
  }
  lock.held = true;
  lock.contended = std::exchange(worker.slept_on_lock, false);
  if (&worker == &worker.host->compactor) {
    Sync(turn, worker.kit.data_file, kCompaction);
  } else {
    turn.Work(0.07);
  }
  At(turn.time, Action::kUnlock, &worker);
}

void Planner::Unlock(Worker& worker) {
  Lock& lock = *worker.lock;
  Turn turn(*this, worker);
  lock.held = false;
  if (std::exchange(lock.contended, false)) {
    Worker* next = lock.waiters.empty() ? nullptr : lock.waiters.front();
    const Nanos woken = turn.WakeOne(lock.futex, next != nullptr ? next->kit.thread : 0);
    if (next != nullptr) {
      lock.waiters.pop_front();
      Turn waiter(*this, *next);
      waiter.time = std::max(waiter.time, woken);
      waiter.SwitchIn();
      waiter.Exit(kMutexWait, lock.futex);
      At(waiter.time, Action::kTryLock, next);
    }
  }
  if (&worker != &worker.host->compactor) {
    turn.Work(0.33);
    Reply(*worker.hop, turn);
    At(turn.time, Action::kLook, &worker);
  } else if (During(Incident::kLock)) {
    Compact(worker, turn, kCompaction);
  }
}

void Planner::Compact(Worker& worker, Pen& pen, Nanos pause) {
  Sleep(pen, pause);
  At(pen.time, Action::kTryLock, &worker);
}

}  // namespace stitch::fleet
