// Damages a batch's columns beneath their compression. It is refused, or else well formed.
#include "base/core/error.h"
#include "base/core/wire.h"
#include "lab/fuzz/arbitrary.h"
#include "trace/event/body.h"
#include "trace/event/columns.h"

namespace stitch::fuzz {

namespace {

void CheckWellFormed(const Batch& batch, uint64_t unlisted) {
  Nanos time = batch.header.begin;
  uint64_t events = unlisted;
  for (const Event& event : batch.events) {
    STITCH_CHECK(event.time >= time && event.time <= batch.header.progress);
    STITCH_CHECK(event.type <= kLastType && event.op <= Op::kUring);
    time = event.time;
    events += event.type == Type::kGap ? 0 : 1;
  }
  STITCH_CHECK(events == batch.header.events);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const Batch original = ArbitraryStream(input, 1, 60).front();
  Batch batch;
  KnownFiles files;
  DecodeBatch(EncodeBatch(original, files), batch);
  STITCH_CHECK(batch == original);

  uint32_t gaps = 0;
  const std::string body = EncodeBody(original, files, gaps);
  WireWriter damaged;
  std::string room;
  for (WireReader columns(body); !columns.done();) {
    std::string column(body::ReadColumn(columns, kMaxBatchBytes, room).rest());
    if (input.ConsumeIntegralInRange(0, 12) == 1) Damage(input, column);
    body::WriteColumn(column, body::Texture::kRepetitive, damaged);
  }
  try {
    MarkedBatch marked{{batch.header}};
    WireReader in(damaged.view());
    DecodeMarkers(in, marked);
    uint64_t quiet = 0;
    for (const QuietRun run : marked.runs) quiet += run.events();
    for (const MarkedBatch::Tail& tail : marked.tails) quiet += tail.run.events();
    CheckWellFormed(marked.markers, quiet);
    DecodeBody(damaged.view(), batch);
    CheckWellFormed(batch, 0);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}

}  // namespace stitch::fuzz
