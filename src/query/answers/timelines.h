#pragma once

#include <vector>

#include "analysis/explain/timeline.h"
#include "query/answers/endpoint_watch.h"
#include "query/answers/results.h"

namespace stitch {

// The heads of some windows, in blocks of one length, as a timeline for any traffic.
class Timelines {
 public:
  // `span` is the length of a block: a power of kSpanFactor.
  Timelines(Results& results, Window span, EndpointWatch watch = {})
      : results_(results), span_(span), watch_(std::move(watch)) {}

  // No block crosses an end of `range`, which must not overlap what was read before.
  void Read(WindowRange range);
  // Reads it all again with the endpoints that matter most, for when the watch has left some out.
  void WatchAnew(const std::set<std::string_view>& first);

  // Those that `asked` allows: each entry tier, the busiest first, and then each one's endpoints.
  // The names are valid until the next Read.
  std::vector<Traffic> Traffics(const Traffic& asked) const;
  Timeline Of(const Traffic& traffic) const;
  uint64_t RequestsOf(const Traffic& traffic) const {
    return total_.OutcomesOf(traffic).histogram.Count();
  }

  bool HasRead(WindowRange range) const;
  // Of the blocks that overlap it.
  EntryLatencies SumOver(WindowRange range) const;
  uint64_t LostEventsIn(WindowRange range) const;
  // From the first block in `range` with any request to the last.
  Window BusyWindowsIn(WindowRange range) const;
  const EndpointWatch& watch() const { return watch_; }
  Window span() const { return span_; }
  Window first() const { return blocks_.empty() ? 0 : blocks_.front().windows.begin; }
  const EntryLatencies& total() const { return total_; }

  struct Block {
    WindowRange windows;
    WindowInfo info;
  };
  const std::vector<Block>& blocks() const { return blocks_; }

 private:
  Results& results_;
  Window span_;
  EndpointWatch watch_;
  std::vector<WindowRange> read_;
  std::vector<Block> blocks_;
  EntryLatencies total_;
};

}  // namespace stitch
