// The kernel programs, loaded and attached, and the rings that they fill.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/core/descriptor.h"
#include "trace/collector/bpf/records.h"
#include "trace/collector/extension.h"
#include "trace/collector/merger.h"
#include "trace/collector/options.h"
#include "trace/collector/ring.h"
#include "trace/collector/scope.h"
#include "trace/collector/signal_relay.h"
#include "trace/collector/spare_hooks.h"
#include "trace/event/batch.h"

namespace stitch {

// Times are this process's CLOCK_MONOTONIC, which a time namespace shifts against the kernel's.
class Probe {
 public:
  using Programs = std::unique_ptr<trace_bpf, void (*)(trace_bpf*)>;
  using StandIns = std::vector<Descriptor>;

  // Traces nothing yet. Throws an Error that names what the kernel or the process lacks.
  explicit Probe(const CollectorOptions& options, Extensions extensions = {});
  ~Probe();

  // Once only.
  void Trace(Scope scope);

  // Replaces the scope's cgroup by another of its hierarchy, from the next epoch at the latest.
  // It does nothing if the kernel side has itself moved on from `earlier`.
  void TraceCgroup(uint64_t earlier, uint64_t id);

  // See SignalRelay.
  int SignalsOwed(int signal);

  // For the self-test: the calling thread, until it ends.
  void TraceOwnThread();

  // Replaces the contents of `harvest`, whose events are valid until the next call.
  void Poll(Harvest& harvest);

  // A descriptor that becomes readable once there is a reason to poll: a ring that is filling, a
  // new process, or a question of the kernel side. Nothing if there is one already.
  std::optional<int> ArmBell();

  // Once the catalog has the definitions of `harvest`.
  void StepExtensions(Harvest& harvest);

  // Those of bpf/stand_ins.h for system calls. Poll attaches them once the kernel has skipped one.
  [[nodiscard]] StandIns AttachStandIns() const;
  [[nodiscard]] std::shared_future<StandIns> StartStandIns() const;

  // The kernel defines each id again before its next use.
  void NextEpoch();

  // The inodes of this process's PID namespace and of all above it.
  std::vector<uint64_t> PidNamespaces() const;

  // What cannot be seen at present.
  BlindSet blind() const;

  // For an id's whole life; a stream must end before they run out.
  uint64_t ids_used() const;

  // The verifier's work for the largest program, of a million allowed.
  uint32_t verified_instructions() const;

 private:
  struct Counters {
    uint64_t ring_full = 0;
    uint64_t table_full = 0;
    uint64_t skipped = 0;
    uint64_t missed_transfers = 0;
    uint64_t unseen_arrivals = 0;
  };

  void Load(const CollectorOptions& options);
  void TakeRecord(std::span<const std::byte> bytes, Harvest& harvest);
  void DrainRings(Harvest& harvest);
  uint64_t SkippedRuns() const;
  uint64_t NewlyMissedCalls();
  uint64_t MissedTransfers();
  Nanos FirstPossibleSkip(Nanos previous_progress);
  void CountLosses(Nanos previous_progress, Harvest& harvest);

  const size_t cpus_;
  const Nanos clock_shift_;

  Programs programs_;
  std::atomic<bool> stopping_ = false;
  std::shared_future<StandIns> stand_ins_;  // Verifying them takes longer than the rings last.
  std::optional<EventRings> events_;
  std::optional<RecordRing> definitions_;
  std::optional<RecordRing> bell_;
  SpareHooks spare_hooks_;
  SignalRelay relay_;
  Merger merger_;
  Extensions extensions_;

  Counters counted_;
  uint64_t skipped_transfers_ = 0;
  int64_t missed_calls_ = 0;
  Nanos definitions_emptied_ = 0;
  Nanos progress_ = 0;
  bool task_was_held_ = false;  // At the last poll: see bpf/stand_ins.h.
  Nanos wary_until_ = 0;
};

}  // namespace stitch
