#include "analysis/slice/link/verdict.h"

#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/observer.h"
#include "analysis/slice/link/relays.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr std::array kRuleNames = {
    "unknown", "sequence",   "pool_turn",    "pipe",    "reply",        "runtime", "pointer",
    "task",    "unique_id",  "spawner",      "content", "oldest_alike", "pace",    "timer",
    "no_mark", "connection", "other_thread", "swap",    "hand_back",    "errand",  "wake",
    "owed",    "fork",       "after_reply",  "dealt",   "assigned"};
static_assert(kRuleNames.size() == static_cast<size_t>(Rule::kAssigned) + 1);

thread_local LinkObserver link_observer = nullptr;

// How long a request may still be in a queue after its client has gone.
constexpr Nanos kAbandonedFor = 5 * kSecond;
constexpr uint32_t kEnoughResults = 16;

// Whether what the hop's threads did can have been for nothing else, as far as the process goes. A
// pool's worker that drops a request leaves no mark between that one and its next.
bool MayProve(const Process& process, const OpenHop& open) {
  const bool pooled = open.writer != open.reader;
  return process.link.moves == 0 && !MayRelay(process, open) &&
         !(pooled && process.link.abandoned != 0 &&
           process.link.abandoned > open.read - kAbandonedFor);
}

// Whether the loop has passed over the results of calls that a pool made in the hop's time. A few
// among many requests are rather results that were posted late.
bool HasResultsLeftOver(Host& host, const Thread& loop, const OpenHop& hop) {
  constexpr uint32_t kLongestWay = 8;  // In polls, from a result to its reply.
  const size_t few = 1 + host.processes[hop.process].serving.size() / 8;
  size_t left = 0;
  return FindInput(host, loop, 0, [&](const Job& job) {
           const bool passed =
               job.link.finished < loop.link.dozed || loop.link.turn - job.link.turn > kLongestWay;
           return passed && job.link.finished >= hop.read && !job.parent && !job.calls.empty() &&
                  ++left > few;
         }) != nullptr;
}

// A loop's replies tell whose a pool's results are only if each request has one. That must show in
// many results, of which none was left over or went to a request that is younger than its call. A
// mistake moves every later result along, so all the requests in hand are rivals.
void CheckResults(Host& host, const Thread& loop, ProcessLink& link, OpenHop& hop) {
  if (loop.link.inbox != 0 && !hop.plan.pending && HasResultsLeftOver(host, loop, hop)) {
    hop.doubts.Add(Doubt::kUnclaimedCall);
    link.pool_credit = 0;
  }
  if (link.pool_guessed < hop.read || !loop.link.juggles) return;
  const auto too_old = [&](Ref<Job> job) { return !BeganAfter(host, *host.jobs.Find(job), hop); };
  if (std::ranges::any_of(host.jobs.Find(hop.job)->children, too_old)) link.pool_credit = 0;
  if (link.pool_credit < kEnoughResults) hop.doubts.Add(Doubt::kAmbiguous);
}

// Where calls are dealt by count, a request with an unusual number shows a mistake, which any other
// in hand may have had part in.
void CheckCount(Host& host, Process& process, OpenHop& hop) {
  const auto calls = static_cast<int32_t>(CountCalls(host, *host.jobs.Find(hop.job)));
  Learn(process, &hop, [&](Habits& of) { of.count.Note(calls); });
  const Usual usual = OnlyHabitsOf(process, hop).count;
  const bool dealt = process.link.dealt >= hop.read;
  if (dealt && !usual.Fits(calls)) process.link.miscounted = host.now;
  constexpr int32_t kNearlyAlways = 24;
  const bool odd = usual.RulesOut(calls) && usual.agreement > kNearlyAlways;
  if ((odd && process.serving.size() > 1) || (dealt && process.link.miscounted >= hop.read))
    hop.doubts.Add(Doubt::kAmbiguous);
}

}  // namespace

void ObserveLinks(LinkObserver observer) { link_observer = observer; }

