#pragma once

#include <functional>
#include <span>
#include <string>

#include "trace/collector/catalog.h"
#include "trace/event/batch.h"

namespace stitch {

// Takes an encoded batch. Returns false if it had to drop it.
using BatchSink = std::function<bool(std::string batch)>;

// Cuts one stream of ordered events into batches.
class Batcher {
 public:
  // `first` gives the stream, host, clock offset and `begin`. Earlier events are left out.
  Batcher(const BatchHeader& first, Catalog& catalog, BatchSink sink);

  // If they leave a hole, the batch with its marker tells of them, and no earlier one.
  void CountLoss(const LossCounts& lost);
  void SetMissedSwitches(uint64_t total) { batch_.header.missed_switches = total; }
  void SetBlind(uint32_t spots) { batch_.header.blind = spots; }

  // Some events between these times are missing. A reader could not tell which, so the others are
  // dropped as well, counted under `reason`, and one gap marker stands for them all.
  void OpenHole(Nanos begin, Nanos end, Loss reason);

  // All events before `progress` have now been added.
  void Add(std::span<const Event> events, Nanos progress);

  // Sends the batch if trace/event/cadence.h says so.
  void CutIfDue(Nanos clock_offset);
  void Cut();

  // Sends the last batch.
  void Close();

  // Of the batch that is being filled.
  const BatchHeader& header() const { return batch_.header; }

  // Events so far that the sink took, and that were lost, in batches that it dropped too.
  uint64_t delivered() const { return batch_.header.first_event - dropped_; }
  uint64_t lost() const;

 private:
  size_t AppendPlain(std::span<const Event> events);
  void Append(const Event& next);
  void CloseHole();
  void TellLoss();

  Catalog& catalog_;
  BatchSink sink_;
  Batch batch_;
  KnownFiles files_;
  uint32_t gaps_ = 0;  // In this batch.
  uint64_t dropped_ = 0;
  LossCounts untold_{};
  Nanos start_;
  Nanos period_end_ = 0;
  Nanos hole_begin_ = 0;
  Nanos hole_end_ = 0;  // 0 for none.
  Loss hole_reason_ = Loss::kRingFull;
};

}  // namespace stitch
