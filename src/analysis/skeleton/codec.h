// Skeletons as they are sent and stored: docs/formats/skeletons.md.
#pragma once

#include <string>

#include "analysis/explain/hash_index.h"
#include "analysis/graph/skeleton.h"

namespace stitch::linking {

class SkeletonWriter {
 public:
  void Reserve(size_t bytes) { out_.Open(bytes); }
  // Ids rise. `ranges` are for CallRange::Decode, and stand for those that would follow in memory.
  void Add(const Skeleton& skeleton, std::string_view ranges);
  void Add(const Skeleton& skeleton);

  size_t size() const { return out_.size(); }
  void AppendTo(WireWriter& out) const;

 private:
  WireWriter out_;
  WireWriter ranges_;
  size_t count_ = 0;
  size_t range_count_ = 0;  // Or a few more.
  HashIndex<> guises_;      // Their numbers.
  uint32_t guises_count_ = 0;
  uint32_t id_ = 0;
  Nanos start_ = 0;
};

// Reads what AppendTo wrote, as records for ForEachSkeleton. Throws Error.
// Releases before 0.6.0 wrote no networks.
std::string ReadSkeletons(WireReader& in, bool trails, bool has_networks = true);

}  // namespace stitch::linking
