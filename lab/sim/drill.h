// A cluster whose work costs CPU time by its size, and what a client sees of it.
#pragma once

#include <map>
#include <vector>

#include "lab/sim/checker.h"

namespace stitch::trials {

class Drill {
 public:
  // Six stitchers of one core, and 48 hosts, with default options.
  static Rig::Options OptionsFor(Nanos duration);

  // Runs the calm, and sizes the streams so that they take `busy` of the stitchers' cores.
  Drill(Rig& rig, double busy);

  // Makes the streams so large that they would take so much.
  void SetLoad(double busy);
  // From now on stored results count as final ones, which a dead host puts off for good.
  void FollowStored() { mark_ = &pb::ClusterStatus::stored_before; }
  // Runs the world, and keeps asking one stitcher. The figures below are of the last such call.
  void Watch(Nanos duration);

  // Of the newest window that has most of its requests, at p99.
  Nanos AgeOfAnswers() const;
  // From the start until final results were under 5 s old, and stayed so. sim::kForever if never.
  Nanos UntilFinalAgain() const;
  // The longest that the seal did not move.
  Nanos LongestStand() const;
  // What became final, as a part of what all the cores could do.
  double Goodput() const;
  double Busy() const { return busy_; }

  // The last to coordinate. It is never the one that is asked.
  sim::Machine& victim() { return *victim_; }

 private:
  struct Look {
    Nanos at = 0;
    Nanos age = 0;
    Nanos final_before = 0;
  };

  void Ask();
  void LogLoad();
  Nanos CpuTime() const;

  Rig& rig_;
  const Rig::Server* asked_ = nullptr;
  sim::Machine* victim_ = nullptr;
  int64_t (pb::ClusterStatus::*mark_)() const = &pb::ClusterStatus::final_before;
  double full_at_ = 0;  // The magnification at which the cores are full.
  double load_ = 0;
  double busy_ = 0;
  Window answered_before_ = 0;
  std::vector<Look> looks_;
  std::map<const sim::Machine*, Nanos> logged_cpu_;
};

}  // namespace stitch::trials
