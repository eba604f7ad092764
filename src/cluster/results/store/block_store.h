#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "cluster/results/store/segment.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {

using Holdings = std::map<Series, WindowSet>;

// One node's stored results. It says only which windows it holds, never that one does not exist:
// that is the catalog's to say. So an empty, old or damaged disk just holds less.
//
// Any thread may call. Calls that touch the disk block, and throw Error.
class BlockStore {
 public:
  struct ReadOptions {
    uint32_t fields = kAllFields;
    // With this many bytes read, it stops at the next window that is a multiple of `stride`.
    size_t bytes = 2 << 20;
    Window stride = 1;
  };

  // Why a block is stored. A stand-in is a copy that may go again once some member is back.
  enum class Reason : uint8_t { kNew, kCopy, kStandIn };

  // `seed` makes file names unique.
  BlockStore(Disk& disk, uint64_t seed, uint64_t segment_bytes);

  // Finds what an earlier run stored. Files that give an error are left for RetryUnread. One thread
  // at a time may call these two.
  void Open();
  void RetryUnread();
  // Durable blocks are synced before they are held.
  void Append(std::span<const Block> blocks, uint64_t seal, Reason reason = Reason::kNew);
  // A block that starts with `windows`, and ends early, perhaps at once, where they are not held.
  // Windows that turn out to be damaged are no longer held.
  Block Read(const Series& series, WindowRange windows, const ReadOptions& options);
  void RemoveIf(const std::function<bool(const SegmentInfo&)>& unwanted);
  // Compresses one full, small file of what is kept for long, if one was written before that time.
  // A quiet cluster's pieces are too small to compress alone, and say much the same in each window.
  // One thread at a time may call it.
  void CompressOne(Nanos written_before);

  // Whether the file system has room for writes that can wait.
  bool HasSpace() { return disk_.FreeBytes() >= kMostCompressedBytes; }

  // These do not touch the disk.
  Holdings Held() const;
  Holdings Held(WindowRange windows) const;  // Without the series that have none of them.
  bool Holds(const Series& series, WindowRange windows) const;
  Holdings StandIns() const;
  std::vector<SegmentInfo> Segments() const;
  // Holds the windows again that the disk failed to read, in case that has passed.
  void ForgetReadErrors(const Series& series);
  uint64_t read_errors() const { return read_errors_; }
  // How often something that was held has turned out to be unusable.
  uint64_t losses() const { return losses_; }

 private:
  struct Segment {
    std::string name;
    SegmentInfo info;
    WindowSet unusable;  // Damaged, or the disk failed to read them.
    WindowSet damaged;
    size_t room = 0;  // For this many more entries. None after a restart or a failed write.
    bool writing = false;
  };
  using SegmentPtr = std::shared_ptr<Segment>;
  struct Row {
    std::multimap<Window, SegmentPtr> segments;  // By first window.
    WindowSet held;
  };
  struct Write {
    SegmentPtr segment;
    SegmentInfo before;
    SegmentInfo after;
    bool appended = false;
  };

  void Adopt(const Disk::Entry& file);
  // With `compressed`, the block gets a file of its own.
  Write Reserve(const Block& block, uint64_t seal, bool stand_in, bool compressed);
  // Under the lock.
  std::string NewName(const SegmentInfo& info, bool compressed);
  void Retract(Write& write);
  void Commit(const Write& write);
  // A copy of a segment that holds `window`, cut to the undamaged run from there.
  std::optional<Segment> Locate(const Series& series, Window window) const;
  // Adds to `block`, and returns false once `bytes` passes the limit.
  bool ReadSegment(const Segment& segment, Window end, const ReadOptions& options, size_t& bytes,
                   Block& block);
  SegmentReader ReaderOf(const Segment& segment);
  Bytes Decompressed(const Segment& segment);
  SegmentPtr ReserveToCompress(Nanos written_before);
  std::shared_ptr<const SegmentIndex> IndexOf(const Segment& segment);
  void MarkUnusable(const Segment& segment, WindowRange windows, const Error& error);
  static void Recount(Row& row);

  Disk& disk_;
  const uint64_t segment_bytes_;
  std::vector<Disk::Entry> unread_;
  // A file that was compressed. It stays until the next, for those who are reading it.
  std::optional<std::string> replaced_;
  std::atomic<uint64_t> read_errors_ = 0;
  std::atomic<uint64_t> losses_ = 0;
  mutable std::mutex mutex_;  // Never held while the disk works.
  uint64_t next_name_;
  std::map<Series, Row> rows_;
  std::list<std::pair<std::string, std::shared_ptr<const SegmentIndex>>> indexes_;  // Latest first.
  std::list<std::pair<std::string, Bytes>> decompressed_;                           // Likewise.
};

}  // namespace stitch::results
