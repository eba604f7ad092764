// The trees of jobs, and the slices that are given to them.
#pragma once

#include <vector>

#include "analysis/slice/host.h"

namespace stitch::slice {

// `parent` may be null: the job is then for no known request yet.
Job& AddJob(Host& host, const Thread& thread, Job* parent, Edge edge);
// Whether the collector has named another request than `parent`'s for the job's last call.
bool IsBoundElsewhere(const Host& host, const Job& job, Job* parent);

// Does nothing if that would make a cycle, or if `job` is a hop's first or bound elsewhere. Earlier
// calls that are bound stay with their request.
void Attach(Host& host, Job& job, Job* parent, Edge edge);
// The job went on by this step. No later step makes up for one that proves nothing.
inline void Extend(Job& job, Edge edge) {
  if (job.edge.Proves()) job.edge = edge;
}
// Drops the calls and slices that came before `oldest`.
void TrimJob(Host& host, Job& job, Nanos oldest);
// Removes the job and its calls. Its children lose their parent. Returns its events.
Tally RemoveJob(Host& host, Job& job);
// From its parent.
void Detach(Host& host, Job& job);

inline Job& RootOf(const Host& host, Job& job) {
  Job* root = &job;
  while (root->parent) root = host.jobs.Find(root->parent);
  return *root;
}
inline OpenHop* HopOf(const Host& host, Job& job) { return host.hops.Find(RootOf(host, job).hop); }

// The job, unless it is gone or its request has been answered.
inline Job* LiveJob(const Host& host, Ref<Job> ref) {
  Job* job = host.jobs.Find(ref);
  if (job == nullptr) return nullptr;
  const OpenHop* hop = HopOf(host, *job);
  return hop == nullptr || hop->serving ? job : nullptr;
}

// Whether the job's calls, or with none its last step, came after the request was read.
inline bool BeganAfter(const Host& host, const Job& job, const OpenHop& hop) {
  return (job.calls.empty() ? job.last : host.calls.Find(job.calls[0])->call.start) >= hop.read;
}

// By how much the job's first call is longer than the request. A connect that failed is no call.
inline int32_t Growth(const Host& host, const Job& job, const OpenHop& hop) {
  if (job.calls.empty()) return 0;
  const auto size = [&](Ref<OpenCall> ref) { return host.calls.Find(ref)->call.size; };
  const auto* sent = std::ranges::find_if(job.calls, size);
  return Ahead(sent != job.calls.end() ? size(*sent) : 0, hop.request_size);
}

// Replaces `tree` with the job and all that are under it.
void CollectTree(const Host& host, Job& root, std::vector<Job*>& tree);

// The thread took something in for `job`, in a call that began at `since`. What follows is the
// job's.
void MarkInput(Host& host, Thread& thread, Job& job, Nanos since);
// The thread is sending something for `job`. What led up to that is the job's, unless it followed
// another job's input.
void MarkOutput(Host& host, Thread& thread, Job& job);
// The thread began to look for work at `since`. If it comes back to the same request, it was
// waiting.
void MarkPause(Host& host, Thread& thread, Nanos since);
void MarkResume(Thread& thread, Nanos time);
// The thread's time since its last answer came is `job`'s too, whoever gets its events.
void ShareSlice(Host& host, const Thread& thread, Job& job);
// Books the open slice's events so far: to its job if it is attached, or else to the background.
void Loosen(Host& host, Thread& thread);
// Or as set-up.
void LeaveOutGreeting(Host& host, Thread& thread);
// Ends the open slice, giving it to the thread's job or to the background.
void CloseSlice(Host& host, Thread& thread);

}  // namespace stitch::slice
