// A damaged spool file gives some of its true batches, and nothing else.
#include "base/core/error.h"
#include "lab/fuzz/arbitrary.h"
#include "trace/ship/spool.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  std::vector<QueuedBatch> batches;
  for (const Batch& batch : ArbitraryStream(input, 3, 3)) {
    batches.push_back({batch.header, Bytes(EncodeBatch(batch))});
  }
  std::string file;
  for (const Bytes& part : EncodeSegment(batches)) file += part.view();
  const std::string sound = file;
  Damage(input, file);
  const auto read = DecodeSegment({batches[0].header.stream, 0, batches.size()}, Bytes(file));
  STITCH_CHECK(file != sound || read.size() == batches.size());
  for (const auto& [header, bytes] : read) {
    STITCH_CHECK(bytes.view() == batches.at(header.sequence).bytes.view());
  }
  return 0;
}

}  // namespace stitch::fuzz
