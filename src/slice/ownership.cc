#include "slice/ownership.h"

#include "slice/helpers.h"
#include "slice/inputs.h"
#include "slice/migrating.h"
#include "slice/timers.h"

namespace stitch::slice {
namespace {

bool Any(const Job&) { return true; }

// The loop's own work, as far as is known. It competes for a call only right after its own input.
bool IsStray(const Job& job) { return !job.hop && !job.parent && job.finished == 0; }

// The server that the thread is now writing or connecting to.
Endpoint PeerOfCall(Host& host, const Thread& thread) {
  const Object* object = host.objects.Find(thread.object);
  return object != nullptr ? object->info.remote : Endpoint{};
}

// As ChooseJob, for a thread that reads requests and may have several in hand.
Choice ChooseOnLoop(Host& host, Thread& thread, Rhythm& rhythm) {
  Job* const current = CurrentJob(host, thread);
  const bool fanning = current != nullptr && current->waiting > 0 && thread.resumed == 0;
  const Odds fan_out = fanning ? rhythm.OddsOfFanOut(current->calls.size()) : Odds::kRemote;

  size_t candidates = 0;
  Job* best = nullptr;
  int best_rank = -1;
  FindInput(host, thread, 0, [&](Job& job) {
    if (IsErrand(job) || (IsStray(job) && &job != current)) return false;
    ++candidates;
    const Pace pace = PaceOf(thread, job);
    // An answer that was read with no poll since its call belongs to code that never yielded.
    const bool unbroken = &job == current && !job.calls.empty() &&
                          host.calls.Find(job.calls.back())->turn == thread.turn &&
                          rhythm.CallsAgain(pace.calls);
    const int rank = (unbroken ? 8 : 0) + 2 * static_cast<int>(rhythm.OddsOf(Output::kCall, pace)) +
                     (rhythm.CallsAgain(pace.calls) ? 1 : 0);
    if (rank > best_rank) std::tie(best, best_rank) = std::pair(&job, rank);
    return false;
  });
  const bool rivalled = best_rank >= 2 * static_cast<int>(Odds::kPossible);
  const bool continues = fanning && (best == nullptr || fan_out == Odds::kLikely ||
                                     (fan_out == Odds::kPossible && !rivalled));
  const bool like_timer = thread.has_timer && PeerOfCall(host, thread) == thread.timer_peer;
  if (continues) {
    if (candidates == 0) rhythm.NoteFanOut(current->calls.size());
    // A timer that is due runs in whatever turn comes next, after that turn's inputs.
    if (like_timer && fan_out != Odds::kLikely) {
      current->sure = false;  // The call before this one may have been the timer's instead.
      return {.timer = true};
    }
    best = current;
  } else if (!rivalled && (like_timer || (thread.juggles && thread.resumed != 0))) {
    // With no input since the poll, a timer made this call. If it is for a request, the reply will
    // say.
    return {.timer = true};
  } else if (best == nullptr) {
    return ChooseJob(host, thread);
  } else if (--candidates == 0 && fan_out != Odds::kPossible) {
    rhythm.Note(Output::kCall, PaceOf(thread, *best));
  }
  if (candidates == 0) rhythm.NoteCall(best->calls.size() + 1);
  // A loop also makes calls of its own, such as health checks, so an unusual one proves nothing.
  const bool usual = continues
                         ? fan_out == Odds::kLikely
                         : rhythm.OddsOf(Output::kCall, PaceOf(thread, *best)) == Odds::kLikely;
  const bool loops = thread.juggles || thread.has_timer;
  const bool direct =
      best == current && (continues || best->ticket > thread.round) && (usual || !loops);
  best->ticket = 0;
  return {best, direct && thread.serving <= 1, candidates == 0};
}

}  // namespace

Choice ChooseJob(Host& host, Thread& thread) {
  Job* const current = CurrentJob(host, thread);
  Job* job = FindInput(host, thread, thread.round, Any);
  if (job == nullptr && thread.resumed == 0) job = current;
  const bool direct = job != nullptr;
  if (job == nullptr) job = FindInput(host, thread, 0, Any);
  if (job == nullptr) job = current;
  if (job == nullptr) return {};
  job->ticket = 0;
  return {job, direct && job == current && thread.serving <= 1};
}

Job* JobForCall(Host& host, Thread& thread) {
  if (thread.timed_out) {
    thread.has_timer = true;
    const Endpoint peer = PeerOfCall(host, thread);
    thread.own_timer = thread.serving == 0 || (thread.own_timer && peer == thread.timer_peer);
    thread.timer_peer = peer;
  }
  Process& process = host.processes[thread.info.process];
  if (Migrates(process)) return DealCall(host, thread, process);
  if (TakesTasks(host, thread)) {
    if (Job* job = JobForHelper(host, thread, PeerOfCall(host, thread))) return job;
  }
  const auto [job, sure, alone, timer] = thread.serving > 0
                                             ? ChooseOnLoop(host, thread, process.habits.rhythm)
                                             : ChooseJob(host, thread);
  if (job != nullptr) AdoptErrand(host, thread, *job);
  if (job != nullptr && !job->hop) {
    job->sure &= sure && job->thread == thread.id;
    return job;
  }
  if (job != nullptr) {
    Job& child = AddJob(host, thread, job);
    child.sure = sure && thread.serving == 1;
    child.alone = alone;
    child.suspect = thread.own_timer && !Undivided(host, thread) &&
                    PeerOfCall(host, thread) == thread.timer_peer;
    return &child;
  }
  // The thread that read a request and has only just written to its client is still at it.
  Job* last = thread.resumed == 0 && !timer ? host.jobs.Find(thread.job) : nullptr;
  const OpenHop* hop = last != nullptr ? HopOf(host, *last) : nullptr;
  if (hop != nullptr && hop->reader == thread.id) {
    if (!last->hop && !last->confirmed) return last;
    return &AddJob(host, thread, host.jobs.Find(hop->job));
  }
  if (process.serving.empty() && (!thread.piped || thread.reads_requests || host.hops.size() == 0))
    return nullptr;
  Job& unknown = AddJob(host, thread, nullptr);
  if (process.serving.empty()) unknown.process = 0;
  // With no sleep since its last reply, nothing marks where the worker took the next request.
  unknown.sure = thread.resumed != 0 && !thread.reads_requests;
  return &unknown;
}

}  // namespace stitch::slice
