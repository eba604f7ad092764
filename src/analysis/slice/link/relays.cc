#include "analysis/slice/link/relays.h"

#include <algorithm>

#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// Each reply takes one off the score, so it grows only if more than one in so many has a miss.
constexpr int kPerMiss = kScoreToMigrate / 3;
// No miss shows while calls are dealt by order, so the other rules get a new try after these.
constexpr int kRepliesPerTry = 8192;
constexpr Nanos kDoubtLasts = 60 * kSecond;
constexpr int kMaxStages = 4;
constexpr int kMaxSpans = 32;

// What threads sleep on in the middle of a request, such as an interpreter's lock, passes on none.
bool PassedWork(Host& host, const Activity& sleep) {
  if (sleep.other == 0 || (sleep.state != State::kWait && sleep.state != State::kPoll &&
                           sleep.state != State::kPipe && sleep.state != State::kIdle)) {
    return false;
  }
  const Object* awaited = host.objects.Find(sleep.object);
  return awaited == nullptr || !awaited->sleepers.owners;
}

// Whether a chain of wakes within `time` leads from one thread to the other.
bool LeadsTo(Host& host, Id from, Id to, Interval time) {
  for (int stage = 0; to != from && stage < kMaxStages; ++stage) {
    const Thread* thread = host.threads.Find(std::exchange(to, 0));
    if (thread == nullptr) return false;
    int spans = 0;
    thread->sched.timeline.WalkBack(time.begin, time.end,
                                    [&](Nanos, Nanos end, const Activity& doing) {
                                      if (!PassedWork(host, doing)) return ++spans < kMaxSpans;
                                      to = doing.other;
                                      time.end = end;
                                      return false;
                                    });
    if (to == 0) return false;
  }
  return to == from;
}

// A worker need not wake a loop that is awake, so it may hand a result back with no system call.
bool LeftSilently(Host& host, const Job& job) {
  const Thread* worker = host.threads.Find(job.thread);
  return worker != nullptr && worker->link.posts && !job.parent && !job.hop &&
         job.link.worker == 0 &&
         (worker->work.job != job.self ||
          (worker->op == Op::kFutexWait && !worker->sched.wants_lock));
}

// Whether another thread seems to have made the call for the hop that `writer` is answering.
bool WasFor(Host& host, const OpenCall& open, const OpenHop& hop, const Thread& writer) {
  if (open.thread == hop.reader || open.call.start < hop.read) return false;
  const Job& job = *host.jobs.Find(open.job);
  if (writer.link.inbox != 0 && LeftSilently(host, job)) return true;
  const bool there = LeadsTo(host, hop.reader, open.thread, {hop.read, open.call.start});
  const bool back = LeadsTo(host, open.thread, writer.id, {open.call.end, host.now});
  // Busy loops seldom need a wake, so one will do for a loop's call that no request has.
  const Thread* caller = host.threads.Find(open.thread);
  const bool spare = caller != nullptr && caller->link.juggles && !job.parent;
  return spare ? there || back : there && back;
}

}  // namespace

void NoteAnswered(Relays& relays, Ref<OpenCall> call) {
  relays.answered[relays.answers++ % relays.answered.size()] = call;
}

void NoteNudge(Host& host, const Thread& thread, const Thread& reader) {
  if (thread.link.serving > 0 && thread.work.attached && reader.link.replies &&
      reader.link.reads_requests && reader.info.process == thread.info.process) {
    host.processes[thread.info.process].link.relays.shown = host.now;
  }
}

void NoteRelay(Host& host, const Thread& writer, Process& process, const OpenHop& hop) {
  Relays& relays = process.link.relays;
  relays.score = std::max(relays.score - 1, 0);
  if (relays.answers == 0 || Migrates(process) || HasCalls(host, hop.job)) return;
  const auto missed = std::ranges::find_if(relays.answered, [&](Ref<OpenCall> ref) {
    const OpenCall* open = host.calls.Find(ref);
    return open != nullptr && WasFor(host, *open, hop, writer);
  });
  if (missed == relays.answered.end()) return;
  *missed = {};
  NoteMiss(host, process);
}

void NoteMiss(const Host& host, Process& process) {
  Relays& relays = process.link.relays;
  relays.shown = host.now;
  if (!Migrates(process)) process.link.dealt = host.now;
  relays.score += kPerMiss;
  if (Migrates(process))
    relays.score = std::max(relays.score - kPerMiss, kScoreToMigrate + kRepliesPerTry);
}

bool MayRelay(const Process& process, const OpenHop& hop) {
  return process.link.relays.shown != 0 && process.link.relays.shown > hop.read - kDoubtLasts;
}

}  // namespace stitch::slice
