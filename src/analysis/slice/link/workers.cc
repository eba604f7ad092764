#include "analysis/slice/link/workers.h"

#include "analysis/slice/link/charges.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/notes.h"

namespace stitch::slice {
namespace {

bool WorksFor(const Host& host, const Thread& thread, const OpenHop& hop) {
  Job* job = host.jobs.Find(thread.work.job);
  return job != nullptr && HopOf(host, *job) == &hop;
}

bool HasOnly(const Thread& thread, const OpenHop& hop) {
  return thread.link.runs == hop.self && hop.serving && !thread.link.juggles &&
         thread.link.serving == (hop.reader == thread.id ? 1 : 0);
}

void ChargeTask(Thread& task, Charge charge, Role role) {
  task.duty.charge = charge;
  task.duty.role = role;
  task.duty.calls = {};
  task.duty.lender = 0;
}

}  // namespace

void BeginRunning(Host& host, Thread& thread, OpenHop& hop, Rule by) {
  const bool enlisted = WorksFor(host, thread, hop);
  thread.link.runs = hop.self;
  thread.link.runs_by = by;
  Job& root = *host.jobs.Find(hop.job);
  hop.serving = true;
  hop.reader = thread.id;
  hop.process = root.process = thread.info.process;
  StartServing(host, thread, hop);
  if (IsTask(thread)) hop.handler = thread.id;
  if (enlisted) {
    if (IsTask(thread)) thread.duty.role = Role::kHandler;
    return;
  }
  MarkInput(host, thread, root, host.now);
  IsTask(thread) ? ChargeTask(thread, {hop.job, Rule::kRuntime}, Role::kHandler)
                 : NoteRequestRead(host, thread, hop);
}

void Enlist(Host& host, Thread& thread, OpenHop& hop) {
  thread.link.runs = hop.self;
  thread.link.runs_by = Rule::kWake;
  if (WorksFor(host, thread, hop)) return;
  LetGoOfWork(host, thread);
  if (IsTask(thread)) {
    ChargeTask(thread, {hop.job, Rule::kWake}, Role::kBorrowed);
    return thread.work.TurnTo(hop.job);
  }
  MarkInput(host, thread, AddJob(host, thread, host.jobs.Find(hop.job), Rule::kWake), host.now);
}

void FinishRunning(Host& host, Thread& thread, OpenHop& hop, bool just_now) {
  const bool own = WorksFor(host, thread, hop);
  const bool alone = !IsTask(thread) && HasOnly(thread, hop);
  for (const Ref<Job> part : host.jobs.Find(hop.job)->children)
    host.jobs.Find(part)->link.confirmed |= alone && host.jobs.Find(part)->thread == thread.id;
  if (just_now && own && !alone) {
    ClaimForReply(host, thread, hop);
  } else {
    if (own) MarkOutput(host, thread, *host.jobs.Find(thread.work.job));
    NoteReply(host, thread, hop);
  }
  if (own) LetGoOfWork(host, thread);
}

bool RunsOneJob(const Host& host, const Thread& thread) {
  const OpenHop* hop = host.hops.Find(thread.link.runs);
  return hop != nullptr && HasOnly(thread, *hop);
}

Job* JobOfRunner(Host& host, Thread& thread) {
  if (!RunsOneJob(host, thread)) return nullptr;
  const OpenHop* hop = host.hops.Find(thread.link.runs);
  Job* job = CurrentJob(host, thread);
  if (job == nullptr || job->hop || job->thread != thread.id || HopOf(host, *job) != hop)
    job = &AddJob(host, thread, host.jobs.Find(hop->job), thread.link.runs_by);
  // A loop's timers call too.
  if (thread.link.rang) Extend(*job, Rule::kTimer);
  job->link.ticket = 0;
  return job;
}

Id TaskOfHandle(Host& host, Id process, uint32_t handle) {
  return HandleOf(host, process, handle).task;
}

void LetGoOfWork(Host& host, Thread& thread) {
  CloseSlice(host, thread);
  thread.work.Suspend({});
  if (thread.link.serving == 0) thread.link.inputs.clear();
  if (IsTask(thread)) ChargeTask(thread, {}, Role::kNone);
}

}  // namespace stitch::slice
