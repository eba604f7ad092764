#include "analysis/slice/exchange/outbound.h"

#include <algorithm>
#include <cerrno>

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/framed/exchanges.h"
#include "analysis/slice/exchange/framed/messages.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/reuse.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/path/outages.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxCallsPerSocket = 64;
// Where no state tells, a connect that is closed unused so soon was refused.
constexpr Nanos kSlowestRefusal = 25 * kMillisecond;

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
  return thread.work.job == last.job || (!Multiplexed(host, socket) && HasNoNewInput(thread));
}

// A connection in the middle of a handshake is of no use to another request.
Job* JobInHandshake(Host& host, const Thread& thread, const Socket& socket, const OpenCall& hello) {
  if (socket.tls != Tls::kPossible || !MayBeHellos(hello.call.size, socket.read)) return nullptr;
  return JobOfHandshake(host, thread, hello);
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
      socket.guesses.overlapped = host.now;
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
  call.operation = socket.exchanges.back().operation;
  call.protocol = socket.protocol;
}

// Whether the thread closes the connection with no thought of an answer to the call, which was then
// a goodbye or a notice.
bool AwaitsNoAnswer(const Host& host, const Thread& thread, const Object& object,
                    const OpenCall& open) {
  return !open.framed && !open.call.answered && open.call.size - 1 < uint32_t{kSmallMessage} &&
         SocketOf(object).phase != Phase::kEndRead &&
         (!HasLookedFor(thread, object, open) || host.now - object.path.wrote < kAtOnce);
}

// The client's two flights of a TLS handshake were taken for calls. Like connecting, they are only
// the start of the call that the next write makes.
void MergeHandshake(Host& host, Socket& socket, OpenCall& finished) {
  finished.call.size = socket.answers = 0;
  OpenCall* hello = host.calls.Find(socket.guesses.first_call);
  if (hello == nullptr || hello == &finished) return;
  if (hello->job == finished.job) finished.call.start = hello->call.start;
  RemoveCall(host, *hello);
}

// The caller has read what there is. If no frame from inside TLS has begun its answer, that was
// session tickets or the like, and it waits on.
void AwaitAnswerInTls(Host& host, Socket& socket) {
  if (!socket.records || socket.exchanges.size() != 1 || socket.exchanges[0].replying ||
      ByMessage(socket) || !HasFrames(host, socket))
    return;
  OpenCall* open = host.calls.Find(socket.exchanges[0].call);
  if (open == nullptr || !open->call.answered || !IsUnderWay(host, *open)) return;
  ResumeWait(host, *open);
  ForgetInput(host, open->job);
}

// Whether the call's request has been in hand for a while since `time`.
bool HasWaitedSince(Host& host, const OpenCall& open, Nanos time) {
  const OpenHop* hop = HopOf(host, *host.jobs.Find(open.job));
  return (hop == nullptr || IsUnderWay(host, open) ? host.now : hop->end) - time >= kAtOnce;
}

// In the call's answer, since that began or else since its last bytes.
Interest InterestOf(Host& host, const Thread& closer, const Object& object, const OpenCall& open) {
  const Socket& socket = SocketOf(object);
  const bool begun =
      !socket.exchanges.empty() && socket.exchanges[0].replying && !ByMessage(socket);
  const Nanos since = begun ? socket.reply.flowed : socket.last_arrival;
  if (!socket.arrivals.empty() || !HasWaitedSince(host, open, since)) return Interest::kNone;
  const Thread* reader = host.threads.Find(socket.reader);
  const bool other = reader != nullptr && reader != &closer;
  const bool read = socket.last_arrival - since >= kAtOnce ||
                    socket.starved > socket.last_arrival ||
                    (other && reader->op == Op::kRead && reader->object == object.id);
  if (!read && !HasPolledInVain(closer, since) && !(other && reader->op == Op::kPoll))
    return Interest::kNone;
  // A pause that follows from the head is younger than that, so this is a limit on the whole call.
  if (begun && ActsOnTimerFromBefore(closer, since)) return Interest::kShown;
  // A loop reads and polls for all its sockets. A library of TLS tries a read before it polls.
  return IsLoop(closer) || (socket.records && !read) ? Interest::kPossible : Interest::kShown;
}

// Whether frames tell that the caller has read only a part of the head.
bool HasPartOfAHead(const Socket& socket, const OpenCall& open) {
  return open.framed && !socket.exchanges.empty() && socket.exchanges[0].call == open.self &&
         !socket.exchanges[0].replying &&
         (socket.glimpsed || (socket.read != socket.arrived && !socket.arrivals.empty()));
}

