#include "analysis/slice/work/invariants.h"

#include <algorithm>

#include "base/core/error.h"

namespace stitch::slice {
namespace {

void CheckJob(const Host& host, const Job& job) {
  STITCH_CHECK(!job.hop || (!job.parent && host.hops.Find(job.hop)->job == job.self));
  size_t depth = 0;
  for (const Job* up = &job; up != nullptr; up = host.jobs.Find(up->parent))
    STITCH_CHECK(++depth <= host.jobs.size());
  if (job.parent)
    STITCH_CHECK(std::ranges::count(host.jobs.Find(job.parent)->children, job.self) == 1);
  for (const Ref<Job> child : job.children) STITCH_CHECK(host.jobs.Find(child)->parent == job.self);
  size_t waiting = 0;
  for (const Ref<OpenCall> ref : job.calls) {
    const OpenCall& open = *host.calls.Find(ref);
    STITCH_CHECK(open.job == job.self);
    waiting += open.call.end == 0;
  }
  STITCH_CHECK(waiting == job.waiting);
}

}  // namespace

void CheckInvariants(const Host& host) {
  size_t calls = 0;
  size_t slices = 0;
  host.jobs.ForEach([&](const Job& job) {
    CheckJob(host, job);
    calls += job.calls.size();
    slices += job.slices.size();
  });
  STITCH_CHECK(calls == host.calls.size() && slices == host.slices);
  size_t closed = 0;
  host.hops.ForEach([&](const OpenHop& hop) {
    STITCH_CHECK(host.jobs.Find(hop.job)->hop == hop.self && !(hop.closed && hop.serving));
    closed += hop.closed && !hop.plan.held;
  });
  STITCH_CHECK(closed == host.closed.size());
  host.processes.ForEach([&](const Process& process) {
    for (const Ref<OpenHop> hop : process.serving) STITCH_CHECK(host.hops.Find(hop)->serving);
  });
}

}  // namespace stitch::slice
