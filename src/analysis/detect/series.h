// All that detection sees: how requests fared up to one time, in blocks of several lengths.
#pragma once

#include <deque>
#include <vector>

#include "analysis/detect/timeline.h"
#include "analysis/explain/hangs.h"

namespace stitch {

// Blocks of one length, in order.
struct Scale {
  struct Block {
    WindowRange windows;
    EntryLatencies latencies;
    Sites sites;  // Only where blocks are longer than a window.
  };

  Timeline Of(const Traffic& traffic) const;
  Timeline At(const Site& site, WindowRange range) const;
  bool Covers(WindowRange range) const;
  EntryLatencies SumOver(WindowRange range) const;  // Of the blocks that overlap it.
  // From the first block in `range` with any request to the last.
  Window BusyWindowsIn(WindowRange range) const;
  // Requests count where they end. Those after a stall came over so many more windows.
  Window StallBefore(WindowRange range) const;

  Window span = 1;
  Window from = INT64_MAX / 2;      // The earliest of those.
  std::vector<WindowRange> read{};  // They do not overlap, and no block crosses an end of one.
  std::vector<Block> blocks{};
};

// Unless it is empty.
void AddBlock(WindowRange windows, const SiteCounts& counts, Timeline& timeline);

// Requests that have been open since `start`, beyond those that the baseline had open.
struct OpenRequests {
  Traffic traffic;
  Window start = 0;
  WindowRange range;
  WindowRange baseline;
  Traffic usual;  // Whose requests in the baseline tell how long theirs should take.
  Hang hang;
};

struct Series {
  const Scale& main() const { return scales[main_scale]; }
  const Scale* ShortestOver(WindowRange range, Window least_span = 1) const;
  const Scale* ShortestWithSites(WindowRange range) const { return ShortestOver(range, 2); }

  // Each has longer blocks than the one before, and goes further back.
  std::deque<Scale> scales;
  size_t main_scale = 0;       // The first that has all of the range, and what is just before it.
  EntryLatencies total;        // Of that one.
  std::deque<Scale> start;     // The start of the last, if results begin there, ever more finely.
  std::deque<Scale> closeups;  // Of other times.
  std::vector<OpenRequests> open;
  // Set if the series end at the present: so far, requests would have shown.
  std::optional<Window> heard_until;
};

}  // namespace stitch
