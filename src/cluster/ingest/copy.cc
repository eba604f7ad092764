#include "cluster/ingest/copy.h"

#include <algorithm>
#include <ranges>

#include "base/core/error.h"
#include "cluster/control/gaps.h"
#include "cluster/ingest/checkpoint.h"

namespace stitch {
namespace {

// The open windows that a checkpoint lists, or nothing if one is not among `found`.
std::optional<std::map<Window, Location>> SpilledWindows(const pb::CheckpointHead& head,
                                                         const std::map<Window, Location>& found,
                                                         Window sealed_before) {
  std::map<Window, Location> windows;
  for (const pb::CheckpointHead::Run& run : head.spilled()) {
    for (Window window = std::max(run.begin(), sealed_before); window < run.end(); ++window) {
      const auto at = found.find(window);
      if (at == found.end()) return std::nullopt;
      windows.insert(*at);
    }
  }
  return windows;
}

}  // namespace

Copy::Copy(Storage& storage, const pb::Tenure& tenure, const Remains& remains, Window sealed_before)
    : storage_(storage), record_owner_(RecordOwner(tenure)), sealed_before_(sealed_before) {
  *checkpoint_.mutable_mark() = tenure.start();
  checkpoint_.set_next_window(SlicedFrom(tenure));
  for (const auto& [rank, checkpoint] : std::views::reverse(remains.checkpoints)) {
    if (auto windows = SpilledWindows(checkpoint.first, remains.windows, sealed_before)) {
      windows_ = std::move(*windows);
      Rebase(checkpoint.first, checkpoint.second);
      break;
    }
  }
  while (remains.batches.contains(received().next_sequence())) {
    const auto& [header, location] = remains.batches.at(received().next_sequence());
    Push({.location = location}, header);
  }
  durable_ = batches_.size();
}

const pb::Mark& Copy::MarkAt(uint64_t sequence) const {
  if (sequence <= base().next_sequence() || batches_.empty()) return base();
  return batches_[std::min(sequence - base().next_sequence(), batches_.size()) - 1].after;
}

pb::Holdings Copy::holdings() const {
  pb::Holdings holdings;
  holdings.set_next_sequence(durable().next_sequence());
  holdings.set_checkpoint(checkpoint_location_.segment ? RankOf(checkpoint_) : 0);
  holdings.set_windows_before(windows_before_);
  return holdings;
}

void Copy::Write(RecordLog& log, int64_t index, Bytes payload, RecordLog::Stored stored) {
  ++writes_;
  log.Append({record_owner_, index}, std::move(payload),
             [this, alive = shared_from_this(), stored = std::move(stored)](auto location) {
               stored(std::move(location));
               if (--writes_ == 0) {
                 for (const Task& task : std::exchange(settled_, {})) task();
               }
               on_change();
             });
}

void Copy::Push(Blob blob, const BatchHeader& header) {
  StoredBatch batch{std::move(blob)};
  batch.after.set_next_sequence(header.sequence + 1);
  batch.after.set_next_event(header.first_event + header.events);
  batch.after.set_events(received().events() + header.events);
  batch.after.mutable_lost()->Assign(header.lost.begin(), header.lost.end());
  batch.after.set_missed_switches(header.missed_switches);
  batch.after.set_blind(header.blind);
  batch.after.set_batch_version(header.version);
  batch.after.set_last(header.last);
  batch.after.set_progress(header.progress + header.clock_offset);
  if (!batches_.empty())
    batch.bytes_before = batches_.back().bytes_before + batches_.back().blob.size();
  cached_bytes_ += batch.blob.cached.size();
  batches_.push_back(std::move(batch));
}

void Copy::AddBatch(Bytes batch, const BatchHeader& header) {
  STITCH_CHECK(header.sequence == received().next_sequence());
  Push({batch}, header);
  Write(storage_.batches, header.sequence, std::move(batch),
        std::bind_front(&Copy::BatchStored, this, header.sequence, attempt_));
}

void Copy::BatchStored(uint64_t sequence, uint64_t attempt, std::optional<Location> location) {
  if (attempt != attempt_ || sequence != durable().next_sequence()) return;
  if (!location) {
    ++attempt_;
    for (; batches_.size() > durable_; batches_.pop_back()) Uncache(batches_.back());
    return;
  }
  StoredBatch& batch = batches_[durable_++];
  batch.blob.location = std::move(*location);
  if (sequence < cache_from_) Uncache(batch);
}

void Copy::Accept(const pb::Chunk& chunk, std::vector<Bytes> parts, Task done) {
  ForgetWindows(chunk.sealed_before());
  try {
    if (chunk.checkpoint() || !chunk.windows().empty()) {
      AcceptSliced(chunk, std::move(parts));
    } else {
      AcceptBatches(parts);
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the holdings show what to send again.
  }
  if (writes_ == 0) return done();
  settled_.push_back(std::move(done));
}

void Copy::AcceptBatches(const std::vector<Bytes>& batches) {
  for (const Bytes& batch : batches) {
    const BatchHeader header = ReadBatchHeader(batch.view());
    if (header.sequence == received().next_sequence()) AddBatch(batch, header);
  }
}

void Copy::AcceptSliced(const pb::Chunk& chunk, std::vector<Bytes> parts) {
  if (std::ssize(parts) != chunk.windows_size() + chunk.checkpoint() ||
      chunk.windows_from() > std::max(windows_before_, sealed_before_)) {
    return;
  }
  const Bytes checkpoint = chunk.checkpoint() ? parts.back() : Bytes();
  if (chunk.checkpoint()) DecodeCheckpoint(checkpoint.view());
  if (chunk.windows().empty()) return StoreCheckpoint(checkpoint);
  auto intact = std::make_shared<bool>(true);
  for (int i = 0; i < chunk.windows_size(); ++i) {
    const Window window = chunk.windows(i);
    const Bytes then = i + 1 == chunk.windows_size() ? checkpoint : Bytes();
    Write(storage_.windows, window, parts[i], [=, this](std::optional<Location> location) {
      *intact &= location.has_value();
      if (!*intact) return;
      if (window >= sealed_before_) windows_.emplace(window, *location);
      windows_before_ = std::max(windows_before_, window + 1);
      if (!then.empty()) StoreCheckpoint(then);
    });
  }
}

void Copy::StoreCheckpoint(const Bytes& bytes) {
  const pb::CheckpointHead head = DecodeCheckpoint(bytes.view()).head;
  Write(storage_.checkpoints, RankOf(head), bytes, [this, head](std::optional<Location> location) {
    if (location && RankOf(head) > holdings().checkpoint()) Rebase(head, *location);
  });
}

void Copy::Rebase(pb::CheckpointHead head, Location location) {
  const uint64_t sequence = head.mark().next_sequence();
  while (!batches_.empty() && batches_.front().after.next_sequence() <= sequence) {
    Uncache(batches_.front());
    batches_.pop_front();
    durable_ -= durable_ > 0;
  }
  windows_before_ = std::max(windows_before_, head.next_window());
  checkpoint_ = std::move(head);
  checkpoint_location_ = std::move(location);
  parked_ = checkpoint_location_.segment->stem.starts_with(kParkedLog);
}

void Copy::Park() {
  if (!checkpoint_location_.segment || !batches_.empty() || std::exchange(parked_, true)) return;
  const auto move = [this, alive = shared_from_this(),
                     rank = RankOf(checkpoint_)](std::vector<Bytes> loaded) {
    Write(storage_.parked, rank, loaded[0], [this, rank](std::optional<Location> location) {
      if (rank != RankOf(checkpoint_)) return;
      parked_ = location.has_value();
      if (location) checkpoint_location_ = std::move(*location);
    });
  };
  storage_.Load({{.location = checkpoint_location_}}, move);
}

Copy::Parcel Copy::Beyond(const pb::Holdings& other, uint64_t bytes) const {
  Parcel parcel;
  parcel.chunk.set_sealed_before(sealed_before_);
  // Batches go first, since an acknowledgement may be waiting for them.
  if (other.next_sequence() >= base().next_sequence()) {
    parcel.blobs = Batches(other.next_sequence(), UINT64_MAX, bytes);
  }
  if (!parcel.blobs.empty() || other.checkpoint() >= holdings().checkpoint()) return parcel;

  parcel.chunk.set_windows_from(other.windows_before());
  uint64_t size = 0;
  for (auto at = windows_.lower_bound(other.windows_before());
       at != windows_.end() && at->first < checkpoint_.next_window(); ++at) {
    if (size >= bytes) return parcel;
    size += at->second.size;
    parcel.chunk.add_windows(at->first);
    parcel.blobs.push_back({.location = at->second});
  }
  parcel.chunk.set_checkpoint(true);
  parcel.blobs.push_back({.location = checkpoint_location_});
  return parcel;
}

std::vector<Blob> Copy::Batches(uint64_t begin, uint64_t end, uint64_t bytes) const {
  STITCH_CHECK(begin >= base().next_sequence());
  std::vector<Blob> blobs;
  uint64_t size = 0;
  for (uint64_t at = begin; at < std::min(end, received().next_sequence()) && size < bytes; ++at) {
    size += blobs.emplace_back(batches_[at - base().next_sequence()].blob).size();
  }
  return blobs;
}

uint64_t Copy::BytesFrom(uint64_t sequence) const {
  const uint64_t index = sequence - std::min(sequence, base().next_sequence());
  if (index >= batches_.size()) return 0;
  return batches_.back().bytes_before + batches_.back().blob.size() - batches_[index].bytes_before;
}

void Copy::ForgetWindows(Window sealed_before) {
  sealed_before_ = std::max(sealed_before_, sealed_before);
  windows_.erase(windows_.begin(), windows_.lower_bound(sealed_before_));
}

void Copy::CacheFrom(uint64_t sequence) {
  const uint64_t first = base().next_sequence();
  for (uint64_t at = std::max(cache_from_, first); at < std::min(sequence, first + durable_);
       ++at) {
    Uncache(batches_[at - first]);
  }
  cache_from_ = sequence;
}

void Copy::Uncache(StoredBatch& batch) {
  cached_bytes_ -= std::exchange(batch.blob.cached, {}).size();
}

}  // namespace stitch
