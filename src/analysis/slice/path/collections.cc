#include "analysis/slice/path/collections.h"

#include <map>
#include <optional>
#include <ranges>

#include "analysis/slice/link/helpers.h"
#include "trace/event/sample.h"

namespace stitch::slice {
namespace {

// Of the application's code that asked for a collection within the hop, or 0.
Id StackThatAsked(Host& host, Interval hop) {
  for (const Sample& sample : host.samples.Between(hop.begin, host.now)) {
    if (sample.reason != Reason::kGarbageCollection ||
        sample.begin >= std::min(hop.end, sample.end))
      continue;
    const Object* stack = host.objects.Find(sample.stack);
    if (stack == nullptr) continue;
    for (const auto frame : std::views::split(stack->info.label, '\n')) {
      if (!frame.empty() && frame[0] != kForeignFrame) return sample.stack;
    }
  }
  return 0;
}

}  // namespace

void NameCollections(Host& host, Interval hop, std::span<const Detail> waits,
                     std::span<Share> shares) {
  const auto in_background = [&](Id id) {
    const Thread* thread = host.threads.Find(id);
    return thread != nullptr && IsHelper(*thread) && !IsTask(*thread) && !thread->link.juggles;
  };
  const auto collects = [&](Id id) {
    return id < kFirstTaskId && host.samples.IsCollector(id) && in_background(id);
  };
  // The thread whose time it is. One that took another's CPU is no part of the chain.
  const auto worker = [](const Owner& owner) {
    return owner.kind == Kind::kRunqueue || owner.holder == 0 ? owner.actor : owner.holder;
  };
  const auto felt = [&](const Share& share) {
    Detail wait = {share.owner, share.behind};
    while (wait.behind != 0) wait = waits[wait.behind - 1];
    return wait.owner;
  };
  struct Wait {
    Nanos all = 0;
    Nanos collecting = 0;
    Id leader = 0;  // Who waited for the collector's threads, or else one of them.
  };
  if (std::ranges::none_of(shares, [&](const Share& one) { return collects(worker(one.owner)); }))
    return;
  std::map<std::pair<Id, Id>, Wait> by_threads;
  const auto wait_of = [&](const Share& share) -> Wait* {
    const Owner own = felt(share);
    const bool waits_here =
        own.kind == Kind::kWait || own.kind == Kind::kLock || own.kind == Kind::kQueue;
    return waits_here ? &by_threads[{own.actor, own.holder}] : nullptr;
  };
  for (const Share& share : shares) {
    Wait* wait = wait_of(share);
    if (wait == nullptr) continue;
    wait->all += share.duration;
    // A thread of the application may collect while it holds a lock, which then says more.
    if (!collects(worker(share.owner)) ||
        (share.behind == 0 && share.owner.kind == Kind::kLock && share.owner.lock != 0))
      continue;
    wait->collecting += share.duration;
    const Id actor = share.owner.actor;
    if (share.behind != 0 && in_background(actor) && !collects(actor)) wait->leader = actor;
    if (wait->leader == 0) wait->leader = worker(share.owner);
  }
  std::optional<Id> asked;
  for (Share& share : shares) {
    const Wait* wait = wait_of(share);
    const Owner last = share.owner;
    const bool nameless = last.kind == Kind::kWait && last.holder == 0;
    if (wait == nullptr || wait->leader == 0 || 3 * wait->collecting < wait->all ||
        share.lead != 0 || !(nameless || in_background(worker(last))))
      continue;
    const Kind doing = last.holder != 0 && last.kind != Kind::kRunqueue ? last.doing : last.kind;
    const bool held_up =
        doing == Kind::kRunqueue || doing == Kind::kThrottled || doing == Kind::kDisk;
    if (held_up && share.reason != Reason::kNone) continue;
    if (!asked) asked = StackThatAsked(host, hop);
    // The application's own waits on the way to the pause stay.
    Detail paused = {last, share.behind};
    while (paused.behind != 0 && in_background(paused.owner.actor))
      paused = waits[paused.behind - 1];
    share = {.duration = share.duration,
             .owner = {.actor = paused.owner.actor,
                       .holder = wait->leader,
                       .syscall = held_up ? last.syscall : Segment::kNoSyscall,
                       .kind = Kind::kWait,
                       .doing = held_up ? doing : Kind::kCpu},
             .reason = Reason::kGarbageCollection,
             .holder_stack = *asked != 0        ? *asked
                             : last.holder != 0 ? share.holder_stack
                                                : share.stack,
             .behind = paused.behind};
  }
}

}  // namespace stitch::slice
