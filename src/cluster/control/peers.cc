#include "cluster/control/peers.h"

#include <algorithm>
#include <memory>
#include <set>

#include "base/core/log.h"
#include "cluster/control/stragglers.h"
#include "cluster/control/zones.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr std::string_view kBeatMethod = "peer.beat";
constexpr Nanos kBeatInterval = 200 * kMillisecond;
constexpr Nanos kMissedBeats = 2 * kBeatInterval;
constexpr Nanos kSuspicion = kSecond;
// A second watcher tells of a silence so early that the planner need not wait for its word.
constexpr Nanos kDoubt = kSuspicion - kMissedBeats;
constexpr size_t kWatchers = 3;
// For what only a takeover needs, and for an overview that lists many late hosts.
constexpr Nanos kSlowInterval = kSecond;
constexpr int kLateInEveryBeat = 100;
// Well past kSuspicion, so that a node that has died is never taken for a broken link.
constexpr Nanos kDeafness = 2500 * kMillisecond;
constexpr Nanos kGatherProposals = 10 * kMillisecond;
// A member that beats on its own is still called this often, to see that it can be.
constexpr Nanos kProbeInterval = 2 * kSecond;
constexpr Nanos kProbePatience = kProbeInterval + kSecond;
// Errors of whole hours can match by chance, and a time so far ahead would seal the future.
constexpr Nanos kMostClockLag = 60 * kSecond;
constexpr Nanos kPromptReply = kClockTolerance / 2;

bool IsFull(const pb::Beat& beat) {
  return beat.disk() == pb::DISK_RESERVE || beat.disk() == pb::DISK_EXHAUSTED;
}

}  // namespace

Peers::Peers(Loop& loop, Network& network, Control& control, SealKeeper& keeper, Hooks hooks)
    : loop_(loop),
      network_(network),
      control_(control),
      keeper_(keeper),
      hooks_(std::move(hooks)),
      reports_(control, hooks_.on_progress) {
  control.OnState([this] { FollowState(); });
  network.Handle(kBeatMethod, std::bind_front(&Peers::Answer, this));
}

void Peers::Start(uint64_t incarnation) {
  incarnation_ = incarnation;
  ticks_ = loop_.Random() >> 1;  // So that the members' slow rounds and probes are spread.
  pb::Beat beat = OwnBeat(false);
  beat.set_wants_reports(IsWatcher(control_.self()));
  BeatAll(beat, [](bool) {});
  Tick();
}

void Peers::FollowState() {
  const pb::ControlState& state = control_.state();
  const pb::Member* coordinator = Coordinator(state);
  coordinator_ = coordinator ? coordinator->id() : 0;
  line_.clear();
  for (const pb::Member* member : InLine(state)) line_.push_back(*member);
  for (const pb::Member& member : state.members()) {
    Peer& peer = peers_[member.id()];
    // A node that has just registered gets the time to be heard.
    if (peer.incarnation != member.incarnation()) {
      const Nanos heard_at = loop_.Steady() - (member.live() ? 0 : kDeafness);
      peer = {member.incarnation(), heard_at, heard_at - (member.live() ? 0 : kProbePatience)};
    }
  }
  std::erase_if(peers_, [&](const auto& peer) { return !FindById(state.members(), peer.first); });
  ChooseWatchers();
  followed_.clear();
  for (const pb::Tenure& tenure : state.roster()) {
    if (tenure.ending() != pb::NOT_ENDED) continue;
    followed_[tenure.follower()].push_back(tenure.id());
  }
}

bool Peers::AllWatch() const { return peers_.size() <= 2 * kWatchers; }

