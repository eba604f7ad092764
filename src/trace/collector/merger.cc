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

// A counting sort into a bucket or two per event leaves nearly nothing out of order, and unlike a
// heap of the CPUs' runs it has no branches that the processor cannot foresee.
std::span<Event> Merger::Release(std::span<const Event> pending, Nanos until) {
  const Nanos first = std::exchange(released_, until);
  const Nanos length = std::max<Nanos>(until - first, 0);
  const int shift = std::bit_width(static_cast<uint64_t>(length) / (2 * pending.size() + 1));
  const auto bucket_of = [=](const Event& event) {
    return std::clamp<Nanos>(event.time - first, 0, length) >> shift;
  };
  buckets_.assign((length >> shift) + 1, 0);
  if (sorted_.size() < pending.size()) sorted_.resize(pending.size());
  const std::span<Event> all(sorted_.data(), pending.size());
  uint32_t* const buckets = buckets_.data();
  for (size_t index = 0; index < pending.size(); ++index) {
    __builtin_prefetch(&all[index], 1);  // It has been out of use for a whole poll.
    ++buckets[bucket_of(pending[index])];
  }
  std::vector<std::span<Event>> crowded;
  uint32_t start = 0;
  for (uint32_t& bucket : buckets_) {
    if (bucket > kCrowded) crowded.push_back(all.subspan(start, bucket));
    const uint32_t size = std::exchange(bucket, start);
    start += size;
  }
  for (const Event& event : pending) all[buckets[bucket_of(event)]++] = event;
  for (const std::span<Event> burst : crowded) {
    if (!std::ranges::is_sorted(burst, {}, &Event::time))
      std::ranges::stable_sort(burst, {}, &Event::time);
  }
  InsertionSort(all);
  const auto due_end = std::ranges::lower_bound(all, until, {}, &Event::time);
  held_ = {due_end, all.end()};
  return {all.begin(), due_end};
}

}  // namespace stitch
