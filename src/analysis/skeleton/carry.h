// What a cluster stores of one linker between two runs: docs/formats/join.md.
#pragma once

#include <span>

#include "analysis/join/seam.h"
#include "analysis/skeleton/letters.h"

namespace stitch::linking {

// Its methods throw Error.
struct Carry {
  // Empty if there is nothing.
  Bytes Encode() const;
  // One linker's own.
  static Carry Decode(const Bytes& stored);
  // What the linker in that seat takes over from those of any number of linkers, or from the
  // residues of all partitions of a release before 0.4.0.
  static Carry Divide(std::span<const Bytes> stored, Seat seat);

  // Without all that waits: what it knows of hosts and servers, for a linker that skips windows.
  Carry Acquaintances() const;
  void AddTo(join::Taken& taken) const;

  Bytes residue;  // As the linker saved it.
  Excerpts hops;  // At least those that wait in it.
};

}  // namespace stitch::linking
