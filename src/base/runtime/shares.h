// Decides which jobs have a node's cores. It has no threads and no clock, so that the real loop and
// the simulated one both use it. See docs/design/scheduler.md.
//
// Each rank has a clock, which runs while the rank has a core, and the faster the smaller its share
// is. The rank whose clock is furthest behind is served first. One that was idle is a little behind
// the others, so a burst of fresh work waits for nothing unless fresh work has had all its share.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "base/core/time.h"
#include "base/runtime/demand.h"

namespace stitch {

class Shares {
 public:
  static constexpr Nanos kTurn = 5 * kMillisecond;
  // A job pauses for one of an older window too, but keeps its thread and its memory. So a rank
  // starts only so many for each core.
  static constexpr size_t kStartedForACore = 2;

  using JobId = uint64_t;
  struct Move {
    JobId job = 0;
    bool runs = false;  // It starts or goes on. Otherwise it pauses.
  };

  explicit Shares(double cores) : cores_(cores) {}

  void set_cores(double cores) { cores_ = cores; }
  void Offer(JobId job, const Demand& demand, Nanos now);
  // For a job that has started. It may have ended without noticing a pause.
  void End(JobId job, Rank rank, Nanos now);
  // Call it after those, and once a turn while it is contended.
  std::vector<Move> Decide(Nanos now);

  // Whether a rank waits for cores that another has.
  bool contended() const { return contended_; }

 private:
  struct Job {
    JobId id = 0;
    bool runs = false;
  };
  using Jobs = std::multimap<int64_t, Job>;  // By window.
  struct Queue {
    size_t jobs() const { return waiting.size() + started.size(); }

    Jobs waiting;
    Jobs started;
    size_t running = 0;
    double clock = 0;
  };

  Queue& Of(Rank rank) { return ranks_[static_cast<size_t>(rank)]; }
  double ShareOf(Rank rank);
  void Charge(Nanos now);
  void Give(Queue& queue, size_t cores, std::vector<Move>& moves) const;

  double cores_;
  std::array<Queue, 4> ranks_;
  std::array<Rank, 4> order_{Rank::kFresh, Rank::kQuestion, Rank::kBacklog, Rank::kExact};
  Nanos charged_at_ = 0;
  Nanos turn_ends_ = 0;
  bool contended_ = false;
};

}  // namespace stitch
