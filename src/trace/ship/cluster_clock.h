// Measures the cluster's clock against this host's monotonic one. The host's wall clock sets
// nothing: it only helps to doubt, or to confirm, a time that rests on one stitcher's clock.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "trace/event/batch.h"
#include "trace/ship/directory.h"

namespace stitch {

class ClusterClock {
 public:
  // `measured` is called once, after the first measurement. `machine` is as in ClockRequest.
  ClusterClock(Loop& loop, Network& network, Directory& directory, Task measured,
               uint64_t machine = 0);

  // Cluster time less monotonic time. It errs low, by one message's delay, so that a host never
  // claims to have passed an instant that the cluster has not.
  std::optional<Nanos> offset() const { return offset_; }

  // The cluster's secret, which comes with the time. Empty until a stitcher has told it.
  const std::string& secret() const { return secret_; }

 private:
  struct Round {
    std::set<std::string> awaited;
    std::vector<Nanos> samples;
    std::vector<Nanos> confirmed;  // Those of them that rest on more than one clock.
    bool others_may_come = false;
    bool over = false;
  };

  void Measure();
  void Conclude(Round& round);
  bool Doubts(const Round& round);

  Loop& loop_;
  Network& network_;
  Directory& directory_;
  Task measured_;
  const uint64_t machine_;
  std::deque<Nanos> rounds_;
  std::optional<Nanos> offset_;
  std::optional<Nanos> doubting_since_;
  std::string secret_;
};

// The offset for the batch `header`, given the one before it and the one measured. It follows the
// measurement downward only slowly, so that the stream's progress in cluster time never falls.
Nanos NextClockOffset(Nanos previous, Nanos measured, const BatchHeader& header);

}  // namespace stitch
