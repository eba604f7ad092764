#pragma once

#include <deque>

#include "analysis/detect/backlog.h"
#include "query/answers/results.h"

namespace stitch {

// Reads the queues' histories up to the end of a range: in short spans within it, and in ever
// longer ones for the day before, when a message that still waits may have been put.
class QueueSeries {
 public:
  // It begins after any results that are lost, unless some are from `needed` or later.
  QueueSeries(Results& results, Extent extent, WindowRange range, Window needed = 0);

  // Empty if nothing was put or taken in the range.
  const std::vector<QueueHistory>& queues() const { return queues_; }

 private:
  void Read(Results& results, const Extent& extent, WindowRange range);

  std::deque<WindowInfo> heads_;
  std::vector<QueueHistory> queues_;
};

}  // namespace stitch