bool IsProven(const Process& process, const OpenHop& hop, const Job& job, const OpenCall& call,
              Nanos end, Nanos hop_end) {
  const bool named = call.plan.named.hop == hop.self;
  if (link_observer != nullptr) [[unlikely]] {
    const Rule rule = named ? call.plan.named.edge.rule : job.edge.rule;
    link_observer(call.call, kRuleNames[static_cast<size_t>(rule)]);
  }
  // A worker may keep the id of a request that is over.
  if (named && call.plan.named.edge.Proves())
    return call.plan.named.edge.rule == Rule::kPointer || call.call.start <= hop_end;
  // A runtime's word holds for a call that was still out when the request's client left.
  const bool left = (hop.flags & kHopNoReply) && job.edge.rule == Rule::kRuntime;
  return job.edge.Proves() && (hop.reader >= kFirstTaskId || MayProve(process, hop)) &&
         job.link.confirmed && call.call.answered && (left ? call.call.start : end) <= hop_end;
}

void NoteGuess(Host& host, const Thread& thread, const Job& job, const OpenCall& call) {
  Process& process = host.processes[thread.info.process];
  if (process.serving.size() < 2 || thread.link.foretold) return;
  process.link.guessed = host.now;
  if (thread.link.posts) process.link.pool_guessed = host.now;
  if ((job.edge.rule == Rule::kOwed || job.edge.rule == Rule::kDealt) &&
      call.plan.call.at.time == 0)
    process.link.dealt = host.now;
}

bool NoteResult(Host& host, const Thread& worker, const Job& job) {
  if (job.calls.empty()) return true;
  Process& process = host.processes[worker.info.process];
  ProcessLink& link = process.link;
  const bool named = host.calls.Find(job.calls.back())->plan.named.Binds();
  const bool odd = !named && link.pool_named.Fits(1);
  link.pool_named.Note(named);
  if (named || process.serving.size() < 2) return true;
  link.pool_guessed = host.now;
  // The collector has yet to read a new thread. Otherwise such a call is rather for no request.
  link.pool_credit = odd && !worker.link.named ? 0 : std::min(link.pool_credit + 1, kEnoughResults);
  return !odd;
}

void NoteServed(Host& host, Process& process, OpenHop& hop) {
  ProcessLink& link = process.link;
  if (link.dealt != 0 || link.has_helpers) CheckCount(host, process, hop);
  hop.plan.contested = link.guessed >= hop.read && AsksForReply(hop);
  if (hop.plan.contested && host.jobs.Find(hop.job)->children.empty()) link.starved = host.now;
  const Thread* loop = hop.writer == hop.reader ? host.threads.Find(hop.reader) : nullptr;
  if (loop != nullptr) CheckResults(host, *loop, link, hop);
}

void CheckFinalCount(Host& host, OpenHop& hop) {
  constexpr uint32_t kEnoughHops = 8;
  constexpr int32_t kMostly = 12;
  Process& process = host.processes[hop.process];
  ProcessLink& link = process.link;
  if (link.seasoned == kNever && ++link.contested == kEnoughHops) link.seasoned = hop.end;
  const auto calls = static_cast<int32_t>(CountCalls(host, *host.jobs.Find(hop.job)));
  const Usual usual = OnlyHabitsOf(process, hop).final_count;
  // Until a process has shown its ways, a request with no call may have lost it to one with
  // several.
  const bool uneven = calls == 0 || (calls > 1 && link.starved >= hop.read);
  if ((hop.read < link.seasoned && uneven) || (usual.RulesOut(calls) && usual.agreement > kMostly))
    hop.doubts.Add(Doubt::kAmbiguous);
  Learn(process, &hop, [&](Habits& of) { of.final_count.Note(calls); });
}

bool HasHiddenSteps(const Process& process, const OpenHop& hop) {
  // Its model came too late for this hop.
  const bool missed =
      Migrates(process) && !process.link.model.empty() && hop.plan.request.serial == 0;
  return hop.reader < kFirstTaskId && (process.link.uses_uring || missed);
}

}  // namespace stitch::slice
