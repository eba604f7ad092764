// Skeletons as they are sent and stored: docs/formats/skeletons.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <string>

#include "analysis/graph/skeleton.h"

namespace stitch::linking {

class SkeletonWriter {
 public:
  // Ids rise. `ranges` and `segments` stand for those that would follow it in memory.
  void Add(const Skeleton& skeleton, std::span<const Skeleton::Call> ranges,
           std::span<const Skeleton::Segment> segments);
  void Add(const Skeleton& skeleton) { Add(skeleton, skeleton.ranges(), skeleton.segments()); }

  void AppendTo(WireWriter& out) const;

 private:
  template <size_t kWords>
  using Dictionary = absl::flat_hash_map<std::array<uint64_t, kWords>, uint32_t>;

  WireWriter out_;
  size_t record_bytes_ = 0;
  Dictionary<sizeof(Skeleton::Traits) / 8> traits_;
  Dictionary<2> connections_;
  uint32_t id_ = 0;
  Nanos start_ = 0;
};

// Reads what AppendTo wrote, as records for ForEachSkeleton. Throws Error.
std::string ReadSkeletons(WireReader& in);

}  // namespace stitch::linking
