#include "cluster/results/store/repairer.h"

#include <algorithm>

#include "base/core/log.h"

namespace stitch::results {
namespace {

// A survey asks all nodes, so a large cluster looks less often at a repair that is under way.
constexpr Nanos kLeastSurveyPeriod = 1 * kSecond;
constexpr Nanos kSurveyPeriodForANode = 40 * kMillisecond;
// With nothing known to have changed, it looks this many times less often.
constexpr int kCalmPeriods = 60;
constexpr Nanos kCopyTimeout = 10 * kSecond;
constexpr Nanos kPlanLife = 2 * kSecond;
// A loss must show for so long, and in so many surveys, since this node may have stood still.
constexpr Nanos kLostAfter = 5 * kSecond;
constexpr int kLostSurveys = 3;

}  // namespace

Nanos Repairer::Period() const {
  return std::max(kLeastSurveyPeriod, kSurveyPeriodForANode * context_.view.state().members_size());
}

Repairer::Situation Repairer::Now() const {
  return {context_.conditions, holder_.Condition(), context_.catalogs.sealed.together_in()};
}

bool Repairer::Overtaken() {
  return overtaken_ |=
         context_.conditions != planned_for_.conditions || holder_.Condition() != planned_for_.own;
}

bool Repairer::CoversTheSeal() const { return seal_ >= context_.catalogs.sealed.together_in(); }

ResultsHealth Repairer::Health() {
  if (Overtaken()) found_ = {.lost = found_.lost};
  found_.apart &= CoversTheSeal();
  return found_;
}

void Repairer::Tick() {
  Health();  // A change counts even if it is undone before anyone asks.
  if (context_.view.state().epoch() != epoch_) {
    calm_until_.reset();
    Survey();
  }
  if (!calm_until_) return;
  if (overtaken_ || Now() != planned_for_ || context_.loop.Steady() >= *calm_until_) {
    calm_until_.reset();
    not_lost_at_ = context_.loop.Steady();
    Survey();
  }
}

template <typename F>
auto Repairer::UnlessOutdated(F step) {
  return [this, epoch = epoch_, step = std::move(step)](auto... results) {
    if (context_.view.state().epoch() == epoch) step(std::move(results)...);
  };
}

void Repairer::Survey() {
  const pb::ControlState& state = context_.view.state();
  planned_for_ = Now();
  overtaken_ = false;
  if (std::exchange(epoch_, state.epoch()) != state.epoch()) not_lost_at_ = context_.loop.Steady();
  const auto self = std::ranges::find(state.members(), context_.view.self(), &pb::Member::id);
  if (self == state.members().end() || !self->live()) return SurveyLater();
  wire::PlanRequest request;
  request.set_address(self->address());
  request.set_epoch(epoch_);
  request.set_turn(failures_);
  const pb::Member* coordinator = Coordinator(state);
  CallOne(context_.network, (coordinator ? *coordinator : *self).address(), kPlan, {request},
          Surveyor::Patience(state),
          UnlessOutdated([this, draining = self->draining()](const Letter<wire::PlanReply>& reply) {
            Take(reply.head, draining);
          }));
}

void Repairer::Take(const wire::PlanReply& reply, bool draining) {
  if (!reply.error().empty()) {
    context_.view.SetHoldsResults(true);
    found_ = {};
    not_lost_at_ = context_.loop.Steady();
    return SurveyLater();
  }
  seal_ = reply.seal();
  RepairPlan plan = FromWire(reply);
  Report(plan, draining);
  DropSurplus(std::move(plan.surplus));
  const bool calm =
      plan.verified && plan.apart && CoversTheSeal() && plan.lost.empty() && !draining;
  calm ? Rest() : Follow(std::move(plan));
}

void Repairer::Report(const RepairPlan& plan, bool draining) {
  const pb::ControlState& state = context_.view.state();
  // A failing disk may hold more than it can show just now.
  context_.view.SetHoldsResults(!draining || plan.needed ||
                                (!plan.lost.empty() && holder_.Failing()));
  // What no live node holds may be on a member that is down.
  const bool all_heard = std::ranges::all_of(state.members(), &pb::Member::live);
  const Nanos now = context_.loop.Steady();
  // Or on one whose restart is not known here yet.
  if (plan.lost.empty() || !plan.verified || plan.ailing || !all_heard) not_lost_at_ = now;
  lost_surveys_ = not_lost_at_ >= reported_at_ ? 0 : lost_surveys_ + 1;
  reported_at_ = now;
  const bool lost = now - not_lost_at_ >= kLostAfter && lost_surveys_ >= kLostSurveys;
  if (!found_.lost && lost)
    Log("every copy of a part of {} series of final results is gone", plan.lost.size());
  found_ = {.lost = lost, .apart = plan.apart};
  if (plan.verified && plan.whole && (plan.lost.empty() || lost) && !Overtaken())
    found_.whole_in = epoch_;
}

void Repairer::DropSurplus(Holdings surplus) {
  if (surplus.empty() || Overtaken()) return;
  holder_.DropStandIns(std::move(surplus));
}

void Repairer::Rest() {
  context_.loop.After(Period(), UnlessOutdated([this] {
                        calm_until_ = context_.loop.Steady() + kCalmPeriods * Period();
                      }));
}

void Repairer::Follow(RepairPlan plan) {
  for (const Series& series : plan.lost) context_.store.ForgetReadErrors(series);
  if (plan.copies.empty()) return SurveyLater();
  copies_ = std::move(plan.copies);
  reason_ = plan.stand_ins ? BlockStore::Reason::kStandIn : BlockStore::Reason::kCopy;
  expires_ = context_.loop.Steady() + kPlanLife;
  CopyNext();
}

void Repairer::CopyNext() {
  const Nanos began = context_.loop.Steady();
  if (copies_.empty() || began > expires_) return Survey();
  const RepairPlan::Copy& copy = copies_.front();
  if (FullnessFor(holder_.fullness(), copy.series) >= copy.while_below) return Survey();
  // Copies that push results out must wait for the floors, and leave room for the next steps.
  const Budget& budget = context_.budget;
  if (copy.while_below != kAnyFullness &&
      budget.used(Budget::kResultDisk) > budget.limit(Budget::kResultDisk) / 10 * 9) {
    return SurveyLater();
  }
  wire::ReadRequest request;
  *request.mutable_series() = ToWire(copy.series);
  *request.mutable_windows() = ToWire(copy.windows);
  request.set_fields(kAllFields);
  request.set_enough_bytes(SegmentBytes(context_.budget));
  const auto stored = UnlessOutdated([this, began](Window end, const std::string& error) {
    if (!error.empty()) {
      ++failures_;
      return SurveyLater();
    }
    copies_.front().windows.begin = end;
    if (Empty(copies_.front().windows)) copies_.pop_front();
    // Resting as long as the copy took leaves at least half of the link and the disk to ingest.
    context_.loop.After(context_.loop.Steady() - began, UnlessOutdated([this] { CopyNext(); }));
  });
  CallOne(context_.network, copy.from, kRead, {request}, kCopyTimeout,
          UnlessOutdated([this, stored](Letter<wire::ReadReply> reply) {
            if (!reply.head.error().empty()) return stored(0, reply.head.error());
            holder_.Put(std::move(reply.parts), seal_, reason_,
                        std::bind_front(stored, reply.head.end()));
          }));
}

void Repairer::SurveyLater() {
  context_.loop.After(Period(), UnlessOutdated([this] { Survey(); }));
}

}  // namespace stitch::results
