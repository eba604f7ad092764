#include "cluster/results/store/surveyor.h"

namespace stitch::results {
namespace {

// For each member: the least time between two surveys, and how long one waits for more callers.
constexpr Nanos kSpacing = 15 * kMillisecond;
constexpr Nanos kGathering = 3 * kMillisecond;
constexpr Nanos kSurveyTimeout = 2 * kSecond;
// Generous, since a plan that always came too late would mean no repair at all.
constexpr Nanos kPlanningTime = 10 * kSecond;

wire::PlanReply ReplyOf(const RepairPlan& plan, uint64_t seal) {
  wire::PlanReply reply;
  for (const RepairPlan::Copy& copy : plan.copies) {
    wire::PlanReply::Copy& sent = *reply.add_copies();
    *sent.mutable_series() = ToWire(copy.series);
    *sent.mutable_windows() = ToWire(copy.windows);
    sent.set_from(copy.from);
    sent.set_while_below(copy.while_below);
  }
  reply.set_stand_ins(plan.stand_ins);
  *reply.mutable_surplus() = ToWire(plan.surplus);
  for (const Series& series : plan.lost) *reply.add_lost() = ToWire(series);
  reply.set_verified(plan.verified);
  reply.set_ailing(plan.ailing);
  reply.set_whole(plan.whole);
  reply.set_apart(plan.apart);
  reply.set_needed(plan.needed);
  reply.set_seal(seal);
  return reply;
}

}  // namespace

RepairPlan FromWire(const wire::PlanReply& reply) {
  RepairPlan plan{.stand_ins = reply.stand_ins(),
                  .surplus = FromWire(reply.surplus()),
                  .verified = reply.verified(),
                  .ailing = reply.ailing(),
                  .whole = reply.whole(),
                  .apart = reply.apart(),
                  .needed = reply.needed()};
  for (const wire::PlanReply::Copy& copy : reply.copies()) {
    plan.copies.push_back(
        {FromWire(copy.series()), FromWire(copy.windows()), copy.from(), copy.while_below()});
  }
  for (const wire::Series& series : reply.lost()) plan.lost.push_back(FromWire(series));
  return plan;
}

Surveyor::Surveyor(Context& context) : context_(context) {
  Serve(context.network, kPlan, [this](const auto& request, const auto& respond) {
    context_.RequireOpen();
    waiting_.emplace_back(request.head, respond);
    if (waiting_.size() == 1) Schedule();
  });
}

Nanos Surveyor::Patience(const pb::ControlState& state) {
  return kSpacing * state.members_size() + kSurveyTimeout + kPlanningTime;
}

void Surveyor::Schedule() {
  const Nanos gathering = kGathering * context_.view.state().members_size();
  context_.loop.After(std::max(gathering, not_before_ - context_.loop.Steady()), [this] {
    const auto knows_more = [&](const auto& caller) {
      return caller.first.epoch() > context_.view.state().epoch();
    };
    if (std::ranges::none_of(waiting_, knows_more)) return Survey();
    context_.view.Refresh([this](bool) { Survey(); });
  });
}

RepairTerms Surveyor::TermsFor(const Callers& callers) {
  const pb::ControlState& state = context_.view.state();
  RepairTerms terms{.staying = StayingSites(state),
                    .copies = CopiesOf(state),
                    .must_fit = !state.delete_oldest()};
  for (const pb::Member& member : state.members())
    terms.member_away |= !member.live() && !member.draining();
  for (const auto& [request, respond] : callers) terms.turns[request.address()] = request.turn();
  return terms;
}

void Surveyor::Survey() {
  const pb::ControlState& state = context_.view.state();
  not_before_ = context_.loop.Steady() + kSpacing * state.members_size();
  // The view's own seal, which is from the same moment as its list of who drains.
  const Catalogs before{ParseCatalog(context_.view.seal().payload())};
  const RepairTerms terms = TermsFor(waiting_);
  const auto plans = std::make_shared<RepairPlans>();
  const Task answer = [plans, epoch = state.epoch(), seal = before.sealed.version(),
                       callers = std::exchange(waiting_, {})] {
    for (const auto& [request, respond] : callers) {
      const auto plan = plans->find(request.address());
      respond(plan != plans->end() && request.epoch() == epoch
                  ? Pack(ReplyOf(plan->second, seal))
                  : Failure("the members have changed, or one did not answer"));
    }
  };
  const auto plan = [=, this](Inventory inventory) {
    // A node that did not answer may well have its copies, or have lost them.
    if (!inventory.silent.empty()) return answer();
    context_.loop.Offload(
        {.kind = Demand::kRead},
        [=, inventory = std::move(inventory)] { *plans = PlanRepair(inventory, before, terms); },
        answer);
  };
  TakeSurvey(context_.network, LiveAddresses(state, false), {0, kEndOfTime},
             context_.catalogs.sealed, kSurveyTimeout, plan, true);
}

}  // namespace stitch::results
