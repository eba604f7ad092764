// The meta store's keys for the state and the seal, as a node keeps them in its own folder.
#pragma once

#include <functional>
#include <vector>

#include "base/runtime/runtime.h"
#include "cluster/control/beat.pb.h"

namespace stitch {

using Entries = std::vector<MetaStore::Entry>;

// Empty if there is none with that key.
MetaStore::Entry EntryOf(const Entries& entries, std::string_view key);

pb::RecallReply PackEntries(const Entries& entries);
Entries UnpackEntries(const pb::RecallReply& packed);

// The file "history": all keys, and then those that have changed since. See
// docs/formats/replication.md.
class HistoryFile {
 public:
  // By key, as of the last write before any damage. It blocks, and does not throw.
  static Entries Load(Disk& disk);

  // `all` gives the keys as they are now. `limit` is the whole folder's.
  HistoryFile(Loop& loop, Disk& disk, uint64_t limit, std::function<Entries()> all)
      : loop_(loop),
        disk_(disk),
        slack_bytes_(std::min<uint64_t>(limit / 256, 64 << 10)),
        all_(std::move(all)) {}

  // These start to write. With no entries, everything has changed.
  void Note(const Entries& changed = {});
  // `done` is told whether all that was noted is on the disk.
  void AfterSync(std::function<void(bool)> done);
  uint64_t bytes() const { return bytes_; }

 private:
  void Write();

  Loop& loop_;
  Disk& disk_;
  const uint64_t slack_bytes_;  // The file is replaced once it has doubled, and grown by this.
  const std::function<Entries()> all_;
  Entries changed_;
  std::vector<std::function<void(bool)>> waiting_;
  bool outdated_ = true;  // The file must be replaced.
  bool writing_ = false;
  uint64_t first_bytes_ = 0;  // Of its first record.
  uint64_t bytes_ = 0;
};

}  // namespace stitch
