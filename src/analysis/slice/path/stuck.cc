#include "analysis/slice/path/stuck.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "analysis/graph/host_window.h"
#include "analysis/slice/connections.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

struct Workers {
  std::vector<const Thread*> busy;
  size_t dealt = 0;
};

// A worker that waits for work sleeps on a futex that is no lock, or on its feed.
bool LooksIdle(const Thread& thread, const Job* job) {
  return thread.ended || thread.sched.state == State::kIdle ||
         (job == nullptr &&
          (thread.sched.state == State::kWait || thread.sched.state == State::kPipe ||
           thread.sched.state == State::kPoll));
}

// Only a wake ties it to a request, and it is asleep again for nothing known, as a compiler's is.
bool HasDozedOff(Host& host, const Thread& thread) {
  const Job* job = host.jobs.Find(thread.work.job);
  return job != nullptr && job->link.prompted && thread.sched.state == State::kWait &&
         thread.sched.awaited == Awaited::kUnknown;
}

// The thread that wrote last, if it has turned to nothing else.
const Thread* WorkerInReply(Host& host, const OpenHop& hop) {
  const Thread* writer = host.threads.Find(hop.writer);
  Job* job =
      writer != nullptr && writer->work.resumed == 0 ? host.jobs.Find(writer->work.job) : nullptr;
  return job != nullptr && HopOf(host, *job) == &hop ? writer : nullptr;
}

// Long polls must not crowd out another endpoint's hang. The oldest tell how long that has lasted,
// and the newest are the callees of the requests that time out now. Where many endpoints hang, each
// keeps fewer.
std::vector<Stuck> BothEndsOfEachEndpoint(std::span<const Stuck> by_age) {
  constexpr size_t kMostOfAll = 4 * kMostOpenHops;
  struct Counts {
    size_t older = 0;
    size_t newer = 0;
  };
  absl::flat_hash_map<std::pair<uint16_t, uint64_t>, Counts> endpoints;
  const auto counts_of = [&](const Stuck& one) -> Counts& {
    return endpoints[{one.hop->server.port, one.hop->route}];
  };
  for (const Stuck& one : by_age) ++counts_of(one).newer;
  std::vector<std::pair<size_t, size_t>> ranked;  // From the nearer end, and among all.
  for (size_t i = 0; i < by_age.size(); ++i) {
    Counts& counts = counts_of(by_age[i]);
    const size_t rank = std::min(counts.older++, --counts.newer);
    if (rank < kMostOpenHops) ranked.emplace_back(rank, i);
  }
  std::ranges::sort(ranked);
  ranked.resize(std::min(ranked.size(), kMostOfAll));
  std::ranges::sort(ranked, {}, &std::pair<size_t, size_t>::second);
  std::vector<Stuck> kept;
  kept.reserve(ranked.size());
  for (const auto& [rank, i] : ranked) kept.push_back(by_age[i]);
  return kept;
}

// A request whose answer its loop leaves unread waits for that loop, and no longer for its callee.
void FindUnreadAnswers(Host& host, std::span<Stuck> stuck) {
  absl::flat_hash_map<uint64_t, Nanos> arrived;  // By connection.
  for (const Id id : host.exchange.unread) {
    const Object* object = host.objects.Find(id);
    if (object == nullptr || object->info.accepted || ArrivalsAt(*object).empty()) continue;
    const Nanos time = ArrivalsAt(*object)[0].time;
    if (host.now - time >= kLongestPickUp) arrived[object->info.key] = time;
  }
  for (Stuck& entry : stuck) {
    const OpenCall* out = CallOut(host, *entry.hop);
    const Thread* caller = out != nullptr ? host.threads.Find(out->thread) : nullptr;
    if (caller == nullptr || !caller->link.juggles) continue;
    // So does any while another's call blocks the loop: not every answer or connect is remembered.
    if (caller->sched.state == State::kSocket && !IsTask(*caller) && entry.worker != caller &&
        host.now - caller->entered >= kLongestPickUp) {
      entry.answered = caller->entered;
    }
    const auto at = arrived.find(out->call.link.connection);
    if (at != arrived.end() && at->second > out->call.start) entry.answered = at->second;
  }
}

}  // namespace

std::vector<Stuck> FindStuckHops(Host& host) {
  std::vector<Stuck> stuck;
  host.hops.ForEach([&](OpenHop& hop) {
    if (host.now - hop.start >= kStuckAfter && IsAwaited(host, hop)) stuck.push_back({&hop});
  });
  if (stuck.empty()) return stuck;
  std::ranges::sort(stuck, {}, [](const Stuck& entry) { return entry.hop->self.serial; });

  absl::flat_hash_map<const OpenHop*, const Thread*> known;
  absl::flat_hash_map<Id, Workers> pools;
  host.threads.ForEach([&](const Thread& thread) {
    Job* job = LiveJob(host, thread.work.job);
    if (const OpenHop* hop = job != nullptr ? HopOf(host, *job) : nullptr) {
      const Thread*& worker = known[hop];
      // A dispatcher keeps the last request that it read as its job.
      const bool dispatched =
          !thread.link.replies && thread.link.reads_requests && thread.work.resumed != 0;
      // A task that is parked has no thread at all.
      if (HasDozedOff(host, thread) && Migrates(host.processes[hop->process])) return;
      // A thread that it once woke, as a compiler's, may have run since.
      const auto rank = [&](const Thread& one) {
        return std::tuple(SleepsForALock(one), !HasDozedOff(host, one), one.work.marked);
      };
      if (!dispatched && !thread.ended && (worker == nullptr || rank(thread) > rank(*worker)))
        worker = &thread;
    } else if (!thread.link.reads_requests && (thread.link.replies || thread.link.posts) &&
               !LooksIdle(thread, job)) {
      pools[thread.info.process].busy.push_back(&thread);
    }
  });
  for (auto& [process, pool] : pools) {
    std::ranges::sort(pool.busy, {}, [&](const Thread* thread) {
      const Job* job = LiveJob(host, thread->work.job);
      return std::pair(
          job != nullptr ? job->start : std::max(thread->work.marked, thread->work.resumed),
          thread->id);
    });
  }
  for (Stuck& entry : stuck) {
    if (!entry.hop->serving) {
      entry.worker = WorkerInReply(host, *entry.hop);
      continue;
    }
    entry.worker = known[entry.hop];
    Workers& pool = pools[entry.hop->process];
    if (entry.worker != nullptr || pool.busy.empty()) continue;
    entry.queued = pool.dealt >= pool.busy.size();
    entry.worker = pool.busy[pool.dealt++ % pool.busy.size()];
  }
  stuck = BothEndsOfEachEndpoint(stuck);
  FindUnreadAnswers(host, stuck);
  return stuck;
}

}  // namespace stitch::slice
