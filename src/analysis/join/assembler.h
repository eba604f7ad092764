#pragma once

#include <span>
#include <vector>

#include "analysis/join/message.h"
#include "analysis/join/origins.h"
#include "analysis/join/piece_builder.h"
#include "analysis/join/run.h"
#include "analysis/join/topology.h"
#include "analysis/join/traced_servers.h"

namespace stitch::join {

// Puts together the requests whose hops are in `parcels`, which are all for one window, blames them
// and adds them to its pieces. Their heads do not depend on the order in which roots were found or
// callees arrived. There is a note for each request. `learner` may be null.
void AssembleRequests(std::vector<Parcel> parcels, std::span<const RootNote> notes, const Run& run,
                      const TracedServers& servers, const Suspects& suspects,
                      TopologyLearner* learner, PieceBuilders& pieces);

}  // namespace stitch::join
