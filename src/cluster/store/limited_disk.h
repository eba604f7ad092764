// Holds a folder under a limit, whatever is written to it.
//
// Budgets keep a stitcher well below its limit, but they learn of a write only after it, and cannot
// divide a large checkpoint or residue. So a write that would pass the limit fails as on a full
// file system, and its writer tries again once something has been deleted.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/runtime/runtime.h"

namespace stitch {

class LimitedDisk final : public Disk {
 public:
  // `unnamed` tells, on any thread, the size of a file that is written by other means.
  LimitedDisk(Disk& disk, uint64_t limit, std::function<uint64_t()> unnamed)
      : disk_(disk), limit_(limit), unnamed_(std::move(unnamed)) {}

  // The first call counts the files that are there, so it must come before any change.
  std::vector<Entry> List() override;
  void Append(const std::string& name, const std::vector<Bytes>& parts) override;
  void AppendUncached(const std::string& name, const std::vector<Bytes>& parts) override;
  Bytes Read(const std::string& name, uint64_t offset, size_t size) override {
    return disk_.Read(name, offset, size);
  }
  void Sync(const std::string& name) override { disk_.Sync(name); }
  void Rename(const std::string& from, const std::string& to) override;
  void Remove(const std::string& name) override;
  void SyncFolder() override { disk_.SyncFolder(); }
  uint64_t FreeBytes() override { return disk_.FreeBytes(); }
  Nanos BirthOf(const std::string& name) override { return disk_.BirthOf(name); }
  Nanos LastWriteOf(const std::string& name) override { return disk_.LastWriteOf(name); }
  void Uncache(const std::string& name) override { disk_.Uncache(name); }

  // The most by which a write would have passed the limit since the last call.
  uint64_t TakeShortfall();
  // A folder that was found over the limit can shrink only by writing. So until it is well below,
  // this lets it grow by so much more. For any other it returns false.
  bool Overdraw(uint64_t bytes);

 private:
  // Throws Error.
  void Charge(const std::string& name, const std::vector<Bytes>& parts);
  // Returns the file's size. Under the lock.
  uint64_t Forget(const std::string& name);

  Disk& disk_;
  std::mutex mutex_;
  const uint64_t limit_;
  const std::function<uint64_t()> unnamed_;
  std::optional<uint64_t> overdraft_;
  bool listed_ = false;
  // A write that failed counts in full, since any part of it may be there.
  std::map<std::string, uint64_t> sizes_;
  uint64_t used_ = 0;
  uint64_t shortfall_ = 0;
};

}  // namespace stitch
