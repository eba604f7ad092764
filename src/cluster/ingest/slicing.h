// Runs one tenure's slicer on the compute pool, and keeps its records until they are sealed.
//
// Records are a function of the log, so they need no copy of their own. A checkpoint waits in
// memory until the windows before it are sealed and is then stored alone. Only if they stay open,
// or memory or disk is short, do their records go to disk. Records that outweigh their batches
// never take the room that sealing needs: they stay in memory, and slicers that are ahead wait.
//
// Slicers that do not fit into memory are packed, and take turns. A turn lasts until the slicer has
// caught up or is some seconds further, so packing costs less the further they are behind. If even
// the packed ones do not fit, they wait in their checkpoints. See
// journal/cluster/stitcher-memory.md.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/control/set_aside.h"
#include "cluster/control/view.h"
#include "cluster/ingest/context.h"
#include "cluster/ingest/copy.h"

namespace stitch {

class Slicer;

class Slicing {
 public:
  // `tenure` is kept up to date by the caller. `changed` is called when a job has ended.
  Slicing(IngestContext& context, const pb::Tenure& tenure, Copy& copy, Task changed);
  ~Slicing();

  // Starts whatever is due. Batches before `limit` may be sliced; with `truncate`, none follows.
  void Advance(uint64_t limit, bool truncate);
  // The batches that the copy has by now were another owner's, and answers may wait for them.
  void TakeOver();
  // As in Replicator. If so, the next Advance works towards that checkpoint.
  bool Shortcut(uint64_t sequence);

  uint64_t position() const { return at_.mark().next_sequence(); }
  SlicerPlace place() const;
  Progress progress() const;
  // The records of the first `most` open windows in the range that have any.
  std::map<Window, Blob> Records(WindowRange windows, size_t most) const;
  // These two pass over the tenure's gaps.
  Progress ProgressForJoin() const;
  std::map<Window, Blob> RecordsForJoin(WindowRange windows, size_t most) const;
  uint64_t record_bytes() const;
  // Whether sliced batches are kept because their records would take more of a full disk.
  bool keeps_batches() const { return snapshot_ && keeps_batches_; }
  // Of a tenure that is set aside: those of its last gap that have yet to be sliced.
  uint64_t EventsAside() const;
  // As in ClusterView.
  void ReadTail(OnTail done) const;

 private:
  struct Guard;
  struct Job;
  // A slicer between jobs.
  struct Engine {
    std::shared_ptr<Slicer> slicer;
    Bytes packed;
    uint64_t unpacked_bytes = 0;         // With room to go on growing.
    std::optional<uint64_t> last_bytes;  // Without.
  };
  struct Snapshot {
    pb::CheckpointHead head;
    Bytes slicer;
    Nanos taken_at = 0;
  };

  Pace pace() const;
  // For the next job.
  Guard NextGuard(uint64_t batches) const;
  void Rest();
  // Goes back to the copy's checkpoint.
  void Rewind();
  void NoteCpu(const Job& job);
  void Charge(int64_t bytes);
  void ChargeSlicer(uint64_t bytes);
  void ChargeEngine();
  bool Fits() const;
  bool MustStow() const;
  void AskForTurn();
  void Forget(Window before);
  Window FirstNeeded() const;
  bool Pressed() const;
  bool SpillsAsItGoes() const;
  bool SnapshotDue(bool wanted) const;
  void Slice(uint64_t limit, bool truncate, bool shortcut);
  void Sliced(Job& job);
  pb::Chunk RecordsBefore(Window end, std::vector<Bytes>& parts);
  bool MayStore(Window end, uint64_t freed);
  void SpillRecords();
  void StoreSnapshot(bool wanted);

  IngestContext& context_;
  const pb::Tenure& tenure_;
  Copy& copy_;
  Task changed_;
  Lifetime lifetime_;

  // It has no slicer, packed or not, while a job has that or the copy's checkpoint stands for it.
  Engine engine_;
  bool takes_turns_ = false;
  std::unique_ptr<SlicingQueue::Turn> turn_;
  uint64_t turn_ends_ = 0;     // Before this batch, if others wait.
  uint64_t slicer_bytes_ = 0;  // As charged to the budget.
  pb::CheckpointHead at_;
  bool running_ = false;  // Or waiting for its turn.
  uint64_t limit_ = 0;    // As in the last Advance.
  bool shortcut_ = false;
  Nanos leaving_from_ = 0;      // Its progress when a move to another owner was planned.
  uint64_t replay_before_ = 0;  // Earlier batches were on disk before this slicer began.
  Nanos excess_cpu_ = 0;        // Beyond what its batches should have taken, of late.

  std::map<Window, Bytes> records_;
  uint64_t record_bytes_ = 0;
  std::map<Window, Bytes> resliced_;          // As in Tail.
  mutable std::vector<OnTail> tail_readers_;  // They wait for the job to end.

  std::optional<Snapshot> snapshot_;
  Nanos next_snapshot_;
  Nanos next_store_ = 0;
  Nanos next_spill_ = 0;
  bool storing_ = false;
  bool keeps_batches_ = false;
};

}  // namespace stitch
