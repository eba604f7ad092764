#include "cluster/control/planner.h"

#include "cluster/store/disk_pace.h"

#include <vector>

#include "cluster/control/living.h"
#include "cluster/control/restores.h"
#include "cluster/control/salvage.h"
#include "cluster/control/set_aside.h"
#include "cluster/control/stragglers.h"

namespace stitch {
namespace {

constexpr Nanos kTickInterval = 50 * kMillisecond;
// A member that is no watcher has a heartbeat's notice before it has to plan.
constexpr Nanos kRestingTickInterval = 200 * kMillisecond;
constexpr Nanos kRoundInterval = kSecond;
// A node that goes down twice in so long gets no streams back for as long. Each failover holds up
// its hosts, and may cost a second join.
constexpr Nanos kShaky = 20 * kSecond;
constexpr Nanos kSilent = 2 * kSecond;
constexpr Nanos kCutOff = 8 * kSecond;
// A move is then made all the same, since its owner may be too slow to bring the next ones level.
constexpr Nanos kLongestPreparation = 10 * kSecond;
constexpr Nanos kSqueezed = 20 * kSecond;
// For so long after a node went down, its heirs have better things to do than moves.
constexpr Nanos kTakeover = 5 * kSecond;
constexpr Nanos kSealLags = 4 * kSecond;
constexpr double kClearlySlow = 1.05;
constexpr Nanos kFormerFor = 24 * 3600 * kSecond;

// The tenure had ended, and its owner now has only what is before `left`.
void NoteDestruction(const pb::Mark& left, pb::Tenure& tenure) {
  if (IsDeath(tenure.ending()) && !tenure.death_counted()) {
    LossCounts lost = LostAt(tenure.end());
    ++lost[static_cast<size_t>(Loss::kUncleanEnd)];
    tenure.mutable_end()->mutable_lost()->Assign(lost.begin(), lost.end());
  }
  tenure.set_ending(pb::COPIES_LOST);
  tenure.set_destroyed_events(tenure.end().events() - left.events());
}

bool ForgetFormer(pb::ControlState& state, Nanos now) {
  const int before = state.former_size();
  EraseIf(*state.mutable_former(),
          [&](const pb::Tenure& tenure) { return now - tenure.left_at() > kFormerFor; });
  return ForgetRestores(now - kFormerFor, state) || state.former_size() != before;
}

// Every member has a copy of the marks, in its memory and in its history.
uint64_t KeptDepartures(const Control& control, const Peers& peers) {
  uint64_t disk = control.options().disk;
  for (const pb::Member& member : control.state().members()) {
    if (const uint64_t limit = peers.BeatOf(member.id()).usage().disk_limit())
      disk = std::min(disk, limit);
  }
  return std::min(control.options().kept_departures, Registry::MostKeysFor(disk));
}

std::map<NodeId, pb::Effort> EffortsOf(const pb::ControlState& state, const Peers& peers) {
  std::map<NodeId, pb::Effort> efforts;
  for (const pb::Member& member : state.members()) {
    if (member.live()) efforts[member.id()] = peers.BeatOf(member.id()).effort();
  }
  return efforts;
}

}  // namespace

std::vector<NodeId> SlowMembersOf(const pb::ControlState& state, const Peers& peers) {
  std::vector<NodeId> slow;
  for (const auto& [node, slowness] : SlownessOf(EffortsOf(state, peers))) {
    if (slowness > kClearlySlow) slow.push_back(node);
  }
  return slow;
}

Placement PlacementOf(pb::ControlState& state, const Peers& peers) {
  std::set<NodeId> failing;
  std::set<NodeId> slow;
  for (const pb::Member& member : state.members()) {
    const pb::Beat& beat = peers.BeatOf(member.id());
    if (beat.disk() == pb::DISK_FAILING) failing.insert(member.id());
    // Not if its own data fills it, which would fill the next disk too.
    const bool squeezed = peers.FullFor(member.id(), kSqueezed) &&
                          beat.usage().disk_bytes() < beat.usage().disk_limit() / 5;
    if (member.live() && (beat.disk_slow() || squeezed)) slow.insert(member.id());
  }
  const size_t live = std::ranges::count_if(state.members(), &pb::Member::live);
  if (AreFew(slow.size(), live)) failing.merge(slow);
  const std::map<NodeId, pb::Effort> efforts = EffortsOf(state, peers);
  Placement placement(
      state, failing, [&peers](TenureId tenure) { return peers.reports().Of(tenure).load(); },
      SlownessOf(efforts));
  placement.set_busy(AnyIsBusy(efforts));
  placement.set_idle(MostAreIdle(efforts));
  return placement;
}

Planner::Planner(Loop& loop, Control& control, Peers& peers)
    : loop_(loop), control_(control), peers_(peers) {
  control.OnState([this] { NoteFalls(); });
}

void Planner::Tick() {
  const bool watching = peers_.IsWatcher(control_.self());
  loop_.OnNext(watching ? kTickInterval : kRestingTickInterval, [this] { Tick(); });
  if (watching && patience_.Observe()) silences_.Observe();
  if (planning_ || !Chosen()) return;
  const bool round = loop_.Steady() >= next_round_;
  std::set<NodeId> living = Living(control_, peers_);
  if (!round && living == living_ && version_ == control_.state().version() &&
      proposals_ == peers_.reports().proposals()) {
    if (!grown_groups_.empty()) TrimDepartures();
    return;
  }
  if (round) next_round_ = loop_.Steady() + kRoundInterval;
  living_ = std::move(living);
  version_ = control_.state().version();
  proposals_ = peers_.reports().proposals();
  planning_ = true;
  control_.Update([this, round](Control::Edit& edit) { return Chosen() && Plan(edit, round); },
                  [this](bool ok) {
                    planning_ = false;
                    if (!ok) version_ = 0;
                    if (ok && version_ != control_.state().version()) peers_.Announce();
                  });
}

void Planner::NoteFalls() {
  const auto& members = control_.state().members();
  const Nanos now = loop_.Steady();
  std::erase_if(falls_, [&](const auto& one) { return !FindById(members, one.first); });
  for (const pb::Member& member : members) {
    Falls& falls = falls_[member.id()];
    if (!std::exchange(falls.live, member.live()) || member.live()) continue;
    if (falls.latest && now - *falls.latest < kShaky) falls.shaky_until = now + kShaky;
    falls.latest = now;
  }
}

bool Planner::Chosen() const {
  const auto& members = control_.state().members();
  if (!control_.reachable() || peers_.Planner() != control_.self() || !control_.MayGoOn())
    return false;
  const auto votes = std::ranges::count_if(members, [&](const pb::Member& member) {
    return member.id() == control_.self() ||
           (peers_.Hears(member.id()) && peers_.BeatOf(member.id()).planner() == control_.self());
  });
  // Of two equal halves, the first to act marks the other down, which then lacks this extra vote.
  return 2 * votes + FindById(members, control_.self())->live() > members.size();
}

bool Planner::Plan(Control::Edit& edit, bool round) {
  pb::ControlState& state = edit.state;
  bool changed = MarkLiving(state);
  changed |= RemoveDrained(state);
  const bool relieved = MarkStarved(state, std::bind_front(&Peers::BeatOf, &peers_));
  changed |= relieved;
  changed |= AcceptProposals(state);
  changed |= Salvage(control_, peers_, state);
  changed |= PlanSetAside(peers_.reports(), control_.seal(), peers_.Now(), state);
  changed |= silences_.Plan(state);
  changed |= round && silences_.NoteLengths(state);
  changed |= RemoveSealed(edit);
  changed |= ForgetFormer(state, peers_.Now());
  changed |= round && control_.log().has_unstored();
  Placement placement = PlacementOf(state, peers_);
  if (!placement.possible()) return changed;
  changed |= placement.Repair();
  changed |= CompleteMoves(placement);
  const bool calm = std::ranges::all_of(
      state.roster(), [](const auto& tenure) { return tenure.whole_epoch() == tenure.epoch(); });
  return ((round || relieved) && calm && Balance(placement)) || changed;
}

bool Planner::CompleteMoves(Placement& placement) {
  const Nanos now = loop_.Steady();
  std::map<TenureId, Nanos> before = std::exchange(planned_at_, {});
  return placement.Complete([&](const pb::Tenure& tenure) {
    const auto is_prepared = [&](NodeId node) {
      return node == 0 || !MustPrepare(tenure, node) ||
             std::ranges::count(peers_.BeatOf(node).prepared(), tenure.id()) > 0;
    };
    const Nanos since = before.try_emplace(tenure.id(), now).first->second;
    const bool due = now - since >= kLongestPreparation ||
                     (is_prepared(tenure.next_owner()) && is_prepared(tenure.next_follower()));
    if (!due) planned_at_[tenure.id()] = since;
    return due;
  });
}

bool Planner::Balance(Placement& placement) const {
  const Nanos now = loop_.Steady();
  for (const auto& [node, falls] : falls_) {
    if (!placement.idle() && falls.latest && now - *falls.latest < kTakeover) return false;
    const bool starting = !placement.idle() && HasJustStarted(peers_.BeatOf(node).effort());
    if (starting || now < falls.shaky_until) placement.Spare(node);
  }
  std::set<NodeId> backlogged;
  for (const pb::Tenure& tenure : control_.state().roster()) {
    if (peers_.HasBacklog(tenure)) backlogged.insert(tenure.owner());
  }
  if (AreFew(backlogged.size(), control_.state().members_size())) {
    for (const NodeId node : backlogged) placement.Spare(node);
  }
  placement.set_behind(peers_.Now() - StartOf(control_.seal().sealed_before()) > kSealLags);
  const auto silence = [&](TenureId id) { return peers_.reports().Of(id).silence(); };
  if (!placement.idle() &&
      placement.SpreadSilent([&](TenureId id) { return silence(id) >= kCutOff; }))
    return true;
  // The timer of a silent host passes only to its follower.
  return placement.Balance([&](TenureId id) { return silence(id) < kSilent; });
}

bool Planner::MarkLiving(pb::ControlState& state) const {
  const std::set<NodeId> living = Living(control_, peers_);
  bool changed = false;
  for (pb::Member& member : *state.mutable_members()) {
    changed |= member.live() != living.contains(member.id());
    member.set_live(living.contains(member.id()));
  }
  state.set_epoch(state.epoch() + changed);
  return changed;
}

bool Planner::AcceptProposals(pb::ControlState& state) const {
  bool changed = false;
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    const pb::Report& report = peers_.reports().Of(tenure.id());
    if (report.epoch() != tenure.epoch() || !report.whole()) continue;
    if (tenure.whole_epoch() != tenure.epoch()) {
      NoteMissingHolders(state, tenure);
      MarkWhole(state, tenure);
      changed = true;
    }
    if (report.ending() != pb::NOT_ENDED && tenure.ending() == pb::NOT_ENDED) {
      tenure.set_ending(report.ending());
      *tenure.mutable_end() = report.acknowledged();
      // A collector that tells of the loss itself has it counted with its next tenure.
      if (report.ending() != pb::COPIES_LOST &&
          tenure.reached().next_sequence() > tenure.end().next_sequence()) {
        *tenure.mutable_end() = tenure.reached();
        if (!AwaitsDisk(tenure)) NoteDestruction(report.acknowledged(), tenure);
      }
      changed = true;
    } else if (report.ending() == pb::COPIES_LOST && tenure.ending() != pb::COPIES_LOST &&
               !AwaitsDisk(tenure) &&
               report.acknowledged().next_sequence() < tenure.end().next_sequence()) {
      NoteDestruction(report.acknowledged(), tenure);
      changed = true;
    }
  }
  return changed;
}

