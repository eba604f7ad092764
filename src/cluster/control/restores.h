// Finds out that a cluster was put back to an earlier time. Pure.
//
// Each answer to a collector has a signed seal, which it shows with its next call. One that is not
// in the cluster's history proves a restore, and so does a member's. A stitcher that starts on a
// copy of its folder only suspects one, until members on their own folders show that nothing was
// lost. A collector cannot show that, since it may have been cut off.
//
// A restored cluster cannot know whom it had revoked, so either begins a new era of certificates.
#pragma once

#include "cluster/control/beat.pb.h"
#include "cluster/control/state.h"

namespace stitch {

// For each start of a member, before the state has any other sign of it.
void NoteStart(pb::Member& member, bool on_copy, const pb::Seal& seal, Nanos now,
               pb::ControlState& state);
// A new folder knows nothing of the time before it joined, and so is no witness until it has run
// beside one that does.
inline constexpr uint64_t kUnsettled = UINT64_MAX;
inline bool IsSettled(const pb::Member& member) { return member.folder_since() != kUnsettled; }
// Returns whether that has changed anything, like the next.
bool Settle(NodeId node, pb::ControlState& state);
// A member on its own folder finds nothing missing in the store. It may have been down for all of
// the lost time, so that ends a suspicion only once most members agree. It is enough by itself for
// starts from the version `watched_from` on, since when it has seen the cluster run with no break.
bool VouchAsMember(NodeId node, uint64_t watched_from, pb::ControlState& state);
// Whether any member could.
bool MayYetVouch(const pb::ControlState& state);

pb::SignedSeal SignSeal(const pb::ControlState& state, const pb::SealMark& seal, Nanos now);
// By this cluster.
bool IsSigned(const pb::SignedSeal& seal, const pb::ControlState& state);
// Whether the seal proves a restore that is not known for one. Its holder must then keep it until
// `Believe` has run on a state that is up to date.
bool HasNews(const pb::SignedSeal& seal, const pb::ControlState& state);
// Returns whether that has changed anything.
bool Believe(const pb::SignedSeal& seal, pb::ControlState& state);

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
