#include "cluster/control/peers.h"

#include <algorithm>
#include <memory>

#include "base/core/log.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr std::string_view kBeatMethod = "peer.beat";
constexpr Nanos kBeatInterval = 200 * kMillisecond;
constexpr Nanos kSuspicion = kSecond;
// Well past kSuspicion, so that a node that has died is never taken for a broken link.
constexpr Nanos kDeafness = 2500 * kMillisecond;
constexpr Nanos kGatherProposals = 10 * kMillisecond;
// A member that beats on its own is still called this often, to see that it can be.
constexpr Nanos kProbeInterval = 2 * kSecond;
constexpr Nanos kProbePatience = kProbeInterval + kSecond;
constexpr Nanos kClockTolerance = kSecond;

}  // namespace

Peers::Peers(Loop& loop, Network& network, Control& control, Hooks hooks)
    : loop_(loop), network_(network), control_(control), hooks_(std::move(hooks)) {
  control.OnState([this] { FollowState(); });
  Serve<pb::Beat>(network, kBeatMethod, [this](pb::Beat beat, auto, auto respond) {
    if (incarnation_ == 0 || control_.stopped()) return respond({});
    Receive(std::move(beat));
    respond(OwnBeat());
  });
}

void Peers::Start(uint64_t incarnation) {
  incarnation_ = incarnation;
  BeatAll();
  Tick();
}

void Peers::FollowState() {
  const pb::ControlState& state = control_.state();
  for (const pb::Member& member : state.members()) {
    Peer& peer = peers_[member.id()];
    // A node that has just registered gets the time to be heard.
    if (peer.incarnation != member.incarnation()) {
      const Nanos heard_at = loop_.Steady() - (member.live() ? 0 : kDeafness);
      peer = {member.incarnation(), heard_at, heard_at - (member.live() ? 0 : kProbePatience)};
    }
  }
  std::erase_if(peers_, [&](const auto& peer) { return !FindById(state.members(), peer.first); });
  std::erase_if(reports_,
                [&](const auto& entry) { return !FindById(state.roster(), entry.first); });
}

void Peers::Tick() {
  if (control_.stopped()) return;
  loop_.After(kBeatInterval, [this] { Tick(); });
  // If this process stood still, the silence of the others means nothing.
  const Nanos late = loop_.Steady() - std::exchange(ticked_at_, loop_.Steady()) - kBeatInterval;
  if (late > kBeatInterval) {
    for (auto& [id, peer] : peers_) {
      peer.heard_at = std::min(peer.heard_at + late, ticked_at_);
      peer.reached_at = std::min(peer.reached_at + late, ticked_at_);
    }
  }
  MeasureEffort();
  const Message beat = OwnBeat();
  CompareClocks();
  for (const pb::Member& member : control_.state().members()) {
    if (member.id() == control_.self()) continue;
    const Peer& peer = peers_.at(member.id());
    const bool calls = peer.beat.number() != 0 && ticked_at_ - peer.heard_at < kSuspicion;
    const Nanos unreached = ticked_at_ - peer.reached_at;
    // The reply is a beat too, so one of each pair is enough.
    if (member.id() > control_.self() || (calls && unreached >= kProbeInterval)) {
      Exchange(member, beat, [](bool) {});
    }
    if (calls && member.live() && !Hears(member.id()) && address_complaints_.Due(ticked_at_)) {
      Log("node {} calls this one but cannot be called: check its --advertise and any firewall",
          member.address());
    }
  }
}

// The lower median, as collectors take it.
void Peers::CompareClocks() {
  std::vector<Nanos> clocks;
  for (const auto& [id, peer] : peers_) {
    if (Hears(id) && peer.beat.wall_clock() != 0) clocks.push_back(peer.clock);
  }
  // While the others are out of reach, what they last said is still the best guess.
  if (clocks.empty() || 2 * clocks.size() <= peers_.size()) return;
  std::ranges::sort(clocks);
  const Nanos middle = clocks[(clocks.size() - 1) / 2];
  const Nanos error = loop_.Wall() - loop_.Steady() - middle;
  borrowed_clock_ = std::abs(error) > kClockTolerance ? std::optional(middle) : std::nullopt;
  if (std::abs(error) > kMaxClockLead / 2 && clock_complaints_.Due(loop_.Steady())) {
    Log("this machine's clock is {:+} s from the other stitchers', so it goes by theirs",
        error / kSecond);
  }
}

