// Behind a firewall, only time tells apart two connections with the same addresses.
#pragma once

#include "analysis/slice/host.h"
#include "trace/event/endpoint.h"

namespace stitch::slice {

bool NoteUseOfAddresses(Host& host, const Object& connection, uint32_t position, Nanos time);

// A request that begins at `position` was sent, or arrived, at `time`. Returns whether that was so
// soon after one on an earlier connection with its addresses that the join may confuse the two.
//
// The earlier one may have been filed by now. It needs no mark: a wrong pair has the later of two
// rivals at one of its ends, and both ends ask.
inline bool HasRival(Host& host, const Object& connection, uint32_t position, Nanos time) {
  return IsKeyByAddresses(connection.info.key) &&
         NoteUseOfAddresses(host, connection, position, time);
}

}  // namespace stitch::slice
