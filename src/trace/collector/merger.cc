#include "trace/collector/merger.h"

#include <algorithm>
#include <bit>

#include <utility>

namespace stitch {
namespace {

// Above this a bucket is a burst, for which insertion would be slow.
constexpr uint32_t kCrowded = 32;

void InsertionSort(std::span<Event> events) {
  for (size_t next = 1; next < events.size(); ++next) {
    if (events[next - 1].time <= events[next].time) continue;
    const Event event = events[next];
    size_t at = next;
    for (; at > 0 && events[at - 1].time > event.time; --at) events[at] = events[at - 1];
    events[at] = event;
  }
}

}  // namespace

// A counting sort into a few buckets per event leaves nearly nothing out of order, and unlike a
// heap of the CPUs' runs it has no branches that the processor cannot foresee.
std::span<Event> Merger::Release(Nanos until) {
  if (pending_.empty()) return {};
  Nanos first = pending_[0].time, last = first;
  for (const Event& event : pending_) {
    first = std::min(first, event.time);
    last = std::max(last, event.time);
  }
  const int shift = std::bit_width((last - first) / (4 * pending_.size()));
  buckets_.assign(((last - first) >> shift) + 1, 0);
  for (const Event& event : pending_) ++buckets_[(event.time - first) >> shift];
  std::vector<std::span<Event>> crowded;
  if (sorted_.size() < pending_.size()) sorted_.resize(pending_.size());
  const std::span<Event> all(sorted_.data(), pending_.size());
  uint32_t start = 0;
  for (uint32_t& bucket : buckets_) {
    if (bucket > kCrowded) crowded.push_back(all.subspan(start, bucket));
    const uint32_t size = std::exchange(bucket, start);
    start += size;
  }
  for (const Event& event : pending_) all[buckets_[(event.time - first) >> shift]++] = event;
  for (const std::span<Event> burst : crowded) std::ranges::stable_sort(burst, {}, &Event::time);
  InsertionSort(all);
  const auto due_end = std::ranges::lower_bound(all, until, {}, &Event::time);
  pending_.assign(due_end, all.end());
  return {all.begin(), due_end};
}

}  // namespace stitch
