// Finds out that a cluster was put back to an earlier time. Pure.
//
// Each answer to a collector has a signed seal, which it shows with its next call. One that is not
// in the cluster's history proves a restore. A stitcher that starts on a copy of its folder only
// suspects one, until a member shows that nothing was lost. A collector that ran on can show that
// only of the results.
//
// A restored cluster cannot know whom it had revoked, so either begins a new era of certificates.
#pragma once

#include "cluster/control/state.h"

namespace stitch {

// For each start of a member, before the state has any other sign of it.
void NoteStart(pb::Member& member, bool on_copy, const pb::Seal& seal, Nanos now,
               pb::ControlState& state);
// A member's own folder shows that those which were copied since are up to date. Returns whether
// that has ended a suspicion.
bool VouchAsMember(NodeId node, pb::ControlState& state);
// Whether any member could.
bool MayYetVouch(const pb::ControlState& state);

pb::SignedSeal SignSeal(const pb::ControlState& state, const pb::Seal& seal, Nanos now);
// Whether the seal that a collector shows is this cluster's, and tells it something. The collector
// must then keep it until `Believe` has run on a state that is up to date.
bool HasNews(const pb::Credentials& shown, const pb::ControlState& state);
// Returns whether that has changed anything.
bool Believe(const pb::Credentials& shown, pb::ControlState& state);

// Whether the member has not run since a restore. Its disk is then of the same copy as the others.
bool MissedRestore(const pb::Member& member, const pb::ControlState& state);

// The times that restores took or may have taken, oldest first.
google::protobuf::RepeatedPtrField<pb::Missing> ListRestores(const pb::ControlState& state);
// Drops those that ended before that time. Returns whether there were any.
bool ForgetRestores(Nanos before, pb::ControlState& state);

// As in ControlState.
uint64_t CurrentEra(const pb::ControlState& state);
bool AdmitsEra(uint64_t era, const pb::ControlState& state);

}  // namespace stitch
