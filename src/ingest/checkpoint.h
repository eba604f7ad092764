#pragma once

#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "ingest/replication.pb.h"
#include "slice/slicer.h"

namespace stitch {

struct Checkpoint {
  pb::CheckpointHead head;
  std::string_view slicer;  // Compressed.
};

Bytes EncodeCheckpoint(const Checkpoint& checkpoint);
// The result points into `bytes`. Throws Error.
Checkpoint DecodeCheckpoint(std::string_view bytes);

// Throws Error.
std::unique_ptr<Slicer> RestoreSlicer(const Checkpoint& checkpoint);

// Orders the checkpoints of a tenure.
inline uint64_t RankOf(const pb::CheckpointHead& head) {
  return 2 * head.mark().next_sequence() + head.finished();
}

}  // namespace stitch
