#include "analysis/slice/link/ties.h"

#include <algorithm>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/timers.h"

namespace stitch::slice {
namespace {

// One sign of left-over work may be a mistake, so each counts only for a while.
constexpr Nanos kPerSign = 250 * kMillisecond, kLongestLeftOver = 5 * kSecond;
// A loop takes a few polls from an input to its task's next call.
constexpr uint32_t kLongestWay = 8;
// Spawned tasks are taken for a pool's if over one in so many of their calls follows another's cue.
constexpr int32_t kPerError = 16;
constexpr size_t kMostCues = 32, kMostFetching = 16;

bool IsOver(const OpenHop* hop) { return hop == nullptr || !(hop->serving || hop->streaming); }

// A worker that finds a job in its queue takes it with no mark. So only as many calls as a job
// usually has are known to be for the request that woke it.
bool IsWithinJob(const Usual& job_calls, int32_t earlier) {
  return earlier == 0 || (job_calls.Fits(job_calls.value) && earlier < job_calls.value);
}

// Whether the helper was woken for a job, and may have yet to take it from the queue.
bool IsFetching(Host& host, const Thread& helper) {
  const Given& given = helper.link.given;
  const bool went_on =
      helper.entered > given.time && (helper.op == Op::kSleep || AwaitsAnother(host, helper));
  return IsHelper(helper) && given.time != 0 && given.calls == 0 && !helper.ended && !went_on;
}

bool IsFresh(const ThreadLink& link, const Cue& cue) {
  return cue.naps == link.naps && link.turn - cue.turn <= kLongestWay;
}

void AddCue(ThreadLink& link, Ref<OpenHop> hop, Id client) {
  if (!link.loops || link.polled == 0) return link.cues.clear();
  const auto done = [&](const Cue& cue) {
    return !IsFresh(link, cue) || (cue.hop == hop && cue.client == client);
  };
  link.cues.erase(std::remove_if(link.cues.begin(), link.cues.end(), done), link.cues.end());
  if (link.cues.size() == kMostCues) link.cues.erase(link.cues.begin());
  link.cues.push_back({hop, client, link.turn, link.naps});
}

bool HasLostCues(const ThreadLink& link) {
  return link.cues.size() == kMostCues && IsFresh(link, link.cues[0]);
}

// Or on anything else that its cues do not show.
bool MayActOnTimer(const Host& host, const ThreadLink& link) {
  return IsTimerDue(host, link) || HasLostCues(link) ||
         std::ranges::none_of(link.cues, [&](const Cue& cue) { return IsFresh(link, cue); });
}

// The call may be the hop's, whichever request gets it.
void Offer(OpenCall& call, OpenHop* hop, bool tied) {
  if (hop != nullptr && tied) call.tie = hop->self;
  if (!IsOver(hop)) ++hop->plan.offers;
}

void TieTasksCall(Host& host, Process& process, Object& server, OpenCall& call) {
  Job& job = *host.jobs.Find(call.job);
  if (job.link.began == 0 || job.edge.rule != Rule::kWake) return;
  const OpenHop* hop = HopOf(host, job);
  server.called_for.sure = true;
  process.link.untied += hop == nullptr || !IsWithinJob(OnlyHabitsOf(process, *hop).side_calls,
                                                        std::ssize(job.calls) - 1);
}

void TieHelpersCall(Host& host, Thread& helper, Process& process, Object& server, OpenCall& call) {
  Given& given = helper.link.given;
  if (const Tie tie = TieOfHelper(host, helper)) {
    server.called_for.since = host.now;
    server.called_for.sure = HasOneJob(host, helper);
    Offer(call, *tie, false);
    if (!given.raced) call.tie = given.by;
  } else {
    // One that goes by the clock has a business of its own.
    process.link.untied += given.since_birth || !Idled(helper, helper.link.heard, host.now,
                                                       {State::kSleep, State::kTimer});
  }
  ++given.calls;
}

void TieLoopsCall(Host& host, const Thread& loop, Process& process, Object& server,
                  OpenCall& call) {
  const auto fresh = [&](const Cue& cue) { return IsFresh(loop.link, cue); };
  const auto anybodys = [&](const Cue& cue) { return fresh(cue) && cue.client == 0; };
  // Unless the collector names this one too, it may be from a task that an earlier request left.
  call.rivalled = loop.link.named && IsTimerDue(host, loop.link);
  if (MayActOnTimer(host, loop.link) || std::ranges::any_of(loop.link.cues, anybodys))
    return void(++process.link.untied);
  const bool sole = std::ranges::count_if(loop.link.cues, fresh) == 1;
  for (const Cue& cue : loop.link.cues) {
    if (!fresh(cue)) continue;
    Offer(call, host.hops.Find(cue.hop), sole);
    if (sole) server.called_for.client = cue.client;
  }
}

// A carrier of virtual threads runs one that has read no request. If that mostly follows another's
// input, and no timer, requests start such threads.
void NoteUnnamedCall(const Host& host, const Thread& carrier, ProcessLink& link) {
  const Prompts& prompts = carrier.link.prompts;
  const Job* job = carrier.work.attached ? host.jobs.Find(carrier.work.job) : nullptr;
  const bool goes_on = carrier.link.overheard > carrier.sched.woken ||
                       (job != nullptr && !job->calls.empty() &&
                        !host.calls.Find(job->calls[0])->plan.named.Binds() &&
                        host.calls.Find(job->calls[0])->heard != 0);
  if (goes_on) return;
  link.unnamed_follow.Note(prompts.prodded == 0 || prompts.inherited != 0);
  link.unnamed_late.Note(link.has_replied);
  if (link.unnamed_follow.Fits(true)) link.starts_unnamed = host.now;
}

}  // namespace

void GiveWork(Host& host, const Thread& giver, Thread& helper, bool starts) {
  Job* job = giver.work.resumed == 0 ? CurrentJob(host, giver) : nullptr;
  const OpenHop* hop = job != nullptr && !giver.link.juggles ? HopOf(host, *job) : nullptr;
  Given& given = helper.link.given;
  // A new thread takes its runtime's locks, and may wait for its starter's word to begin.
  if (given.since_birth &&
      ((hop != nullptr && given.by == hop->self) || (given.calls == 0 && HasOneJob(host, helper))))
    return;
  if (given.calls == 0 && (hop == nullptr || given.by == hop->self)) return;
  ProcessLink& link = host.processes[helper.info.process].link;
  if (given.since_birth) link.threads_end.Note(false);
  if (given.calls > 0) link.job_calls.Note(given.calls);
  given = {};
  if (hop == nullptr) return;
  given = {.time = host.now, .by = hop->self, .since_birth = starts};
  if (starts) return;
  std::erase_if(link.fetching, [&](Id id) {
    const Thread* other = host.threads.Find(id);
    return other == nullptr || other == &helper || !IsFetching(host, *other);
  });
  for (const Id id : link.fetching) host.threads[id].link.given.raced = given.raced = true;
  if (link.fetching.size() < kMostFetching) link.fetching.push_back(helper.id);
}

void ForgetWork(Thread& helper, Sleepers sleepers) {
  if (!helper.link.given.since_birth && !sleepers.owners && !sleepers.helpers)
    helper.link.given = {};
}

void NoteThreadsEnd(Host& host, const Thread& thread) {
  if (thread.link.given.since_birth)
    host.processes[thread.info.process].link.threads_end.Note(true);
}

bool AwaitsAnother(Host& host, const Thread& thread) {
  const Object* awaited = thread.op == Op::kFutexWait ? host.objects.Find(thread.object) : nullptr;
  return awaited != nullptr && !thread.sched.wants_lock && !awaited->sleepers.helpers;
}

bool HasOneJob(Host& host, const Thread& helper) {
  return helper.link.given.since_birth &&
         host.processes[helper.info.process].link.threads_end.Fits(true);
}

Tie TieOfHelper(Host& host, const Thread& helper) {
  const Given& given = helper.link.given;
  if (given.time == 0 || given.time <= host.last_gap) return std::nullopt;
  if (HasOneJob(host, helper) ||
      IsWithinJob(host.processes[helper.info.process].link.job_calls, given.calls))
    return host.hops.Find(given.by);
  return std::nullopt;
}

void NoteCue(Thread& thread, const OpenHop& hop) { AddCue(thread.link, hop.self, hop.socket); }

void NoteCue(Host& host, Thread& thread, const Object& server) {
  if (!TakesTurns(server)) return AddCue(thread.link, {}, 0);
  const OpenCall* call = LastCall(host, server);
  const OpenHop* hop = call != nullptr ? HopOf(host, *host.jobs.Find(call->job)) : nullptr;
  const CalledFor& was = server.called_for;
  hop != nullptr ? AddCue(thread.link, hop->self, hop->socket)
                 : AddCue(thread.link, {}, was.client);
  if ((!was.sure && was.since == 0) || !IsOver(hop)) return;
  // A woken helper may have taken another's job, so no request that could have given it may be
  // left.
  Process& process = host.processes[thread.info.process];
  const auto could_have = [&](Ref<OpenHop> ref) {
    const Nanos read = host.hops.Find(ref)->read;
    return read < was.since && read > was.since - kLongestLeftOver;
  };
  if (was.sure || std::ranges::none_of(process.serving, could_have))
    NoteLeftOver(host, process.link);
}

void SpendCues(Thread& thread, const OpenHop& hop) {
  for (Cue& cue : thread.link.cues) cue.spent |= cue.hop == hop.self;
}

bool HasOtherCue(const Thread& thread, const OpenHop& hop) {
  return std::ranges::any_of(thread.link.cues, [&](const Cue& cue) {
    return IsFresh(thread.link, cue) && cue.hop != hop.self &&
           (!cue.spent || thread.link.polled > hop.end);
  });
}

void TieCall(Host& host, Thread& thread, Object& server, OpenCall& call) {
  server.called_for = {};
  if (!IsTask(thread) && !IsHelper(thread) && !call.on_loop && !thread.link.named) return;
  Process& process = host.processes[thread.info.process];
  if (IsTask(thread)) return TieTasksCall(host, process, server, call);
  if (thread.link.named && Migrates(process)) return NoteUnnamedCall(host, thread, process.link);
  call.offered = call.on_loop || IsHelper(thread);
  if (call.on_loop) return TieLoopsCall(host, thread, process, server, call);
  if (IsHelper(thread)) TieHelpersCall(host, thread, process, server, call);
}

OpenHop* TieSpawnedCall(Host& host, Thread& loop, OpenCall& call, Id client, OpenHop* last) {
  ProcessLink& link = host.processes[loop.info.process].link;
  const Cue *own = nullptr, *earlier = nullptr, *foreign = nullptr;
  for (const Cue& cue : loop.link.cues) {
    if (!IsFresh(loop.link, cue) || call.awake != loop.link.idled) continue;
    const Cue*& kind = cue.client != client              ? foreign
                       : host.hops.Find(cue.hop) == last ? own
                                                         : earlier;
    if (kind == nullptr || kind->spent) kind = &cue;
  }
  const bool timer = MayActOnTimer(host, loop.link) || call.awake != loop.link.idled;
  const bool unprompted = own == nullptr && earlier == nullptr;
  if (unprompted && timer && IsOver(last)) link.timer_left_over = host.now;
  link.spawner_errs =
      std::clamp(link.spawner_errs + (unprompted && !timer ? kPerError : -1), 0, 8 * kPerError);
  const bool pooled = link.spawner_errs > 2 * kPerError;
  const bool suspect = link.spawner_errs > 0 && foreign != nullptr && !foreign->spent &&
                       (unprompted || host.now < link.left_overs);
  if (!pooled) foreign = nullptr;
  // A loop acts on its inputs in their order.
  const Cue* first = nullptr;
  for (const Cue* cue : {own, earlier, foreign}) {
    if (cue != nullptr &&
        (first == nullptr || std::pair(cue->spent, cue) < std::pair(first->spent, first)))
      first = cue;
  }
  OpenHop* hop = first != nullptr ? host.hops.Find(first->hop) : last;
  const int cues = (own != nullptr) + (earlier != nullptr) + (foreign != nullptr);
  const bool by_any = timer && (earlier != nullptr || Lately(host, link.timer_left_over) || pooled);
  call.offered = true;
  // A virtual thread goes straight on from its input, so only its carrier's last cue counts.
  const bool stale = Migrates(host.processes[loop.info.process]) &&
                     (first == nullptr || first != &loop.link.cues.back() || first->spent);
  call.rivalled = stale || cues > 1 || foreign != nullptr || by_any || suspect ||
                  (HasLostCues(loop.link) && host.now < link.left_overs);
  Offer(call, hop, cues == 1 && !timer && !call.rivalled);
  if (hop != last && (call.rivalled || timer)) Offer(call, last, false);
  link.untied += pooled && call.rivalled;
  if (first != nullptr) loop.link.cues[first - loop.link.cues.begin()].spent = true;
  return hop;
}

void NoteNamedCall(Host& host, Thread& thread, Object& server, Id client, const OpenHop* hop) {
  // A pointer or an id names a request that is over as well as any.
  const Rule by = LastCall(host, server)->plan.named.edge.rule;
  const bool of_task = by == Rule::kTask || by == Rule::kSpawner;
  server.called_for = {.client = hop != nullptr ? hop->socket : client, .sure = of_task};
  if (hop != nullptr) SpendCues(thread, *hop);
  ProcessLink& link = host.processes[thread.info.process].link;
  link.has_replied = false;
  if (of_task && IsOver(hop)) NoteLeftOver(host, link);
}

bool CallsUnnamed(const Host& host, const ProcessLink& link) {
  return Lately(host, link.starts_unnamed) && !link.unnamed_late.Fits(true);
}

void NoteLeftOver(const Host& host, ProcessLink& link) {
  link.left_overs =
      std::min(std::max(link.left_overs, host.now) + kPerSign, host.now + kLongestLeftOver);
}

bool MayHaveLeftOvers(const Host& host, const Process& process, Nanos time) {
  // A gap may have hidden the start of any request.
  return time < process.link.left_overs ||
         (host.last_gap > 0 && time < host.last_gap + kLongestLeftOver);
}

}  // namespace stitch::slice
