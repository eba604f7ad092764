// The files in which batches wait for the cluster. See docs/formats/spool.md.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/core/throttle.h"
#include "base/runtime/runtime.h"
#include "trace/event/batch.h"
#include "trace/protocol/ingest.pb.h"
#include "trace/ship/spool.pb.h"

namespace stitch {

// One file: a run of one stream's batches, written once.
struct SpoolSegment {
  StreamId stream = 0;
  uint64_t first = 0;  // Sequence numbers.
  uint64_t end = 0;
  uint64_t bytes = 0;
};

using Debts = google::protobuf::RepeatedPtrField<pb::Debt>;

// The `clock_offset` for a stream's batches that were made before any was measured.
struct EarlyOffset {
  Nanos offset = 0;
  bool measured = false;  // Otherwise it rests on the host's own wall clock.
  uint64_t clock = 0;     // As in SpoolNote, like the next two.
  pb::Origin origin;
  Debts debts;
};

// How far a stream has come, so that a later process can count what never reaches the cluster.
// Events are counted from the stream's start.
struct Reckoning {
  uint64_t acknowledged_batches = 0;
  uint64_t acknowledged_events = 0;
  uint64_t spooled_events = 0;  // With the acknowledged ones.
  uint64_t made_events = 0;     // With those that the spool could not take, too.
  Nanos progress = 0;           // On the stream's own clock.
  LossCounts lost{};            // With the drops that no batch tells of yet.

  bool operator==(const Reckoning&) const = default;
};

// What an earlier process left of one stream.
struct Leftover {
  std::deque<SpoolSegment> segments;
  std::optional<EarlyOffset> early;
  std::optional<Reckoning> reckoning;
};

struct QueuedBatch {
  BatchHeader header;
  Bytes bytes;
};

std::vector<Bytes> EncodeSegment(const std::vector<QueuedBatch>& batches);
// The sound batches, in order, those behind damage too.
std::vector<QueuedBatch> DecodeSegment(const SpoolSegment& segment, const Bytes& file);

// Of the streams that a spool has yet to finish. It blocks, and throws Error.
std::vector<pb::SpoolNote> NotesIn(Disk& disk);
// A note of the collector that last used a spool, which outlasts its streams. Likewise.
void SaveLastUser(Disk& disk, const pb::Origin& origin, const std::vector<std::string>& cluster);
std::optional<pb::SpoolNote> LoadLastUser(Disk& disk);

// Makes one change at a time, in the order asked, and calls back on the loop. Reads wait for no
// change, since a disk whose writes hang can often still be read.
class Spool {
 public:
  static constexpr size_t kReceiptsKept = 256;

  // Blocks to list the folder. Writing stops when the disk has less than `reserve_bytes` free.
  // `home` is asked for each note.
  Spool(
      Loop& loop, Disk& disk, uint64_t reserve_bytes,
      std::function<pb::Home()> home = [] { return pb::Home(); });

  std::map<StreamId, Leftover> TakeLeftovers() { return std::move(leftovers_); }
  // Where those were going.
  const pb::Home& former_home() const { return former_home_; }

  // The host's, if an earlier process has kept one.
  const std::string& key() const { return key_; }
  // Makes it the host's. `done` is told whether the folder has it, which takes no room.
  void KeepKey(const std::string& key, std::function<void(bool kept)> done);

  // The latest that a stitcher has given. Like a receipt, it is not synced.
  const pb::SignedSeal& seal() const { return seal_; }
  void KeepSeal(const pb::SignedSeal& seal);

  // The oldest first.
  const std::vector<pb::Receipt>& receipts() const { return receipts_; }
  // For later processes, in place of its stream's last one. It is not synced, and needs no room on
  // the disk. Only the latest outlast a Forget.
  void KeepReceipt(const pb::Receipt& receipt);
  void DropReceipt(StreamId stream);

  // Also marks the stream as running, until Forget. `done` is called even if the disk fails.
  void Note(StreamId stream, const EarlyOffset& early, Task done);
  // Writes every stream's note anew, for a change of home.
  void NoteAgain();
  // Replaces the stream's last one. It needs no room on the disk.
  void Reckon(StreamId stream, const Reckoning& reckoning, Task done);
  // If `before` is given and small, the new file may begin with a copy of it.
  void Write(const std::vector<QueuedBatch>& batches, std::optional<SpoolSegment> before,
             std::function<void(std::optional<SpoolSegment>)> done);
  // Tries until it has the file's bytes, or knows that they are gone.
  void Read(const SpoolSegment& segment, std::function<void(std::vector<QueuedBatch>)> done,
            int bad_reads = 0);
  void Remove(const SpoolSegment& segment);
  void Forget(StreamId stream);
  // For the last writes of a process, which would otherwise be lost.
  void DipIntoReserve() { reserve_bytes_ /= 2; }

  uint64_t bytes() const { return bytes_; }
  bool idle() const { return jobs_.empty() && reading_.empty(); }

 private:
  struct Job {
    Task work;
    std::function<void(bool ok)> done;
  };

  void Adopt(const Disk::Entry& file, std::vector<std::string>& stale);
  void TrimReceipts();
  // Gives the stream's empty file among `names` a new name.
  void Label(std::map<StreamId, std::string>& names, StreamId stream, const std::string& name);
  void WriteReckoning(StreamId stream, const std::string& name);
  void WriteNote(StreamId stream);
  void WriteFile(const std::string& name, const std::vector<Bytes>& parts);
  void Queue(Task work, std::function<void(bool ok)> done);
  void RunNext();
  void Run(Job job);

  Loop& loop_;
  Disk& disk_;
  uint64_t reserve_bytes_;
  const std::function<pb::Home()> home_;
  pb::Home former_home_;
  std::string key_;
  pb::SignedSeal seal_;
  std::vector<pb::Receipt> receipts_;
  // These five are for the jobs alone, once the folder is listed.
  std::map<StreamId, EarlyOffset> noted_;
  std::map<StreamId, std::pair<EarlyOffset, pb::Home>> unwritten_notes_;
  std::map<StreamId, std::string> reckoning_names_;
  std::map<StreamId, std::string> receipt_names_;
  std::map<StreamId, std::string> seal_name_;  // Under 0.
  std::map<StreamId, Leftover> leftovers_;
  std::deque<Job> jobs_;            // The first is running.
  std::list<std::string> reading_;  // The name of a file that is removed meanwhile is emptied.
  uint64_t bytes_ = 0;
  // The last file was given up since the file system has shut down. The next then get one try.
  bool dead_ = false;
  Throttle complaints_{60 * kSecond};
};

}  // namespace stitch