// The first few that could plan, and the first in each of as many zones. One that falls silent
// stays close, and the next is added.
void Peers::ChooseWatchers() {
  const auto& members = control_.state().members();
  // While no member reaches the meta store, none is better placed than another.
  const bool store_is_there = control_.reachable() && control_.presence() > kDeafness;
  std::set<NodeId> close;
  size_t able = 0;
  std::vector<std::string_view> zones;  // Of those.
  watchers_.clear();
  for (const pb::Member& member : line_) {
    const NodeId node = member.id();
    const bool new_zone =
        zones.size() < kWatchers &&
        std::ranges::all_of(zones, std::bind_front(Apart, std::string_view(member.zone())));
    const bool wanted = able < kWatchers || new_zone || AllWatch() || node == coordinator_;
    if (!wanted) continue;
    close.insert(node);
    SetClose(member, true);
    if (!Hears(node)) continue;
    watchers_.push_back(node);
    if (store_is_there && BeatOf(node).meta_silence() > kDeafness) continue;
    ++able;
    if (new_zone) zones.push_back(member.zone());
  }
  const bool watching = IsWatcher(control_.self());
  for (const pb::Member& member : members)
    SetClose(member, watching || close.contains(member.id()));
  doubtful_.clear();
  for (const auto& [id, peer] : peers_) {
    if (id != control_.self() && peer.Silence(loop_.Steady()) >= kDoubt - kBeatInterval)
      doubtful_.push_back(id);
  }
}

void Peers::SetClose(const pb::Member& member, bool close) {
  Peer& peer = peers_.at(member.id());
  if (peer.close == close) return;
  const Nanos since =
      loop_.Steady() - std::max<Nanos>(SilenceOf(member.id()) + peer.Allowance(), 0);
  peer.unanswered_since = close || Hears(member.id()) ? std::nullopt : std::optional(since);
  // It was not expected to call until now.
  if (close && member.live()) peer.heard_at = peer.reached_at = since;
  peer.close = close;
}

bool Peers::GetsAllReports(NodeId node) const {
  return AllWatch() || node == coordinator_ || node == Planner();
}

bool Peers::IsDue(const pb::Member& member, bool slow_round) const {
  const NodeId self = control_.self();
  const Peer& peer = peers_.at(member.id());
  if (!peer.close) return peer.unanswered_since && (member.live() || slow_round);
  // The reply is a beat too, so one of each pair is enough.
  return !IsWatcher(self) || (IsWatcher(member.id()) && member.id() < self) ||
         ticked_at_ - peer.heard_at >= kMissedBeats ||
         ticked_at_ - peer.reached_at >= kProbeInterval;
}

void Peers::Tick() {
  if (control_.stopped()) return;
  loop_.OnNext(kBeatInterval, [this] { Tick(); });
  // If this process stood still, the silence of the others means nothing.
  const Nanos late = loop_.Steady() - std::exchange(ticked_at_, loop_.Steady()) - kBeatInterval;
  if (late > kBeatInterval) {
    for (auto& [id, peer] : peers_) {
      peer.heard_at = std::min(peer.heard_at + late, ticked_at_);
      peer.reached_at = std::min(peer.reached_at + late, ticked_at_);
      if (auto& since = peer.unanswered_since) since = std::min(*since + late, ticked_at_);
    }
  }
  for (auto& [id, peer] : peers_) {
    peer.full_for = std::clamp<Nanos>(
        peer.full_for + (IsFull(peer.beat) && Hears(id) ? kBeatInterval : -kBeatInterval), 0,
        control_.options().wait_for_hosts);
  }
  ChooseWatchers();
  CompareEfforts();
  const bool slow_round = ++ticks_ % (kSlowInterval / kBeatInterval) == 0;
  pb::Beat beat = OwnBeat(true);
  beat.set_wants_reports(GetsAllReports(control_.self()) ||
                         (slow_round && IsWatcher(control_.self())));
  const Message full = Pack(beat);
  beat.clear_has_reports();
  beat.clear_reports();
  const Message brief = Pack(beat);
  CompareClocks();
  const auto& members = control_.state().members();
  for (const pb::Member& member : members) {
    const NodeId node = member.id();
    if (node == control_.self()) continue;
    const Peer& peer = peers_.at(node);
    const bool probed =
        !peer.close && member.live() && &member == &members[ticks_ % members.size()];
    if (probed || IsDue(member, slow_round)) {
      Exchange(member, GetsAllReports(node) || (slow_round && IsWatcher(node)) ? full : brief);
    }
    const bool calls = peer.beat.number() != 0 && ticked_at_ - peer.heard_at < kSuspicion;
    if (calls && member.live() && !Hears(node) && address_complaints_.Due(ticked_at_)) {
      Log("node {} calls this one but cannot be called: check its --advertise and any firewall",
          member.address());
    }
  }
}