Nanos Peers::Now() const {
  return borrowed_clock_ ? loop_.Steady() + *borrowed_clock_ : loop_.Wall();
}

Nanos Peers::NowOrLater() const {
  std::vector<Nanos> clocks{loop_.Wall()};
  for (const auto& [id, peer] : peers_) {
    if (id != control_.self() && peer.beat.wall_clock() != 0) {
      clocks.push_back(loop_.Steady() + peer.clock);
    }
  }
  std::ranges::sort(clocks);
  return clocks[clocks.size() / 2];
}

void Peers::MeasureEffort() {
  double work = 0;
  for (const pb::Tenure& tenure : control_.state().roster()) {
    if (tenure.ending() != pb::NOT_ENDED || !Serves(tenure, control_.self())) continue;
    work += (tenure.owner() == control_.self() ? 1 : kFollowerWork) * ReportOf(tenure.id()).load();
  }
  meter_.Observe(loop_.Steady(), loop_.CpuPerCore(), work);
}

void Peers::BeatAll(Control::Done done) {
  struct Round {
    int waiting = 1;
    bool complete = true;
  };
  const auto round = std::make_shared<Round>();
  const auto answered = [round, done = std::move(done)](bool ok) {
    round->complete &= ok;
    if (--round->waiting == 0) done(round->complete);
  };
  const Message beat = OwnBeat();
  for (const pb::Member& member : control_.state().members()) {
    if (member.id() == control_.self() || !member.live()) continue;
    ++round->waiting;
    Exchange(member, beat, answered);
  }
  loop_.Post([answered] { answered(true); });
}

void Peers::TellPlanner() {
  if (std::exchange(telling_, true)) return;
  loop_.After(kGatherProposals, [this] {
    telling_ = false;
    const Message beat = OwnBeat();
    const pb::Member* planner = FindById(control_.state().members(), Planner());
    if (planner && planner->id() != control_.self()) Exchange(*planner, beat, [](bool) {});
  });
}

void Peers::Exchange(const pb::Member& member, Message beat, Control::Done done) {
  if (member.address().empty()) return done(false);
  network_.Call(member.address(), Network::Lane::kControl, kBeatMethod, std::move(beat), kSuspicion,
                [this, id = member.id(), done = std::move(done)](std::optional<Message> message) {
                  std::optional<pb::Beat> reply = Unpack<pb::Beat>(message);
                  const bool reached = reply && reply->node() == id && Receive(std::move(*reply));
                  if (reached) peers_.at(id).reached_at = loop_.Steady();
                  done(reached);
                });
}

Message Peers::OwnBeat() {
  pb::Beat beat;
  beat.set_node(control_.self());
  beat.set_incarnation(incarnation_);
  beat.set_number(++beats_);
  beat.set_meta_revision(control_.seen().meta_revision());
  beat.set_state_version(control_.state().version());
  beat.set_seal_number(control_.seal().number());
  beat.set_meta_silence(control_.silence());
  beat.set_meta_refuses_writes(control_.refuses_writes());
  beat.set_planner(Planner());
  beat.set_wall_clock(loop_.Wall());
  *beat.mutable_effort() = meter_.effort();
  for (const auto& [id, peer] : peers_) {
    if (SilenceOf(id) >= kDeafness) beat.add_deaf_to(peer.incarnation);
  }
  hooks_.describe(beat);
  Message message = Pack(beat);
  Receive(std::move(beat));
  return message;
}

bool Peers::Receive(pb::Beat beat) {
  if (beat.state_version() > control_.state().version() ||
      beat.seal_number() > control_.seal().number()) {
    control_.Sync();
  }
  const auto at = peers_.find(beat.node());
  if (at == peers_.end() || at->second.incarnation != beat.incarnation()) return false;
  Peer& peer = at->second;
  if (beat.number() <= peer.beat.number()) return true;
  control_.NoteRevision(beat.meta_revision());
  for (const pb::Report& report : beat.reports()) Note(report);
  beat.clear_reports();
  peer.beat = std::move(beat);
  peer.heard_at = loop_.Steady();
  peer.clock = peer.beat.wall_clock() - peer.heard_at;
  return true;
}

