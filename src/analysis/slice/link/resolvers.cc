#include "analysis/slice/link/resolvers.h"

#include "analysis/slice/link/notes.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {

OpenCall* StartLookup(Host& host, Thread& thread, Object& socket, Job* beside) {
  if (!IsHelper(thread) || !thread.link.posts || IsTask(thread)) {
    Job* job = beside != nullptr ? beside : JobForCall(host, thread, {socket, 0, 0, true});
    return job != nullptr ? &StartCall(host, thread, socket, *job, thread.entered) : nullptr;
  }
  Process& process = host.processes[thread.info.process];
  if (process.serving.empty()) return nullptr;
  Job* job = host.jobs.Find(thread.link.lookups);
  if (job == nullptr || job->last < thread.link.fed) {
    job = &AddJob(host, thread, nullptr, Rule::kErrand);
    constexpr size_t kMostKept = 64;
    std::vector<Ref<Job>>& latest = process.link.lookups;
    if (latest.size() == kMostKept) latest.erase(latest.begin());
    latest.push_back(job->self);
  }
  thread.link.lookups = job->self;
  job->last = host.now;
  OpenCall& lookup = AddCall(host, thread, *job, thread.entered);
  lookup.call.server = socket.info.remote;
  return &lookup;
}

void NoteLookedUp(Host& host, Thread& thread, const Object& socket, OpenCall& lookup) {
  if (lookup.job != thread.link.lookups) return NoteAnswerRead(host, thread, socket, lookup);
  host.jobs.Find(lookup.job)->last = host.now;
}

void HandBackLookups(Host& host, Thread& worker, Job& job) {
  Job* lookups = host.jobs.Find(std::exchange(worker.link.lookups, {}));
  if (lookups == nullptr) return;
  lookups->last = host.now;
  Attach(host, *lookups, &job, Rule::kErrand);
}

void FollowLookups(Host& host, Thread& thread, OpenCall& call) {
  call.lookups = std::exchange(thread.link.lookups, {});
  if (thread.link.inbox == 0 || thread.op != Op::kConnect) return;
  // One write may tell of several results. A loop does not sleep with any in hand.
  // It goes on from them in the order in which they ended.
  Ref<Job>* first = nullptr;
  Nanos ended = kNever;
  for (Ref<Job>& ref : host.processes[thread.info.process].link.lookups) {
    const Job* job = host.jobs.Find(ref);
    if (job != nullptr && job->waiting == 0 && job->last >= thread.link.dozed && job->last < ended)
      std::tie(first, ended) = std::pair(&ref, job->last);
  }
  if (first != nullptr) call.lookups = std::exchange(*first, {});
}

void AdoptLookups(Host& host, OpenHop& hop) {
  if (host.processes[hop.process].link.lookups.empty()) return;
  Job& first = *host.jobs.Find(hop.job);
  std::vector<Job*> tree;
  CollectTree(host, first, tree);
  for (const Job* job : tree) {
    for (const Ref<OpenCall> call : job->calls) {
      if (Job* lookups = host.jobs.Find(host.calls.Find(call)->lookups))
        Attach(host, *lookups, &first, Rule::kErrand);
    }
  }
}

}  // namespace stitch::slice
