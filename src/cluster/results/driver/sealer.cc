#include "cluster/results/driver/sealer.h"

#include <algorithm>

#include "cluster/control/gaps.h"
#include "cluster/control/seal_pages.h"
#include "cluster/results/driver/absences.h"
#include "cluster/results/late/finality.h"

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 50 * kMillisecond;
constexpr Nanos kStuck = 2 * kSecond;

}  // namespace

void Sealer::Poke(const Front& front, Rank rank) {
  const pb::Seal& seal = context_.view.seal();
  if (context_.catalogs.sealed.version() != seal.number())
    return context_.view.Refresh([](bool) {});
  FollowSeal();
  if (Handover::Due(context_)) return HandOver();
  Want(lane_.Poke(front, rank,
                  {seal.number() + (proposal_ ? 2 : 1),
                   proposal_ && proposal_->seal.sealed_before() > seal.sealed_before()}));
  if (!proposal_) Propose();
  if (proposal_) Resolve();
}

void Sealer::Stop() {
  lane_.Stop();
  handover_.reset();
  proposal_.reset();
  base_.reset();
}

bool Sealer::MaySealTogether() const {
  if (!base_) return false;
  return (proposal_ && proposal_->together) ||
         SpanZones(FitSites(context_)) != SpanZones(StayingSites(context_.view.state()));
}

bool Sealer::Stuck() const {
  return proposal_ && context_.loop.Steady() - waiting_since_ >= kStuck;
}

pb::Sealing Sealer::Report() const {
  if (!base_) return {};
  pb::Sealing report = handover_ ? pb::Sealing() : lane_.report();
  if (Stuck()) {
    const bool early = proposal_->seal.read_before() > context_.view.FirstAwaitedWindow();
    report.set_waits_for(early ? pb::Sealing::NEWCOMERS : pb::Sealing::META_STORE);
  } else if (handover_) {
    report.set_waits_for(pb::Sealing::STITCHERS);
  }
  return report;
}

void Sealer::FollowSeal() {
  const pb::Seal& seal = context_.view.seal();
  if (std::exchange(base_, seal.number()) == seal.number()) return;
  const auto proposal = std::exchange(proposal_, nullptr);
  waiting_since_ = 0;
  const bool handed_over = handover_.has_value();
  handover_.reset();
  if (!handed_over && proposal && proposal->seal.payload() == seal.payload()) return lane_.Trim();
  // Nodes may have deleted whatever another coordinator's seal does not list.
  lane_.Stop();
  freed_ = lane_.dropped();
}

void Sealer::HandOver() {
  if (!handover_) handover_.emplace(context_, changed_);
  if (auto catalog = handover_->Poke(); catalog && !proposal_) {
    if (catalog->release() == 0) NoteEarlierAbsences(context_.view.state(), *catalog);
    Offer(*catalog, 0);
  }
  if (proposal_) Resolve();
}

void Sealer::Propose() {
  const pb::ControlState& state = context_.view.state();
  const std::deque<wire::Stretch>& stored = lane_.stored();
  wire::Catalog catalog = context_.catalogs.sealed;
  // The lists of hosts may be long, and this is called far more often than they can change.
  const std::pair versions(catalog.version(), state.version());
  std::optional<wire::HostLists> hosts;
  const std::optional<Rejoined>& rejoined = context_.rejoined;
  if (!stored.empty() || !context_.offers.empty() || rejoined || versions != nothing_late_at_)
    hosts = *HostListsOf(catalog);
  if (rejoined) TakeRejoined(*rejoined, catalog, *hosts);
  if (!stored.empty()) {
    NoteAbsences(state, WindowOf(context_.view.Now()), catalog, *hosts,
                 [&](const auto& tenure) { return context_.view.ProgressOf(tenure).closed_at; });
  }
  Window read_before = 0;
  bool together = false;
  for (const wire::Stretch& step : stored) {
    // No window waits for a newcomer that only a later step would lack.
    if (read_before != 0 && step.read_before() > context_.view.FirstAwaitedWindow()) break;
    Extend(catalog, step);
    read_before = step.read_before();
    together |= step.together();
    if (step.drained()) break;  // So that the seals show where the join was drained.
  }
  const bool late =
      hosts && NoteLateHosts(state, context_.catalogs.sealed, context_.offers, catalog, *hosts);
  if (hosts) SetHostLists(catalog, *hosts);
  if (!late) nothing_late_at_ = versions;
  const std::optional<Replacement>& thin = context_.replacement;
  const bool thinned = thin && thin->epoch == state.epoch() &&
                       thin->conditions == context_.conditions && Replace(catalog, *thin);
  if (!Expire(catalog, wanted_) && !thinned && !late && !rejoined && stored.empty() &&
      freed_ == lane_.dropped())
    return;
  freed_ = lane_.dropped();
  together |= (thinned && thin->together) || (rejoined && rejoined->together);
  if (together && SpanZones(StayingSites(state))) catalog.set_together_in(catalog.version() + 1);

  catalog.clear_running();
  if (const std::optional<uint64_t> era = lane_.era())
    *catalog.add_running() = StretchOf(*era, 0, {EndOf(catalog), 0}).era();
  if (catalog.has_seam()) *catalog.mutable_seam() = SeamFrom(EndOf(catalog), catalog.seam());
  Offer(std::move(catalog), read_before);
}

void Sealer::Offer(wire::Catalog catalog, Window read_before) {
  const pb::ControlState& state = context_.view.state();
  catalog.set_version(catalog.version() + 1);
  catalog.set_release(state.format());
  if (!catalog.has_bounded_from()) catalog.set_bounded_from(catalog.seam().own_from());
  if (!catalog.has_graph_sums_from()) catalog.set_graph_sums_from(catalog.seam().own_from());
  proposal_ = std::make_shared<Proposal>();
  proposal_->seal.set_number(catalog.version());
  proposal_->seal.set_sealed_before(EndOf(catalog));
  proposal_->seal.set_read_before(std::max(read_before, context_.view.seal().read_before()));
  proposal_->together = catalog.together_in() == catalog.version();
  SetLateMarks(catalog, proposal_->seal);
  SetPayload(proposal_->seal, SerializeInPages(std::move(catalog)));
  proposal_->epoch = state.epoch();
  proposal_->roster_revision = state.roster_revision();
  if (waiting_since_ == 0) waiting_since_ = context_.loop.Steady();
}

void Sealer::Resolve() {
  const pb::ControlState& state = context_.view.state();
  if (state.epoch() != proposal_->epoch ||
      FirstChangedWindow(state, proposal_->roster_revision) < proposal_->seal.read_before()) {
    proposal_.reset();
    freed_.reset();
    return changed_();
  }
  if (proposal_->in_flight || context_.loop.Steady() < not_before_) return;
  proposal_->in_flight = true;
  context_.view.MoveSeal(proposal_->seal, proposal_->epoch, proposal_->roster_revision,
                         [this, proposal = proposal_](bool moved) {
                           proposal->in_flight = false;
                           if (!moved) not_before_ = context_.loop.Steady() + kRetryDelay;
                           changed_();
                         });
}

}  // namespace stitch::results
