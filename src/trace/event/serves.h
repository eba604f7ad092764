// A Type::kServes event says which request a call is for. The collector has read that from the
// program's own pointers, or has compared the two messages. No field holds content, or a hash of
// it.
//
//   object    the call's socket. It is the last call that was begun there, by a connect, a write or
//             a frame
//   position  the id of the request's socket
//   value     the request's HTTP/2 stream, or 0
//   op        Op::kRead if it was found only as the answer was read
//   flags     a Witness
//   syscall   with no stream: how many later requests have begun on that socket
#pragma once

#include <cstdint>

namespace stitch {

enum class Witness : uint8_t {
  kPointer,   // The program says so. It names only the connection and stream.
  kUniqueId,  // The call repeats an id that just this one recent request has.
  kContent,   // It repeats something that no other request in hand has. That proves nothing.
  kOldest,    // It repeats something that a few have, of which this is the next in line.
  kTask,      // The task that serves this connection makes or awaits the call.
  kSpawner,   // A task that it started, or that only has its connection, does. That is no proof.
};

}  // namespace stitch
