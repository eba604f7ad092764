#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "analysis/graph/skeleton.h"
#include "analysis/join/keys.h"
#include "trace/event/window.h"

namespace stitch::join {

// What matching needs to know about a hop.
struct HopKey {
  static HopKey Of(const Skeleton& hop) {
    // A waiting hop keeps its callees waiting too. They are on other hosts, so each is taken to be
    // as large as it.
    const size_t weight = size_t{hop.bytes} * (1 + hop.range_count) / kLeastWeight;
    return {hop.link, hop.record(), hop.guises[0], (hop.bits & Skeleton::kSetUp) != 0,
            static_cast<uint8_t>(std::min<int>(std::bit_width(weight), 15))};
  }

  // About the bytes that it keeps waiting, if it waits.
  size_t weight() const { return kLeastWeight << weight_shift; }

  static constexpr size_t kLeastWeight = 128;

  Link link;
  std::string_view record;  // Its skeleton's.
  Guise guise = 0;          // Of its client.
  bool set_up = false;
  uint8_t weight_shift = 0;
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