bool Planner::RemoveSealed(Control::Edit& edit) {
  IngestTotals totals = DepartedTotals(edit.state);
  std::set<StreamId> seen;
  std::set<TenureId> leaving;
  for (const pb::Tenure& tenure : edit.state.roster()) {
    // A stream's tenures leave in order, so that its high mark only rises.
    if (!seen.insert(tenure.stream()).second || tenure.ending() == pb::NOT_ENDED) continue;
    const Progress progress = peers_.ProgressOf(tenure);
    const auto has_windows = [](const pb::Gap& gap) { return gap.begin() < gap.end(); };
    if (progress.complete_before != kEndOfTime || std::ranges::any_of(tenure.gaps(), has_windows) ||
        progress.data_before > control_.seal().sealed_before() ||
        leaving.size() == Registry::kMostWrites) {
      continue;
    }
    leaving.insert(tenure.id());
    AddToTotals(tenure, tenure.end(), totals);
    KeepInSight(tenure, peers_.Now(), edit.state);
    edit.registry.push_back(StoreDeparture(tenure));
    grown_groups_.insert(DepartureGroupOf(tenure.stream()));
  }
  if (leaving.empty()) return false;
  edit.state.set_departures(edit.state.departures() + 1);
  EraseIf(*edit.state.mutable_roster(), [&](const auto& t) { return leaving.contains(t.id()); });
  edit.state.set_departed_events(totals.acknowledged);
  edit.state.mutable_departed_lost()->Assign(totals.lost.begin(), totals.lost.end());
  return true;
}

