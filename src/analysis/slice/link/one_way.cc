#include "analysis/slice/link/one_way.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "analysis/slice/work/jobs.h"
#include "base/core/sorted.h"
#include "trace/event/window.h"

namespace stitch::slice {
namespace {

constexpr Nanos kLookAfter = 50 * kMillisecond;

// The time of the last step under `job`, or kNever while a call has no answer.
Nanos LastStep(const Host& host, const Job& job) {
  Nanos last = job.waiting > 0 ? kNever : job.last;
  for (const Ref<Job> child : job.children) {
    last = std::max(last, LastStep(host, *host.jobs.Find(child)));
  }
  return last;
}

// Since when a thread with no other request has been waiting for more on the hop's connection.
Nanos ListeningSince(const Thread& reader, const OpenHop& hop) {
  if (reader.link.juggles) return 0;
  if (reader.work.resumed != 0) return reader.link.drained == hop.socket ? reader.work.marked : 0;
  const bool reads = reader.op == Op::kRead || reader.op == Op::kPeek;
  return reads && reader.object == hop.socket ? reader.entered : 0;
}

bool AwaitsWork(Host& host, const Thread& thread, const Job* job) {
  if (thread.ended) return true;
  if (thread.sched.state == State::kWait) {
    const Object* awaited = host.objects.Find(thread.object);
    return awaited != nullptr && awaited->futex.feed;
  }
  return job == nullptr &&
         (thread.sched.state == State::kPipe || thread.sched.state == State::kPoll);
}

struct Candidate {
  OpenHop* hop = nullptr;
  Nanos since = 0;
};

// The hops whose readers have gone on without them.
std::vector<Candidate> FindCandidates(Host& host) {
  std::vector<Candidate> candidates;
  host.processes.ForEach([&](const Process& process) {
    for (const Ref<OpenHop> ref : process.serving) {
      OpenHop& hop = *host.hops.Find(ref);
      if (host.now - hop.read < kLookAfter) break;
      const Thread* reader = hop.let_go == 0 ? host.threads.Find(hop.reader) : nullptr;
      // One that was held until its client left or its process died stays a request.
      if (reader == nullptr || hop.hung_up - hop.read > kLookAfter + kFilingPeriod) continue;
      if (reader->link.answered > hop.last_read) hop.overtaken = std::min(hop.overtaken, host.now);
      if (hop.request == Request::kWhole && IsSurelyOwedAReply(hop)) continue;
      const Nanos since = hop.overtaken != kNever ? hop.last_read : ListeningSince(*reader, hop);
      if (since != 0 && LastStep(host, *host.jobs.Find(hop.job)) != kNever) {
        candidates.push_back({&hop, since});
      }
    }
  });
  return candidates;
}

}  // namespace

void FindOneWayMessages(Host& host) {
  const std::vector<Candidate> candidates = FindCandidates(host);
  if (candidates.empty()) return;
  // By process: when each worker that may be at a job was last free, and last awake.
  absl::flat_hash_map<Id, std::vector<Interval>> busy;
  absl::flat_hash_map<Id, std::vector<Nanos>> begun;  // When those that surely are at one began.
  absl::flat_hash_set<const OpenHop*> held;
  host.threads.ForEach([&](const Thread& thread) {
    Job* job = LiveJob(host, thread.work.job);
    if (thread.link.reads_requests ? thread.ended || thread.work.resumed != 0 ||
                                         thread.op == Op::kRead || thread.op == Op::kPeek
                                   : AwaitsWork(host, thread, job)) {
      return;
    }
    if (job != nullptr) held.insert(HopOf(host, *job));
    if (thread.link.reads_requests || thread.link.freed == 0) return;
    if (job != nullptr || thread.work.resumed != 0)
      begun[thread.info.process].push_back(thread.link.freed);
    busy[thread.info.process].push_back(
        {thread.link.freed, thread.sched.state == State::kWait ? thread.seen : host.now});
  });
  // Thousands of requests may wait for thousands of workers, so each is found by a search. A
  // worker's end becomes the latest of all that were free no later.
  for (auto& [process, times] : begun) std::ranges::sort(times);
  for (auto& [process, workers] : busy) {
    std::ranges::sort(workers, {}, &Interval::begin);
    for (size_t i = 1; i < workers.size(); ++i)
      workers[i].end = std::max(workers[i].end, workers[i - 1].end);
  }
  for (const auto& [hop, since] : candidates) {
    // A pool takes requests in order. By the time that a later one had its reply this one had been
    // taken, so a worker that has been free since does not have it, nor one that has slept all
    // along.
    const std::vector<Interval>& workers = busy[hop->process];
    const auto later = std::ranges::upper_bound(workers, hop->overtaken, {}, &Interval::begin);
    const bool may_have_it =
        later != workers.begin() && (hop->overtaken == kNever || later[-1].end >= hop->read);
    // A stream's reply may have been in another's write, so it takes more to hold one.
    const bool stream = MayHoldOthers(*hop) && hop->overtaken != kNever;
    const bool in_pool =
        stream ? !Between(begun[hop->process], hop->read, hop->overtaken + 1).empty() : may_have_it;
    if (!held.contains(hop) && !in_pool) hop->let_go = since;
  }
}

Nanos LetGoAt(const Host& host, const OpenHop& hop) {
  if (hop.let_go == 0 || IsSurelyOwedAReply(hop)) return 0;
  const Nanos last = LastStep(host, *host.jobs.Find(hop.job));
  return last == kNever ? 0 : std::max(last, hop.let_go);
}

}  // namespace stitch::slice
