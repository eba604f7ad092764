#include "analysis/slice/link/ownership.h"

#include <bit>
#include <optional>
#include <ranges>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/charges.h"
#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/migrating.h"
#include "analysis/slice/link/named.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/timers.h"

namespace stitch::slice {
namespace {

// The polls that a loop makes between an input and a step that waits for nothing else.
constexpr size_t kLongestDeferral = 4;

bool Any(const Job&) { return true; }

// Whether the call may be one that the loop's timer makes for no request.
bool MayBeTimers(Host& host, const Thread& thread, const Outgoing& outgoing) {
  return thread.link.own_timer && host.now >= thread.link.alarm &&
         outgoing.connection.info.remote == thread.link.timer_peer;
}

// What can be seen of the call that the thread is beginning.
struct Outline {
  int32_t server = 0;
  uint32_t size = 0;  // 0 if it is not known.
};

Outline OutlineOfCall(Host& host, const Thread& thread, const Outgoing& outgoing) {
  const Endpoint peer = outgoing.connection.info.remote;
  const auto words = std::bit_cast<std::array<uint32_t, 4>>(peer.address);
  return {static_cast<int32_t>(words[3] * 65537 + words[2] + peer.port),
          outgoing.framed ? outgoing.size : SizeOfWrite(host, thread)};
}

// By how much the call is longer than the job's request, if both are known.
std::optional<int32_t> GrowthOf(const Host& host, Job& job, Outline call) {
  const OpenHop* hop = call.size != 0 ? HopOf(host, job) : nullptr;
  if (hop == nullptr) return std::nullopt;
  return Ahead(call.size, hop->request_size);
}

// 1 if the call has the size that is usual for the job's next, -1 if not, and 0 if none is usual.
int VotesOfSize(const Host& host, Habits& habits, Job& job, Outline call) {
  const std::optional<int32_t> growth = GrowthOf(host, job, call);
  return growth ? habits.shapes.After(job.calls.size()).growth.Votes(*growth) : 0;
}

int Likeness(const Host& host, Habits& habits, Job& job, Outline call) {
  return 2 * habits.shapes.After(job.calls.size()).server.Votes(call.server) +
         VotesOfSize(host, habits, job, call);
}

void NoteShape(const Host& host, Habits& habits, Job& job, Outline call) {
  CallShapes::Shape& usual = habits.shapes.After(job.calls.size());
  usual.server.Note(call.server);
  if (const std::optional<int32_t> growth = GrowthOf(host, job, call)) usual.growth.Note(*growth);
}

// How well an input would do as what a call follows from, the weightiest reason first.
struct Rank {
  bool due = false;
  bool fresh = false;  // It has only just come. An older one waits for something, such as a timer.
  int likeness = 0;
  bool unbroken = false;
  Odds odds = Odds::kRemote;
  bool calls_again = false;

