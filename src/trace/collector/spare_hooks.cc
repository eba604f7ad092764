#include "trace/collector/spare_hooks.h"

#include <bpf/bpf.h>

#include "base/core/descriptor.h"
#include "trace/collector/programs.h"

namespace stitch {
namespace {

constexpr Nanos kCalm = 5 * kSecond;
// Only a sweep finds that a socket was reset before it was closed.
constexpr Nanos kSweepPeriod = 100 * kMillisecond;

void Detach(bpf_link*& link) { bpf_link__destroy(std::exchange(link, nullptr)); }

// Returns whether any socket still has unsent bytes.
bool SweepUnsent(const trace_bpf& programs) {
  bpf_test_run_opts run{.sz = sizeof(run)};
  Must(bpf_prog_test_run_opts(bpf_program__fd(programs.progs.sweep_unsent), &run),
       "look for unsent bytes");
  return run.retval != 0;
}

}  // namespace

void SpareHooks::Step(trace_bpf& programs, uint64_t skipped_arrivals, Nanos now) {
  if (started_ == 0) started_ = last_unsent_ = now;
  StepStandIn(programs, skipped_arrivals, now);
  StepAcknowledgements(programs, now);
}

// The races of one poll are unsure each time that it has to come back, so it stays for long.
void SpareHooks::StepEntries(trace_bpf& programs, bool raced, Nanos now) {
  constexpr Nanos kStay = 600 * kSecond;
  bpf_link*& link = programs.links.before_transfer;
  if (raced) {
    last_race_ = now;
    AttachOnce(programs.progs.before_transfer, link);
  } else if (link != nullptr && now - last_race_ > kStay) {
    Detach(link);
  }
}

// A kernel that has skipped one arrival will skip more, so then it stays for good.
void SpareHooks::StepStandIn(trace_bpf& programs, uint64_t skipped_arrivals, Nanos now) {
  bpf_link*& link = programs.links.after_data_ready;
  const std::atomic_ref doubled(programs.bss->arrivals_doubled);
  if (link != nullptr && skipped_arrivals == 0 && now - started_ > kCalm) {
    Detach(link);
    doubled = false;
  } else if (link == nullptr && skipped_arrivals != 0) {
    doubled = true;
    AttachOnce(programs.progs.after_data_ready, link);
    unseen_arrivals_ = SkippedRunsOf(programs.progs.on_data_ready);
  }
}

void SpareHooks::StepAcknowledgements(trace_bpf& programs, Nanos now) {
  bpf_link*& link = programs.links.on_acknowledgement;
  const std::atomic_ref epoch(programs.bss->unsent_epoch);
  uint32_t seen = epoch;
  if (std::exchange(unsent_epoch_, seen) != seen) last_unsent_ = now;
  if (link == nullptr && seen != 0) {
    AttachOnce(programs.progs.on_acknowledgement, link);
    SweepUnsent(programs);
    last_unsent_ = now;
  } else if (link != nullptr && now - swept_ > kSweepPeriod) {
    swept_ = now;
    if (SweepUnsent(programs)) last_unsent_ = now;
    if (now - last_unsent_ > kCalm && epoch.compare_exchange_strong(seen, 0)) Detach(link);
  }
}

}  // namespace stitch
