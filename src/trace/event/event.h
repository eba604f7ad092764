// What a collector reports about one host.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/core/time.h"

namespace stitch {

// Names a thread, process, socket, pipe, futex or file within one stream. The collector counts up
// from 1 across all kinds and never reuses a value. 0 means none.
using Id = uint32_t;

// Event times are multiples of this. Events of one tick keep their order.
inline constexpr Nanos kTick = 256;
inline constexpr Nanos kUntracedUnit = 256 * kTick;

enum class Type : uint8_t {
  kEnter,      // `thread` enters a system call: see Op.
  kExit,       // It returns. `value` is the result, a negated errno on failure.
  kSwitchOut,  // `thread` leaves its CPU. `flags` is an Off. If preempted, `object` took the CPU.
               // `value` is 1 for a sleep that no signal can end. A throttled thread that is
               // frozen or stopped has that Reason there.
  kSwitchIn,   // `thread` gets a CPU. `object` is the thread that had it, 0 if it was idle. After
               // an untraced thread, it is the untraced one that had most of that CPU lately. Then
               // `position`, unless 0, is the traced thread that left the CPU `value` times
               // kUntracedUnit ago, rounded down. Before version 6 it may be a second untraced one,
               // which had all but so much of the time since `thread` left.
  kWake,       // `thread` wakes the thread `object`. `thread` is 0 for an interrupt.
  kArrive,     // Data reaches the socket `object`, up to offset `position`. `thread` is 0.
  kFork,       // `thread` starts the thread or process `object`.
  kExec,       // `thread` runs a new program. Its definition is replaced.
  kEnd,        // `thread` is gone.
  kGap,        // Not an event: an unknown set of events is missing just before here.
  kFrame,      // An edge of a message on the socket `object`: see frame.h.
  kNote,       // The request that the last kFrame of socket `object` and stream `value` began has
               // the endpoint or trace whose id is `position`.
  kTask,       // `thread` runs, starts or parks a task of a user-space scheduler.
  kSample,     // `thread` has the stack `object`.
  kSocket,     // What the kernel knows of delays on the socket `object`.
  kState,      // The socket `object` changes its state: see socket_state.h.
  kServes,     // The call on the socket `object` is for a known request: see serves.h.
  kCode,       // The reply in the next kFrame of the socket `object` has the Code `position`.
  kCpuWait,    // Tells of `value` times kUntracedUnit before a kSwitchIn. `thread` is 0. If `flags`
               // is Off::kThrottled, a quota held the thread `object` for so much of its wait. Else
               // that switch will name the untraced `object`, and the untraced `position` had so
               // much of the CPU lately. With a `position` of 0, all others had.
  kQueue,      // A client puts messages on a queue, or takes them: see queue.h.
  kMessage,    // One of those messages.
};
inline constexpr Type kLastType = Type::kMessage;

// What a system call does, whichever call it is. Enter and exit both carry `op` and `object`.
enum class Op : uint8_t {
  kOther,
  kRead,       // Exit: `value` bytes of `object` were consumed, from offset `position`.
  kWrite,      // Exit: `value` bytes were written to `object`, from offset `position`.
  kPeek,       // A read that consumes nothing.
  kAccept,     // Exit: `object` is the new socket.
  kConnect,    // `object` is the socket; it may be 0 on entry.
  kClose,      // A descriptor of `object` is closed. Others may remain.
  kPoll,       // Waits for any of several descriptors. Enter: if kTimed, `value` is at most the
               // timeout in milliseconds. Exit: how many are ready.
  kFutexWait,  // Enter: `value` is the expected word. `position` is the owner's tid, if hinted.
               // `object` is 0 in a wait for several.
  kFutexWake,  // Enter: `value` is how many to wake. Exit: how many were woken.
  kSleep,
  kYield,
  kSync,      // fsync and its like.
  kFileLock,  // Takes a lock on the file `object`.
  kFileUnlock,
  kSignal,  // Sends a signal.
  kWaitChild,
  kUring,  // io_uring_enter: I/O that no event describes.
};

// Why a thread left its CPU.
enum class Off : uint8_t { kPreempted, kSleeping, kDisk, kThrottled };

// Bits of `flags` on kEnter and kExit.
inline constexpr uint8_t kPositionUnsure = 1;  // Calls overlapped, or bytes went uncounted.
inline constexpr uint8_t kFutexBitset = 2;     // FUTEX_WAIT_BITSET or FUTEX_WAKE_BITSET.
inline constexpr uint8_t kFutexPi = 4;         // A priority-inheriting lock or unlock.
inline constexpr uint8_t kTimed = 8;           // The wait has a timeout.
inline constexpr uint8_t kFutexOnStack = 16;   // The word is the waiter's own local variable.
// On the exit of a server's close, or of a client's read of nothing: it ends a reply that has no
// other end. A `shutdown` that does so is a kClose too.
inline constexpr uint8_t kEndsReply = 2;

// Fields that a type does not mention are 0.
struct Event {
  Nanos time = 0;  // The host's CLOCK_MONOTONIC.
  Id thread = 0;
  Id object = 0;
  uint32_t position = 0;  // Bytes since the first in that direction, modulo 2^32.
  int32_t value = 0;      // For Op::kOther, 0 or a negated errno: results may be addresses.
  Type type = Type::kEnter;
  Op op = Op::kOther;
  uint8_t flags = 0;
  uint16_t syscall = 0;  // As in syscall.h.

  bool operator==(const Event&) const = default;
};

struct ThreadInfo {
  Id id = 0;
  Id process = 0;
  uint32_t tid = 0;  // As the collector's PID namespace sees them. Labels, never keys.
  uint32_t pid = 0;
  bool traced = true;  // False for a neighbour that only takes the CPU or wakes a traced thread.
  std::string name;
  std::string tier;
  uint32_t inner_pid = 0;  // In its own PID namespace, if that is another.
  std::string unit;        // Its container, pod or systemd unit, if it has one.
  uint64_t task = 0;       // Not a thread but a goroutine or virtual thread, with this id.

  bool operator==(const ThreadInfo&) const = default;
};

struct Endpoint {
  std::array<uint8_t, 16> address{};  // IPv6, or IPv4 mapped into it. All zero for a Unix socket.
  uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

enum class ObjectKind : uint8_t {
  kTcp,
  kUnix,
  kPipe,
  kEventFd,
  kFutex,
  kFile,
  kOther,
  kEndpoint,  // `key` is its opaque id. `label` is its name, if routes are named.
  kTrace,     // `label` is a trace id and more: see asker.h. `key` is the parent span.
              // Batches before version 5 have only the id.
  kStack,     // `label` has the names of functions, innermost first, each followed by a newline.
};
inline constexpr ObjectKind kLastObjectKind = ObjectKind::kStack;

struct ObjectInfo {
  Id id = 0;
  ObjectKind kind = ObjectKind::kOther;
  bool accepted = false;  // A socket: this is the server's end.
  bool paired = false;    // A Unix socket from socketpair, which has no server's end.
  // A socket: equal at both ends, on whichever hosts; 0 until the connection is established. For
  // TCP, the sequence number of the client's first byte << 32 | that of the server's.
  // A futex: its address. A file: its inode number.
  uint64_t key = 0;
  Id process = 0;  // A private futex: whose address it is.
  Endpoint local;
  Endpoint remote;
  // A futex: its symbol or call site. A locked file or Unix socket: its name or an id for that;
  // see names.h. A UDP socket, which is a kOther: `remote` as text, if it has just one peer.
  std::string label;

  bool operator==(const ObjectInfo&) const = default;
};

}  // namespace stitch
