#include "query/answers/selected_windows.h"

#include <utility>

namespace stitch {

std::shared_ptr<const SelectedWindows::Sums> SelectedWindows::Find(const Key& key) {
  const std::lock_guard lock(mutex_);
  if (const auto found = kept_[0].find(key); found != kept_[0].end()) return found->second;
  const auto older = kept_[1].extract(key);
  if (!older) return nullptr;
  Add(key, older.mapped());
  return older.mapped();
}

void SelectedWindows::Keep(const Key& key, std::shared_ptr<const Sums> sums) {
  const std::lock_guard lock(mutex_);
  Add(key, std::move(sums));
}

void SelectedWindows::Add(const Key& key, std::shared_ptr<const Sums> sums) {
  constexpr size_t kBytesOfAHistogram = 1024;
  bytes_ += sizeof(Key) + sizeof(Sums) + sums->summary.capacity();
  for (const auto& entry : sums->info.head.latencies.EntriesOf(kAllTraffic))
    bytes_ += kBytesOfAHistogram * (1 + entry.endpoints.size());
  kept_[0][key] = std::move(sums);
  if (2 * bytes_ < kMostBytes) return;
  kept_[1] = std::exchange(kept_[0], {});
  bytes_ = 0;
}

}  // namespace stitch