void Peers::CompareClocks() {
  const Nanos now = loop_.Steady();
  const Nanos own = loop_.Wall() - now;
  AgreedClock::Evidence evidence{.members = peers_.size(),
                                 .clocks = {own},
                                 .sealed = StartOf(control_.seal().sealed_before()) - now};
  if (const Nanos lag = control_.seen().clock_lag()) evidence.made_up.push_back(own + lag);
  if (BeatOf(control_.self()).wall_clock_is_set()) evidence.set.push_back(own);
  for (const auto& [id, peer] : peers_) {
    if (id == control_.self() || !Hears(id) || !peer.steady_lead) continue;
    // This process has stood still since that beat, and a wrong clock may have been set meanwhile.
    const Nanos age = now + *peer.steady_lead - peer.beat.steady_clock();
    if (peer.close && clock_.confirmed() && age > kDeafness) continue;
    evidence.clocks.push_back(peer.Reading(peer.beat.wall_clock()));
    if (peer.beat.wall_clock_is_set()) evidence.set.push_back(evidence.clocks.back());
    if (const Nanos lag = peer.beat.clock_lag())
      evidence.made_up.push_back(evidence.clocks.back() + lag);
    if (const Nanos told = peer.beat.cluster_clock()) evidence.told.push_back(peer.Reading(told));
    if (const Nanos kept = peer.beat.kept_time())
      evidence.kept.push_back({peer.Reading(kept), peer.beat.clock_epoch()});
    evidence.machines.push_back(peer.beat.machine());
  }
  evidence.machines.push_back(control_.options().machine);
  slowest_clock_ = std::ranges::min(evidence.clocks);
  clock_.Update(std::move(evidence), now - std::exchange(compared_at_, now));
  const Nanos error = own - clock_.time().value_or(own);
  if (clock_.confirmed())
    control_.NoteClockLag(-error > kLeastClockLag && -error <= kMostClockLag ? -error : 0);
  if (std::abs(error) > kClockDispute && clock_complaints_.Due(now)) {
    Log("this machine's clock is {:+} s from the other stitchers' or the final results', so it "
        "goes "
        "by theirs",
        error / kSecond);
  }
}

Nanos Peers::Now() const {
  if (clock_.time()) return loop_.Steady() + clock_.kept().reading()->time;
  const Nanos wall = loop_.Wall();
  const Nanos time = slowest_clock_ ? loop_.Steady() + *slowest_clock_ : wall;
  return std::abs(wall - time) <= kClockTolerance ? wall : time;
}

Nanos Peers::NowOrLater() const {
  std::vector<Nanos> clocks{loop_.Wall()};
  for (const auto& [id, peer] : peers_) {
    if (id != control_.self() && peer.beat.wall_clock() != 0) {
      clocks.push_back(loop_.Steady() + peer.Reading(peer.beat.wall_clock()));
    }
  }
  std::ranges::sort(clocks);
  return clocks[clocks.size() / 2];
}

bool Peers::FullFor(NodeId node, Nanos time) const {
  return IsFull(BeatOf(node)) && peers_.at(node).full_for >= time;
}

bool Peers::HasBacklog(const pb::Tenure& tenure) const {
  constexpr Nanos kFarBehind = 3 * kSecond;
  const pb::Report& report = reports_.Of(tenure.id());
  return !tenure.replayed() && report.silence() < kSuspicion && report.complete_before() > 0 &&
         report.complete_before() < WindowOf(Now() - kFarBehind);
}

void Peers::CompareEfforts() {
  std::vector<const pb::Effort*> efforts;
  std::vector<const pb::Effort*> recent;
  for (const auto& [id, peer] : peers_) {
    if (IsUp(id)) efforts.push_back(&peer.beat.effort());
    if (IsUp(id) && peer.close) recent.push_back(&peer.beat.effort());
  }
  meter_.Observe(loop_.Steady(), loop_.CpuUsage(), control_.options().overflow_bytes() > 0, recent);
  starved_ = MostAreStarved(efforts, starved_);
  for (auto& [id, peer] : peers_) peer.among_starved = starved_ && IsUp(id);
}

