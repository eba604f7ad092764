#pragma once

#include <array>
#include <cerrno>
#include <cstdint>
#include <string_view>

namespace stitch {

// Why the kernel or a runtime held a thread or its bytes up. Values are stored, so add at the end.
enum class Reason : uint8_t {
  kNone,
  kMemoryReclaim,
  kRefault,
  kPageFault,
  kDescriptorTable,
  kKernelLock,
  kGarbageCollection,
  kJustStarted,
  kSpinning,
  kRoundTrip,
  kRetransmission,
  kListenQueue,
  kHeldBack,
  kClosedWindow,
  kUnacknowledged,
  kFullSendBuffer,
  kFrozen,
  kStopped,
  kMissedSwitch,
  kNoAnswer,
  kAllTasksStopped,
  kSlowSender,
  kRefused,
  kFullPool,
  kOverslept,
  kLogin,
  kNewWorker,
  kDeadlock,
  kNoDescriptors,
  kDiskFull,
  kNoPorts,
  kRetries,
  kOpenTransactions,
  kPeerGone,
};
inline constexpr std::array<std::string_view, 34> kReasonNames = {
    "",
    "memory reclaim",
    "reading back pages that memory reclaim evicted",
    "page faults",
    "a descriptor table that grows",
    "a kernel lock",
    "a garbage collection",
    "a process that has just started",
    "spinning on a lock",
    "the round-trip time",
    "retransmissions",
    "a full listen queue",
    "bytes held back by Nagle's algorithm or a cork",
    "a peer that does not read",
    "bytes that wait for earlier ones to be acknowledged",
    "a full send buffer",
    "a frozen cgroup",
    "a stop signal or a debugger",
    "a switch that the kernel did not report",
    "an attempt to connect that got no answer",
    "a stop of all goroutines that one of them asked for",
    "a client that is slow to send its request",
    "connections that are refused",
    "a full pool",
    "a frozen cgroup, for an unknown part of a sleep",
    "connecting and logging in for the call",
    "a worker process that has yet to start up",
    "a deadlock",
    "running out of file descriptors (too many open files)",
    "a full disk",
    "running out of local ports to connect from",
    "retries after errors",
    "transactions that their clients leave open",
    "a peer that has gone, whose word used to end such waits"};

// What a system call with this result ran out of. Its exit is never a quiet event.
constexpr Reason ShortageOf(int32_t result) {
  if (result == -EMFILE || result == -ENFILE) return Reason::kNoDescriptors;
  return result == -ENOSPC ? Reason::kDiskFull : Reason::kNone;
}

// Whether a thread that counts as throttled was in fact held for this reason, and by no quota.
constexpr bool IsStop(Reason reason) {
  return reason == Reason::kFrozen || reason == Reason::kStopped || reason == Reason::kOverslept;
}

}  // namespace stitch
