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
  if (surplus || (older > 0 && !usual.Fits(calls))) hop.objections.Add(Objection::kTurn);
  const size_t kept = surplus ? usual.value : calls;
  if (kept == job.calls.size()) return job;
  return SplitJob(host, job, *host.calls.Find(job.calls[job.calls.size() - kept]));
}

}  // namespace stitch::slice
