#pragma once

#include "base/sim/world.h"
#include "trace/event/cadence.h"
#include "trace/ship/shipper.h"

namespace stitch {

// As a spool is left when all is delivered. The host's key and its seal do not count.
inline bool HasOnlyReceipts(Disk& spool) {
  return std::ranges::all_of(spool.List(), [](const Disk::Entry& file) {
    return file.name.ends_with(".receipt") || file.name.ends_with(".key") ||
           file.name.ends_with(".seal");
  });
}

// A live collector with a batch every 100 ms.
struct Producer {
  static constexpr Nanos kPeriod = 100 * kMillisecond / kTick * kTick;
  static constexpr uint32_t kEvents = 50;

  static Producer& Start(sim::Machine& host, Shipper::Options options) {
    options.live = true;
    host.Start([=](sim::Process& p) { return std::make_shared<Producer>(p, options); });
    return host.program<Producer>();
  }

  Producer(sim::Process& process, const Shipper::Options& options)
      : loop(process),
        shipper(process, process, &process.disk(), options),
        stream(process.Random()) {
    next.stream = stream;
    next.host = "host";
    next.progress = loop.Steady() / kTick * kTick;
    loop.After(kPeriod, [this] { Produce(); });
  }

  void Produce() {
    next.begin = std::exchange(next.progress, loop.Steady() / kTick * kTick);
    Batch batch{next};
    for (uint32_t i = 0; i < kEvents; ++i) {
      batch.events.push_back({next.begin, static_cast<Id>(1 + loop.Random() % 999)});
    }
    const Bytes bytes(EncodeBatch(batch));
    shipper.Offer({ReadBatchHeader(bytes.view()), bytes});
    if (shipper.AsksForDefinitions(next)) defined_again.push_back(next.sequence + 1);
    ++next.sequence;
    next.first_event += kEvents;
    const Nanos due = WindowDueAfter(next.progress, shipper.clock_offset()) + kMillisecond;
    if (!next.last) loop.After(light ? due - loop.Steady() : kPeriod, [this] { Produce(); });
    closed = next.last;
  }

  Loop& loop;
  Shipper shipper;
  const StreamId stream;
  BatchHeader next;
  bool light = false;  // It cuts one batch for each window instead.
  bool closed = false;
  std::vector<uint64_t> defined_again;  // The batches from which it would have.
};

}  // namespace stitch