void Peers::Note(const pb::Report& report) {
  const pb::Tenure* tenure = FindById(control_.state().roster(), report.tenure());
  if (!tenure) return;
  pb::Report& known = reports_[report.tenure()];
  if (report.epoch() >= known.epoch()) {
    known.set_epoch(report.epoch());
    known.set_whole(report.whole());
    known.set_active(report.active());
    known.set_ending(report.ending());
    known.set_silence(report.silence());
    known.set_slowed(report.slowed());
    if (report.load() != 0) known.set_load(report.load());
    proposals_ += (report.whole() && tenure->whole_epoch() != report.epoch()) ||
                  (report.ending() != pb::NOT_ENDED && tenure->ending() == pb::NOT_ENDED);
  }
  // An ending is proposed at exactly its owner's mark.
  if (report.acknowledged().next_sequence() >= known.acknowledged().next_sequence() ||
      (report.epoch() == known.epoch() && report.ending() != pb::NOT_ENDED)) {
    *known.mutable_acknowledged() = report.acknowledged();
  }
  known.set_data_before(std::max(known.data_before(), report.data_before()));
  if (report.complete_before() > known.complete_before()) {
    known.set_complete_before(report.complete_before());
    hooks_.on_progress();
  }
}

Nanos Peers::SilenceOf(NodeId node) const {
  if (node == control_.self()) return 0;
  const auto at = peers_.find(node);
  if (at == peers_.end()) return kDeafness;
  const Nanos heard_at = std::min(at->second.heard_at, at->second.reached_at + kProbePatience);
  // Time in which this process stood still does not count, even before the next tick sees it.
  return std::min(loop_.Steady(), ticked_at_ + 2 * kBeatInterval) - heard_at;
}

bool Peers::Hears(NodeId node) const { return SilenceOf(node) < kSuspicion; }

NodeId Peers::Planner() const {
  NodeId fallback = 0;
  for (const pb::Member& member : control_.state().members()) {
    if (!Hears(member.id()) || BeatOf(member.id()).meta_silence() > kDeafness) continue;
    if (member.live()) return member.id();
    if (fallback == 0) fallback = member.id();
  }
  return fallback;
}

const pb::Beat& Peers::BeatOf(NodeId node) const {
  const auto at = peers_.find(node);
  return at == peers_.end() ? pb::Beat::default_instance() : at->second.beat;
}

const pb::Report& Peers::ReportOf(TenureId tenure) const {
  const auto at = reports_.find(tenure);
  return at == reports_.end() ? pb::Report::default_instance() : at->second;
}

Progress Peers::ProgressOf(const pb::Tenure& tenure) const {
  const pb::Report& report = ReportOf(tenure.id());
  return {std::max(report.complete_before(), tenure.first_window()), report.data_before()};
}

const pb::Mark& Peers::AcknowledgedOf(const pb::Tenure& tenure) const {
  if (tenure.ending() != pb::NOT_ENDED) return tenure.end();
  const pb::Mark& reported = ReportOf(tenure.id()).acknowledged();
  return reported.next_sequence() > tenure.start().next_sequence() ? reported : tenure.start();
}

bool Peers::KnowsEveryMark() const {
  return std::ranges::all_of(control_.state().roster(), [&](const pb::Tenure& tenure) {
    const pb::Report& report = ReportOf(tenure.id());
    return tenure.ending() != pb::NOT_ENDED ||
           (report.active() && report.epoch() == tenure.epoch());
  });
}

IngestTotals Peers::Totals() const {
  IngestTotals totals = DepartedTotals(control_.state());
  for (const pb::Tenure& tenure : control_.state().roster()) {
    AddToTotals(tenure, AcknowledgedOf(tenure), totals);
  }
  return totals;
}

}  // namespace stitch
