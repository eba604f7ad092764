#pragma once

#include "analysis/detect/detect.h"
#include "query/answers/asked.h"
#include "query/answers/endpoint_watch.h"
#include "query/answers/results.h"

namespace stitch {

// Reads the heads that one question's search needs.
class SeriesReader {
 public:
  SeriesReader(Results& results, const Extent& extent, const Asked& asked);

  Series& series() { return series_; }
  const Series& series() const { return series_; }
  const Search& search() const { return search_; }
  bool searching() const { return searching_; }  // The range is left open.
  // If nothing precedes the range, the end of what is read after it for a baseline. Else 0.
  Window sought() const { return sought_; }
  bool left_out_endpoints() const { return watch_.left_out_any(); }

  // Blocks of `span` over `range`.
  const Scale& CloseUp(WindowRange range, Window span);
  // Makes the times of a rise that was found in long blocks as exact as the series allow.
  void Sharpen(Incident& rise);

  // The same for a stop of traffic.
  void SharpenStop(Incident& stop);

  // Heads up to 0.5.0 have no culprits. Around those signs they are worked out from the summaries.
  // Returns whether any were.
  bool AddCulpritsAround(std::span<const Incident> signs);

  uint64_t LostEventsIn(WindowRange range) const;
  // The hosts that provisional windows of the range lack.
  std::vector<std::string> WaitingFor(WindowRange range);

 private:
  using Plan = std::vector<std::pair<Scale*, WindowRange>>;

  void ReadScales(const Asked& asked, Window horizon);
  void PlanLonger(Window horizon, Plan& plan);
  void Read(Plan plan);
  void SharpenAtSite(Incident& rise);

  Results& results_;
  Extent extent_;
  bool searching_;
  Search search_;
  Window sought_ = 0;
  EndpointWatch watch_;
  Series series_;
  std::vector<WindowInfo> infos_;  // Of the main scale. Both lack latencies.
  std::optional<std::vector<WindowInfo>> provisional_;
};

}  // namespace stitch
