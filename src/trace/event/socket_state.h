// What an event of Type::kState says: the TCP socket `object` has changed its state. Its `thread`
// is 0, its `flags` is a SocketState, and `value` bytes had arrived and not been read.
#pragma once

#include <cstdint>

namespace stitch {

enum class SocketState : uint8_t { kEstablished, kRefused, kPeerClosed, kClosed, kReset };

}  // namespace stitch
