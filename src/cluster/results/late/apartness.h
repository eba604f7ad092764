// Decides whether a step of the exact lane keeps its loose requests apart. That is all that the
// driver knows of rejoins.
#pragma once

#include "cluster/results/context.h"
#include "cluster/results/link/link.pb.h"

namespace stitch::results {

// Whether the join knowingly goes without the host in that gap, and waits for it to fill that.
bool IsAwaited(const pb::Tenure& tenure, const pb::Gap& gap);

// For a request that has its windows and placement. Returns whether they are kept apart.
bool KeepApartIfNeeded(const Context& context, wire::LinkRequest& request);

}  // namespace stitch::results
