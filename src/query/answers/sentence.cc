#include "query/answers/sentence.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "analysis/explain/frames.h"
#include "analysis/graph/host_window.h"
#include "query/answers/call_text.h"
#include "query/answers/glossary.h"
#include "query/answers/words.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

constexpr double kSecondCause = 0.25;  // The share from which the sentence names it.
constexpr double kScattered = 0.35;
constexpr double kDoubtful = 0.2;
constexpr double kPoint = 0.01;
constexpr double kMoreLoad = 1.5;
constexpr double kMoreForALimit = 1.2;  // Any rise may cross a rate limit.
constexpr double kDeviations = 3;

// Both in the order of Kind.
constexpr std::array<std::string_view, kKindNames.size()> kActivities = {
    "running on the CPU",           "waiting for a CPU",
    "throttled by its CPU quota",   "waiting on a lock",
    "waiting for another thread",   "queued for a worker",
    "waiting for the disk",         "sleeping",
    "waiting for another process",  "waiting for a peer",
    "waiting for an untraced peer", "with no known cause"};
constexpr std::array<std::string_view, kKindNames.size()> kHolderRoles = {
    "behind", "taken by", "behind", "held by", "namely", "behind",
    "behind", "behind",   "namely", "behind",  "behind", "behind"};

std::string_view ReasonText(Reason reason) { return kReasonNames[static_cast<size_t>(reason)]; }

bool IsInKernel(Reason reason) {
  return reason >= Reason::kMemoryReclaim && reason <= Reason::kKernelLock;
}

// The kernel puts a thread to sleep in the same ways for much else than a disk or another thread.
std::string_view Activity(Kind kind, Reason reason = Reason::kNone) {
  if (kind == Kind::kThrottled && IsStop(reason)) return "stopped";
  const bool asleep = kind == Kind::kDisk || kind == Kind::kWait || kind == Kind::kUnknown;
  return asleep && IsInKernel(reason) ? "held up in the kernel"
                                      : kActivities[static_cast<size_t>(kind)];
}

std::string Who(const Owner& owner) {
  const std::string_view tier = LastTier(owner.route);
  std::string text(tier.empty() ? "requests" : tier);
  if (owner.thread == text && owner.tid == 0) {
    text += " threads";
  } else if (!owner.thread.empty()) {
    text += fmt::format(" {} {}", owner.tid != 0 ? "thread" : "threads named",
                        ShownThreadName(owner.thread));
  }
  if (owner.host.empty()) {
    return owner.thread.empty() && !tier.empty() ? fmt::format("the {} tier", text) : text;
  }
  return fmt::format("{}{} on {}{}", text, owner.thread.empty() ? " threads" : "", owner.host,
                     owner.unit.empty() || owner.unit == tier || owner.unit == owner.host
                         ? ""
                         : fmt::format(" ({})", owner.unit));
}

// Behind several threads or requests, each of which awaited another host.
bool IsForItsTurn(const Owner& owner) {
  return owner.kind == Kind::kWait && IsRemote(owner.doing) && owner.holder.empty() &&
         owner.holder_tid == 0;
}

// Its label is the operation of that request.
bool IsBehindARequest(const Owner& owner) {
  return owner.kind == Kind::kQueue && !HasHolder(owner) && owner.lock == 0 && !owner.label.empty();
}

// Nothing was seen to end it. An event loop that has put a request aside is in no call for it.
std::string_view BareWait(uint16_t syscall) {
  const std::string name = SyscallName(syscall);
  if (name.starts_with("futex")) return Activity(Kind::kWait);
  return name.starts_with("wait") ? "waiting for a child process" : "waiting to be resumed";
}

// An event loop has put the request aside, and goes on with it when a time is up.
bool IsOwnTimer(const Owner& owner) {
  return owner.kind == Kind::kSleep && SyscallName(owner.syscall).starts_with("epoll");
}

// Only a timer was seen to end the wait, which may be for something that never came.
bool IsTimedOut(const Cause& cause) {
  return cause.owner.kind == Kind::kSleep && GuessOf(cause) == Guess::kKind;
}

