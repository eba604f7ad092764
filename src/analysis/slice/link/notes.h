// All that other folders tell this one of requests and calls, and ask it about threads.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/link/claim.h"
#include "analysis/slice/link/handoff.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/link/ownership.h"
#include "analysis/slice/link/pipelines.h"
#include "analysis/slice/link/timers.h"

namespace stitch::slice {

// A ring hides the order of a process's steps if it moves sockets' bytes, or is where a loop waits.
// One that is for files does not.
void NoteRing(Host& host, const Thread& thread, Op op);
// The thread has found nothing to read there.
inline void NoteDrained(Host& host, Thread& thread, Id object) {
  thread.link.drained = object;
  if (thread.link.prompts.inherited + thread.link.prompts.taken != 0) [[unlikely]]
    NoteCheck(host, thread, object);
}
// It has left a wait on a futex.
inline void NoteRoused(Thread& thread, Nanos time) {
  if (thread.link.began == 0) thread.link.began = time;
}

// At a server.

// The thread has read some or all of the hop's request.
void NoteRequestRead(Host& host, Thread& thread, OpenHop& hop);
// As StartServing, for a request that the thread was not seen to read.
void StartServingUnread(Host& host, Thread& thread, OpenHop& hop);
// What was last read for the job leads to no output.
inline void ForgetInput(Host& host, Ref<Job> job) { host.jobs.Find(job)->link.ticket = 0; }
// The hop's client will get no reply.
void NoteAbandoned(Host& host, const OpenHop& hop);

// The thread is entering a write to a client.
inline void NoteWriting(Host& host, Thread& thread) {
  if (thread.link.inbox != 0) CheckInbox(host, thread);
}
// That write is of the hop's reply.
inline void NoteReplying(Host& host, Thread& thread, OpenHop& hop) {
  ClaimForReply(host, thread, hop);
  StampReply(host, thread, hop);
}
// Or its hop has ended.
void NoteLateReply(Host& host, Thread& thread);
// Or it was read before the stream began, or in a gap. What passed for help to others was for that.
void NoteUnseenRequest(Host& host, Thread& thread);
// Whether the thread, which closes the hop's connection with no reply, thereby names its work.
bool ClaimForClose(Host& host, Thread& thread, OpenHop& hop);
// The reply on the hop's stream has ended by itself, or else was left or has become a feed.
void NoteStreamsEnd(Host& host, const OpenHop& hop, bool by_itself);
// Whether its endpoint's have lately all done so.
bool UsuallyEnds(Host& host, const OpenHop& hop);
// The hop's feed has ended by itself.
void ClaimForFeed(Host& host, OpenHop& hop);
// Whether something other than word of its client's leaving has led the thread to close the hop's
// connection. A poll can give that word with no read, as it does in nginx.
bool ClosesUnprompted(const Host& host, const Thread& thread, const OpenHop& hop);
// Whether the thread has polled since the hop's arrival, and has awaited nothing since its read.
inline bool MayHavePolledFor(const Thread& thread, const OpenHop& hop) {
  return thread.link.polled >= hop.start && thread.link.idled <= hop.read &&
         thread.link.heard < hop.read;
}
// Whether the job has a call out, and has led to no write of a reply yet.
inline bool AwaitsAnswerForReply(const Job& job) { return job.waiting > 0 && !job.link.confirmed; }
// Whether the thread, which reads a request, has waited for it and for nothing else since it wrote
// the connection's last reply at `replied`.
inline bool HasStayedWithClient(const Thread& thread, Nanos replied) {
  return replied != 0 && thread.link.freed == replied && thread.link.parked < replied &&
         !thread.link.juggles && (thread.slept || thread.link.idled > replied);
}
// Whether a thread with no other request waits for more from the hop's client.
bool ListensTo(const Thread& thread, const OpenHop& hop);

// At a client.

// A call that the thread began at `start`.
OpenCall& StartCall(Host& host, Thread& thread, Object& connection, Job& job, Nanos start);
// The thread writes more of it.
void NoteMoreOfCall(Host& host, Thread& thread, OpenCall& call);
// Forgets `last` if the thread's write is for another request than its set-up was, and says so.
bool DropSetUpOfAnother(Host& host, Thread& thread, OpenCall& last);
// Whether the thread's write is the request for which `last` has only set the connection up.
bool MayContinueSetUp(Host& host, const Thread& thread, const OpenCall& last);
// The job that goes on from `hello`, if that may be a flight of the thread's own handshake.
Job* JobOfHandshake(Host& host, const Thread& thread, const OpenCall& hello);
// Whether the thread has taken in nothing since it last looked for work.
inline bool HasNoNewInput(const Thread& thread) {
  return !thread.work.attached && !thread.link.inputs.empty() &&
         thread.link.inputs.back().ticket <= thread.link.round;
}

// The thread has read from a server.
inline void NoteServerRead(const Host& host, Thread& thread) {
  if (thread.slept) thread.link.round = host.link.tickets;
}
// That was on a connection that takes turns, and has a call or not.
inline void NoteHeardFrom(const Host& host, Thread& thread, const Object& connection, bool called) {
  if (!called) thread.link.overheard = host.now;
  thread.link.heard_from = connection.info.remote;
  thread.link.heard_on = connection.id;
}
// It has the call's answer, and may go on from that. An answer that may be for several calls is
// `first` for the oldest.
void NoteAnswerRead(Host& host, Thread& thread, const Object& connection, OpenCall& call,
                    bool first = true);
// The call has no answer. Its caller goes on with a retry or an error.
void NoteGivenUp(Host& host, Thread& thread, OpenCall& call);
// Whether the thread has looked for the call's answer.
bool HasLookedFor(const Thread& thread, const Object& connection, const OpenCall& call);
// Whether it has polled since `time` and found nothing, or may have done so for any of its calls.
inline bool HasPolledInVain(const Thread& thread, Nanos time) {
  return thread.link.polled > time &&
         (thread.link.timed_out || thread.link.juggles ||
          (thread.link.idled > time && thread.link.heard < thread.link.idled));
}
// Whether it waits for many things at once.
inline bool IsLoop(const Thread& thread) {
  return !IsTask(thread) && (thread.link.juggles || thread.sched.epolled != 0);
}
// Whether it acts because a timer has run out.
inline bool ActsOnTimer(const Thread& thread) { return thread.link.rang && thread.link.timed_out; }
// The same, if that timer was set before `time`. Its age is in whole milliseconds.
inline bool ActsOnTimerFromBefore(const Thread& thread, Nanos time) {
  return ActsOnTimer(thread) && thread.link.timer_set != 0 &&
         thread.link.timer_set + 2 * kMillisecond < time;
}
// Whether it has polled since the job's last step.
inline bool HasPolledSince(const Thread& thread, const Job& job) {
  return job.last < thread.link.polled;
}

}  // namespace stitch::slice
