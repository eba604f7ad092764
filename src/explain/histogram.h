#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <cstdint>

#include "base/time.h"
#include "base/wire.h"

namespace stitch {

// Counts of latencies, in sixteen buckets for each doubling.
class Histogram {
 public:
  static constexpr int BucketOf(Nanos latency) {
    const auto value = static_cast<uint64_t>(std::max<Nanos>(latency, 0));
    const int shift = std::max(static_cast<int>(std::bit_width(value)) - 5, 0);
    return 16 * shift + static_cast<int>(value >> shift);
  }
  static constexpr Nanos LowerBound(int bucket) {
    return bucket < 32 ? bucket : Nanos{16 + bucket % 16} << (bucket / 16 - 1);
  }

  void Add(Nanos latency) { ++counts_[BucketOf(latency)]; }
  Histogram& operator+=(const Histogram& other) {
    for (const auto& [bucket, count] : other.counts_) counts_[bucket] += count;
    return *this;
  }
  const boost::container::flat_map<int, uint64_t>& counts() const { return counts_; }

  uint64_t CountFrom(int first_bucket) const {
    uint64_t total = 0;
    for (auto at = counts_.lower_bound(first_bucket); at != counts_.end(); ++at)
      total += at->second;
    return total;
  }
  uint64_t Count() const { return CountFrom(0); }
  // Interpolated within its bucket; 0 if there are no counts.
  Nanos Percentile(double percentile) const {
    double rank = static_cast<double>(Count()) * percentile / 100;
    for (const auto& [bucket, count] : counts_) {
      if (count > 0 && rank <= static_cast<double>(count)) {
        const auto width = static_cast<double>(Nanos{1} << std::max(bucket / 16 - 1, 0));
        return LowerBound(bucket) + static_cast<Nanos>((width - 1) * rank / count);
      }
      rank -= static_cast<double>(count);
    }
    return counts_.empty() ? 0 : LowerBound(counts_.rbegin()->first);
  }

  void Encode(WireWriter& out) const {
    out.Varint(counts_.size());
    for (const auto& [bucket, count] : counts_) {
      out.Varint(bucket);
      out.Varint(count);
    }
  }
  static Histogram Decode(WireReader& in) {
    Histogram histogram;
    for (size_t left = in.Count(); left > 0; --left) {
      const auto bucket = static_cast<int>(std::min<uint64_t>(in.Varint(), BucketOf(INT64_MAX)));
      histogram.counts_[bucket] += in.Varint();
    }
    return histogram;
  }

 private:
  boost::container::flat_map<int, uint64_t> counts_;
};

}  // namespace stitch
