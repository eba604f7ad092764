#include "cluster/ingest/checkpoint.h"

#include "base/core/compress.h"
#include "base/core/error.h"
#include "base/core/wire.h"
#include "cluster/control/gaps.h"
#include "cluster/control/state.h"

namespace stitch {

Bytes EncodeCheckpoint(const Checkpoint& checkpoint) {
  WireWriter out;
  out.String(checkpoint.head.SerializeAsString());
  out.Raw(checkpoint.slicer);
  return Bytes(out.Take());
}

Checkpoint DecodeCheckpoint(std::string_view bytes) {
  WireReader in(bytes);
  const std::string_view head = in.String();
  Checkpoint checkpoint{.slicer = in.rest()};
  if (!checkpoint.head.ParseFromArray(head.data(), head.size())) {
    throw Error("a checkpoint is damaged");
  }
  return checkpoint;
}

std::unique_ptr<Slicer> NewSlicer(const pb::Tenure& tenure) {
  auto slicer =
      std::make_unique<Slicer>(SlicedFrom(tenure), LostAt(tenure.start()), tenure.damaged_events());
  slicer->HoldUntil(tenure.held_until());
  return slicer;
}

Bytes PackSlicer(const Slicer& slicer, Slicer::As readable) {
  return Bytes(Compress(slicer.Checkpoint(readable)));
}

std::unique_ptr<Slicer> UnpackSlicer(std::string_view packed) {
  std::string bytes;
  // Whatever was packed must open, or it would stop each of its stream's owners in turn.
  constexpr size_t kBestRatio = 32 << 10;  // That the format of zstd allows.
  Decompress(packed, kBestRatio * packed.size(), bytes);
  return Slicer::Restore(bytes);
}

}  // namespace stitch