// Whether all that came for the call may have been session tickets.
bool MayHaveOnlyTickets(Host& host, const Socket& socket, const OpenCall& open) {
  const auto later = [&](const OpenCall& other) { return other.call.start > open.call.end; };
  return socket.tls == Tls::kYes && socket.framed == 0 && open.call.answered &&
         socket.answers == 1 && !OnlySetsUp(open) &&
         !AnyCall(host, RootOf(host, *host.jobs.Find(open.job)).self, later);
}

// Notes how much of the answer had passed, as its caller closes.
void NoteRest(Host& host, const Thread& thread, Object& object, OpenCall& open) {
  Socket& socket = SocketOf(object);
  Interest interest = InterestOf(host, thread, object, open);
  if (interest != Interest::kShown && HasPartOfAHead(socket, open)) {
    if (open.call.end == 0) EndWait(host, open, socket.last_arrival);
    open.sequel = Sequel::kDue;
  } else if (interest != Interest::kNone) {
    AwaitAnswerInTls(host, socket);
    if (MayHaveOnlyTickets(host, socket, open)) {
      interest = Interest::kPossible;
      open.sequel = Sequel::kDue;
    }
  }
  if (open.sequel == Sequel::kNone || open.closer != Closer::kNobody) return;
  // A caller that wants no more may just be ahead of the close that ends a short answer.
  const bool open_ended = open.sequel == Sequel::kUntilClose;
  if (PeerHasLeft(socket) ? !HasFrames(host, socket)
                          : open_ended && !HasPolledSince(thread, *host.jobs.Find(open.job)))
    ExpectNoMore(open);
  // What it has not read, or what lies in its library of TLS, may be all the rest.
  open.cut_off = PeerHasLeft(socket) && socket.arrivals.empty();
  const bool ran_out = open_ended ? PeerHasLeft(socket) : open.cut_off && !socket.records;
  open.closer = ran_out ? Closer::kServer : Closer::kClient;
  open.interest = open.cut_off ? Interest::kPossible : interest;
  open.left = host.now;
  // Its callee may go on for long.
  if (open.sequel != Sequel::kNone && !PeerHasLeft(socket)) open.call.answered = false;
}

// The thread closes the call's connection.
void CloseCall(Host& host, Thread& thread, Object& object, OpenCall& open) {
  const Socket& socket = SocketOf(object);
  const Job& job = *host.jobs.Find(open.job);
  const bool ours = job.process == 0 || job.process == thread.info.process;
  NoteRest(host, thread, object, open);
  // An answer that broke off, or stalled, has been awaited until now.
  const bool stalled = open.interest != Interest::kNone && !open.cut_off;
  if (std::exchange(open.unfinished, false) && (open.closer == Closer::kServer || stalled) &&
      IsUnderWay(host, open)) {
    ResumeWait(host, open);
    open.call.answered = open.closer == Closer::kServer;
  }
  if (open.call.end != 0 || !ours) return;
  if (AwaitsNoAnswer(host, thread, object, open)) {
    open.call.server = {};  // Its server may make no hop of it, so none is missed there.
    // The writer of a goodbye seldom sleeps on it.
    if (HasPolledSince(thread, job) && host.now - object.path.wrote >= kMillisecond)
      open.interest = Interest::kPossible;
  } else if (object.info.key == 0) {
    if (!HasStates(host, object) && host.now - open.call.start < kSlowestRefusal)
      open.call.outcome = Outcome::kRefused;
  } else if (PeerHasLeft(socket) && socket.arrivals.empty()) {
    NoteCloser(open, Closer::kServer);
  } else if (open.call.size != 0) {
    NoteCloser(open, Closer::kClient);
  }
  open.expired = ActsOnTimer(thread);
  EndWait(host, open, thread.work.resumed != 0 ? thread.work.resumed : thread.entered);
  NoteGivenUp(host, thread, open);
}

// A write has found the connection broken. One that follows a read of its end at once is a goodbye.
void FailToSend(Host& host, Thread& thread, Socket& socket) {
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr || open->call.size != 0 || open->call.end != 0 ||
      (socket.phase == Phase::kEndRead && host.now - socket.left < kMillisecond))
    return;
  NoteCloser(*open, Closer::kServer);
  EndWait(host, *open, std::max(host.now, open->call.start + kTick));
  NoteGivenUp(host, thread, *open);
  socket.calls.clear();
}

}  // namespace

OpenCall& BeginCall(Host& host, Thread& thread, Object& object, Job& job, Nanos start) {
  OpenCall& call = StartCall(host, thread, object, job, start);
  call.shared = Multiplexed(host, SocketOf(object));
  SocketOf(object).calls.push_back(call.self);
  return call;
}

