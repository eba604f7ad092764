#include "analysis/slice/link/unframed.h"

#include "analysis/slice/link/claim.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/relays.h"

namespace stitch::slice {
namespace {

// Whether the hop has nothing more to wait for than its turn to be answered.
bool IsDue(const Host& host, const Thread& thread, const OpenHop& hop, bool makes_calls) {
  const Job& first = *host.jobs.Find(hop.job);
  if (first.children.empty()) return !makes_calls || first.link.ticket <= thread.link.round;
  const auto unbegun = [&](Ref<Job> job) { return host.jobs.Find(job)->calls.empty(); };
  if (makes_calls && std::ranges::all_of(first.children, unbegun)) return false;
  return std::ranges::none_of(first.children,
                              [&](Ref<Job> job) { return host.jobs.Find(job)->waiting > 0; });
}

// The request that a pool's worker is answering. One that was woken for it took the last to come,
// and one that was busy took the oldest of those after its last.
OpenHop* HopOfWorker(Host& host, const Thread& worker, std::span<const Ref<OpenHop>> waiting,
                     bool makes_calls) {
  Job* job = worker.work.resumed == 0 ? CurrentJob(host, worker) : nullptr;
  OpenHop* own = job != nullptr ? HopOf(host, *job) : nullptr;
  if (own != nullptr && own->socket == worker.object) return own;
  // With nothing done since its last write, this is more of that reply.
  if (job == nullptr && worker.work.resumed == 0 && makes_calls) return nullptr;
  const ptrdiff_t before = worker.sched.timeline.Before(worker.link.freed);
  const bool woken = before >= 0 && worker.sched.timeline[before].activity.state >= State::kWait;
  OpenHop* found = nullptr;
  for (const Ref<OpenHop> ref : waiting) {
    OpenHop* hop = host.hops.Find(ref);
    if (hop == nullptr || !hop->serving || hop->let_go != 0 ||
        (!woken && hop->read < worker.link.answered))
      continue;
    if (found == nullptr || (woken && hop->read <= worker.link.freed)) found = hop;
  }
  return found;
}

// Whether the process leaves its replies to a pool, so that its loop writes only for the protocol.
bool PoolReplies(Host& host, const Process& process) {
  const Thread* writer = host.threads.Find(process.link.last_writer);
  return writer != nullptr && !writer->link.reads_requests && !Migrates(process) &&
         host.now - writer->link.freed < kSecond;
}

}  // namespace

bool HasCallsOfItsOwn(const Host& host, const Thread& thread) {
  const Job* job = thread.link.reads_requests ? nullptr : CurrentJob(host, thread);
  return job != nullptr && !job->calls.empty();
}

void ClaimForUnframedWrite(Host& host, Thread& thread, std::vector<Ref<OpenHop>>& waiting,
                           void (*done)(Host&, OpenHop&)) {
  Process& process = host.processes[thread.info.process];
  const bool makes_calls = process.link.habits.calls.mean > RecentMean::kOne / 4;
  const bool worker = !thread.link.reads_requests && !Migrates(process);
  const bool pooled = worker || PoolReplies(host, process);
  if (OpenHop* hop = worker ? HopOfWorker(host, thread, waiting, makes_calls) : nullptr) {
    ClaimForReply(host, thread, *hop);
    thread.link.answered = hop->read;
    done(host, *hop);
  }
  std::erase_if(waiting, [&](Ref<OpenHop> ref) {
    OpenHop* hop = host.hops.Find(ref);
    if (hop == nullptr || !hop->serving) return true;
    Job& first = *host.jobs.Find(hop->job);
    if (pooled ? !worker && first.link.ticket > thread.link.round
               : IsDue(host, thread, *hop, makes_calls)) {
      NoteRelay(host, thread, process, *hop);
      MarkOutput(host, thread, first);
      NoteReply(host, thread, *hop);
    } else if (hop->let_go == 0) {
      return false;
    }
    done(host, *hop);
    return true;
  });
}

}  // namespace stitch::slice
