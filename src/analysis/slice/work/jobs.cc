#include "analysis/slice/work/jobs.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr int kMaxDepth = 8;
// As many as a graph can hold. Further ones hang under the last, so that no list grows long.
constexpr size_t kMaxChildren = 1 << 14;

int DepthOf(const Host& host, const Job* job) {
  int depth = 0;
  for (; job != nullptr; job = host.jobs.Find(job->parent)) ++depth;
  return depth;
}

void Adopt(Job& parent, Job& job) {
  job.parent = parent.self;
  parent.children.push_back(job.self);
}

// Whether the call is known to be for another request than `parent`'s.
bool IsAnothers(const Host& host, Ref<OpenCall> call, Job* parent) {
  const Naming& named = host.calls.Find(call)->plan.named;
  return named.Binds() &&
         named.hop != (parent != nullptr ? RootOf(host, *parent).hop : Ref<OpenHop>());
}

// The job is about to go under `parent`.
void LeaveNamedCalls(Host& host, Job& job, Job* parent) {
  const auto stays = [&](Ref<OpenCall> call) { return IsAnothers(host, call, parent); };
  const auto last = std::ranges::find_if(job.calls | std::views::reverse, stays);
  size_t count = last.base() - job.calls.begin();
  if (count == 0) return;
  Job& kept = host.jobs.Add();
  std::tie(kept.process, kept.thread, kept.edge, kept.start, kept.last) =
      std::tie(job.process, job.thread, job.edge, job.start, job.start);
  if (job.parent) Adopt(RootOf(host, job), kept);
  for (; count > 0; --count) MoveCall(host, *host.calls.Find(job.calls[0]), kept);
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
  Nanos start = thread.work.marked;
  if (thread.work.resumed != 0) {
    Job* before = host.jobs.Find(thread.work.job);
    if (before == &job || (before != nullptr && &RootOf(host, *before) == &RootOf(host, job))) {
      job.events += std::exchange(thread.work.idle_events, {});
    } else {
      Unmatch(host, Unmatched::kBackground, thread.work.idle_events);
      start = thread.work.resumed;
    }
  }
  AddSlice(host, job, thread.id, std::min(start, end), end);
  job.events += std::exchange(thread.work.events, {});
}

void Open(Thread& thread, Nanos start) {
  thread.work.marked = start;
  thread.work.resumed = 0;
  thread.work.before_call = {};
}

// Ends the open slice at `end`. The events of the system call in progress stay for the next.
void Cut(Host& host, Thread& thread, Nanos end) {
  const Tally in_call = thread.work.events.Since(thread.work.before_call);
  thread.work.events = thread.work.before_call;
  Job* job = thread.work.resumed == 0 ? host.jobs.Find(thread.work.job) : nullptr;
  if (job != nullptr) {
    Give(host, thread, *job, end);
  } else {
    Unmatch(host, Unmatched::kBackground, thread.work.events);
    Unmatch(host, Unmatched::kBackground, thread.work.idle_events);
  }
  thread.work.events = in_call;
  Open(thread, end);
}

}  // namespace

Job& AddJob(Host& host, const Thread& thread, Job* parent, Edge edge) {
  Job& job = host.jobs.Add();
  job.edge = edge;
  job.process = thread.info.process;
  job.thread = thread.id;
  job.start = job.last = host.now;
  if (parent == nullptr) return job;
  if (parent->parent || parent->children.size() >= kMaxChildren) {
    [[clang::noinline]] Attach(host, job, parent, edge);
  } else {
    Adopt(*parent, job);
  }
  return job;
}

bool IsBoundElsewhere(const Host& host, const Job& job, Job* parent) {
  return !job.calls.empty() && IsAnothers(host, job.calls.back(), parent);
}

void Attach(Host& host, Job& job, Job* parent, Edge edge) {
  if (job.hop || IsBoundElsewhere(host, job, parent)) return;
  if (job.calls.size() > 1) LeaveNamedCalls(host, job, parent);
  if (!edge.Proves()) job.edge = edge;
  if (parent != nullptr) {
    // Only a leaf may hang deep, which keeps every tree shallow.
    if (DepthOf(host, parent) > (job.children.empty() ? kMaxDepth : 1)) {
      parent = &RootOf(host, *parent);
    }
    while (parent != &job && parent->children.size() >= kMaxChildren)
      parent = host.jobs.Find(parent->children.back());
    if (parent == &job) return;
    if (!parent->hop && !job.children.empty()) return;
  }
  Detach(host, job);
  if (parent != nullptr) Adopt(*parent, job);
}

