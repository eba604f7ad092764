// Damages a batch's columns beneath their compression. It is refused, or else well formed.
#include "base/error.h"
#include "base/wire.h"
#include "event/body.h"
#include "event/columns.h"
#include "lab/fuzz/arbitrary.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const Batch original = ArbitraryStream(input, 1, 60).front();
  Batch batch;
  KnownFiles files;
  DecodeBatch(EncodeBatch(original, files), batch);
  STITCH_CHECK(batch == original);

  const std::string body = EncodeBody(original, files);
  WireWriter damaged;
  std::string room;
  for (WireReader columns(body); !columns.done();) {
    std::string column(body::ReadColumn(columns, room).rest());
    if (input.ConsumeIntegralInRange(0, 12) == 1) Damage(input, column);
    body::WriteColumn(column, body::Texture::kRepetitive, damaged);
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
