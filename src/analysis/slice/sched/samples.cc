#include "analysis/slice/sched/samples.h"

#include <algorithm>
#include <ranges>

namespace stitch::slice {
namespace {

constexpr size_t kMaxSamples = 8192;
constexpr size_t kLookBack = 16;
constexpr size_t kMaxCollectors = 1024;
// Not all of a collector's functions are known, so a sample in one outweighs so many others.
constexpr int kInCollector = 2;
constexpr int kHighestScore = 16;

}  // namespace

void Samples::Add(const Event& event, Id thread, bool serving) {
  const Nanos asleep =
      event.op == Op::kSleep ? std::max<Nanos>(event.position, 1) * kMicrosecond : 0;
  const Sample sample{
      event.time - asleep,
      event.time,
      thread,
      event.object,
      event.flags < kReasonNames.size() ? static_cast<Reason>(event.flags) : Reason::kNone,
      serving};
  // The kernel's half of a sleep's stack comes first, with only a reason.
  for (Sample& earlier :
       samples_ | std::views::reverse | std::views::take(asleep != 0 ? kLookBack : 0)) {
    if (earlier.thread == thread && earlier.stack == 0 && earlier.begin < earlier.end &&
        std::abs(earlier.begin - sample.begin) < 2 * kMicrosecond) {
      earlier.stack = sample.stack;
      return;
    }
  }
  if (asleep == 0) Score(sample);
  if (samples_.size() == kMaxSamples) Drop(kMaxSamples / 4);
  samples_.push_back(sample);
}

void Samples::Score(const Sample& sample) {
  const bool collects = sample.reason == Reason::kGarbageCollection;
  const auto at = std::ranges::lower_bound(collectors_, sample.thread, {}, &Collector::thread);
  if (at != collectors_.end() && at->thread == sample.thread) {
    at->score = std::min(at->score + (collects ? kInCollector : -1), kHighestScore);
    if (at->score == 0) collectors_.erase(at);
  } else if (collects) {
    collectors_.insert(at, {sample.thread, kInCollector});
    if (collectors_.size() > kMaxCollectors) collectors_.erase(collectors_.begin());
  }
}

bool Samples::IsCollector(Id thread) const {
  return std::ranges::binary_search(collectors_, thread, {}, &Collector::thread);
}

std::span<const Sample> Samples::Between(Nanos begin, Nanos end) const {
  if (samples_.empty() || samples_.back().end < begin) return {};
  const auto first = samples_.begin() + (bookmark_.LastBefore(samples_, begin, &Sample::end) + 1);
  if (first->end > end) return {};
  return {first, std::ranges::upper_bound(first, samples_.end(), end, {}, &Sample::end)};
}

void Samples::Forget(Nanos time) {
  Drop(std::ranges::lower_bound(samples_, time, {}, &Sample::end) - samples_.begin());
}

void Samples::Drop(size_t count) {
  samples_.erase(samples_.begin(), samples_.begin() + count);
  dropped_ += count;
  if (dropped_ <= samples_.size()) return;
  places_.clear();
  dropped_ = indexed_ = 0;
}

std::span<const uint32_t> Samples::PlacesOf(Id thread) {
  for (indexed_ = std::max(indexed_, dropped_); indexed_ - dropped_ < samples_.size(); ++indexed_)
    places_[samples_[indexed_ - dropped_].thread].push_back(indexed_);
  const auto found = places_.find(thread);
  if (found == places_.end()) return {};
  auto& places = found->second;
  if (!places.empty() && places.front() < dropped_)
    places.erase(places.begin(), std::ranges::lower_bound(places, dropped_));
  return places;
}

}  // namespace stitch::slice
