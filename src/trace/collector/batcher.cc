#include "trace/collector/batcher.h"

#include <algorithm>
#include <numeric>

#include "trace/event/cadence.h"

namespace stitch {
namespace {

// Even with the longest names and events that do not compress, these fit in kMaxBatchBytes.
constexpr size_t kFullEvents = 1 << 16;
constexpr size_t kFullDefinitions = 2000;

}  // namespace

Batcher::Batcher(const BatchHeader& first, Catalog& catalog, BatchSink sink)
    : catalog_(catalog), sink_(std::move(sink)), batch_{first}, start_(first.begin) {
  batch_.header.progress = first.begin;
}

void Batcher::CountLoss(const LossCounts& lost) {
  std::ranges::transform(untold_, lost, untold_.begin(), std::plus());
}

void Batcher::TellLoss() {
  LossCounts& told = batch_.header.lost;
  std::ranges::transform(told, std::exchange(untold_, {}), told.begin(), std::plus());
}

uint64_t Batcher::lost() const {
  return std::reduce(batch_.header.lost.begin(), batch_.header.lost.end(), dropped_) +
         std::reduce(untold_.begin(), untold_.end());
}

void Batcher::OpenHole(Nanos begin, Nanos end, Loss reason) {
  hole_begin_ = hole_end_ == 0 ? begin : std::min(hole_begin_, begin);
  hole_end_ = end;
  hole_reason_ = reason;
}

void Batcher::Add(std::span<const Event> events, Nanos progress) {
  while (!events.empty()) {
    if (hole_end_ == 0) events = events.subspan(AppendPlain(events));
    if (events.empty()) break;
    const Event& event = events.front();
    events = events.subspan(1);
    if (event.time < start_) continue;
    if (hole_end_ != 0 && event.time >= hole_begin_) {
      if (event.time <= hole_end_) {
        ++untold_[static_cast<size_t>(hole_reason_)];
        continue;
      }
      CloseHole();
    }
    Append(event);
  }
  if (hole_end_ != 0 && progress > hole_end_) CloseHole();
  // A reader must not take the start of a hole for a quiet time.
  if (hole_end_ != 0 && progress > hole_begin_) Append({.time = progress, .type = Type::kGap});
  if (hole_end_ == 0) TellLoss();
  batch_.header.progress = std::max(batch_.header.progress, progress);
}

void Batcher::CutIfDue(Nanos clock_offset) {
  const BatchHeader& header = batch_.header;
  if (BatchIsDue(header.begin, header.progress, clock_offset, batch_.events.size())) Cut();
}

void Batcher::CloseHole() { Append({.time = std::exchange(hole_end_, 0), .type = Type::kGap}); }

// Most events need nothing but a copy. Returns how many of the first ones were of that kind.
size_t Batcher::AppendPlain(std::span<const Event> events) {
  if (events.front().time < batch_.header.progress) return 0;
  events = events.first(std::min(events.size(), kFullEvents - batch_.events.size()));
  const Nanos period_end = period_end_;
  const auto end = std::ranges::find_if(events, [&](const Event& event) {
    return event.time >= period_end || catalog_.NeedsIntroduction(event);
  });
  if (end != events.begin()) batch_.header.progress = end[-1].time;
  batch_.events.insert(batch_.events.end(), events.begin(), end);
  return end - events.begin();
}

void Batcher::Append(const Event& next) {
  if (batch_.events.size() >= kFullEvents ||
      batch_.threads.size() + batch_.objects.size() >= kFullDefinitions)
    Cut();
  Event& event = batch_.events.emplace_back(next);
  // Clocks of two CPUs may disagree by a hair.
  event.time = batch_.header.progress = std::max(event.time, batch_.header.progress);
  if (event.time >= period_end_ || event.type == Type::kGap) {
    period_end_ = (event.time / kDefinitionPeriod + 1) * kDefinitionPeriod;
    catalog_.ForgetWhatWasSent();
  }
  if (event.type == Type::kGap) {
    ++gaps_;
    TellLoss();
  }
  catalog_.Introduce(event, batch_);
}

void Batcher::Close() {
  TellLoss();
  batch_.header.last = true;
  Cut();
}

void Batcher::Cut() {
  catalog_.AddChanges(kFullDefinitions, batch_);
  const uint64_t events = batch_.events.size() - std::exchange(gaps_, 0);
  if (!sink_(EncodeBatch(batch_, files_))) {
    dropped_ += events;
    catalog_.ForgetWhatWasSent();
  }
  BatchHeader& header = batch_.header;
  ++header.sequence;
  header.first_event += events;
  header.begin = header.progress;
  batch_.threads.clear();
  batch_.objects.clear();
  batch_.events.clear();
}

}  // namespace stitch
