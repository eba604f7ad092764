#include "cluster/control/history.h"

#include <map>

#include "base/core/error.h"
#include "cluster/store/file_names.h"
#include "cluster/store/record_format.h"

namespace stitch {
namespace {

void Replace(Disk& disk, const std::vector<Bytes>& record) {
  disk.Remove(kHistoryDraft);
  // Only a seal can free room, so a full disk must not keep one from being shown.
  if (disk.FreeBytes() < record[1].size() + Disk::kBlockBytes) disk.Remove(kHistoryFile);
  disk.Append(kHistoryDraft, record);
  disk.Sync(kHistoryDraft);
  disk.Rename(kHistoryDraft, kHistoryFile);
  disk.SyncFolder();
}

}  // namespace

MetaStore::Entry EntryOf(const Entries& entries, std::string_view key) {
  const auto at = std::ranges::find(entries, key, &MetaStore::Entry::key);
  return at == entries.end() ? MetaStore::Entry{} : *at;
}

pb::RecallReply PackEntries(const Entries& entries) {
  pb::RecallReply packed;
  for (const auto& [key, value, revision] : entries) {
    pb::RecallReply::Entry& entry = *packed.add_entries();
    entry.set_key(key);
    entry.set_value(value);
    entry.set_revision(revision);
  }
  return packed;
}

Entries UnpackEntries(const pb::RecallReply& packed) {
  Entries entries;
  for (const auto& entry : packed.entries())
    entries.push_back({entry.key(), entry.value(), entry.revision()});
  return entries;
}

Entries HistoryFile::Load(Disk& disk) try {
  const std::vector<Disk::Entry> files = disk.List();
  const auto file = std::ranges::find(files, kHistoryFile, &Disk::Entry::name);
  if (file == files.end()) return {};
  const Bytes bytes = disk.Read(kHistoryFile, 0, file->size);
  std::map<std::string, MetaStore::Entry> by_key;
  for (uint64_t at = 0; const auto record = ParseRecord(bytes.view().substr(at), 0, at);) {
    pb::RecallReply packed;
    packed.ParseFromString(std::string(record->payload));
    for (MetaStore::Entry& entry : UnpackEntries(packed)) by_key[entry.key] = entry;
    at += kRecordHeaderBytes + record->payload.size();
  }
  Entries entries;
  for (auto& [key, entry] : by_key) entries.push_back(std::move(entry));
  return entries;
} catch (const Error&) {
  return {};  // The other members have it too.
}

void HistoryFile::Note(const Entries& changed) {
  outdated_ |= changed.empty();
  changed_.insert(changed_.end(), changed.begin(), changed.end());
  // A disk that hangs must not make a queue of them.
  outdated_ |= changed_.size() > 1000;
  if (outdated_) changed_.clear();
  Write();
}

void HistoryFile::AfterSync(std::function<void(bool)> done) {
  if (!writing_ && !outdated_) return done(true);
  constexpr size_t kMostWaiting = 1000;
  if (waiting_.size() == kMostWaiting) return done(false);
  waiting_.push_back(std::move(done));
  Write();
}

void HistoryFile::Write() {
  if (writing_) return;
  if (!outdated_ && changed_.empty()) {
    for (const auto& done : std::exchange(waiting_, {})) done(true);
    return;
  }
  writing_ = true;
  const bool whole = std::exchange(outdated_, false) || bytes_ > 2 * first_bytes_ + slack_bytes_;
  const Bytes payload(PackEntries(whole ? all_() : changed_).SerializeAsString());
  changed_.clear();
  if (whole) bytes_ = 0;
  const std::vector record{Bytes(RecordHeader({}, payload.view(), 0, bytes_)), payload};
  bytes_ += kRecordHeaderBytes + payload.size();
  if (whole) first_bytes_ = bytes_;
  const auto ok = std::make_shared<bool>();
  loop_.Offload(
      {Rank::kFresh, Demand::kDisk, payload.size()},
      [this, whole, record, ok] {
        try {
          if (whole) Replace(disk_, record);
          if (!whole) disk_.Append(kHistoryFile, record);
          if (!whole) disk_.Sync(kHistoryFile);
          *ok = true;
        } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next write replaces the file.
        }
      },
      [this, ok, waiting = std::exchange(waiting_, {})] {
        writing_ = false;
        outdated_ |= !*ok;
        if (*ok || !waiting_.empty()) Write();
        for (const auto& done : waiting) done(*ok);
      });
}

}  // namespace stitch
