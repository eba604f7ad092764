#pragma once

#include <cstdint>
#include <vector>

#include "analysis/graph/packed_hop.h"
#include "analysis/graph/request.h"

namespace stitch::join {

// A root pulls callees down to this depth. Deeper hops wait out the horizon.
inline constexpr int kMaxDepth = 32;
// Hops past either limit are left out of their request, and booked as over the limit.
inline constexpr size_t kMaxTreeHops = 16384;
inline constexpr size_t kMaxTreeBytes = 32 << 20;
inline constexpr size_t kMaxTreeTrails = 128;

// A request's packed hops and their links. Its blame follows from these.
struct Tree {
  struct Branch {
    PackedHop hop;
    uint32_t parent = kNone;
    uint32_t call = kNone;
    bool open = false;
  };
  struct Trail {
    PackedHop hop;
    uint32_t parent = 0;  // Trails are numbered after the branches.
    uint32_t lead = 0;
  };
  struct CallRef {
    uint32_t node = 0;
    uint32_t call = 0;
  };

  uint64_t hash = 0;
  bool in_one_window =
      true;  // No hop has a lead, is open, or is from a window before the request's.
  // Breadth first: by parent, then by call, then in the order of the call's bytes.
  std::vector<Branch> branches;
  std::vector<Trail> trails;        // Breadth first too.
  std::vector<CallRef> lost;        // Calls whose callee should be here, and is not.
  std::vector<PackedHop> left_out;  // Closed hops that came for it, and are past a limit.

  Origin origin = Origin::kOutside;

  // Of its origin, branches, trails and lost calls.
  uint64_t Fingerprint() const;
};

}  // namespace stitch::join
