// Takes batches from collectors, keeps them on two disks, and slices those of the tenures that this
// node owns.
#pragma once

#include <map>
#include <memory>

#include "base/core/throttle.h"
#include "cluster/ingest/owned_tenure.h"
#include "cluster/ingest/raw.h"
#include "cluster/ingest/replicas.h"
#include "cluster/ingest/spares.h"

namespace stitch {

class IngestPlane {
 public:
  // `on_progress` is called when a slicer here has completed a window.
  IngestPlane(Loop& loop, LimitedDisk& disk, Network& network, Control& control, Peers& peers,
              Budget& budget, const NodeOptions& options, Task on_progress);

  // Blocks while it reads the logs. It must come first, and nothing else may run meanwhile.
  void Recover(NodeId self) { remains_ = storage_.Recover(self); }
  // Whether what it read was stored after a later seal than the meta store has.
  bool IsAheadOfTheSeal() const;
  // Call this once the incarnation is registered.
  void Start(uint64_t incarnation);

  void Describe(pb::Beat& beat) const;
  bool CopiesSpentBatches() const { return spares_.busy(); }

  // As in ClusterView.
  std::optional<Progress> LocalProgress(TenureId tenure) const;
  void ReadRecords(const std::vector<TenureId>& tenures, WindowRange windows,
                   std::function<void(std::optional<std::vector<TenureWindow>>)> done);
  std::map<Window, uint64_t> RecordBytes(const std::vector<TenureId>& tenures, WindowRange windows,
                                         size_t most) const;
  void ReadLateRecords(TenureId tenure, WindowRange windows, uint64_t bytes, OnLateRecords done);
  // Null unless this node owns the tenure.
  const Slicing* SlicingOf(TenureId tenure) const {
    const auto owner = owners_.find(tenure);
    return owner == owners_.end() ? nullptr : &owner->second->slicing();
  }

 private:
  bool started() const { return context_.incarnation != 0; }
  void FollowState();
  void Tick();
  void Append(const AppendCall& call, Network::Respond respond, bool synced);
  void Relay(pb::AppendRequest request, const std::vector<Bytes>& batches, const std::string& owner,
             Network::Respond respond);

  Task on_progress_;
  bool awaits_seal_ = false;    // Some tenure's holders are not kept yet.
  uint64_t relayed_bytes_ = 0;  // On their way to other owners.
  pb::NodeCounters counters_;
  Throttle index_complaints_{60 * kSecond};
  Storage storage_;
  Flow flow_;
  SlicingQueue queue_;
  Strikes strikes_;
  IngestContext context_;
  std::map<uint64_t, Remains> remains_;
  Replicas replicas_;
  RawService raw_;
  Spares spares_;
  std::map<TenureId, std::unique_ptr<OwnedTenure>> owners_;
  // The tenures that are moving here. Null for those that it is only to follow.
  std::map<TenureId, std::unique_ptr<OwnedTenure>> coming_;
};

}  // namespace stitch
