#include "analysis/slice/framing/outbound.h"

#include <algorithm>

#include "analysis/slice/framing/exchanges.h"
#include "analysis/slice/framing/handshake.h"
#include "analysis/slice/framing/messages.h"
#include "analysis/slice/framing/socket.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/migrating.h"
#include "analysis/slice/link/ownership.h"
#include "analysis/slice/link/reassign.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/tasks/charges.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxCallsPerSocket = 64;
// A connect that is closed unused so soon was refused. Later, the request's client may have left.
constexpr Nanos kSlowestRefusal = 25 * kMillisecond;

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
  return OnlySetsUp(last) && last.thread == thread.id && thread.link.serving == 1 &&
         !thread.link.juggles && HopOf(host, *host.jobs.Find(last.job)) == nullptr;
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

// Whether the call's request, if it has one, has yet to end its reply.
bool IsUnderWay(Host& host, const OpenCall& call) {
  const OpenHop* hop = HopOf(host, *host.jobs.Find(call.job));
  return hop == nullptr || hop->serving || hop->streaming;
}

// Whether a write is more of the connection's last call.
bool Continues(Host& host, const Thread& thread, const Socket& socket, const OpenCall& last) {
  if (OnlySetsUp(last)) return MayContinueSetUp(host, thread, last);
  if (last.call.start <= host.last_gap) return false;
  if (!IsUnderWay(host, last)) return false;
  const bool live = LiveJob(host, last.job) != nullptr;
  if (last.framed && !socket.exchanges.empty() && socket.exchanges.back().call == last.self &&
      (!socket.exchanges.back().asked || socket.exchanges.back().replying))
    return true;
  if (!live || last.call.end != 0 || (last.framed && socket.tls == Tls::kNo)) return false;
  // With nothing else taken in since, the writer is still at the same message.
  return thread.work.job == last.job ||
         (!thread.work.attached && !Multiplexed(host, socket) && !thread.link.inputs.empty() &&
          thread.link.inputs.back().ticket <= thread.link.round);
}

// A connection in the middle of a handshake is of no use to another request.
Job* JobInHandshake(Host& host, const Thread& thread, const Socket& socket, const OpenCall& hello) {
  if (socket.tls != Tls::kPossible || !MayBeHellos(hello.call.size, socket.read)) return nullptr;
  Job* job = LiveJob(host, hello.job);
  if (job == nullptr || job->link.ticket == 0 || !MayShakeHands(host, thread, hello))
    return nullptr;
  job->link.ticket = 0;
  Extend(*job, Rule::kConnection);
  return job;
}

// Forgets the calls that a new one ends. One that still awaits its answer stays.
void EndEarlierCalls(Host& host, Socket& socket) {
  const auto over = [&](Ref<OpenCall> ref) {
    OpenCall* call = host.calls.Find(ref);
    if (call == nullptr) return true;
    const Job* job = LiveJob(host, call->job);
    if (job == nullptr || call->call.start <= host.last_gap) return true;
    if (call->call.end != 0) return !call->shared || job->last > call->call.end + kMillisecond;
    // An answer that has arrived, though nobody has read it yet, shows no overlap.
    if (socket.has_read && socket.arrivals.empty() && socket.framed == 0) {
      call->shared = true;
      socket.overlapped = host.now;
    }
    return socket.calls.size() >= kMaxCallsPerSocket;
  };
  socket.calls.erase(std::remove_if(socket.calls.begin(), socket.calls.end(), over),
                     socket.calls.end());
}

// Frames from inside TLS told of a request before the write that began its call.
void BindAnnounced(Socket& socket, OpenCall& call) {
  if (!std::exchange(socket.announced, false) || socket.exchanges.empty()) return;
  socket.exchanges.back().call = call.self;
  call.framed = true;
  call.incidental = socket.exchanges.back().incidental;
}

// Whether the thread closes the connection with no thought of an answer to the call, which was then
// a goodbye or a notice.
bool AwaitsNoAnswer(const Host& host, const Thread& thread, const Object& object,
                    const OpenCall& open) {
  const bool waited =
      open.thread != thread.id || thread.work.resumed != 0 || thread.link.drained == object.id;
  return !open.framed && !open.call.answered && open.call.size - 1 < uint32_t{kSmallMessage} &&
         object.socket.finished == 0 && (!waited || host.now - object.path.wrote < kAtOnce);
}