void TakeAnswer(Host& host, Thread& thread, Object& object, OpenCall& call, Nanos time,
                bool first) {
  EndWait(host, call, time);
  if (first) host.jobs.Find(call.job)->events += std::exchange(SocketOf(object).events, {});
  NoteAnswerRead(host, thread, object, call, first);
}

void Connect(Host& host, Thread& thread, Object& object, int32_t result) {
  Socket& socket = SocketOf(object);
  const bool begun = result == 0 || result == -EINPROGRESS;
  // The change of state may come before the call returns.
  const bool refused = (std::exchange(socket.settled, false) && object.info.key == 0) ||
                       result == -ECONNREFUSED || result == -EHOSTUNREACH || result == -ETIMEDOUT;
  if (!socket.calls.empty() || socket.has_read ||
      !(begun || (refused && object.info.remote.port != 0)))
    return;
  NoteDialler(thread, object);
  if (refused) NoteLostServer(host, object);
  Job* job = JobForCall(host, thread, {object});
  if (job == nullptr) return;
  OpenCall& call = BeginCall(host, thread, object, *job, thread.entered);
  call.connected = host.now;
  if (refused) Refuse(host, socket, result == -ETIMEDOUT ? Reason::kNoAnswer : Reason::kNone);
  if (begun) return;
  EndWait(host, call, host.now);
  NoteGivenUp(host, thread, call);
  socket.calls.clear();
  socket.settled = false;
}

void Refuse(Host& host, Socket& socket, Reason reason) {
  socket.settled = true;
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr || open->call.size != 0) return;
  open->call.outcome = Outcome::kRefused;
  open->call.reason = reason;
  NoteRefusal(host, *open);
}

void EnterCall(Host& host, Thread& thread, Object& object) {
  Socket& socket = SocketOf(object);
  socket.writer = thread.id;
  if (socket.framed != 0) socket.guesses.unanswered = 0;
  if (socket.framer != Framer::kTurns || socket.guesses.unanswered >= kOneWayTurns) return;
  if (Multiplexed(host, socket) &&
      IsPing(socket, SizeOfWrite(host, thread), socket.guesses.pings.written))
    return;
  // That call has long left the cache, and need not be looked at again.
  if (std::exchange(socket.turn_over, false) && socket.exchanges.empty()) socket.calls.clear();
  OpenCall* last = LastCall(host, socket);
  if (last != nullptr && OnlySetsUp(*last) && DropSetUpOfAnother(host, thread, *last))
    last = nullptr;
  if (last != nullptr && Continues(host, thread, socket, *last)) {
    NoteMoreOfCall(host, thread, *last);
    return BindAnnounced(socket, *last);
  }
  if (!socket.has_read && socket.framed == 0 && ++socket.guesses.unanswered >= kOneWayTurns) return;
  Job* job = last != nullptr ? JobInHandshake(host, thread, socket, *last) : nullptr;
  EndEarlierCalls(host, socket);
  if (job == nullptr) job = JobForCall(host, thread, {object});
  if (job == nullptr) return socket.calls.clear();
  BindAnnounced(socket, BeginCall(host, thread, object, *job, host.now));
}

void ExitCall(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  if (event.value == -EPIPE || event.value == -ECONNRESET) FailToSend(host, thread, socket);
  if (event.value <= 0) return;
  NoteDrift(host, object, event, socket.written == 0);
  socket.write_begin = event.position;
  socket.written = event.position + event.value;
  if (socket.framer != Framer::kTurns) return WroteMessages(host, socket);
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr || socket.guesses.unanswered >= kOneWayTurns) return;
  Call& call = open->call;
  const bool greeted = event.position == 0 && socket.has_read;
  if (std::exchange(open->set_up, false) || greeted) open->logged_in = thread.entered;
  if (call.size == 0) {
    call.link = {object.info.key, event.position};
    call.sent = thread.entered;
    open->drift = socket.drift;
    open->has_rival = HasRival(host, object, event.position, call.sent);
    // The server may read a PROXY line together with the first request.
    if (event.position == socket.control_end && !socket.has_read) call.link.position = 0;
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
    socket.guesses.first_call = open->self;
  } else if (socket.tls == Tls::kPossible && socket.has_read &&
             call.size != kChangeCipherSpecSize) {
    socket.tls = IsHandshake(host, object, call.link.position, socket.read, call.size) ? Tls::kYes
                                                                                       : Tls::kNo;
    if (socket.tls == Tls::kYes) MergeHandshake(host, socket, *open);
  } else if (socket.tls == Tls::kYes && !socket.records && !open->framed &&
             MayBeTlsAlert(call.size)) {
    call.size = 0;
    EndWait(host, *open, call.start);
  }
}

