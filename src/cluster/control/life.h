// A stream's life on the roster and after it: one table of stages and events. Pure.
#pragma once

#include "cluster/control/state.pb.h"

namespace stitch {

enum class LifeEvent : uint8_t {
  kSaysItLeaves,
  kSaysItStays,
  kStaysAway,
  kWaitIsOver,   // --wait-for-hosts
  kLimitIsOver,  // --silence-limit
  kIsHeard,
  kIsRetired,
  kIsBarred,
  kGoesOn,  // In a later tenure.
  kIsHidden,
};

// A tenure that has an ending is at least ENDED, whatever it was before.
pb::Tenure::Stage StageOf(const pb::Tenure& tenure);
// Returns false if the event changes nothing at the tenure's stage.
bool Undergo(LifeEvent event, pb::Tenure& tenure);

// Whether the join goes on without it, though it may return.
bool IsPassed(const pb::Tenure& tenure);
// Whether windows also become final without it.
bool IsGivenUp(const pb::Tenure& tenure);
// Whether an operator's order has yet to take effect.
bool IsBeingRetired(const pb::Tenure& tenure);
bool WentOn(const pb::Tenure& tenure);
bool IsHidden(const pb::Tenure& tenure);
// How it has ended, or if it is given up, how it will unless it returns.
pb::Ending OutcomeOf(const pb::Tenure& tenure);

// For a tenure as the meta store has it, which a release before 0.6.0 may have written.
void ReadOldStage(pb::Tenure& tenure);

}  // namespace stitch
