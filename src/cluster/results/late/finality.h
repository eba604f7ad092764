// What a seal says of late hosts: which supplements there are, and how far stored windows are
// final.
#pragma once

#include <map>

#include "cluster/control/state.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

using Offers = std::map<TenureId, wire::SupplementOffer>;

// Whether the seal after `sealed` could take the offer.
bool IsOpen(const wire::SupplementOffer& offer, const pb::ControlState& state,
            const wire::Catalog& sealed);

// For the catalog of the seal after `sealed`, once it has its new windows. Lists the supplements
// that are offered, and forgets the offers that are no longer open. Returns whether that calls for
// a seal even if there is no new window.
bool NoteLateHosts(const pb::ControlState& state, const wire::Catalog& sealed, Offers& offers,
                   wire::Catalog& catalog, wire::HostLists& hosts);
// Copies what the ingest plane must know.
void SetLateMarks(const wire::Catalog& catalog, pb::Seal& seal);

// Whether every gap has its supplement, which for a host that is given up ends with a tail of all
// that it has sent, and no rejoin is due.
bool HasAllSupplements(const ClusterView& view, const wire::Catalog& sealed);

// By tenure, the batch before which its listed tail ends.
std::map<TenureId, uint64_t> TailsOf(const wire::Catalog& sealed);

}  // namespace stitch::results
