#pragma once

#include "analysis/join/held_hop.h"
#include "analysis/skeleton/plan.h"

namespace stitch::linking {

// A hop or trail that a linker holds. It is valid until the run is closed.
struct Held {
  static Held Of(const join::HeldHop& held) { return {&Skeleton::At(held.key.record), held.lot}; }

  const Skeleton* operator->() const { return skeleton; }
  HopName name() const { return {*lot, skeleton->id}; }

  const Skeleton* skeleton = nullptr;
  const join::Lot* lot = nullptr;
};

}  // namespace stitch::linking