std::string What(const Cause& cause) {
  const Owner& owner = cause.owner;
  if (IsTimedOut(cause)) return "sleeping until a timer ends their wait";
  if (IsOwnTimer(owner)) return "sleeping on a timer with which the server itself delays requests";
  if (IsTheGil(owner)) return "waiting on Python's interpreter lock (the GIL)";
  if (owner.kind == Kind::kNetwork) return "waiting for their request or reply to leave";
  if (owner.kind == Kind::kUnknown && !owner.label.empty()) {
    const std::string peer = PeerText(owner.label, cause.server);
    if (owner.reason == Reason::kNoAnswer || owner.reason == Reason::kPeerGone)
      return fmt::format("waiting for {}", peer);
    return cause.open_hops > 0 && cause.server.tier.empty()
               ? fmt::format("waiting for {}, which has not answered", peer)
               : fmt::format("waiting for {}, with no known cause", peer);
  }
  if (owner.kind == Kind::kWait && !owner.label.empty() && !HasHolder(owner) && owner.lock == 0) {
    return fmt::format("waiting for input from {}", PeerText(owner.label, cause.server));
  }
  if (IsForItsTurn(owner)) return "waiting for their turn";
  if (owner.reason == Reason::kFullPool) return "queued for a place";
  if (IsBehindARequest(owner))
    return fmt::format("queued behind \"{}\" on the same connection", owner.label);
  if (owner.kind == Kind::kWait && !HasHolder(owner) && !IsInKernel(owner.reason))
    return std::string(BareWait(owner.syscall));
  if (owner.kind != Kind::kLock || (owner.lock == 0 && owner.label.empty())) {
    return std::string(Activity(owner.kind, HasHolder(owner) ? Reason::kNone : owner.reason));
  }
  if (owner.lock == 0) return fmt::format("waiting on lock {}", owner.label);
  return fmt::format("waiting on lock {:#x}{}", owner.lock,
                     owner.label.empty() ? "" : fmt::format(" ({})", owner.label));
}

std::string HolderName(const Owner& owner) {
  if (owner.holder_task != 0) return fmt::format("goroutine {}", owner.holder_task);
  std::string name = ShownThreadName(owner.holder);
  // Where all threads have one name, only its id tells the holder from the waiters.
  if (owner.holder.empty() || (owner.holder == owner.thread && owner.holder_tid != 0)) {
    name += fmt::format("{}thread {}", name.empty() ? "" : " ", owner.holder_tid);
    if (owner.holder_inner_pid != 0 && owner.holder_pid == owner.holder_tid) {
      name += fmt::format(", pid {} in its container", owner.holder_inner_pid);
    }
  }
  if (!owner.holder_unit.empty() && owner.holder_unit != owner.unit) {
    name += fmt::format(" of {}", owner.holder_unit);
  }
  return name;
}

// Code without frame pointers shows no callers. A second name then helps to tell the library.
std::string InLibrary(const Located& where) {
  constexpr double kLeastPart = 0.1;
  std::string text = fmt::format(" in the library function {}", where.library);
  if (!Callers(where.stack).empty()) return text;
  double gain = 0;
  for (const StackTime& time : where.stacks) gain += std::max(time.range - time.baseline, 0.0);
  for (const StackTime& time : where.stacks) {
    const std::vector<std::string_view> names = FrameNames(time.stack);
    if (names.size() == 1 && names[0] != where.library && !names[0].starts_with('[') &&
        time.range - time.baseline > std::max(kLeastPart * gain, 2 * time.baseline)) {
      return fmt::format("{} (and less in {})", text, names[0]);
    }
  }
  return text;
}

std::string In(const Located& where, uint16_t syscall = Segment::kNoSyscall) {
  if (!where.library.empty()) return InLibrary(where);
  if (where.function.empty()) return "";
  std::vector<std::string_view> called = {OwnFunction(where.stack), where.entry};
  std::erase_if(called, [&](auto name) {
    return name.empty() || name == where.function || name == SyscallName(syscall);
  });
  return called.empty() ? fmt::format(" in {}", where.function)
                        : fmt::format(" in {} (which calls {})", where.function,
                                      fmt::join(called, ", and that "));
}

std::string HolderDoing(const Cause& cause) {
  const Owner& owner = cause.owner;
  const std::string syscall = SyscallName(owner.syscall);
  const bool named_call = owner.doing == Kind::kDisk || owner.doing == Kind::kSleep ||
                          owner.doing == Kind::kIpc ||
                          (owner.doing != Kind::kCpu && IsInKernel(owner.reason));
  std::string doing = named_call && !syscall.empty() ? "in " + syscall
                      : owner.doing == Kind::kUnknown
                          ? ""
                          : std::string(Activity(owner.doing, owner.reason));
  if (owner.doing == Kind::kCpu && owner.kind == Kind::kQueue && !syscall.empty())
    doing += ", in " + syscall;
  if (!owner.awaited.empty()) doing = "waiting for " + PeerText(owner.awaited, cause.server);
  if (const Place& ahead = owner.ahead; ahead.known() && !IsRemote(ahead.kind)) {
    doing = fmt::format("waiting for {}{}{}, {}", ahead.tier, ahead.host.empty() ? "" : " on ",
                        ahead.host, Activity(ahead.kind)) +
            In(cause.ahead_where);
  }
  return doing;
}

