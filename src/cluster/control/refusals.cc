#include "cluster/control/refusals.h"

#include "base/core/log.h"

namespace stitch {
namespace {

using Refused = pb::ControlState::Refused;

constexpr Nanos kPeriod = kSecond;
constexpr Nanos kSilent = 2 * kSecond;
// The list is in every change of the state. A host that finds no room is awaited while it calls.
constexpr size_t kMostListedBytes = 256 << 10;
// Stands for the streams of all hosts that are not listed yet, which may be of any age.
constexpr StreamId kUnlistedStreams = UINT64_MAX;

// A collector with no key may be back with one, after an upgrade.
bool IsOf(const pb::Tenure& tenure, const Refused& refused) {
  return refused.host_id() != 0 ? tenure.host_id() == refused.host_id()
                                : tenure.host() == refused.host();
}

}  // namespace

void Refusals::Note(const RefusedCaller& caller) {
  const pb::ControlState& state = control_.state();
  if (caller.host.size() > kMaxNameBytes) return;
  Heard heard{.passing = caller.passing};
  heard.entry.set_host(caller.host);
  heard.entry.set_host_id(caller.id);
  heard.entry.set_enrolment(caller.enrolment);
  const HostId id = HostOf(heard.entry);
  if (std::ranges::count(state.refused(), id, HostOf<Refused>) > 0) return;
  if (caller.leaver != 0 && !newcomers_.forewarnings().Heed(caller.leaver)) return;
  // It is another collector of that host that is refused.
  const auto sends = [&](const pb::Tenure& tenure) {
    return IsOf(tenure, heard.entry) && tenure.ending() == pb::NOT_ENDED &&
           peers_.reports().Of(tenure.id()).silence() < kSilent;
  };
  if (std::ranges::any_of(state.roster(), sends)) return;
  const auto [known, is_new] = unlisted_.try_emplace(id, heard);
  if (is_new) Hold();
  if (known->second.passing) known->second = heard;
}

void Refusals::Hold() {
  newcomers_.Expect(kUnlistedStreams, 0);
  newcomers_.PassOn(kUnlistedStreams, 0);
}

void Refusals::Tick() {
  loop_.OnNext(kPeriod, [this] { Tick(); });
  auto before = std::exchange(awaited_since_, {});
  for (const Refused& refused : control_.state().refused()) {
    if (refused.given_up()) continue;
    const auto [since, is_new] = before.try_emplace(HostOf(refused), loop_.Steady());
    if (is_new) Log("host {:?} must be enrolled again, upgraded or retired", refused.host());
    awaited_since_.insert(*since);
  }
  if (!unlisted_.empty()) Hold();
  const bool plans = !control_.state().refused().empty() && peers_.Planner() == control_.self();
  if ((plans || !unlisted_.empty()) && !std::exchange(reviewing_, true)) Review();
}

void Refusals::Review() {
  const auto revise = [this, heard = unlisted_](auto& edit) { return Revise(heard, edit.state); };
  control_.Update(revise, [this, heard = unlisted_](bool ok) {
    reviewing_ = false;
    if (ok) std::erase_if(unlisted_, [&](auto& one) { return heard.contains(one.first); });
  });
}

bool Refusals::Revise(const Callers& heard, pb::ControlState& state) {
  // An older tenure may be a restored one, to which the host has yet to send anything.
  const auto is_back = [&](const Refused& refused) {
    return std::ranges::any_of(state.roster(), [&](const pb::Tenure& tenure) {
      return IsOf(tenure, refused) &&
             (tenure.id() > refused.roster_revision() ||
              peers_.reports().AcknowledgedOf(tenure).progress() > refused.since());
    });
  };
  const bool pressed =
      std::ranges::any_of(state.roster(), std::bind_front(&Peers::IsHeldBack, &peers_));
  auto& list = *state.mutable_refused();
  const int size = list.size();
  EraseIf(list, is_back);
  bool changed = list.size() != size;
  Callers added = heard;
  size_t bytes = 0;
  for (Refused& refused : list) {
    added.erase(HostOf(refused));
    bytes += refused.ByteSizeLong();
    const auto since = awaited_since_.find(HostOf(refused));
    if (since != awaited_since_.end() && !refused.given_up() &&
        control_.options().GivesUp(loop_.Steady() - since->second, [&] { return pressed; }))
      refused.set_given_up(changed = true);
  }
  for (const auto& [host, one] : added) {
    if (one.passing || bytes >= kMostListedBytes || IsBarred(one.entry.enrolment(), state))
      continue;
    Refused& refused = *list.Add() = one.entry;
    refused.set_since(peers_.Now());
    refused.set_roster_revision(state.roster_revision());
    bytes += refused.ByteSizeLong();
    changed = true;
  }
  return changed;
}

}  // namespace stitch
