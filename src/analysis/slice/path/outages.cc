#include "analysis/slice/path/outages.h"

#include <algorithm>
#include <ranges>

#include "analysis/slice/link/routes.h"
#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr Nanos kLongestRespite = 2 * kSecond;  // Servers back off for up to about so long.
constexpr Nanos kShortestHoldBack = 100 * kMillisecond;
constexpr size_t kRefusalsSearched = 64;

}  // namespace

void NoteShortage(Host& host, const Thread& thread, const Event& exit) {
  Shortage& known = host.path.shortage;
  const Reason reason = ShortageOf(exit.value);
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
  if (least != nullptr && (open.status == Status::kFailed || open.outcome != Outcome::kReplied))
    least->reason = shortage.reason;
}

void NameLostServer(Host& host, const OpenHop& open, std::span<Share> shares, Hop& hop) {
  const auto wait = std::ranges::max_element(shares, {}, &Share::duration);
  if (wait == shares.end() || wait->duration < kShortestHoldBack || !hop.calls.empty() ||
      (wait->owner.kind != Kind::kWait && wait->owner.kind != Kind::kSleep) ||
      wait->owner.holder != 0 || wait->behind != 0 || hop.leads.size() == kMaxLeads)
    return;
  if (OnlyHabitsOf(host.processes[open.process], open).calls.mean == 0) return;
  for (const Refusal& refusal :
       host.path.refusals | std::views::reverse | std::views::take(kRefusalsSearched)) {
    if (refusal.process != open.process || refusal.time < hop.start || refusal.time > hop.end ||
        !HadConnections(host, open.process, refusal.server))
      continue;
    hop.leads.push_back({{}, wait->duration, Evidence::kInferred, refusal.server});
    *wait = {.duration = wait->duration,
             .owner = {.actor = wait->owner.actor, .kind = Kind::kExternal},
             .reason = Reason::kRefused,
             .lead = static_cast<uint8_t>(hop.leads.size())};
    std::rotate(shares.begin(), wait, wait + 1);  // An open hop is known by its latest share.
    return;
  }
}

}  // namespace stitch::slice
