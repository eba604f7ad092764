// What a preview's linker knows of a hop beyond its links, so that it can choose a sample.
#pragma once

#include <bit>
#include <cstdint>

#include "analysis/graph/packed_hop.h"

namespace stitch::linking {

// A preview is never audited, so its skeletons carry these in place of their events' checksum. The
// checksum in an exact join's residue reads as the traits of a hop that is unlike any other.
struct Traits {
  static Traits From(uint64_t checksum) { return std::bit_cast<Traits>(checksum); }
  uint64_t AsChecksum() const { return std::bit_cast<uint64_t>(*this); }

  // Rounded down within its bucket of a Histogram.
  Nanos latency() const { return static_cast<Nanos>(uint64_t{digits} << scale & INT64_MAX); }

  // A hash of its tier, its endpoint, how it ended, and what sorts of call it made and how those
  // ended. Two roots of one kind count alike, apart from their latencies.
  uint64_t kind : 30 = 0;
  uint64_t place : 12 = 0;  // A hash of its host.
  uint64_t scale : 6 = 0;
  uint64_t digits : 16 = 0;
};

// It reuses its memory, and throws Error.
class TraitsReader {
 public:
  Traits Read(PackedHop packed);

 private:
  Hop hop_;
  PackedHop::Path path_;
  uint64_t place_ = 0;
  uint64_t tier_ = 0;  // A hash of that place's.
};

}  // namespace stitch::linking
