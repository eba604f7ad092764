// A hop without its detail: all that decides which request it belongs to.
#pragma once

#include <span>
#include <string_view>

#include "analysis/graph/attendance.h"
#include "analysis/graph/packed_hop.h"

namespace stitch {

// Its ranges follow it in memory. It holds no pointer, so the whole record can be copied as bytes.
struct Skeleton {
  enum Bit : uint8_t {
    kOpen = 1,
    kSetUp = 2,  // As in Hop::flags.
    kTrail = 4,
    kStall = 8,           // A trail that is kept for long: see leads.h.
    kTruncated = kStall,  // For a hop, as in Hop::flags.
  };
  struct Trail {
    uint64_t precedence = 0;  // Among the trails that have its link.
    uint32_t size = 0;        // Its `request_size`.
  };

  // The first of some records, which are aligned.
  static const Skeleton& At(std::string_view records) {
    return *reinterpret_cast<const Skeleton*>(records.data());
  }

  bool open() const { return bits & kOpen; }
  // Its calls, and then its leads. An open hop has only the call that it now waits for, so a cycle
  // cannot multiply the pulls.
  std::span<const CallRange> ranges() const {
    return {reinterpret_cast<const CallRange*>(this + 1), range_count};
  }
  std::string_view record() const {
    return {reinterpret_cast<const char*>(this), sizeof *this + ranges().size_bytes()};
  }

  Link link;
  union {
    Tally events{};
    Trail trail;  // With kTrail.
  };
  Nanos start = 0;  // In cluster time.
  Guises guises{};
  uint32_t id = 0;     // In its host window, from 1. Trails are numbered after the hops.
  uint32_t bytes = 0;  // Of the packed hop's body.
  uint32_t range_count : 24 = 0;
  uint32_t bits : 8 = 0;
};

void ForEachSkeleton(std::string_view records, const auto& visit) {
  while (!records.empty()) {
    const Skeleton& skeleton = Skeleton::At(records);
    records.remove_prefix(skeleton.record().size());
    visit(skeleton);
  }
}

}  // namespace stitch
