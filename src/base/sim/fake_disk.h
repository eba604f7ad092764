#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime/runtime.h"
#include "base/sim/scheduler.h"

namespace stitch::sim {

// A folder in memory that knows what has been synced. A copy shares nothing with its original.
class FakeDisk : public Disk {
 public:
  struct Faults {
    uint64_t capacity = uint64_t{1} << 40;  // An append past it writes a part and throws.
    double error = 0;                       // The chance that a read, append or sync throws.
    bool locked = false;                    // No file can be made, renamed or removed.
    // A planted bug: Sync does nothing for the files whose names it accepts.
    std::function<bool(const std::string& name)> skips_sync;
    // Called before each call that changes anything.
    Task before_write;
    std::function<void(const std::string& name)> before_read;  // It may throw.
  };

  explicit FakeDisk(Scheduler& scheduler) : scheduler_(&scheduler) {}
  FakeDisk(const FakeDisk& other);
  FakeDisk& operator=(const FakeDisk&) = delete;

  std::vector<Entry> List() override;
  void Append(const std::string& name, const std::vector<Bytes>& parts) override;
  Bytes Read(const std::string& name, uint64_t offset, size_t size) override;
  // As on Linux, a failed sync leaves its data readable, and no later sync makes that data durable.
  void Sync(const std::string& name) override;
  // What a failed sync left readable becomes the zeros that the disk has.
  void Uncache(const std::string& name) override;
  void Rename(const std::string& from, const std::string& to) override;
  void Remove(const std::string& name) override;
  void SyncFolder() override;
  uint64_t FreeBytes() override;
  Nanos BirthOf(const std::string& /*name*/) override { return made_at; }

  // Keeps a random part of what was not synced, perhaps with zeros in it.
  void LosePower();
  // Flips a random bit in a random file whose name starts with `prefix`, and returns its name.
  std::string FlipBit(std::string_view prefix = "");
  uint64_t UsedBytes() const;

  Faults faults;
  Nanos made_at = 0;  // When its files were put on their machine.

 private:
  struct File {
    std::string data;
    size_t synced = 0;
    std::vector<std::pair<size_t, size_t>> never_written;  // [begin, end) of each failed sync.

    void ForgetUnwritten();
  };
  using Folder = std::map<std::string, std::shared_ptr<File>>;

  File& Find(const std::string& name);
  void BeforeWrite();
  void RequireUnlocked(const std::string& name) const;
  void Tear(File& file);

  Scheduler* scheduler_;
  Folder folder_;
  std::vector<Folder> history_{1};  // The folder as last synced, and after each change since.
};

}  // namespace stitch::sim
