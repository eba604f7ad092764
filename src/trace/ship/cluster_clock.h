// Measures the cluster's clock against this host's monotonic one. The host's wall clock sets
// nothing: it only helps to doubt, or to confirm, a time that rests on one stitcher's clock.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>

#include "trace/event/batch.h"
#include "trace/ship/directory.h"

namespace stitch {

// For how long the machine has been suspended, which its monotonic clock leaves out.
Nanos TimeSuspended();

class ClusterClock {
 public:
  // The epoch of a host that knows that it is out of step. The cluster never has it.
  static constexpr uint32_t kAdrift = UINT32_MAX;

  // `measured` is called once, after the first measurement. `machine` is as in ClockRequest.
  ClusterClock(Loop& loop, Network& network, Directory& directory, Task measured,
               uint64_t machine = 0, std::function<Nanos()> suspended = TimeSuspended);

  // Cluster time less monotonic time. It errs low, by one message's delay, so that a host never
  // claims to have passed an instant that the cluster has not.
  std::optional<Nanos> offset() const;
  // For a batch with that offset: the epoch of the cluster's time, unless it is far from that time.
  uint32_t EpochOf(Nanos clock_offset) const;
  // A stitcher has not answered. If all are restarting, they soon need to hear the time from here.
  void NoteSilence() { missed_ = true; }

  // What came with another answer. It sets nothing, but may show that this clock is behind.
  void NoteTime(Nanos now, uint32_t epoch);

  // The cluster's secret, which comes with the time. Empty until a stitcher has told it.
  const std::string& secret() const { return secret_; }

 private:
  struct Sample {
    Nanos offset = 0;
    uint32_t epoch = 0;
    Nanos epoch_began = 0;  // On the monotonic clock.
    Nanos took = 0;         // It errs low by no more.

    auto operator<=>(const Sample&) const = default;
  };
  struct Round {
    std::set<std::string> awaited;
    std::vector<Sample> samples;
    std::vector<Sample> confirmed;  // Those of them that rest on more than one clock.
    std::optional<Sample> earlier;  // These two are as in ClockReply.
    bool doubted = false;
    bool others_may_come = false;
    bool slow = false;
    bool over = false;
  };

  // The time suspended that `offset_` and the rounds lack, and adding it to them.
  Nanos Slept() const;
  void WakeUp();
  void Measure();
  void Conclude(Round& round);
  void Take(const Round& round);
  void StepTo(const Sample& sample);
  void MeasureBy(Nanos due);
  bool Unsettled() const;
  // Whether the round rests on one clock, and that is far from this host's.
  bool IsUnlikely(const Round& round) const;
  bool Doubts(const Round& round);

  Loop& loop_;
  Network& network_;
  Directory& directory_;
  Task measured_;
  const uint64_t machine_;
  const std::function<Nanos()> suspended_;
  Nanos slept_ = suspended_();
  std::deque<Nanos> rounds_;
  std::deque<Nanos> errors_;  // The most for each of those.
  std::optional<Nanos> offset_;
  std::optional<Nanos> least_;  // The offset is no less, by the latest round or answer.
  uint32_t epoch_ = 0;
  bool confirmed_ = false;
  bool stepping_ = false;  // The latest round told of a step, which is not yet due.
  uint64_t taken_ = 0;     // Counts the rounds that were answered.
  bool missed_ = false;
  int slow_rounds_ = 0;
  std::optional<Nanos> doubting_since_;
  std::string secret_;
};

// The offset for the batch `header`, given the one before it and the one measured. It follows the
// measurement downward only slowly, so that the stream's progress in cluster time never falls.
Nanos NextClockOffset(Nanos previous, Nanos measured, const BatchHeader& header);

}  // namespace stitch
