#include "analysis/slice/path/transfers.h"

#include <algorithm>
#include <span>

#include "analysis/slice/connections.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

// No host can know whether a reader waited, so trails are filed in case, and must be few. Each uses
// up a stretch of its host's time, and a host may draw on the time ahead.
constexpr Nanos kTimePerReply = 2 * kMillisecond;
constexpr Nanos kTimePerMessage = 4 * kMillisecond;
// A message that is only passed on has a trail of a few spans, and stands for no other.
constexpr Nanos kTimePerRelay = 100 * kMicrosecond;
constexpr Nanos kTimePerSpan = 40 * kMicrosecond;
constexpr Nanos kMostAhead = 2 * kSecond;
// A shorter trail uses up more, and leaves half of the time ahead to those of this length.
constexpr Nanos kFullLength = 16 * kMillisecond;
// Writes of a busy thread share the trail of the first, within this part of its length.
constexpr int kSharedPart = 16;
constexpr Nanos kLongestShared = 20 * kMillisecond;
constexpr size_t kWritingsSearched = 16;
constexpr size_t kMaxReplies = 4096;

constexpr size_t kMaxReadings = 1 << 14;
constexpr size_t kReadingsSearched = 256;
// A loop takes in together what comes within this time of its wake.
constexpr Nanos kOneTurn = kMillisecond;
// From an arrival to the wake that it causes, and from there to a read by another thread.
constexpr Nanos kLongestWake = 100 * kMicrosecond;
constexpr Nanos kLongestHandOver = 5 * kMillisecond;
constexpr size_t kSpansKept = 1024;

Nanos PriceOf(Nanos full_price, Nanos length) {
  return full_price * std::max<Nanos>(kFullLength / length, 1);
}

bool Spend(const Host& host, Allowance& allowance, Nanos price, Nanos length) {
  const Nanos ahead = std::max<Nanos>(allowance.spent_until - host.now, 0);
  if (ahead >= (length < kFullLength ? kMostAhead / 2 : kMostAhead)) return false;
  allowance.spent_until = host.now + ahead + price;
  return true;
}

Writing LastWrite(const Object& object, Id thread, Nanos time) {
  const Link link = {WriterKey(object.info.key, object.info.accepted), object.path.position};
  return {time, thread, object.id, link, object.path.size};
}

// The request that the thread works for, or the oldest that it may work for.
const OpenHop* RequestOf(Host& host, const Process& process, const Thread& thread) {
  if (process.serving.empty()) return nullptr;
  Job* job = host.jobs.Find(thread.work.job);
  const OpenHop* hop = job != nullptr ? HopOf(host, *job) : nullptr;
  if (hop != nullptr && hop->serving) return hop;
  return thread.link.replies || thread.link.posts ? host.hops.Find(process.serving[0]) : nullptr;
}

// Adds the bytes to a write on the same socket since `since`, if there is one.
bool Extend(std::vector<Writing>& writings, const Writing& next, Nanos since) {
  const std::span recent = std::span(writings).last(std::min(writings.size(), kWritingsSearched));
  for (auto writing = recent.rbegin(); writing != recent.rend() && writing->time >= since;
       ++writing) {
    if (writing->socket != next.socket) continue;
    writing->size = next.link.position + next.size - writing->link.position;
    return true;
  }
  return false;
}

std::span<const Reading> ReadingsFrom(const Host& host, Nanos time) {
  const std::vector<Reading>& all = host.path.readings;
  const std::span later =
      std::span(all).subspan(host.path.among_readings.LastBefore(all, time, &Reading::time) + 1);
  return later.first(std::min(later.size(), kReadingsSearched));
}

}  // namespace

void NoteReply(Host& host, const Object& object, const OpenHop& hop, Nanos time) {
  if (time - hop.start < kLongWait || object.info.key == 0) return;
  HostPath& path = host.path;
  const Writing writing = LastWrite(object, hop.writer, time);
  if ((ByMessage(object) || !Extend(path.replies, writing, hop.start)) &&
      path.replies.size() < kMaxReplies &&
      Spend(host, path.for_replies, PriceOf(kTimePerReply, time - hop.start), time - hop.start)) {
    path.replies.push_back(writing);
  }
}

void NoteLateSend(Host& host, const Object& object, Nanos sent) {
  const OpenHop* hop = object.info.accepted ? LastHop(host, object) : nullptr;
  if (hop == nullptr || hop->serving || hop->end - hop->start >= kLongWait ||
      sent - hop->start < kLongWait) {
    return;
  }
  HostPath& path = host.path;
  if (path.replies.size() < kMaxReplies &&
      Spend(host, path.for_replies, PriceOf(kTimePerReply, sent - hop->start), sent - hop->start)) {
    path.replies.push_back(LastWrite(object, hop->writer, hop->end));
  }
}

