#pragma once

#include <span>

#include "analysis/join/piece_builder.h"
#include "analysis/join/run.h"
#include "analysis/join/traced_servers.h"

namespace stitch::join {

// Puts together the requests whose hops are in `parcels`, blames them and adds them to the piece of
// `window`. Its head does not depend on the order in which roots were found or callees arrived.
void AssembleRequests(std::span<const Bytes> parcels, Window window, const Run& run,
                      const TracedServers& servers, PieceBuilder& piece);

}  // namespace stitch::join