void CallWasControl(Host& host, Socket& socket, bool goodbye) {
  if (socket.write_begin == 0) socket.control_end = socket.written;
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

void AnswerWasControl(Host& host, Socket& socket, bool goodbye) {
  OpenCall* open = LastCall(host, socket);
  if (open == nullptr) return;
  if (OnlySetsUp(*open)) {
    // Bytes that had an answer cannot be read together with the request.
    open->call.size = 0;
    socket.turn_over = false;
  } else if (socket.first_answer) {
    ResumeWait(host, *open);
    ForgetInput(host, open->job);
    socket.turn_over = false;
    socket.answers -= socket.answers == 1;
  }
  if (goodbye && socket.records && !socket.exchanges.empty()) ReadServersEnd(host, socket, 0);
}

void ReadNothing(Host& host, Socket& socket) {
  socket.starved = host.now;
  AwaitAnswerInTls(host, socket);
}

void PutAnswerRight(Host& host, Thread& thread, Object& object, const Event& frame) {
  Socket& socket = SocketOf(object);
  const Exchange* exchange = socket.records ? FindExchange(socket, frame.value) : nullptr;
  OpenCall* open = exchange != nullptr ? host.calls.Find(exchange->call) : nullptr;
  if (open == nullptr) return;
  if (!ByMessage(socket) && !std::exchange(open->call.answered, true))
    TakeAnswer(host, thread, object, *open, socket.last_arrival);
}

void ReadAnswer(Host& host, Thread& thread, Object& object, const Event& event) {
  Socket& socket = SocketOf(object);
  if (socket.framer != Framer::kTurns) {
    NoteServerRead(host, thread);
    return ReadMessages(thread, socket, event);
  }
  socket.first_answer = false;
  // No frame tells of a goodbye that is read with data.
  if (socket.records && socket.arrivals.size() > 1 && !socket.exchanges.empty() &&
      socket.arrivals.back().end == event.position + event.value &&
      MayBeTlsAlert(socket.arrivals.back().end - socket.arrivals.end()[-2].end)) [[unlikely]]
    NotePeer(host, socket, Phase::kAlerted);
  const Arrived arrived = Consume(socket, thread, event);
  socket.guesses.unanswered = 0;
  if (Multiplexed(host, socket) && arrived.whole &&
      IsPing(socket, event.value, socket.guesses.pings.read))
    return;
  NoteServerRead(host, thread);
  NoteHeardFrom(host, thread, object, LastCall(host, socket) != nullptr);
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
    socket.first_answer = !std::exchange(call->call.answered, true);
    socket.answers += socket.first_answer && !OnlySetsUp(*call) && socket.answers < 2;
    socket.turn_over = !several && call->call.size != 0 && socket.tls == Tls::kNo;
    TakeAnswer(host, thread, object, *call, arrived.last, std::exchange(oldest, false));
  }
}

void ReadServersEnd(Host& host, Socket& socket, int32_t result) {
  if (result == -ECONNREFUSED) return Refuse(host, socket, Reason::kNone);
  AwaitAnswerInTls(host, socket);
  const auto cut = [&](Ref<OpenCall> ref) {
    OpenCall* open = host.calls.Find(ref);
    if (open == nullptr) return;
    if (!HasFrames(host, socket)) ExpectNoMore(*open);  // Its last frame may lie in a gap.
    if (open->call.end == 0 || open->sequel != Sequel::kNone) NoteCloser(*open, Closer::kServer);
  };
  for (const Exchange& exchange : socket.exchanges) cut(exchange.call);
  std::ranges::for_each(socket.calls, cut);
}

void CloseOutbound(Host& host, Thread& thread, Object& object) {
  Socket& socket = SocketOf(object);
  const auto close = [&](Ref<OpenCall> ref) {
    if (OpenCall* open = host.calls.Find(ref)) CloseCall(host, thread, object, *open);
  };
  for (const Exchange& exchange : socket.exchanges) close(exchange.call);
  std::ranges::for_each(socket.calls, close);
}

void CancelCall(Host& host, Thread& thread, Object& object, OpenCall& open, Nanos time,
                Nanos head) {
  NoteCloser(open, Closer::kClient);
  // Others read its connection, so only a timer shows that it was waiting for the rest of a body.
  const bool stalled =
      std::exchange(open.unfinished, false) && HasWaitedSince(host, open, open.call.end);
  const bool timer = stalled && ActsOnTimer(thread) && IsUnderWay(host, open);
  if (stalled && (IsLoop(thread) || IsTask(thread)) &&
      !(timer && ActsOnTimerFromBefore(thread, head))) {
    open.interest = Interest::kPossible;
  } else if (timer) {
    open.interest = Interest::kShown;
  }
  open.left = time;
  if (timer) ResumeWait(host, open);
  if (open.call.end == 0) TakeAnswer(host, thread, object, open, time);
}

}  // namespace stitch::slice