std::string Serving(const Cause::Client& client) {
  const std::string who = PeerText(client.address, {client.tier, client.host});
  if (client.only_suspected) {
    return fmt::format(", perhaps held by {}, which ran {} and has not {}",
                       who.empty() ? "a local client" : who, Quoted(client.operation),
                       client.operation.starts_with("lock") ? "unlocked" : "committed");
  }
  if (client.idle) {
    return fmt::format(", in a session that {} keeps open with the lock{}",
                       who.empty() ? "its client" : who,
                       client.operation.empty() ? "" : " after " + Quoted(client.operation));
  }
  if (client.operation.empty()) return who.empty() ? "" : " while it serves " + who;
  return fmt::format(" while it serves \"{}\"{}{}", client.operation, who.empty() ? "" : " from ",
                     who);
}

std::string Holder(const Cause& cause) {
  const Owner& owner = cause.owner;
  const bool told = cause.holder_where.function == cause.ahead_where.function;
  const Located where =
      told && !cause.ahead_where.function.empty() ? Located() : cause.holder_where;
  if (!HasHolder(owner)) {
    const std::string syscall = SyscallName(owner.syscall);
    return syscall.empty() ? "" : fmt::format(" (in {})", syscall);
  }
  const std::string doing = HolderDoing(cause);
  const std::string_view role = kHolderRoles[static_cast<size_t>(owner.kind)];
  if (owner.holder.empty() && owner.holder_tid == 0) {
    if (IsForItsTurn(owner)) {
      const std::string_view peer = owner.awaited.empty() ? owner.label : owner.awaited;
      return ", behind calls to " + (peer.empty() ? "other hosts" : PeerText(peer, cause.server));
    }
    if (owner.kind == Kind::kRunqueue) return ", taken by various threads";
    return fmt::format(", {} threads that were {}{}", role, doing, In(where));
  }
  const bool obvious = doing.empty() || owner.kind == Kind::kRunqueue;
  std::string name = HolderName(owner);
  if (owner.kind == Kind::kRunqueue && owner.holder_tid == 0 && owner.holder_task == 0 &&
      owner.holder_pid != 0 && owner.holder_pid != owner.pid)
    name += fmt::format(" and other threads of process {}", owner.holder_pid);
  return fmt::format(", {}{} {}{}{}{}", GuessOf(cause) == Guess::kHolder ? "at least in part " : "",
                     role, name, obvious ? "" : " (" + doing + ")", In(where, owner.syscall),
                     cause.holder_serves ? Serving(*cause.holder_serves) : "");
}

std::string AwaitedText(const Blocker& blocker) {
  const auto& [tier, host, address, process] = blocker.awaited;
  if (!process.empty()) return "waiting for the process " + ShownThreadName(process);
  if (!tier.empty() || !address.empty()) return "waiting for " + PeerText(address, {tier, host});
  return blocker.doing == Kind::kUnknown ? "" : std::string(Activity(blocker.doing));
}

// "app's event loop on app-1 is blocked by GET /quote in quote, for 80 ms a request, waiting for.."
std::string BlockerText(const Cause& cause, const Blocker& blocker, std::string_view is) {
  constexpr std::array kHeld = {"event loop", "workers", "lock", "pool"};
  const auto lock =
      std::ranges::find(cause.via, Kind::kLock, [](auto& via) { return via.owner.kind; });
  const bool on_file = blocker.held == Blocker::kLock && lock != cause.via.end() &&
                       lock->owner.lock == 0 && !lock->owner.label.empty();
  std::string text =
      fmt::format("{}'s {}{} on {} {}{}", blocker.tier, on_file ? "file " : "", kHeld[blocker.held],
                  blocker.host, is, blocker.held == Blocker::kLoop ? "blocked" : "held");
  if (!blocker.endpoint.empty()) {
    const std::string in = In({.function = blocker.function, .entry = blocker.entry});
    text +=
        fmt::format(" by {}{}", EndpointText(blocker.endpoint), in.empty() ? "" : ", seen" + in);
    if (blocker.each != 0) text += fmt::format(", for {} a request", DurationText(blocker.each));
  }
  return text;
}

