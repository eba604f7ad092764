#pragma once

#include <bit>
#include <utility>
#include <vector>

#include "analysis/join/held_hop.h"

namespace stitch::join {

// The hops that wait for a pull, by their parents' calls. They are chained through their `sibling`.
class Children {
 public:
  explicit Children(size_t most = 0) : firsts_(std::bit_ceil(2 * most)) {}

  void Add(HeldHop& held) {
    held.sibling = std::exchange(firsts_[SlotOf(held.fate.parent)], &held);
  }
  // The chain that has all of this call's children, and maybe others.
  HeldHop* FirstOf(CallId call) const { return firsts_[SlotOf(call)]; }
  void Prefetch(CallId call) const {
    __builtin_prefetch(static_cast<const void*>(&firsts_[SlotOf(call)]));
  }

  size_t from_earlier_runs = 0;

 private:
  size_t SlotOf(CallId call) const { return call & (firsts_.size() - 1); }

  std::vector<HeldHop*> firsts_;
};

}  // namespace stitch::join
