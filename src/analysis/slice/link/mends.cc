#include "analysis/slice/link/mends.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// How many of the job's calls began before `time`.
size_t CallsBefore(const Host& host, const Job& job, Nanos time) {
  const auto start = [&](Ref<OpenCall> ref) { return host.calls.Find(ref)->call.start; };
  return std::ranges::lower_bound(job.calls, time, {}, start) - job.calls.begin();
}

// Whether the job has done more than set connections up.
bool HasSent(const Host& host, const Job& job) {
  return std::ranges::any_of(job.calls,
                             [&](Ref<OpenCall> ref) { return !OnlySetsUp(*host.calls.Find(ref)); });
}

// The thread's finished job for another request of the hop's reader, if it has just answered that.
Job* JobOfLastReply(const Host& host, const Thread& thread, const OpenHop& hop) {
  Job* last = thread.work.resumed == 0 ? host.jobs.Find(thread.work.job) : nullptr;
  const OpenHop* earlier = last != nullptr ? HopOf(host, *last) : nullptr;
  if (earlier == nullptr || earlier->writer != thread.id || earlier->reader != hop.reader)
    return nullptr;
  if (last->hop && !last->children.empty()) last = host.jobs.Find(last->children.back());
  return last->thread == thread.id && last->waiting == 0 ? last : nullptr;
}

// A loop does not sleep with a result in hand, unless the request waits for a timer.
bool MayLeadToReply(const Thread& loop, const Habits& habits, const Job& input) {
  return input.last >= loop.link.idled &&
         habits.rhythm.OddsOf(Output::kReply, PaceOf(loop, input)) != Odds::kRemote;
}

// The job with the calls since `time`, which is split off if there are earlier ones. Null for none.
Job* PartSince(Host& host, Job& job, Nanos time) {
  const size_t older = CallsBefore(host, job, time);
  if (older == job.calls.size()) return nullptr;
  return older == 0 ? &job : &SplitJob(host, job, *host.calls.Find(job.calls[older]));
}

// A pool's worker may have done a job with no reply, and gone on to the hop with no mark between.
Job& LeaveOutSideJob(Host& host, const Thread& worker, Process& process, Job& job, OpenHop& hop) {
  ProcessLink& link = process.link;
  const size_t older = CallsBefore(host, job, hop.read);
  if (older > 0) link.side_job = host.now;
  const bool has_side_jobs = Lately(host, link.side_job);
  // A reader that answers some requests itself may have woken the worker for what one of them left.
  const Thread* reader = host.threads.Find(hop.reader);
  const bool woken_before =
      job.link.roused < hop.read && (reader == nullptr || reader->link.replies);
  if (job.link.roused != 0 && (has_side_jobs || woken_before)) Extend(job, Rule::kNoMark);
  if (worker.link.fed >= hop.read && CallsBefore(host, job, worker.link.fed) == older) {
    NoteTurn(process, hop, job.calls.size() - older);
    return job;
  }
  return has_side_jobs && older < job.calls.size() ? LastTurn(host, process, job, hop) : job;
}

}  // namespace

void TakeBackFromTimer(Host& host, Thread& loop, Process& process, OpenHop& hop) {
  if (loop.link.rang) process.link.timed_reply = host.now;
  if (!loop.link.has_timer || loop.link.rang || MayReplyByTimer(host, loop, process)) return;
  Job* own = FindInput(host, loop, 0, [&](Job& job) { return HopOf(host, job) == &hop; });
  if (own == nullptr || AwaitsClose(host, *own)) return;
  const Habits& habits = HabitsFor(host, process, *own);
  if (MayLeadToReply(loop, habits, *own)) return;
  Job* last = FindInput(host, loop, own->link.ticket, [&](const Job& job) {
    return IsStray(job) && HasSent(host, job) && BeganAfter(host, job, hop) &&
           MayLeadToReply(loop, process.link.habits, job);
  });
  if (last == nullptr) return;
  const OpenCall& call = *host.calls.Find(last->calls[0]);
  const Pace pace = {own->calls.size(), call.turn - own->link.turn};
  // A request that let its loop sleep before any call may need none at all.
  if (own->calls.empty() && Idled(loop, own->last, call.call.start, {State::kPoll, State::kTimer}))
    return;
  if (call.call.start >= own->last)
    Learn(process, &hop, [&](Habits& of) { of.rhythm.Note(Output::kCall, pace); });
  own->link.ticket = 0;
  own->link.confirmed = true;
  last->link.suspect = false;
  Attach(host, *last, host.jobs.Find(hop.job), Rule::kTimer);
}