void Detach(Host& host, Job& job) {
  if (Job* parent = host.jobs.Find(std::exchange(job.parent, {}))) {
    // Trees are taken apart from the back.
    auto& children = parent->children;
    children.erase(&*std::ranges::find(children | std::views::reverse, job.self));
  }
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

void TrimJob(Host& host, Job& job, Nanos oldest) {
  const auto stale = [&](Ref<OpenCall> ref) {
    OpenCall& call = *host.calls.Find(ref);
    if (call.call.start >= oldest) return false;
    job.waiting -= call.call.end == 0;
    host.calls.Remove(call);
    return true;
  };
  job.calls.erase(std::remove_if(job.calls.begin(), job.calls.end(), stale), job.calls.end());
  const auto kept = std::ranges::find_if(job.slices, [&](auto& s) { return s.end >= oldest; });
  host.slices -= kept - job.slices.begin();
  job.slices.erase(job.slices.begin(), kept);
}

void CollectTree(const Host& host, Job& root, std::vector<Job*>& tree) {
  tree.clear();
  tree.push_back(&root);
  for (size_t i = 0; i < tree.size(); ++i) {
    for (const Ref<Job> child : tree[i]->children) tree.push_back(host.jobs.Find(child));
  }
}

void MarkInput(Host& host, Thread& thread, Job& job, Nanos since) {
  since = std::max(since, thread.work.marked);
  if (thread.work.resumed != 0) {
    Give(host, thread, job, since);
    Open(thread, since);
  } else if (thread.work.job != job.self) {
    Cut(host, thread, since);
  }
  thread.link.TakeInput(thread.work.job == job.self);
  thread.work.job = job.self;
  thread.work.attached = true;
  job.thread = thread.id;
  job.last = host.now;
}

void MarkOutput(Host& host, Thread& thread, Job& job) {
  if (thread.work.attached && thread.work.job != job.self) Cut(host, thread, host.now);
  Give(host, thread, job, host.now);
  Open(thread, host.now);
  thread.work.job = job.self;
  thread.work.attached = false;
}

void MarkPause(Host& host, Thread& thread, Nanos since) {
  thread.link.LookForWork(host.link.tickets);
  if (thread.work.resumed != 0) return;
  since = std::max(since, thread.work.marked);
  Cut(host, thread, since);
  thread.work.attached = false;
  thread.work.resumed = std::max<Nanos>(since, 1);
}

void MarkResume(Thread& thread, Nanos time) {
  if (thread.work.resumed == 0) return;
  thread.work.resumed = std::max(time, thread.work.resumed);
  thread.work.idle_events += std::exchange(thread.work.events, {});
  thread.work.before_call = {};
}

void ShareSlice(Host& host, const Thread& thread, Job& job) {
  Nanos start = thread.work.marked;
  thread.sched.timeline.WalkBack(start, host.now, [&](Nanos, Nanos end, const Activity& activity) {
    if (activity.state == State::kSocket) start = end;
    return activity.state != State::kSocket;
  });
  AddSlice(host, job, thread.id, start, host.now);
}

void Loosen(Host& host, Thread& thread) {
  const OpenSlice& work = thread.work;
  // On an overflowed heap, a write costs a fault of its own.
  if (work.events == Tally() && work.idle_events == Tally() && work.before_call == Tally()) return;
  Job* job = thread.work.attached ? host.jobs.Find(thread.work.job) : nullptr;
  if (job != nullptr) job->events += std::exchange(thread.work.events, {});
  Unmatch(host, Unmatched::kBackground, thread.work.events);
  Unmatch(host, Unmatched::kBackground, thread.work.idle_events);
  thread.work.before_call = {};
}

void LeaveOutGreeting(Host& host, Thread& thread) {
  Unmatch(host, Unmatched::kSetUp, thread.work.events);
  thread.work.before_call = {};
}

void CloseSlice(Host& host, Thread& thread) {
  thread.work.before_call = thread.work.events;
  Cut(host, thread, host.now);
}

}  // namespace stitch::slice
