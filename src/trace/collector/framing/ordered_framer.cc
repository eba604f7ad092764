#include "trace/collector/framing/ordered_framer.h"

#include <utility>

namespace stitch::framing {
namespace {

constexpr size_t kMostKinds = 1024;

}  // namespace

void OrderedFramer::Take(const Transfer& transfer, Report& report) {
  if (pushing_) return;
  const bool request = transfer.side == client_;
  // A request that follows another is unlikely to be the only open one.
  // But a hole may have hidden the replies between them.
  const bool after_hole = !transfer.pieces.empty() && std::exchange(after_hole_, false);
  const bool first_open =
      (!std::exchange(after_request_, request) || after_hole) && !transfer.overtaken;
  moved_on_ &= request;
  position_ = transfer.position;
  if (!in_step_) {
    if (!request || !(first_open || MayFollowRequest(transfer)) || !BeginsRequest(transfer)) return;
    Restart();
    in_step_ = true;
    moved_on_ = after_hole;
    requests_ = replies_ = 0;
    kinds_.clear();
  }
  for (Cursor cursor(transfer); !cursor.done() && !report.finished;) {
    const bool followed = request ? StepRequest(cursor, report) : StepReply(cursor, report);
    if (followed && kinds_.size() <= kMostKinds) continue;
    needs_all_ |= !cursor.done() && cursor.Visible().empty() && !transfer.pieces.empty();
    return Lose(transfer.side, report);
  }
}

void OrderedFramer::Lose(Side /*side*/, Report& report) {
  moved_on_ = false;
  if (std::exchange(in_step_, false)) Mark(position_, kFrameLost, Status::kUnknown, report);
}

void OrderedFramer::Realign(Report& report) {
  after_hole_ = true;
  if (reply_owed()) Lose(client_, report);
}

void OrderedFramer::Mark(uint32_t position, uint8_t flags, Status status, Report& report) const {
  if (flags == kFrameEnds && !report.edges.empty() && report.edges.back().flags == kFrameBegins) {
    report.edges.back().flags |= kFrameEnds;
    report.edges.back().status = status;
    report.edges.back().bounded = report.edges.back().chunked = false;
  } else {
    report.edges.emplace_back() = {position, 0, flags, framing(), status};
  }
}

void OrderedFramer::OweReply(uint32_t kind) {
  needs_all_ |= reply_owed();
  ++requests_;
  if (kind != 0 && reply_owed()) kinds_.push_back({requests_, kind});
}

std::optional<uint32_t> OrderedFramer::TakeRequest(const Transfer& reply) {
  if (!reply_owed() && !reply.overtakes) return std::nullopt;
  ++replies_;
  if (kinds_.empty() || kinds_.front().request != replies_) return 0;
  const uint32_t kind = kinds_.front().kind;
  kinds_.erase(kinds_.begin());
  return kind;
}

std::optional<uint32_t> OrderedFramer::NextKind() const {
  if (!reply_owed()) return std::nullopt;
  return !kinds_.empty() && kinds_.front().request == replies_ + 1 ? kinds_.front().kind : 0;
}

void OrderedFramer::StartPushing(Cursor& cursor, Report& report) {
  pushing_ = true;
  in_step_ = false;
  Mark(cursor.transfer().position, kFrameControl, Status::kUnknown, report);
  cursor.Finish();
}

}  // namespace stitch::framing
