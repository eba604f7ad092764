// What is known of each connection. The rules of this folder alone change it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "analysis/slice/work/work.h"

namespace stitch::slice {

struct Arrival {
  Nanos time = 0;
  uint32_t end = 0;
};

enum class Tls : uint8_t { kNo, kPossible, kYes };

// Whether a connection has had a message of the size of an HTTP/2 ping, each way.
struct Pings {
  bool read = false;
  bool written = false;
  bool ruled_out = false;  // It has had a message that is shorter than any frame.
};

struct Socket {
  absl::InlinedVector<Arrival, 2> arrivals;  // Not yet read in full.
  Tally events;                              // Their events.
  uint32_t read = 0;                         // Where the next read is expected.
  uint32_t arrived = 0;                      // The end of the last arrival that was read in full.
  uint32_t written = 0;
  bool has_read = false;
  bool listed = false;     // In Host::unread.
  Nanos overlapped = 0;    // When it was last seen to carry several exchanges at once.
  uint8_t unanswered = 0;  // Turns in a row with no answer. A few make it a one-way stream.
  bool turn_over = false;  // `calls` holds one plain call, which has had an answer.
  Tls tls = Tls::kNo;
  Pings pings;
  uint32_t handshake_end = 0;  // The position of the client's first request, until that is read.
  Ref<OpenCall> first_call;
  Ref<OpenHop> hop;
  std::vector<Ref<OpenHop>> waiting;            // If it is multiplexed: its hops with no reply.
  Nanos replied = 0;                            // The end of its last hop.
  absl::InlinedVector<Ref<OpenCall>, 1> calls;  // That may get more of an answer, oldest first.
};

}  // namespace stitch::slice
