// One node's copy of a tenure: a checkpoint, the sliced records of the open windows before it, and
// the batches after it. That is all that a slicer needs to go on.
//
// A batch has one writer and never changes, and the rest is a function of the batches. So copies
// cannot disagree, only be behind, and any part may be taken from any node.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/ingest/storage.h"

namespace stitch {

class Copy : public std::enable_shared_from_this<Copy> {
 public:
  struct Parcel {
    pb::Chunk chunk;
    std::vector<Blob> blobs;
  };

  // Starts from the longest unbroken state that `remains` allow.
  Copy(Storage& storage, const pb::Tenure& tenure, const Remains& remains, Window sealed_before);

  // Each includes the one before: what the checkpoint covers, what is synced, and what was taken.
  const pb::Mark& base() const { return checkpoint_.mark(); }
  const pb::Mark& durable() const { return MarkAt(base().next_sequence() + durable_); }
  const pb::Mark& received() const { return batches_.empty() ? base() : batches_.back().after; }
  // The mark before this batch, or the nearest one that is known.
  const pb::Mark& MarkAt(uint64_t sequence) const;
  pb::Holdings holdings() const;

  // Takes the batch that follows received(). If its write fails, received() falls back.
  void AddBatch(Bytes batch, const BatchHeader& header);
  // Takes what another copy's Beyond gave. `done` runs when that is synced or has failed.
  void Accept(const pb::Chunk& chunk, std::vector<Bytes> parts, Task done);
  // The next part of what `other` lacks, of about `bytes` at most. It has no blobs if that is all.
  Parcel Beyond(const pb::Holdings& other, uint64_t bytes) const;

  // At least one batch of [begin, end), and more up to about `bytes`.
  std::vector<Blob> Batches(uint64_t begin, uint64_t end, uint64_t bytes) const;
  // The size of the batches from this one on.
  uint64_t BytesFrom(uint64_t sequence) const;
  // With no checkpoint, the head stands for the tenure's start and the location has no segment.
  const pb::CheckpointHead& checkpoint() const { return checkpoint_; }
  const Location& checkpoint_location() const { return checkpoint_location_; }
  const std::map<Window, Location>& windows() const { return windows_; }

  // Moves the checkpoint to where it keeps no segment of short-lived records alive, if no batch
  // follows it.
  void Park();

  void ForgetWindows(Window sealed_before);
  Window sealed_before() const { return sealed_before_; }
  // Synced batches before this one leave memory. At first, all do.
  void CacheFrom(uint64_t sequence);
  uint64_t cached_bytes() const { return cached_bytes_; }

  // As another node last told it, while it was the owner.
  std::optional<uint64_t> committed;
  // Runs, never from within a call, when the holdings have changed or a write has failed.
  Task on_change = [] {};

 private:
  struct StoredBatch {
    Blob blob;
    pb::Mark after;
    uint64_t bytes_before = 0;  // A running sum.
  };

  void Push(Blob blob, const BatchHeader& header);
  void BatchStored(uint64_t sequence, uint64_t attempt, std::optional<Location> location);
  void AcceptBatches(const std::vector<Bytes>& batches);
  void AcceptSliced(const pb::Chunk& chunk, std::vector<Bytes> parts);
  void StoreCheckpoint(const Bytes& bytes);
  void Rebase(pb::CheckpointHead head, Location location);
  void Uncache(StoredBatch& batch);
  // Appends to a log, and keeps count of the writes that are under way.
  void Write(RecordLog& log, int64_t index, Bytes payload, RecordLog::Stored stored);

  Storage& storage_;
  const uint64_t record_owner_;
  pb::CheckpointHead checkpoint_;
  Location checkpoint_location_;
  bool parked_ = false;  // Or about to be.
  std::map<Window, Location> windows_;
  Window windows_before_ = 0;
  Window sealed_before_ = 0;

  std::deque<StoredBatch> batches_;  // From base().
  size_t durable_ = 0;               // So many of them are synced.
  uint64_t attempt_ = 0;             // Counts failures, which void the writes behind them.
  uint64_t cache_from_ = UINT64_MAX;
  uint64_t cached_bytes_ = 0;

  int writes_ = 0;
  std::vector<Task> settled_;  // For when there are none.
};

}  // namespace stitch
