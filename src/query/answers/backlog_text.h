// Says what changed when a queue's messages began to wait.
#pragma once

#include <string>
#include <vector>

#include "analysis/detect/backlog.h"
#include "query/answers/results.h"

namespace stitch {

struct BacklogChange {
  std::string_view what;  // As docs/queues.md lists them.
  double factor = 1;
  std::string text;
};

struct BacklogVerdict {
  std::string text;
  std::vector<BacklogChange> changes;  // The greatest first.
  std::vector<RequestId> examples;     // Jobs that took long.
  std::string busy_with;               // The other queue that it names, if any.
};

// Empty unless the same messages keep coming back.
std::string RepeatsText(const QueueHistory::Flow& flow);

// `queue` is among `all`.
BacklogVerdict ExplainBacklog(Results& results, const Extent& extent,
                              std::span<const QueueHistory> all, const QueueHistory& queue,
                              const QueueHistory::Backlog& backlog);

}  // namespace stitch