std::string HoldUpText(const Cause& cause, const Blocker& blocker) {
  const bool others = !blocker.victim.empty() && blocker.victim != blocker.endpoint;
  return fmt::format("{}{}",
                     BlockerText(cause, blocker, blocker.held == Blocker::kWorker ? "are " : "is "),
                     others ? fmt::format(", so that {} waits", EndpointText(blocker.victim)) : "");
}

// What graphs added to a cause, as a clause to follow it.
std::string CloserText(const Cause& cause) {
  if (const auto& ceiling = cause.ceiling) {
    return fmt::format(", while {} is at a limit of {} {} to {} at a time", ceiling->tier,
                       ceiling->calls, ceiling->calls == 1 ? "call" : "calls", ceiling->callee);
  }
  if (!cause.next_callee.empty()) {
    return fmt::format(", before they call {}, as behind a limiter, lock or pool in the process",
                       cause.next_callee);
  }
  if (!cause.not_called.empty() && !cause.ceased) {
    return fmt::format(", with no call out to {}, as behind a limiter, lock or pool in the process",
                       cause.not_called);
  }
  if (!cause.blocker) return "";
  const Blocker& blocker = *cause.blocker;
  if (cause.owner.kind == Kind::kLock) {
    std::string text;
    if (!blocker.awaited.process.empty()) text = ", with its holder " + AwaitedText(blocker);
    if (!blocker.endpoint.empty() && blocker.endpoint != blocker.victim)
      text += fmt::format(", while {} has the lock", EndpointText(blocker.endpoint));
    return text;
  }
  return ", while " + HoldUpText(cause, blocker);
}

std::string ReconnectsText(const Reconnects& found, std::string_view host = "") {
  const std::string count = Count(found.range);
  return fmt::format("{}{}{} opening {} new connection{} to {} a request, was {}", found.caller,
                     host.empty() ? "" : " on ", host, count, count == "1" ? "" : "s", found.callee,
                     Count(found.baseline));
}

std::string MissesText(const std::optional<Misses>& misses) {
  if (!misses) return "";
  if (misses->cache.empty()) {
    return fmt::format(
        ", as when a cache stops answering (it answers {} of requests itself, was {})",
        Percent(std::round(100 * misses->range) / 100), Percent(misses->baseline));
  }
  return fmt::format(
      ", as when its cache in {} stops answering (it fills that {} times a request, was {})",
      misses->cache, Count(misses->range), Count(misses->baseline));
}

std::string CeasedText(const CeasedCalls& calls, const Owner& wait) {
  if (calls.takes > 0) {
    return fmt::format(", until they give up on {}, which takes {} to answer, was {}", calls.callee,
                       DurationText(calls.takes), DurationText(calls.took));
  }
  return fmt::format("; no request has come through a call from {} to {} since {}{}",
                     LastTier(wait.route), calls.callee, TimeText(StartOf(calls.last + 1)),
                     wait.reason == Reason::kFullPool
                         ? ""
                         : ", as when they wait for a lock or a pool that is never freed");
}

std::string Between(const Cause& cause) {
  const Owner& owner = cause.owner;
  if (owner.kind == Kind::kExternal) {
    const bool untraced =
        owner.reason == Reason::kNone && cause.server.tier.empty() && !IsDns(owner.label);
    return fmt::format("{} waiting for {}", owner.host.empty() ? "callers" : owner.host,
                       owner.label.empty() ? "untraced peers"
                                           : (untraced ? "the untraced peer " : "") +
                                                 PeerText(owner.label, cause.server));
  }
  // Without the socket's evidence, it is only the short gaps between a write and its read.
  const std::string_view what = owner.reason == Reason::kNone ? "time in transit" : "the network";
  return owner.host.empty() ? std::string(what)
                            : fmt::format("{} to and from {}", what, owner.host);
}

