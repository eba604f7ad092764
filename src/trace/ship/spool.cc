#include "trace/ship/spool.h"

#include <charconv>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/core/version.h"
#include "base/core/wire.h"

namespace stitch {
namespace {

constexpr std::string_view kMagic = "STSPOOL";
constexpr uint8_t kVersion = 1;  // Raise it with the batch's, too.
constexpr uint64_t kBlockBytes = 4096;
constexpr size_t kMaxLengthBytes = 4;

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

WireWriter StartFile() {
  WireWriter writer;
  writer.Raw(kMagic);
  writer.Fixed(kVersion);
  return writer;
}

std::string EncodeNote(Nanos offset) {
  WireWriter writer = StartFile();
  writer.Fixed(offset);
  writer.Fixed(HashBytes(writer.view()));
  return writer.Take();
}

// Nothing if it is damaged. A sound note of another version is an Error: its stream's batches would
// otherwise pass for damaged ones, and be deleted.
std::optional<Nanos> DecodeNote(const std::string& name, std::string_view file) {
  if (file.size() < EncodeNote(0).size()) return std::nullopt;
  const std::string_view body = file.substr(0, file.size() - sizeof(uint64_t));
  if (WireReader(file.substr(body.size())).Fixed<uint64_t>() != HashBytes(body))
    return std::nullopt;
  WireReader in(body.substr(kMagic.size()));
  ExpectVersion(in, kVersion, "the spool file " + name);
  return in.Fixed<Nanos>();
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

Spool::Spool(Loop& loop, Disk& disk, uint64_t reserve_bytes)
    : loop_(loop), disk_(disk), reserve_bytes_(reserve_bytes) {
  std::vector<Disk::Entry> files = disk_.List();
  std::ranges::sort(files, {}, &Disk::Entry::name);
  for (const Disk::Entry& file : files) Adopt(file);
}

// Files that are not ours are left alone.
void Spool::Adopt(const Disk::Entry& file) {
  const StreamId stream = NameField(file.name, 0);
  const SpoolSegment segment{stream, NameField(file.name, 1), NameField(file.name, 2), file.size};
  const bool measured = file.name == NoteName(stream, true);
  if (file.name == SegmentName(segment)) {
    leftovers_[stream].segments.push_back(segment);
    bytes_ += Footprint(segment);
  } else if (measured || file.name == NoteName(stream, false)) {
    std::optional<EarlyOffset>& early = leftovers_[stream].early;
    const auto offset = DecodeNote(file.name, disk_.Read(file.name, 0, kBlockBytes).view());
    if (offset && (measured || !early)) early = {*offset, measured};
  }
}

void Spool::Note(StreamId stream, EarlyOffset early, Task done) {
  Queue(
      [=, this] { WriteFile(NoteName(stream, early.measured), {Bytes(EncodeNote(early.offset))}); },
      [done = std::move(done)](bool) { done(); });
}

void Spool::Write(const std::vector<QueuedBatch>& batches,
                  std::function<void(std::optional<SpoolSegment>)> done) {
  SpoolSegment segment{batches[0].header.stream, batches[0].header.sequence,
                       batches.back().header.sequence + 1};
  const std::vector<Bytes> parts = EncodeSegment(batches);
  for (const Bytes& part : parts) segment.bytes += part.size();
  Queue(
      [=, this] {
        if (disk_.FreeBytes() < reserve_bytes_ + segment.bytes) throw Error("the disk is too full");
        WriteFile(SegmentName(segment), parts);
      },
      [=, this](bool ok) {
        if (ok) bytes_ += Footprint(segment);
        done(ok ? std::optional(segment) : std::nullopt);
      });
}

void Spool::Read(const SpoolSegment& segment, std::function<void(std::vector<QueuedBatch>)> done) {
  auto batches = std::make_shared<std::vector<QueuedBatch>>();
  Queue(
      [=, this] {
        *batches = DecodeSegment(segment, disk_.Read(SegmentName(segment), 0, segment.bytes));
        if (const uint64_t damaged = segment.end - segment.first - batches->size()) {
          Log("spool file {} is damaged (batches that cannot be read: {})", SegmentName(segment),
              damaged);
        }
      },
      [=](bool) { done(std::move(*batches)); });
}

void Spool::Remove(const SpoolSegment& segment) {
  bytes_ -= Footprint(segment);
  Queue([=, this] { disk_.Remove(SegmentName(segment)); }, [](bool) {});
}

void Spool::Forget(StreamId stream) {
  Queue(
      [=, this] {
        // No batch may come back after a power loss without the offset that it was sent with.
        disk_.SyncFolder();
        for (const bool measured : {false, true}) disk_.Remove(NoteName(stream, measured));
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
  auto failure = std::make_shared<std::optional<std::string>>();
  loop_.Offload(
      Loop::Pool::kDisk,
      [work = std::move(jobs_.front().work), failure] {
        try {
          work();
        } catch (const Error& error) {
          *failure = error.what();
        }
      },
      [this, failure] {
        if (*failure && complaints_.Due(loop_.Steady())) Log("spool: {}", **failure);
        const auto done = std::move(jobs_.front().done);
        jobs_.pop_front();
        if (!jobs_.empty()) RunNext();
        done(!*failure);
      });
}

}  // namespace stitch
