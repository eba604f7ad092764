#include "trace/ship/spool.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <charconv>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/core/version.h"
#include "base/core/wire.h"
#include "base/runtime/unreadable.h"

namespace stitch {
namespace {

constexpr std::string_view kMagic = "STSPOOL";
constexpr const char* kLastUserFile = "last-user";
constexpr uint8_t kOldestVersion = 1;
constexpr uint8_t kVersion = 4;
static_assert(kBatchVersion == 6, "raise kVersion too, or older collectors delete these batches");
constexpr uint64_t kBlockBytes = 4096;
constexpr size_t kMaxLengthBytes = 4;
constexpr uint64_t kSmallFileBytes = 128 << 10;
constexpr Nanos kReadPause = kSecond;
// A device that has failed so often in a row to read a file is taken to have lost it.
constexpr int kMostBadReads = 60;

uint64_t Footprint(const SpoolSegment& segment) {
  return (segment.bytes / kBlockBytes + 1) * kBlockBytes;
}

std::string SegmentName(const SpoolSegment& segment) {
  return fmt::format("{:016x}-{:016x}-{:016x}.batches", segment.stream, segment.first, segment.end);
}

std::string NoteName(StreamId stream, bool measured) {
  return fmt::format("{:016x}.{}", stream, measured ? "measured" : "started");
}

// The number in the `index`th field of a file's name, or 0.
uint64_t NameField(std::string_view name, size_t index) {
  const std::string_view field = name.substr(std::min(name.size(), index * 17), 16);
  uint64_t value = 0;
  std::from_chars(field.begin(), field.end(), value, 16);
  return value;
}

std::string DraftName(StreamId stream) { return fmt::format("{:016x}.draft", stream); }

// It is all in the name of an empty file, which a full disk can still change.
std::string ReckoningName(StreamId stream, const Reckoning& r) {
  return fmt::format("{:016x}.{:016x}-{:016x}-{:016x}-{:016x}-{:016x}-{:016x}.count", stream,
                     r.acknowledged_batches, r.acknowledged_events, r.spooled_events, r.made_events,
                     static_cast<uint64_t>(r.progress), fmt::join(r.lost, "-"));
}

Reckoning ReckoningIn(std::string_view name) {
  Reckoning reckoning{NameField(name, 1), NameField(name, 2), NameField(name, 3),
                      NameField(name, 4), static_cast<Nanos>(NameField(name, 5))};
  for (size_t i = 0; i < reckoning.lost.size(); ++i) reckoning.lost[i] = NameField(name, 6 + i);
  return reckoning;
}

std::string ReceiptName(const pb::Receipt& r) {
  return fmt::format("{:016x}.{:016x}-{:016x}-{:016x}-{:016x}-{:016x}.receipt", r.stream(),
                     r.cluster(), r.next_sequence(), r.next_event(),
                     static_cast<uint64_t>(r.progress()), fmt::join(r.lost(), "-"));
}

pb::Receipt ReceiptIn(std::string_view name) {
  pb::Receipt receipt;
  receipt.set_stream(NameField(name, 0));
  receipt.set_cluster(NameField(name, 1));
  receipt.set_next_sequence(NameField(name, 2));
  receipt.set_next_event(NameField(name, 3));
  receipt.set_progress(static_cast<Nanos>(NameField(name, 4)));
  for (size_t i = 0; i < kLossNames.size(); ++i) receipt.add_lost(NameField(name, 5 + i));
  return receipt;
}

std::string KeyName(const std::string& key) { return absl::BytesToHexString(key) + ".key"; }

std::string KeyIn(const std::string& name) {
  return absl::HexStringToBytes(name.substr(0, name.find('.')));
}

std::string SealName(const pb::SignedSeal& s) {
  return fmt::format("{:016x}-{:016x}-{:016x}-{:016x}-{:016x}.seal",
                     static_cast<uint64_t>(s.time()), s.start(), s.seal(), s.version(),
                     s.signature());
}

pb::SignedSeal SealIn(std::string_view name) {
  pb::SignedSeal seal;
  seal.set_time(static_cast<Nanos>(NameField(name, 0)));
  seal.set_start(NameField(name, 1));
  seal.set_seal(NameField(name, 2));
  seal.set_version(NameField(name, 3));
  seal.set_signature(NameField(name, 4));
  return seal;
}

WireWriter StartFile() {
  WireWriter writer;
  writer.Raw(kMagic);
  writer.Fixed(kVersion);
  return writer;
}

std::string EncodeNote(const EarlyOffset& early, const pb::Home& home) {
  WireWriter writer = StartFile();
  writer.Fixed(early.offset);
  pb::SpoolNote note;
  note.set_clock(early.clock);
  if (early.origin.boot() != 0) *note.mutable_origin() = early.origin;
  *note.mutable_debts() = early.debts;
  if (home.cluster() != 0) *note.mutable_home() = home;
  writer.Raw(note.SerializeAsString());
  writer.Fixed(HashBytes(writer.view()));
  return writer.Take();
}

// Nothing if it is damaged. A sound note of another version is an Error: its stream's batches would
// otherwise pass for damaged ones, and be deleted.
std::optional<std::pair<Nanos, pb::SpoolNote>> DecodeNote(const std::string& name,
                                                          std::string_view file) {
  if (file.size() < EncodeNote({}, {}).size()) return std::nullopt;
  const std::string_view body = file.substr(0, file.size() - sizeof(uint64_t));
  if (WireReader(file.substr(body.size())).Fixed<uint64_t>() != HashBytes(body))
    return std::nullopt;
  WireReader in(body.substr(kMagic.size()));
  ReadVersion(in, kOldestVersion, kVersion, "the spool file " + name);
  const auto offset = in.Fixed<Nanos>();
  pb::SpoolNote note;
  note.ParseFromString(std::string(in.rest()));
  return std::pair(offset, note);
}

// The batch that starts at `at`, if it and the length before it are sound.
std::optional<QueuedBatch> BatchAt(const Bytes& file, size_t at) {
  for (size_t width = 1; width <= std::min(kMaxLengthBytes, at); ++width) {
    try {
      const Bytes bytes = file.Share(WireReader(file.view().substr(at - width)).String());
      if (bytes.view().data() != &file.view()[at]) continue;
      return QueuedBatch{ReadBatchHeader(bytes.view()), bytes};
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the length may be wider.
    }
  }
  return std::nullopt;
}

std::vector<QueuedBatch> ReadSegment(Disk& disk, const SpoolSegment& segment) {
  return DecodeSegment(segment, disk.Read(SegmentName(segment), 0, segment.bytes));
}

// A file system that has shut down fails even a call that opens no file.
bool HasShutDown(Disk& disk) try {
  disk.SyncFolder();
  return false;
} catch (const Error&) {
  return true;
}

// All of its batches, or none.
std::vector<QueuedBatch> ReadIfWhole(Disk& disk, const SpoolSegment& segment) try {
  std::vector<QueuedBatch> batches = ReadSegment(disk, segment);
  if (batches.size() != segment.end - segment.first) batches.clear();
  return batches;
} catch (const Error&) {
  return {};
}

}  // namespace

std::vector<Bytes> EncodeSegment(const std::vector<QueuedBatch>& batches) {
  std::vector<Bytes> parts;
  WireWriter framing = StartFile();
  for (const QueuedBatch& batch : batches) {
    framing.Varint(batch.bytes.size());
    parts.insert(parts.end(), {Bytes(framing.Take()), batch.bytes});
  }
  return parts;
}

std::vector<QueuedBatch> DecodeSegment(const SpoolSegment& segment, const Bytes& file) {
  std::vector<QueuedBatch> batches;
  uint64_t next = segment.first;
  for (size_t at = 0; (at = file.view().find(kBatchMagic, at)) != std::string_view::npos;) {
    std::optional<QueuedBatch> batch = BatchAt(file, at);
    at += batch ? batch->bytes.size() : 1;
    if (!batch || batch->header.stream != segment.stream) continue;
    if (batch->header.sequence < next || batch->header.sequence >= segment.end) continue;
    next = batches.emplace_back(std::move(*batch)).header.sequence + 1;
  }
  return batches;
}

std::vector<pb::SpoolNote> NotesIn(Disk& disk) {
  std::vector<pb::SpoolNote> notes;
  for (const auto& [name, size] : disk.List()) {
    const StreamId stream = NameField(name, 0);
    if (name != NoteName(stream, true) && name != NoteName(stream, false)) continue;
    if (const auto noted = DecodeNote(name, disk.Read(name, 0, kBlockBytes).view()))
      notes.push_back(noted->second);
  }
  return notes;
}

void SaveLastUser(Disk& disk, const pb::Origin& origin, const std::vector<std::string>& cluster) {
  pb::SpoolNote note;
  note.mutable_origin()->set_machine(origin.machine());
  *note.mutable_origin()->mutable_covers() = origin.covers();
  note.mutable_home()->mutable_addresses()->Assign(cluster.begin(), cluster.end());
  disk.Remove(kLastUserFile);
  disk.Append(kLastUserFile, {Bytes(note.SerializeAsString())});
}

std::optional<pb::SpoolNote> LoadLastUser(Disk& disk) {
  if (std::ranges::count(disk.List(), kLastUserFile, &Disk::Entry::name) == 0) return std::nullopt;
  pb::SpoolNote note;
  if (!note.ParseFromString(std::string(disk.Read(kLastUserFile, 0, kSmallFileBytes).view())))
    return std::nullopt;
  return note;
}

Spool::Spool(Loop& loop, Disk& disk, uint64_t reserve_bytes, std::function<pb::Home()> home)
    : loop_(loop), disk_(disk), reserve_bytes_(reserve_bytes), home_(std::move(home)) {
  std::vector<Disk::Entry> files = disk_.List();
  std::ranges::sort(files, {}, &Disk::Entry::name);
  std::vector<std::string> stale;
  for (const Disk::Entry& file : files) Adopt(file, stale);
  for (const std::string& name : stale) Queue([this, name] { disk_.Remove(name); }, [](bool) {});
  std::ranges::sort(receipts_, {}, &pb::Receipt::progress);
  TrimReceipts();
}

// Files that are not ours are left alone.
void Spool::Adopt(const Disk::Entry& file, std::vector<std::string>& stale) {
  const StreamId stream = NameField(file.name, 0);
  const SpoolSegment segment{stream, NameField(file.name, 1), NameField(file.name, 2), file.size};
  const bool measured = file.name == NoteName(stream, true);
  if (file.name == SegmentName(segment)) {
    leftovers_[stream].segments.push_back(segment);
    bytes_ += Footprint(segment);
  } else if (measured || file.name == NoteName(stream, false)) {
    std::optional<EarlyOffset>& early = leftovers_[stream].early;
    const auto noted = DecodeNote(file.name, disk_.Read(file.name, 0, kBlockBytes).view());
    if (noted && (measured || !early)) {
      early = {noted->first, measured, noted->second.clock(), noted->second.origin(),
               noted->second.debts()};
      noted_[stream] = *early;
      if (noted->second.has_home()) former_home_ = noted->second.home();
    }
  } else if (file.name == ReckoningName(stream, ReckoningIn(file.name))) {
    leftovers_[stream].reckoning = ReckoningIn(file.name);
    reckoning_names_[stream] = file.name;
  } else if (file.name == ReceiptName(ReceiptIn(file.name))) {
    // A rename that failed has left an older one.
    if (const auto old = receipt_names_.extract(stream)) {
      receipts_.pop_back();
      stale.push_back(old.mapped());
    }
    receipts_.push_back(ReceiptIn(file.name));
    receipt_names_[stream] = file.name;
  } else if (file.name == SealName(SealIn(file.name))) {
    if (const auto old = seal_name_.extract(0)) stale.push_back(old.mapped());
    seal_ = SealIn(seal_name_[0] = file.name);
  } else if (file.name == KeyName(KeyIn(file.name))) {
    key_ = KeyIn(file.name);
  }
}

void Spool::KeepKey(const std::string& key, std::function<void(bool)> done) {
  Queue(
      [this, key] {
        disk_.Append(KeyName(key), {});
        disk_.SyncFolder();
      },
      std::move(done));
}

void Spool::KeepSeal(const pb::SignedSeal& seal) {
  if (seal.seal() == seal_.seal() && seal.version() == seal_.version()) return;
  Queue([this, name = SealName(seal_ = seal)] { Label(seal_name_, 0, name); }, [](bool) {});
}

void Spool::KeepReceipt(const pb::Receipt& receipt) {
  const auto old = std::ranges::find(receipts_, receipt.stream(), &pb::Receipt::stream);
  if (old != receipts_.end()) {
    // A cluster that has been put back tells of less than it had acknowledged.
    if (old->cluster() == receipt.cluster() && old->next_sequence() > receipt.next_sequence())
      return;
    receipts_.erase(old);
  }
  receipts_.push_back(receipt);
  Queue([this, receipt] { Label(receipt_names_, receipt.stream(), ReceiptName(receipt)); },
        [](bool) {});
}

void Spool::DropReceipt(StreamId stream) {
  std::erase_if(receipts_, [&](const pb::Receipt& receipt) { return receipt.stream() == stream; });
  Queue(
      [this, stream] {
        if (const auto name = receipt_names_.extract(stream)) disk_.Remove(name.mapped());
      },
      [](bool) {});
}

void Spool::TrimReceipts() {
  while (receipts_.size() > kReceiptsKept) DropReceipt(receipts_[0].stream());
}

// If this fails, the next call makes a new file. The last by name is the latest.
void Spool::Label(std::map<StreamId, std::string>& names, StreamId stream,
                  const std::string& name) {
  const auto old = names.extract(stream);
  old ? disk_.Rename(old.mapped(), name) : disk_.Append(name, {});
  names[stream] = name;
}

// On a disk that can make no file, a count of what is being lost is worth the oldest receipt.
void Spool::WriteReckoning(StreamId stream, const std::string& name) try {
  Label(reckoning_names_, stream, name);
} catch (const Error&) {
  const auto oldest = std::ranges::min_element(
      receipt_names_, {}, [](const auto& entry) { return ReceiptIn(entry.second).progress(); });
  if (oldest == receipt_names_.end()) throw;
  disk_.Rename(oldest->second, name);
  receipt_names_.erase(oldest);
  reckoning_names_[stream] = name;
}

void Spool::Note(StreamId stream, const EarlyOffset& early, Task done) {
  Queue(
      [=, this, home = home_()] {
        noted_[stream] = early;
        unwritten_notes_[stream] = {early, home};
        WriteNote(stream);
      },
      [done = std::move(done)](bool) { done(); });
}

void Spool::NoteAgain() {
  Queue(
      [this, home = home_()] {
        for (const auto& [stream, early] : noted_) unwritten_notes_[stream] = {early, home};
        for (const auto& [stream, early] : noted_) WriteNote(stream);
      },
      [](bool) {});
}

// No batch goes to disk before its stream's note, whose version keeps older collectors from it.
void Spool::WriteNote(StreamId stream) {
  const auto note = unwritten_notes_.find(stream);
  if (note == unwritten_notes_.end()) return;
  const auto& [early, home] = note->second;
  WriteFile(DraftName(stream), {Bytes(EncodeNote(early, home))});
  disk_.Rename(DraftName(stream), NoteName(stream, early.measured));
  disk_.SyncFolder();
  unwritten_notes_.erase(note);
}

void Spool::Reckon(StreamId stream, const Reckoning& reckoning, Task done) {
  Queue(
      [this, stream, name = ReckoningName(stream, reckoning)] {
        WriteReckoning(stream, name);
        disk_.SyncFolder();
      },
      [done = std::move(done)](bool) { done(); });
}

void Spool::Write(const std::vector<QueuedBatch>& batches, std::optional<SpoolSegment> before,
                  std::function<void(std::optional<SpoolSegment>)> done) {
  if (before && before->bytes > std::min(kSmallFileBytes, reserve_bytes_ / 16)) before.reset();
  const auto segment = std::make_shared<SpoolSegment>();
  Queue(
      [=, this, reserve = reserve_bytes_] {
        std::vector<QueuedBatch> all = before ? ReadIfWhole(disk_, *before) : decltype(all)();
        all.insert(all.end(), batches.begin(), batches.end());
        *segment = {all[0].header.stream, all[0].header.sequence, all.back().header.sequence + 1};
        const std::vector<Bytes> parts = EncodeSegment(all);
        for (const Bytes& part : parts) segment->bytes += part.size();
        if (disk_.FreeBytes() < reserve + segment->bytes) throw Error("the disk is too full");
        WriteNote(segment->stream);
        WriteFile(SegmentName(*segment), parts);
      },
      [=, this](bool ok) {
        if (ok) bytes_ += Footprint(*segment);
        done(ok ? std::optional(*segment) : std::nullopt);
      });
}

void Spool::Read(const SpoolSegment& segment, std::function<void(std::vector<QueuedBatch>)> done,
                 int bad_reads) {
  const auto batches = std::make_shared<std::vector<QueuedBatch>>();
  const auto bad = std::make_shared<bool>();
  const auto dead = std::make_shared<bool>();
  const std::string name = SegmentName(segment);
  const auto reading = reading_.insert(reading_.end(), name);
  Run({[=, this, was_dead = dead_] {
         try {
           *batches = ReadSegment(disk_, segment);
         } catch (const Unreadable&) {
           *bad = true;
           *dead = HasShutDown(disk_);
           if (bad_reads < kMostBadReads && !(*dead && was_dead)) throw;
         } catch (const Error&) {
           *bad = *dead = HasShutDown(disk_);
           if (*dead ? bad_reads < kMostBadReads && !was_dead
                     : std::ranges::count(disk_.List(), name, &Disk::Entry::name) > 0)
             throw;
         }
       },
       [=, this](bool ok) {
         const bool removed = reading->empty();
         reading_.erase(reading);
         if (!ok) {
           return loop_.After(kReadPause,
                              [=, this] { Read(segment, done, *bad ? bad_reads + 1 : 0); });
         }
         dead_ = *dead;
         const uint64_t damaged = segment.end - segment.first - batches->size();
         if (damaged > 0 && !removed)
           Log("spool file {} is damaged (batches that cannot be read: {})", name, damaged);
         done(std::move(*batches));
       }});
}

void Spool::Remove(const SpoolSegment& segment) {
  bytes_ -= Footprint(segment);
  std::ranges::replace(reading_, SegmentName(segment), std::string());
  Queue([=, this] { disk_.Remove(SegmentName(segment)); }, [](bool) {});
}

void Spool::Forget(StreamId stream) {
  TrimReceipts();
  Queue(
      [=, this] {
        noted_.erase(stream);
        // No batch may come back after a power loss without the offset that it was sent with.
        disk_.SyncFolder();
        for (const bool measured : {false, true}) disk_.Remove(NoteName(stream, measured));
        disk_.Remove(DraftName(stream));
        unwritten_notes_.erase(stream);
        if (const auto name = reckoning_names_.extract(stream)) disk_.Remove(name.mapped());
      },
      [](bool) {});
}

void Spool::WriteFile(const std::string& name, const std::vector<Bytes>& parts) {
  try {
    disk_.Remove(name);
    disk_.Append(name, parts);
    disk_.Sync(name);
    disk_.SyncFolder();
  } catch (const Error&) {
    disk_.Remove(name);
    throw;
  }
}

void Spool::Queue(Task work, std::function<void(bool ok)> done) {
  jobs_.push_back({std::move(work), std::move(done)});
  if (jobs_.size() == 1) RunNext();
}

void Spool::RunNext() {
  Run({std::move(jobs_.front().work), [this](bool ok) {
         const auto done = std::move(jobs_.front().done);
         jobs_.pop_front();
         if (!jobs_.empty()) RunNext();
         done(ok);
       }});
}

void Spool::Run(Job job) {
  auto failure = std::make_shared<std::optional<std::string>>();
  loop_.Offload(
      kDiskJob,
      [work = std::move(job.work), failure] {
        try {
          work();
        } catch (const Error& error) {
          *failure = error.what();
        }
      },
      [this, failure, done = std::move(job.done)] {
        if (*failure && complaints_.Due(loop_.Steady())) Log("spool: {}", **failure);
        done(!*failure);
      });
}

}  // namespace stitch
