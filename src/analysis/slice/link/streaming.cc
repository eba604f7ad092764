#include "analysis/slice/link/streaming.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <vector>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// Whether the job may be for a reply that was last written at `since`.
bool MayBeStreams(const Host& host, const Thread& thread, const Job& job, Nanos since) {
  if (!IsStray(job) || job.calls.empty()) return false;
  const Call& first = host.calls.Find(job.calls[0])->call;
  return first.start >= since && !(thread.link.own_timer && first.server == thread.link.timer_peer);
}

// A download may be given a call before its pace shows. If it then needs none for far longer than
// it had run by then, that was not its own either.
void DisownEarlyGuess(Host& host, const OpenHop& hop) {
  const Job& first = *host.jobs.Find(hop.job);
  const auto early = [&](Ref<Job> ref) {
    const Job& job = *host.jobs.Find(ref);
    const bool guessed = ref != first.children[0] || job.edge.rule != Rule::kAfterReply;
    return guessed && job.start > hop.replied && job.waiting == 0 &&
           host.now - job.last > std::max(kStall, 2 * (job.last - hop.replied));
  };
  if (!std::ranges::all_of(first.children | std::views::reverse, early)) return;
  const auto jobs = first.children;
  for (const Ref<Job> job : jobs) Attach(host, *host.jobs.Find(job), nullptr, Rule::kTimer);
}

}  // namespace

Job* FindStreamedAnswer(Host& host, const Thread& thread, OpenHop& hop) {
  // One that has yet to begin its reply has the better claim, and its own rules.
  const std::vector<Ref<OpenHop>>& serving = host.processes[hop.process].serving;
  const Nanos rival = serving.empty() ? kNever : host.hops.Find(serving[0])->read;
  const auto fits = [&](const Job& job) {
    return MayBeStreams(host, thread, job, hop.end) &&
           host.calls.Find(job.calls[0])->call.start < rival;
  };
  if (GoesOnByItself(thread, hop)) {
    DisownEarlyGuess(host, hop);
    return nullptr;
  }
  Job* answer = FindInput(
      host, thread, 0, [&](const Job& job) { return job.last >= thread.link.idled && fits(job); });
  // A download goes on at its own pace, so it shows nothing of a call that the loop has slept on.
  // That is rather one that another request left behind its reply.
  const Flow flow = FlowOf(host, hop);
  const bool own_pace = flow.steady && (flow.bounded || thread.link.rang);
  if (answer == nullptr && (thread.link.freed <= hop.end || !own_pace))
    answer = FindInput(host, thread, 0, fits);
  const bool unaided =
      answer == nullptr && flow.steady && (hop.plan.self_paced || thread.link.idled > hop.end);
  hop.plan.self_paced = unaided && (thread.link.rang || !HasCalls(host, hop.job));
  return answer;
}

void LeaveCallsToStalls(Host& host, OpenHop& hop) {
  Thread* loop =
      hop.replied != 0 && hop.end > hop.replied ? host.threads.Find(hop.writer) : nullptr;
  if (loop == nullptr) return;
  std::vector<OpenCall*> out;
  ForEachCall(host, hop.job, [&](OpenCall& open) {
    if (open.call.end == 0 && !OnlySetsUp(open) && open.call.start > hop.replied &&
        open.thread == loop->id && !open.plan.named.Binds() &&
        !host.jobs.Find(open.job)->edge.Proves())
      out.push_back(&open);
  });
  for (OpenCall* open : out) {
    bool awaited = false;
    host.hops.ForEach([&](const OpenHop& other) {
      awaited |= other.streaming && !other.closed && other.writer == loop->id &&
                 other.end < open->call.start && open->call.start - other.end < kStall &&
                 CallOut(host, other) == nullptr;
    });
    if (!awaited) continue;
    MoveCall(host, *open, AddJob(host, *loop, nullptr, Rule::kTimer));
    hop.objections.Add(Objection::kStray);
  }
}

void ClaimForStalls(Host& host) {
  std::vector<std::tuple<Id, Nanos, Ref<Job>>> stalled;  // By writer and time, as is `out`.
  host.hops.ForEach([&](const OpenHop& hop) {
    if (IsStalled(host, hop) && CallOut(host, hop) == nullptr)
      stalled.emplace_back(hop.writer, hop.end, hop.job);
  });
  if (stalled.empty()) return;
  decltype(stalled) out;
  host.jobs.ForEach([&](const Job& job) {
    if (IsStray(job) && job.waiting > 0)
      out.emplace_back(job.thread, host.calls.Find(job.calls[0])->call.start, job.self);
  });
  std::ranges::sort(stalled);
  std::ranges::sort(out);
  auto next = out.begin();
  for (const auto& [writer, end, first] : stalled) {
    next = std::lower_bound(next, out.end(), std::tuple(writer, end, Ref<Job>()));
    if (next == out.end()) return;
    const auto& [caller, start, ref] = *next;
    const Thread* thread = host.threads.Find(caller);
    Job& job = *host.jobs.Find(ref);
    const bool as_long = start - end < kStall && host.now - start >= kStall;
    if (caller != writer || !as_long || thread == nullptr || !MayBeStreams(host, *thread, job, end))
      continue;
    Attach(host, job, host.jobs.Find(first), Rule::kDealt);
    ++next;
  }
}

}  // namespace stitch::slice