void Peers::Announce() {
  CallRoll([](bool) {});
}

void Peers::GatherReports(Control::Done done) {
  OwnBeat(true);  // Notes this node's own.
  pb::Beat beat = OwnBeat(false);
  beat.set_wants_reports(true);
  BeatAll(beat, std::move(done));
}

void Peers::BeatAll(const pb::Beat& beat, Control::Done done) {
  struct Round {
    int waiting = 1;
    bool complete = true;
  };
  const auto round = std::make_shared<Round>();
  const auto answered = [round, done = std::move(done)](bool ok) {
    round->complete &= ok;
    if (--round->waiting == 0) done(round->complete);
  };
  const Message message = Pack(beat);
  for (const pb::Member& member : control_.state().members()) {
    if (member.id() == control_.self() || !member.live()) continue;
    ++round->waiting;
    Exchange(member, message, answered);
  }
  loop_.Post([answered] { answered(true); });
}

void Peers::TellPlanner() {
  if (std::exchange(telling_, true)) return;
  loop_.After(kGatherProposals, [this] {
    telling_ = false;
    const Message beat = Pack(OwnBeat(true));
    const pb::Member* planner = FindById(control_.state().members(), Planner());
    if (planner && planner->id() != control_.self()) Exchange(*planner, beat);
  });
}

void Peers::Exchange(const pb::Member& member, Message beat, Control::Done done) {
  if (member.address().empty()) return done(false);
  const auto answered = [this, id = member.id(), incarnation = member.incarnation(),
                         sent_at = loop_.Steady(),
                         done = std::move(done)](const std::optional<Message>& message) {
    std::optional<pb::Beat> reply = Unpack<pb::Beat>(message);
    const bool prompt = loop_.Steady() - sent_at < kPromptReply;
    const bool reached = reply && reply->node() == id && Receive(std::move(*reply), prompt);
    if (const auto at = peers_.find(id); at != peers_.end()) {
      Peer& peer = at->second;
      if (reached) {
        peer.reached_at = loop_.Steady();
        peer.unanswered_since.reset();
      } else if (!peer.close && !peer.unanswered_since && peer.incarnation == incarnation &&
                 peer.reached_at < sent_at) {
        peer.unanswered_since = std::max(sent_at, loop_.Steady() - kSuspicion);
      }
    }
    if (!clock_.time()) CompareClocks();
    done(reached);
  };
  network_.Call(
      member.address(), Network::Lane::kControl, kBeatMethod, std::move(beat),
      kSuspicion + (starved_ ? kMostSilenceAllowed : SilenceAllowedFor(BeatOf(member.id()))),
      answered);
}

void Peers::Answer(const Message& message, const Network::Respond& respond) {
  pb::Beat beat;
  if (incarnation_ == 0 || control_.stopped() || !beat.ParseFromString(message.head))
    return respond({});
  const NodeId caller = beat.node();
  const bool with_reports = beat.wants_reports();
  const bool known = Receive(std::move(beat));
  if (known) peers_.at(caller).hung_up = message.hung_up;
  pb::Beat reply = OwnBeat(with_reports);
  if (known && reply.planner() == control_.self() && !GetsAllReports(caller)) Brief(caller, reply);
  respond(Pack(reply));
}

void Peers::Brief(NodeId node, pb::Beat& reply) {
  const Nanos now = loop_.Steady();
  if (now - overview_at_ >= kBeatInterval / 2) {
    overview_at_ = now;
    overview_ = reports_.Summarize();
    for (const auto& [id, peer] : peers_) {
      if (peer.beat.disk() != pb::DISK_OK) (*overview_.mutable_disks())[id] = peer.beat.disk();
    }
  }
  Nanos& briefed_at = peers_.at(node).briefed_at;
  const bool due = now - briefed_at >= kSlowInterval;
  if (due || overview_.late_size() <= kLateInEveryBeat) *reply.mutable_overview() = overview_;
  if (!due) return;
  briefed_at = now;
  for (const TenureId tenure : followed_[node]) {
    *reply.add_relayed() = reports_.Of(tenure);
    reply.mutable_relayed()->rbegin()->set_tenure(tenure);
  }
}

