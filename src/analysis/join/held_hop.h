#pragma once

#include <cstdint>

#include "analysis/join/keys.h"
#include "analysis/join/share.h"
#include "trace/event/window.h"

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

struct Lot {
  LotName origin;
  Window window = 0;
};

// A hop at the partition of its connection.
struct HeldHop {
  HopKey key;
  const Lot* lot = nullptr;
  Fate fate;

  Window window() const { return lot->window; }
};

}  // namespace stitch::join
