// What an event of Type::kState says about the connection `object`. Its `flags` is a SocketState.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/core/time.h"

namespace stitch {

enum class SocketState : uint8_t {
  // TCP's own changes of state. `value` is how many bytes had come and not been read. A descriptor
  // that is passed on, or closed while another remains, changes none.
  //
  // A connect ends in one of these four. If it succeeds within its system call, that may be all.
  kConnected,
  kRefused,     // By a reset, or by word that the address cannot be reached.
  kUnanswered,  // The kernel gave up.
  kAbandoned,   // The caller did.
  // The other end's doing.
  kPeerClosed,  // Its FIN has come. It may still read.
  kPeerReset,
  kTimedOut,  // It has stopped acknowledging.
  // This end's. Here and in kAbandoned, `thread` did it, or is 0. Depending on the kernel, the
  // event comes before or after the exit of its `close`. `position` bytes were written. `syscall`
  // is
  // exit_group if the process is ending.
  kShutDown,     // It writes no more, and may still read.
  kClosed,       // Before the peer.
  kClosedAfter,  // After the peer's FIN.

  // From the survey: a server's TCP or Unix connection is open, and has had input and no output
  // since. `position` bytes have come, and `value` have been written.
  kAwaited,
  kUnread,    // The same, if some of the input has not been read.
  kAnswered,  // One that it has told of has had output since.

  // `thread` opens or closes a TCP listener at the port `value`. There is no `object`.
  kListening,
  kNotListening,

  // A server has written after its client's FIN, and has closed, and all of it is acknowledged. If
  // it is not, kPeerReset or kTimedOut follows the close instead.
  kDelivered,
  // Its client's socket was gone before any of the last `position` bytes came: even the first of
  // their segments has drawn a reset. This comes just before kPeerReset, or after the socket's end.
  kAllReset,
};
inline constexpr std::array<std::string_view, 17> kSocketStateNames = {
    "connected", "refused",   "unanswered",    "abandoned",    "peer_closed", "peer_reset",
    "timed_out", "shut_down", "closed",        "closed_after", "awaited",     "unread",
    "answered",  "listening", "not_listening", "delivered",    "all_reset"};

// The survey tells of such a connection after one to two periods, then ever more seldom, and after
// each gap.
inline constexpr Nanos kSurveyPeriod = kSecond;
inline constexpr Nanos kLongestSurveyPause = 8 * kSurveyPeriod;

}  // namespace stitch
