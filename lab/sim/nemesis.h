#pragma once

#include <optional>
#include <set>

#include "lab/sim/rig.h"

namespace stitch::trials {

// Draws faults from the rig's seed. Any number may overlap, but a disk is destroyed, rolled back
// or damaged only while everything has two copies: that is the limit of the promises.
class Nemesis {
 public:
  // Starts at once. Each seed uses only some kinds of fault, so that rare ones get room to bite.
  // With `amnesia`, etcd also loses writes or its disks, alone or beside other faults.
  Nemesis(Rig& rig, Nanos duration, bool amnesia = false);

  // Leaves out drains and full or failing disks. With amnesia they meet known bugs, in which a
  // stitcher is missing from a rebuild: see cluster/ingest/rebuild_test.cc.
  void KeepEveryHistory();

  // Every fault has been undone.
  bool healed() const { return rig_.world.now() >= end_ && active_ == 0; }

 private:
  using Fault = void (Nemesis::*)();

  void Strike();
  // Counts a fault as active, and undoes it after a random time.
  void UndoLater(Task undo);
  void RestartLater(Rig::Server& server);
  void WhenWhole(const Task& destroy);
  Rig::Server& Victim();
  void Empty(Rig::Server& server);
  size_t Staying() const;
  // Whether another of the stitchers that the hosts were told of stays.
  bool HostsKnowAnother(const Rig::Server& server) const;

  void Kill();
  void CutPower();
  void CutPowerAtWrite();
  void CutAllPower();
  void Pause();
  void Partition();
  void Isolate();
  void HalfCut();
  void Straggle();
  void StrikeInMidStep();
  void CutZonesPower();
  void WipeZone();
  void LoseMessages();
  void LoseEtcd();
  void SlowLink();
  void SlowDisk();
  void FailDisk();
  void FillDisk();
  void HoldHost();
  void StarveCpu();
  void FillEtcd();
  void LoseHost();
  void CloneNode();
  void Wipe();
  void RollBack();
  void FlipBit();
  void AddNode();
  void DrainNode();
  void RestartOnceDrained(Rig::Server& server);
  void SkewClock();
  void WatchTime();
  void UsurpAddress();
  // Sets etcd back to a moment of the last seconds, or empties it, and then calls `then`.
  void SetEtcdBack(const Task& then);
  void RollBackEtcd();
  void WipeEtcdWithAMember();
  void MoveAndRollBackEtcd();
  void LoseLastReplies(Rig::Host& host);

  Rig& rig_;
  sim::World& world_;
  const Nanos end_;
  const Nanos mean_gap_;
  const bool amnesia_;
  std::vector<Fault> faults_;
  int active_ = 0;
  Nanos calm_since_ = 0;
  Nanos quiet_until_ = 0;  // No fault begins before.
  bool damaged_ = false;   // Perhaps unnoticed, so no other disk may be destroyed.
  int drains_ = 0;
  bool skewed_ = false;
  int clones_ = 0;
  std::set<const Rig::Server*> emptied_;
};

}  // namespace stitch::trials
