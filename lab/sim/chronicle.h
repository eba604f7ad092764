// What a cluster has decided about its hosts, as the meta store took it down.
//
// Which hosts are given up depends on timing. All else follows from that, so a run in which some
// were can still be compared with a plain one.
#pragma once

#include <map>
#include <set>

#include "base/runtime/meta_table.h"
#include "cluster/control/state_log.h"
#include "cluster/results/store/window_set.h"
#include "lab/sim/workload.h"

namespace stitch::trials {

class Chronicle {
 public:
  // `store` is as that transaction has left it.
  void Note(const MetaStore::Transaction& applied, const MetaTable& store);

  // Null if the stream has never been on the roster.
  const pb::Tenure* LatestOf(StreamId stream) const;
  // One past the last window that was stored without the stream, or may be. With `for_good`, only
  // those count that did not have to wait for it to become final.
  Window PassedBefore(StreamId stream, bool for_good) const;
  // Whether each stream has had one slicer, from its first batch to its last.
  bool NoneBrokeOff(const Workload& workload) const;
  // The first window that may differ from a clean run's, because a stream broke off or was added.
  Window FirstCut(const Workload& workload) const;
  // Whether a host was given up before it had sent anything, so that nothing shows whom it calls.
  bool GaveUpAStranger(const Workload& workload) const;
  // How often the join has stopped waiting for the stream.
  size_t TimesPassed(StreamId stream) const;
  // Whether a host has come back for it, so that it may change until it is final.
  bool WasDueForRejoin(Window window) const { return contains(due_, window); }
  // Whether graphs expired in the middle of a rejoin, which then lost the hops that waited in it.
  bool CutARejoinShort() const { return cut_a_rejoin_short_; }
  // Whether expiry overtook a rejoin there, or just beside it.
  bool FollowsExpiredInput(Window window) const { return contains(after_expiry_, window); }
  // What the tenures' slicers give for the gaps that no rejoin has filled, or for the other
  // windows.
  std::multimap<Window, Bytes> Records(const Workload& workload, bool of_gaps) const;
  // As Workload::reference, with one slicer for each tenure. All must have ended or be passed.
  std::map<Window, PieceHead> Reference(const Workload& workload) const;

 private:
  // A write of the state or the seal. These form a tree, since the store may go back.
  struct Step {
    size_t parent = 0;
    StateLog::Writes writes;
    std::vector<MetaStore::Entry> rebuilt;  // All keys of the state, after a rebuild.
    pb::ControlState head;                  // The state after it, less its tenures.
    std::string seal;
  };

  // The step that left the store as `next` has found it, or that it was rebuilt from.
  size_t ParentOf(const Step& next, const MetaTable& store) const;
  void GoTo(size_t step);
  void Take(const Step& step);
  void NoteSeal(const pb::Seal& seal);
  // The parts of its gaps that no rejoin has filled.
  pb::Tenure WithGapsLeft(TenureId id) const;

  std::vector<Step> steps_{1};  // The first stands for an empty store.
  size_t latest_ = 0;           // All below is of the way there.
  StateLog log_;
  std::map<TenureId, pb::Tenure> tenures_;
  std::map<TenureId, std::map<uint64_t, pb::Gap>> gaps_;  // By the revisions that opened them.
  std::set<uint64_t> given_up_;                           // Those revisions.
  std::set<Window> drained_at_;  // Seals at which no stream was open, so nothing was left waiting.
  std::vector<MetaStore::Entry> seal_pages_;
  std::map<TenureId, results::WindowSet> joinable_;
  results::WindowSet due_;
  results::WindowSet rejoined_;
  results::WindowSet after_expiry_;
  std::map<TenureId, Window> listed_before_;  // The end of its latest joinable supplement.
  bool cut_a_rejoin_short_ = false;
};

}  // namespace stitch::trials
