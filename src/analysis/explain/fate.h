// What became of a request or a call, as far as it could be seen.
#pragma once

#include <algorithm>

#include "analysis/graph/hop.h"
#include "base/core/wire.h"

namespace stitch {

enum class Fate : uint8_t {
  kFine,
  kUnseen,   // Its status was not seen, which is no success.
  kRefused,  // The reply puts the fault on the client, as 429 does.
  kError,    // The reply puts it on the server.
  kDropped,  // It failed with no reply. That shows even where statuses do not.
  // Only for a call's caller: it left this call because another had failed. Up to 0.5.0 it also
  // marked all but the first of a hop's failed calls to one callee.
  kTold,
};

constexpr bool IsNotFound(Code code) {
  return code == 404 || code == 410 || code == MakeCode(CodeFamily::kGrpc, 5);
}

constexpr bool IsTooMany(Code code) {
  return code == 429 || code == MakeCode(CodeFamily::kGrpc, 8);
}

constexpr Fate FateOfReply(Status status, Code code) {
  // "Not found" is an answer.
  if (status == Status::kClientError) return IsNotFound(code) ? Fate::kFine : Fate::kRefused;
  if (status == Status::kUnknown) return Fate::kUnseen;
  return status == Status::kFailed ? Fate::kError : Fate::kFine;
}

inline Fate FateOf(const Hop& hop) {
  const bool no_reply = (hop.flags & kHopNoReply) != 0 || hop.outcome == Outcome::kServerClosed ||
                        hop.outcome == Outcome::kDroppedUnread;
  return hop.status == Status::kFailed && no_reply ? Fate::kDropped
                                                   : FateOfReply(hop.status, hop.code);
}

// A request has also failed if its client gave up. Below its first hop, the call tells that. But to
// cancel is routine in gRPC, whose names have no verb, and a stream with no name may be gRPC's.
// Only its deadline tells otherwise.
inline Fate FateOfRequest(const Hop& root) {
  if (root.outcome != Outcome::kGivenUp) return FateOf(root);
  const bool routine = root.stream != 0 && (root.route.id == 0 || root.route.name.starts_with('/'));
  return routine && root.code != kDeadlineExceeded ? FateOf(root) : Fate::kDropped;
}
inline bool HasFailed(const Hop& root) { return FateOfRequest(root) >= Fate::kError; }

// A caller may need only the status, or reject what it reads first. And an error is one, whatever
// becomes of its body. Any other reply that its server breaks off or resets is none.
inline bool HasHadItsAnswer(const Call& call) {
  return (call.answered && call.outcome != Outcome::kServerClosed) ||
         call.outcome == Outcome::kLeftUnread || call.status >= Status::kClientError;
}

// `callee` is the hop that served it, if there is one. A call that was given up is dropped too. One
// that was only still out when its caller succeeded was not awaited, or was another request's.
inline Fate FateOf(const Hop& caller, const Call& call, const Hop* callee) {
  const bool left_out = call.outcome == Outcome::kUnknown && caller.status != Status::kFailed;
  if ((!HasHadItsAnswer(call) && !left_out) || call.outcome == Outcome::kRefused)
    return Fate::kDropped;
  return call.status == Status::kUnknown && callee != nullptr ? FateOf(*callee)
                                                              : FateOfReply(call.status, call.code);
}

inline bool WasLeft(const Hop& root) { return root.outcome == Outcome::kGivenUp; }
inline bool WasLeft(const Call& call) { return !call.answered && call.status == Status::kOk; }

// How many were not fine.
struct Fates {
  // `left`: its client closed in a way that `time_outs` is for.
  void Count(Fate fate, Code code = 0, bool left = false, uint64_t times = 1) {
    if (fate == Fate::kFine) return;
    failed += fate >= Fate::kError ? times : 0;
    dropped += fate == Fate::kDropped ? times : 0;
    time_outs += fate == Fate::kDropped && left ? times : 0;
    unseen += fate == Fate::kUnseen ? times : 0;
    if (fate != Fate::kRefused) return;
    refused += times;
    refusal = std::max<uint64_t>(refusal, code);
  }
  Fates& operator+=(const Fates& other);

  void Encode(WireWriter& out) const;
  static Fates Decode(WireReader& in);

  uint64_t failed = 0;
  uint64_t dropped = 0;  // Of those.
  uint64_t refused = 0;
  uint64_t unseen = 0;
  uint64_t older = 0;    // Counted up to 0.3.0, which told neither drops nor refusals apart.
  uint64_t refusal = 0;  // The highest code of one, if any was seen.
  // Of the dropped: requests that their clients gave up, and calls given up in mid-reply.
  uint64_t time_outs = 0;
  uint64_t untimed = 0;  // Counted up to 0.4.0, to which those were no failures.
};

}  // namespace stitch
