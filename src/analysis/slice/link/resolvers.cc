#include "analysis/slice/link/resolvers.h"

#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/notes.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {

OpenCall* StartLookup(Host& host, Thread& thread, Object& socket, Job* beside) {
  if (!IsHelper(thread) || !thread.link.posts || IsTask(thread)) {
    Job* job = beside != nullptr ? beside : JobForCall(host, thread, {socket, 0, 0, true});
    return job != nullptr ? &StartCall(host, thread, socket, *job, thread.entered) : nullptr;
  }
  Process& process = host.processes[thread.info.process];
  if (process.serving.empty()) return nullptr;
  process.link.has_resolvers = true;
  Job* job = host.jobs.Find(thread.link.lookups);
  if (job == nullptr || job->last < thread.link.fed)
    job = &AddJob(host, thread, nullptr, Rule::kErrand);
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
  if (Job* lookups = host.jobs.Find(std::exchange(worker.link.lookups, {})))
    Attach(host, *lookups, &job, Rule::kErrand);
}

void FollowLookups(Host& host, Thread& thread, OpenCall& call) {
  call.lookups = std::exchange(thread.link.lookups, {});
  if (thread.link.inbox == 0) return;
  Job* errand = FindInput(host, thread, 0, [&](const Job& job) {
    return IsErrand(job) && !job.children.empty() && job.last >= thread.link.idled;
  });
  if (errand == nullptr) return;
  errand->link.ticket = 0;
  call.lookups = errand->children[0];
}

void AdoptLookups(Host& host, OpenHop& hop) {
  if (!host.processes[hop.process].link.has_resolvers) return;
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
