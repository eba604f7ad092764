#include "analysis/slice/link/rivals.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "analysis/slice/link/certainty.h"
#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

constexpr int32_t kYoung = 32;  // Requests of a process.

struct Made {
  const OpenCall* open = nullptr;
  bool sure = false;
};
using Calls = absl::InlinedVector<Made, 8>;

// Whether its loop has slept in the middle of its reply.
bool Paused(const OpenHop& hop) { return hop.replied != 0 && hop.plan.awake > hop.replied; }

// Whether more than a guess has made it the hop's.
bool IsSure(const Host& host, const OpenHop& hop, const OpenCall& open) {
  if (open.tie == hop.self) return true;
  if (open.plan.named.Binds()) return open.plan.named.edge.rule != Rule::kSpawner;
  const Job& job = *host.jobs.Find(open.job);
  if (job.edge.Proves()) return true;
  return !open.on_loop && ((job.link.confirmed && !open.tie) || open.thread == hop.reader);
}

// A loop does not sleep between an input and the output that follows from it. So its calls hang
// together in chains. Whether each leads back to the request or to a sure call, or on to the reply.
bool AreAllChained(const OpenHop& hop, Calls calls) {
  const auto leads = [](const OpenCall& from, const OpenCall& to) {
    return from.heard >= to.awake && from.heard <= to.call.start;
  };
  constexpr size_t kNear = 32;
  for (size_t i = 0; i < calls.size(); ++i) {
    const OpenCall& open = *calls[i].open;
    calls[i].sure |=
        !open.on_loop || open.thread != hop.reader ||
        (hop.last_read >= open.awake && (open.call.start < hop.replied || !Paused(hop))) ||
        open.relayed || (open.heard >= hop.plan.awake && open.heard <= hop.end);
    for (size_t j = i - std::min(i, kNear); j < i && !calls[i].sure; ++j)
      calls[i].sure = calls[j].sure && leads(*calls[j].open, open);
  }
  for (size_t i = calls.size(); i-- > 0;) {
    const OpenCall& open = *calls[i].open;
    for (size_t j = i - std::min(i, kNear); j < std::min(calls.size(), i + kNear) && !calls[i].sure;
         ++j)
      calls[i].sure =
          calls[j].sure && (leads(open, *calls[j].open) || open.awake == calls[j].open->awake);
    if (!calls[i].sure) return false;
  }
  return true;
}

// Whether one guess was still out as the next began. A reply bears out only one of them.
bool HasGuessesAtOnce(const Calls& calls) {
  return std::ranges::adjacent_find(calls, [](const Made& one, const Made& next) {
           return !one.sure && !next.sure &&
                  (one.open->heard == 0 || one.open->heard > next.open->call.start);
         }) != calls.end();
}

// Whether another request for its endpoint has lately had more calls.
bool MayLackCalls(const Host& host, Peak& most, uint32_t calls) {
  if (calls >= most.count || !Lately(host, most.time)) most = {host.now, calls};
  return calls < most.count;
}

// Whether it has a call that the collector named it for, and also one for which another request was
// next in line. Requests that are alike may trade calls, but that leaves each with as many.
bool HasOwnAndAnothers(const OpenHop& hop, const Calls& calls) {
  bool own = false, anothers = false;
  for (const Made& made : calls) {
    const Naming& named = made.open->plan.named;
    own |= named.hop == hop.self;
    anothers |= named.hop != hop.self && named.edge.rule == Rule::kOldestAlike;
  }
  return own && anothers;
}

// Whether a call that nothing has proven, and that the hop does not have, began from then on.
bool HasOtherLooseCall(Host& host, const OpenHop& hop, Nanos since) {
  return host.processes[hop.process].link.loose.Any(since, hop.end, [&](Ref<OpenCall> ref) {
    const OpenCall* open = host.calls.Find(ref);
    return open != nullptr &&
           (IsAccountedFor(host, *open) || HopOf(host, *host.jobs.Find(open->job)) == &hop);
  });
}

}  // namespace

