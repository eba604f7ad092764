#pragma once

#include <array>
#include <cstdint>
#include <numeric>

#include "cluster/store/disk_pace.h"

namespace stitch {

// Divides a node's memory and disk. Shares are fixed, so that no part can starve the one that would
// free its space. Each part reports its use and keeps to its limit. For the loop thread only.
class Budget {
 public:
  enum Account : uint8_t {
    kBatchMemory,   // Batches on their way to disk, to a peer or to a slicer.
    kRecordMemory,  // Sliced records of open windows, and checkpoints that are not stored yet.
    kSlicerMemory,
    kResultMemory,  // The join, provisional results, caches and queries.
    kLogDisk,       // Batches, checkpoints and spilled records.
    kResultDisk,
  };

  // The memory that no account has is for sockets and the allocator.
  Budget(uint64_t memory, uint64_t disk)
      : memory_(memory),
        disk_(disk),
        limits_{memory / 16, memory / 8, memory / 4, memory / 8 * 3, disk / 5 * 2, disk / 5 * 3} {}

  uint64_t limit(Account account) const { return limits_[account]; }
  uint64_t used(Account account) const { return used_[account]; }
  bool Full(Account account) const { return used(account) >= limit(account); }
  void Set(Account account, uint64_t bytes) { used_[account] = bytes; }
  void Add(Account account, int64_t bytes) { used_[account] += bytes; }

  // Other programs have long left the file system next to no room, so work should go elsewhere.
  bool cramped() const { return cramped_; }
  void set_cramped(bool cramped) { cramped_ = cramped; }

  DiskPace& disk_pace() { return disk_pace_; }

  // Whether the process as a whole is near its limit, so that all who can give memory up should.
  bool tight() const { return tight_; }
  void set_tight(bool tight) { tight_ = tight; }

  // Whether streams are held up for memory, so that they move on unevenly.
  bool rationed() const { return tight_ || taking_turns_; }
  void set_taking_turns(bool on) { taking_turns_ = on; }

  uint64_t memory_limit() const { return memory_; }
  uint64_t disk_limit() const { return disk_; }
  uint64_t memory_used() const { return std::reduce(used_.begin(), used_.begin() + kLogDisk); }

 private:
  using Amounts = std::array<uint64_t, kResultDisk + 1>;

  uint64_t memory_;
  uint64_t disk_;
  Amounts limits_;
  Amounts used_{};
  DiskPace disk_pace_;
  bool cramped_ = false;
  bool tight_ = false;
  bool taking_turns_ = false;
};

}  // namespace stitch
