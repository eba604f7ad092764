#pragma once

#include <cstdint>

#include "analysis/graph/skeleton.h"
#include "analysis/join/keys.h"
#include "trace/event/window.h"

namespace stitch::join {

// What matching needs to know about a hop.
struct HopKey {
  static HopKey Of(const Skeleton& hop) {
    return {hop.link, hop.record(), hop.guises[0], (hop.bits & Skeleton::kSetUp) != 0};
  }

  Link link;
  std::string_view record;  // Its skeleton's.
  Guise guise = 0;          // Of its client.
  bool set_up = false;
};

// What a linker knows about a hop's place in a request.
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

// The hops and trails of one host window. Either copy of the stream can supply them.
struct Lot {
  Window window = 0;
  StreamId stream = 0;
  auto operator<=>(const Lot&) const = default;
};

// A hop at the linker of its connection.
struct HeldHop {
  HopKey key;
  const Lot* lot = nullptr;
  Fate fate;
  HeldHop* sibling = nullptr;  // For Children.

  Window window() const { return lot->window; }
};

}  // namespace stitch::join
