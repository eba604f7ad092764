#include "cluster/control/life.h"

namespace stitch {
namespace {

using enum LifeEvent;
using T = pb::Tenure;

struct Transition {
  T::Stage from;
  LifeEvent event;
  T::Stage to;
};

constexpr Transition kTransitions[] = {
    {T::SENDING, kSaysItLeaves, T::LEAVING}, {T::SENDING, kWaitIsOver, T::PASSED},
    {T::SENDING, kLimitIsOver, T::GIVEN_UP}, {T::SENDING, kIsRetired, T::RETIRING},
    {T::SENDING, kIsBarred, T::BARRED},

    {T::LEAVING, kSaysItStays, T::SENDING},  {T::LEAVING, kStaysAway, T::RETIRED},
    {T::LEAVING, kLimitIsOver, T::GIVEN_UP}, {T::LEAVING, kIsRetired, T::RETIRING},
    {T::LEAVING, kIsBarred, T::BARRED},

    {T::PASSED, kIsHeard, T::SENDING},       {T::PASSED, kLimitIsOver, T::GIVEN_UP},
    {T::PASSED, kIsRetired, T::RETIRING},    {T::PASSED, kIsBarred, T::BARRED},

    {T::RETIRING, kStaysAway, T::RETIRED},   {T::RETIRING, kIsBarred, T::BARRED},

    {T::RETIRED, kIsHeard, T::SENDING},      {T::RETIRED, kIsBarred, T::BARRED},

    {T::GIVEN_UP, kIsHeard, T::SENDING},     {T::GIVEN_UP, kIsRetired, T::RETIRED},
    {T::GIVEN_UP, kIsBarred, T::BARRED},

    {T::ENDED, kGoesOn, T::WENT_ON},         {T::ENDED, kIsHidden, T::HIDDEN},
    {T::WENT_ON, kIsHidden, T::FORGOTTEN},   {T::HIDDEN, kGoesOn, T::FORGOTTEN},
};

}  // namespace

T::Stage StageOf(const T& tenure) {
  return tenure.ending() == pb::NOT_ENDED ? tenure.stage() : std::max(tenure.stage(), T::ENDED);
}

bool Undergo(LifeEvent event, T& tenure) {
  for (const Transition& transition : kTransitions) {
    if (transition.from != StageOf(tenure) || transition.event != event) continue;
    tenure.set_stage(transition.to);
    return true;
  }
  return false;
}

bool IsPassed(const T& tenure) { return StageOf(tenure) == T::PASSED || IsGivenUp(tenure); }

bool IsGivenUp(const T& tenure) {
  return StageOf(tenure) == T::GIVEN_UP || StageOf(tenure) == T::RETIRED;
}

bool IsBeingRetired(const T& tenure) {
  return StageOf(tenure) == T::RETIRING || StageOf(tenure) == T::BARRED;
}

bool WentOn(const T& tenure) {
  return StageOf(tenure) == T::WENT_ON || StageOf(tenure) == T::FORGOTTEN;
}

bool IsHidden(const T& tenure) {
  return StageOf(tenure) == T::HIDDEN || StageOf(tenure) == T::FORGOTTEN;
}

pb::Ending OutcomeOf(const T& tenure) {
  if (!IsGivenUp(tenure)) return tenure.ending();
  return tenure.stage() == T::RETIRED ? pb::RETIRED : pb::SILENT;
}

void ReadOldStage(T& tenure) {
  if (tenure.old_leaving()) Undergo(kSaysItLeaves, tenure);
  if (tenure.old_retiring()) Undergo(kIsRetired, tenure);
  if (tenure.old_went_on()) Undergo(kGoesOn, tenure);
  if (tenure.old_hidden()) Undergo(kIsHidden, tenure);
  tenure.clear_old_leaving();
  tenure.clear_old_retiring();
  tenure.clear_old_went_on();
  tenure.clear_old_hidden();
}

}  // namespace stitch