void FindRivals(Host& host, OpenHop& hop) {
  Process& process = host.processes[hop.process];
  const bool left_overs = MayHaveLeftOvers(host, process, hop.read);
  const bool paused = Paused(hop);
  Calls calls;
  // The calls that may have been its own, less those that it has. The model weighs those with no
  // tie itself, unless it expects the collector to name them.
  const Thread* reader = host.threads.Find(hop.reader);
  const bool named = reader != nullptr && reader->link.named && !Migrates(process);
  const bool weighed = (hop.plan.request.serial != 0 || Migrates(process)) && !paused && !named;
  auto others = static_cast<int32_t>(hop.plan.offers +
                                     (weighed ? 0 : hop.plan.untied[1] - hop.plan.untied[0]));
  uint32_t in_time = 0;
  bool rivalled = false, on_loop = false, in_pause = false, in_reply = false;
  ForEachCall(host, hop.job, [&](const OpenCall& open) {
    const bool sure = IsSure(host, hop, open);
    if (open.call.start <= hop.end) others -= open.offered;
    if (open.call.start < hop.read || (OnlySetsUp(open) && !open.expired)) return;
    if (IsLoopsOwn(host, hop, open, hop.end)) return;
    calls.push_back({&open, sure});
    in_time += open.call.start <= hop.end;
    in_reply |= open.call.start > hop.replied && open.call.start < hop.end &&
                !IsAccountedFor(host, open) && !open.plan.named.Binds();
    if (sure) return;
    // The loop's timer was due, and makes a call of just this size there.
    rivalled |=
        open.plan.like_timers && reader != nullptr && open.call.size == reader->link.timer_size;
    const bool unawaited = hop.writer != 0 && (open.call.end == 0 || open.call.end > hop.end);
    const bool by_helper = !open.on_loop && !open.plan.named.Binds() && open.plan.call.at.time == 0;
    rivalled |= open.rivalled || (by_helper && (left_overs || unawaited || hop.plan.even));
    // Where tasks migrate unnamed, only a reply that follows from its answer bears a guess out.
    rivalled |= unawaited && Migrates(process) && (hop.plan.named == 0 || hop.plan.contested);
    on_loop |= open.on_loop;
    in_pause |= paused && open.call.start > hop.replied;
  });
  if (on_loop) std::ranges::sort(calls, {}, [](const Made& made) { return made.open->call.start; });
  const bool pooled = Lately(host, process.link.pool_guessed);
  // A loop that begins each reply at once never has two requests without one, and may never sleep.
  const bool loops_in_reply = hop.replied != 0 && hop.end > hop.replied && reader != nullptr &&
                              reader->sched.epolled != 0 && !named && !Migrates(process) && !pooled;
  in_reply &= loops_in_reply;
  hop.plan.contested |= in_reply;
  const bool crossed = loops_in_reply && HasOtherLooseCall(host, hop, hop.replied);
  if (rivalled || (in_reply && crossed) || (in_pause && (others > 0 || HasGuessesAtOnce(calls))) ||
      (on_loop && !Migrates(process) && !AreAllChained(hop, calls)))
    hop.objections.Add(Objection::kLeftOver);
  const Habits& usual = OnlyHabitsOf(process, hop);
  // A reply that is under way may go on by a timer just as this request calls.
  const bool beside_replies =
      on_loop && process.exchange.replying >= hop.read && HasGuessesAtOnce(calls);
  if ((HasOwnAndAnothers(hop, calls) && !usual.count.Fits(in_time)) ||
      ((in_reply || beside_replies) && in_time > usual.calls.Rounded()))
    hop.objections.Add(Objection::kCount);
  // With no frames, the rules for calls in mid-reply and the collector's names are lacking.
  const bool bereft = calls.empty() && process.link.habits.calls.mean > 0;
  if (hop.request == Request::kGuessed && (paused || bereft) &&
      HasOtherLooseCall(host, hop, bereft ? hop.read : hop.replied))
    hop.objections.Add(Objection::kStray);
  // Neither the model nor the collector has learnt its ways. counts.cc watches a loop's pool.
  const bool young = process.link.habits.calls.samples < kYoung && !pooled && !Migrates(process);
  const bool short_of_help = process.link.has_helpers && !pooled &&
                             usual.count.MostlyIs(usual.count.value) &&
                             std::cmp_less(in_time, usual.count.value);
  if (short_of_help && AsksForReply(hop) && HasOtherLooseCall(host, hop, hop.read))
    hop.objections.Add(Objection::kFewerCalls);
  if (!(young || left_overs || paused || hop.plan.helped || crossed || in_reply) ||
      !AsksForReply(hop))
    return;
  Habits* own = KeepHabits(process, &hop);
  Habits& habits = own != nullptr ? *own : process.link.habits;
  // One call may serve several requests, as a batch does.
  const bool lacks = (young && HasOtherLooseCall(host, hop, hop.read)) || crossed ||
                     ((left_overs || paused) && others > 0) || (hop.plan.helped && in_time == 0);
  // Its like may have yet to show their calls.
  const bool unknown = young && in_time == 0 && (paused || hop.plan.helped);
  if ((MayLackCalls(host, habits.most_calls, in_time) || unknown) && lacks)
    hop.objections.Add(Objection::kFewerCalls);
}

}  // namespace stitch::slice
