#include "analysis/slice/link/ownership.h"

#include <ranges>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/charges.h"
#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/migrating.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/link/named.h"
#include "analysis/slice/link/pipelines.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/link/workers.h"

namespace stitch::slice {
namespace {

bool Any(const Job&) { return true; }

uint32_t SizeOf(const Host& host, const Thread& thread, const Outgoing& outgoing) {
  return outgoing.framed ? outgoing.size : SizeOfWrite(host, thread);
}

// The input that the job's next step would follow.
const Intake& LastInput(const Host& host, const Job& job, const OpenHop* hop) {
  static constexpr Intake kNone;
  const Intake* last = hop != nullptr ? &hop->plan.request : &kNone;
  for (const Ref<OpenCall> ref : job.calls | std::views::reverse | std::views::take(kSizedCalls)) {
    const Intake& answer = host.calls.Find(ref)->plan.answer;
    if (answer.at.time > last->at.time) last = &answer;
  }
  return *last;
}

// How well the job would do as the one for which the loop makes this call.
Likelihood::Guess Weigh(Host& host, const Thread& loop, Process& process, Job& job,
                        const Leg& leg) {
  constexpr Cost kMisfit = 3 * kBit, kAnswerNotWhole = 16 * kBit;
  constexpr uint32_t kFirstLessons = 8, kBacklog = 32;
  const Model& model = *ModelOf(process);
  const OpenHop* hop = HopOf(host, job);
  const Likelihood& likelihood = LikelihoodOf(model, hop);
  const size_t calls = job.calls.size();
  const OpenCall* last = calls > 0 ? host.calls.Find(job.calls.back()) : nullptr;
  auto [cost, usual] = last != nullptr && job.waiting > 0
                           ? likelihood.OfNext(calls, last->plan.call, leg.call)
                           : likelihood.OfNext(calls, LastInput(host, job, hop), leg.call);
  const bool sized = leg.size != 0 && hop != nullptr;
  const Cost of_size = sized ? likelihood.OfGrowth(calls, Ahead(leg.size, hop->request_size)) : 0;
  cost += of_size * (leg.like_timers ? 4 : 1);
  // In a backlog the usual delays say nothing either.
  if (IsNovice(process) || loop.link.serving > kBacklog) {
    // Code that has not yielded goes on. Then come new inputs, further calls, and what was held.
    const bool odd = !usual && model.all.experience.courses >= kFirstLessons;
    cost = (job.last < loop.link.idled ? 2 : job.waiting > 0) + 3 * odd + 3 * (of_size > kMisfit);
    if (cost == 0 && usual && job.self == loop.work.job && last != nullptr)
      cost -= last->turn == loop.link.turn;
  }
  if (last != nullptr && last->sequel == Sequel::kUntilClose && last->closer == Closer::kNobody)
    cost += kAnswerNotWhole;
  return {cost, usual};
}

// As ChooseJob, for a loop: the input that is likeliest to lead to this call just now.
Choice ChooseOnLoop(Host& host, Thread& thread, Process& process, const Outgoing& outgoing) {
  Model& model = UseModel(host, process);
  const bool timers = MayBeTimers(host, thread, outgoing.connection);
  Leg leg = {.call = NextIssue(host, thread, model, outgoing.connection.info.remote),
             .size = SizeOf(host, thread, outgoing),
             .by_timer = thread.link.rang};
  leg.like_timers = timers && leg.size == thread.link.timer_size;
  Job* const current = CurrentJob(host, thread);
  Job* best = nullptr;
  // A thread that serves one request at a time, and has no work of its own, can have no stray call.
  const bool alone = !thread.link.juggles && !thread.link.own_timer && !thread.link.rang;
  Likelihood::Guess least = {alone ? INT32_MAX : model.strays.Of(leg)};
  const auto weigh = [&](Job& job) {
    // The loop's own work competes for a call only right after its own input.
    if (IsErrand(job) || (IsStray(job) && job.last < thread.link.idled)) return false;
    const Likelihood::Guess guess = Weigh(host, thread, process, job, leg);
    if (guess.cost < least.cost) std::tie(best, least) = std::pair(&job, guess);
    return false;
  };
  // Behind a backlog, only the oldest and the newest are worth a look.
  constexpr size_t kAtEachEnd = 16;
  size_t seen = 0;
  const std::vector<Input>& inputs = thread.link.inputs;
  const Job* last =
      FindInput(host, thread, 0, [&](Job& job) { return weigh(job) || ++seen == kAtEachEnd; });
  if (last != nullptr && last->last < thread.link.idled)
    FindInput(host, thread, inputs[inputs.size() - kAtEachEnd].ticket, weigh);
  const bool fanning = current != nullptr && current->waiting > 0 && thread.work.resumed == 0;
  if (current != nullptr && current->waiting > 0 && current->last >= thread.link.idled)
    weigh(*current);
  if (best == nullptr || (timers && !least.usual)) {
    // The call before this one may have been the timer's instead.
    if (fanning) Extend(*current, Rule::kTimer);
    return {.timer = true};
  }
  const bool direct =
      best == current && least.usual && (fanning || best->link.ticket > thread.link.round);
  best->link.ticket = 0;
  return {best, {direct ? Rule::kSequence : Rule::kPace, thread.link.serving}};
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

Job* GuessJob(Host& host, Thread& thread, const Outgoing& outgoing) {
  if (IsTask(thread)) return &JobForTask(host, thread, outgoing.connection, outgoing.stream);
  if (Job* job = thread.link.runs ? JobOfRunner(host, thread) : nullptr) return job;
  if (Job* job = JobForNamedCall(host, thread, outgoing.connection, outgoing.framed)) return job;
  if (Job* job = JobInTurn(host, thread, outgoing.connection)) return job;
  Process& process = host.processes[thread.info.process];
  const bool replying = MayBeReplying(host, process);
  thread.link.has_timer |= thread.link.timed_out;
  // A poll that finds nothing at once shows no timer: clients test their connections so, and loops
  // look for input between two steps. Nor does a timer that may be a request's.
  if (thread.link.rang && thread.link.serving == 0 && !replying) {
    thread.link.own_timer = true;
    thread.link.timer_peer = outgoing.connection.info.remote;
    thread.link.timer_size = SizeOf(host, thread, outgoing);
    if (Model* model = ModelOf(process))
      ++model->strays.counts[NextIssue(host, thread, *model, thread.link.timer_peer).sort];
  }
  if (Migrates(process)
          ? thread.link.serving != 1 || thread.link.juggles
          : IsHelper(thread) && IsModelled(host, thread, process, outgoing.connection))
    return DealCall(host, thread, process, outgoing.connection.checked_for);
  if (TakesTasks(host, thread)) {
    if (Job* job = JobForHelper(host, thread, outgoing.connection.info.remote)) return job;
  }
  const bool loops = thread.link.serving > 0 && (thread.link.juggles || thread.link.has_timer);
  auto [job, edge, timer] =
      loops ? ChooseOnLoop(host, thread, process, outgoing) : ChooseJob(host, thread);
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
    return &AddJob(host, thread, job, thread.link.serving > 0 ? edge : Rule::kOtherThread);
  }
  // The thread that read a request and has only just written to its client is still at it.
  const bool suspect = MayBeTimers(host, thread, outgoing.connection);
  Job* last =
      thread.work.resumed == 0 && !timer && !suspect ? host.jobs.Find(thread.work.job) : nullptr;
  const OpenHop* hop = last != nullptr ? HopOf(host, *last) : nullptr;
  if (hop != nullptr && hop->reader == thread.id && !MayBeAnotherReplys(thread, process, *hop) &&
      !HasOtherCue(thread, *hop) && !HasQueuedRequest(host, process) &&
      !MayHaveMovedOn(host, thread, process, *hop)) {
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
  return &unknown;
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
  Job* job = GuessJob(host, thread, outgoing);
  // A reply that has begun may yet be at work.
  if (job == nullptr && host.hops.size() > 0)
    host.processes[thread.info.process].link.loose.Add(host.now);
  return job;
}

}  // namespace stitch::slice
