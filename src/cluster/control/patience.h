// The one rule for when the cluster stops waiting for a host, whether that host has a stream or is
// refused one. See journal/cluster/one-rule-for-the-wait.md.
#pragma once

#include <optional>

#include "base/core/throttle.h"
#include "cluster/control/life.h"
#include "cluster/control/peers.h"

namespace stitch {

// kLimitIsOver, kWaitIsOver or nothing, for a host that has been silent for so long by the clock of
// HostWait. `pressed`: the cluster has no room to wait longer. Pure.
std::optional<LifeEvent> EndOfWait(Nanos silence, bool pressed, const NodeOptions& options);

// Keeps the clock by which silences are measured. That clock stands still while no host gets
// through, since the cluster may then be the one that is cut off.
class HostWait {
 public:
  HostWait(Loop& loop, const Control& control, const Peers& peers)
      : loop_(loop), control_(control), peers_(peers) {}

  // Called often on every member that may have to plan. Returns whether it took a new look.
  bool Observe();
  // Only differences between its readings mean anything.
  Nanos clock() const { return clock_; }
  // Whether the records that wait for some host have filled the disk of a running stitcher.
  bool WaitingFillsADisk() const;
  // Whether a full disk has slowed some host for so long, whatever has filled it.
  bool DiskHasSlowedHostsFor(Nanos time) const;

 private:
  // On the steady clock: the latest time at which the cluster is known to have been in reach.
  std::optional<Nanos> LastInReach() const;

  Loop& loop_;
  const Control& control_;
  const Peers& peers_;
  Throttle looks_{kWindowLength};
  Nanos in_reach_at_ = 0;
  Nanos clock_ = 0;
};

}  // namespace stitch
