#include "analysis/slice/link/notes.h"

#include "analysis/slice/connections.h"
#include "analysis/slice/link/certainty.h"
#include "analysis/slice/link/charges.h"
#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/migrating.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/resolvers.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/work/calls.h"
#include "trace/event/syscall.h"

namespace stitch::slice {
namespace {

// A new connection may have been ready ever since its thread last slept in a poll. If most of the
// time to the first write came after that, it was the thread's and not the network's.
void SkipWaitForThread(const Host& host, const Thread& thread, OpenCall& open) {
  const Nanos connected = std::exchange(open.connected, 0);
  const Nanos ready = std::max(connected, thread.link.idled);
  if (connected != 0 && host.now - ready > std::max(ready - open.call.start, kMillisecond)) {
    open.call.start = host.now;
  }
}

// Plain calls may have the sizes of a handshake's flights. If another thread writes next, the
// connection has rather been back in its pool.
bool MayShakeHands(Host& host, const Thread& thread, const OpenCall& flight) {
  return flight.thread == thread.id || Migrates(host.processes[thread.info.process]);
}

// Whether the thread has only set the connection up, for no request, and has read one since.
bool WasOpenedAhead(const Host& host, const Thread& thread, const OpenCall& last) {
  if (IsTask(thread)) return OnlySetsUp(last) && !SharesRequest(host, thread, last);
  return OnlySetsUp(last) && last.thread == thread.id && thread.link.serving > 0 &&
         !thread.link.juggles && HopOf(host, *host.jobs.Find(last.job)) == nullptr;
}

// The same, if it passed for a helper of another thread's request, as it had read none yet.
bool WasOpenedAsNoHelper(Host& host, Thread& thread, const OpenCall& last) {
  if (IsTask(thread) || last.thread != thread.id || thread.link.serving != 1 || thread.link.juggles)
    return false;
  const OpenHop* owner = HopOf(host, *host.jobs.Find(last.job));
  Job* const current = CurrentJob(host, thread);
  const OpenHop* own = current != nullptr ? HopOf(host, *current) : nullptr;
  return owner != nullptr && owner->reader != thread.id && own != nullptr &&
         own->reader == thread.id && own->read > last.call.start;
}

// Whether the thread is passing on, byte for byte, a request that it has only just read, over a
// connection that it opened before that. A TCP proxy connects as it accepts. One that is a
// request's only call was rather opened for that.
bool RelaysLaterRequest(Host& host, const Thread& thread, const OpenCall& last) {
  if (IsTask(thread) || last.connected == 0 || last.thread != thread.id) return false;
  const OpenHop* owner = HopOf(host, *host.jobs.Find(last.job));
  if (owner != nullptr && CountCalls(host, *host.jobs.Find(owner->job)) == 1) return false;
  return FindInput(host, thread, thread.link.round, [&](const Job& job) {
           const OpenHop* hop = host.hops.Find(job.hop);
           return hop != nullptr && hop->read > last.connected && hop->link.position == 0 &&
                  hop->request_size == SizeOfWrite(host, thread);
         }) != nullptr;
}

}  // namespace

void NoteRing(Host& host, const Thread& thread, Op op) {
  Process& process = host.processes[thread.info.process];
  const bool idle = thread.link.serving == 0 && !MayBeReplying(host, process);
  process.link.uses_uring |= op != Op::kUring || (thread.slept && thread.link.reads_requests &&
                                                  (idle || thread.link.juggles));
  process.link.has_ring = true;
  process.seen = host.now;
}

void NoteRequestRead(Host& host, Thread& thread, OpenHop& hop) {
  hop.overtaken = kNever;
  hop.let_go = thread.link.drained = 0;
  Job& job = *host.jobs.Find(hop.job);
  MarkInput(host, thread, job, thread.entered);
  if (IsTask(thread)) return TakeCharge(host, thread, hop);
  NoteCue(thread, hop);
  if (hop.flags & kHopSetUp) {
    job.link.ticket = 0;
  } else if (job.children.empty()) {
    AddInput(host, thread, job);
  }
  if (const OpenHop* first = thread.link.serving > 1 ? HopInTurn(host, thread) : nullptr)
    MarkInput(host, thread, *host.jobs.Find(first->job), thread.entered);
}

void StartServingUnread(Host& host, Thread& thread, OpenHop& hop) {
  const auto roles = std::pair(thread.link.reads_requests, thread.link.juggles);
  StartServing(host, thread, hop);
  std::tie(thread.link.reads_requests, thread.link.juggles) = roles;
}

void NoteAbandoned(Host& host, const OpenHop& hop) {
  host.processes[hop.process].link.abandoned = host.now;
  ForgetInput(host, hop.job);
}

// It still ends a worker's job.
void NoteLateReply(Host& host, Thread& thread) {
  if (!thread.link.replies || thread.link.reads_requests) return;
  CloseSlice(host, thread);
  thread.work.TurnTo({});
}

void NoteUnseenRequest(Host& host, Thread& thread) {
  if (!IsHelper(thread) || IsTask(thread) || thread.link.heard <= thread.link.unseen) return;
  const Nanos since = std::exchange(thread.link.unseen, host.now);
  Job* unseen = nullptr;
  host.calls.ForEach([&](OpenCall& call) {
    if (call.thread != thread.id || call.call.start < since || call.plan.named.Binds()) return;
    if (unseen == nullptr) unseen = &AddJob(host, thread, nullptr, Rule::kNoMark);
    MoveCall(host, call, *unseen);
  });
}

// For a pool's worker, closing names the request as a reply does, unless it is only tidying.
bool ClaimForClose(Host& host, Thread& thread, OpenHop& hop) {
  if (!thread.link.replies || thread.link.reads_requests || thread.syscall == sys::exit_group)
    return false;
  if (Job* job = host.jobs.Find(thread.work.job)) Extend(*job, Rule::kNoMark);
  ClaimForReply(host, thread, hop);
  return true;
}

void NoteStreamsEnd(Host& host, const OpenHop& hop, bool by_itself) {
  if (Habits* habits = KeepHabits(host.processes[hop.process], &hop)) habits->ends.Note(by_itself);
}

bool UsuallyEnds(Host& host, const OpenHop& hop) {
  const Habits* habits = OwnHabits(host.processes[hop.process], &hop);
  return habits != nullptr && habits->ends.Fits(true);
}

void ClaimForFeed(Host& host, OpenHop& hop) {
  Thread* writer = host.threads.Find(hop.writer);
  Job* job = writer != nullptr ? host.jobs.Find(writer->work.job) : nullptr;
  if (job != nullptr && HopOf(host, *job) == &hop) MarkOutput(host, *writer, *job);
}

bool ClosesUnprompted(const Host& host, const Thread& thread, const OpenHop& hop) {
  const ThreadLink& link = thread.link;
  if (thread.syscall == sys::exit_group || link.polled <= hop.last_read || link.timed_out)
    return true;
  // It found one descriptor ready, and that had an answer.
  if (link.undivided_until != 0 && link.heard >= link.polled) return true;
  return AnyCall(host, hop.job, [&](const OpenCall& made) {
    const Call& call = made.call;
    return call.end >= link.dozed &&
           (call.outcome == Outcome::kRefused || made.closer == Closer::kServer || made.expired ||
            (call.answered && link.polled == link.idled));
  });
}

bool ListensTo(const Thread& thread, const OpenHop& hop) {
  return !thread.link.juggles && (thread.link.drained == hop.socket ||
                                  (thread.op == Op::kRead && thread.object == hop.socket));
}

OpenCall& StartCall(Host& host, Thread& thread, Object& connection, Job& job, Nanos start) {
  OpenCall& call = AddCall(host, thread, job, start);
  call.turn = thread.link.turn;
  call.counted = connection.info.kind == ObjectKind::kUnix;
  if (thread.link.lookups || thread.link.inbox != 0) FollowLookups(host, thread, call);
  call.carries_on = std::exchange(thread.link.overheard, 0) > thread.link.idled &&
                    thread.link.reads_requests &&
                    thread.link.heard_from == connection.info.remote &&
                    (thread.link.heard_on == connection.id || thread.op == Op::kConnect);
  job.link.worker = 0;
  job.link.prompted = false;
  if (!Undivided(host, thread)) Extend(job, Rule::kTimer);
  // A thread that serves a shared connection may write what any other has left for it.
  if (ByMessage(connection) && job.edge.rule != Rule::kRuntime &&
      (thread.link.loops || thread.link.serving != 1))
    Extend(job, Rule::kConnection);
  call.call.server = connection.info.remote;
  call.awake = thread.link.idled;
  call.on_loop = !IsTask(thread) && !IsHelper(thread) && thread.link.loops &&
                 (thread.link.juggles || thread.link.has_timer);
  if (!thread.link.foretold) TieCall(host, thread, connection, call);
  if (!IsTask(thread)) StampCall(host, thread, connection, call);
  if (!job.edge.Proves() && !(call.tie && HasOneJob(host, thread)))
    NoteGuess(host, thread, job, call);
  NoteCall(host, thread, call);
  MarkOutput(host, thread, job);
  return call;
}

void NoteMoreOfCall(Host& host, Thread& thread, OpenCall& call) {
  Job& job = *host.jobs.Find(call.job);
  ResumeWait(host, call);
  SkipWaitForThread(host, thread, call);
  // A connection that one request opened may go to another.
  if (!IsTask(thread) && (thread.link.serving > 1 || call.thread != thread.id))
    Extend(job, Rule::kConnection);
  if (!Undivided(host, thread)) Extend(job, Rule::kTimer);
  if (OnlySetsUp(call) && !job.edge.Proves() && !call.plan.named.Binds())
    NoteGuess(host, thread, job, call);
  if (OnlySetsUp(call)) NoteCall(host, thread, call);
  job.link.ticket = 0;
  MarkOutput(host, thread, job);
}

bool DropSetUpOfAnother(Host& host, Thread& thread, OpenCall& last) {
  if (WasOpenedAhead(host, thread, last)) {
    EndWait(host, last, last.call.start);
    ForgetInput(host, last.job);
    return true;
  }
  if (!WasOpenedAsNoHelper(host, thread, last) && !RelaysLaterRequest(host, thread, last))
    return false;
  RemoveCall(host, last);
  return true;
}

bool MayContinueSetUp(Host& host, const Thread& thread, const OpenCall& last) {
  if (IsTask(thread)) return SharesRequest(host, thread, last);
  return last.call.start > host.last_gap && IsUnderWay(host, last) &&
         (!last.call.answered || MayShakeHands(host, thread, last));
}

Job* JobOfHandshake(Host& host, const Thread& thread, const OpenCall& hello) {
  Job* job = LiveJob(host, hello.job);
  if (job == nullptr || job->link.ticket == 0 || !MayShakeHands(host, thread, hello))
    return nullptr;
  job->link.ticket = 0;
  Extend(*job, Rule::kConnection);
  return job;
}

void NoteAnswerRead(Host& host, Thread& thread, const Object& connection, OpenCall& call,
                    bool first) {
  Job& job = *host.jobs.Find(call.job);
  call.heard = host.now;
  if (call.thread != thread.id && (!first || job.edge.rule != Rule::kRuntime))
    Extend(job, Rule::kOtherThread);
  if (first && !IsAccountedFor(host, call)) {
    Nanos& asked = host.processes[thread.info.process].link.loose_asked;
    asked = std::max(asked, call.call.start);
  }
  if (first && !IsTask(thread)) {
    Process& process = host.processes[thread.info.process];
    thread.link.heard = host.now;
    // A helper may call for any request of a pipeline.
    if (IsHelper(thread) && thread.link.tasked != 0) process.link.out_of_turn = host.now;
    thread.link.overheard = call.carries_on ? host.now : 0;
    NoteAnswered(process.link.relays, call.self);
    StampAnswer(host, thread, process, call);
    if (!ByMessage(connection)) NoteAnswer(host, process, thread, call);
  }
  if (first) MarkInput(host, thread, job, thread.entered);
  if (job.waiting == 0) AddInput(host, thread, job);
}

void NoteGivenUp(Host& host, Thread& thread, OpenCall& call) {
  Job& job = *host.jobs.Find(call.job);
  call.heard = host.now;
  if (call.call.size != 0 && !IsTask(thread))
    StampAnswer(host, thread, host.processes[thread.info.process], call);
  MarkInput(host, thread, job, thread.entered);
  if (job.waiting == 0) AddInput(host, thread, job);
}

bool HasLookedFor(const Thread& thread, const Object& connection, const OpenCall& call) {
  return call.thread != thread.id || thread.work.resumed != 0 ||
         thread.link.drained == connection.id;
}

}  // namespace stitch::slice
