// Damages a batch's columns beneath their compression. It is refused, or else well formed.
#include "base/compress.h"
#include "base/error.h"
#include "base/wire.h"
#include "event/body.h"
#include "lab/fuzz/arbitrary.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const Batch original = ArbitraryStream(input, 1, 60).front();
  Batch batch;
  DecodeBatch(EncodeBatch(original), batch);
  STITCH_CHECK(batch == original);

  const std::string body = EncodeBody(original);
  WireWriter damaged;
  std::string column;
  for (WireReader columns(body); !columns.done();) {
    Decompress(columns.String(), kMaxBatchBytes, column);
    if (input.ConsumeIntegralInRange(0, 5) == 1) Damage(input, column);
    damaged.String(Compress(column));
  }
  try {
    DecodeBody(damaged.view(), batch);
  } catch (const Error&) {
    return 0;
  }
  Nanos time = batch.header.begin;
  for (const Event& event : batch.events) {
    STITCH_CHECK(event.time >= time && event.time <= batch.header.progress);
    STITCH_CHECK(event.type <= Type::kGap && event.op <= Op::kUring);
    time = event.time;
  }
  return 0;
}

}  // namespace stitch::fuzz
