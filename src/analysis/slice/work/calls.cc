#include "analysis/slice/work/calls.h"

#include <algorithm>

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
}

}  // namespace stitch::slice
