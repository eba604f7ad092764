#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/results/driver/join_driver.h"
#include "cluster/results/driver/schedule.h"

namespace stitch::results {

// Makes provisional results while final ones cannot be made. One driver joins fresh windows, with
// the hosts that are there. Another amends older windows whose late hosts have come since. Their
// steps go into Context::catalogs with no seal, so they need no etcd. For the coordinator only.
class Drafter {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Drafter(Context& context, Task changed) : context_(context), changed_(std::move(changed)) {}

  // Does whatever can be done now for fresh windows, and says what that leaves the other drivers.
  Leeway Poke(const Front& front, const JoinStanding& standing);
  // Starts a step of amending, if one is due. The final driver will see to windows before `from`.
  void Amend(Window from, const Leeway& leeway);
  bool amending() const { return amending_.driver && !amending_.driver->Idle(); }
  void Stop() { fresh_.driver = amending_.driver = nullptr; }

 private:
  struct Lane {
    std::shared_ptr<JoinDriver> driver;
    Setbacks setbacks;
  };
  // How far each tenure that some draft lacks had come.
  struct Sample {
    Nanos time = 0;
    std::map<TenureId, Window> passed;
  };

  // Records the lane's finished steps. Returns whether it can start another.
  bool Tend(Lane& lane);
  void Start(Lane& lane, wire::Role role, Window first, Window keep_from);
  void JoinFresh(const Front& front);
  // The windows from `from` on for which records have come that their drafts lack.
  WindowSet Amendable(Window from);

  Context& context_;
  Task changed_;
  Pacer pacer_;
  Lane fresh_;
  Lane amending_;
  std::deque<Sample> samples_;
  Nanos next_amending_driver_ = 0;
};

}  // namespace stitch::results
