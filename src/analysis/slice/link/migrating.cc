#include "analysis/slice/link/migrating.h"

#include <algorithm>
#include <span>

#include "analysis/slice/link/helpers.h"
#include "analysis/slice/link/inputs.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxCallsTraded = 16;
constexpr size_t kNeighbours = 64;
constexpr Nanos kJustRead = 500 * kMicrosecond;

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

// The open requests that were read at about the same time, and so may have been mixed up with it.
std::span<const Ref<OpenHop>> NeighboursOf(const Process& process, const OpenHop& hop) {
  const size_t index = std::ranges::find(process.serving, hop.self) - process.serving.begin();
  const auto later = std::span(process.serving).subspan(index - std::min(index, kNeighbours / 2));
  return later.first(std::min(later.size(), kNeighbours));
}

// How well the job would do as a part of a hop that is being answered.
int Fitness(const Host& host, const Habits& habits, const Job& job, const OpenHop& hop) {
  if (job.calls.empty() || job.waiting > 0 || !BeganAfter(host, job, hop)) return 0;
  return habits.growth.RulesOut(Growth(host, job, hop)) ? 1 : 2;
}

// The job of another request that would do better for `hop` than its own `job`, if there is one.
Job* FindBetter(const Host& host, const Process& process, const OpenHop& hop, const Job* job) {
  Job* best = nullptr;
  int best_fitness = job != nullptr ? Fitness(host, process.link.habits, *job, hop) : 0;
  for (const Ref<OpenHop> ref : NeighboursOf(process, hop)) {
    const OpenHop& other = *host.hops.Find(ref);
    if (&other == &hop || (job != nullptr && !BeganAfter(host, *job, other))) continue;
    for (const Ref<Job> child : host.jobs.Find(other.job)->children) {
      Job& candidate = *host.jobs.Find(child);
      const int fitness = Fitness(host, process.link.habits, candidate, hop);
      if (fitness > best_fitness ||
          (best != nullptr && fitness == best_fitness && candidate.last > best->last)) {
        std::tie(best, best_fitness) = std::pair(&candidate, fitness);
      }
    }
  }
  return best;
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
  const int change = moved ? kMovesToMigrate * 2 / 3 : -1;
  process.link.moves = std::clamp(process.link.moves + change, 0, 32 * kMovesToMigrate);
}

Job* DealCall(Host& host, Thread& thread, Process& process) {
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
    const bool able =
        standing.waiting == 0 || habits.rhythm.OddsOfFanOut(standing.calls) != Odds::kRemote;
    const bool next = &hop == own && standing.waiting == 0;
    const std::tuple rank((owed ? 4 : 0) + (able ? 2 : 0) + (next ? 1 : 0),
                          owed ? -standing.last : standing.last);
    if (best == nullptr || rank > best_rank)
      std::tie(best, chosen, best_rank) = std::tuple(&hop, standing, rank);
  }
  if (best == nullptr) return nullptr;
  if (process.serving.size() == 1) {
    if (chosen.waiting > 0) habits.rhythm.NoteFanOut(chosen.calls);
    habits.rhythm.NoteCall(chosen.calls + 1);
  }
  Job& job = AddJob(host, thread, host.jobs.Find(best->job), Rule::kDealt);
  // Nothing marks where a stage's worker left its last request for this one.
  if (thread.work.attached && !thread.link.reads_requests) ShareSlice(host, thread, job);
  return &job;
}

void TradeCalls(Host& host, Thread& thread, Process& process, OpenHop& hop) {
  Job& first = *host.jobs.Find(hop.job);
  const auto own = first.children;
  for (const Ref<Job> ref : std::span(own).first(std::min(own.size(), kMaxCallsTraded))) {
    Job& job = *host.jobs.Find(ref);
    if (job.calls.empty()) continue;
    if (process.serving.size() == 1) process.link.habits.growth.Note(Growth(host, job, hop));
    if (Job* better = FindBetter(host, process, hop, &job)) {
      Attach(host, job, host.jobs.Find(better->parent), Rule::kDealt);
      Attach(host, *better, &first, Rule::kDealt);
    }
  }
  // The answer that the thread has just read is what it is replying to.
  Job* current = thread.work.attached ? CurrentJob(host, thread) : nullptr;
  if (current == nullptr || !current->parent || current->parent == first.self ||
      Fitness(host, process.link.habits, *current, hop) < 2) {
    return;
  }
  Job* from = host.jobs.Find(current->parent);
  const OpenHop* other = HopOf(host, *current);
  const Standing standing = StandingOf(host, hop);
  if (standing.calls >= process.link.habits.calls.Rounded()) {
    const auto surplus =
        std::ranges::find_if(first.children.rbegin(), first.children.rend(), [&](Ref<Job> ref) {
          return other != nullptr && BeganAfter(host, *host.jobs.Find(ref), *other);
        });
    if (surplus == first.children.rend() || host.now - standing.last < kJustRead) return;
    Attach(host, *host.jobs.Find(*surplus), from, Rule::kDealt);
  }
  Attach(host, *current, &first, Rule::kDealt);
}

}  // namespace stitch::slice
