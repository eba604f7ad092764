// What this node knows of each tenure's progress, from its owners' reports or from an overview.
#pragma once

#include <unordered_map>

#include "cluster/control/beat.pb.h"
#include "cluster/control/control.h"

namespace stitch {

class Reports {
 public:
  // `on_progress` is called when some tenure has completed a window.
  Reports(Control& control, Task on_progress);

  // `listener` is told for how long a live host had been silent, when that ends, and the first
  // window that it had yet to pass.
  void OnReturn(std::function<void(Nanos, Window)> listener) { on_return_ = std::move(listener); }
  // Merges a report, of this node's or another's.
  void Note(const pb::Report& report);
  // The furthest progress reported, with the rest of the report of the latest epoch.
  const pb::Report& Of(TenureId tenure) const;
  // By reports alone, and as the join sees it. It falls only when a gap is closed.
  Progress ProgressOf(const pb::Tenure& tenure) const;
  const pb::Mark& AcknowledgedOf(const pb::Tenure& tenure) const;
  IngestTotals Totals() const;
  // Whether each open tenure's present owner has reported how much is acknowledged.
  bool KnowsEveryMark() const;
  // Counts the reports that asked for a change of the state.
  uint64_t proposals() const { return proposals_; }
  void NoteProposal() { ++proposals_; }

  // Sums up every tenure's progress, in a size that follows the number of late ones.
  pb::Overview Summarize() const;
  void Adopt(pb::Overview overview) { overview_ = std::move(overview); }
  // By reports or the latest overview: a tenure has come at least so far.
  Progress LeastProgressOf(const pb::Tenure& tenure) const;

 private:
  void RecordLostMark(TenureId id, const pb::Mark& mark);

  Control& control_;
  Task on_progress_;
  std::function<void(Nanos, Window)> on_return_ = [](Nanos, Window) {};
  std::unordered_map<TenureId, pb::Report> reports_;
  std::unordered_map<TenureId, uint64_t> active_in_;  // The latest epoch in which each was.
  pb::Overview overview_;
  uint64_t proposals_ = 0;
};

}  // namespace stitch