pb::Beat Peers::OwnBeat(bool with_reports) {
  pb::Beat beat;
  beat.set_node(control_.self());
  beat.set_incarnation(incarnation_);
  beat.set_number(++beats_);
  beat.set_meta_revision(control_.seen().meta_revision());
  beat.set_state_version(control_.state().version());
  *beat.mutable_shown() = control_.shown();
  beat.set_meta_silence(control_.silence());
  beat.set_meta_refuses_writes(control_.refuses_writes());
  beat.set_planner(Planner());
  beat.set_wall_clock(loop_.Wall());
  beat.set_wall_clock_is_set(control_.options().clock_is_set());
  beat.set_clock_lag(control_.seen().clock_lag());
  beat.set_steady_clock(loop_.Steady());
  if (clock_.confirmed()) beat.set_cluster_clock(beat.steady_clock() + clock_.time().value_or(0));
  if (const KeptTime& kept = clock_.kept(); kept.in_use()) {
    beat.set_kept_time(beat.steady_clock() + kept.reading()->time);
    beat.set_clock_epoch(kept.reading()->epoch);
  }
  beat.set_machine(control_.options().machine);
  *beat.mutable_effort() = meter_.effort();
  const Nanos now = WatchedUntil();
  for (const NodeId id : doubtful_) {
    const Peer& peer = peers_.at(id);
    if (peer.Silence(now) >= kDoubt) beat.add_misses(peer.incarnation);
    if (peer.Silence(now) >= kDeafness) beat.add_deaf_to(peer.incarnation);
  }
  beat.set_has_reports(with_reports);
  control_.options().describe_sealing(*beat.mutable_sealing());
  hooks_.describe(beat);
  Receive(beat);
  return beat;
}

bool Peers::Receive(pb::Beat beat, bool prompt) {
  control_.Show(beat.shown());
  if (beat.state_version() > control_.state().version() ||
      beat.shown().turn() > control_.latest().turn()) {
    control_.Read([](bool) {});
  }
  const auto at = peers_.find(beat.node());
  if (at == peers_.end() || at->second.incarnation != beat.incarnation()) return false;
  Peer& peer = at->second;
  if (beat.state_version() > control_.state().version()) {
    auto& [version, heard_at] = unread_state_;
    if (version <= control_.state().version())
      unread_state_ = {beat.state_version(), loop_.Steady()};
    // A stream that has moved stands still until both of its stitchers know.
    if (!control_.reachable() || loop_.Steady() - heard_at >= kBeatInterval)
      keeper_.RecallFrom(beat.node());
  }
  if (beat.has_reports() && beat.number() > peer.reports_number) {
    peer.reports_number = beat.number();
    for (const pb::Report& report : beat.reports()) reports_.Note(report);
  }
  if (beat.number() <= peer.beat.number()) return true;
  control_.NoteRevision(beat.meta_revision());
  if (!beat.prepared().empty() || beat.effort().starved() != peer.beat.effort().starved())
    reports_.NoteProposal();
  for (const pb::Report& report : beat.relayed()) reports_.Note(report);
  if (beat.has_overview()) {
    const auto& disks = beat.overview().disks();
    for (auto& [id, other] : peers_) {
      if (!other.close) other.beat.set_disk(disks.contains(id) ? disks.at(id) : pb::DISK_OK);
    }
    reports_.Adopt(std::move(*beat.mutable_overview()));
  }
  // Clearing would keep their memory.
  beat.mutable_reports()->DeleteSubrange(0, beat.reports_size());
  beat.mutable_relayed()->DeleteSubrange(0, beat.relayed_size());
  peer.beat = std::move(beat);
  peer.heard_at = loop_.Steady();
  if (peer.hung_up && *peer.hung_up) peer.hung_up.reset();
  const Nanos lead = peer.beat.steady_clock() - peer.heard_at;
  peer.steady_lead = prompt ? lead : std::max(lead, peer.steady_lead.value_or(lead));
  return true;
}

