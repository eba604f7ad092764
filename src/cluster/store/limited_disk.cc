#include "cluster/store/limited_disk.h"

#include <utility>

#include "base/core/error.h"

namespace stitch {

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

void LimitedDisk::Remove(const std::string& name) {
  disk_.Remove(name);
  const std::lock_guard lock(mutex_);
  Forget(name);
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
  const bool small_draft = name.ends_with(".new") && bytes < kBlockBytes / 4;
  const std::lock_guard lock(mutex_);
  if (used_ <= limit_ / 4 * 3) overdraft_.reset();
  // The heap's overflow shrinks only as windows are sealed, so it must leave room for that.
  const uint64_t most = limit_ + overdraft_.value_or(0) - std::min(unnamed_(), limit_ / 3);
  if (const uint64_t needed = used_ + bytes + kBlockBytes; needed > most && !small_draft) {
    shortfall_ = std::max(shortfall_, needed - most);
    throw Error("cannot write {}: No space left within --disk", name);
  }
  sizes_[name] += bytes;
  used_ += bytes;
}

uint64_t LimitedDisk::Forget(const std::string& name) {
  const auto file = sizes_.extract(name);
  const uint64_t size = file ? file.mapped() : 0;
  used_ -= size;
  return size;
}

}  // namespace stitch