// The client's two flights of a TLS handshake were taken for calls. Like connecting, they are only
// the start of the call that the next write makes.
void MergeHandshake(Host& host, Socket& socket, OpenCall& finished) {
  finished.call.size = 0;
  OpenCall* hello = host.calls.Find(socket.first_call);
  if (hello == nullptr || hello == &finished) return;
  if (hello->job == finished.job) finished.call.start = hello->call.start;
  RemoveCall(host, *hello);
}

// Whether the server may still be writing as the thread closes the connection. A caller that wanted
// only the head, and closes at once, may just be ahead of the close that ends a short answer.
bool LeavesInMidAnswer(const Host& host, const Thread& thread, const Socket& socket,
                       const OpenCall& open) {
  if (open.sequel == Sequel::kNone || socket.finished != 0) return false;
  const Job* job = LiveJob(host, open.job);
  return open.sequel != Sequel::kUntilClose || job == nullptr || job->last < thread.link.polled;
}

void LetDown(Host& host, const OpenCall& call) {
  if (OpenHop* hop = HopOf(host, *host.jobs.Find(call.job))) hop->let_down = host.now;
}

}  // namespace

OpenCall& BeginCall(Host& host, Thread& thread, Object& object, Job& job, Nanos start) {
  OpenCall& call = AddCall(host, thread, job, start);
  call.turn = thread.link.turn;
  call.carries_on = std::exchange(thread.link.overheard, 0) > thread.link.idled &&
                    thread.link.reads_requests && thread.link.heard_from == object.info.remote;
  job.link.worker = 0;
  job.link.prompted = false;
  if (!Undivided(host, thread)) Extend(job, Rule::kTimer);
  // A thread that serves a shared connection may write what any other has left for it.
  if (ByMessage(object.socket) && job.edge.rule != Rule::kRuntime &&
      (thread.link.loops || thread.link.serving != 1))
    Extend(job, Rule::kConnection);
  call.call.server = object.info.remote;
  call.shared = Multiplexed(host, object.socket);

  object.socket.calls.push_back(call.self);
  if (!IsTask(thread)) StampCall(host, thread, object.socket, call);
  MarkOutput(host, thread, job);
  return call;
}

bool MayContinueSetUp(Host& host, const Thread& thread, const OpenCall& last) {
  if (IsTask(thread)) return SharesRequest(host, thread, last);
  return last.call.start > host.last_gap && IsUnderWay(host, last) &&
         (!last.call.answered || MayShakeHands(host, thread, last));
}

void ContinueCall(Host& host, Thread& thread, OpenCall& last) {
  Job& job = *host.jobs.Find(last.job);
  ResumeWait(host, last);
  SkipWaitForThread(host, thread, last);
  // A connection that one request opened may go to another.
  if (!IsTask(thread) && (thread.link.serving > 1 || last.thread != thread.id))
    Extend(job, Rule::kConnection);
  if (!Undivided(host, thread)) Extend(job, Rule::kTimer);
  job.link.ticket = 0;
  MarkOutput(host, thread, job);
}

void NoteAnswerRead(Host& host, Thread& thread, Socket& socket, OpenCall& call) {
  Job& job = *host.jobs.Find(call.job);
  if (call.thread != thread.id && job.edge.rule != Rule::kRuntime) Extend(job, Rule::kOtherThread);

  if (!IsTask(thread)) {
    Process& process = host.processes[thread.info.process];
    thread.link.heard = host.now;
    thread.link.overheard = call.carries_on ? host.now : 0;
    NoteAnswered(process.link.relays, call.self);
    StampAnswer(host, thread, process, call);
    if (!ByMessage(socket)) NoteAnswer(host, process, thread, call);
  }
  job.events += std::exchange(socket.events, {});
  MarkInput(host, thread, job, thread.entered);
}

void Connect(Host& host, Thread& thread, Object& object) {
  if (!object.socket.calls.empty() || object.socket.has_read) return;
  Job* job = JobForCall(host, thread, {object});
  if (job != nullptr) BeginCall(host, thread, object, *job, thread.entered).connected = host.now;
}

