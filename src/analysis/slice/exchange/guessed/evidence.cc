#include "analysis/slice/exchange/guessed/evidence.h"

#include <algorithm>

#include "analysis/slice/exchange/feeds.h"
#include "analysis/slice/exchange/guessed/trickles.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/link/one_way.h"

namespace stitch::slice {
namespace {

constexpr uint8_t kPushesToTell = 3;
constexpr uint8_t kMostPushes = 16;
constexpr uint8_t kSpurtsToTell = 8;
constexpr Nanos kLongestTrickle = kSecond;
// No pong or acknowledgement is as long as this, and few requests are shorter.
constexpr uint32_t kUsualRequest = 64;
constexpr int kAnswersToTell = 64;
constexpr int kAnswersToForget = 1 << 14;
constexpr int32_t kSmallWrite = 4096;

bool HasWork(const Host& host, const OpenHop& hop) {
  return !host.jobs.Find(hop.job)->children.empty();
}

}  // namespace

void Discard(Host& host, OpenHop& hop) {
  hop.end = hop.start;
  CloseHop(host, hop);
}

bool NeededNoReply(const Host& host, const Socket& socket, const OpenHop& hop) {
  return IsRemainder(host, socket, hop) ||
         (PeerHasLeft(socket) && socket.left - hop.start < kAtOnce &&
          hop.request_size < uint32_t{kSmallMessage} && !HasWork(host, hop));
}

bool SeemsOwedAReply(const Host& host, const Socket& socket, const OpenHop& hop) {
  if (hop.request != Request::kGuessed || !hop.doubts.empty() || hop.closer == Closer::kUnseen ||
      !MayBeRequest(socket, hop.request_size) || LetGoAt(host, hop) != 0)
    return false;
  // A server that closes at once may have been asked to, or never reply at all.
  return HasWork(host, hop) || host.now - hop.last_read >= kAtOnce ||
         (hop.request_size >= kUsualRequest && socket.replied != 0);
}

void TakeAlertForReply(Host& host, OpenHop& hop) {
  const Nanos time = std::exchange(hop.alerted, 0);
  Object* connection = host.objects.Find(hop.socket);
  if (!hop.serving || hop.hung_up != 0 || connection == nullptr ||
      SocketOf(*connection).phase != Phase::kOpen)
    return;
  hop.writer = hop.reader;
  hop.end = hop.replied = SocketOf(*connection).replied = time;
  StopServing(host, hop);
}

void CountAnswer(Process& process, const OpenHop& hop) {
  if (hop.request_size < kUsualRequest || (hop.flags & kHopSetUp)) return;
  int& answers = process.exchange.answers;
  if (hop.writer != 0) {
    answers = std::min(answers + 1, kAnswersToTell);
  } else if (hop.hung_up == 0 && hop.request < Request::kPartial && !hop.doubts.Has(Doubt::kGap)) {
    answers = -kAnswersToForget;
  }
}

bool AlwaysReplies(const Process& process) { return process.exchange.answers == kAnswersToTell; }

bool AlwaysGetsReplies(Host& host, const Socket& socket, const OpenHop& hop) {
  return hop.request == Request::kGuessed && hop.request_size >= kUsualRequest &&
         MayBeRequest(socket, hop.request_size) && TakesPlainTurns(host, socket) &&
         AlwaysReplies(host.processes[hop.process]);
}

bool Pushes(const Socket& socket) {
  return socket.guesses.pushes >= kPushesToTell && socket.framed == 0;
}

void NoteUnasked(const Host& host, Socket& socket) {
  if (host.now - socket.replied <= kLongestPause) return;
  socket.guesses.pushes = socket.guesses.may_resume
                              ? std::min<uint8_t>(socket.guesses.pushes + 1, kMostPushes)
                              : kMostPushes;
}

void NoteLongPause(Process& process, const Socket& socket, const Event& write) {
  const uint32_t before = write.position - socket.reply_begin;
  if (socket.guesses.pushes == 0 && before >= uint32_t{kSmallWrite})
    process.exchange.paused_after = std::min(process.exchange.paused_after, before);
}

bool IsPush(Host& host, const Thread& thread, Object& object, OpenHop& hop) {
  Socket& socket = SocketOf(object);
  if (hop.closed || socket.guesses.pushes == 0) return false;
  const bool dried_up =
      socket.guesses.spurts >= kSpurtsToTell && host.now - object.path.wrote > kDriedUp;
  if (hop.serving && Pushes(socket) && hop.request_size >= kUsualRequest &&
      (std::exchange(socket.guesses.may_resume, false) || dried_up)) {
    socket.guesses.pushes = 0;
    return false;
  }
  const bool stayed = thread.work.job == hop.job && thread.work.resumed == 0;
  const bool follows = stayed || (hop.serving && HasWork(host, hop)) ||
                       host.now - std::max(hop.last_read, hop.end) < kAtOnce;
  if (!Pushes(socket) || follows) {
    socket.guesses.pushes -= hop.serving && (follows || !Pushes(socket));
    return false;
  }
  if (hop.serving) {
    // A write that may have been asked for must not count as one that was not.
    socket.guesses.pushes /= 2;
    Discard(host, hop);
  } else {
    CloseHop(host, hop);
    NoteUnasked(host, socket);
  }
  return true;
}

void NoteSpurt(const Host& host, Socket& socket, OpenHop& hop) {
  if (hop.serving) {
    hop.replied = host.now;
    socket.guesses.spurts = 0;
  } else if (host.now - hop.end > kAtOnce / 2) {
    socket.guesses.spurts += socket.guesses.spurts < kSpurtsToTell;
    socket.guesses.pause = host.now - hop.end;
  }
}

void CheckForFeed(Host& host, Socket& socket, OpenHop& hop, int32_t written) {
  if (hop.feed != 0) return;
  if (written >= kSmallWrite) socket.guesses.spurts = 0;
  if (hop.serving || socket.guesses.spurts < kSpurtsToTell ||
      host.now - hop.replied < kLongestTrickle)
    return;
  hop.doubts.Add(Doubt::kGuessedBounds);
  BeginFeed(host, hop);
  socket.guesses.pushes = kMostPushes;
}

}  // namespace stitch::slice