void KeepStint(Host& host, Thread& thread) {
  constexpr size_t kMostStints = 16;
  const Process* process = IsTask(thread) ? nullptr : host.processes.Find(thread.info.process);
  if (process == nullptr || !Migrates(*process)) return;
  std::vector<Stint>& stints = thread.path.stints;
  if (!stints.empty() && stints.back().begin == thread.path.stint.begin) stints.pop_back();
  if (stints.size() == kMostStints) stints.erase(stints.begin());
  stints.push_back(thread.path.stint);
}

bool KeptTo(const Thread& thread, Id client, Interval time) {
  return std::ranges::any_of(thread.path.stints, [&](const Stint& stint) {
    return stint.client == client && stint.begin <= time.begin && stint.end >= time.end;
  });
}

void NoteLateWrite(Host& host, Thread& thread, const Object& object) {
  NoteBusyWrite(thread, host.now);
  const OpenHop* request = nullptr;
  bool reply = false;
  if (object.info.accepted) {
    // There the frames say whose reply it is.
    if (ByMessage(object)) return;
    const OpenHop* hop = LastHop(host, object);
    // A hop that may hold several requests says less than what led up to the write.
    reply = hop != nullptr && hop->doubts.Has(Doubt::kUnsplit);
    if (hop != nullptr && !hop->closed && hop->writer == thread.id && !reply) {
      // A set-up may never be filed.
      if (!(hop->flags & kHopSetUp)) return NoteReply(host, object, *hop, thread.entered);
      request = hop;
    }
  }
  if (object.info.key == 0) return;
  HostPath& path = host.path;
  Writing writing = LastWrite(object, thread.id, thread.entered);
  writing.reply = reply;
  Process& process = host.processes[thread.info.process];
  // What is written for a request can have kept nobody waiting for longer than that has lasted.
  if (!object.info.accepted) request = RequestOf(host, process, thread);
  // A job's producer may have waited ever since the jobs before it.
  writing.since =
      request != nullptr && request->socket != 0 ? request->start : writing.time - kLongestTrail;
  if (writing.time - writing.since < kLongWait) return;
  process.seen = process.path.wrote_late = host.now;
  // A broker's rests may all be short, and what it does after one has a cause of its own.
  const bool messages = CarriesMessages(object);
  const Nanos busy = thread.entered - (messages ? thread.sched.dispatched : BusySince(thread));
  const Nanos length =
      std::min(std::max(busy, writing.time - object.path.wrote), writing.time - writing.since);
  const bool relayed = messages && length < kFullLength;
  if (!Extend(path.messages, writing,
              thread.entered - std::min(busy / kSharedPart, kLongestShared)) &&
      Spend(host, path.for_messages, relayed ? kTimePerRelay : PriceOf(kTimePerMessage, length),
            length)) {
    path.messages.push_back(writing);
  }
}

void NoteRefusal(Host& host, const OpenCall& attempt) {
  const Thread* thread = host.threads.Find(attempt.thread);
  std::vector<Refusal>& refusals = host.path.refusals;
  if (thread == nullptr || refusals.size() == kMaxReadings) return;
  const Refusal refusal = {attempt.call.start, thread->info.process, attempt.call.server};
  refusals.insert(std::ranges::upper_bound(refusals, refusal.time, {}, &Refusal::time), refusal);
}

void ChargeForSpans(Host& host, int spans) {
  host.path.for_messages.spent_until += spans * kTimePerSpan;
}

std::optional<Writing> TakeReply(Host& host, const OpenHop& hop) {
  if (hop.end - hop.start < kLongWait && host.path.unsent.empty()) return std::nullopt;
  std::vector<Writing>& replies = host.path.replies;
  const auto found = std::ranges::find_if(replies, [&](const Writing& reply) {
    return reply.socket == hop.socket && reply.time >= hop.start && reply.time <= hop.end &&
           (hop.stream == 0 || reply.time == hop.end);
  });
  if (found == replies.end()) return std::nullopt;
  const Writing reply = *found;
  replies.erase(found);
  return reply;
}

