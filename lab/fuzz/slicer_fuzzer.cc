// Whatever the events, the slicer books each once, and a checkpoint changes nothing.
#include "analysis/graph/host_window.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/slice/slicer.h"
#include "base/core/error.h"
#include "lab/fuzz/arbitrary.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const uint8_t choices = input.ConsumeIntegral<uint8_t>();
  const std::vector<Batch> batches = ArbitraryStream(input, 6, 120);
  Slicer steady(0);
  auto restored = std::make_unique<Slicer>(0);
  std::vector<SlicedWindow> windows;
  std::vector<SlicedWindow> again;
  Tally sent;
  for (const Batch& batch : batches) {
    restored = Slicer::Restore(restored->Checkpoint());
    if (batch.header.last && choices % 4 == 1) {
      steady.Truncate(windows);
      restored->Truncate(again);
      break;
    }
    const std::string bytes = EncodeBatch(batch);
    steady.Push(bytes, windows);
    steady.CheckInvariants();
    restored->Push(bytes, again);
    for (uint64_t i = 0; i < batch.header.events; ++i) {
      sent += {1, EventChecksum(batch.header.stream, batch.header.first_event + i)};
    }
  }
  STITCH_CHECK(std::ranges::equal(windows, again, [](const auto& a, const auto& b) {
    return a.window == b.window && a.records.view() == b.records.view();
  }));
  Tally arrived;
  Tally booked;
  Hop hop;
  for (const SlicedWindow& window : windows) {
    const HostWindow parts = HostWindow::Decode(window.records.view());
    arrived += parts.ledger.arrived;
    for (const Tally& unmatched : parts.ledger.unmatched) booked += unmatched;
    parts.ForEachHop([&](PackedHop packed, bool open) {
      packed.Decode(hop);
      if (!open) booked += packed.outline().events;
    });
  }
  STITCH_CHECK(arrived == sent);
  STITCH_CHECK(booked == sent);
  return 0;
}

}  // namespace stitch::fuzz
