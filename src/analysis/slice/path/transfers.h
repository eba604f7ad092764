// Remembers the reads that may have ended a wait here, and the writes that may have ended one
// elsewhere. The first become leads, and the second get trails: see Lead.
#pragma once

#include <optional>
#include <span>

#include "analysis/slice/connections.h"
#include "analysis/slice/path/pools.h"
#include "analysis/slice/sched/activity.h"

namespace stitch::slice {

inline constexpr Nanos kLongestTrail = 8 * kSecond;
// A worker reads what it slept for within this time, unless it gets no CPU.
inline constexpr Nanos kLongestPickUp = 50 * kMillisecond;
// A hop is filed within this time of its end, as a rule.
inline constexpr Nanos kEveryReadingKept = 200 * kMillisecond;

inline void TurnTo(Thread& thread, const Object& client, Nanos time) {
  Stint& stint = thread.path.stint;
  if (stint.client != client.id || stint.begin < thread.sched.polled) stint = {client.id, time};
  stint.end = time;
}

// Before the read's arrivals are consumed.
[[gnu::always_inline]] inline void NoteRead(Host& host, Thread& thread, Object& object,
                                            const Event& read) {
  const auto& arrivals = ArrivalsAt(object);
  const Nanos arrived =
      arrivals.empty() ? std::min(host.now, thread.sched.woken) : arrivals.back().time;
  const bool answer = std::exchange(object.path.asker, 0) == thread.id;
  const bool awaited = (std::exchange(thread.path.read, host.now) < thread.sched.rested) |
                       (arrived - object.path.wrote >= kLongWait);
  if (object.path.first_read == 0) object.path.first_read = host.now;
  object.path.shared |= (object.path.reader != thread.id) & (object.path.reader != 0);
  object.path.heard = host.now;
  object.path.reader = thread.id;
  object.path.last_byte = read.position + read.value - 1;
  if (IsConnection(object.info)) thread.path.last_connection = object.info.accepted ? 0 : object.id;
  if (object.info.accepted) TurnTo(thread, object, thread.entered);
  const Nanos readable = arrivals.empty() ? arrived : arrivals[0].time;
  if (thread.sched.poller_polled >= readable && !object.info.accepted) [[unlikely]]
    NotePolledFor(thread, readable);
  host.path.readings.emplace_back() = {.time = host.now,
                                       .arrived = arrived,
                                       .asked = answer ? object.path.wrote : 0,
                                       .thread = thread.id,
                                       .socket = object.id,
                                       .last = object.path.last_byte,
                                       .awaited = awaited,
                                       .readable = readable};
}

inline void NoteFrame(const Host& host, Object& socket, const Event& frame) {
  const FrameDetail detail = FrameDetail::Unpack(frame.syscall);
  socket.path.database = detail.framing == Framing::kPostgres || detail.framing == Framing::kMysql;
  socket.path.in_transaction = detail.in_transaction;
  if (detail.status == Status::kFailed) socket.path.failed = host.now;
}

inline Nanos BusySince(const Thread& thread) {
  return IsTask(thread) ? thread.sched.dispatched : thread.sched.rested;
}

void KeepStint(Host& host, Thread& thread);
// Whether the thread kept to the client from a read to a write, and so had its request all along.
bool KeptTo(const Thread& thread, Id client, Interval time);

void NoteLateWrite(Host& host, Thread& thread, const Object& object);
// The socket's last write was a part of the hop's reply.
void NoteReply(Host& host, const Object& object, const OpenHop& hop, Nanos time);
// The same, for one that was quick to be written and has only left at `sent`.
void NoteLateSend(Host& host, const Object& object, Nanos sent);

inline void NoteAsking(const Thread& thread, Object& object) {
  object.path.wrote = thread.entered;
  object.path.asker = thread.id;
}

// After the write has been given to its hop or call.
[[gnu::always_inline]] inline void NoteWrite(Host& host, Thread& thread, Object& object,
                                             const Event& write) {
  if (write.value <= 0) return;
  thread.path.asking = object.info.accepted ? 0 : object.id;
  if (object.info.accepted) {
    thread.path.last_connection = 0;
    TurnTo(thread, object, host.now);
    if (host.now - thread.path.stint.begin >= kLongWait) KeepStint(host, thread);
  } else if (object.path.asker == 0) {
    NoteTurn(host, thread, object);
  }
  object.path.position = write.position;
  object.path.size = write.value;
  if (thread.entered - std::min(object.path.wrote, BusySince(thread)) >= kLongWait ||
      CarriesMessages(object)) {
    NoteLateWrite(host, thread, object);
  }
  NoteAsking(thread, object);
}

void NoteRefusal(Host& host, const OpenCall& attempt);

// A trail that took long to find leaves room for fewer others.
void ChargeForSpans(Host& host, int spans);

// The write that ended the hop, if it is to have a trail.
std::optional<Writing> TakeReply(Host& host, const OpenHop& hop);

// The writes of no hop that are to have one.
inline std::vector<Writing> TakeMessages(Host& host) {
  return std::exchange(host.path.messages, {});
}

// What `thread` went on with after a sleep that no thread ended, by `until`. Null if nothing.
const Reading* FindInput(Host& host, const Thread& thread, Interval sleep, Nanos until);
// The read with which a loop went on at `time`, or else its last one just before. Null if none.
const Reading* FindLastInput(const Host& host, const Thread& loop, Nanos time);
// The first read of the socket after a wait, if the socket became readable within that by itself.
// What came later, or after a write, may have needed the reader: for room, or for leave to go on.
const Reading* FindArrival(const Host& host, Id socket, Interval wait);
// What a loop took in before `input` in the same turn, with what other threads did.
std::span<const Reading> EarlierInTurn(const Host& host, const Reading& input, Nanos woken);
const Reading* FindAnswer(Host& host, const Call& call);

// A connection's first call includes its handshake or login, which the callee does not. Where that
// took long, and not because of the network, the call is made to begin at its own write. The waits
// before it are then followed like any other.
void LeaveOutSetUp(Host& host, Call& call);
inline bool MayIncludeSetUp(const Call& call) {
  constexpr uint32_t kMostSetUpBytes = 8192;
  return call.sent > call.start && call.link.position - 1 < kMostSetUpBytes &&
         call.end - call.start >= kLongWait;
}

// The earliest time that a trail may still need of the thread's history.
Nanos TrailHorizon(Host& host, const Thread& thread);
void ForgetTransfers(Host& host, Nanos horizon);

}  // namespace stitch::slice
