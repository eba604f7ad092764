// A node's logs, and how full its disk is.
//
// Batches, spilled records and checkpoints have a log each because they die at different times: in
// one log, a window that waits minutes for a late host would keep its segment's batches alive.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/control/beat.pb.h"
#include "cluster/control/control.h"
#include "cluster/ingest/replication.pb.h"
#include "cluster/store/budget.h"
#include "cluster/store/limited_disk.h"
#include "cluster/store/record_log.h"
#include "trace/event/batch.h"

namespace stitch {

// Bytes that are in memory, on disk, or both.
struct Blob {
  Bytes cached;
  Location location;

  size_t size() const { return cached.empty() ? location.size : cached.size(); }
};

// The sound records of one tenure that a start found.
struct Remains {
  std::map<uint64_t, std::pair<BatchHeader, Location>> batches;
  std::map<Window, Location> windows;
  std::map<uint64_t, std::pair<pb::CheckpointHead, Location>> checkpoints;  // By rank.
};

// Names a tenure's records. With the stream in it, those of another cluster's tenure never match.
inline uint64_t RecordOwner(const pb::Tenure& tenure) { return Mix(tenure.id(), tenure.stream()); }

// In the checkpoint log, the index of a pb::Tenure, which is there for the deep audit alone.
inline constexpr int64_t kTenureNote = -1;

inline constexpr const char* kParkedLog = "parked";

class Storage {
 public:
  Storage(Loop& loop, LimitedDisk& disk, Control& control, Budget& budget, Nanos raw_retention);

  // Blocks, and must come first. The result is by RecordOwner.
  std::map<uint64_t, Remains> Recover(NodeId self);
  void Start() { Tick(); }

  // Calls `done` at once if all is in memory. Damage stops the node: its next start finds the
  // damage, trusts nothing and takes what is missing from the other copy.
  void Load(std::vector<Blob> blobs, std::function<void(std::vector<Bytes>)> done);

  void Note(const pb::Tenure& tenure);

  // As in RecordLog, of the checkpoints or the batches, with the spare ones.
  std::shared_ptr<const LogSegment> SegmentAfter(bool of_checkpoints,
                                                 const std::string& stem) const;
  uint64_t RoomForSpares() const { return spare_room_ - std::min(spare_room_, spare_bytes()); }

  // Whether so many more bytes would leave the logs short of exhausted. If not, they count as full.
  bool AskForRoom(uint64_t bytes);
  bool HasDeniedRoom() const { return loop_.Steady() < denied_until_; }

  // Whether they stay well short of the level at which hosts are slowed.
  bool IsRoomy() const;

  pb::DiskLevel level() const;
  // Whether hosts are slowed for the room that waiting windows take, and not for other files.
  bool IsFullOfWaiting() const;
  void Count(pb::NodeCounters& counters) const;

  RecordLog batches;
  RecordLog windows;
  RecordLog checkpoints;
  RecordLog parked;         // The checkpoints of silent streams, which may stay for days.
  RecordLog spare_batches;  // Like the next, from other nodes: see spares.h.
  RecordLog spare_checkpoints;

 private:
  void Tick();
  void Sweep();
  // Whether hosts must be slowed to keep within --disk.
  bool IsNearLimit() const;
  uint64_t errors() const {
    return batches.errors() + windows.errors() + checkpoints.errors() + parked.errors();
  }
  uint64_t live_bytes() const {
    return batches.live_bytes() + windows.live_bytes() + checkpoints.live_bytes() +
           parked.live_bytes();
  }
  uint64_t spare_bytes() const { return spare_batches.bytes() + spare_checkpoints.bytes(); }
  uint64_t reserve() const;
  bool WouldPass(int fifths, uint64_t more = 0) const;

  Loop& loop_;
  LimitedDisk& disk_;
  Control& control_;
  Budget& budget_;
  const Nanos raw_retention_;
  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t spare_room_ = 0;
  uint64_t damaged_ = 0;
  uint64_t errors_seen_ = 0;
  Nanos next_look_ = 0;
  Nanos failing_until_ = 0;
  Nanos denied_until_ = 0;
};

}  // namespace stitch