std::string MixText(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  const MixShift& mix = *verdict.mix;
  const EndpointCounts& endpoint = mix.endpoint;
  const EndpointCounts changed = mix.fallen.value_or(endpoint);
  std::string text =
      fmt::format("{}: {} went from {} to {} a second",
                  mix.others_as_fast ? "no endpoint is slower" : "mostly from another mix",
                  EndpointText(changed.name), Count(changed.baseline.per_second),
                  Count(changed.range.per_second));
  if (mix.fallen) text += fmt::format(", so {} weighs more", EndpointText(endpoint.name));
  if (verdict.causes.empty()) return text;
  // Its time may well be spent in a healthy server. The news is that it holds others up.
  Cause first = verdict.causes[0];
  if (first.blocker && first.blocker->endpoint == endpoint.name &&
      first.blocker->tier != first.tier()) {
    text += ", and " + HoldUpText(first, *first.blocker) + ";";
    first.blocker.reset();
  } else {
    text += ", and";
  }
  const bool its_own = finding.of_mix >= kSecondCause;
  return fmt::format("{} {:.0f}% of {} is {}", text,
                     100 * (its_own ? finding.of_mix : verdict.causes[0].share),
                     its_own ? "its time" : "the rise", Describe(first));
}

// The next if it is large. Else code that rose on the first one's host, where that is only crowded.
const Cause* SecondCause(const std::vector<Cause>& causes) {
  if (causes.size() > 1 && causes[1].share >= kSecondCause) return &causes[1];
  const Owner& first = causes[0].owner;
  if (first.kind != Kind::kRunqueue && first.reason != Reason::kGarbageCollection) return nullptr;
  const auto code = std::find_if(causes.begin() + 1, causes.end(), [&](const Cause& cause) {
    return PlaceOf(cause.owner) == Place{LastTier(first.route), first.host, Kind::kCpu} &&
           !cause.where.function.empty();
  });
  return code == causes.end() ? nullptr : &*code;
}

// A share is only perhaps what its cause says, if the kind of time is inferred.
std::string Perhaps(const Cause& cause) {
  const bool doubted = GuessOf(cause) >= Guess::kKind && !IsTimedOut(cause);
  return (doubted ? "perhaps " : "") + Describe(cause);
}

// What was seen, where a kind is inferred from it.
std::string_view SeenText(const Cause& cause) {
  if (GuessOf(cause) == Guess::kAwaited)
    return "a timer follows that call, and may be all that requests wait for";
  const bool by_signal = GuessOf(cause) == Guess::kKind && cause.owner.kind == Kind::kLock;
  return by_signal ? "no lock was seen, only which thread ends that wait" : "";
}

std::string HungShares(const Verdict& verdict) {
  const std::vector<Cause>& causes = verdict.causes;
  if (causes.size() == 1 || causes[1].share < kSecondCause || causes[1].open_hops == 0)
    return Perhaps(causes[0]);
  if (causes[1].at_the_back && !causes[0].at_the_back) {
    return fmt::format("{}; {} of the time is {}, perhaps for a connection that those keep",
                       Perhaps(causes[0]), Percent(causes[1].share), Perhaps(causes[1]));
  }
  return fmt::format("{} of it is {}; {} is {}", Percent(causes[0].share), Perhaps(causes[0]),
                     Percent(causes[1].share), Perhaps(causes[1]));
}

// If all rose alike, the busiest has most of any cause.
bool SparesAnEndpoint(const Verdict& verdict) {
  return verdict.endpoints.size() > 1 &&
         std::ranges::any_of(verdict.endpoints, [&](const EndpointCounts& each) {
           return each.baseline.requests == 0 ||
                  2 * (each.range.latency - each.baseline.latency) < verdict.rise;
         });
}

std::string Shares(const Finding& finding) {
  const std::vector<Cause>& causes = finding.verdict.causes;
  if (causes.empty())
    return finding.blame_expired ? "its blame has expired" : "no cause stands out";
  const Cause& first = causes[0];
  std::string text = fmt::format("{:.0f}% of it is {}", 100 * first.share, Perhaps(first));
  const bool told = first.pool || first.blocker ||
                    (first.operation && first.operation->name == first.owner.endpoint);
  if (!first.owner.endpoint.empty() && !told && !finding.about.traffic.endpoint &&
      SparesAnEndpoint(finding.verdict)) {
    // Its waits may be behind the work of any endpoint, or of none.
    text += fmt::format(", mostly {} {}", 2 * first.caused > first.ns ? "holding up" : "for",
                        EndpointText(first.owner.endpoint));
  }
  for (const EndpointCounts& each : finding.verdict.endpoints) {
    const bool limited = (first.ceiling || IsOwnTimer(first.owner)) &&
                         each.name == first.owner.endpoint && finding.verdict.endpoints.size() > 1;
    if ((limited || (first.blocker && each.name == first.blocker->endpoint)) &&
        each.range.per_second >= kMoreLoad * each.baseline.per_second) {
      text += fmt::format("; {} went from {} to {} a second", EndpointText(each.name),
                          Count(each.baseline.per_second), Count(each.range.per_second));
    }
  }
  if (first.calls && !first.via.empty() && 2 * first.via[0].ns > first.ns) {
    text += fmt::format(", and their time is mostly {}", Describe(first.via[0]));
  }
  if (const Cause* second = SecondCause(causes)) {
    text += fmt::format("; {:.0f}% is {}", 100 * second->share, Perhaps(*second));
  }
  return text;
}

