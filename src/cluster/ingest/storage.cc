#include "cluster/ingest/storage.h"

#include <algorithm>
#include <memory>

#include "base/core/error.h"
#include "base/core/log.h"
#include "cluster/ingest/checkpoint.h"

namespace stitch {
namespace {

constexpr Nanos kTickInterval = 200 * kMillisecond;
// A disk whose writes have failed for so long is avoided for a while, and then tried again.
constexpr Nanos kFailingAfter = kSecond;
constexpr Nanos kAvoidFor = 10 * kSecond;
constexpr Nanos kHungAfter = 5 * kSecond;
// A disk with so many times its reserve free is looked at less often.
constexpr uint64_t kRoomyReserves = 16;
constexpr Nanos kRoomyLookInterval = kSecond;
constexpr int kReadAttempts = 3;

// Space comes back a segment at a time, so a segment is small beside the reserve.
uint64_t SegmentBytes(const Budget& budget) {
  return std::min<uint64_t>(budget.limit(Budget::kLogDisk) / 64, 32 << 20);
}

}  // namespace

Storage::Storage(Loop& loop, LimitedDisk& disk, Control& control, Budget& budget,
                 Nanos raw_retention)
    : batches(loop, disk, "batches", SegmentBytes(budget), RecordLog::Reads::kSeldom),
      windows(loop, disk, "windows", SegmentBytes(budget) / 2),
      checkpoints(loop, disk, "checkpoints", SegmentBytes(budget) / 2),
      parked(loop, disk, kParkedLog, SegmentBytes(budget) / 16),
      spare_batches(loop, disk, "spare-batches", SegmentBytes(budget), RecordLog::Reads::kSeldom),
      spare_checkpoints(loop, disk, "spare-checkpoints", SegmentBytes(budget) / 2),
      loop_(loop),
      disk_(disk),
      control_(control),
      budget_(budget),
      raw_retention_(raw_retention) {
  // A backlog, or a disk that is nearly full, replaces checkpoints many times in a tick.
  for (RecordLog* log : {&batches, &checkpoints}) log->OnFull([this] { Sweep(); });
  batches.OnWritten([this](Nanos began) { budget_.disk_pace().NoteWrite(began, loop_.Steady()); });
}

std::map<uint64_t, Remains> Storage::Recover(NodeId self) {
  std::map<uint64_t, Remains> found;
  const auto recover = [&](RecordLog& log, const auto& visit) {
    damaged_ += log.Recover(self, visit, !control_.options().lone);
  };
  recover(batches, [&](const Record& record, Location location) {
    found[record.key.owner].batches[record.key.index] = {ReadBatchHeader(record.payload), location};
  });
  recover(windows, [&](const Record& record, Location location) {
    found[record.key.owner].windows[record.key.index] = location;
  });
  for (RecordLog* log : {&checkpoints, &parked}) {
    recover(*log, [&](const Record& record, Location location) {
      if (record.key.index == kTenureNote) return;
      found[record.key.owner].checkpoints[record.key.index] = {
          DecodeCheckpoint(record.payload).head, location};
    });
  }
  for (RecordLog* log : {&spare_batches, &spare_checkpoints}) {
    log->Recover(self, [](const Record&, const Location&) {}, true);
  }
  if (damaged_ > 0) Log("the log is cut off or damaged in {} places", damaged_);
  return found;
}

void Storage::Load(std::vector<Blob> blobs, std::function<void(std::vector<Bytes>)> done) {
  const auto missing = [](const Blob& blob) { return blob.cached.empty(); };
  const auto shared = std::make_shared<std::vector<Blob>>(std::move(blobs));
  const auto finish = [=, this, done = std::move(done)] {
    std::vector<Bytes> loaded;
    for (const Blob& blob : *shared) {
      if (missing(blob)) {
        control_.options().on_damage();
        return control_.Stop(true, fmt::format("{}.log is damaged at byte {}; starting the node "
                                               "again repairs it from the other copy",
                                               blob.location.segment->stem, blob.location.offset));
      }
      loaded.push_back(blob.cached);
    }
    done(std::move(loaded));
  };
  if (std::ranges::none_of(*shared, missing)) return finish();
  loop_.Offload(
      kDiskJob,
      [=, this] {
        for (Blob& blob : *shared) {
          for (int attempt = 0; attempt < kReadAttempts && missing(blob); ++attempt) {
            blob.cached = ReadRecord(disk_, blob.location).value_or(Bytes());
          }
        }
      },
      finish);
}

void Storage::Note(const pb::Tenure& tenure) {
  checkpoints.Append({RecordOwner(tenure), kTenureNote}, Bytes(tenure.SerializeAsString()),
                     [](auto) {});
}

std::shared_ptr<const LogSegment> Storage::SegmentAfter(bool of_checkpoints,
                                                        const std::string& stem) const {
  auto own = (of_checkpoints ? checkpoints : batches).SegmentAfter(stem);
  if (!own && of_checkpoints) own = parked.SegmentAfter(stem);
  return own ? own : (of_checkpoints ? spare_checkpoints : spare_batches).SegmentAfter(stem);
}

uint64_t Storage::reserve() const {
  return std::min<uint64_t>(budget_.limit(Budget::kLogDisk) / 4, 256 << 20);
}

// Of the logs' share, in which the copy of etcd's keys lies too.
bool Storage::WouldPass(int fifths, uint64_t more) const {
  return live_bytes() + control_.history().bytes() + more >
         budget_.limit(Budget::kLogDisk) / 5 * fifths;
}

bool Storage::AskForRoom(uint64_t bytes) {
  if (!WouldPass(4, bytes)) return true;
  denied_until_ = loop_.Steady() + kRoomyLookInterval;
  return false;
}

bool Storage::IsRoomy() const {
  return !WouldPass(3, control_.options().overflow_bytes() + budget_.limit(Budget::kLogDisk) / 16);
}

pb::DiskLevel Storage::level() const {
  if (loop_.Steady() < failing_until_ || batches.write_time() > kHungAfter || budget_.cramped())
    return pb::DISK_FAILING;
  if (WouldPass(4) || free_bytes_ < reserve() / 2 || disk_.Exhausted()) return pb::DISK_EXHAUSTED;
  return IsNearLimit() || free_bytes_ < reserve() ? pb::DISK_RESERVE : pb::DISK_OK;
}

// The heap's overflow grows with what hosts send too. It shrinks only as windows are sealed, so
// those that the seal awaits go on at full speed.
bool Storage::IsNearLimit() const {
  return WouldPass(3, control_.options().overflow_bytes()) || HasDeniedRoom() || disk_.Spare() < 0;
}

// Near the limit, batches are kept in place of their records. Otherwise the logs have batches
// whether or not anything waits.
bool Storage::IsFullOfWaiting() const {
  if (IsNearLimit()) return windows.live_bytes() + batches.live_bytes() >= reserve() / 2;
  return free_bytes_ < reserve() && windows.live_bytes() >= reserve() / 2;
}

void Storage::Sweep() {
  // What is kept only for audits goes well before anything else must wait.
  const int64_t allowed =
      static_cast<int64_t>(windows.bytes() + checkpoints.bytes() + parked.bytes() +
                           batches.bytes() + spare_bytes() - disk_.reserve()) +
      disk_.Spare();
  const uint64_t room = free_bytes_ < 2 * reserve()
                            ? 0
                            : std::clamp<int64_t>(allowed, 0, budget_.limit(Budget::kLogDisk) / 2);
  windows.Sweep(0, 0);
  const uint64_t left = room - std::min(room, windows.bytes() + batches.live_bytes());
  // A checkpoint is retired before the batches that follow it, and they are useless without it.
  checkpoints.Sweep(2 * raw_retention_, left / 4);
  parked.Sweep(2 * raw_retention_, left / 4 - std::min(left / 4, checkpoints.bytes()));
  const uint64_t sliced = windows.bytes() + checkpoints.bytes() + parked.bytes();
  batches.Sweep(raw_retention_, room - std::min(room, sliced));
  const uint64_t own = sliced + batches.bytes();
  spare_room_ = room - std::min(room, own);
  spare_checkpoints.Sweep(2 * raw_retention_, spare_room_);
  spare_batches.Sweep(raw_retention_,
                      spare_room_ - std::min(spare_room_, spare_checkpoints.bytes()));
  budget_.Set(Budget::kLogDisk, own + spare_bytes());
}

void Storage::Tick() {
  const Nanos now = loop_.Steady();
  if (std::exchange(errors_seen_, errors()) != errors()) {
    for (const RecordLog* log : {&batches, &windows, &checkpoints}) {
      if (now - log->failing_since().value_or(now) >= kFailingAfter)
        failing_until_ = now + kAvoidFor;
    }
  }
  Sweep();
  const uint64_t free = free_bytes_ - std::min(free_bytes_, reserve() / 2);
  control_.options().limit_overflow(
      std::min(disk_.RoomForOverflow(), control_.options().overflow_bytes() + free));

  if (free_bytes_ > kRoomyReserves * reserve() && now < next_look_ && !batches.failing_since()) {
    return loop_.OnNext(kTickInterval, [this] { Tick(); });
  }
  next_look_ = now + kRoomyLookInterval;
  auto free_bytes = std::make_shared<uint64_t>();
  loop_.Offload(
      kDiskJob,
      [this, free_bytes] {
        try {
          *free_bytes = disk_.FreeBytes();
        } catch (const Error&) {
          *free_bytes = 0;
        }
      },
      [this, free_bytes] {
        free_bytes_ = *free_bytes;
        loop_.OnNext(kTickInterval, [this] { Tick(); });
      });
}

void Storage::Count(pb::NodeCounters& counters) const {
  counters.set_disk_errors(errors());
  counters.set_damaged_records(damaged_);
}

}  // namespace stitch
