#include "cluster/results/driver/sealer.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 50 * kMillisecond;

}  // namespace

void Sealer::Poke(const Front& front, const Leeway& leeway, bool may_join) {
  if (proposal_) Resolve();
  CheckDriver();
  const pb::Seal& seal = context_.view.seal();
  if (context_.catalogs.sealed.version() != seal.number()) return context_.view.Refresh([] {});
  // A step is stored only when the one before is sealed, so each block knows its seal's number.
  if (!proposal_ && driver_) {
    if (const auto step = driver_->Store()) Seal(*step);
  }
  if (!setbacks_.Over(context_.loop.Steady())) return;
  // After a failure an empty seal goes first, since the step may have lacked the space it frees.
  if (!litter_ && may_join) Join(front, leeway);
  if (proposal_ || (driver_ && !driver_->Idle())) return;
  wire::Catalog catalog = context_.catalogs.sealed;
  if (Expire(catalog, wanted_) || litter_) {
    Propose(std::move(catalog), seal.read_before(), context_.view.state().roster_revision());
  }
}

JoinStanding Sealer::Standing() const {
  return {.sealed_before = EndOf(context_.catalogs.sealed),
          .drafted_before = EndOf(context_.catalogs.provisional),
          .final_working = driver_ && driver_->Working() && !setbacks_.any() && !proposal_,
          .seal_pending = proposal_ ? context_.loop.Steady() - proposal_->made_at : 0,
          .memory_tight = context_.budget.tight()};
}

void Sealer::Stop() {
  driver_.reset();
  proposal_.reset();
}

void Sealer::CheckDriver() {
  if (!driver_) return;
  setbacks_.Note(*driver_, context_.loop.Steady());
  const JoinDriver::Position& position = driver_->position();
  if (driver_->Broken() || context_.view.seal().number() != driver_seal_ ||
      Overtaken(position.roster_revision, position.read_before)) {
    litter_ |= !driver_->Idle();
    driver_.reset();
  }
}

void Sealer::Seal(const JoinDriver::Step& step) {
  setbacks_.Clear();
  wire::Catalog catalog = context_.catalogs.sealed;
  Extend(catalog, step.settled);
  catalog.set_drained(step.after.drained);
  Want(step.settled.wanted);
  Expire(catalog, wanted_);
  Propose(std::move(catalog), step.after.read_before, step.after.roster_revision);
}

void Sealer::Join(const Front& front, const Leeway& leeway) {
  const pb::ControlState& state = context_.view.state();
  const pb::Seal& seal = context_.view.seal();
  if (driver_ ? !driver_->CanJoin() : proposal_ != nullptr) return;
  if (std::ssize(LiveAddresses(state, true)) < CopiesOf(state)) return;
  const bool ahead = driver_ && driver_->position().next > seal.sealed_before();
  const JoinDriver::Position from =
      ahead ? driver_->position() : PositionOf(seal, context_.catalogs.sealed);
  auto goal = FinalGoal(front, from, WindowOf(context_.view.Now()));
  if (!goal) return;
  if (leeway.shared()) {
    goal = {.reach = std::min(goal->reach, leeway.reach), .yields = true};
    if (goal->reach - kSkewWindows <= from.next) return;
  }
  if (!driver_) {
    driver_ = std::make_shared<JoinDriver>(
        context_, JoinDriver::Options{
                      .first = seal.sealed_before(), .setbacks = setbacks_, .changed = changed_});
    driver_seal_ = seal.number();
  }
  driver_->Join(*goal);
}

void Sealer::Propose(wire::Catalog catalog, Window read_before, uint64_t roster_revision) {
  catalog.set_version(catalog.version() + 1);
  proposal_ = std::make_shared<Proposal>();
  proposal_->seal.set_number(catalog.version());
  proposal_->seal.set_sealed_before(EndOf(catalog));
  proposal_->seal.set_read_before(std::max(read_before, context_.view.seal().read_before()));
  proposal_->seal.set_payload(SerializeCatalog(std::move(catalog)));
  proposal_->epoch = context_.view.state().epoch();
  proposal_->roster_revision = roster_revision;
  proposal_->made_at = context_.loop.Steady();
  changed_();
}

void Sealer::Resolve() {
  const pb::Seal& seal = context_.view.seal();
  if (seal.number() >= proposal_->seal.number()) {
    if (seal.payload() == proposal_->seal.payload()) driver_seal_ = seal.number();
    litter_ = false;
  } else if (context_.view.state().epoch() != proposal_->epoch ||
             Overtaken(proposal_->roster_revision, proposal_->seal.read_before())) {
    litter_ = true;
    driver_.reset();
  } else {
    if (proposal_->in_flight || context_.loop.Steady() < not_before_) return;
    proposal_->in_flight = true;
    context_.view.MoveSeal(proposal_->seal, proposal_->epoch, proposal_->roster_revision,
                           [this, proposal = proposal_](bool moved) {
                             proposal->in_flight = false;
                             if (!moved) not_before_ = context_.loop.Steady() + kRetryDelay;
                             changed_();
                           });
    return;
  }
  proposal_.reset();
}

bool Sealer::Overtaken(uint64_t roster_revision, Window read_before) const {
  return std::ranges::any_of(context_.view.state().roster(), [&](const pb::Tenure& tenure) {
    return tenure.id() > roster_revision && tenure.first_window() < read_before;
  });
}

}  // namespace stitch::results
