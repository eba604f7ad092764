#include "cluster/store/limited_disk.h"

#include <algorithm>
#include <utility>

#include "base/runtime/disk_error.h"
#include "cluster/store/file_names.h"

namespace stitch {
namespace {

// A checkpoint, a residue and a step cannot be divided.
constexpr uint64_t kReservedWrites = 3;
// Of the limit. It is kept free for the heap's overflow, which may also take any other free room.
constexpr uint64_t kOverflowOneIn = 20;

// Its writer removes it before each use.
bool IsDraft(const std::string& name) { return name.ends_with(".new"); }

}  // namespace

std::vector<Disk::Entry> LimitedDisk::List() {
  std::vector<Entry> files = disk_.List();
  const std::lock_guard lock(mutex_);
  if (std::exchange(listed_, true)) return files;
  for (const Entry& file : files) used_ += sizes_[file.name] = file.size;
  if (used_ > limit_) overdraft_ = 0;
  return files;
}

void LimitedDisk::Append(const std::string& name, const std::vector<Bytes>& parts) {
  Charge(name, parts);
  disk_.Append(name, parts);
}

void LimitedDisk::AppendUncached(const std::string& name, const std::vector<Bytes>& parts) {
  Charge(name, parts);
  disk_.AppendUncached(name, parts);
}

void LimitedDisk::Rename(const std::string& from, const std::string& to) {
  disk_.Rename(from, to);
  const std::lock_guard lock(mutex_);
  Forget(to);
  used_ += sizes_[to] = Forget(from);
}

void LimitedDisk::Remove(const std::string& name) try {
  disk_.Remove(name);
  const std::lock_guard lock(mutex_);
  Forget(name);
} catch (const Error&) {
  const std::lock_guard lock(mutex_);
  if (!IsDraft(name)) unremoved_.insert(name);
  throw;
}

void LimitedDisk::RetryRemoves() {
  std::unique_lock lock(mutex_);
  const std::set<std::string> names = unremoved_;
  lock.unlock();
  for (const std::string& name : names) {
    try {
      Remove(name);
    } catch (const Error&) {
      continue;
    }
  }
}

uint64_t LimitedDisk::used() const {
  const std::lock_guard lock(mutex_);
  return used_ + overflow_();
}

uint64_t LimitedDisk::reserve() const {
  const std::lock_guard lock(mutex_);
  return Reserve();
}

int64_t LimitedDisk::Spare() const {
  const std::lock_guard lock(mutex_);
  const uint64_t share = limit_ / kOverflowOneIn;
  const uint64_t unused = share - std::min(share, overflow_());
  return Room() - static_cast<int64_t>(std::max(Reserve(), Reserve() / 2 + unused));
}

uint64_t LimitedDisk::RoomForOverflow() const {
  const std::lock_guard lock(mutex_);
  return overflow_() + std::max<int64_t>(Room() - static_cast<int64_t>(Reserve() / 2), 0);
}

bool LimitedDisk::Exhausted() const {
  const std::lock_guard lock(mutex_);
  return std::cmp_less(Room(), Reserve() / 2);
}

uint64_t LimitedDisk::TakeShortfall() {
  const std::lock_guard lock(mutex_);
  return std::exchange(shortfall_, 0);
}

bool LimitedDisk::Overdraw(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  if (overdraft_) *overdraft_ += bytes;
  return overdraft_.has_value();
}

void LimitedDisk::Charge(const std::string& name, const std::vector<Bytes>& parts) {
  uint64_t bytes = 0;
  for (const Bytes& part : parts) bytes += part.size();
  // The last block is for the drafts of small files, without which a node could not start.
  const bool small_draft = IsDraft(name) && bytes < kBlockBytes / 4;
  // Nothing is freed but by a seal, and none is shown that the history lacks.
  const bool is_history = name == kHistoryFile || name == kHistoryDraft;
  const std::lock_guard lock(mutex_);
  if (used_ <= limit_ / 4 * 3) overdraft_.reset();
  largest_ = std::max(largest_, bytes);
  if (bytes > 0 && std::cmp_greater(bytes, Room()) && !small_draft && !is_history) {
    const uint64_t lacking = bytes - Room();
    uint64_t unremoved = 0;
    for (const std::string& file : unremoved_) unremoved += sizes_[file];
    if (unremoved >= lacking)
      throw DiskError("cannot write {}: files that cannot be removed fill --disk", name);
    shortfall_ = std::max(shortfall_, lacking - unremoved);
    throw DiskFull("cannot write {}: No space left within --disk", name);
  }
  unremoved_.erase(name);
  sizes_[name] += bytes;
  used_ += bytes;
  written_ += bytes;
  if (written_ < limit_) return;
  largest_before_ = std::exchange(largest_, 0);
  written_ = 0;
}

uint64_t LimitedDisk::Forget(const std::string& name) {
  unremoved_.erase(name);
  const auto file = sizes_.extract(name);
  const uint64_t size = file ? file.mapped() : 0;
  used_ -= size;
  return size;
}

int64_t LimitedDisk::Room() const {
  // The history grows for a while, and then a draft stands beside it.
  const auto history = sizes_.find(kHistoryFile);
  const uint64_t kept_free = kBlockBytes + (history == sizes_.end() ? 0 : 2 * history->second);
  return static_cast<int64_t>(limit_ + overdraft_.value_or(0) - used_ - overflow_() - kept_free);
}

uint64_t LimitedDisk::Reserve() const {
  const uint64_t least = std::min<uint64_t>(limit_ / 10, 256 << 20);
  return std::clamp(kReservedWrites * std::max(largest_, largest_before_), least, limit_ / 4);
}

}  // namespace stitch
