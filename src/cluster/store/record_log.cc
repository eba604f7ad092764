#include "cluster/store/record_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/core/log.h"
#include "base/runtime/unreadable.h"
#include "cluster/store/limited_disk.h"

namespace stitch {
namespace {

// A sync costs the same CPU however little it covers, so small groups wait for company.
// They go by the wall clock, so that an owner and its followers sync a burst of batches together.
constexpr Nanos kCommitInterval = 20 * kMillisecond;
constexpr uint64_t kLargeGroupBytes = 1 << 20;
// An open segment that nothing points into is retired at this age, or an idle log would keep it.
constexpr Nanos kIdleSegmentAge = kSecond;
constexpr int kMostBadBlocks = 16;  // Of one segment. With more, the rest of it is given up too.

std::string LiveName(const LogSegment& segment) { return segment.stem + ".log"; }
std::string RetiredName(const LogSegment& segment) { return segment.stem + ".old"; }

// Returns what went wrong, if anything.
std::optional<std::string> Try(const Task& work) {
  try {
    work();
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

// With zeros for the blocks that the device cannot give.
Bytes ReadWhatIsLeft(Disk& disk, const Disk::Entry& file) try {
  return disk.Read(file.name, 0, file.size);
} catch (const Unreadable& error) {
  Log("{}, so what is lost of it is taken from the other copies", error.what());
  std::string bytes(file.size, 0);
  // A device that has to retry takes seconds for each.
  int failures_left = kMostBadBlocks;
  for (uint64_t at = 0; at < file.size && failures_left > 0; at += Disk::kBlockBytes) {
    try {
      disk.Read(file.name, at, Disk::kBlockBytes).view().copy(&bytes[at], file.size - at);
    } catch (const Unreadable&) {
      --failures_left;
    }
  }
  return Bytes(std::move(bytes));
}

// Reads a segment whose last write may be in the page cache alone, and returns what is durable. A
// sync will not do: if an earlier one failed, the pages count as clean.
Bytes ReadDurably(Disk& disk, const LogSegment& segment, const std::function<Bytes()>& read) {
  Bytes contents = read();
  const std::string draft = segment.stem + ".new";
  Try([&] { disk.Remove(draft); });
  const auto error = Try([&] {
    disk.Append(draft, {contents});
    disk.Sync(draft);
    disk.Rename(draft, LiveName(segment));
  });
  if (!error) return contents;
  // A full disk must not keep the node from starting.
  Try([&] { disk.Remove(draft); });
  disk.Sync(LiveName(segment));
  disk.Uncache(LiveName(segment));
  return read();
}

}  // namespace

std::optional<Bytes> ReadRecord(Disk& disk, const Location& location) {
  Bytes bytes;
  Try([&] {
    bytes =
        disk.Read(LiveName(*location.segment), location.offset, kRecordHeaderBytes + location.size);
  });
  const auto record = ParseRecord(bytes.view(), location.segment->salt, location.offset);
  if (!record) return std::nullopt;
  return bytes.Share(record->payload);
}

void ScanSegment(Disk& disk, const LogSegment& segment,
                 const std::function<void(RecordKey, Bytes payload)>& visit) {
  Bytes bytes;
  for (const std::string& name : {LiveName(segment), RetiredName(segment)}) {
    if (!Try([&] { bytes = disk.Read(name, 0, UINT32_MAX); })) break;
  }
  ScanRecords(bytes.view(), segment.salt,
              [&](const Record& record) { visit(record.key, bytes.Share(record.payload)); });
}

struct RecordLog::Group {
  std::shared_ptr<const LogSegment> segment;
  std::vector<Waiting> records;
  std::optional<std::string> error;
  bool refused = false;

  void Write(Disk& disk, Reads reads) try {
    std::vector<Bytes> parts;
    for (const Waiting& record : records) {
      parts.emplace_back(
          RecordHeader(record.key, record.payload.view(), segment->salt, record.offset));
      parts.push_back(record.payload);
    }
    reads == Reads::kSeldom ? disk.AppendUncached(LiveName(*segment), parts)
                            : disk.Append(LiveName(*segment), parts);
    disk.Sync(LiveName(*segment));
    if (records.front().offset == 0) disk.SyncFolder();
  } catch (const Error& thrown) {
    error = thrown.what();
    refused = dynamic_cast<const DiskFull*>(&thrown) != nullptr;
  }
};

RecordLog::RecordLog(Loop& loop, Disk& disk, std::string name, uint64_t segment_bytes, Reads reads)
    : loop_(loop),
      disk_(disk),
      name_(std::move(name)),
      segment_bytes_(segment_bytes),
      reads_(reads) {}

std::shared_ptr<const LogSegment> RecordLog::SegmentOf(uint64_t number) const {
  return std::make_shared<LogSegment>(
      LogSegment{fmt::format("{}-{:010}", name_, number), Mix(salt_, number)});
}

int RecordLog::Recover(uint64_t salt, const std::function<void(const Record&, Location)>& visit,
                       bool has_copies) {
  salt_ = salt;
  std::multimap<uint64_t, Disk::Entry> files;
  for (const Disk::Entry& entry : disk_.List()) {
    if (!entry.name.starts_with(name_ + "-") || entry.name.ends_with(".new")) continue;
    uint64_t number = 0;
    std::from_chars(entry.name.data() + name_.size() + 1, entry.name.data() + entry.name.size(),
                    number);
    files.emplace(number, entry);
  }
  int unsound = 0;
  for (const auto& [number, entry] : files) {
    next_number_ = number + 2;
    const File file{SegmentOf(number), entry.size};
    if (entry.name == RetiredName(*file.segment)) {
      retired_.push_back(file);
      retired_bytes_ += file.size;
    } else if (entry.name == LiveName(*file.segment)) {
      live_.push_back(file);
      live_bytes_ += file.size;
      const auto read = [&, &entry = entry] {
        return has_copies ? ReadWhatIsLeft(disk_, entry) : disk_.Read(entry.name, 0, file.size);
      };
      const Bytes bytes =
          files.contains(number + 1) ? read() : ReadDurably(disk_, *file.segment, read);
      unsound += ScanRecords(bytes.view(), file.segment->salt, [&](const Record& record) {
        visit(record, {file.segment, record.offset, static_cast<uint32_t>(record.payload.size())});
      });
    }
  }
  disk_.SyncFolder();
  return unsound;
}

std::shared_ptr<const LogSegment> RecordLog::SegmentAfter(const std::string& stem) const {
  std::shared_ptr<const LogSegment> first;
  const auto consider = [&](const File& file) {
    if (file.segment->stem > stem && (!first || file.segment->stem < first->stem))
      first = file.segment;
  };
  std::ranges::for_each(live_, consider);
  std::ranges::for_each(retired_, consider);
  return first;
}

std::optional<std::vector<RecordKey>> RecordLog::KeysOf(const LogSegment& segment) const {
  const auto is_it = [&](const File& file) { return file.segment->stem == segment.stem; };
  if (const auto live = std::ranges::find_if(live_, is_it); live != live_.end()) return live->keys;
  const auto retired = std::ranges::find_if(retired_, is_it);
  return retired == retired_.end() ? std::nullopt : retired->keys;
}

void RecordLog::Append(RecordKey key, Bytes payload, Stored stored) {
  waiting_bytes_ += kRecordHeaderBytes + payload.size();
  live_bytes_ += kRecordHeaderBytes + payload.size();
  waiting_.push_back({key, std::move(payload), std::move(stored)});
  Schedule();
}

Nanos RecordLog::write_time() const { return committing_ ? loop_.Steady() - commit_began_ : 0; }

void RecordLog::Schedule() {
  if (committing_ || waiting_.empty()) return;
  if (waiting_bytes_ >= kLargeGroupBytes) return Commit();
  if (std::exchange(timer_set_, true)) return;
  loop_.After(kCommitInterval - loop_.Wall() % kCommitInterval, [this] {
    timer_set_ = false;
    if (!committing_ && !waiting_.empty()) Commit();
  });
}

void RecordLog::Commit() {
  committing_ = true;
  commit_began_ = loop_.Steady();
  // Such a record gets a segment of its own, or a small one that lives longer would keep its room.
  const auto next_is_huge = [this] {
    return !waiting_.empty() && waiting_.front().payload.size() > segment_bytes_;
  };
  if (!std::exchange(open_, true) || next_is_huge())
    live_.push_back({SegmentOf(next_number_++), 0, loop_.Steady(), std::vector<RecordKey>()});
  File& file = live_.back();
  auto group = std::make_shared<Group>(Group{file.segment});
  while (open_ && !waiting_.empty()) {
    Waiting& record = group->records.emplace_back(std::move(waiting_.front()));
    waiting_.pop_front();
    record.offset = file.size;
    file.size += kRecordHeaderBytes + record.payload.size();
    waiting_bytes_ -= file.size - record.offset;
    open_ = file.size < segment_bytes_ && !next_is_huge();
  }
  Pad(*group, file);
  loop_.Offload(
      {Rank::kFresh, Demand::kDisk, file.size - group->records.front().offset},
      [this, group] { group->Write(disk_, reads_); }, [this, group] { Committed(*group); });
}

// Ends a large group on a block's boundary, so that the next needs one write and not three.
void RecordLog::Pad(Group& group, File& file) {
  static constexpr std::array<char, Disk::kBlockBytes> kZeros{};
  if (reads_ == Reads::kSoon || file.size - group.records[0].offset < Disk::kLeastUncachedBytes)
    return;
  const size_t zeros = -(file.size + kRecordHeaderBytes) % Disk::kBlockBytes;
  group.records.push_back({kPadding, {nullptr, {kZeros.data(), zeros}}, [](auto) {}, file.size});
  file.size += kRecordHeaderBytes + zeros;
  live_bytes_ += kRecordHeaderBytes + zeros;
}

void RecordLog::Committed(Group& group) {
  on_written_(commit_began_);
  if (group.error) {
    // After a failed sync the kernel may have dropped the pages, and a second sync would succeed
    // without them. So this file is never written again, and the gap in the numbers marks it.
    open_ = false;
    ++next_number_;
    if (!failing_since_ && (!group.refused || refusals_.Due(loop_.Steady())))
      Log("cannot write the log: {}", *group.error);
    if (!group.refused) {
      ++errors_;
      failing_since_ = failing_since_.value_or(loop_.Steady());
    }
  } else {
    failing_since_.reset();
    if (auto& keys = live_.back().keys) {
      for (const Waiting& record : group.records) {
        if (record.key != kPadding) keys->push_back(record.key);
      }
    }
  }
  for (Waiting& record : std::exchange(group.records, {})) {
    const Location location{group.segment, record.offset,
                            static_cast<uint32_t>(record.payload.size())};
    record.stored(group.error ? std::nullopt : std::optional(location));
  }
  committing_ = false;
  if (!open_) on_full_();
  Schedule();
}

void RecordLog::Sweep(Nanos keep_for, uint64_t keep_bytes) {
  if (sweeping_) return;
  const Nanos now = loop_.Steady();
  std::vector<Task> changes;
  // Those found at the start have no age yet.
  for (File& file : retired_) file.since = file.since == 0 ? now : file.since;
  if (open_ && live_.back().segment.use_count() == 1 &&
      now - live_.back().since >= kIdleSegmentAge) {
    open_ = false;
  }
  const LogSegment* open = open_ ? live_.back().segment.get() : nullptr;
  std::erase_if(live_, [&](const File& file) {
    if (file.segment.use_count() > 1 || file.segment.get() == open) return false;
    live_bytes_ -= file.size;
    if (keep_for == 0 || live_bytes_ + file.size > keep_bytes) {
      changes.emplace_back([this, file] { disk_.Remove(LiveName(*file.segment)); });
    } else {
      retired_.push_back({file.segment, file.size, now, file.keys});
      retired_bytes_ += file.size;
      changes.emplace_back([this, file] {
        const std::string name = LiveName(*file.segment);
        if (Try([&] { disk_.Rename(name, RetiredName(*file.segment)); })) return disk_.Remove(name);
        disk_.Uncache(RetiredName(*file.segment));
      });
    }
    return true;
  });
  while (!retired_.empty() && (bytes() > keep_bytes || now - retired_.front().since > keep_for)) {
    changes.emplace_back(
        [this, file = retired_.front()] { disk_.Remove(RetiredName(*file.segment)); });
    retired_bytes_ -= retired_.front().size;
    retired_.pop_front();
  }
  if (changes.empty()) return;
  sweeping_ = true;
  loop_.Offload(
      kDiskJob,
      // The disk's account tries again to remove a file that stays behind.
      [changes = std::move(changes)] { std::ranges::for_each(changes, Try); },
      [this] { sweeping_ = false; });
}

}  // namespace stitch
