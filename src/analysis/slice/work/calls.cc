#include "analysis/slice/work/calls.h"

#include <algorithm>

#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

void Unlist(Host& host, const OpenCall& call) {
  Job& job = *host.jobs.Find(call.job);
  job.waiting -= call.call.end == 0;
  job.calls.erase(std::ranges::find(job.calls, call.self));
}

}  // namespace

OpenCall& AddCall(Host& host, const Thread& thread, Job& job, Nanos start) {
  OpenCall& call = host.calls.Add();
  call.job = job.self;
  call.thread = thread.id;
  call.call.start = start;
  call.call.answered = false;
  call.call.outcome = Outcome::kUnknown;
  job.calls.push_back(call.self);
  ++job.waiting;
  return call;
}

void RemoveCall(Host& host, OpenCall& call) {
  Unlist(host, call);
  host.calls.Remove(call);
}

void MoveCall(Host& host, OpenCall& call, Job& job) {
  Unlist(host, call);
  call.job = job.self;
  job.waiting += call.call.end == 0;
  const auto start = [&](Ref<OpenCall> ref) { return host.calls.Find(ref)->call.start; };
  job.calls.insert(std::ranges::upper_bound(job.calls, call.call.start, {}, start), call.self);
}

void EndWait(Host& host, OpenCall& call, Nanos end) {
  if (call.call.end == 0) --host.jobs.Find(call.job)->waiting;
  call.call.end = std::max({end, call.call.start, Nanos{1}});
}

void ResumeWait(Host& host, OpenCall& call) {
  if (std::exchange(call.call.end, 0) != 0) ++host.jobs.Find(call.job)->waiting;
  call.call.answered = false;
  call.plan.answer = {};
}

size_t CountCalls(const Host& host, const Job& job) {
  size_t count = job.calls.size();
  for (const Ref<Job> child : job.children) count += CountCalls(host, *host.jobs.Find(child));
  return count;
}

const OpenCall* CallOut(const Host& host, const OpenHop& hop) {
  thread_local std::vector<Job*> tree;
  CollectTree(host, *host.jobs.Find(hop.job), tree);
  for (const Job* job : tree) {
    if (job->waiting == 0) continue;
    for (const Ref<OpenCall> ref : job->calls) {
      const OpenCall* call = host.calls.Find(ref);
      if (call->call.end == 0 && !call->incidental && !call->carries_on) return call;
    }
  }
  return nullptr;
}

bool IsUnderWay(Host& host, const OpenCall& call) {
  const OpenHop* hop = HopOf(host, *host.jobs.Find(call.job));
  return hop == nullptr || hop->serving || hop->streaming;
}

Job& SplitJob(Host& host, Job& job, const OpenCall& from) {
  Job& rest = host.jobs.Add();
  rest.process = job.process;
  rest.thread = job.thread;
  rest.edge = job.edge;
  rest.last = job.last;
  const auto first = std::ranges::find(job.calls, from.self);
  rest.start = first == job.calls.begin() ? job.start : host.calls.Find(first[-1])->call.start;
  if (first != job.calls.begin()) {
    const Nanos answered = host.calls.Find(first[-1])->call.end;
    if (answered != 0 && answered <= from.call.start) rest.start = answered;
  }
  for (const Ref<OpenCall> ref : decltype(job.calls)(first, job.calls.end()))
    MoveCall(host, *host.calls.Find(ref), rest);
  host.slices -= job.slices.size();
  for (const Slice& slice : std::exchange(job.slices, {})) {
    if (slice.start < rest.start)
      job.slices.push_back(
          {slice.start, std::min(slice.end, rest.start), slice.thread, slice.aside});
    if (slice.end > rest.start)
      rest.slices.push_back(
          {std::max(slice.start, rest.start), slice.end, slice.thread, slice.aside});
  }
  host.slices += job.slices.size() + rest.slices.size();
  Thread* thread = host.threads.Find(job.thread);
  if (thread != nullptr && thread->work.job == job.self) thread->work.job = rest.self;
  return rest;
}

}  // namespace stitch::slice
