#include "analysis/slice/outcome.h"

#include <algorithm>

namespace stitch::slice {
namespace {

// A client may also leave a connect behind since an idle connection came first, but that is soon.
constexpr Nanos kShortestConnectTimeout = 50 * kMillisecond;
// A task that dials for another may close its socket only after that one has replied.
constexpr Nanos kLatestClose = 10 * kMillisecond;

// Whether the hop waited for the connection, and went on with no other to the same server.
bool GaveUpConnecting(const OpenHop& hop, Nanos hop_end, const JudgedCall& dial,
                      std::span<const JudgedCall> calls) {
  const Call& call = dial.open->call;
  if (call.end == 0 || std::min(dial.end, hop_end) - call.start < kShortestConnectTimeout)
    return false;
  const auto stood_in = [&](const JudgedCall& made) {
    const Call& other = made.open->call;
    return other.answered && other.start >= call.start && other.server == call.server;
  };
  return call.end < hop_end ||
         (hop.writer != 0 && hop_end <= hop.end && call.end - hop_end < kLatestClose &&
          std::ranges::none_of(calls, stood_in));
}

bool HasFailed(const OpenHop& hop) {
  return hop.status == Status::kFailed || OutcomeOf(hop) != Outcome::kReplied;
}

// The call has had a part of its answer. One that is not `answered` may end before its callee does.
void SettlePart(const OpenHop& hop, const OpenCall& open, Call& call) {
  const bool failed = HasFailed(hop);
  if (open.closer == Closer::kServer) {
    call.outcome = open.sequel == Sequel::kUntilClose ? Outcome::kReplied : Outcome::kServerClosed;
  } else if (open.closer == Closer::kClient) {
    call.outcome = Outcome::kLeftUnread;
    if (open.interest == Interest::kShown) {
      call.outcome = Outcome::kClientLeft;
    } else if (open.interest == Interest::kPossible && failed) {
      call.outcome = open.cut_off ? Outcome::kServerClosed : Outcome::kClientLeft;
      call.answered = open.cut_off;
      if (!open.cut_off) call.end = std::max(call.end, std::min(open.left, hop.end));
    } else if (open.interest == Interest::kPossible && call.status == Status::kOk) {
      call.status = Status::kUnknown;
    }
  } else if (hop.closed && !hop.doubts.Has(Doubt::kSubscription)) {
    // The hop is over without the rest. A subscription is cut off at both ends alike.
    call.outcome = failed ? Outcome::kClientLeft : Outcome::kLeftUnread;
    call.answered = false;
  } else if (call.answered) {
    call.outcome = Outcome::kReplied;
  }
}

}  // namespace

Outcome OutcomeOf(const OpenHop& hop) {
  if (hop.closer == Closer::kUnseen) return Outcome::kUnknown;
  if (hop.closer == Closer::kServer)
    return hop.unread ? Outcome::kDroppedUnread : Outcome::kServerClosed;
  if (hop.receipt == Receipt::kRejected || (ClientLeftUnanswered(hop) && IsSurelyOwedAReply(hop)))
    return Outcome::kGivenUp;
  if (hop.closer == Closer::kClient || hop.receipt == Receipt::kAwaited)
    return Outcome::kClientLeft;
  const bool cut = hop.doubts.Has(Doubt::kEndUnseen) || hop.doubts.Has(Doubt::kSubscription);
  return !hop.closed || cut || (hop.flags & kHopNoReply) ? Outcome::kUnknown : Outcome::kReplied;
}

bool IsUndecided(const OpenHop& hop, const OpenCall& open) {
  if (open.interest != Interest::kPossible) return false;
  if (!open.framed && open.closer == Closer::kNobody) return true;  // It may have needed no answer.
  return open.closer == Closer::kClient && open.sequel != Sequel::kNone &&
         open.call.status < Status::kClientError && !HasFailed(hop);
}

Call SettleCall(const OpenHop& hop, Nanos hop_end, const JudgedCall& made,
                std::span<const JudgedCall> calls) {
  const OpenCall& open = *made.open;
  Call call = open.call;
  call.end = made.end;
  if (open.set_up) call.size = 0;
  // The kernel, a resolver or a server's refusal of the login has said how it ended.
  if (call.outcome != Outcome::kUnknown) return call;
  if (open.sequel != Sequel::kNone) {
    SettlePart(hop, open, call);
  } else if (call.answered) {
    call.outcome = Outcome::kReplied;
  } else if (call.link.connection == 0 && GaveUpConnecting(hop, hop_end, made, calls)) {
    call.outcome = Outcome::kRefused;
    call.reason = Reason::kNoAnswer;
  } else if (open.closer != Closer::kNobody) {
    call.outcome = open.closer == Closer::kServer ? Outcome::kServerClosed : Outcome::kClientLeft;
  }
  return call;
}

}  // namespace stitch::slice