Nanos Peers::Peer::Silence(Nanos now) const {
  const Nanos since =
      close ? std::min(heard_at, reached_at + kProbePatience) : unanswered_since.value_or(now);
  return now - since - Allowance();
}

Nanos Peers::Peer::Allowance() const {
  // One that has died does not stand still.
  if (close && hung_up && *hung_up) return 0;
  return among_starved ? kMostSilenceAllowed : SilenceAllowedFor(beat);
}

// Time in which this process stood still does not count, even before the next tick sees it.
Nanos Peers::WatchedUntil() const {
  return std::min(loop_.Steady(), ticked_at_ + 2 * kBeatInterval);
}

Nanos Peers::SilenceOf(NodeId node) const {
  if (node == control_.self()) return 0;
  const auto at = peers_.find(node);
  return at == peers_.end() ? kDeafness : at->second.Silence(WatchedUntil());
}

bool Peers::Hears(NodeId node) const { return SilenceOf(node) < kSuspicion; }

bool Peers::Falters(NodeId node) const {
  const auto at = peers_.find(node);
  return SilenceOf(node) >= kMissedBeats || (at->second.hung_up && *at->second.hung_up);
}

bool Peers::HasJustHeard(NodeId node) const {
  if (node == control_.self()) return true;
  return Hears(node) && SilenceOf(node) + peers_.at(node).Allowance() < kSuspicion;
}

bool Peers::HasAnsweredSince(NodeId node, Nanos steady) const {
  return node == control_.self() ||
         (BeatOf(node).number() != 0 && peers_.at(node).reached_at >= steady);
}

bool Peers::IsUp(NodeId node) const {
  const pb::Member* member = FindById(control_.state().members(), node);
  return member && member->live() && Hears(node);
}

bool Peers::NobodyHears(const pb::Member& member) const {
  return SilenceOf(member.id()) >= kDeafness && std::ranges::all_of(watchers_, [&](NodeId watcher) {
           return watcher == control_.self() ||
                  std::ranges::count(BeatOf(watcher).deaf_to(), member.incarnation()) > 0;
         });
}

int Peers::CopiesAtHand(const pb::Tenure& tenure) const {
  return std::ranges::count_if(tenure.holders(), [&](const pb::Tenure::Holder& holder) {
    return TrustedMember(control_.state(), holder) && Hears(holder.node());
  });
}

NodeId Peers::Planner() const {
  NodeId outnumbered = 0;
  NodeId fallback = 0;
  for (const pb::Member& member : line_) {
    if (!peers_.at(member.id()).close && member.id() != control_.self()) continue;
    if (!Hears(member.id()) || BeatOf(member.id()).meta_silence() > kDeafness) continue;
    if (!member.live()) {
      if (fallback == 0) fallback = member.id();
    } else if (2 * BeatOf(member.id()).deaf_to_size() > std::ssize(peers_)) {
      // It could not get most members' votes, which another watcher may.
      if (outnumbered == 0) outnumbered = member.id();
    } else if (outnumbered == 0 || IsWatcher(member.id())) {
      return member.id();
    }
  }
  return outnumbered != 0 ? outnumbered : fallback;
}

const pb::Beat& Peers::BeatOf(NodeId node) const {
  const auto at = peers_.find(node);
  return at == peers_.end() ? pb::Beat::default_instance() : at->second.beat;
}

const pb::Sealing& Peers::sealing() const {
  static const pb::Sealing kLeaderless = [] {
    pb::Sealing sealing;
    sealing.set_waits_for(pb::Sealing::STITCHERS);
    return sealing;
  }();
  return Hears(coordinator_) ? BeatOf(coordinator_).sealing() : kLeaderless;
}

Progress Peers::ProgressOf(const pb::Tenure& tenure) const {
  // The join must go by what the owners have said, and not by a bound.
  return coordinator_ == control_.self() ? reports_.ProgressOf(tenure)
                                         : reports_.LeastProgressOf(tenure);
}

}  // namespace stitch
