// What the results plane needs from the control and ingest planes. For the loop thread only.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "base/core/bytes.h"
#include "base/runtime/runtime.h"
#include "cluster/control/state.pb.h"
#include "trace/event/batch.h"
#include "trace/event/window.h"

namespace stitch {

using NodeId = uint64_t;
using TenureId = uint64_t;

inline constexpr Window kEndOfTime = std::numeric_limits<Window>::max() / kWindowLength / 2;

// The seal waits only for streams that are within so many windows of it, which leaves room for the
// skew and a step of the join. Those always get credit.
inline constexpr Window kAwaitedWindows = 8;

struct Progress {
  // Whether it would be further but for the cluster, which slows it or has batches to slice.
  bool KeptBack() const { return slowed || received_before > complete_before; }

  // The join has all that it will get of earlier windows. kEndOfTime once the tenure's slicer has
  // ended, and while it has an open gap: see gaps.h.
  Window complete_before = 0;
  Window data_before = 0;      // One past its latest window with records; 0 if there is none.
  bool slowed = false;         // By its owner's report: its batches wait for the cluster.
  Window received_before = 0;  // What `complete_before` will be once those are sliced.
  uint64_t next_sequence = 0;  // Of its batches, as far as they are acknowledged.
  Nanos closed_at = 0;         // Where its last batch ends, once that is acknowledged.
};

struct TenureWindow {
  TenureId tenure = 0;
  Window window = 0;
  Bytes records;
};

// The collectors' counts, and behind them the acknowledged events that have lost every copy.
inline constexpr size_t kCopiesLost = kLossNames.size();
using ClusterLossCounts = std::array<uint64_t, kCopiesLost + 1>;

// What a slicer has beside the records of its open windows.
struct Tail : Progress {
  std::vector<TenureWindow> records;  // The further ones that it would give if it ended now.
  // Those of the last few sealed windows, if it made them after they were sealed.
  std::vector<TenureWindow> resliced;
};
using OnTail = std::function<void(std::optional<Tail>)>;

// How far a slicer has come, whatever the join reads of that.
struct SlicerPlace {
  Window complete_before = 0;
  uint64_t next_sequence = 0;
  bool idle = false;  // It has sliced all that its stitcher has received.
};

struct LateRecords {
  Window end = 0;  // They are all that the tenure has, up to here.
  std::vector<TenureWindow> records;
};
using OnLateRecords = std::function<void(std::optional<LateRecords>)>;

struct IngestTotals {
  uint64_t acknowledged = 0;
  ClusterLossCounts lost{};
};

// For the status.
struct ResultsHealth {
  std::optional<uint64_t> whole_in;  // The epoch in which no final result was seen to lack a copy.
  bool lost = false;                 // Apart from those that have none left, if this is set.
  bool apart = false;  // Their copies are in different zones, if the members that stay are.
};

class ClusterView {
 public:
  virtual ~ClusterView() = default;

  virtual NodeId self() const = 0;
  // Unix time by the cluster's clock: see agreed_clock.h. Until this node has that, by the slowest
  // clock that it hears.
  virtual Nanos Now() const = 0;
  // The same, but where one wrong clock cannot be outvoted, by the faster and not the slower.
  virtual Nanos NowOrLater() const = 0;
  // From one moment of the meta store, and never older than before. References last until the
  // current task of the loop ends.
  virtual const pb::ControlState& state() const = 0;
  virtual const pb::Seal& seal() const = 0;
  // Called, in a task of its own, after the state, the seal or any tenure's progress has changed.
  virtual void Watch(Task changed) = 0;
  // Reads the meta store now: for when a peer seems to know more. That takes 200 ms by itself.
  virtual void Refresh(std::function<void(bool read)> done) = 0;
  // It reaches neither the meta store nor most members, so it cannot know what is final by now.
  virtual bool CutOff() const = 0;

  // The members that need clearly more CPU for their work than most. Only a watcher knows.
  virtual std::vector<NodeId> SlowMembers() const = 0;

