#include "cluster/control/silences.h"

#include "cluster/control/gaps.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

// Hosts that lose the cluster at the same moment have come this close to each other.
constexpr Window kTogether = kAwaitedWindows / 2;
// So much of a silence has passed before the others are seen to be ahead.
constexpr Nanos kUntilBehind = StartOf(kTogether) + 2 * kSecond;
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
  if (StageOf(tenure) == pb::Tenure::LEAVING && hearing.silence >= kLeavePatience &&
      hearing.others_stay) {
    return LifeEvent::kStaysAway;
  }
  if (hearing.silence >= options.silence_limit) return LifeEvent::kLimitIsOver;
  const Nanos wait =
      std::min(options.wait_for_hosts, hearing.logs_are_full ? options.shortest_wait : kNoLimit);
  if (hearing.silence >= wait && hearing.behind_for && *hearing.behind_for >= wait - kUntilBehind)
    return LifeEvent::kWaitIsOver;
  return std::nullopt;
}

void Silences::Observe() {
  if (!looks_.Due(loop_.Steady())) return;
  const auto& roster = control_.state().roster();
  Window behind_before = 0;
  for (const pb::Tenure& tenure : roster) {
    const pb::Report& report = peers_.reports().Of(tenure.id());
    const bool ended = report.complete_before() == kEndOfTime;
    behind_before = std::max(behind_before,
                             ended ? report.data_before() : report.complete_before() - kTogether);
  }
  const auto before = std::exchange(behind_since_, {});
  for (const pb::Tenure& tenure : roster) {
    if (peers_.reports().ProgressOf(tenure).complete_before >= behind_before) continue;
    const auto known = before.find(tenure.id());
    behind_since_[tenure.id()] = known == before.end() ? loop_.Steady() : known->second;
  }
}

const pb::Report* Silences::ReportOf(const pb::Tenure& tenure) const {
  const pb::Report& report = peers_.reports().Of(tenure.id());
  const bool served = report.active() && report.epoch() == tenure.epoch();
  // What it had acknowledged before an order must not pass for the host's return.
  if (IsBeingRetired(tenure) && report.stage() != tenure.stage()) return nullptr;
  return served && tenure.ending() == pb::NOT_ENDED ? &report : nullptr;
}

bool Silences::Apply(LifeEvent event, const pb::Report& report, pb::Tenure& tenure) const {
  if (!Undergo(event, tenure)) return false;
  tenure.set_silence(IsPassed(tenure) ? report.silence() : 0);
  tenure.set_given_up_at(IsGivenUp(tenure) ? peers_.Now() : 0);
  return true;
}

bool Silences::Plan(pb::ControlState& state) const {
  const bool logs_are_full = std::ranges::any_of(
      state.members(), [&](const pb::Member& member) { return peers_.FullFor(member.id(), 0); });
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
      Hearing hearing{.silence = report->silence(),
                      .unsliced = report->unsliced(),
                      .has_gone_on = HasGoneOn(tenure, progress),
                      .others_stay = others_reach > progress + kWindowLength,
                      .logs_are_full = logs_are_full};
      if (const auto since = behind_since_.find(tenure.id()); since != behind_since_.end())
        hearing.behind_for = loop_.Steady() - since->second;
      if (const auto event = Judge(tenure, hearing, control_.options()))
        changed |= Apply(*event, *report, tenure);
    }
    changed |= DropFilledGaps(seal, tenure);
    // One that is being retired keeps the join waiting no more and no less than it did.
    if (IsBeingRetired(tenure)) continue;
    if (IsPassed(tenure) != HasOpenGap(tenure)) {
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
    const pb::Report* report = ReportOf(tenure);
    if (report == nullptr) continue;
    const Nanos silence = std::max(std::min(report->silence(), limit) / step * step,
                                   IsPassed(tenure) ? tenure.silence() : 0);
    changed |= silence != tenure.silence();
    tenure.set_silence(silence);
  }
  return changed;
}

}  // namespace stitch
