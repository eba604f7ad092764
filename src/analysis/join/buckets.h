#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace stitch::join {

// Items grouped by the low bits of a key, with one counting sort. It is built once and never
// changed, which makes it several times cheaper than a hash table of lists.
template <typename T>
class Buckets {
 public:
  Buckets() = default;

  // Keys below `distinct` never share a bucket.
  template <typename KeyOf>
  Buckets(std::span<const T> items, size_t distinct, KeyOf key_of)
      : mask_(std::bit_ceil(distinct) - 1), starts_(mask_ + 3), items_(items.size()) {
    for (const T& item : items) ++starts_[(key_of(item) & mask_) + 2];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (const T& item : items) items_[starts_[(key_of(item) & mask_) + 1]++] = item;
  }

  // Holds every item with this key, in their first order, and maybe others.
  std::span<T> operator[](uint64_t key) { return Cut(std::span(items_), key); }
  std::span<const T> operator[](uint64_t key) const { return Cut(std::span(items_), key); }

  // For a later look-up: first the one, and some time after it the other.
  void PrefetchIndex(uint64_t key) const { __builtin_prefetch(&starts_[key & mask_]); }
  void PrefetchItems(uint64_t key) const { __builtin_prefetch((*this)[key].data()); }

  // Lets `edit` rewrite each bucket of several items. It returns how many of the first to keep.
  template <typename Edit>
  void EditEach(Edit edit) {
    uint32_t kept = 0;
    for (size_t key = 0; key <= mask_; ++key) {
      const std::span<T> bucket = (*this)[key];
      const size_t keep = bucket.size() > 1 ? edit(bucket) : bucket.size();
      if (kept != starts_[key]) std::copy_n(bucket.begin(), keep, items_.begin() + kept);
      starts_[key] = kept;
      kept += keep;
    }
    starts_[mask_ + 1] = kept;
    items_.resize(kept);
  }

  std::span<const T> items() const { return items_; }
  size_t MemoryBytes() const { return items_.capacity() * sizeof(T) + starts_.capacity() * 4; }

 private:
  template <typename Span>
  Span Cut(Span all, uint64_t key) const {
    const uint32_t* start = &starts_[key & mask_];
    return all.subspan(start[0], start[1] - start[0]);
  }

  size_t mask_ = 0;
  std::vector<uint32_t> starts_ = {0, 0};
  std::vector<T> items_;
};

}  // namespace stitch::join