void Planner::TrimDepartures() {
  const uint8_t group = *grown_groups_.begin();
  grown_groups_.erase(group);
  planning_ = true;
  ReadDepartureGroup(
      control_.meta(), group,
      [=, this, before = control_.state().departures()](std::optional<Departures> found) {
        const size_t kept = KeptDepartures(control_, peers_) / kDepartureGroups;
        const auto forget = [=, this](Control::Edit& edit) {
          // A stream that has left again since the read has a higher mark than the read showed.
          if (!found || edit.state.departures() != before) return false;
          edit.registry =
              ForgetDepartures(*found, kept, control_.seal().sealed_before(), edit.state);
          if (edit.registry.size() == Registry::kMostWrites) grown_groups_.insert(group);
          return !edit.registry.empty();
        };
        if (found && found->size() > kept) {
          return control_.Update(forget, [this](bool) { planning_ = false; });
        }
        planning_ = false;
      });
}

// A member that is unheard may well hold the only copy of something, so it takes proof to leave.
bool Planner::RemoveDrained(pb::ControlState& state) const {
  bool whole = false;
  for (const pb::Member& member : state.members()) {
    if (!member.live()) continue;
    const pb::Beat& beat = peers_.BeatOf(member.id());
    // A member ends once it is removed. An owner that still took it for a holder would wait for it.
    if (beat.state_version() < state.version()) return false;
    whole |= beat.whole_in() == state.epoch();
  }
  const auto leaver = std::ranges::find_if(state.members(), [&](const pb::Member& member) {
    return member.draining() &&
           (member.live() ? peers_.BeatOf(member.id()).spare_in() == state.epoch() : whole) &&
           std::ranges::none_of(state.roster(),
                                [&](const auto& tenure) { return Involves(tenure, member.id()); });
  });
  const bool leaves = leaver != state.members().end();
  if (leaves) Dismiss(state, leaver->id(), false);
  // --delete-oldest ends with its drain: when the member leaves, or if it was forced out, when its
  // results have been copied.
  const bool ends = state.delete_oldest() && (leaves || whole) &&
                    std::ranges::none_of(state.members(), &pb::Member::draining);
  if (ends) state.clear_delete_oldest();
  return leaves || ends;
}

}  // namespace stitch
