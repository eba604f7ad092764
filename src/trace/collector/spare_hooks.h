// Three programs run for every packet or call of the machine, and on many hosts have nothing to do.
// Each comes off its tracepoint after a calm time, and is back within a poll of being needed.
// See journal/collector/fewer-hooks.md.
#pragma once

#include <cstdint>

#include "base/core/time.h"

struct trace_bpf;

namespace stitch {

class SpareHooks {
 public:
  // At each poll. `skipped_arrivals` is the kernel's count for the first program on arrivals.
  void Step(trace_bpf& programs, uint64_t skipped_arrivals, Nanos now);

  // After each poll's events have been looked at. `raced` is as in Harvest.
  void StepEntries(trace_bpf& programs, bool raced, Nanos now);

  // Arrivals that the kernel skipped while their stand-in was away.
  uint64_t unseen_arrivals() const { return unseen_arrivals_; }

 private:
  void StepStandIn(trace_bpf& programs, uint64_t skipped_arrivals, Nanos now);
  void StepAcknowledgements(trace_bpf& programs, Nanos now);

  Nanos started_ = 0;
  Nanos last_unsent_ = 0;
  Nanos last_race_ = 0;
  Nanos swept_ = 0;
  uint32_t unsent_epoch_ = 0;
  uint64_t unseen_arrivals_ = 0;
};

}  // namespace stitch