// The baseline's rate, had it paused no more than the range.
double UsualLoad(const Finding& finding) {
  return finding.verdict.baseline.per_second * std::max(finding.more_flow, 1.0);
}

// Requests count where they end, so a stall's all come at once. That is no load. Nor is the end
// of a pause in traffic, or what few requests do by chance.
bool LoadRose(const Finding& finding, double times = kMoreLoad) {
  const Verdict& verdict = finding.verdict;
  const double length = StartOf(finding.about.range.end - finding.about.range.begin);
  const double growth =
      verdict.range.per_second * length / (length + verdict.range.latency) / UsualLoad(finding);
  const double chance = std::sqrt(1.0 / verdict.range.requests + 1.0 / verdict.baseline.requests);
  // Traffic may have begun at the very end of the baseline's first window.
  const Window windows = finding.about.baseline.end - finding.about.baseline.begin;
  return growth * (windows - 1) >= times * windows && std::log(growth) >= kDeviations * chance;
}

}  // namespace

std::string Count(double count) {
  return count >= 9.95 ? CountText(std::llround(count)) : fmt::format("{:.2g}", count);
}
std::string Percent(double part) { return Count(100 * part) + "%"; }

std::string Describe(const Cause& cause) {
  const Owner& owner = cause.owner;
  if (cause.reconnects) {
    return fmt::format("{}, which takes {}{}", ReconnectsText(*cause.reconnects, owner.host),
                       DurationText(cause.reconnects->cost),
                       2 * cause.via[0].ns > cause.ns ? In(cause.via[0].where) : "");
  }
  if (owner.reason == Reason::kRetries) {
    const Server at =
        owner.label.empty() ? Server{LastTier(owner.route), owner.host} : cause.server;
    return "retries after errors that begin in " + PeerText(owner.label, at);
  }
  if (IsASessionsLock(cause)) {
    Cause lock = cause;
    lock.owner.kind = Kind::kLock;
    return Describe(lock);
  }
  if (owner.reason == Reason::kNewWorker) {
    return fmt::format(
        "requests queued at {}{}{} for new worker processes that are starting up{}{}",
        LastTier(owner.route), owner.host.empty() ? "" : " on ", owner.host, In(cause.holder_where),
        Gloss(cause));
  }
  if (cause.blocker && !cause.pool && owner.kind == Kind::kQueue) {
    const std::string awaited = AwaitedText(*cause.blocker);
    return BlockerText(cause, *cause.blocker, "") + (awaited.empty() ? "" : ", " + awaited) +
           (cause.blocker->endpoint.empty() ? In(cause.holder_where) : "");
  }
  if (cause.calls && cause.calls->in_a_row) {
    return fmt::format("{} making its calls to {} in a row, which ran side by side before",
                       LastTier(owner.route), owner.label);
  }
  if (cause.pool && owner.kind == Kind::kQueue) {
    const bool linger = owner.doing == Kind::kSleep && SyscallName(owner.syscall).ends_with("poll");
    const std::string occupant =
        linger ? "they idle between requests, as on connections that they keep open"
        : owner.reason == Reason::kOpenTransactions ? std::string(ReasonText(owner.reason))
                                                    : OccupantText(*cause.pool, "them");
    return fmt::format("{} queued{} for a full pool of {}{}",
                       Who({.route = owner.route, .host = owner.host}), In(cause.where),
                       PlacesText(*cause.pool),
                       occupant.empty() ? CloserText(cause) : fmt::format(" ({})", occupant));
  }
  if (cause.calls) {
    return WithOperation(
        cause,
        fmt::format("{}{}{} making {} calls to {} a request, was {}{}", LastTier(owner.route),
                    owner.host.empty() ? "" : " on ", owner.host, Count(cause.calls->range),
                    owner.label.empty() ? "untraced peers" : owner.label,
                    Count(cause.calls->baseline), MissesText(cause.calls->misses)));
  }
  // Where there is a holder, the waiters' own place is no news, unless nothing else says what for.
  const bool says_what_for = owner.reason == Reason::kFullPool ||
                             owner.reason == Reason::kDeadlock ||
                             (owner.kind == Kind::kLock && owner.lock == 0 &&
                              !cause.holder_serves && cause.holder_where.function.empty());
  const std::string own_place =
      HasHolder(owner) && owner.kind != Kind::kWait && owner.kind != Kind::kDisk && !says_what_for
          ? ""
          : In(cause.where, owner.syscall);
  std::string text = IsBetweenTiers(owner) ? Between(cause)
                                           : fmt::format("{} {}{}{}", Who(owner), What(cause),
                                                         own_place, Holder(cause));
  if (owner.reason != Reason::kNone) {
    // A young process is a circumstance, which may or may not be why it was slow.
    const char* link = owner.reason == Reason::kJustStarted ? "in " : "because of ";
    text += fmt::format(", {}{}", owner.reason == Reason::kSpinning ? "" : link,
                        ReasonText(owner.reason));
  }
  // Whoever gives a place back wakes a waiter, and would be its holder.
  if (owner.reason == Reason::kFullPool && !HasHolder(owner))
    text += " to which nothing was given back: its places have leaked, or their holders are stuck";
  text += Gloss(cause);
  if (cause.holder_serves && !HasHolder(owner)) text += Serving(*cause.holder_serves);
  if (!cause.seen.function.empty()) text += ", for requests that are seen" + In(cause.seen);
  if (!cause.waiting.empty()) text += ", for " + Quoted(cause.waiting);
  if (!cause.first_waiter.empty())
    text += ", where the first to wait was an unusual " + Quoted(cause.first_waiter);
  if (cause.ceased) text += CeasedText(*cause.ceased, owner);
  if (!cause.pool) return WithOperation(cause, text) + CloserText(cause);
  if (cause.operation && cause.operation->name != owner.endpoint) text = WithOperation(cause, text);
  const std::string places = fmt::format("{}'s {}", cause.pool->tier, PlacesText(*cause.pool));
  return cause.pool->occupant
             ? fmt::format("{}, so that {}", text, OccupantText(*cause.pool, places))
             : fmt::format("{}, which fills {}{}", text, places, CloserText(cause));
}

