// The fields of a packed hop that columns keep apart, and how they are put together again.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "analysis/graph/hop.h"
#include "base/core/wire.h"

namespace stitch::join {

struct HopFields {
  struct Range {
    Link link;
    uint64_t bits = 0;  // Twice the size, and flags.
    // The rest is for calls, and not for leads.
    std::string_view remark;  // All that comes before its times.
    uint64_t start = 0;       // In the hop's unit of time, from its start.
    uint64_t end = 0;
    std::string_view server;

    bool call() const { return (bits >> 32 & 1) == 0; }
    uint32_t size() const { return static_cast<uint32_t>(bits) >> 1; }
  };
  // When the segments that await one call begin and end.
  struct Wait {
    uint64_t start = 0;
    uint64_t end = 0;
  };

  // Throws Error if the fields do not fit each other.
  void Write(WireWriter& out) const;
  // Sets `waits` and `segments_end` from the segments. Throws Error.
  void TimeSegments();

  bool in_ticks() const { return bits >= 128; }

  std::string_view references;
  Link link;
  uint64_t checksum = 0;
  std::string_view stream;  // The link's, with its length, if it has one.
  std::vector<Range> ranges;
  uint8_t bits = 0;
  uint32_t start = 0;
  uint64_t duration = 0;
  uint64_t events = 0;
  uint64_t request_size = 0;
  std::string_view client;
  std::string_view counts;  // Of workers and actors.
  std::string_view extras;
  std::string_view segments;  // Without their durations.
  std::vector<uint64_t> durations;

  std::vector<Wait> waits;  // One for each range.
  uint64_t segments_end = 0;

 private:
  void NoteSegment(uint64_t duration, uint64_t call);
};

}  // namespace stitch::join
