// One stream's batches that the cluster has not acknowledged: the older on disk, the newer in
// memory. A batch goes to disk only if it has to wait, so a healthy collector writes none.
#pragma once

#include <deque>

#include "trace/ship/spool.h"

namespace stitch {

class Backlog {
 public:
  // `spool` may be null. `memory_bytes` is a total that all backlogs keep together. `changed` is
  // called when disk work has ended.
  Backlog(Spool* spool, uint64_t& memory_bytes, Task changed);

  // For a stream of an earlier process.
  void Adopt(const Leftover& leftover);
  void Add(QueuedBatch batch, Nanos now);
  // Drops the batches before `sequence`, and those added later too.
  void Acknowledge(uint64_t sequence);
  // Drops everything that waits.
  void Clear();
  // The files of these batches stay on disk when those are dropped. Other kept files are deleted.
  void Keep(const Debts& debts);
  // Makes what was kept for that debt wait again, and says if there was any. The batches that were
  // dropped behind it are passed over.
  bool Rewind(const pb::Debt& debt);
  bool keeps() const { return !kept_.empty(); }
  // Starts to write what is in memory, if any of it came before `before`.
  void Spill(Nanos before);

  // The oldest sound batches: all, or those of one file. Null while that is being read. Damaged
  // ones leave holes, also before the first.
  const std::deque<QueuedBatch>* Oldest();

  bool empty() const { return files_.empty() && fresh_.empty(); }
  // How many batches wait, with any that are damaged or missing.
  uint64_t size() const;
  uint64_t next_sequence() const { return next_sequence_; }
  // Whether batches are in the spool, or ought to be and the spool has refused them.
  bool uses_spool() const { return !files_.empty() || refused(); }
  bool refused() const { return refused_ && !fresh_.empty(); }
  // These know only of batches that went through Add, or have been read.
  uint64_t spooled_events() const { return files_.empty() ? 0 : files_.back().extent.events; }
  uint64_t acknowledged_events() const { return acknowledged_.events; }
  bool last_acknowledged() const { return acknowledged_.last; }

 private:
  // The stream up to and with some batch.
  struct Extent {
    uint64_t events = 0;
    bool last = false;
  };
  struct File {
    SpoolSegment segment;
    Extent extent;
  };

  static Extent Through(const QueuedBatch& batch);
  void PopFresh();
  void Release(const File& file);
  void Spilled(const SpoolSegment& segment, Extent extent);
  void Load();

  Spool* const spool_;
  uint64_t& memory_bytes_;
  const Task changed_;
  // Files with only damaged batches left. They stay until the cluster has passed them, so that a
  // later process finds the damage too.
  std::deque<File> spent_;
  std::deque<File> files_;
  std::deque<File> kept_;
  Debts debts_;
  std::pair<uint64_t, uint64_t> passed_over_;      // Sequence numbers, from and before.
  std::optional<std::deque<QueuedBatch>> loaded_;  // What is left of the first file.
  std::deque<QueuedBatch> fresh_;
  std::deque<Nanos> arrivals_;  // Of `fresh_`.
  uint64_t next_sequence_ = 0;
  Extent acknowledged_;
  Nanos spill_before_ = 0;
  bool loading_ = false;
  bool spilling_ = false;
  bool refused_ = false;  // The last write failed.
};

}  // namespace stitch