const Reading* FindInput(Host& host, const Thread& thread, Interval sleep, Nanos until) {
  const Reading* own = nullptr;
  const Reading* others = nullptr;
  // A loop that a handler has blocked is no loop for that time.
  const ptrdiff_t span = thread.link.juggles ? thread.sched.timeline.Before(sleep.end) : -1;
  const bool blocked = span >= 0 && thread.sched.timeline[span].activity.state == State::kSocket;
  const auto woke_it = [&](Nanos arrival) {
    return arrival <= sleep.end && arrival >= sleep.end - kLongestWake;
  };
  for (const Reading& reading : ReadingsFrom(host, sleep.end)) {
    if (reading.time > until && (own != nullptr || reading.time > sleep.end + kLongestHandOver))
      break;
    if (reading.arrived < sleep.begin) continue;
    // A thread that does one thing at a time wakes for that alone.
    const bool alone = thread.link.juggles ? blocked && !IsTask(thread) && reading.asked != 0
                                           : reading.asked != 0 || thread.link.replies;
    if (reading.thread == thread.id && alone && own == nullptr && reading.time <= until) {
      return &reading;
    }
    if (reading.thread == thread.id) {
      if (reading.time <= until && reading.readable <= sleep.end + kOneTurn) own = &reading;
    } else if (woke_it(reading.readable) || woke_it(reading.arrived)) {
      const Thread* reader = host.threads.Find(reading.thread);
      if (reader != nullptr && reader->info.process == thread.info.process) others = &reading;
    }
  }
  return own != nullptr ? own : others;
}

const Reading* FindLastInput(const Host& host, const Thread& loop, Nanos time) {
  const Reading* last = nullptr;
  for (const Reading& reading : ReadingsFrom(host, time - kOneTurn)) {
    if (reading.time > time + (last != nullptr ? 0 : kOneTurn)) break;
    if (reading.thread == loop.id) last = &reading;
  }
  return last;
}

const Reading* FindArrival(const Host& host, Id socket, Interval wait) {
  for (const Reading& reading : ReadingsFrom(host, wait.end)) {
    if (reading.time > wait.end + kLongestPickUp) break;
    if (reading.socket != socket) continue;
    const bool within = reading.readable > wait.begin && reading.readable <= wait.end;
    return within && reading.asked <= wait.begin ? &reading : nullptr;
  }
  return nullptr;
}

std::span<const Reading> EarlierInTurn(const Host& host, const Reading& input, Nanos woken) {
  return {ReadingsFrom(host, woken).data(), &input};
}

const Reading* FindAnswer(Host& host, const Call& call) {
  for (const Reading& reading : ReadingsFrom(host, call.end)) {
    const Object* object =
        reading.arrived >= call.end ? host.objects.Find(reading.socket) : nullptr;
    if (object != nullptr && object->info.key == call.link.connection && !object->info.accepted) {
      return &reading;
    }
  }
  return nullptr;
}

void LeaveOutSetUp(Host& host, Call& call) {
  const Reading* answer = call.answered ? FindAnswer(host, call) : nullptr;
  if (answer == nullptr || answer->asked <= call.start || answer->asked > call.end) return;
  const Reading* set_up = nullptr;
  for (const Reading& reading : ReadingsFrom(host, call.start)) {
    if (reading.time > answer->asked) break;
    if (reading.socket == answer->socket) set_up = &reading;
  }
  if (set_up == nullptr) return;
  Call judged = call;
  AddEvidence(host, judged);
  // A round trip is never longer than the one that the call itself took.
  const bool far = judged.reason == Reason::kRoundTrip &&
                   2 * judged.transit >= call.end - call.start &&
                   judged.transit <= 8 * (call.end - answer->asked);
  if (judged.reason != Reason::kRetransmission && !far) call.start = answer->asked;
}

Nanos TrailHorizon(Host& host, const Thread& thread) {
  const Process* process = host.processes.Find(thread.info.process);
  const Timeline& timeline = thread.sched.timeline;
  if (process == nullptr || host.now - process->path.wrote_late > kLongestTrail) return host.now;
  const Nanos kept =
      timeline.size() > kSpansKept ? timeline[timeline.size() - kSpansKept].start : 0;
  return std::max(host.now - kLongestTrail, kept);
}

void ForgetTransfers(Host& host, Nanos horizon) {
  ForgetPools(host, horizon);
  std::erase_if(host.path.refusals, [&](const Refusal& one) { return one.time < horizon; });
  std::erase_if(host.path.replies, [&](const Writing& reply) { return reply.time < horizon; });
  std::vector<Reading>& readings = host.path.readings;
  const auto recent =
      std::ranges::lower_bound(readings, host.now - kEveryReadingKept, {}, &Reading::time);
  const Nanos oldest = std::min(horizon, host.now - kEveryReadingKept);
  readings.erase(std::remove_if(readings.begin(), recent,
                                [&](const Reading& reading) {
                                  return !reading.awaited || reading.time < oldest;
                                }),
                 recent);
  if (readings.size() > kMaxReadings)
    readings.erase(readings.begin(), readings.end() - kMaxReadings);
}

}  // namespace stitch::slice
