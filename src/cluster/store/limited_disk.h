// The one account of a data folder. It holds the folder under a limit, whatever is written to it.
//
// Freeing space takes writes: a checkpoint frees batches, and the step at the seal frees records.
// So the last of the room is a reserve for those. All other writers ask first, and wait. A write
// that would pass the limit all the same is refused, and tried again once something has gone.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/core/error.h"
#include "base/runtime/runtime.h"

namespace stitch {

// The limit has refused a write. Nothing was written, and nothing is wrong with the disk.
class DiskFull : public Error {
 public:
  using Error::Error;
};

class LimitedDisk final : public Disk {
 public:
  // `overflow` tells, on any thread, the size of the heap's file, which counts like any other.
  LimitedDisk(Disk& disk, uint64_t limit, std::function<uint64_t()> overflow)
      : disk_(disk), limit_(limit), overflow_(std::move(overflow)) {}

  // The first call counts the files that are there, so it must come before any change.
  std::vector<Entry> List() override;
  void Append(const std::string& name, const std::vector<Bytes>& parts) override;
  void AppendUncached(const std::string& name, const std::vector<Bytes>& parts) override;
  Bytes Read(const std::string& name, uint64_t offset, size_t size) override {
    return disk_.Read(name, offset, size);
  }
  void Sync(const std::string& name) override { disk_.Sync(name); }
  void Rename(const std::string& from, const std::string& to) override;
  // After an error the caller may forget the file: it is left to RetryRemoves.
  void Remove(const std::string& name) override;
  void SyncFolder() override { disk_.SyncFolder(); }
  uint64_t FreeBytes() override { return disk_.FreeBytes(); }
  Nanos BirthOf(const std::string& name) override { return disk_.BirthOf(name); }
  uint32_t GenerationOf(const std::string& name) override { return disk_.GenerationOf(name); }
  Nanos LastWriteOf(const std::string& name) override { return disk_.LastWriteOf(name); }
  void Uncache(const std::string& name) override { disk_.Uncache(name); }

  // Blocks, and does not throw.
  void RetryRemoves();

  // With the heap's file.
  uint64_t used() const;
  uint64_t reserve() const;
  // The room for writes that can wait. It is negative by what they should give back.
  int64_t Spare() const;
  // The size to which the heap's file may grow. It leaves half of the reserve.
  uint64_t RoomForOverflow() const;
  // Half of the reserve is gone.
  bool Exhausted() const;

  // The most by which a write would have passed the limit since the last call.
  uint64_t TakeShortfall();
  // A folder that was found over the limit can shrink only by writing. So until it is well below,
  // this lets it grow by so much more. For any other it returns false.
  bool Overdraw(uint64_t bytes);

 private:
  // Throws DiskFull, or Error if files that could not be removed are to blame.
  void Charge(const std::string& name, const std::vector<Bytes>& parts);
  // Under the lock, like the next two. Returns the file's size.
  uint64_t Forget(const std::string& name);
  int64_t Room() const;
  uint64_t Reserve() const;

  Disk& disk_;
  mutable std::mutex mutex_;
  const uint64_t limit_;
  const std::function<uint64_t()> overflow_;
  std::optional<uint64_t> overdraft_;
  bool listed_ = false;
  // A write that failed counts in full, since any part of it may be there.
  std::map<std::string, uint64_t> sizes_;
  std::set<std::string> unremoved_;
  uint64_t used_ = 0;
  uint64_t shortfall_ = 0;
  // The largest write of this turn and of the last. In a turn, as much is written as the limit.
  uint64_t largest_ = 0;
  uint64_t largest_before_ = 0;
  uint64_t written_ = 0;
};

}  // namespace stitch
