#include "results/sealer.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 50 * kMillisecond;
constexpr int kMostDoublings = 5;

}  // namespace

void Sealer::Poke(const Front& front) {
  if (proposal_ && !Resolve()) return;
  const pb::Seal& seal = site_.view.seal();
  if (chain_ && (chain_->Broken() || seal.number() != chain_seal_ ||
                 Overtaken(chain_->roster_revision(), chain_->read_before()))) {
    chain_.reset();
  }
  if ((chain_ && chain_->busy()) || site_.loop.Steady() < not_before_) return;
  wire::Catalog catalog = site_.catalogs.sealed;
  if (catalog.version() != seal.number()) return site_.view.Refresh();

  const pb::ControlState& state = site_.view.state();
  const bool enough_nodes = std::ssize(LiveAddresses(state, true)) >= CopiesOf(state);
  const auto goal = FinalGoal(front, catalog, seal.read_before(), WindowOf(site_.loop.Wall()));
  // After a failure the empty seal goes first, since the step may have lacked the space it frees.
  if (goal && enough_nodes && !litter_) return Advance(*goal);
  if (Expire(catalog, wanted_) || litter_) {
    Propose(std::move(catalog), seal.read_before(), state.roster_revision());
  }
}

void Sealer::Stop() {
  chain_.reset();
  proposal_.reset();
}

void Sealer::Advance(Goal goal) {
  if (!chain_) {
    const pb::Seal& seal = site_.view.seal();
    chain_ = std::make_shared<Chain>(
        site_, Chain::Options{.first = seal.sealed_before(), .failures = failures_});
    chain_seal_ = seal.number();
  }
  chain_->Advance(goal, [this](const std::optional<Settled>& settled) {
    changed_();
    if (!settled || chain_->Broken() || site_.catalogs.sealed.version() != chain_seal_) {
      if (settled || chain_->Broken()) {
        ++failures_;
        litter_ = true;
        chain_.reset();
      }
      not_before_ = site_.loop.Steady() + (kRetryDelay << std::min(failures_, kMostDoublings));
      return;
    }
    failures_ = 0;
    wire::Catalog catalog = site_.catalogs.sealed;
    Extend(catalog, *settled);
    catalog.set_drained(chain_->drained());
    Want(settled->wanted);
    Expire(catalog, wanted_);
    Propose(std::move(catalog), chain_->read_before(), chain_->roster_revision());
  });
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
  changed_();
}

bool Sealer::Resolve() {
  const pb::Seal& seal = site_.view.seal();
  if (seal.number() >= proposal_->seal.number()) {
    if (seal.payload() == proposal_->seal.payload()) chain_seal_ = seal.number();
    litter_ = false;
  } else if (site_.view.state().epoch() != proposal_->epoch ||
             Overtaken(proposal_->roster_revision, proposal_->seal.read_before())) {
    litter_ = true;
    chain_.reset();
  } else {
    if (proposal_->in_flight || site_.loop.Steady() < not_before_) return false;
    proposal_->in_flight = true;
    site_.view.MoveSeal(proposal_->seal, proposal_->epoch, proposal_->roster_revision,
                        [this, proposal = proposal_](bool moved) {
                          proposal->in_flight = false;
                          if (!moved) not_before_ = site_.loop.Steady() + kRetryDelay;
                          changed_();
                        });
    return false;
  }
  proposal_.reset();
  return true;
}

bool Sealer::Overtaken(uint64_t roster_revision, Window read_before) const {
  return std::ranges::any_of(site_.view.state().roster(), [&](const pb::Tenure& tenure) {
    return tenure.id() > roster_revision && tenure.first_window() < read_before;
  });
}

}  // namespace stitch::results
