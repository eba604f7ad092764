#include "event/body.h"

#include <array>

#include "base/compress.h"
#include "base/error.h"
#include "base/wire.h"
#include "event/definitions.h"

namespace stitch {
namespace {

constexpr size_t kMaxColumnBytes = 16 << 20;
enum Column : uint8_t {
  kDefinitions,
  kTimes,
  kThreads,
  kForms,
  kObjects,
  kPositions,
  kValues,
  kColumns
};

}  // namespace

std::string EncodeBody(const Batch& batch) {
  std::array<WireWriter, kColumns> columns;
  WriteDefinitions(batch, columns[kDefinitions]);
  columns[kDefinitions].Varint(batch.events.size());
  Nanos tick = batch.header.begin / kTick;
  for (const Event& event : batch.events) {
    if (event.time / kTick < tick || event.time / kTick > batch.header.progress / kTick) {
      throw Error("an event's time is out of order");
    }
    columns[kTimes].Varint(event.time / kTick - std::exchange(tick, event.time / kTick));
    columns[kThreads].Varint(event.thread);
    columns[kForms].Fixed(static_cast<uint8_t>(event.type));
    columns[kForms].Fixed(static_cast<uint8_t>(event.op));
    columns[kForms].Fixed(event.flags);
    columns[kForms].Varint(event.syscall);
    columns[kObjects].Varint(event.object);
    columns[kPositions].Varint(event.position);
    columns[kValues].Signed(event.value);
  }
  WireWriter out;
  for (const WireWriter& column : columns) out.String(Compress(column.view()));
  return out.Take();
}

void DecodeBody(std::string_view body, Batch& batch) {
  thread_local std::array<std::string, kColumns> columns;
  WireReader in(body);
  for (std::string& column : columns) Decompress(in.String(), kMaxColumnBytes, column);
  WireReader definitions(columns[kDefinitions]);
  ReadDefinitions(definitions, batch);
  const uint64_t count = definitions.Varint();
  if (count > 2 * kMaxBatchEvents) throw Error("the batch has too many events");
  batch.events.resize(count);
  WireReader times(columns[kTimes]), threads(columns[kThreads]), forms(columns[kForms]),
      objects(columns[kObjects]), positions(columns[kPositions]), values(columns[kValues]);
  Nanos time = batch.header.begin;
  uint32_t counted = 0;
  for (Event& event : batch.events) {
    const uint64_t ticks = times.Varint();
    if (ticks > static_cast<uint64_t>((batch.header.progress - time) / kTick)) {
      throw Error("an event is later than the batch's progress");
    }
    event.time = time += static_cast<Nanos>(ticks) * kTick;
    event.thread = threads.Varint();
    event.type = forms.Fixed<Type>();
    event.op = forms.Fixed<Op>();
    event.flags = forms.Fixed<uint8_t>();
    event.syscall = forms.Varint();
    event.object = objects.Varint();
    event.position = positions.Varint();
    event.value = static_cast<int32_t>(values.Signed());
    if (event.type > Type::kGap || event.op > Op::kUring) throw Error("unknown event type");
    counted += event.type != Type::kGap ? 1 : 0;
  }
  if (counted != batch.header.events) throw Error("the batch's count of events is wrong");
}

}  // namespace stitch
