#pragma once

#include <vector>

#include "cluster/control/enroller.h"
#include "cluster/control/failing_steps.h"
#include "cluster/control/host_gate.h"
#include "cluster/control/membership.h"
#include "cluster/control/planner.h"
#include "cluster/control/quorum.h"
#include "cluster/control/rebuilder.h"
#include "cluster/control/registrar.h"
#include "cluster/control/store_finder.h"
#include "cluster/control/time_service.h"
#include "cluster/control/view.h"
#include "cluster/ingest/ingest_plane.h"
#include "trace/protocol/cluster_network.h"

namespace stitch {

// A stitcher less its results plane: the control and ingest planes, started in order and shown as
// one ClusterView. Its lifetime is that of a Stitcher.
class IngestNode : public ClusterView {
 public:
  // `ready` is called once the view is valid.
  IngestNode(Loop& loop, LimitedDisk& disk, ClusterNetwork& network, MetaStore& meta,
             Budget& budget, const NodeOptions& options, Task ready);

  bool ready() const { return ready_ && !control_.stopped(); }
  // For keys other than the state's. Writes to the registry must come alone.
  void Transact(MetaStore::Transaction transaction, MetaStore::Finished done);
  // The data folder knows it before the meta store answers. 0 for a new folder until then.
  uint64_t cluster() const { return control_.seen().cluster(); }
  // Whether it has heard enough since its start for Status not to go back behind earlier answers.
  bool informed() const { return informed_ && !control_.stopped(); }
  // As this node last heard. In a large cluster only a watcher hears of every host.
  pb::ClusterStatus Status() const;
  // The same by a watcher's knowledge, if need be. Nothing while there is no informed answer.
  using OnStatus = std::function<void(std::optional<pb::ClusterStatus>)>;
  void AskStatus(OnStatus done);

  NodeId self() const override { return control_.self(); }
  Nanos Now() const override { return peers_.Now(); }
  Nanos NowOrLater() const override { return peers_.NowOrLater(); }
  const pb::ControlState& state() const override { return control_.state(); }
  const pb::Seal& seal() const override { return control_.seal(); }
  void Watch(Task changed) override { listeners_.push_back(std::move(changed)); }
  void Refresh(std::function<void(bool)> done) override { control_.Sync(std::move(done)); }
  bool CutOff() const override;
  // The others go on without it. It knows the seal, but takes them and their hosts for down.
  bool LeftOut() const;
  std::vector<NodeId> SlowMembers() const override { return SlowMembersOf(state(), peers_); }
  void ReportProgress() override { peers_.TellPlanner(); }
  void MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision,
                std::function<void(bool)> done) override;
  Window FirstAwaitedWindow() override { return newcomers_.FirstAwaitedWindow(); }
  Progress ProgressOf(const pb::Tenure& tenure) const override { return peers_.ProgressOf(tenure); }
  std::optional<Progress> LocalProgress(TenureId tenure) const override {
    return ingest_.LocalProgress(tenure);
  }
  void ReadRecords(const std::vector<TenureId>& tenures, WindowRange windows,
                   std::function<void(std::optional<std::vector<TenureWindow>>)> done) override {
    ingest_.ReadRecords(tenures, windows, std::move(done));
  }
  void ReadTail(TenureId tenure, OnTail done) override {
    const Slicing* slicing = ingest_.SlicingOf(tenure);
    if (!slicing) return done(std::nullopt);
    slicing->ReadTail(std::move(done));
  }
  std::map<Window, uint64_t> RecordBytes(const std::vector<TenureId>& tenures, WindowRange windows,
                                         size_t most) const override {
    return ingest_.RecordBytes(tenures, windows, most);
  }
  std::optional<SlicerPlace> PlaceOfSlicer(TenureId tenure) const override {
    const Slicing* slicing = ingest_.SlicingOf(tenure);
    return slicing ? std::optional(slicing->place()) : std::nullopt;
  }
  void ReadLateRecords(TenureId tenure, WindowRange windows, uint64_t bytes,
                       OnLateRecords done) override {
    ingest_.ReadLateRecords(tenure, windows, bytes, std::move(done));
  }
  void CountAcknowledged(std::function<void(std::optional<IngestTotals>)> done) override;
  bool Falters(NodeId node) const override { return peers_.Falters(node); }
  bool Starved() const override { return peers_.starved(); }
  const pb::Sealing& sealing() const override { return peers_.sealing(); }
  void SetHoldsResults(bool holds) override { spare_in_ = holds ? 0 : state().epoch(); }
  void SetRetention(Nanos graphs, Nanos summaries) override { retention_ = {graphs, summaries}; }
  void NoteStep(std::string_view step, std::string_view error) override {
    failing_.Note(step, error, loop_.Steady());
  }
  void TakeResultsHealthFrom(std::function<ResultsHealth()> health) override {
    results_health_ = std::move(health);
  }

 private:
  void Boot(Disk& disk, Task ready);
  void Describe(pb::Beat& beat) const;
  void Notify();
  bool MissesMost() const;
  void AskWatchers(std::vector<NodeId> watchers, OnStatus done);
  void AddOwnFacts(pb::ClusterStatus& status) const;
  bool MayLackACopy() const;
  void Confirm(pb::ClusterStatus status, OnStatus done);
  void AwaitReports();

  Loop& loop_;
  const LimitedDisk& disk_;
  Network& network_;
  Budget& budget_;
  const NodeOptions& options_;
  Control control_;
  SealKeeper keeper_{loop_, network_, control_};
  Rebuilder rebuilder_{loop_, network_, control_};
  StoreFinder store_finder_{loop_, network_, control_};
  Founding founding_{loop_, control_};
  // For all that serves collectors.
  HostGate gate_{network_,
                 control_,
                 founding_,
                 [this] { return ready_ ? std::optional(Now()) : std::nullopt; },
                 [this](const auto& caller) { heard_.NoteRefused(caller); },
                 [this](const auto& shown) { quorum_.NoteCollector(shown); }};
  Registrar registrar_{loop_, network_, control_};
  Peers peers_;
  mutable Quorum quorum_{loop_, control_, peers_};
  Membership membership_;
  Planner planner_;
  Newcomers newcomers_;
  HeardHosts heard_;
  Enroller enroller_;
  TimeService time_service_;
  IngestPlane ingest_;
  std::vector<Task> listeners_;
  bool ready_ = false;
  bool informed_ = false;
  Nanos informed_by_ = 0;
  uint64_t acknowledged_ = 0;  // As the planner last said.
  bool notifying_ = false;
  uint64_t spare_in_ = 0;
  std::function<ResultsHealth()> results_health_ = [] { return ResultsHealth(); };
  std::pair<Nanos, Nanos> retention_;
  FailingSteps failing_;
};

}  // namespace stitch
