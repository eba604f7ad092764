#include "analysis/slice/upkeep.h"

#include <algorithm>

#include "analysis/slice/exchange/tidy.h"
#include "analysis/slice/link/tidy.h"
#include "analysis/slice/path/delays.h"
#include "analysis/slice/path/path.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/sched/activity.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxThreads = 1 << 15;
constexpr size_t kMaxObjects = 1 << 16;
// Beyond this many objects, closed ones go at once rather than when their definitions lapse.
constexpr size_t kManyObjects = 1 << 11;
constexpr size_t kMaxSpans = 3 << 16;
constexpr size_t kMaxSpansPerTimeline = 1 << 15;
// In all the lists of inputs, or in all those of arrivals, messages and waiting hops and calls.
constexpr size_t kMaxListed = 1 << 18;
constexpr Nanos kSweepPeriod = 350 * kMillisecond;
constexpr Nanos kLapse = kDefinitionPeriod + kSecond;
// Events that no request has claimed for this long are background.
constexpr Nanos kLooseFor = kSecond;
constexpr Nanos kAbandonedAfter = 5 * kSecond;
constexpr int kMaxUnclaimedCalls = 1024;

// The earliest time that a hop's path may still have to explain.
Nanos FindHorizon(Host& host) {
  Nanos horizon = host.now;
  host.processes.ForEach([&](Process& process) { process.oldest_read = host.now; });
  const Nanos earliest = host.now - kLongestHop - kSecond;
  host.hops.ForEach([&](const OpenHop& hop) {
    horizon = std::min(horizon, std::max(hop.start, earliest));
    Nanos& oldest = host.processes[hop.process].oldest_read;
    oldest = std::min(oldest, std::max(hop.read, earliest));
    if (host.now - hop.read < kDefinitionPeriod) return;
    // Its endpoint's name is not defined again if no other request comes for it.
    if (Object* endpoint = host.objects.Find(hop.endpoint)) endpoint->seen = host.now;
  });
  host.processes.ForEach(ForgetLooseCalls);
  return std::min(horizon, TidyUnread(host));
}

// A job with no request can only be claimed by one that was read before the job's last step. A
// request that hangs must not keep all the background work of its process, though.
void DropUnclaimedJobs(Host& host, Nanos horizon) {
  host.jobs.ForEach([&](Job& job) {
    if (job.hop || job.parent) return;
    Process* process = host.processes.Find(job.process);
    Nanos oldest = process != nullptr ? process->oldest_read : horizon;
    const Thread* thread = host.threads.Find(job.thread);
    if (thread == nullptr || (thread->work.job != job.self && thread->link.lookups != job.self)) {
      oldest = job.last < host.now - kAbandonedAfter ? host.now : oldest;
    }
    if (std::ssize(job.calls) > kMaxUnclaimedCalls) {
      oldest = std::max(oldest, host.calls.Find(job.calls.end()[-kMaxUnclaimedCalls])->call.start);
    }
    for (const Ref<OpenCall> ref : job.calls) {
      const Call& call = host.calls.Find(ref)->call;
      if (process == nullptr || call.start >= oldest) break;
      process->background.Add(call.server);
    }
    if (job.last >= oldest) {
      if (job.start < oldest - kLooseFor) {
        Unmatch(host, Unmatched::kBackground, job.events);
        job.start = oldest;
      }
      return TrimJob(host, job, oldest);
    }
    Tally events = RemoveJob(host, job);
    Unmatch(host, Unmatched::kBackground, events);
  });
}

// The time before which entries must go for the table to be well within its limit.
template <typename T>
Nanos CutOff(const IdTable<T>& table, size_t limit) {
  if (table.size() <= limit) return -1;
  std::vector<Nanos> times;
  table.ForEach([&](const T& entry) { times.push_back(entry.seen); });
  std::ranges::nth_element(times, times.end() - limit * 3 / 4);
  return times.end()[-static_cast<ptrdiff_t>(limit * 3 / 4)];
}

// The timelines that a sweep has met.
class History {
 public:
  void Add(Timeline& timeline) {
    if (timeline.size() > Timeline::kFewestSpans) return long_.push_back(&timeline);
    in_short_ += timeline.size();
  }

  // Coarsens the longest first. Returns how many spans are left.
  size_t Limit() const {
    size_t limit = kMaxSpansPerTimeline;
    while (limit > Timeline::kFewestSpans && Total(limit) > kMaxSpans) limit /= 2;
    for (Timeline* timeline : long_) {
      while (timeline->size() > limit) timeline->Coarsen();
    }
    return Total(limit);
  }

 private:
  size_t Total(size_t limit) const {
    size_t sum = in_short_;
    for (const Timeline* timeline : long_) sum += std::min(timeline->size(), limit);
    return sum;
  }

  std::vector<Timeline*> long_;
  size_t in_short_ = 0;
};

// What a busy thread needs after each batch. Its history then stays in the cache.
void TidyActive(Host& host, Nanos horizon, Thread& thread) {
  if (host.now - thread.work.marked > kLooseFor) Loosen(host, thread);
  HistoryOf(thread).Forget(std::min(horizon, TrailHorizon(host, thread)));
}

