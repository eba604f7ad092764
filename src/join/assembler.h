#pragma once

#include "join/piece_builder.h"
#include "join/puller.h"
#include "join/traced_servers.h"

namespace stitch::join {

// Puts each of the puller's requests together, blames it and adds it to its window's piece. The
// result does not depend on the order in which roots were found or callees arrived.
void AssembleRequests(const Puller& puller, const TracedServers& servers, PieceBuilders& pieces);

}  // namespace stitch::join