  auto operator<=>(const Rank&) const = default;
};

// A proxy works a backlog off in order. A connect has no size by which to check that.
Job* NextInBacklog(Host& host, const Thread& loop, Process& process, Outline call) {
  if (call.size == 0 || loop.link.serving < kBacklog || !IsPlainProxy(process)) return nullptr;
  return FindInput(host, loop, 0, [&](Job& job) {
    if (!job.hop || job.last < loop.link.idled) return false;
    const std::optional<int32_t> growth = GrowthOf(host, job, call);
    return !growth || process.link.habits.growth.Fits(*growth);
  });
}

bool HasWholeAnswer(const Host& host, const Job& job) {
  return !job.calls.empty() && host.calls.Find(job.calls.back())->sequel == Sequel::kNone;
}

// Whether a loop that holds requests back by a timer, but no replies, has a request's answer left
// over. That answer has led to a call, which was taken for a held request's first.
bool HasSleptOnAnAnswer(const Host& host, const Thread& loop, const Process& process) {
  if (!loop.link.has_timer || Lately(host, process.link.timed_reply)) return false;
  return FindInput(host, loop, 0, [&](const Job& job) {
           return job.parent && job.last < loop.link.idled && HasWholeAnswer(host, job);
         }) != nullptr;
}

// Whether a timer may just have let a request go on that was held back before its first call.
bool MayHaveReleased(const Host& host, const Thread& loop, Process& process) {
  const auto held = [&](const Job& job) {
    const OpenHop* hop = host.hops.Find(job.hop);
    return hop != nullptr && job.last < loop.link.idled && hop->read > loop.link.answered &&
           !OnlyHabitsOf(process, *hop).count.Fits(0);
  };
  return TimerIsDue(host, loop) && FindInput(host, loop, 0, held) != nullptr;
}

// Which of a loop's requests that have made no call may be making this one.
struct Uncalled {
  bool due = false;      // One has only just come, or a timer may have let it go on.
  bool queued = false;   // One waits for its turn in a plain proxy.
  bool doubted = false;  // But the proxy seems to be so plain no more.
};

Uncalled FindUncalled(Host& host, const Thread& loop, Process& process, Outline call) {
  const bool timer = TimerIsDue(host, loop);
  Uncalled found;
  FindInput(host, loop, 0, [&](Job& job) {
    const OpenHop* hop = host.hops.Find(job.hop);
    if (hop == nullptr) return false;
    const Usual count = OnlyHabitsOf(process, *hop).count;
    found.due |= !count.Fits(0) && (timer || job.last >= loop.link.idled);
    // A long poll waits too, but later requests pass it, and its endpoint makes no such call.
    found.queued |= count.value == 1 && hop->read > loop.link.answered && IsPlainProxy(process) &&
                    VotesOfSize(host, process.link.habits, job, call) >= 0;
    return found.due && found.queued;
  });
  found.doubted = found.queued && HasSleptOnAnAnswer(host, loop, process);
  return found;
}

// Whether a call is rather one of those requests' first than the job's next. No pace is learnt
// while they queue, and no reply could part two requests' calls once they are in one job.
bool GivesWay(const Host& host, const Thread& loop, Process& process, Job& job, Uncalled uncalled) {
  if (job.calls.empty()) return false;
  if (uncalled.due && AwaitsClose(host, job)) return true;
  if (uncalled.doubted && job.last >= loop.link.idled && HasWholeAnswer(host, job)) return false;
  const OpenHop* hop = HopOf(host, job);
  return uncalled.queued && !HabitsFor(process, hop, 1).rhythm.HasSeenCallAfter(1) &&
         (hop == nullptr || OnlyHabitsOf(process, *hop).count.value <= 1);
}

// As ChooseJob, for a thread that reads requests and may have several in hand.
Choice ChooseOnLoop(Host& host, Thread& thread, Process& process, const Outgoing& outgoing) {
  const auto habits = [&](Job& job) -> Habits& { return HabitsFor(host, process, job); };
  const auto learn = [&](Job& job, auto note) { Learn(process, HopOf(host, job), note); };
  const Outline call = OutlineOfCall(host, thread, outgoing);
  if (Job* next = NextInBacklog(host, thread, process, call)) {
    next->link.ticket = 0;
    return {next, {Rule::kPace, thread.link.serving}};
  }
  Job* const current = CurrentJob(host, thread);
  const bool fanning = current != nullptr && current->waiting > 0 && thread.work.resumed == 0;
  const Odds fan_out =
      fanning ? habits(*current).rhythm.OddsOfFanOut(current->calls.size()) : Odds::kRemote;

  const Uncalled uncalled = FindUncalled(host, thread, process, call);
  size_t candidates = 0, ranked = 0;
  Job* best = nullptr;
  Rank best_rank;
  const auto weigh = [&](Job& job, Rank& rank) {
    rank.likeness = Likeness(host, habits(job), job, call);
    rank.calls_again = habits(job).rhythm.CallsAgain(job.calls.size());
  };
  FindInput(host, thread, 0, [&](Job& job) {
    // The loop's own work competes for a call only right after its own input.
    if (IsErrand(job) || (IsStray(job) && &job != current)) return false;
    ++candidates;
    if (GivesWay(host, thread, process, job, uncalled)) return false;
    const Pace pace = PaceOf(thread, job);
    const Rhythm& rhythm = habits(job).rhythm;
    // An answer that was read with no poll since its call belongs to code that never yielded.
    const bool unbroken = &job == current && !job.calls.empty() &&
                          host.calls.Find(job.calls.back())->turn == thread.link.turn &&
                          rhythm.CallsAgain(pace.calls);
    const Odds odds = rhythm.OddsOf(Output::kCall, pace);
    const bool fresh = job.last >= thread.link.idled && pace.lag <= kLongestDeferral;
    Rank rank = {.due = unbroken || odds != Odds::kRemote,
                 .fresh = fresh,
                 .unbroken = unbroken,
                 .odds = odds};
    // A loop that puts its steps off keeps them in a queue, so order says more than odds.
    if (odds == Odds::kPossible && pace.lag > 0 && rank.due) rank.odds = Odds::kLikely;
    // The rest only tells rivals apart.
    if (++ranked == 2) weigh(*best, best_rank);
    if (ranked >= 2) weigh(job, rank);
    if (best == nullptr || rank > best_rank) std::tie(best, best_rank) = std::pair(&job, rank);
    return false;
  });
  const bool rivalled = best_rank.due;
  const bool continues =
      fanning &&
      (best == nullptr || fan_out == Odds::kLikely ||
       (fan_out == Odds::kPossible && !rivalled && !MayHaveReleased(host, thread, process)));
  const bool like_timer = thread.link.rang || MayBeTimers(host, thread, outgoing);
  if (continues) {
    if (candidates == 0)
      learn(*current, [&](Habits& of) { of.rhythm.NoteFanOut(current->calls.size()); });
    // A timer that is due runs in whatever turn comes next, after that turn's inputs.
    if (like_timer && fan_out != Odds::kLikely) {
      Extend(*current,
             Rule::kTimer);  // The call before this one may have been the timer's instead.
      return {.timer = true};
    }
    best = current;
  } else if (rivalled ? MayBeTimers(host, thread, outgoing) &&
                            VotesOfSize(host, habits(*best), *best, call) < 0
                      : like_timer || (thread.link.juggles && thread.work.resumed != 0)) {
    // With no input that it fits, a timer made this call. If it is for a request, the reply will
    // say, and so its steps are kept together.
    Job* before = FindInput(host, thread, 0, [&](Job& job) {
      return IsStray(job) && job.last >= thread.link.idled &&
             !GivesWay(host, thread, process, job, uncalled);
    });
    if (before != nullptr) before->link.ticket = 0;
    return {.job = before, .edge = Rule::kTimer, .timer = true};
  } else if (best == nullptr) {
    return ChooseJob(host, thread);
  } else if (--candidates == 0 && fan_out != Odds::kPossible) {
    learn(*best, [&](Habits& of) { of.rhythm.Note(Output::kCall, PaceOf(thread, *best)); });
  }
  learn(*best, [&](Habits& of) {
    NoteShape(host, of, *best, call);
    if (candidates == 0) of.rhythm.NoteCall(best->calls.size() + 1);
  });
  // A loop also makes calls of its own, such as health checks, so an unusual one proves nothing.
  const bool usual = continues ? fan_out == Odds::kLikely
                               : habits(*best).rhythm.OddsOf(
                                     Output::kCall, PaceOf(thread, *best)) == Odds::kLikely;
  const bool loops = thread.link.juggles || thread.link.has_timer;
  const bool direct =
      best == current && (continues || best->link.ticket > thread.link.round) && (usual || !loops);
  best->link.ticket = 0;
  return {best, {direct ? Rule::kSequence : Rule::kPace, thread.link.serving}, candidates == 0};
}

// Whether a thread that never replies has read a request and left it for a pool. A worker that also
// reads requests of its own may go from a reply to that one with no mark between.
bool HasQueuedRequest(Host& host, const Process& process) {
  constexpr size_t kOldest = 64;
  return std::ranges::any_of(process.serving | std::views::take(kOldest), [&](Ref<OpenHop> ref) {
    const Thread* reader = host.threads.Find(host.hops.Find(ref)->reader);
    return reader != nullptr && !reader->link.replies &&
           (reader->link.juggles || reader->work.resumed != 0);
  });
}

// A pool's thread that reads its own requests may be given other jobs between them. Waiting for
// one, after the reply, shows that.
bool MayHaveMovedOn(const Host& host, const Thread& thread, Process& process, const OpenHop& hop) {
  if (hop.serving || hop.streaming) return false;
  if (Idled(thread, std::max(hop.end, thread.work.marked), host.now,
            {State::kWait, State::kIdle, State::kTimer}))
    process.link.side_job = host.now;
  return Lately(host, process.link.side_job);
}

// A loop may have several replies under way. The one that goes on after the answer takes the call.
bool MayBeAnotherReplys(const Thread& thread, const Process& process, const OpenHop& hop) {
  return hop.streaming && !thread.work.attached && thread.link.loops &&
         thread.link.polled > hop.read && !thread.link.own_timer && process.serving.empty();
}

}  // namespace

Choice ChooseJob(Host& host, Thread& thread) {
  Job* const current = CurrentJob(host, thread);
  Job* job = FindInput(host, thread, thread.link.round, Any);
  if (job == nullptr && thread.work.resumed == 0) job = current;
  const bool direct = job != nullptr;
  if (job == nullptr) job = FindInput(host, thread, 0, Any);
  if (job == nullptr) job = current;
  if (job == nullptr) return {};
  job->link.ticket = 0;
  return {job,
          {direct && job == current ? Rule::kSequence : Rule::kPace,
           std::max(thread.link.serving, 1U)}};
}

Job* JobForCall(Host& host, Thread& thread, const Outgoing& outgoing) {
  if (IsTask(thread)) return &JobForTask(host, thread, outgoing.connection, outgoing.stream);
  if (Job* job = JobForNamedCall(host, thread, outgoing.connection, outgoing.framed)) return job;
  Process& process = host.processes[thread.info.process];
  const bool replying = MayBeReplying(host, process);
  thread.link.has_timer |= thread.link.timed_out;
  // A poll that finds nothing at once shows no timer: clients test their connections so, and loops
  // look for input between two steps. Nor does a timer that may be a request's.
  if (thread.link.rang && thread.link.serving == 0 && !replying) {
    thread.link.own_timer = true;
    thread.link.timer_peer = outgoing.connection.info.remote;
  }
  if (Migrates(process)) return DealCall(host, thread, process, outgoing.connection.checked_for);
  if (TakesTasks(host, thread)) {
    if (Job* job = JobForHelper(host, thread, outgoing.connection.info.remote)) return job;
  }
  auto [job, edge, alone, timer] = thread.link.serving > 0
                                       ? ChooseOnLoop(host, thread, process, outgoing)
                                       : ChooseJob(host, thread);
  // Each of the replies that a loop has under way may call, after a sleep.
  if (replying && job != nullptr && IsStray(*job) && thread.link.reads_requests &&
      thread.link.serving == 0 && job->waiting > 0 && thread.work.resumed != 0)
    job = nullptr;
  if (job != nullptr) AdoptErrand(host, thread, *job);
  if (job != nullptr && !job->hop) {
    Extend(*job, job->thread == thread.id ? edge : Rule::kOtherThread);
    return job;
  }
  if (job != nullptr) {
    Job& child = AddJob(host, thread, job, thread.link.serving > 0 ? edge : Rule::kOtherThread);
    child.link.alone = alone;
    child.link.suspect = MayBeTimers(host, thread, outgoing);
    return &child;
  }
  // The thread that read a request and has only just written to its client is still at it.
  const bool suspect = MayBeTimers(host, thread, outgoing);
  Job* last =
      thread.work.resumed == 0 && !timer && !suspect ? host.jobs.Find(thread.work.job) : nullptr;
  const OpenHop* hop = last != nullptr ? HopOf(host, *last) : nullptr;
  if (hop != nullptr && hop->reader == thread.id && !MayBeAnotherReplys(thread, process, *hop) &&
      !HasQueuedRequest(host, process) && !MayHaveMovedOn(host, thread, process, *hop)) {
    if (!last->hop && !last->link.confirmed) return last;
    return &AddJob(host, thread, host.jobs.Find(hop->job), Rule::kAfterReply);
  }
  const bool idle = process.serving.empty() && !replying;
  // With no sleep since its last reply, nothing marks where the worker took the next request.
  const Nanos roused = std::max(thread.link.fed, thread.link.idled);
  const bool marked =
      thread.work.resumed != 0 && !thread.link.reads_requests && roused >= thread.link.freed;
  if (idle && marked && thread.link.replies) process.link.side_job = host.now;
  if (idle && (!thread.link.piped || thread.link.reads_requests || host.hops.size() == 0))
    return nullptr;
  Job& unknown = AddJob(host, thread, nullptr, marked ? Rule::kPoolTurn : Rule::kNoMark);
  if (marked) unknown.link.roused = roused;
  if (idle) unknown.process = 0;
  unknown.link.suspect = suspect || thread.link.rang;
  return &unknown;
}

}  // namespace stitch::slice
