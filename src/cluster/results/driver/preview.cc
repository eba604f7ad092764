#include "cluster/results/driver/preview.h"

#include <algorithm>

#include "base/core/log.h"
#include "cluster/control/state.h"

namespace stitch::results {
namespace {

constexpr uint32_t kStepWindows = 16;
// After a window's end. It is the newest for a window longer, and a question takes time too.
constexpr Nanos kShownBy = 1700 * kMillisecond;
constexpr Nanos kAfterTightMemory = 30 * kSecond;

std::set<std::string> Faltering(const Context& context) {
  std::set<std::string> addresses;
  for (const pb::Member& member : context.view.state().members()) {
    if (member.live() && context.view.Falters(member.id())) addresses.insert(member.address());
  }
  return addresses;
}

}  // namespace

PreviewFacts Preview::FactsOf(const Front& front, Window exact_reach) const {
  const auto& [sealed, provisional] = context_.catalogs;
  const Window end = std::max(EndOf(sealed), EndOf(provisional));
  Position shown{end, end, end == EndOf(sealed) ? sealed.drained() : provisional.drained()};
  if (driver_) shown = driver_->HasStepped() ? driver_->position() : Position{first_, first_};
  return {.front = front,
          .history = history_,
          .clock = WindowOf(context_.view.Now()),
          .pressing = driver_ ? WindowOf(context_.view.Now() + driver_->step_time() - kShownBy) : 0,
          .stored_before = EndOf(sealed),
          .exact_reach = exact_reach,
          .shown = shown,
          .running = driver_ != nullptr,
          .busy = context_.Usual(&wire::Means::busy),
          .member_falters = !Faltering(context_).empty(),
          .has_room =
              std::ranges::none_of(context_.nodes, [](auto& one) { return one.second.no_room(); }),
          .may_preview_replays = context_.loop.Steady() >= tight_until_};
}

Rank Preview::RankOfExact(const Front& front, Window read_before) const {
  return results::RankOfExact(FactsOf(front, 0), read_before);
}

void Preview::Poke(const Front& front, Window exact_reach,
                   const std::vector<std::string>& exact_linkers) {
  using enum PreviewPlan::Reason;
  const Nanos now = context_.loop.Steady();
  if (context_.budget.rationed()) tight_until_ = now + kAfterTightMemory;
  Tend();
  const PreviewPlan plan = PlanPreview(FactsOf(front, exact_reach));
  if (plan.reason == kOverloaded && reason_ != kOverloaded && notices_.Due(now))
    Log("the cluster is overloaded, so old windows go first and hosts may be slowed");
  reason_ = plan.reason;
  if (reason_ == kNotNeeded || reason_ == kOverloaded || reason_ == kNoRoom) driver_.reset();
  if (reason_ != kGoesOn && reason_ != kSkips) return;
  if (reason_ == kSkips && driver_) {
    // One that is starting or at work gets to show something first.
    if (!driver_->Idle()) return;
    if (driver_->HasStepped()) driver_.reset();
  }
  if (!driver_ && retry_.Due(now)) Start(plan, exact_linkers);
  if (driver_ && driver_->CanJoin()) driver_->Join(plan.goal, Rank::kFresh, kStepWindows);
}

void Preview::Stop() {
  driver_.reset();
  reason_ = PreviewPlan::Reason::kNotNeeded;
}

void Preview::Tend() {
  const pb::ControlState& state = context_.view.state();
  const Window stored_before = EndOf(context_.catalogs.sealed);
  wire::Previews& shown = context_.catalogs.provisional;
  bool changed = TrimPreviews(shown, stored_before);
  while (auto step = driver_ ? driver_->TakeStored(0) : std::nullopt) {
    retry_.Clear();
    AddPreview(shown, step->stretch, step->sampled, step->lacks, state);
    changed = true;
  }
  // A new coordinator has a new epoch, so it replaces even a catalog that it never heard of.
  if (changed) shown.set_version(std::max(shown.version() + 1, state.epoch() << 32));
  if (!driver_) return;
  driver_->Review();
  const Team& team = driver_->team();
  team.Remember(wishes_);
  const Window next = driver_->position().next;
  const bool overtaken = stored_before > next || (stored_before == next && driver_->HasStepped());
  if (driver_->breakdown() && !overtaken)
    retry_.Note(*driver_->breakdown(), context_.loop.Steady());
  if (overtaken || driver_->breakdown() || team.broken() || (team.outgrown() && driver_->Idle()))
    driver_.reset();
}

void Preview::Start(const PreviewPlan& plan, const std::vector<std::string>& exact_linkers) {
  if (notices_.Due(context_.loop.Steady()))
    Log("results are overdue, so a preview answers from window {} on", plan.first);
  first_ = plan.first;
  wishes_.busy = exact_linkers;
  wishes_.silent = Suspects(plan.goal.reach);
  wishes_.silent.insert(retry_.silent().begin(), retry_.silent().end());
  driver_ = std::make_unique<Driver>(context_, Driver::Options{.preview = true,
                                                               .first = first_,
                                                               .team = wishes_,
                                                               .patience = retry_.patience(),
                                                               .changed = changed_});
}

std::set<std::string> Preview::Suspects(Window reach) const {
  const pb::ControlState& state = context_.view.state();
  std::map<NodeId, Window> furthest;
  for (const pb::Tenure& tenure : state.roster()) {
    const Window passed = context_.view.ProgressOf(tenure).complete_before;
    if (passed != kEndOfTime) furthest[tenure.owner()] = std::max(furthest[tenure.owner()], passed);
  }
  std::set<std::string> suspects = Faltering(context_);
  for (const auto& [owner, passed] : furthest) {
    if (passed < reach && owner != context_.view.self()) suspects.insert(AddressOf(state, owner));
  }
  return suspects;
}

}  // namespace stitch::results
