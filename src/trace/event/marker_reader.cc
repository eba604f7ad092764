#include "trace/event/marker_reader.h"

#include <tuple>
#include <utility>

#include "trace/event/body.h"
#include "trace/event/definitions.h"

namespace stitch {

using namespace body;

void MarkerReader::Open(WireReader& body, MarkedBatch& batch) {
  const BatchHeader& header = batch.markers.header;
  WireReader table = ReadColumn(body, kMaxTableBytes, table_bytes_);
  ReadDefinitions(table, batch.markers);
  ReadThreads(table, batch.tails);
  next_ = 0;
  time_ = header.begin;
  steps_ = step_column_.Read(body, rows_);
  SmallNumbers::Reader changes = change_column_.Read(body, rows_);
  if (std::cmp_greater(step_column_.Sum(), (header.progress - header.begin) / kTick) ||
      change_column_.Greatest() > threads_.size()) {
    Malformed();
  }
  uint64_t events = lane_.Open(body, threads_, [changes, last = uint64_t{1}](size_t i) mutable {
    const uint64_t change = changes[i];
    last = __builtin_unpredictable(change == 0) ? last : change;
    return last - 1;
  });
  for (const MarkedBatch::Tail& tail : batch.tails) events += tail.run.events();
  if (events != header.events) throw Error("the batch's count of events is wrong");
  batch.has_gaps = lane_.has_gaps();
}

void MarkerReader::Read(std::span<Marker> markers, QuietRun* runs) {
  lane_.Read(markers, runs);
  SmallNumbers::Reader steps = steps_;
  Nanos time = time_;
  size_t row = next_;
#pragma clang loop unroll_count(4)
  for (Event& marker : markers) marker.time = time += static_cast<Nanos>(steps[row++]) * kTick;
  std::tie(steps_, time_, next_) = std::tuple(steps, time, row);
}

void MarkerReader::ReadThreads(WireReader& in, std::vector<MarkedBatch::Tail>& tails) {
  threads_.clear();
  tails.resize(ReadCount(in));
  rows_ = 0;
  for (MarkedBatch::Tail& tail : tails) {
    tail.thread = in.Varint();
    threads_.push_back({tail.thread, static_cast<uint32_t>(in.Varint())});
    tail.run.bits = in.Varint();
    rows_ += threads_.back().rows;
  }
  if (rows_ > kMaxRows) Malformed();
}

void DecodeMarkers(WireReader& body, MarkedBatch& batch) {
  thread_local MarkerReader reader;
  reader.Open(body, batch);
  std::vector<Event>& events = batch.markers.events;
  std::array<Marker, 256> markers;
  std::array<QuietRun, markers.size()> runs;
  events.clear();
  batch.runs.clear();
  while (const size_t count = std::min(markers.size(), reader.left())) {
    reader.Read({markers.data(), count}, runs.data());
    for (size_t i = 0; i < count; ++i) {
      const auto add = [&](const Event& event, auto) {
        events.push_back(event);
        batch.runs.push_back(std::exchange(runs[i], {}));
      };
      ForEachEvent(markers[i], reader.companions()[markers[i].companions], add);
    }
  }
}

}  // namespace stitch
