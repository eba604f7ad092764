#include "analysis/slice/jobs.h"

#include <algorithm>
#include <utility>

namespace stitch::slice {
namespace {

constexpr int kMaxDepth = 8;
constexpr size_t kMaxChildren = 1024;

int DepthOf(const Host& host, const Job* job) {
  int depth = 0;
  for (; job != nullptr; job = host.jobs.Find(job->parent)) ++depth;
  return depth;
}

void Detach(Host& host, Job& job) {
  if (Job* parent = host.jobs.Find(std::exchange(job.parent, {}))) {
    parent->children.erase(std::ranges::find(parent->children, job.self));
  }
}

void AddSlice(Host& host, Job& job, Id thread, Nanos start, Nanos end) {
  job.thread = thread;
  job.start = std::min(job.start, start);
  job.last = std::max(job.last, end);
  if (!job.slices.empty() && job.slices.back().thread == thread && job.slices.back().end >= start) {
    job.slices.back().end = std::max(job.slices.back().end, end);
  } else if (end > start) {
    job.slices.emplace_back() = {start, end, thread};
    ++host.slices;
  }
}

// Gives the open slice, up to `end`, to `job`.
void Give(Host& host, Thread& thread, Job& job, Nanos end) {
  Nanos start = thread.marked;
  if (thread.resumed != 0) {
    Job* before = host.jobs.Find(thread.job);
    if (before != nullptr && &RootOf(host, *before) == &RootOf(host, job)) {
      job.events += std::exchange(thread.idle_events, {});
    } else {
      Unmatch(host, Unmatched::kBackground, thread.idle_events);
      start = thread.resumed;
    }
  }
  AddSlice(host, job, thread.id, std::min(start, end), end);
  job.events += std::exchange(thread.events, {});
}

void Open(Thread& thread, Nanos start) {
  thread.marked = start;
  thread.resumed = 0;
  thread.before_call = {};
}

// Ends the open slice at `end`. The events of the system call in progress stay for the next.
void Cut(Host& host, Thread& thread, Nanos end) {
  const Tally in_call = thread.events.Since(thread.before_call);
  thread.events = thread.before_call;
  Job* job = thread.resumed == 0 ? host.jobs.Find(thread.job) : nullptr;
  if (job != nullptr) {
    Give(host, thread, *job, end);
  } else {
    Unmatch(host, Unmatched::kBackground, thread.events);
    Unmatch(host, Unmatched::kBackground, thread.idle_events);
  }
  thread.events = in_call;
  Open(thread, end);
}

}  // namespace

Job& AddJob(Host& host, const Thread& thread, Job* parent) {
  Job& job = host.jobs.Add();
  job.process = thread.info.process;
  job.thread = thread.id;
  job.start = job.last = host.now;
  if (parent != nullptr) Reparent(host, job, parent);
  return job;
}

void Reparent(Host& host, Job& job, Job* parent) {
  if (job.hop) return;
  if (parent != nullptr) {
    // Only a leaf may hang deep, which keeps every tree shallow.
    if (DepthOf(host, parent) > (job.children.empty() ? kMaxDepth : 1)) {
      parent = &RootOf(host, *parent);
    }
    if (parent == &job || parent->children.size() >= kMaxChildren) return;
    if (!parent->hop && !job.children.empty()) return;
  }
  Detach(host, job);
  if (parent == nullptr) return;
  job.parent = parent->self;
  parent->children.push_back(job.self);
}

Tally RemoveJob(Host& host, Job& job) {
  Detach(host, job);
  for (const Ref<Job> child : job.children) host.jobs.Find(child)->parent = {};
  for (const Ref<OpenCall> call : job.calls) host.calls.Remove(*host.calls.Find(call));
  host.slices -= job.slices.size();
  const Tally events = job.events;
  host.jobs.Remove(job);
  return events;
}

void CollectTree(const Host& host, Job& root, std::vector<Job*>& tree) {
  tree.clear();
  tree.push_back(&root);
  for (size_t i = 0; i < tree.size(); ++i) {
    for (const Ref<Job> child : tree[i]->children) tree.push_back(host.jobs.Find(child));
  }
}

void MarkInput(Host& host, Thread& thread, Job& job, Nanos since) {
  since = std::max(since, thread.marked);
  if (thread.resumed != 0) {
    Give(host, thread, job, since);
    Open(thread, since);
  } else if (thread.job != job.self) {
    Cut(host, thread, since);
  }
  thread.forked &= thread.job == job.self;
  thread.job = job.self;
  thread.attached = true;
  thread.timed_out = false;
  job.thread = thread.id;
  job.last = host.now;
}

void MarkOutput(Host& host, Thread& thread, Job& job) {
  if (thread.attached && thread.job != job.self) Cut(host, thread, host.now);
  Give(host, thread, job, host.now);
  Open(thread, host.now);
  thread.job = job.self;
  thread.attached = false;
}

void MarkPause(Host& host, Thread& thread, Nanos since) {
  thread.round = host.tickets;
  ++thread.turn;
  thread.timed_out = false;
  if (thread.resumed != 0) return;
  since = std::max(since, thread.marked);
  Cut(host, thread, since);
  thread.attached = false;
  thread.resumed = std::max<Nanos>(since, 1);
}

void MarkResume(Thread& thread, Nanos time) {
  if (thread.resumed == 0) return;
  thread.resumed = std::max(time, thread.resumed);
  thread.idle_events += std::exchange(thread.events, {});
  thread.before_call = {};
}

void ShareSlice(Host& host, const Thread& thread, Job& job) {
  Nanos start = thread.marked;
  thread.timeline.WalkBack(start, host.now, [&](Nanos, Nanos end, const Activity& activity) {
    if (activity.state == State::kSocket) start = end;
    return activity.state != State::kSocket;
  });
  AddSlice(host, job, thread.id, start, host.now);
}

void CloseSlice(Host& host, Thread& thread) {
  thread.before_call = thread.events;
  Cut(host, thread, host.now);
}

}  // namespace stitch::slice
