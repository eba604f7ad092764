// The flags that pick requests, and results that have only those.
#pragma once

#include <map>
#include <set>

#include "analysis/explain/selector.h"
#include "query/answers/parameters.h"
#include "query/answers/results.h"
#include "query/answers/selected_windows.h"
#include "query/answers/window_requests.h"

namespace stitch {

// From whichever of endpoint, tier, host, client, trace_id, request_id and failed are there.
Selector SelectorOf(const Parameters& parameters, Results& results);

// For a range whose requests cannot be picked one by one, the entry tiers and endpoints of which
// most pass through a tier. Sums tell that, so no graph is read.
class TrafficThrough {
 public:
  TrafficThrough(Results& results, WindowRange range, const Traffic& asked, std::string_view tier,
                 bool has_graphs);

  // Empty if there are none, or the requests are few and have their graphs.
  const std::set<Traffic>& traffics() const { return traffics_; }

 private:
  Summary summary_;  // It has their names.
  std::set<Traffic> traffics_;
};

// The heads and summaries that there would be if only some requests had been made. They are made
// from stored graphs, for one question. Where those are too many, it reads evenly spaced windows.
class SelectedResults : public Results {
 public:
  // A search of the past reads a few hours, or as far as the question's longest period is long.
  SelectedResults(Results& all, const Extent& extent, Selector selector, Window longest_period);

  // What the answer should say of how its periods were read.
  std::string Note(WindowRange range, WindowRange baseline) const;
  // Of all the requests in `range`, whether or not they are selected.
  double PartRead(WindowRange range) const;

  Extent GetExtent() override { return extent_; }
  std::vector<WindowInfo> Windows(WindowRange range,
                                  const EntryLatencies::Wanted& wanted = {}) override;
  Summary Summarize(WindowRange range) override;
  std::vector<Summary> SummarizeEach(std::span<const WindowRange> ranges,
                                     const Traffic& only = kAllTraffic) override;
  std::vector<Bytes> Graphs(Window, bool) override { return {}; }
  std::optional<Bytes> Graph(RequestId) override { return std::nullopt; }
  Audit GetAudit() override { return all_.GetAudit(); }

 private:
  using Made = std::shared_ptr<const SelectedWindows::Sums>;

  struct Counts {
    uint64_t requests = 0;
    uint64_t skipped = 0;  // All or none.
  };

  void Make(WindowRange range);
  void Read(std::span<WindowInfo> unread);
  void Add(WindowInfo info, Picked graphs);
  void Keep(const Made& made);
  SelectedWindows::Key KeyOf(const WindowInfo& all) const {
    return {all.window, all.head.digest, selector_.tier, selector_.host};
  }

  Results& all_;
  Extent extent_;
  Selector selector_;
  SelectedWindows* kept_;  // May be null.
  Window longest_read_;
  uint64_t at_once_;  // Requests in a round.
  std::map<Window, Made> made_;
  std::map<Window, Counts> counts_;
  std::vector<WindowRange> covered_;
  uint64_t read_ = 0;  // Requests.
  uint64_t found_ = 0;
  bool not_shown_ = false;
};

}  // namespace stitch