  // It has just missed a beat or closed its connection, so it may be dead though it counts as live.
  virtual bool Falters(NodeId node) const = 0;

  // Sends this node's progress to the planner now, and not with the next heartbeat.
  virtual void ReportProgress() = 0;

  // Stores `next` as seal number `next.number()`, if the last seal is the one before, the epoch is
  // still `epoch`, and no window before `next.read_before()` has changed since `roster_revision`.
  // If `done` gets false the seal may have moved all the same: seal() will show it.
  virtual void MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision,
                        std::function<void(bool moved)> done) = 0;
  // A collector that is not on the roster may yet bring this window, so MoveSeal refuses a seal
  // that has read it: see newcomers.h.
  virtual Window FirstAwaitedWindow() = 0;

  // On the member that coordinates the join: the furthest that any owner has reported, up to
  // 200 ms ago, which falls only when a gap is closed. Elsewhere in a large cluster it may be a
  // window or two less.
  virtual Progress ProgressOf(const pb::Tenure& tenure) const = 0;
  // How far ReadRecords can serve a tenure here. Nothing unless this node owns it. After a change
  // of owner it starts behind ProgressOf, and catches up.
  virtual std::optional<Progress> LocalProgress(TenureId tenure) const = 0;
  // The records of these tenures in `windows`, from memory or disk. Every owner gives the same
  // bytes. Nothing if one is not complete here to `windows.end`, or `windows.begin` is sealed.
  virtual void ReadRecords(const std::vector<TenureId>& tenures, WindowRange windows,
                           std::function<void(std::optional<std::vector<TenureWindow>>)> done) = 0;
  // Nothing unless this node owns the tenure.
  virtual void ReadTail(TenureId tenure, OnTail done) = 0;
  // The bytes that ReadRecords would give, for the first `most` of `windows` that have any.
  virtual std::map<Window, uint64_t> RecordBytes(const std::vector<TenureId>& tenures,
                                                 WindowRange windows, size_t most) const = 0;

  // For supplements. Nothing unless this node owns the tenure.
  virtual std::optional<SlicerPlace> PlaceOfSlicer(TenureId tenure) const = 0;
  // The records of the first of `windows`, which are of one gap, up to about `bytes`.
  virtual void ReadLateRecords(TenureId tenure, WindowRange windows, uint64_t bytes,
                               OnLateRecords done) = 0;

  // Asks every live node, so the totals include all that was acknowledged before the call.
  // Nothing if some stream's count cannot be had just now.
  virtual void CountAcknowledged(std::function<void(std::optional<IngestTotals>)> done) = 0;

  // Whether most members stand still at times for lack of CPU. Then a delay says nothing about one
  // of them, and work that is given up or done twice only adds to it.
  virtual bool Starved() const = 0;
  // As the coordinator last told it.
  virtual const pb::Sealing& sealing() const = 0;

  // A live node that drains stays a member until this is false. That holds for the present epoch
  // only, so it must follow from a survey of that epoch.
  virtual void SetHoldsResults(bool holds) = 0;
  // For the status: how long every graph, and how long summaries are expected to be kept.
  virtual void SetRetention(Nanos graphs, Nanos summaries) = 0;
  // For the status and the log: the outcome of one try of a routine step. No error is success.
  virtual void NoteStep(std::string_view step, std::string_view error) = 0;
  // It is called for each status and beat, so that neither repeats an old answer.
  virtual void TakeResultsHealthFrom(std::function<ResultsHealth()> health) = 0;
};

// Whether the members that are not heard could go on sealing by themselves.
inline bool IsOutnumbered(size_t heard, size_t members) {
  return members > 2 && 2 * heard <= members;
}

// How many disks hold whatever is acknowledged or sealed.
inline int CopiesOf(const pb::ControlState& state) {
  int staying = 0;
  for (const pb::Member& member : state.members()) staying += !member.draining();
  return staying > 1 ? 2 : 1;
}

}  // namespace stitch
