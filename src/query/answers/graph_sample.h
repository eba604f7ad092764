// For what sums cannot tell: the graphs of evenly spaced windows, with bounded work for any range.
#pragma once

#include <functional>

#include "query/answers/results.h"
#include "query/answers/window_requests.h"

namespace stitch {

class GraphSample {
 public:
  // Windows with about `most` requests in all, of those that still have their graphs. The
  // sample is those of them that pass.
  GraphSample(Results& results, const Extent& extent, WindowRange range, uint64_t most,
              RequestFilter filter = {});

  // In order of windows. Names in the requests are valid as long as this is.
  void ForEach(const std::function<void(std::span<const WindowRequests::One>)>& visit);

  size_t windows() const { return graphs_.size(); }
  double part() const { return part_; }  // Of the range.
  // Says so, if that is not all.
  void Note(std::string& note) const;

 private:
  RequestFilter filter_;
  std::vector<Picked> graphs_;
  std::list<WindowRequests> opened_;
  double part_ = 1;
};

}  // namespace stitch