void EnterCall(Host& host, Thread& thread, Object& object) {
  Socket& socket = object.socket;
  socket.writer = thread.id;
  if (socket.framed != 0) socket.unanswered = 0;
  if (socket.framer != Framer::kTurns || socket.unanswered >= kOneWayTurns) return;
  if (Multiplexed(host, socket) && IsPing(socket, SizeOfWrite(host, thread), socket.pings.written))
    return;
  // That call has long left the cache, and need not be looked at again.
  if (std::exchange(socket.turn_over, false) && socket.exchanges.empty()) socket.calls.clear();
  OpenCall* last = LastCall(host, socket);
  if (last != nullptr && WasOpenedAhead(host, thread, *last)) {
    EndWait(host, *last, last->call.start);
    host.jobs.Find(std::exchange(last, nullptr)->job)->link.ticket = 0;
  }
  if (last != nullptr && RelaysLaterRequest(host, thread, *last))
    RemoveCall(host, *std::exchange(last, nullptr));
  if (last != nullptr && Continues(host, thread, socket, *last)) {
    ContinueCall(host, thread, *last);
    return BindAnnounced(socket, *last);
  }
  if (!socket.has_read && socket.framed == 0 && ++socket.unanswered >= kOneWayTurns) return;
  Job* job = last != nullptr ? JobInHandshake(host, thread, socket, *last) : nullptr;
  EndEarlierCalls(host, socket);
  if (job == nullptr) job = JobForCall(host, thread, {object});
  if (job == nullptr) return socket.calls.clear();
  BindAnnounced(socket, BeginCall(host, thread, object, *job, host.now));
}

void ExitCall(Host& host, Object& object, const Event& event) {
  Socket& socket = object.socket;
  if (event.value <= 0) return;
  socket.write_begin = event.position;
  socket.written = event.position + event.value;
  if (socket.framer != Framer::kTurns) return WroteMessages(host, socket);
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr || socket.unanswered >= kOneWayTurns) return;
  Call& call = open->call;
  open->set_up = false;
  if (call.size == 0) {
    call.link = {object.info.key, event.position};
    if (socket.framed == 0 && socket.unplaced != 0) [[unlikely]] {
      const uint32_t unanswered = std::exchange(socket.unplaced, 0);
      if (socket.control_end == event.position) call.link.position = unanswered;
    }
    call.server = object.info.remote;
  }
  call.size = event.position + event.value - call.link.position;
  if (event.flags & kPositionUnsure) call.evidence = Evidence::kInferred;

  if (event.position == 0) {
    if (!socket.has_read && socket.framed == 0) socket.tls = Tls::kPossible;
    socket.first_call = open->self;
  } else if (socket.tls == Tls::kPossible && socket.has_read &&
             call.size != kChangeCipherSpecSize) {
    socket.tls = MayBeHandshake(call.link.position, socket.read, call.size) ? Tls::kYes : Tls::kNo;
    if (socket.tls == Tls::kYes) MergeHandshake(host, socket, *open);
  } else if (socket.tls == Tls::kYes && !socket.records && !open->framed &&
             MayBeTlsAlert(call.size)) {
    call.size = 0;
    EndWait(host, *open, call.start);
  }
}

void CallWasControl(Host& host, Socket& socket, bool goodbye) {
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr || open->framed ||
      (open->call.link.position != socket.write_begin && socket.control_end != socket.write_begin))
    return;
  socket.control_end = socket.written;
  open->set_up = true;
  if (!goodbye) return;
  // The connection may go on, for any request. Its server may then read these bytes with the next.
  EndWait(host, *open, open->call.start);
  socket.calls.clear();
  if (socket.framed == 0) socket.unplaced = open->call.link.position;
}

void AnswerWasControl(Host& host, Socket& socket) {
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr) return;
  if (OnlySetsUp(*open)) {
    // Bytes that had an answer cannot be read together with the request.
    open->call.size = 0;
    socket.turn_over = false;
  } else if (socket.first_answer) {
    ResumeWait(host, *open);
    host.jobs.Find(open->job)->link.ticket = 0;
    socket.turn_over = false;
  }
}