void TidyThreads(Host& host, Nanos horizon, History& history) {
  const Nanos cut_off = CutOff(host.threads, kMaxThreads);
  size_t listed = 0;
  std::vector<std::pair<Timeline*, Nanos>> stale;  // Before that time, perhaps.
  const auto tidy = [&](Thread& thread) {
    const bool gone = thread.ended ||
                      ((!thread.info.traced || IsTask(thread)) && host.now - thread.seen > kLapse);
    const bool doomed = (gone && thread.seen < horizon - kLooseFor) || thread.seen <= cut_off;
    if (doomed || host.now - thread.work.marked > kLooseFor) Loosen(host, thread);
    if (doomed) return true;
    listed += thread.link.inputs.size();
    if (listed > kMaxListed) DropInputs(thread);
    Timeline& timeline = HistoryOf(thread);
    if (timeline.size() > 1) {
      stale.emplace_back(&timeline, std::min(horizon, TrailHorizon(host, thread)));
    } else {
      history.Add(timeline);
    }
    if (Object* awaited = thread.op == Op::kOther ? nullptr : host.objects.Find(thread.object)) {
      awaited->seen = host.now;
    }
    return false;
  };
  host.threads.RemoveIf(tidy, [&](const Thread& thread) {
    __builtin_prefetch(&thread.sched.timeline);
    __builtin_prefetch(&thread.link.inputs);
    __builtin_prefetch(&thread.info.traced);
  });
  for (size_t i = 0; i < stale.size(); ++i) {
    constexpr size_t kAhead = 8;
    if (i + 2 * kAhead < stale.size()) __builtin_prefetch(stale[i + 2 * kAhead].first);
    if (i + kAhead < stale.size()) stale[i + kAhead].first->FetchToForget();
    stale[i].first->Forget(stale[i].second);
    history.Add(*stale[i].first);
  }
}

void TidyObjects(Host& host, Nanos horizon, History& history) {
  const Nanos cut_off = CutOff(host.objects, kMaxObjects);
  const bool crowded = host.objects.size() > kManyObjects;
  size_t listed = 0;
  const auto tidy = [&](Object& object) {
    const Nanos quiet = host.now - object.seen;
    // An idle connection keeps what was learnt of it for much longer than a definition lasts.
    const Nanos lapse = object.closed && crowded ? kLooseFor / 4
                        : IsConnection(object.info) && object.user != 0 && !object.closed
                            ? 30 * kLapse
                            : kLapse;
    if (object.swept.dormant == object.seen && quiet <= lapse && object.seen > cut_off &&
        listed + object.swept.listed <= kMaxListed) {
      listed += object.swept.listed;
      return false;
    }
    const bool in_use = HasOpenExchange(host, object) ||
                        (object.info.kind == ObjectKind::kFutex && object.seen >= horizon);
    const size_t messages = TidyMessages(host, object.channel);
    const size_t lists = Listed(object) + messages;
    listed += lists;
    if ((quiet > lapse && !in_use) || object.seen <= cut_off ||
        (lists > 0 && listed > kMaxListed)) {
      LoosenArrivals(host, object);
      return true;
    }
    bool dormant = quiet > 0 && messages == 0;
    for (Timeline* holders : HistoryOf(object)) {
      if (holders->size() < 2) continue;
      holders->Forget(horizon);
      history.Add(*holders);
      dormant = false;
    }
    object.swept = {dormant ? object.seen : -1, static_cast<uint32_t>(lists)};
    return false;
  };
  host.objects.RemoveIf(tidy, [](const Object& object) {
    if (object.swept.dormant != object.seen) Prefetch(object);
  });
}

}  // namespace

void Tidy(Host& host, std::span<const MarkedBatch::Tail> active) {
  const Nanos horizon = FindHorizon(host);
  DropUnclaimedJobs(host, horizon);
  host.samples.Forget(horizon);
  ForgetTransfers(host, horizon);
  ForgetDelays(host, horizon);
  ForgetSums(host, horizon);
  ForgetOpenPaths(host);
  // A host may have tens of thousands of idle connections and threads, too many to visit after
  // every batch.
  const bool sweep = host.now - host.swept >= kSweepPeriod || host.objects.size() > kMaxObjects ||
                     host.threads.size() > kMaxThreads;
  if (!sweep) {
    for (const auto& [id, run] : active) {
      if (Thread* thread = host.threads.Find(id)) TidyActive(host, horizon, *thread);
    }
    return;
  }
  host.swept = host.now;
  History history;
  TidyThreads(host, horizon, history);
  TidyObjects(host, horizon, history);
  TidyHandles(host);
  host.spans = history.Limit();
  const bool crowded = host.processes.size() > kManyObjects;
  host.processes.RemoveIf([&](const Process& process) {
    return process.serving.empty() && !HasPlans(process) &&
           host.now - process.seen > (crowded ? 0 : 30 * kLapse);
  });
}

size_t EstimateMemory(const Host& host) {
  size_t sums = 0;
  for (const RunningSums& one : host.path.sums)
    sums += one.columns.size() * sizeof(Column) + 2 * one.marks * sizeof(Column::Mark);
  host.path.told.ForEach([&](const ToldPath& told) { sums += told.shares.size() * sizeof(Share); });
  // Vectors are half empty on average, and a timeline is cut only once half of it is stale.
  return sizeof host + host.threads.size() * sizeof(Thread) + host.objects.size() * sizeof(Object) +
         host.processes.size() * sizeof(Process) + host.hops.capacity() * sizeof(OpenHop) +
         host.jobs.capacity() * sizeof(Job) + host.calls.capacity() * sizeof(OpenCall) +
         host.slices * sizeof(Slice) + host.samples.size() * sizeof(Sample) +
         host.exchange.traces.size() * sizeof(NamedTrace) +
         host.path.readings.capacity() * sizeof(Reading) + 3 * host.spans * sizeof(Span) + sums;
}

void SettleLooseEvents(Host& host) {
  host.threads.ForEach([&](Thread& thread) { Loosen(host, thread); });
  host.objects.ForEach([&](Object& object) { LoosenArrivals(host, object); });
}

}  // namespace stitch::slice
