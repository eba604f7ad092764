#include "analysis/slice/exchange/survey.h"

#include "analysis/slice/exchange/framed/replies.h"
#include "analysis/slice/exchange/gaps.h"
#include "analysis/slice/exchange/guessed/evidence.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/exchange/unreported.h"
#include "analysis/slice/link/one_way.h"
#include "trace/event/endpoint.h"
#include "trace/event/socket_delay.h"
#include "trace/event/socket_state.h"

namespace stitch::slice {
namespace {

// The end of a connection may have no event, so none is believed to wait for longer with no word.
constexpr Nanos kLongestWithoutWord = 60 * kSecond;

// Whether the kernel has counted just the bytes that events have told of.
bool Agrees(const Socket& socket, const Event& report) {
  return report.position == socket.read && Ahead(report.value, socket.written) == 0;
}

// The hop's connection is open, and the kernel has these counts for it.
void Confirm(Host& host, Socket& socket, OpenHop& hop, const Event& report) {
  if (!Agrees(socket, report)) return;
  // No gap has hidden any of its bytes.
  if (socket.framed != 0) socket.framed = host.now;
  if (!hop.serving) return hop.doubts.Remove(Doubt::kGap);
  socket.surveyed = host.now;
  hop.owed = AlwaysGetsReplies(host, socket, hop);
  // It might otherwise be a message that needs no reply, whose reader went on unseen.
  if (IsSurelyOwedAReply(hop) || socket.replied != 0) hop.doubts.Remove(Doubt::kGap);
}

// A client waits on a connection that has no hop, since a gap has cut that off or hidden its read.
void Reopen(Host& host, Object& object, const Event& report) {
  Socket& socket = SocketOf(object);
  const bool same = Agrees(socket, report);
  // What a gap has hidden of a new connection may be a whole dialogue, with any last word.
  const bool asked = same ? socket.cut_off
                          : MayBeRequest(socket, report.position - socket.read) &&
                                (socket.framed != 0 || Ahead(report.value, socket.written) == 0);
  const Doorman& doorman = DoormanOf(host, object);
  const Id last =
      socket.reader != 0 || doorman.port != object.info.local.port ? socket.reader : doorman.thread;
  Thread* reader = last != 0 ? host.threads.Find(last) : nullptr;
  if (!asked || reader == nullptr || !TakesPlainTurns(host, socket)) return;
  if (OpenHop* earlier = host.hops.Find(socket.hop)) CloseHop(host, *earlier);
  OpenHop& hop = OpenUnreadHop(host, *reader, object, same ? socket.last_arrival : host.last_gap);
  hop.link.position = report.position - 1;
  hop.request_size = 1;
  hop.evidence = Evidence::kInferred;
  hop.doubts.Add(Doubt::kStartUnseen);
  hop.owed = socket.framed != 0 || AlwaysReplies(host.processes[hop.process]);
  socket.read = socket.arrived = report.position;
  socket.written = report.value;
  socket.has_read = true;
  socket.arrivals.clear();
  socket.last_arrival = socket.surveyed = host.now;
}

// On a multiplexed connection, any write since the hop was read may have held its reply.
bool MayHaveItsReply(const Socket& socket, const OpenHop& hop) {
  return MayHoldOthers(hop) && socket.replied > hop.last_read;
}

}  // namespace

bool WroteUnseen(const Host& host, const Object& object, uint32_t written) {
  const Socket& socket = SocketOf(object);
  const OpenHop* hop = Ahead(written, socket.written) > 0 ? host.hops.Find(socket.hop) : nullptr;
  if (hop == nullptr || !hop->serving || ByMessage(socket) || MayHoldOthers(*hop)) return false;
  // All that was written before its request must be known.
  const Nanos wrote = object.path.wrote;
  const auto between = [&](const Interval& gap) {
    return gap.end >= wrote && gap.begin < hop->read;
  };
  return hop->link.position == 0 || socket.surveyed != 0 ||
         (wrote != 0 && std::ranges::none_of(host.gaps, between));
}

void LoseSight(Host& host, Socket& socket) {
  OpenHop& hop = *host.hops.Find(socket.hop);
  if (hop.hung_up != 0) return;
  HangUp(host, hop);
  if (socket.passing.since != 0) {
    // A process that is not traced has the request.
    hop.request = Request::kExpected;
  } else if (hop.read > host.last_gap) {
    hop.doubts.Add(Doubt::kEndUnseen);
  } else {
    hop.hung_up = host.last_gap;
    hop.doubts.Add(Doubt::kGap);
  }
}

void TakeSurvey(Host& host, Object& object, const Event& report) {
  Socket& socket = SocketOf(object);
  const auto state = static_cast<SocketState>(report.flags);
  if (WroteUnseen(host, object, report.value)) LoseSight(host, socket);
  if (state == SocketState::kAnswered) return;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop != nullptr && !hop->closed && (hop->streaming || (hop->serving && hop->hung_up == 0)))
    return Confirm(host, socket, *hop, report);
  const bool hidden = std::max(socket.last_arrival, object.path.wrote) <= host.last_gap &&
                      host.now - host.last_gap < kLongestSurveyPause;
  if (state == SocketState::kAwaited) return hidden ? Reopen(host, object, report) : void();
  socket.surveyed = host.now;
  if (hidden && socket.arrivals.empty() && Ahead(report.position, socket.read) > 0)
    Arrive(host, object, report.position, {});
}

