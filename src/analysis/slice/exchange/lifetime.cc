#include "analysis/slice/exchange/lifetime.h"

#include <algorithm>

#include "analysis/slice/exchange/ends.h"
#include "analysis/slice/exchange/feeds.h"
#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/gaps.h"
#include "analysis/slice/exchange/guessed/evidence.h"
#include "analysis/slice/exchange/guessed/handshake.h"
#include "analysis/slice/exchange/reuse.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/exchange/survey.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/link/one_way.h"
#include "analysis/slice/outcome.h"
#include "trace/event/endpoint.h"

namespace stitch::slice {
namespace {

constexpr Nanos kQuietTime = 100 * kMillisecond;
constexpr Nanos kLongestWork = 2 * kSecond;
// Waiting for longer than this for every reply of a process would make all its answers stale.
constexpr Nanos kLongestQuietTime = 750 * kMillisecond;

// Whether the thread that wrote last has stayed with the request, perhaps in a pause of its reply.
bool StillAtWork(Host& host, const OpenHop& hop, const Thread& writer) {
  if (writer.ended || hop.writer != hop.reader) return false;
  Job* job = host.jobs.Find(writer.work.job);
  if (job == nullptr || HopOf(host, *job) != &hop) return false;
  // A reply that frames have ended is not made late for calls that may never come.
  const bool called =
      !job->calls.empty() && host.calls.Find(job->calls.back())->call.start >= hop.end;
  if (hop.request >= Request::kPartial && !called && host.now - hop.end >= kLatestFiling)
    return false;
  if (AwaitsAnswerForReply(*job)) return true;
  const bool listening =
      (writer.op == Op::kRead || writer.op == Op::kPeek) && writer.object == hop.socket;
  return writer.work.resumed == 0 && !listening &&
         (writer.sched.state != State::kWait || hop.attended);
}

// Its client still waits on an open connection, and has sent nothing for long.
bool Hangs(Host& host, const OpenHop& hop) {
  const Object* connection = host.objects.Find(hop.socket);
  return connection != nullptr && (!connection->closed || SocketOf(*connection).surveyed != 0) &&
         hop.hung_up == 0 && host.now - hop.last_read > kLongestHop / 2 && IsAwaited(host, hop);
}

// Only silence ends the hop's reply, on a connection that goes on.
void DoubtQuietEnd(Host& host, OpenHop& hop) {
  const Object* connection = host.objects.Find(hop.socket);
  if (connection == nullptr || connection->closed || PeerHasLeft(SocketOf(*connection))) return;
  const Socket& socket = SocketOf(*connection);
  const bool may_pause =
      socket.written - socket.reply_begin >= host.processes[hop.process].exchange.paused_after;
  if (may_pause || MayBeHello(host, *connection, hop)) hop.doubts.Add(Doubt::kGuessedBounds);
}

// Every reply in these protocols begins with its status.
bool LacksStatus(const OpenHop& hop) {
  const Framing framing = hop.protocol.framing;
  return (framing == Framing::kHttp1 || framing == Framing::kFastCgi) &&
         hop.status == Status::kUnknown && !(hop.flags & kHopSetUp) && hop.doubts.empty() &&
         OutcomeOf(hop) == Outcome::kReplied;
}

OpenHop& AddHop(Host& host, Thread& thread, Object& object, uint32_t position, Nanos arrival) {
  OpenHop& hop = host.hops.Add();
  Job& job = AddJob(host, thread, nullptr, {});
  job.hop = hop.self;
  hop.job = job.self;
  hop.socket = object.id;
  hop.process = thread.info.process;
  hop.reader = thread.id;
  hop.link = {object.info.key, position};
  if (IsKeyByAddresses(object.info.key)) hop.evidence = Evidence::kInferred;
  hop.has_rival = HasRival(host, object, position, arrival);
  hop.client = object.info.remote;
  hop.server = object.info.local;
  hop.start = arrival;
  hop.read = hop.last_read = host.now;
  Socket& socket = SocketOf(object);
  hop.drift = socket.drift;
  socket.hop = hop.self;
  socket.passing.since = socket.surveyed = 0;
  socket.cut_off = false;
  socket.reply_begin = socket.written;
  return hop;
}

}  // namespace

OpenHop& OpenHopOn(Host& host, Thread& thread, Object& object, uint32_t position, Nanos arrival) {
  OpenHop& hop = AddHop(host, thread, object, position, arrival);
  if (SocketOf(object).replied == 0) DoormanOf(host, object) = {object.info.local.port, thread.id};
  StartServing(host, thread, hop);
  return hop;
}

OpenHop& OpenUnreadHop(Host& host, Thread& thread, Object& object, Nanos arrival) {
  OpenHop& hop = AddHop(host, thread, object, SocketOf(object).read, arrival);
  StartServingUnread(host, thread, hop);
  return hop;
}

void TakeRequest(Host& host, Thread& thread, Socket& socket, OpenHop& hop) {
  hop.last_read = host.now;
  host.jobs.Find(hop.job)->events += std::exchange(socket.events, {});
  NoteRequestRead(host, thread, hop);
}

void HangUp(Host& host, OpenHop& hop) {
  hop.streaming = false;
  if (!hop.serving || hop.hung_up != 0) return;
  hop.hung_up = host.now;
  NoteAbandoned(host, hop);
}

void CloseHop(Host& host, OpenHop& hop) {
  if (hop.may_be_goodbye) SettleGoodbye(host, hop);
  if (hop.serving) {
    hop.flags |= kHopNoReply;
    if (hop.end == 0) hop.end = LetGoAt(host, hop);
    if (hop.end == 0) hop.end = hop.hung_up != 0 ? hop.hung_up : host.now;
    StopServing(host, hop);
    ClaimForHang(host, hop);
  } else if (std::exchange(hop.feed, 0) != 0) {
    hop.end = hop.replied;
    hop.doubts.Add(Doubt::kSubscription);
  }
  if (!std::exchange(hop.closed, true)) host.closed.emplace_back() = {host.now, hop.self};
}

void CloseIfQuiet(Host& host, OpenHop& hop) {
  if (hop.feed != 0) return CheckFeed(host, hop);
  if (hop.alerted != 0 && host.now - hop.alerted >= kQuietTime) TakeAlertForReply(host, hop);
  if (hop.serving || hop.streaming) CheckHolder(host, hop);
  if (host.now - hop.start > kLongestHop) {
    hop.doubts.Add(Doubt::kEndUnseen);
    if (!Hangs(host, hop)) CloseHop(host, hop);
    return;
  }
  if (hop.streaming) {
    const Rest rest = RestOfReply(host, hop);
    if (rest == Rest::kDue) return;
    if (rest == Rest::kFeed && hop.stream != 0) NoteStreamsEnd(host, hop, false);
    if (rest == Rest::kFeed) return BeginFeed(host, hop);
    hop.streaming = false;
    hop.request = Request::kGuessed;
  }
  const Nanos since = hop.serving ? hop.hung_up : hop.end;
  const Nanos quiet = host.now - since;
  if (since == 0 || quiet < kQuietTime) return;
  if ((hop.unread || AwaitsReceipt(host, hop)) && quiet < kLatestFiling) return;
  const bool whole_reply = !hop.serving && hop.request >= Request::kPartial;
  if (!whole_reply && quiet < host.processes[hop.process].exchange.quiet_time) return;
  // A reply ends when its last byte leaves.
  if (IsHeldBack(host, hop)) return;
  const Thread* writer = host.threads.Find(hop.writer);
  // Where no frame has ended the reply, this may be a pause in it.
  const bool in_time = quiet < kLongestWork ||
                       (!whole_reply && !hop.serving && host.now - hop.start < kLongestDoubt);
  if (writer != nullptr && in_time && StillAtWork(host, hop, *writer)) return;
  if (hop.request == Request::kGuessed && !hop.serving) DoubtQuietEnd(host, hop);
  CloseHop(host, hop);
}

void SettleHop(Host& host, OpenHop& hop) {
  if (hop.flags & kHopNoReply) EndAtGap(host, hop);
  if (hop.flags & kHopSetUp) DoubtSetUp(host, hop);
  if (hop.receipt == Receipt::kUndecided) {
    hop.doubts.Add(Doubt::kGuessedOutcome);
    if (hop.status == Status::kOk) hop.status = Status::kUnknown;
  }
  if (LacksStatus(hop)) hop.doubts.Add(Doubt::kGuessedOutcome);
  CountAnswer(host.processes[hop.process], hop);
}

void NotePause(Host& host, const Thread& thread, Nanos pause) {
  if (pause > kLongestQuietTime) return;
  Nanos& quiet_time = host.processes[thread.info.process].exchange.quiet_time;
  const Nanos longest = pause < kLatestFiling ? kLatestFiling : kLongestQuietTime;
  quiet_time = std::max(quiet_time, std::min(pause * 3 / 2, longest));
}

}  // namespace stitch::slice
