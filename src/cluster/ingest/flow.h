// The node-wide side of flow control: what each stream may hold, its rank, and which must wait. See
// docs/design/scheduler.md.
#pragma once

#include "cluster/control/control.h"
#include "cluster/control/peers.h"
#include "cluster/ingest/storage.h"
#include "cluster/store/budget.h"

namespace stitch {

class Flow {
 public:
  Flow(const Control& control, const Peers& peers, const Storage& storage, const Budget& budget)
      : control_(control), peers_(peers), storage_(storage), budget_(budget) {}

  void set_copies(size_t copies) { copies_ = std::max<size_t>(copies, 1); }

  void Tick(Nanos now);

  // The batches that one stream may have in memory, and so the size of a transfer or a slicing job.
  uint64_t Allowance() const;
  // The size of a reply to a fetch. It is small, since the wait for a lost one grows with it.
  uint64_t FetchBytes() const { return std::min<uint64_t>(Allowance(), 1 << 20); }
  // The batches that one stream may have on disk and not yet sliced, or not yet checkpointed.
  uint64_t DiskAllowance() const;

  uint64_t SlicerShare() const { return budget_.limit(Budget::kSlicerMemory) / copies_; }

  // Whether sealing may depend on more from this tenure. It is then never refused for good.
  bool Urgent(const pb::Tenure& tenure) const;
  // Whether a stream that has sent so far is too far behind for fresh answers to wait for it.
  bool IsBacklog(const pb::Tenure& tenure, const pb::Mark& received) const;
  // For slicing that stream from `sliced` on.
  Demand DemandOf(const pb::Tenure& tenure, const pb::Mark& sliced) const;
  // Whether a host that has sent so far must wait for the seal: for room, or for the join.
  bool MustWait(const pb::Tenure& tenure, const pb::Mark& received) const;
  // Whether a slicer must wait for the join. Only a stream that the logs spool can get so far.
  bool IsAheadOfJoin(const pb::Tenure& tenure, Window next) const {
    return slice_before_ != 0 && next >= slice_before_ && !tenure.replayed();
  }
  // Whether the logs can stand in for the spool of a stream that has so many batches unsliced.
  bool HasRoomToSpool(const pb::Tenure& tenure, uint64_t batches) const;
  // Whether the seal waits for the cluster's own work, and not for a host that is late or silent.
  bool SealLacksCpu() const { return seal_lacks_cpu_; }
  // Each window that waits on disk has a place in memory too, so the logs can be full of those.
  void set_spilled_windows(uint64_t windows) { spilled_windows_ = windows; }
  bool IndexIsFull() const;
  pb::DiskLevel OwnDisk() const;
  // The worse of the owner's and the follower's.
  pb::DiskLevel DiskFor(const pb::Tenure& tenure) const;
  // Whether they take more than that part of their room.
  bool RecordsMustSpill(double part = 1) const {
    const uint64_t room = RecordLimit() / (budget_.tight() ? 8 : 1);
    return static_cast<double>(budget_.used(Budget::kRecordMemory)) >
           part * static_cast<double>(room);
  }

 private:
  uint64_t RecordLimit() const;
  Window LeadOf(const pb::Tenure& tenure) const;

  const Control& control_;
  const Peers& peers_;
  const Storage& storage_;
  const Budget& budget_;
  size_t copies_ = 1;
  uint64_t spilled_windows_ = 0;
  Nanos measured_at_ = 0;
  Window sealed_then_ = 0;
  double seal_speed_ = 0;  // Lately, as a multiple of real time.
  // While most hosts are far behind the clock and the join is further behind still, hosts may send
  // only the windows before this one. Otherwise it is 0.
  Window admit_before_ = 0;
  // The same for slicers, which also wait for one that the join awaits: they would take its turns.
  Window slice_before_ = 0;
  bool seal_lacks_cpu_ = false;
};

}  // namespace stitch
