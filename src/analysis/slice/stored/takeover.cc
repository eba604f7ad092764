#include "analysis/slice/stored/takeover.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/inputs.h"

namespace stitch::slice::carry {
namespace {

// Up to 0.5.0, a hop had its outcome in place of its closer.
void TranslateOutcome(OpenHop& hop) {
  const auto stored = static_cast<Outcome>(hop.closer);
  if (stored == Outcome::kReplied) hop.closer = Closer::kNobody;
  if (stored == Outcome::kDroppedUnread) hop.closer = Closer::kServer, hop.unread = true;
  if (stored == Outcome::kGivenUp) hop.closer = Closer::kNobody, hop.receipt = Receipt::kRejected;
  if (hop.doubts.Has(Doubt::kWhoLeftUnseen)) hop.closer = Closer::kUnseen;
}

// Makes again the lists and counts that follow from what was carried.
void Index(Host& host) {
  host.jobs.ForEach([&](const Job& job) { host.slices += job.slices.size(); });
  host.threads.ForEach(
      [](Thread& thread) { thread.info.id = thread.info.process != 0 ? thread.id : 0; });
  host.objects.ForEach([&](Object& object) {
    object.info.id = object.id;
    if (SocketOf(object).left != 0) SocketOf(object).phase = Phase::kPeerLeft;
    SocketOf(object).listed = !SocketOf(object).arrivals.empty();
    if (SocketOf(object).listed) host.exchange.unread.push_back(object.id);
  });
  std::vector<OpenHop*> hops;
  host.hops.ForEach([&](OpenHop& hop) { hops.push_back(&hop); });
  std::ranges::sort(hops, {}, [](const OpenHop* hop) { return std::pair(hop->read, hop->self); });
  for (OpenHop* hop : hops) {
    // Releases before 0.4.0 had only these flags.
    if (hop->flags & kHopTouchesGap) hop->doubts.Add(Doubt::kGap);
    if (hop->flags & kHopTruncated) hop->doubts.Add(Doubt::kEndUnseen);
    if (hop->flags & kHopUnsplit) hop->doubts.Add(Doubt::kUnsplit);
    TranslateOutcome(*hop);
    if (hop->closed) host.closed.push_back({host.now, hop->self});
    if (!hop->serving) continue;
    Process& process = host.processes[hop->process];
    process.seen = host.now;
    process.serving.push_back(hop->self);
    ++host.threads[hop->reader].link.serving;
  }
}

void RenewTickets(Host& host) {
  std::vector<std::pair<Thread*, Job*>> inputs;
  host.threads.ForEach([&](Thread& thread) {
    for (const Input& input : std::exchange(thread.link.inputs, {})) {
      if (Job* job = JobOf(host, input)) inputs.emplace_back(&thread, job);
    }
  });
  host.jobs.ForEach([](Job& job) { job.link.ticket = 0; });
  for (const auto& [thread, job] : inputs) AddInput(host, *thread, *job);
}

// How a sleep ends says what it was for, and the rules then find it by its start.
void RecallLastSleep(Thread& thread) {
  ThreadSched& sched = thread.sched;
  size_t after = sched.timeline.size();
  while (after > 0 && sched.timeline[after - 1].activity.state < State::kSleep) --after;
  if (after > 0) sched.retry_since = sched.timeline[after - 1].start;
}

// Up to 0.4.0, a thread's own word counted as shared once a thread that had ended had slept on it.
// One is taken to be such if all that was carried shows only one sleeper and one waker.
void ForgetEndedSleepers(Host& host) {
  absl::flat_hash_set<Id> shared;
  host.threads.ForEach([&](const Thread& thread) {
    const Timeline& timeline = thread.sched.timeline;
    for (size_t i = 0; i < timeline.size() && !thread.ended; ++i) {
      const Object* word = host.objects.Find(timeline[i].activity.object);
      if (word != nullptr && word->futex.sleeper != thread.id) shared.insert(word->id);
    }
  });
  host.objects.ForEach([&](Object& word) {
    Futex& futex = word.futex;
    if (!futex.counter || !futex.shared || shared.contains(word.id)) return;
    absl::flat_hash_set<Id> wakers;
    for (size_t i = 0; i < futex.holders.size(); ++i) {
      const Thread* waker = host.threads.Find(futex.holders[i].activity.other);
      if (waker != nullptr && !waker->ended) wakers.insert(waker->id);
    }
    futex.shared = wakers.size() > 1;
  });
}

// Its sockets show which processes serve, and whom those call.
void RecallContacts(Host& host, const Filing& filing) {
  std::map<Id, const ThreadInfo*> processes;
  host.threads.ForEach([&](const Thread& thread) {
    if (thread.info.id != 0 && thread.info.traced)
      processes.try_emplace(thread.info.process, &thread.info);
  });
  const BatchHeader header{.begin = host.now,
                           .clock_offset = filing.clock_offset(),
                           .host = std::get<0>(Filing::Carried(filing))};
  for (const auto& [id, thread] : processes) host.contacts.Follow(header, {thread, 1});
  for (const bool accepted : {true, false}) {
    host.objects.ForEach([&](const Object& object) {
      if (IsConnection(object.info) && object.info.accepted == accepted &&
          processes.contains(object.user))
        host.contacts.NoteCarried(object.info, *processes.at(object.user), host.now);
    });
  }
}

}  // namespace

void Takeover::Finish() {
  const auto drop_gone = [](auto& pool) {
    pool.ForEach([&](auto& entry) {
      if (!entry.self) pool.Remove(entry);
    });
  };
  Host& host = state_.host;
  drop_gone(host.hops), drop_gone(host.jobs), drop_gone(host.calls);
  Index(host);
  RenewTickets(host);
  host.threads.ForEach(RecallLastSleep);
  ForgetEndedSleepers(host);
  RecallContacts(host, state_.filing);
  state_.filing.TakeOver();
}

}  // namespace stitch::slice::carry
