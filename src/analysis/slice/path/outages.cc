#include "analysis/slice/path/outages.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/link/routes.h"
#include "analysis/slice/outcome.h"
#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr Nanos kLongestRespite = 2 * kSecond;  // Servers back off for up to about so long.
constexpr Nanos kShortestHoldBack = 100 * kMillisecond;
constexpr Nanos kLongestBackOff = 60 * kSecond;
constexpr size_t kRefusalsSearched = 64;

}  // namespace

void NoteShortage(Host& host, const Thread& thread, const Event& exit) {
  Shortage& known = host.path.shortage;
  const Reason reason = exit.op == Op::kConnect ? Reason::kNoPorts : ShortageOf(exit.value);
  if (known.process != thread.info.process || known.reason != reason ||
      host.now - known.last > kLongestRespite)
    known = {.process = thread.info.process, .reason = reason, .since = host.now};
  known.last = host.now;
  known.in_accept |= exit.op == Op::kAccept;
}

void NameShortage(const Host& host, const OpenHop& open, Interval hop, std::span<Share> shares) {
  const Shortage& shortage = host.path.shortage;
  if (shortage.process != open.process || shortage.since > hop.end || shortage.last < hop.begin)
    return;
  Share* least = nullptr;
  for (Share& share : shares) {
    if (share.call != kNone || share.reason != Reason::kNone) continue;
    if (least == nullptr || share.duration < least->duration) least = &share;
    const Kind kind = share.owner.kind;
    if (shortage.in_accept && (kind == Kind::kQueue || kind == Kind::kWait) &&
        share.duration <= open.read - open.start)
      share.reason = shortage.reason;
  }
  if (least != nullptr && (open.status == Status::kFailed || OutcomeOf(open) != Outcome::kReplied))
    least->reason = shortage.reason;
}

void NoteLostServer(Host& host, const Object& socket) {
  const Refusal refusal = {host.now, socket.path.dialler, socket.info.remote};
  std::vector<Refusal>& lost = host.path.lost;
  std::erase_if(lost, [&](const Refusal& known) {
    return known.process == refusal.process && known.server == refusal.server;
  });
  if (lost.size() == kRefusalsSearched) lost.erase(lost.begin());
  lost.push_back(refusal);
}

void NoteRelay(Host& host, const Thread& waker, const Thread& thread) {
  const Object* socket = host.objects.Find(waker.path.stint.client);
  if (socket == nullptr || socket->path.heard < waker.sched.polled || thread.op != Op::kPoll ||
      thread.link.serving == 0 || !IsSession(host, &thread) || IsSession(host, &waker))
    return;
  host.path.relay = {HashBytes(thread.info.tier),
                     socket->id,
                     host.now,
                     {{WriterKey(socket->info.key, false), socket->path.last_byte + 1},
                      0,
                      Evidence::kInferred,
                      socket->info.remote}};
}

void CheckRelay(Host& host, const OpenHop& open) {
  Relay& relay = host.path.relay;
  const Thread* session = host.threads.Find(open.writer);
  const Object* socket = host.objects.Find(relay.socket);
  const Nanos heard = socket != nullptr ? socket->path.heard : relay.time;
  if (IsSession(host, session) && HashBytes(session->info.tier) == relay.tier &&
      session->sched.synced > std::max(open.start, heard) && session->sched.synced < open.end)
    relay = {};
}

void NameSilentPeer(Host& host, const Work& work, std::span<Share> shares, Hop& hop) {
  const Relay& relay = host.path.relay;
  const Thread* session = host.threads.Find(work.last_thread);
  if (work.replied || !IsSession(host, session) || session->op != Op::kPoll ||
      HashBytes(session->info.tier) != relay.tier || shares.empty() ||
      hop.leads.size() == kMaxLeads)
    return;
  Share& wait = *std::ranges::max_element(shares, {}, &Share::duration);
  const Object* socket = host.objects.Find(relay.socket);
  const bool gone = socket == nullptr || socket->closed;
  const bool silent = !gone && socket->path.wrote > socket->path.heard &&
                      host.now - socket->path.heard >= kLongestRespite;
  // After an alarm, any wait for a signal looks like one for a lock.
  const bool bare =
      wait.owner.kind == Kind::kWait || (wait.owner.kind == Kind::kLock && wait.owner.lock == 0);
  if (!(gone || silent) || !bare || wait.owner.holder != 0 || wait.lead != 0) return;
  hop.leads.emplace_back(relay.next).span = wait.duration;
  wait.lead = hop.leads.size();
  wait.owner.kind = Kind::kExternal;
  wait.owner.basis = Basis::kMeanwhile;
  if (gone) wait.reason = Reason::kPeerGone;
}

void ExplainMissingCall(Host& host, const OpenHop& open, std::span<Share> shares, Hop& hop) {
  const Habits& habits = OnlyHabitsOf(host.processes[open.process], open);
  if (shares.empty() || !hop.calls.empty() || hop.leads.size() == kMaxLeads ||
      habits.calls.mean == 0)
    return;
  const auto wait = std::ranges::max_element(shares, {}, &Share::duration);
  const bool held_back = wait->duration >= kShortestHoldBack && wait->owner.holder == 0 &&
                         wait->behind == 0 &&
                         (wait->owner.kind == Kind::kWait || wait->owner.kind == Kind::kSleep);
  const auto blame = [&](Share& share, const Refusal& refusal) {
    hop.leads.push_back({{}, share.duration, Evidence::kInferred, refusal.server});
    share = {
        .duration = share.duration,
        .owner = {.actor = share.owner.actor, .kind = Kind::kExternal, .basis = Basis::kMeanwhile},
        .reason = Reason::kRefused,
        .lead = static_cast<uint8_t>(hop.leads.size())};
  };
  const auto refusal_since = [&](Nanos since, const std::vector<Refusal>& all) -> const Refusal* {
    for (const Refusal& refusal : all | std::views::reverse | std::views::take(kRefusalsSearched)) {
      if (refusal.process == open.process && refusal.time >= since && refusal.time <= hop.end &&
          HadConnections(host, open.process, refusal.server))
        return &refusal;
    }
    return nullptr;
  };
  // A client may hold requests back while it tries to connect again,
  if (const Refusal* refusal = held_back ? refusal_since(hop.start, host.path.refusals) : nullptr) {
    blame(*wait, *refusal);
    std::rotate(shares.begin(), wait, wait + 1);  // An open hop is known by its latest share.
    return;
  }
  if (open.status != Status::kFailed) return;
  // or fail them until its next try.
  if (const Refusal* refusal = refusal_since(hop.start - kLongestBackOff, host.path.lost))
    return blame(*std::ranges::min_element(shares, {}, &Share::duration), *refusal);
  // A timer that gives up on a wait for a connection is not what held the request up.
  const auto pool = held_back
                        ? FullThroughout(host, open.process, habits.servers, {open.read, hop.end})
                        : std::nullopt;
  if (!pool) return;
  *wait = {.duration = wait->duration,
           .owner = {.actor = wait->owner.actor,
                     .kind = Kind::kQueue,
                     .doing = Kind::kNetwork,
                     .basis = Basis::kMeanwhile}};
  hop.queued = *pool;
  hop.queued.ns = wait->duration;
}

}  // namespace stitch::slice