std::string HangText(const Finding& finding) {
  const Hang& hang = finding.verdict.hang;
  const auto& endpoint = finding.about.traffic.endpoint;
  const bool one = hang.requests == 1;
  return fmt::format("{}{} {}{} {} hung for {}{} and not finished",
                     hang.requests >= kMostOpenHops ? "at least " : "", CountText(hang.requests),
                     one ? "request" : "requests", endpoint ? " to " + EndpointText(*endpoint) : "",
                     one ? "has" : "have", one ? "" : "up to ", DurationText(hang.longest));
}

std::string Subject(const Finding& finding) {
  const auto& endpoint = finding.about.traffic.endpoint;
  return fmt::format("p{}{}", finding.percentile, endpoint ? " of " + EndpointText(*endpoint) : "");
}

std::string RiseText(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  if (verdict.explains_hang()) {
    // At a database, the requests' own endpoint is the statement that hangs.
    const Cause& first = verdict.causes[0];
    const std::string_view asked = first.owner.endpoint;
    const bool untold = !finding.about.traffic.endpoint && !first.operation &&
                        first.waiting.empty() && IdIfUnnamed(asked) != 0 && !IsUnnamedRoute(asked);
    return fmt::format("{}: {}{}", HangText(finding), HungShares(verdict),
                       untold ? ", for " + Quoted(asked) : "");
  }
  std::string text = fmt::format("{} rose {}; {}", Subject(finding), DurationText(verdict.rise),
                                 verdict.mix ? MixText(finding) : Shares(finding));
  if (const auto& cause = verdict.of_median) {
    text += fmt::format("; but most requests lose {} to {}", DurationText(std::llround(cause->ns)),
                        Describe(*cause));
  }
  if (verdict.more_calls) text += "; it comes with " + Describe(*verdict.more_calls);
  const Cause* second = verdict.causes.empty() ? nullptr : SecondCause(verdict.causes);
  if (verdict.reconnects && (second == nullptr || !second->reconnects))
    text += "; it comes with " + ReconnectsText(*verdict.reconnects);
  const bool timer = !verdict.causes.empty() && IsOwnTimer(verdict.causes[0].owner);
  if (!verdict.mix && LoadRose(finding, timer ? kMoreForALimit : kMoreLoad)) {
    text += fmt::format("; load rose from {} to {} requests a second{}", Count(UsualLoad(finding)),
                        Count(verdict.range.per_second),
                        timer ? ", so that timer may be a rate limit's" : "");
  }
  return text;
}

