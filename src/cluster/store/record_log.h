// An append-only log of checksummed records that many streams share, with group commit.
//
// A segment lives for as long as a Location points into it. After that it is retired: kept only for
// audits, ignored by recovery, and deleted by age or to make room.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/throttle.h"
#include "base/runtime/runtime.h"
#include "cluster/store/record_format.h"

namespace stitch {

struct LogSegment {
  std::string stem;  // Its file's name, less the suffix.
  uint64_t salt = 0;
};

struct Location {
  std::shared_ptr<const LogSegment> segment;
  uint64_t offset = 0;
  uint32_t size = 0;  // Of the payload.
};

// Blocks. Nothing if the record is unreadable or damaged.
std::optional<Bytes> ReadRecord(Disk& disk, const Location& location);

// Blocks. Visits a segment's sound records, if it still exists.
void ScanSegment(Disk& disk, const LogSegment& segment,
                 const std::function<void(RecordKey, Bytes payload)>& visit);

class RecordLog {
 public:
  // Nothing means that the record may not be on the disk.
  using Stored = std::function<void(std::optional<Location>)>;

  // The page cache is not worth its cost for records that are read only after a failure.
  enum class Reads : uint8_t { kSoon, kSeldom };

  // Files are named "NAME-NUMBER.log", and ".old" once retired.
  RecordLog(Loop& loop, Disk& disk, std::string name, uint64_t segment_bytes,
            Reads reads = Reads::kSoon);

  // Blocks, and must come before any other call. Visits the sound records that were written under
  // the same `salt`, all of them synced by now. Returns the number of damaged or torn stretches.
  // Throws Error if the disk fails. With `has_copies`, blocks that it has lost count as damaged.
  int Recover(uint64_t salt, const std::function<void(const Record&, Location)>& visit,
              bool has_copies = false);

  // Calls `stored` once the record is synced or has failed, in the order of the appends.
  void Append(RecordKey key, Bytes payload, Stored stored);

  // Retires the segments that nothing points into, and deletes retired ones that are older than
  // `keep_for` or take the whole log beyond `keep_bytes`.
  void Sweep(Nanos keep_for, uint64_t keep_bytes);

  // Called after each commit that fills a segment, when earlier ones may have come free.
  void OnFull(Task full) { on_full_ = std::move(full); }

  // Called after each commit, with the steady time at which it began.
  void OnWritten(std::function<void(Nanos)> written) { on_written_ = std::move(written); }

  // The first segment, live or retired, whose stem sorts after this one. Null if there is none.
  std::shared_ptr<const LogSegment> SegmentAfter(const std::string& stem) const;
  // Those of the records that were synced there. Nothing for a segment from before the start.
  std::optional<std::vector<RecordKey>> KeysOf(const LogSegment& segment) const;

  uint64_t live_bytes() const { return live_bytes_; }
  uint64_t bytes() const { return live_bytes_ + retired_bytes_; }
  uint64_t errors() const { return errors_; }
  // How long the write that is under way has taken so far.
  Nanos write_time() const;
  // Since when every write has failed, on the steady clock. A full --disk is no failure.
  std::optional<Nanos> failing_since() const { return failing_since_; }

 private:
  struct File {
    std::shared_ptr<const LogSegment> segment;
    uint64_t size = 0;
    Nanos since = 0;  // When it was created, or retired.
    std::optional<std::vector<RecordKey>> keys;
  };
  struct Waiting {
    RecordKey key;
    Bytes payload;
    Stored stored;
    uint64_t offset = 0;
  };
  struct Group;

  std::shared_ptr<const LogSegment> SegmentOf(uint64_t number) const;
  void Schedule();
  void Commit();
  void Pad(Group& group, File& file);
  void Committed(Group& group);

  Loop& loop_;
  Disk& disk_;
  const std::string name_;
  const uint64_t segment_bytes_;
  const Reads reads_;
  Task on_full_ = [] {};
  std::function<void(Nanos)> on_written_ = [](Nanos) {};
  uint64_t salt_ = 0;
  uint64_t next_number_ = 0;

  std::vector<File> live_;
  std::deque<File> retired_;
  bool open_ = false;  // The last live file takes more.
  std::deque<Waiting> waiting_;
  uint64_t waiting_bytes_ = 0;
  bool committing_ = false;
  bool timer_set_ = false;
  bool sweeping_ = false;
  Nanos commit_began_ = 0;

  uint64_t live_bytes_ = 0;
  uint64_t retired_bytes_ = 0;
  uint64_t errors_ = 0;
  std::optional<Nanos> failing_since_;
  Throttle refusals_{60 * kSecond};
};

}  // namespace stitch
