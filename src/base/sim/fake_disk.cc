#include "base/sim/fake_disk.h"

#include <algorithm>

#include "base/runtime/disk_error.h"

namespace stitch::sim {

FakeDisk::FakeDisk(const FakeDisk& other)
    : faults(other.faults),
      made_at(other.made_at),
      scheduler_(other.scheduler_),
      folder_(other.folder_),
      history_(other.history_) {
  std::map<const File*, std::shared_ptr<File>> copies;
  const auto detach = [&](Folder& folder) {
    for (auto& [name, file] : folder) {
      auto& copy = copies[file.get()];
      if (!copy) copy = std::make_shared<File>(*file);
      file = copy;
    }
  };
  detach(folder_);
  std::ranges::for_each(history_, detach);
}

std::vector<Disk::Entry> FakeDisk::List() {
  std::vector<Entry> entries;
  entries.reserve(folder_.size());
  for (const auto& [name, file] : folder_) entries.push_back({name, file->data.size()});
  return entries;
}

void FakeDisk::Append(const std::string& name, const std::vector<Bytes>& parts) {
  BeforeWrite();
  if (!folder_.contains(name)) RequireUnlocked(name);
  if (folder_.try_emplace(name, std::make_shared<File>()).second) history_.push_back(folder_);
  std::string bytes;
  for (const Bytes& part : parts) bytes += part.view();
  std::string& data = Find(name).data;
  if (const uint64_t free = FreeBytes(); bytes.size() > free) {
    data.append(bytes, 0, free);
    throw DiskError("{}: No space left on device", name);
  }
  if (scheduler_->Chance(faults.error)) {
    data.append(bytes, 0, scheduler_->Between(0, std::ssize(bytes)));
    throw DiskError("{}: Input/output error", name);
  }
  data += bytes;
}

Bytes FakeDisk::Read(const std::string& name, uint64_t offset, size_t size) {
  if (faults.before_read) faults.before_read(name);
  const std::string& data = Find(name).data;
  if (scheduler_->Chance(faults.error)) throw DiskError("{}: Input/output error", name);
  return Bytes(data.substr(std::min<uint64_t>(offset, data.size()), size));
}

void FakeDisk::Sync(const std::string& name) {
  BeforeWrite();
  File& file = Find(name);
  if (faults.skips_sync && faults.skips_sync(name)) return;
  const size_t before = std::exchange(file.synced, file.data.size());
  if (scheduler_->Chance(faults.error)) {
    file.never_written.emplace_back(before, file.synced);
    throw DiskError("{}: Input/output error", name);
  }
}

void FakeDisk::Uncache(const std::string& name) {
  if (const auto found = folder_.find(name); found != folder_.end())
    found->second->ForgetUnwritten();
}

void FakeDisk::Rename(const std::string& from, const std::string& to) {
  BeforeWrite();
  Find(from);
  RequireUnlocked(from);
  folder_[to] = folder_.extract(from).mapped();
  history_.push_back(folder_);
}

void FakeDisk::Remove(const std::string& name) {
  BeforeWrite();
  if (folder_.contains(name)) RequireUnlocked(name);
  if (folder_.erase(name) > 0) history_.push_back(folder_);
}

void FakeDisk::SyncFolder() {
  BeforeWrite();
  history_ = {folder_};
}

uint64_t FakeDisk::FreeBytes() { return faults.capacity - std::min(faults.capacity, UsedBytes()); }

void FakeDisk::LosePower() {
  folder_ = history_[scheduler_->Between(0, std::ssize(history_) - 1)];
  history_ = {folder_};
  for (auto& [name, file] : folder_) Tear(*file);
}

std::string FakeDisk::FlipBit(std::string_view prefix) {
  std::vector<std::string> candidates;
  for (const auto& [name, file] : folder_) {
    if (name.starts_with(prefix) && !file->data.empty()) candidates.push_back(name);
  }
  if (candidates.empty()) return "";
  const std::string& name = candidates[scheduler_->Random() % candidates.size()];
  std::string& data = Find(name).data;
  char& byte = data[scheduler_->Random() % data.size()];
  byte = static_cast<char>(byte ^ (1 << scheduler_->Between(0, 7)));
  return name;
}

uint64_t FakeDisk::UsedBytes() const {
  uint64_t used = 0;
  for (const auto& [name, file] : folder_) used += file->data.size();
  return used;
}

FakeDisk::File& FakeDisk::Find(const std::string& name) {
  const auto found = folder_.find(name);
  if (found == folder_.end()) throw DiskError("{}: No such file or directory", name);
  return *found->second;
}

void FakeDisk::BeforeWrite() {
  // The hook may replace itself.
  if (const Task hook = faults.before_write) hook();
}

void FakeDisk::RequireUnlocked(const std::string& name) const {
  if (faults.locked) throw DiskError("{}: Input/output error", name);
}

void FakeDisk::Tear(File& file) {
  const auto synced = static_cast<int64_t>(file.synced);
  const auto kept =
      scheduler_->Chance(0.5) ? synced : scheduler_->Between(synced, std::ssize(file.data));
  file.data.resize(kept);
  if (scheduler_->Chance(0.3)) {
    const auto hole = scheduler_->Between(synced, kept);
    file.never_written.emplace_back(hole, scheduler_->Between(hole, kept));
  }
  file.ForgetUnwritten();
  file.synced = file.data.size();
}

void FakeDisk::File::ForgetUnwritten() {
  for (const auto& [begin, end] : std::exchange(never_written, {})) {
    std::fill_n(data.data() + begin, end - begin, '\0');
  }
}

}  // namespace stitch::sim
