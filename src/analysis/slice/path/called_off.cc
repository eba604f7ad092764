#include "analysis/slice/path/called_off.h"

#include <ranges>

#include "analysis/slice/link/routes.h"
#include "analysis/slice/path/transfers.h"

namespace stitch::slice {
namespace {

constexpr Code kCancelled = MakeCode(CodeFamily::kGrpc, 1);
constexpr Code kDeadlineExceeded = MakeCode(CodeFamily::kGrpc, 4);

// When a thread that was free as the request was read got work that outlasted the hop, or kNever.
Nanos TookWork(const Thread& thread, const OpenHop& open) {
  const Timeline& timeline = thread.sched.timeline;
  const ptrdiff_t index = timeline.Before(open.read);
  if (index < 0 || index + 1 == std::ssize(timeline)) return kNever;
  const Activity& rest = timeline[index].activity;
  const Nanos woken = timeline[index + 1].start;
  const bool was_free = rest.state == State::kUnborn
                            ? rest.other == open.reader
                            : thread.path.serves && rest.other != 0 &&
                                  (rest.state == State::kIdle || rest.state == State::kWait);
  if (!was_free || woken > std::min(open.last_read + kLongestPickUp, open.end)) return kNever;
  bool rested = false;
  timeline.WalkBack(woken, open.end, [&](Nanos, Nanos, const Activity& later) {
    rested = later.state >= State::kWait && later.object != 0 && later.object == rest.object &&
             later.awaited == rest.awaited;
    return !rested;
  });
  return rested ? kNever : woken;
}

// Another thread only awaits servers that the process calls in the background, and that are none
// of those which the endpoint is known to need.
bool IsBackground(Host& host, const Job& job, const OpenHop& open) {
  Process& process = host.processes[open.process];
  const ServerSet needed = OnlyHabitsOf(process, open).servers;
  return needed.bits != 0 && job.thread != open.reader && job.thread < kFirstTaskId &&
         !job.calls.empty() && job.children.empty() &&
         std::ranges::all_of(
             job.calls,
             [&](Ref<OpenCall> ref) {
               const Call& call = host.calls.Find(ref)->call;
               return (call.end == 0 || call.end > open.end) &&
                      process.background.MayHave(call.server) && !needed.MayHave(call.server);
             });
}

}  // namespace

bool WasCalledOff(const OpenHop& open) {
  return open.request == Request::kWhole &&
         (open.code == kCancelled || open.code == kDeadlineExceeded || ClientLeftUnanswered(open));
}

void LeaveBackgroundJobs(Host& host, const OpenHop& open) {
  std::vector<Job*> tree;
  CollectTree(host, *host.jobs.Find(open.job), tree);
  for (Job* job : tree) {
    if (IsBackground(host, *job, open)) Detach(host, *job);
  }
}

void EndOnItsWorker(Host& host, const OpenHop& open, Work& work) {
  const Thread* reader = host.threads.Find(open.reader);
  const Thread* writer = host.threads.Find(open.writer);
  if (reader == nullptr || IsTask(*reader) || !reader->link.juggles ||
      open.end - open.read < kLongWait)
    return;
  if (writer != nullptr && writer != reader) {
    if (writer->path.serves) return;
    std::erase_if(work.slices, [&](const Slice& slice) { return slice.thread == writer->id; });
    work.last_thread = reader->id;
  }
  Slice first = {kNever, open.end};
  host.threads.ForEach([&](const Thread& thread) {
    if (thread.info.process != open.process || thread.link.reads_requests) return;
    const Job* job = host.jobs.Find(thread.work.job);
    if (job != nullptr && IsBackground(host, *job, open)) return;
    const Nanos since = TookWork(thread, open);
    if (std::tie(since, thread.id) < std::tie(first.start, first.thread))
      first = {since, open.end, thread.id};
  });
  if (first.start == kNever) return;
  work.slices.push_back(first);
  work.last_thread = first.thread;
}

void NameUnendedSleep(Host& host, const OpenHop& open, Id worker, std::span<Share> shares) {
  Thread* thread = host.threads.Find(worker);
  const auto sleep = std::ranges::max_element(shares, {}, &Share::duration);
  if (thread == nullptr || worker == open.writer || sleep == shares.end() ||
      sleep->owner.actor != worker || sleep->owner.kind == Kind::kQueue ||
      sleep->owner.syscall == Segment::kNoSyscall)
    return;
  for (const Sample& sample : host.samples.Between(open.start, host.now) | std::views::reverse) {
    if (sleep->stack != 0) break;
    const Thread* other = host.threads.Find(sample.thread);
    if (other == nullptr || other->info.process != open.process) continue;
    const auto& [time, route, syscall] = other->path.outlasted;
    if (sample.begin < time && time < sample.end && route == open.route &&
        syscall == sleep->owner.syscall)
      sleep->stack = sample.stack;
  }
  thread->path.outlasted = {open.end, open.route, sleep->owner.syscall};
}

}  // namespace stitch::slice
