// What a cluster stores between two steps of its linker: docs/formats/join.md.
#pragma once

#include <map>
#include <span>

#include "analysis/join/seam.h"
#include "analysis/skeleton/plan.h"

namespace stitch::results {

// Its methods throw Error.
struct Carry {
  // Empty if there is nothing.
  Bytes Encode() const;
  // Takes what Encode wrote, or else the residues of all partitions of a release before 0.4.0.
  static Carry Decode(std::span<const Bytes> stored);

  void AddTo(join::Taken& taken) const;

  Bytes residue;                         // As the linker saved it.
  std::map<linking::LotId, Bytes> hops;  // Bundles with at least those that wait in it, whole.
};

}  // namespace stitch::results