void ReadAnswer(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = object.socket;
  if (socket.framer != Framer::kTurns) {
    if (thread.slept) thread.link.round = host.tickets;
    return ReadMessages(thread, socket, event);
  }
  socket.first_answer = false;
  const Arrived arrived = Consume(socket, thread, event);
  socket.unanswered = 0;
  if (Multiplexed(host, socket) && arrived.whole && IsPing(socket, event.value, socket.pings.read))
    return;
  if (thread.slept) thread.link.round = host.tickets;
  if (LastCall(host, socket) == nullptr) thread.link.overheard = host.now;
  thread.link.heard_from = object.info.remote;
  // What follows the last frame of an answer was pushed.
  const bool all_answered = socket.exchanges.empty() && HasFrames(host, socket);
  bool oldest = true;
  // Which of several calls an answer is for cannot be seen, so it may be for any made before it.
  for (const Ref<OpenCall> ref : socket.calls) {
    OpenCall* call = host.calls.Find(ref);
    if (call == nullptr || (all_answered && call->framed && call->call.answered)) continue;
    if (call->shared && !LiveJob(host, call->job)) continue;
    // With several calls listed, the answer is for none made since it came, and for no plain call
    // twice.
    const bool several = call->shared || socket.calls.size() > 1;
    if (several && (call->call.start > arrived.last ||
                    (!call->shared && call->call.answered && ref != socket.calls.back())))
      continue;
    Job& job = *host.jobs.Find(call->job);
    EndWait(host, *call, arrived.last);
    socket.first_answer = !std::exchange(call->call.answered, true);
    socket.turn_over = !several && call->call.size != 0 && socket.tls == Tls::kNo;

    if (std::exchange(oldest, false)) {
      NoteAnswerRead(host, thread, socket, *call);
    } else if (call->thread != thread.id) {
      Extend(job, Rule::kOtherThread);
    }
    if (job.waiting == 0) AddInput(host, thread, job);
  }
}

void ReadServersEnd(Host& host, const Socket& socket) {
  for (const Exchange& exchange : socket.exchanges) {
    if (const OpenCall* call = host.calls.Find(exchange.call)) LetDown(host, *call);
  }
  const OpenCall* last = LastCall(host, socket);
  if (last != nullptr && last->call.end == 0) LetDown(host, *last);
}

void CloseOutbound(Host& host, Thread& thread, Object& object) {
  const bool timed_out = thread.link.rang && thread.link.timed_out;
  const auto give_up = [&](Ref<OpenCall> ref) {
    OpenCall* call = host.calls.Find(ref);
    if (call == nullptr || call->call.end != 0) return;
    Job& job = *host.jobs.Find(call->job);
    if (job.process != 0 && job.process != thread.info.process) return;
    const bool refused = object.info.key == 0 && call->call.size == 0 &&
                         host.now - call->call.start < kSlowestRefusal;
    if (refused || timed_out || object.socket.finished != 0) LetDown(host, *call);
    // Its server may make no hop of it, so none is missed there.
    if (AwaitsNoAnswer(host, thread, object, *call)) call->call.server = {};
    // The caller has given up. It goes on with a retry or an error.
    EndWait(host, *call, thread.work.resumed != 0 ? thread.work.resumed : thread.entered);
    MarkInput(host, thread, job, thread.entered);
    if (job.waiting == 0) AddInput(host, thread, job);
  };
  Socket& socket = object.socket;
  for (Exchange& exchange : socket.exchanges) {
    // An answer that broke off, or stalled, has been awaited until now.
    const bool awaited =
        ReplyOf(socket, exchange).delimited && (socket.finished != 0 || thread.link.timed_out);
    OpenCall* call = host.calls.Find(exchange.call);
    if (call == nullptr) continue;
    const bool left = LeavesInMidAnswer(host, thread, socket, *call);
    if (awaited && IsUnderWay(host, *call)) ResumeWait(host, *call);
    ExpectNoMore(*call);
    if (left) call->sequel = Sequel::kLeft;
    give_up(exchange.call);
    // Its server has ended it, and not its caller.
    if (exchange.replying && socket.finished != 0) call->call.answered = true;
  }
  std::ranges::for_each(object.socket.calls, give_up);
}

}  // namespace stitch::slice
