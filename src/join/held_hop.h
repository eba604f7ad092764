#pragma once

#include <cstdint>

#include "graph/packed_hop.h"
#include "graph/window.h"
#include "join/keys.h"

namespace stitch::join {

// What a partition knows about a hop's place in a request.
struct Fate {
  enum State : uint8_t {
    kPending,  // No call has been seen to cover it.
    kChild,    // It waits for `parent` to be pulled.
    kOrphan,   // It has a caller, whose request will not take it.
    kSettled,  // It is a root, or was claimed or booked.
  };
  State state = kPending;
  CallId parent = kAmbiguousCall;
  Window parent_window = 0;

  bool undecided() const { return state == kPending || state == kOrphan; }
};

struct HeldHop {
  PackedHop hop;
  Window window = 0;
  Fate fate;
};

}  // namespace stitch::join
