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

// In the bundles of requests, a hop's tag has its request's index and its role there. A trail
// goes as an open hop: it is only a copy, and its link is no call's.
enum class Role : uint8_t { kRoot, kCallee, kOpen };
constexpr uint64_t TagOf(uint32_t request, Role role) {
  return uint64_t{request} * 3 + static_cast<uint8_t>(role);
}
constexpr uint64_t RequestOfTag(uint64_t tag) { return tag / 3; }
constexpr Role RoleOfTag(uint64_t tag) { return static_cast<Role>(tag % 3); }

struct CallRef {
  uint32_t node = 0;
  uint32_t call = 0;
  bool operator==(const CallRef&) const = default;
};

// A request's hops and their links. Its blame follows from these.
template <typename SomeHop>
struct BasicTree {
  struct Branch {
    SomeHop hop;
    uint32_t parent = kNone;
    uint32_t call = kNone;
    bool open = false;
  };
  struct Trail {
    SomeHop hop;
    uint32_t parent = 0;  // Trails are numbered after the branches.
    uint32_t lead = 0;
  };

  uint64_t hash = 0;
  // Breadth first: by parent, then by call, then in the order of the call's bytes.
  std::vector<Branch> branches;
  std::vector<Trail> trails;      // Breadth first too.
  std::vector<CallRef> lost;      // Calls whose callee should be here, and is not.
  std::vector<SomeHop> left_out;  // Closed hops that came for it, and are past a limit.

  Origin origin = Origin::kOutside;
};
using Tree = BasicTree<PackedHop>;

// Of the part of its body that storage leaves as it is.
uint64_t HashAfterChecksum(PackedHop hop);
// Orders the hops that have one link. The low half depends only on where it was served.
uint64_t PrecedenceOf(PackedHop hop);

// Of its origin, branches, trails and lost calls.
uint64_t FingerprintOf(const Tree& tree);

}  // namespace stitch::join