void TakeCounts(Host& host, Object& object, const Event& report) {
  Socket& socket = SocketOf(object);
  const bool open = static_cast<SocketDelay>(report.flags) == SocketDelay::kOpen;
  if (socket.framed == Bridged(host) && !(open && Agrees(socket, report)))
    socket.framed = host.last_gap;
  OpenHop* hop = host.hops.Find(socket.hop);
  if (hop == nullptr || hop->closed || hop->hung_up != 0) return;
  if (hop->streaming && !HasFrames(host, socket)) hop->doubts.Add(Doubt::kGap);
  const bool passed = socket.passing.since != 0;
  if (open) Confirm(host, socket, *hop, report);
  if (!hop->serving || (!passed && hop->read > host.last_gap)) return;
  // A FIN counts as a byte.
  if (WroteUnseen(host, object, report.value - (open ? 0U : 1U)) || (!open && !passed)) {
    LoseSight(host, socket);
  } else if (!open && socket.surveyed != 0) {
    hop->closer = Closer::kUnseen;
    HangUp(host, *hop);
  }
}

void CheckHolder(Host& host, OpenHop& hop) {
  if (hop.serving ? hop.hung_up != 0 : !hop.streaming) return;
  Object* connection = host.objects.Find(hop.socket);
  if (connection == nullptr || SocketOf(*connection).passing.since == 0) return;
  Socket& socket = SocketOf(*connection);
  const Nanos held = std::max({socket.passing.since, socket.surveyed, hop.end});
  const bool orphaned = hop.last_read <= held && HasLostItsHeir(host, socket.passing) &&
                        host.now - socket.surveyed > kLongestSurveyPause;
  if (!orphaned && host.now - std::max(held, hop.last_read) < kLongestWithoutWord) return;
  HangUp(host, hop);
  if (!hop.serving) return;
  hop.hung_up = std::max(held, hop.last_read);
  // A child is always traced, so it gave no reply.
  hop.closer = orphaned ? Closer::kServer : Closer::kUnseen;
  if (orphaned && IsSurelyOwedAReply(hop)) hop.status = Status::kFailed;
  if (!orphaned && socket.surveyed == 0) hop.request = Request::kExpected;
}

bool IsAwaited(Host& host, const OpenHop& hop) {
  if (hop.doubts.Has(Doubt::kGap) || !AsksForReply(hop)) return false;
  if (!hop.serving) return HangsInReply(host, hop);
  const Object* connection = host.objects.Find(hop.socket);
  if (connection == nullptr) return LetGoAt(host, hop) == 0;
  const Socket& socket = SocketOf(*connection);
  // The reply of another process may pass unseen.
  if (socket.passing.since >= hop.last_read)
    return socket.surveyed != 0 && host.now - socket.surveyed < kLongestSurveyPause + kStall;
  return LetGoAt(host, hop) == 0 && !MayHaveItsReply(socket, hop);
}

bool IsUnreadRequest(const Host& host, const Object& object) {
  // A caller that gave up looks for its callee in the next windows.
  constexpr Nanos kKeptAfterHangUp = 3 * kWindowLength;
  const Socket& socket = SocketOf(object);
  if (socket.arrivals.empty() || !object.info.accepted || object.closed ||
      IsNameless(object.info.local))
    return false;
  const Nanos known = std::max(socket.arrivals[0].time, socket.surveyed);
  if (host.now - known > kLongestWithoutWord || known <= socket.passing.since ||
      (known <= host.last_gap && MayHaveEndedInAGap(host, socket.arrivals[0].time)))
    return false;
  if (!PeerHasLeft(socket)) return IsClientsTurn(host, socket);
  return !socket.has_read && socket.written == 0 && host.now - socket.left <= kKeptAfterHangUp;
}

}  // namespace stitch::slice
