// Says what changed when a queue's messages began to wait.
#pragma once

#include <string>
#include <vector>

#include "analysis/detect/backlog.h"
#include "query/answers/results.h"

namespace stitch {

struct BacklogChange {
  std::string_view what;  // more_jobs, fewer_workers, longer_jobs or other_queue.
  double factor = 1;
  std::string text;
};

struct BacklogVerdict {
  std::string text;
  std::vector<BacklogChange> changes;  // The greatest first.
  std::vector<RequestId> examples;     // Jobs that took long.
};

BacklogVerdict ExplainBacklog(Results& results, const Extent& extent, const QueueHistory& queue,
                              const QueueHistory::Backlog& backlog);

}  // namespace stitch
