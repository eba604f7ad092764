// Reads the part of a body that a stitcher needs.
#include "trace/event/body.h"
#include "trace/event/definitions.h"
#include "trace/event/lane_decoder.h"

namespace stitch {
namespace {

using namespace body;

class MarkerDecoder {
 public:
  void Decode(WireReader& in, MarkedBatch& batch) {
    const BatchHeader& header = batch.markers.header;
    WireReader table = ReadColumn(in, kMaxTableBytes, table_bytes_);
    ReadDefinitions(table, batch.markers);
    const size_t rows = ReadThreads(table, batch.tails);
    const SmallNumbers::Reader steps = steps_.Read(in, rows);
    const SmallNumbers::Reader changes = changes_.Read(in, rows);
    const auto place_of = [steps, changes, progress = static_cast<uint64_t>(header.progress),
                           threads = threads_.size(), time = static_cast<uint64_t>(header.begin),
                           thread = uint64_t{0}](size_t i) mutable {
      time += steps[i] * kTick;
      const uint64_t change = changes[i];
      thread = __builtin_unpredictable(change == 0) ? thread : change - 1;
      if (time > progress || thread >= threads) Malformed();
      return LaneDecoder::Place{static_cast<Nanos>(time), static_cast<uint32_t>(thread)};
    };
    batch.markers.events.resize(rows);
    batch.runs.resize(rows);
    uint64_t events = lane_.Decode(in, threads_, place_of, batch.markers.events, batch.runs.data());
    for (const MarkedBatch::Tail& tail : batch.tails) events += tail.run.events();
    if (events != header.events) throw Error("the batch's count of events is wrong");
    batch.has_gaps = lane_.has_gaps();
  }

 private:
  // Returns the number of markers.
  size_t ReadThreads(WireReader& in, std::vector<MarkedBatch::Tail>& tails) {
    threads_.clear();
    tails.resize(ReadCount(in));
    size_t rows = 0;
    for (MarkedBatch::Tail& tail : tails) {
      tail.thread = in.Varint();
      threads_.push_back({tail.thread, static_cast<uint32_t>(in.Varint())});
      tail.run.bits = in.Varint();
      rows += threads_.back().rows;
    }
    if (rows > kMaxRows) Malformed();
    return rows;
  }

  std::string table_bytes_;
  std::vector<LaneDecoder::Thread> threads_;
  SmallNumbers steps_;
  SmallNumbers changes_;
  LaneDecoder lane_;
};

}  // namespace

void DecodeMarkers(WireReader& body, MarkedBatch& batch) {
  thread_local MarkerDecoder decoder;
  decoder.Decode(body, batch);
}

}  // namespace stitch
