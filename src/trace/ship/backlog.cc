#include "trace/ship/backlog.h"

namespace stitch {
namespace {

// A file is read back whole.
constexpr size_t kFileBytes = 2 << 20;
// Beyond so many files, small ones are joined, or an idle host would use up the disk's inodes.
constexpr size_t kFewFiles = 32;

bool IsOwed(const SpoolSegment& segment, const pb::Debt& debt) {
  return segment.first < debt.before() && debt.first() < segment.end;
}

}  // namespace

Backlog::Backlog(Spool* spool, uint64_t& memory_bytes, Task changed)
    : spool_(spool), memory_bytes_(memory_bytes), changed_(std::move(changed)) {}

Backlog::Extent Backlog::Through(const QueuedBatch& batch) {
  return {batch.header.first_event + batch.header.events, batch.header.last};
}

void Backlog::Adopt(const Leftover& leftover) {
  for (const SpoolSegment& segment : leftover.segments) files_.push_back({segment});
  if (!files_.empty()) next_sequence_ = files_.front().segment.first;
  // If the first files are gone, that is damage, unless the cluster has their batches.
  if (leftover.reckoning) {
    next_sequence_ = leftover.reckoning->acknowledged_batches;
    Acknowledge(next_sequence_);
  }
}

void Backlog::Add(QueuedBatch batch, Nanos now) {
  memory_bytes_ += batch.bytes.size();
  fresh_.push_back(std::move(batch));
  arrivals_.push_back(now);
  Acknowledge(next_sequence_);
}

void Backlog::Acknowledge(uint64_t sequence) {
  next_sequence_ = std::max(next_sequence_, sequence);
  if (next_sequence_ >= passed_over_.first)
    next_sequence_ = std::max(next_sequence_, std::exchange(passed_over_, {}).second);
  for (; !spent_.empty() && spent_.front().segment.end <= next_sequence_; spent_.pop_front()) {
    acknowledged_ = spent_.front().extent;
    Release(spent_.front());
  }
  for (; !files_.empty() && files_.front().segment.end <= next_sequence_; files_.pop_front()) {
    acknowledged_ = files_.front().extent;
    Release(files_.front());
    loaded_.reset();
  }
  while (loaded_ && !loaded_->empty() && loaded_->front().header.sequence < next_sequence_) {
    acknowledged_ = Through(loaded_->front());
    loaded_->pop_front();
  }
  if (loaded_ && loaded_->empty()) {
    spent_.push_back(files_.front());
    files_.pop_front();
    loaded_.reset();
  }
  for (; !fresh_.empty() && fresh_.front().header.sequence < next_sequence_; PopFresh()) {
    acknowledged_ = Through(fresh_.front());
  }
}

void Backlog::Clear() {
  for (const File& file : std::exchange(spent_, {})) Release(file);
  for (const File& file : std::exchange(files_, {})) Release(file);
  loaded_.reset();
  while (!fresh_.empty()) PopFresh();
}

void Backlog::Release(const File& file) {
  const bool owed = std::ranges::any_of(debts_, std::bind_front(IsOwed, file.segment));
  owed ? kept_.push_back(file) : spool_->Remove(file.segment);
}

void Backlog::Keep(const Debts& debts) {
  debts_ = debts;
  for (const File& file : std::exchange(kept_, {})) Release(file);
}

bool Backlog::Rewind(const pb::Debt& debt) {
  std::deque<File> owed;
  for (const File& file : std::exchange(kept_, {}))
    (IsOwed(file.segment, debt) ? owed : kept_).push_back(file);
  if (owed.empty()) return false;
  std::ranges::sort(owed, {}, [](const File& file) { return file.segment.first; });
  passed_over_ = {owed.back().segment.end, next_sequence_};
  next_sequence_ = owed.front().segment.first;
  for (auto* earlier : {&spent_, &owed}) {
    files_.insert(files_.begin(), earlier->begin(), earlier->end());
    earlier->clear();
  }
  loaded_.reset();
  acknowledged_ = {};
  return true;
}

uint64_t Backlog::size() const {
  if (!fresh_.empty()) return fresh_.back().header.sequence + 1 - next_sequence_;
  return files_.empty() ? 0 : files_.back().segment.end - next_sequence_;
}

void Backlog::PopFresh() {
  memory_bytes_ -= fresh_.front().bytes.size();
  fresh_.pop_front();
  arrivals_.pop_front();
}

void Backlog::Spill(Nanos before) {
  spill_before_ = std::max(spill_before_, before);
  if (spool_ == nullptr || spilling_ || fresh_.empty() || arrivals_.front() >= spill_before_)
    return;
  std::vector<QueuedBatch> batches;
  for (size_t bytes = 0; bytes < kFileBytes && batches.size() < fresh_.size();) {
    bytes += batches.emplace_back(fresh_[batches.size()]).bytes.size();
  }
  spilling_ = true;
  const auto newest =
      files_.size() < kFewFiles ? std::nullopt : std::optional(files_.back().segment);
  spool_->Write(batches, newest, [this, extent = Through(batches.back())](auto segment) {
    spilling_ = false;
    refused_ = !segment;
    if (segment) Spilled(*segment, extent);
    changed_();
  });
}

void Backlog::Spilled(const SpoolSegment& segment, Extent extent) {
  const auto written = [&] { return !fresh_.empty() && fresh_[0].header.sequence < segment.end; };
  if (written()) {
    // The first file may be being read, and goes when it is acknowledged.
    if (files_.size() > 1 && files_.back().segment.first == segment.first) {
      spool_->Remove(files_.back().segment);
      files_.pop_back();
    }
    files_.push_back({segment, extent});
  } else {
    spool_->Remove(segment);
  }
  while (written()) PopFresh();
  Spill(spill_before_);
}

const std::deque<QueuedBatch>* Backlog::Oldest() {
  if (files_.empty()) return &fresh_;
  if (loaded_) return &*loaded_;
  if (!loading_) Load();
  return nullptr;
}

void Backlog::Load() {
  loading_ = true;
  const SpoolSegment segment = files_.front().segment;
  spool_->Read(segment, [this, end = segment.end](std::vector<QueuedBatch> batches) {
    loading_ = false;
    if (!files_.empty() && files_.front().segment.end == end) {
      Extent& extent = files_.front().extent;
      if (!batches.empty()) extent.events = std::max(extent.events, Through(batches.back()).events);
      loaded_.emplace(batches.begin(), batches.end());
      Acknowledge(next_sequence_);
    }
    changed_();
  });
}

}  // namespace stitch
