#pragma once

#include <vector>

#include "analysis/explain/failure_table.h"
#include "analysis/explain/summary_tables.h"

namespace stitch {

// Follows one request's failures down its calls, and adds the trails to a table.
class FailureTracer {
 public:
  // The request's first hop, or one of its calls.
  struct Exchange {
    const CallKey* key = nullptr;
    uint32_t caller = kNone;  // These two are nodes.
    uint32_t callee = kNone;
    uint32_t index = 0;  // Among the caller's calls.
    Nanos start = 0;
    Nanos end = 0;
    bool cancelled = false;  // It was left because another had failed.
  };

  explicit FailureTracer(SummaryTables& tables) : tables_(tables) {}

  // `exchanges` begins with the first hop, and has each hop's calls in their order. The request
  // counts so many `times`, which may be 0.
  void Trace(const Request& request, std::span<const Exchange> exchanges, uint64_t times,
             FailureTable& table);
  // For the request that was traced last, which must have its segments by now.
  void AddHindrances(const Request& request, uint32_t weight);

 private:
  // A trail, and for each suspect what is summed of it.
  struct Draft {
    struct Line {
      uint32_t node = kNone;
      Nanos ns = 0;
    };
    void Append(const Draft& below);

    Trail trail;
    std::vector<Line> lines;
    Nanos end = 0;  // Of the first suspect's call.
  };

  Draft Begin(const Exchange& exchange) const;
  Draft Follow(const Exchange& exchange);
  Draft FollowTime(Draft draft) const;
  std::vector<Draft> FailedCallsOf(uint32_t node, bool it_failed);
  void Add(const Draft& draft, uint64_t times, FailureTable& table);

  SummaryTables& tables_;
  const Request* request_ = nullptr;
  std::vector<std::vector<const Exchange*>> calls_;  // By node.
  std::vector<bool> followed_;
  std::vector<std::pair<uint32_t, TrailSums::Line*>> failing_;  // By node.
};

}  // namespace stitch