std::string RestartsText(const Restarts& restarts) {
  return fmt::format(
      "processes of {} on {} keep ending and starting again: at least {} times in {}",
      restarts.tier, restarts.host, restarts.count, AgeText(restarts.within));
}

std::string FailureCause(const Failures& failures) {
  const std::vector<Culprit>& culprits = failures.culprits;
  if (culprits.size() == 1 && culprits[0].share >= 1 - kSecondCause) return Describe(culprits[0]);
  std::vector<std::string> parts;
  parts.reserve(culprits.size());
  for (const Culprit& culprit : culprits)
    parts.push_back(fmt::format("for {} of them, {}", Percent(culprit.share), Describe(culprit)));
  return fmt::to_string(fmt::join(parts, "; "));
}

Evidence EvidenceOf(const Cause& cause) {
  const bool inferred = cause.inferred > kDoubtful * cause.ns || GuessOf(cause) != Guess::kNone;
  return inferred ? Evidence::kInferred : Evidence::kProven;
}

std::string_view ChangeOf(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  if (verdict.causes.empty()) return "";
  if (verdict.mix) return "mix";
  if (verdict.causes[0].reconnects) return "more_connections";
  if (const auto& calls = verdict.causes[0].calls)
    return calls->in_a_row ? "in_a_row" : "more_calls";
  const Owner& first = verdict.causes[0].owner;
  const bool crowded = first.kind == Kind::kQueue || first.kind == Kind::kRunqueue ||
                       first.kind == Kind::kThrottled || IsSync(first.kind);
  return crowded && LoadRose(finding) ? "load" : "slower";
}

std::vector<std::string> CauseDoubts(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  std::vector<std::string> doubts;
  if (!verdict.causes.empty() && !verdict.mix) {
    const Cause& first = verdict.causes[0];
    const Owner& owner = first.owner;
    if (first.share < kScattered && !verdict.explains_hang())
      doubts.emplace_back("it has no one cause");
    if (first.doubtful > first.ns / 2)
      doubts.emplace_back("some links on the way to it are inferred");
    if (first.share_error >= kPoint * 2)
      doubts.push_back(fmt::format("shares are from a sample, and may be off by {:.0f} points",
                                   first.share_error / kPoint));
    if (const std::string_view seen = SeenText(first); !seen.empty()) doubts.emplace_back(seen);
    const bool waits = owner.kind == Kind::kQueue || owner.kind == Kind::kWait;
    if (waits && !IsBehindARequest(owner) && !first.calls && !first.pool && !first.blocker &&
        !first.ceiling && !first.reconnects && !first.holder_serves && !first.ceased &&
        owner.reason == Reason::kNone &&
        (IsRemote(owner.doing) || owner.doing == Kind::kWait || owner.doing == Kind::kUnknown)) {
      doubts.emplace_back("nothing that ended that wait was seen to be slower");
    }
    const auto has_own = [](const StackTime& time) { return !OwnFunction(time.stack).empty(); };
    if (owner.kind == Kind::kCpu && !first.where.stacks.empty() && first.where.library.empty() &&
        std::ranges::none_of(first.where.stacks, has_own)) {
      doubts.emplace_back("the program has no symbols for its own functions");
    }
    if (verdict.coverage < 1 - kDoubtful && owner.kind != Kind::kUnknown) {
      doubts.push_back(
          fmt::format("{:.0f}% of the time is unexplained", 100 * (1 - verdict.coverage)));
    }
  }
  double unseen = 0;
  for (const Cause& cause : verdict.causes) {
    unseen += cause.owner.kind == Kind::kUnknown && finding.lacks_hosts ? cause.share : 0;
  }
  if (unseen >= kDoubtful / 2)
    doubts.push_back(
        fmt::format("{} of the rise may be on hosts not heard from yet", Percent(unseen)));
  return doubts;
}

}  // namespace stitch
