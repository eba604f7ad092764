// A rise that comes of opening connections which used to be kept.
#pragma once

#include <span>

#include "analysis/explain/verdict.h"

namespace stitch {

// Whether connecting can cost such time: both ends compute, and wait for each other.
bool MayBeConnecting(const Owner& owner);

// Whether the request made a call, to or from the tier, on a connection that had carried little.
bool MayHaveConnected(const Request& request, std::string_view tier);

// From samples of both periods' requests: the calls to or from the tier that newly come with the
// most time for connecting, if any do.
std::optional<Reconnects> FindReconnects(std::string_view tier, std::span<const Request> range,
                                         std::span<const Request> baseline);

// If connecting is most of what the caller got slower by, the causes at both ends become one.
// Otherwise it is only told, since slow calls make a pool grow and timeouts close connections.
void BlameReconnects(const Reconnects& found, Verdict& verdict);

}  // namespace stitch
