#include "analysis/slice/link/counts.h"

#include <ranges>

#include "analysis/slice/link/charges.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/rivals.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/streaming.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr uint32_t kEnoughResults = 16;
// The order of two threads' steps says nothing if they are closer than this.
constexpr Nanos kCallsRace = 100 * kMicrosecond, kAnswersRace = 30 * kMicrosecond;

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
  if (loop.link.inbox != 0 && !hop.plan.pending && HasResultsLeftOver(host, loop, hop))
    link.pool_credit = 0;
  if (link.pool_guessed < hop.read || !loop.link.juggles) return;
  const auto too_old = [&](Ref<Job> job) { return !BeganAfter(host, *host.jobs.Find(job), hop); };
  if (std::ranges::any_of(host.jobs.Find(hop.job)->children, too_old)) link.pool_credit = 0;
  if (link.pool_credit < kEnoughResults) hop.objections.Add(Objection::kPool);
}

bool IsGuessed(const Host& host, const Process& process, const OpenCall& open) {
  return open.plan.named.edge.rule == Rule::kUnknown && open.plan.hint == 0 &&
         (Migrates(process) || !host.jobs.Find(open.job)->edge.Proves());
}

// Two workers that call at the same moment may have taken their requests in either order. Only the
// order of the replies is then left to go by. Returns the other request if that fails too.
OpenHop* RivalInRace(const Host& host, const Process& process, const OpenHop& hop,
                     const OpenCall& own) {
  const OpenCall* racer = host.calls.Find(own.racer);
  OpenHop* other = racer != nullptr ? HopOf(host, *host.jobs.Find(racer->job)) : nullptr;
  if (other == nullptr || other == &hop || !IsGuessed(host, process, *racer)) return nullptr;
  const auto may_go = [](const OpenCall& open, const OpenHop& from, const OpenHop& to) {
    return open.plan.answer.at.thread != from.writer && open.call.start >= to.read &&
           (to.serving || (open.call.end != 0 && open.call.end <= to.end));
  };
  const Nanos lead = (racer->plan.answer.at.time - own.plan.answer.at.time) *
                     (own.call.start <= racer->call.start ? 1 : -1);
  return lead < kAnswersRace && may_go(own, hop, *other) && may_go(*racer, *other, hop) ? other
                                                                                        : nullptr;
}

}  // namespace

void NoteGuess(Host& host, const Thread& thread, const Job& job, OpenCall& call) {
  Process& process = host.processes[thread.info.process];
  ProcessLink& link = process.link;
  if (process.serving.size() < 2 || thread.link.foretold) return;
  link.guessed = host.now;
  if (thread.link.posts) link.pool_guessed = host.now;
  if (call.plan.call.at.time == 0) {
    if (job.edge.rule == Rule::kOwed || job.edge.rule == Rule::kDealt) link.dealt = host.now;
    return;
  }
  OpenCall* last = host.calls.Find(std::exchange(link.last_guess, call.self));
  if (last == nullptr || last->thread == call.thread || last->call.server != call.call.server ||
      call.call.start - last->call.start >= kCallsRace)
    return;
  call.racer = last->self;
  if (!last->racer) last->racer = call.self;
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
  hop.plan.contested = link.guessed >= hop.read && AsksForReply(hop);
  if (!hop.plan.pending) CheckCount(host, hop);
  const Thread* loop = hop.writer == hop.reader ? host.threads.Find(hop.reader) : nullptr;
  if (loop != nullptr) CheckResults(host, *loop, link, hop);
}

void CheckCount(Host& host, OpenHop& hop) {
  constexpr int32_t kEnoughHops = 8, kMostly = Usual::kMostly;
  constexpr size_t kMaxMiscounts = 16;
  Process& process = host.processes[hop.process];
  ProcessLink& link = process.link;
  const bool learning = link.counted < 2 * kMostly && AsksForReply(hop);
  if ((!hop.plan.contested && !learning && link.dealt == 0 && !link.has_helpers) ||
      (hop.streaming && !hop.closed))
    return;
  int32_t calls = 0;
  ForEachCall(host, hop.job, [&](const OpenCall& open) {
    calls += (!OnlySetsUp(open) || open.expired) && open.call.start >= hop.read &&
             open.call.start <= hop.end;
  });
  const int32_t before = std::exchange(hop.plan.calls, calls);
  if (calls == before) return;
  const Usual usual = OnlyHabitsOf(process, hop).count;
  // Until a process has shown its ways, any difference may be a call that went to another request.
  const bool uneven = calls == 0 || (usual.value != 0 && calls != usual.value);
  const bool unusual = usual.RulesOut(calls) && (usual.agreement > kMostly || learning);
  const bool odd = link.dealt >= hop.read
                       ? !usual.Fits(calls)
                       : hop.plan.contested && (hop.read < link.seasoned ? uneven : unusual);
  if (before < 0) {
    Learn(process, &hop, [&](Habits& of) { of.count.Note(calls); });
    link.counted += learning;
    if (learning && link.counted == kEnoughHops) link.seasoned = hop.end;
  }
  if (!odd || (calls > 0 && std::cmp_greater_equal(hop.plan.named, calls))) return;
  hop.objections.Add(Objection::kCount);
  // So many are missing elsewhere that no number may seem usual by then. A pool's are checked
  // apart.
  if (usual.value > 0 && calls > 2 * usual.value + 1 && link.pool_guessed == 0)
    link.surplus = {hop.read, hop.end};
  // On one loop, each of the others has its own reply to bear it out.
  if (hop.read >= link.seasoned && link.dealt < hop.read && !Migrates(process)) return;
  // Some of those in hand may be filed before the next miscount shows.
  for (const Ref<OpenHop> ref : process.serving | std::views::take(kMaxMiscounts))
    host.hops.Find(ref)->plan.even = true;
  if (link.miscounts.size() == kMaxMiscounts) link.miscounts.erase(link.miscounts.begin());
  link.miscounts.push_back({hop.read, hop.end});
}

void SettleLinks(Host& host, OpenHop& hop) {
  LeaveCallsToStalls(host, hop);
  if (hop.plan.named > kMaxLegs) LeaveOutUnnamed(host, hop);
  if (hop.reader >= kFirstTaskId) CheckUnreturnedTurns(host, hop);
  FindRivals(host, hop);
  if (!hop.plan.contested) return;
  CheckCount(host, hop);
  const Process& process = host.processes[hop.process];
  const auto [from, until] = process.link.surplus;
  if (hop.plan.calls == 0 && hop.read < until && hop.end > from)
    hop.objections.Add(Objection::kFewerCalls);
  ForEachCall(host, hop.job, [&](const OpenCall& open) {
    if (!IsGuessed(host, process, open)) return;
    for (const auto& [begin, end] : process.link.miscounts) {
      if (open.call.start >= begin && open.call.start <= end) hop.objections.Add(Objection::kCount);
    }
    if (OpenHop* rival = RivalInRace(host, process, hop, open)) {
      for (OpenHop* each : {&hop, rival}) each->objections.Add(Objection::kRace);
    }
  });
}

}  // namespace stitch::slice
