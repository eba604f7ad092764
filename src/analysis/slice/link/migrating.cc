#include "analysis/slice/link/migrating.h"

#include <algorithm>

#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"

namespace stitch::slice {
namespace {

constexpr size_t kNeighbours = 64;

struct Standing {
  size_t calls = 0;
  size_t waiting = 0;
  Nanos last = 0;  // Its latest input.
};

Standing StandingOf(const Host& host, const OpenHop& hop) {
  Standing standing = {.last = hop.read};
  for (const Ref<Job> ref : host.jobs.Find(hop.job)->children) {
    const Job& job = *host.jobs.Find(ref);
    standing.calls += job.calls.size();
    standing.waiting += job.waiting;
    if (job.waiting == 0) standing.last = std::max(standing.last, job.last);
  }
  return standing;
}

// Whether a helper made the call. If it does not stay for the answer, it is no blocking worker.
bool WasTask(Host& host, const OpenCall& call) {
  const Thread* caller = host.threads.Find(call.thread);
  return caller != nullptr && TakesTasks(host, *caller);
}

}  // namespace

void NoteAnswer(Host& host, Process& process, const Thread& thread, const OpenCall& call) {
  const bool moved = call.thread != thread.id && !call.shared &&
                     (thread.link.reads_requests || WasTask(host, call));
  // An answer that comes late is sometimes read by the connection's next user, in any process.
  // No helper is seen to get tasks while calls are dealt, so only a caller's own read counts
  // against.
  const int change = moved ? kMovesToMigrate * 2 / 3
                     : call.thread != thread.id && !call.shared && Migrates(process) ? 0
                                                                                     : -1;
  process.link.moves = std::clamp(process.link.moves + change, 0, 32 * kMovesToMigrate);
}

Job* DealCall(Host& host, Thread& thread, Process& process, uint32_t checked_for) {
  Habits& habits = process.link.habits;
  Job* const current = thread.work.attached ? CurrentJob(host, thread) : nullptr;
  const OpenHop* const own = current != nullptr ? HopOf(host, *current) : nullptr;
  const OpenHop* best = nullptr;
  Standing chosen;
  std::tuple<int, Nanos> best_rank;
  // Those that are owed a call are mostly the newest, so the search ends soon after the last of
  // them.
  size_t satisfied = 0;
  for (auto ref = process.serving.rbegin();
       ref != process.serving.rend() && satisfied < kNeighbours; ++ref) {
    const OpenHop& hop = *host.hops.Find(*ref);
    const Standing standing = StandingOf(host, hop);
    const bool owed = standing.calls < std::max<size_t>(habits.calls.Rounded(), 1);
    satisfied += owed ? 0 : 1;
    const bool able = standing.waiting == 0;
    const bool next = &hop == own && standing.waiting == 0;
    const std::tuple rank((checked_for != 0 && hop.plan.request.serial == checked_for ? 8 : 0) +
                              (owed ? 4 : 0) + (able ? 2 : 0) + (next ? 1 : 0),
                          owed ? -standing.last : standing.last);
    if (best == nullptr || rank > best_rank)
      std::tie(best, chosen, best_rank) = std::tuple(&hop, standing, rank);
  }
  if (best == nullptr) return nullptr;
  Job& job = AddJob(host, thread, host.jobs.Find(best->job), Rule::kDealt);
  // Nothing marks where a stage's worker left its last request for this one.
  if (thread.work.attached && !thread.link.reads_requests) ShareSlice(host, thread, job);
  return &job;
}

}  // namespace stitch::slice
