#include "cluster/ingest/owned_tenure.h"

#include "base/core/log.h"
#include "cluster/control/life.h"

namespace stitch {
namespace {

constexpr Nanos kReopenPatience = 10 * kSecond;
// A slicer that is further behind the batches that have come cannot keep up, or is catching up.
constexpr Nanos kMostUnsliced = 3 * kSecond;
// Beyond this, an owner that has the time is about to send a newer checkpoint.
constexpr Nanos kMostToPrepare = 5 * kSecond;

}  // namespace

OwnedTenure::OwnedTenure(IngestContext& context, std::shared_ptr<Copy> copy,
                         const pb::Tenure& tenure, Task on_progress)
    : context_(context),
      copy_(std::move(copy)),
      tenure_(tenure),
      on_progress_(std::move(on_progress)),
      replicator_(
          context, tenure_, *copy_, [this] { Advance(); },
          [this](uint64_t sequence) { return slicing_.Shortcut(sequence); }),
      slicing_(context, tenure_, *copy_, [this] { Advance(); }),
      intake_(context, tenure_, *copy_, replicator_, slicing_) {
  copy_->on_change = [this] { Advance(); };
  if (owns()) TakeOver();
}

OwnedTenure::~OwnedTenure() {
  copy_->on_change = [] {};
  copy_->CacheFrom(UINT64_MAX);
}

void OwnedTenure::TakeOver() {
  replicator_.BeginEpoch();
  slicing_.TakeOver();
  intake_.Begin();
}

void OwnedTenure::Prepare() {
  if (!copy_->committed) return;
  if (!prepared_) slicing_.TakeOver();
  const pb::Mark& saved = copy_->checkpoint().mark();
  if (copy_->received().progress() - saved.progress() > kMostToPrepare &&
      slicing_.position() <= saved.next_sequence() &&
      !context_.peers.BeatOf(tenure_.owner()).effort().starved())
    return;
  slicing_.Advance(std::min(*copy_->committed, copy_->durable().next_sequence()), false);
  if (slicing_.position() >= *copy_->committed && !std::exchange(prepared_, true))
    context_.peers.TellPlanner();
}

void OwnedTenure::Follow(const pb::Tenure& tenure) {
  if (tenure.ending() != tenure_.ending() && tenure.ending() != pb::CLOSED) {
    Log("stream {:016x} of host {:?} has ended before batch {}: {}", tenure.stream(), tenure.host(),
        tenure.end().next_sequence(), EndingName(tenure.ending()));
  }
  if (owns() && IsPassed(tenure) && tenure.stage() != tenure_.stage()) {
    Log("host {:?} has been silent for {} s, so windows {} without it", tenure.host(),
        tenure.silence() / kSecond, IsGivenUp(tenure) ? "become final" : "are stored");
  }
  if (owns() && tenure.has_set_aside() != tenure_.has_set_aside()) {
    Log("some batches of host {:?} {}", tenure.host(),
        tenure.has_set_aside() ? "are set aside, and all else goes on without them"
                               : "were set aside, and have now been sliced");
  }
  const pb::Tenure before = std::exchange(tenure_, tenure);
  if (owns() && before.owner() != tenure.owner()) {
    TakeOver();
  } else if (owns() && before.epoch() != tenure.epoch()) {
    replicator_.BeginEpoch();
    intake_.BeginEpoch();
  }
  Advance();
}

void OwnedTenure::Append(const AppendCall& call, Network::Respond respond) {
  // A spool may lack what its collector had acknowledged from memory.
  if (!call.request.inherited()) replicator_.NoteUnacknowledged(call.request.first_sequence());
  intake_.Append(call, std::move(respond));
  Advance();
}

void OwnedTenure::Advance() {
  if (context_.control.stopped()) return;
  if (!owns()) return Prepare();
  replicator_.Advance();

  // What an earlier owner acknowledged can be sliced while the follower still catches up.
  const uint64_t acknowledged = context_.peers.reports().AcknowledgedOf(tenure_).next_sequence();
  const bool ended = tenure_.ending() != pb::NOT_ENDED;
  const uint64_t limit = ended ? acknowledged : std::max(acknowledged, replicator_.committed());
  const uint64_t durable = copy_->durable().next_sequence();
  const bool complete =
      ended && (durable >= limit || (Destroyed() && tenure_.ending() == pb::COPIES_LOST));
  slicing_.Advance(std::min(limit, durable),
                   complete && !AwaitsDisk(tenure_) && !AwaitsSuccessor());
  intake_.Advance();

  if (const Window window = slicing_.progress().complete_before; window != reported_window_) {
    reported_window_ = window;
    context_.peers.reports().Note(Report());
    on_progress_();
  }
  const bool proposing = (replicator_.whole() && tenure_.whole_epoch() != tenure_.epoch()) ||
                         (!ended && intake_.Proposal() != pb::NOT_ENDED);
  if (!std::exchange(proposing_, proposing) && proposing) context_.peers.TellPlanner();
}

// If it is active and still short of its end, the rest has no copy left.
bool OwnedTenure::Destroyed() const {
  return tenure_.ending() != pb::NOT_ENDED && replicator_.active() &&
         copy_->durable().next_sequence() < tenure_.end().next_sequence();
}

// An unfinished slicer holds the windows open for the batches behind those that are gone, which
// the collector that told of the loss still has.
bool OwnedTenure::AwaitsSuccessor() {
  const pb::Tenure* latest = context_.control.TenureOf(tenure_.stream());
  const bool told = tenure_.ending() == pb::SPOOL_DAMAGED ||
                    (tenure_.ending() == pb::COPIES_LOST && tenure_.destroyed_events() == 0);
  if (!told || !latest || latest->id() != tenure_.id()) return false;
  if (!awaits_until_) awaits_until_ = context_.loop.Steady() + kReopenPatience;
  return context_.loop.Steady() < *awaits_until_;
}

pb::Report OwnedTenure::Report() const {
  pb::Report report;
  report.set_tenure(tenure_.id());
  report.set_epoch(tenure_.epoch());
  report.set_whole(replicator_.whole());
  report.set_active(replicator_.active());
  *report.mutable_acknowledged() = copy_->MarkAt(replicator_.committed());
  report.set_ending(Destroyed() ? pb::COPIES_LOST : intake_.Proposal());
  if (tenure_.regaining() && tenure_.ending() == pb::COPIES_LOST) {
    // It proposes a later end. A batch that was never acknowledged is in the next tenure too.
    const pb::Tenure* next = SuccessorOf(context_.control.state().roster(), tenure_);
    const uint64_t most = next ? next->start().next_sequence() : UINT64_MAX;
    *report.mutable_acknowledged() = copy_->MarkAt(std::min(replicator_.committed(), most));
    if (replicator_.active()) report.set_ending(pb::COPIES_LOST);
  }
  report.set_complete_before(slicing_.progress().complete_before);
  report.set_data_before(slicing_.progress().data_before);
  report.set_load(intake_.load());
  report.set_silence(intake_.silence());
  report.set_stage(tenure_.stage());
  report.set_roster_revision(context_.control.state().roster_revision());
  report.set_unsliced(!slicing_.place().idle);
  const Nanos unsliced =
      copy_->received().progress() - copy_->MarkAt(slicing_.position()).progress();
  // Until it is active, batches wait for another stitcher, and not for want of CPU.
  const bool slices = replicator_.active() && slicing_.position() > tenure_.start().next_sequence();
  if (!tenure_.has_set_aside()) {
    report.set_slowed(intake_.slowed() || (slices && unsliced > kMostUnsliced));
    return report;
  }
  report.set_events_aside(slicing_.EventsAside());
  // A silent host's tail is yet to be sliced, and may be what was set aside.
  const bool caught_up =
      tenure_.ending() == pb::NOT_ENDED && !IsPassed(tenure_) && slicing_.place().idle;
  report.set_overcame(caught_up || slicing_.progress().complete_before == kEndOfTime);
  return report;
}

}  // namespace stitch
