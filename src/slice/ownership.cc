#include "slice/ownership.h"

#include "slice/helpers.h"
#include "slice/inputs.h"

namespace stitch::slice {
namespace {

bool Any(const Job&) { return true; }
bool Unforwarded(const Job& job) { return job.hop && job.children.empty(); }

}  // namespace

Choice ChooseJob(Host& host, Thread& thread) {
  Job* const current = CurrentJob(host, thread);
  Job* job = nullptr;
  bool direct = false;
  // A proxy's answers lead to replies, so its calls are for requests, however long those have
  // waited.
  if (thread.serving > 1 && host.processes[thread.info.process].habits.Forwards()) {
    job = FindInput(host, thread, thread.round, Unforwarded);
    if (job == nullptr) job = FindInput(host, thread, 0, Unforwarded);
  }
  if (job == nullptr) {
    job = FindInput(host, thread, thread.round, Any);
    if (job == nullptr && thread.resumed == 0) job = current;
    direct = job != nullptr;
  }
  if (job == nullptr) job = FindInput(host, thread, 0, Any);
  if (job == nullptr) job = current;
  if (job == nullptr) return {};
  job->ticket = 0;
  return {job, direct && job == current && thread.serving <= 1};
}

Job* JobForCall(Host& host, Thread& thread) {
  if (Job* job = JobForHelper(host, thread)) return job;
  const auto [job, sure] = ChooseJob(host, thread);
  if (job != nullptr && !job->hop) {
    job->sure &= sure && job->thread == thread.id;
    return job;
  }
  if (job != nullptr) {
    Job& child = AddJob(host, thread, job);
    child.sure = sure && thread.serving == 1;
    return &child;
  }
  // The thread that read a request and has only just written to its client is still at it.
  Job* last = thread.resumed == 0 ? host.jobs.Find(thread.job) : nullptr;
  const OpenHop* hop = last != nullptr ? HopOf(host, *last) : nullptr;
  if (hop != nullptr && hop->reader == thread.id) {
    if (!last->hop && !last->confirmed) return last;
    return &AddJob(host, thread, host.jobs.Find(hop->job));
  }
  if (host.processes[thread.info.process].serving.empty()) return nullptr;
  Job& unknown = AddJob(host, thread, nullptr);
  // With no sleep since its last reply, nothing marks where the worker took the next request.
  unknown.sure = thread.resumed != 0 && !thread.reads_requests;
  return &unknown;
}

}  // namespace stitch::slice
