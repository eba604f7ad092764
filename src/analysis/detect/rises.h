// The one rule for baselines: a rise is set against the last calm before it, in the shortest blocks
// that show both. So its age decides only how long those blocks are.
#pragma once

#include <functional>
#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// One traffic, host or edge at each scale.
class Tracks {
 public:
  struct Track {
    Window span = 1;
    Window from = 0;
    Timeline timeline;
  };

  Tracks(const Series& series, const std::function<Timeline(const Scale&)>& timeline_in);

  // The same scales, with other timelines.
  Tracks Map(const std::function<Timeline(TimeBlocks)>& change) const;
  void ForEachBlock(const auto& visit) const {
    for (const Track& track : tracks_) std::ranges::for_each(track.timeline, visit);
  }

  // Those that reach into the search's range or its look-back. They name no traffic yet.
  std::vector<Incident> Rises(const Gauge& gauge, const Search& search, double searches) const;

  // In the shortest blocks that go back to `from`, or else the longest.
  const Timeline& Over(Window from) const;
  std::vector<Gauge> Gauges(const Search& search) const {
    return GaugesOf(Over(search.range.begin), search.percentile, SumOf(Over(0)).untimed > 0);
  }

 private:
  Tracks() = default;

  std::vector<Track> tracks_;
};

// Whether a rise of the median lost as much as would matter in the `tail`.
bool MedianCounts(const Incident& median, const Gauge& tail);

// Dates a rise by shorter blocks, each of `span`, than those in which it was found.
void Redate(Incident& rise, TimeBlocks blocks, Window span);
// The same for its end. The blocks begin within the rise, and a calm one from `rough` on ends it.
void RedateEnd(Incident& rise, TimeBlocks blocks, Window rough);
// Where its start lies.
WindowRange AroundItsStart(const Incident& rise);

}  // namespace stitch