void ShareBatch(Host& host, Thread& thread, Process& process, OpenHop& hop) {
  Job& first = *host.jobs.Find(hop.job);
  const Job* current = CurrentJob(host, thread);
  const bool bare = first.children.empty() && first.calls.empty() &&
                    (current == nullptr || current->calls.empty());
  if (!bare) return;
  Job* last = JobOfLastReply(host, thread, hop);
  if (last == nullptr) return Learn(process, &hop, [&](Habits& of) { of.bare = host.now; });
  const OpenHop& earlier = *HopOf(host, *last);
  const Habits& own = OnlyHabitsOf(process, hop);
  // The mean of one endpoint does not depend on which of its requests got the calls.
  const size_t least = hop.route == earlier.route ? 1 : 0;
  const size_t owed = std::max(own.calls.Rounded(), least);
  const size_t kept = std::max({OnlyHabitsOf(process, earlier).calls.Rounded(), size_t{1},
                                CallsBefore(host, *last, hop.read)});
  if (Lately(host, own.bare) || owed == 0 || last->calls.size() < kept + owed) return;
  // Calls that were made at once are one request's.
  const OpenCall& from = *host.calls.Find(last->calls[kept]);
  if (from.call.start < host.calls.Find(last->calls[kept - 1])->call.end) return;
  Extend(*last, Rule::kNoMark);
  Attach(host, SplitJob(host, *last, from), &first, Rule::kNoMark);
}

Job& LeaveOutOtherWork(Host& host, const Thread& thread, Process& process, Job& job, OpenHop& hop) {
  if (job.thread != thread.id || job.calls.empty() || job.hop || job.link.worker != 0) return job;
  if (!thread.link.reads_requests) return LeaveOutSideJob(host, thread, process, job, hop);
  Job* own = thread.link.juggles ? PartSince(host, job, hop.read) : &job;
  return own != nullptr ? *own : *host.jobs.Find(hop.job);
}

void NoteTurn(Process& process, const OpenHop& hop, size_t calls) {
  Learn(process, &hop, [&](Habits& of) { of.turn_calls.Note(static_cast<int32_t>(calls)); });
}

Job& LastTurn(Host& host, Process& process, Job& job, OpenHop& hop) {
  const size_t older = CallsBefore(host, job, hop.read);
  const auto calls = static_cast<int32_t>(job.calls.size() - older);
  const Usual usual = OnlyHabitsOf(process, hop).turn_calls;
  const bool surplus = usual.RulesOut(calls) && calls > usual.value && usual.value > 0;
  if (surplus || (older > 0 && !usual.Fits(calls))) hop.doubts.Add(Doubt::kAmbiguous);
  const size_t kept = surplus ? usual.value : calls;
  if (kept == job.calls.size()) return job;
  return SplitJob(host, job, *host.calls.Find(job.calls[job.calls.size() - kept]));
}

void SettleUnplaced(Host& host, Thread& loop, Process& process, OpenHop& hop) {
  Job& first = *host.jobs.Find(hop.job);
  const auto calls = static_cast<int32_t>(CountCalls(host, first));
  const Habits* own = OwnHabits(process, &hop);
  const Usual usual = (own != nullptr ? *own : process.link.habits).count;
  Learn(process, &hop, [&](Habits& of) { of.count.Note(calls); });
  if (hop.plan.pending || (usual.agreement >= Usual::kAgreed && calls >= usual.value)) return;
  const auto claimable = [&](const Job& job) {
    const auto rival = [&](Ref<OpenHop> ref) {
      return ref != hop.self && BeganAfter(host, job, *host.hops.Find(ref));
    };
    return MayLeadToReply(loop, process.link.habits, job) &&
           std::ranges::any_of(process.serving | std::views::take(2), rival);
  };
  Job* stray = FindInput(host, loop, 0, [&](const Job& job) {
    return IsStray(job) && !job.link.suspect && HasSent(host, job) &&
           CallsBefore(host, job, hop.read) < job.calls.size() && !claimable(job);
  });
  if (stray != nullptr) {
    Job& part = *PartSince(host, *stray, hop.read);
    part.link.ticket = 0;
    process.link.unplaced =
        std::max(process.link.unplaced, host.calls.Find(part.calls[0])->call.start);
    Attach(host, part, &first, Rule::kOwed);
  }
  if (process.link.unplaced >= hop.read) hop.doubts.Add(Doubt::kAmbiguous);
}

}  // namespace stitch::slice
