#include "cluster/results/sealer.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 50 * kMillisecond;

}  // namespace

void Sealer::Poke(const Front& front, const Leeway& leeway, bool may_join) {
  if (proposal_) Resolve();
  CheckChain();
  const pb::Seal& seal = site_.view.seal();
  if (site_.catalogs.sealed.version() != seal.number()) return site_.view.Refresh([] {});
  // A step is stored only when the one before is sealed, so each block knows its seal's number.
  if (!proposal_ && chain_) {
    if (const auto step = chain_->Store()) Seal(*step);
  }
  if (!setbacks_.Over(site_.loop.Steady())) return;
  // After a failure an empty seal goes first, since the step may have lacked the space it frees.
  if (!litter_ && may_join) Join(front, leeway);
  if (proposal_ || (chain_ && !chain_->Idle())) return;
  wire::Catalog catalog = site_.catalogs.sealed;
  if (Expire(catalog, wanted_) || litter_) {
    Propose(std::move(catalog), seal.read_before(), site_.view.state().roster_revision());
  }
}

Chains Sealer::Standing() const {
  return {.sealed_before = EndOf(site_.catalogs.sealed),
          .drafted_before = EndOf(site_.catalogs.provisional),
          .final_working = chain_ && chain_->Working() && !setbacks_.any() && !proposal_,
          .seal_pending = proposal_ ? site_.loop.Steady() - proposal_->made_at : 0};
}

void Sealer::Stop() {
  chain_.reset();
  proposal_.reset();
}

void Sealer::CheckChain() {
  if (!chain_) return;
  setbacks_.Note(*chain_, site_.loop.Steady());
  const Chain::Position& position = chain_->position();
  if (chain_->Broken() || site_.view.seal().number() != chain_seal_ ||
      Overtaken(position.roster_revision, position.read_before)) {
    litter_ |= !chain_->Idle();
    chain_.reset();
  }
}

void Sealer::Seal(const Chain::Step& step) {
  setbacks_.Clear();
  wire::Catalog catalog = site_.catalogs.sealed;
  Extend(catalog, step.settled);
  catalog.set_drained(step.after.drained);
  Want(step.settled.wanted);
  Expire(catalog, wanted_);
  Propose(std::move(catalog), step.after.read_before, step.after.roster_revision);
}

void Sealer::Join(const Front& front, const Leeway& leeway) {
  const pb::ControlState& state = site_.view.state();
  const pb::Seal& seal = site_.view.seal();
  if (chain_ ? !chain_->CanJoin() : proposal_ != nullptr) return;
  if (std::ssize(LiveAddresses(state, true)) < CopiesOf(state)) return;
  const bool ahead = chain_ && chain_->position().next > seal.sealed_before();
  const Chain::Position from = ahead ? chain_->position() : PositionOf(seal, site_.catalogs.sealed);
  auto goal = FinalGoal(front, from, WindowOf(site_.view.Now()));
  if (!goal) return;
  if (leeway.shared()) {
    goal = {.reach = std::min(goal->reach, leeway.reach), .brief = true};
    if (goal->reach - kSkewWindows <= from.next) return;
  }
  if (!chain_) {
    chain_ = std::make_shared<Chain>(
        site_,
        Chain::Options{.first = seal.sealed_before(), .setbacks = setbacks_, .changed = changed_});
    chain_seal_ = seal.number();
  }
  chain_->Join(*goal);
}

void Sealer::Propose(wire::Catalog catalog, Window read_before, uint64_t roster_revision) {
  catalog.set_version(catalog.version() + 1);
  proposal_ = std::make_shared<Proposal>();
  proposal_->seal.set_number(catalog.version());
  proposal_->seal.set_sealed_before(EndOf(catalog));
  proposal_->seal.set_read_before(std::max(read_before, site_.view.seal().read_before()));
  proposal_->seal.set_payload(SerializeCatalog(std::move(catalog)));
  proposal_->epoch = site_.view.state().epoch();
  proposal_->roster_revision = roster_revision;
  proposal_->made_at = site_.loop.Steady();
  changed_();
}

void Sealer::Resolve() {
  const pb::Seal& seal = site_.view.seal();
  if (seal.number() >= proposal_->seal.number()) {
    if (seal.payload() == proposal_->seal.payload()) chain_seal_ = seal.number();
    litter_ = false;
  } else if (site_.view.state().epoch() != proposal_->epoch ||
             Overtaken(proposal_->roster_revision, proposal_->seal.read_before())) {
    litter_ = true;
    chain_.reset();
  } else {
    if (proposal_->in_flight || site_.loop.Steady() < not_before_) return;
    proposal_->in_flight = true;
    site_.view.MoveSeal(proposal_->seal, proposal_->epoch, proposal_->roster_revision,
                        [this, proposal = proposal_](bool moved) {
                          proposal->in_flight = false;
                          if (!moved) not_before_ = site_.loop.Steady() + kRetryDelay;
                          changed_();
                        });
    return;
  }
  proposal_.reset();
}

bool Sealer::Overtaken(uint64_t roster_revision, Window read_before) const {
  return std::ranges::any_of(site_.view.state().roster(), [&](const pb::Tenure& tenure) {
    return tenure.id() > roster_revision && tenure.first_window() < read_before;
  });
}

}  // namespace stitch::results
