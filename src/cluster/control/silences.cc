#include "cluster/control/silences.h"

#include "cluster/control/gaps.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

constexpr Nanos kLeastStep = 2 * kSecond;
constexpr int kSteps = 32;

}  // namespace

std::optional<LifeEvent> Judge(const pb::Tenure& tenure, const Hearing& hearing,
                               const NodeOptions& options) {
  // Its owner counts on from the stored length, and an old report is only a little short of that.
  const bool has_called = tenure.silence() >= kSecond && hearing.silence < tenure.silence() / 2;
  if (IsPassed(tenure) && (hearing.has_gone_on || has_called)) return LifeEvent::kIsHeard;
  // What the cluster has yet to slice would go to a supplement for no fault of the host's.
  if (hearing.unsliced) return std::nullopt;
  if (StageOf(tenure) == pb::Tenure::RETIRING) return LifeEvent::kStaysAway;
  const bool leaves = StageOf(tenure) == pb::Tenure::LEAVING;
  if (leaves && hearing.silence >= kLeavePatience && hearing.others_stay)
    return LifeEvent::kStaysAway;
  // One that has said that it leaves is not silent because of an outage.
  return EndOfWait(leaves ? hearing.silence : hearing.waited, hearing.pressed, options);
}

void Silences::Observe() {
  const Nanos elapsed = patience_.clock() - std::exchange(observed_at_, patience_.clock());
  std::unordered_map<TenureId, Nanos> waited;
  for (const pb::Tenure& tenure : control_.state().roster()) {
    waited[tenure.id()] =
        std::min(WaitedFor(tenure) + elapsed, peers_.reports().Of(tenure.id()).silence());
  }
  waited_ = std::move(waited);
}

// A member that has only just begun to watch counts on from the stored length.
Nanos Silences::WaitedFor(const pb::Tenure& tenure) const {
  const auto known = waited_.find(tenure.id());
  return std::min(std::max(known == waited_.end() ? 0 : known->second, tenure.silence()),
                  peers_.reports().Of(tenure.id()).silence());
}

// Once a host is given up no wait is left to count, and the length only serves to see it return.
Nanos Silences::LengthToStore(const pb::Tenure& tenure) const {
  return IsGivenUp(tenure) ? peers_.reports().Of(tenure.id()).silence() : WaitedFor(tenure);
}

const pb::Report* Silences::ReportOf(const pb::Tenure& tenure) const {
  const pb::Report& report = peers_.reports().Of(tenure.id());
  const bool served = report.active() && report.epoch() == tenure.epoch();
  // What it had acknowledged before an order must not pass for the host's return.
  if (IsBeingRetired(tenure) && report.stage() != tenure.stage()) return nullptr;
  return served && tenure.ending() == pb::NOT_ENDED ? &report : nullptr;
}

bool Silences::Apply(LifeEvent event, pb::Tenure& tenure) const {
  if (!Undergo(event, tenure)) return false;
  tenure.set_silence(IsPassed(tenure) ? LengthToStore(tenure) : 0);
  tenure.set_given_up_at(IsGivenUp(tenure) ? peers_.Now() : 0);
  return true;
}

bool Silences::Plan(pb::ControlState& state) const {
  const bool pressed = patience_.WaitingFillsADisk();
  Nanos others_reach = 0;
  for (const pb::Tenure& tenure : state.roster()) {
    if (tenure.stage() == pb::Tenure::LEAVING || IsGivenUp(tenure)) continue;
    others_reach = std::max(others_reach, tenure.has_end() ? tenure.end().progress() : kNoLimit);
  }
  const pb::Seal& seal = control_.seal();
  bool changed = false;
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    const Nanos progress = peers_.reports().AcknowledgedOf(tenure).progress();
    if (const pb::Report* report = ReportOf(tenure)) {
      const Hearing hearing{.silence = report->silence(),
                            .unsliced = report->unsliced() && !tenure.has_set_aside(),
                            .has_gone_on = HasGoneOn(tenure, progress),
                            .waited = WaitedFor(tenure),
                            .others_stay = others_reach > progress + kWindowLength,
                            .pressed = pressed};
      if (const auto event = Judge(tenure, hearing, control_.options()))
        changed |= Apply(*event, tenure);
    }
    changed |= DropFilledGaps(seal, tenure);
    // One that is being retired keeps the join waiting no more and no less than it did.
    if (IsBeingRetired(tenure)) continue;
    if (IsPassed(tenure) != HasOpenGap(tenure) && !tenure.has_set_aside()) {
      IsPassed(tenure) ? OpenGap(peers_.reports().ProgressOf(tenure), progress, seal, tenure, state)
                       : CloseGap(seal, tenure, state);
      changed = true;
    }
    if (IsGivenUp(tenure) && HasOpenGap(tenure)) changed |= NoteGivenUp(seal, tenure, state);
  }
  return changed;
}

bool Silences::NoteLengths(pb::ControlState& state) const {
  const NodeOptions& options = control_.options();
  const Nanos limit =
      options.silence_limit == kNoLimit ? options.wait_for_hosts : options.silence_limit;
  const Nanos step = std::max(kLeastStep, limit / kSteps);
  bool changed = false;
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    if (ReportOf(tenure) == nullptr) continue;
    const Nanos silence = std::max(std::min(LengthToStore(tenure), limit) / step * step,
                                   IsPassed(tenure) ? tenure.silence() : 0);
    changed |= silence != tenure.silence();
    tenure.set_silence(silence);
  }
  return changed;
}

}  // namespace stitch
