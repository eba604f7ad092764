// The calls of jobs.
#pragma once

#include <algorithm>

#include "analysis/slice/host.h"

namespace stitch::slice {

// A call that the thread began at `start`, and that has no bytes and no answer yet.
OpenCall& AddCall(Host& host, const Thread& thread, Job& job, Nanos start);
void RemoveCall(Host& host, OpenCall& call);
// The call is `job`'s after all.
void MoveCall(Host& host, OpenCall& call, Job& job);

// These four are about the calls of the job and of all that are under it.
template <typename Visit>
void ForEachCall(const Host& host, Ref<Job> ref, const Visit& visit) {
  const Job& job = *host.jobs.Find(ref);
  for (const Ref<OpenCall> call : job.calls) visit(*host.calls.Find(call));
  for (const Ref<Job> child : job.children) ForEachCall(host, child, visit);
}
template <typename Test>
bool AnyCall(const Host& host, Ref<Job> ref, const Test& test) {
  const Job& job = *host.jobs.Find(ref);
  return std::ranges::any_of(job.calls, [&](auto call) { return test(*host.calls.Find(call)); }) ||
         std::ranges::any_of(job.children, [&](auto child) { return AnyCall(host, child, test); });
}
size_t CountCalls(const Host& host, const Job& job);
inline bool HasCalls(const Host& host, Ref<Job> job) {
  return AnyCall(host, job, [](const OpenCall&) { return true; });
}
// A call of the hop's that has had no answer at all, and is no wait for work, nor its loop's own.
const OpenCall* CallOut(const Host& host, const OpenHop& hop);
// Whether the call's request, if it has one, has yet to end its reply.
bool IsUnderWay(Host& host, const OpenCall& call);

// A new job for no request, which takes this call, the later ones, and the work since the one
// before.
Job& SplitJob(Host& host, Job& job, const OpenCall& from);

// An answer came at `end`, or the caller gave up then.
void EndWait(Host& host, OpenCall& call, Nanos end);
// What ended the wait was only a part of the call's set-up.
void ResumeWait(Host& host, OpenCall& call);

}  // namespace stitch::slice
