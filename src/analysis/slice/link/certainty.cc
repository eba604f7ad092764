#include "analysis/slice/link/certainty.h"

#include "analysis/slice/link/observer.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/outcome.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

constexpr std::array kRuleNames = {
    "unknown", "sequence",   "pool_turn",    "pipe",    "reply",        "runtime", "pointer",
    "task",    "unique_id",  "spawner",      "content", "oldest_alike", "pace",    "timer",
    "no_mark", "connection", "other_thread", "swap",    "hand_back",    "errand",  "wake",
    "owed",    "fork",       "after_reply",  "dealt",   "assigned"};
static_assert(kRuleNames.size() == static_cast<size_t>(Rule::kAssigned) + 1);

thread_local LinkObserver* observer = nullptr;

// How long a request may still be in a queue after its client has gone.
constexpr Nanos kAbandonedFor = 5 * kSecond;

// Whether what the hop's threads did can have been for nothing else, as far as the process goes. A
// pool's worker that drops a request leaves no mark between that one and its next.
bool MayProve(const Process& process, const OpenHop& open) {
  const bool pooled = open.writer != open.reader;
  return process.link.moves == 0 && !MayRelay(process, open) &&
         !(pooled && process.link.abandoned != 0 &&
           process.link.abandoned > open.read - kAbandonedFor);
}

bool IsProven(const Process& process, const OpenHop& hop, Nanos hop_end, const Job& job,
              const JudgedCall& made) {
  const OpenCall& call = *made.open;
  // A worker may keep the id of a request that is over.
  if (call.plan.named.hop == hop.self && call.plan.named.edge.Proves())
    return call.plan.named.edge.rule == Rule::kPointer || call.call.start <= hop_end;
  // A runtime's word holds for a call that was still out when the request's client left.
  const bool left = (hop.flags & kHopNoReply) && job.edge.rule == Rule::kRuntime;
  return job.edge.Proves() && (hop.reader >= kFirstTaskId || MayProve(process, hop)) &&
         job.link.confirmed && call.call.answered && (left ? call.call.start : made.end) <= hop_end;
}

// Whether facts have so far led from some request to the call. Its reply has yet to bear that out.
bool HasProvenOwner(const Host& host, const OpenCall& call) {
  Job& job = *host.jobs.Find(call.job);
  return call.plan.named.edge.Proves() || (job.edge.Proves() && HopOf(host, job) != nullptr);
}

// Whether its process works in ways that no event shows.
bool HasHiddenSteps(const Process& process, const OpenHop& hop) {
  // Its model came too late for this hop.
  const bool missed =
      Migrates(process) && !process.link.model.empty() && hop.plan.request.serial == 0;
  return hop.reader < kFirstTaskId && (process.link.uses_uring || missed);
}

bool TouchesGap(const Host& host, Nanos start, Nanos end) {
  return start <= host.last_gap && std::ranges::any_of(host.gaps, [&](const Interval& gap) {
           return gap.begin <= end && gap.end >= start;
         });
}

Doubts DoubtsOf(const Host& host, const Process& process, const OpenHop& open, Nanos end,
                std::span<const JudgedCall> calls) {
  Doubts doubts = open.doubts;
  bool rivalled = open.has_rival || open.objections.ToItsCalls();
  for (const JudgedCall& made : calls) {
    rivalled |= made.open->has_rival;
    if (IsUndecided(open, *made.open)) doubts.Add(Doubt::kGuessedOutcome);
    if (made.open->counted && process.link.has_ring && host.misses_rings)
      doubts.Add(Doubt::kHiddenSteps);
    if (made.open->shared) doubts.Add(Doubt::kUnsplit);
  }
  if (rivalled) doubts.Add(Doubt::kAmbiguous);
  if (open.objections.ToALack()) doubts.Add(Doubt::kUnclaimedCall);
  if (open.closer == Closer::kUnseen) doubts.Add(Doubt::kWhoLeftUnseen);
  if (HasHiddenSteps(process, open)) doubts.Add(Doubt::kHiddenSteps);
  if (TouchesGap(host, open.start, end)) doubts.Add(Doubt::kGap);
  return doubts;
}

// The flags of earlier releases each stand for several doubts.
uint8_t FlagsOf(Doubts doubts) {
  const auto any = [&](auto... some) { return (doubts.Has(some) || ...); };
  using enum Doubt;
  return (any(kGap) ? kHopTouchesGap : 0) | (any(kStartUnseen, kEndUnseen) ? kHopTruncated : 0) |
         (any(kUnsplit, kOutOfStep, kFramesLost, kHiddenSteps, kAmbiguous) ? kHopUnsplit : 0);
}

// Whether the doubts leave room for a proof of the call. One that the collector has named loses
// nothing by doubt of another.
bool AllowsProof(Doubts doubts, const OpenCall& call) {
  if (doubts.empty()) return true;
  if (call.plan.named.edge.Proves() && !call.has_rival) doubts.Remove(Doubt::kAmbiguous);
  return !(FlagsOf(doubts) & (kHopTouchesGap | kHopUnsplit));
}

}  // namespace

void ObserveLinks(LinkObserver* by) { observer = by; }

bool IsAccountedFor(const Host& host, const OpenCall& call) {
  return OnlySetsUp(call) || HasProvenOwner(host, call);
}

void NoteCall(Host& host, const Thread& thread, OpenCall& call) {
  LooseCalls& loose = host.processes[thread.info.process].link.loose;
  HasProvenOwner(host, call) ? loose.Remove(call) : loose.Add(call, host.now);
}

void Judge(Host& host, const OpenHop& open, Nanos end, std::span<JudgedCall> calls, Hop& hop) {
  const Process& process = host.processes[open.process];
  hop.doubts = DoubtsOf(host, process, open, end, calls);
  if (!hop.doubts.empty()) hop.flags |= FlagsOf(hop.doubts);
  bool all_proven = true;
  for (JudgedCall& made : calls) {
    const Job& job = *host.jobs.Find(made.open->job);
    made.proven = IsProven(process, open, end, job, made) && AllowsProof(hop.doubts, *made.open);
    all_proven &= made.proven;
    if (observer == nullptr) [[likely]]
      continue;
    const Naming& named = made.open->plan.named;
    const Rule rule = named.hop == open.self ? named.edge.rule : job.edge.rule;
    observer->Linked(made.open->call, kRuleNames[static_cast<size_t>(rule)]);
  }
  if (observer != nullptr) [[unlikely]]
    observer->Judged(open.link, open.objections);
  const auto excused = [&](Ref<OpenCall> ref) {
    const OpenCall* call = host.calls.Find(ref);
    return call != nullptr && IsAccountedFor(host, *call);
  };
  // With no frames, even where it begins and ends is inferred.
  hop.unproven =
      all_proven && hop.doubts.empty() &&
      (open.request < Request::kPartial || process.link.loose.Any(open.read, end, excused));
}

void KeepJudgement(Host& host, const OpenHop& open, std::span<const JudgedCall> calls) {
  LooseCalls& loose = host.processes[open.process].link.loose;
  for (const JudgedCall& made : calls) {
    if (made.proven) {
      loose.Remove(*made.open);
    } else if (made.open->listed == 0) {
      loose.Add(*made.open, made.open->call.start);
    }
  }
}

}  // namespace stitch::slice
