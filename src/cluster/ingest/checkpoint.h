#pragma once

#include <memory>
#include <string_view>

#include "analysis/slice/slicer.h"
#include "base/core/bytes.h"
#include "cluster/ingest/replication.pb.h"

namespace stitch {

struct Checkpoint {
  pb::CheckpointHead head;
  std::string_view slicer;  // From PackSlicer.
};

Bytes EncodeCheckpoint(const Checkpoint& checkpoint);
// The result points into `bytes`. Throws Error.
Checkpoint DecodeCheckpoint(std::string_view bytes);

// For its first batch.
std::unique_ptr<Slicer> NewSlicer(const pb::Tenure& tenure);
Bytes PackSlicer(const Slicer& slicer, Slicer::As readable);
// Throws Error.
std::unique_ptr<Slicer> UnpackSlicer(std::string_view packed);

// Orders the checkpoints of a tenure.
inline uint64_t RankOf(const pb::CheckpointHead& head) {
  return 2 * head.mark().next_sequence() + head.finished();
}

}  // namespace stitch
