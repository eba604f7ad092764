#include "trace/collector/framing/sized_framer.h"

namespace stitch::framing {

uint32_t SizedFramer::Order(Side side) const {
  if (pushing() && side != client()) return COPY_NOTHING;
  return needs_all() ? COPY_MOST : COPY_HEAD;
}

Got SizedFramer::ReadStart(Message& message, Cursor& cursor) {
  BodyStart& start = message.start;
  if (start.view().empty()) message.position = cursor.position();
  if (const Got got = start.Fill(cursor, kLengthBytes); got != Got::kAll) return got;
  const uint32_t length = LengthOf(start.view().substr(0, kLengthBytes));
  if (length == 0) return Got::kHidden;
  if (const Got got = start.Fill(cursor, std::min(length, kStartBytes)); got != Got::kAll)
    return got;
  const Got got = start.Fill(cursor, std::min<size_t>(length, BytesWanted(start.view())));
  if (got == Got::kPart) return got;
  if (got == Got::kHidden) NeedAll();
  message.left = length - start.view().size();
  return Got::kAll;
}

bool SizedFramer::StepRequest(Cursor& cursor, Report& report) {
  if (!request_.left) {
    if (const Got got = ReadStart(request_, cursor); got != Got::kAll) return got == Got::kPart;
    question_ = ReadQuestion(request_.start.view());
    if (question_.asks == Asks::kMalformed) return false;
    if (question_.asks != Asks::kNothing) {
      OweReply(question_.kind);
      Mark(request_.position, kFrameBegins, Status::kUnknown, report);
    }
  }
  const bool asks = question_.asks != Asks::kNothing;
  (asks ? report.payload : report.control) = true;
  report.goodbye |= !asks;
  *request_.left -= cursor.Advance(*request_.left);
  if (request_.left != 0) return true;
  request_.Clear();
  if (!asks) return true;
  Mark(cursor.position() - 1, kFrameEnds, Status::kUnknown, report);
  report.edges.back().incidental = question_.asks == Asks::kIncidental;
  report.AddOperation(question_.operation.statement, question_.operation.subject);
  return true;
}

bool SizedFramer::StepReply(Cursor& cursor, Report& report) {
  report.payload = true;
  if (reply_.start.view().empty()) {
    const std::optional<uint32_t> kind = TakeRequest(cursor.transfer());
    if (!kind) return false;
    awaited_ = *kind;
    Mark(cursor.position(), kFrameBegins, Status::kUnknown, report);
  }
  if (!reply_.left) {
    if (const Got got = ReadStart(reply_, cursor); got != Got::kAll) return got == Got::kPart;
    const std::optional<Answer> answer = ReadAnswer(reply_.start.view(), awaited_);
    if (!answer) return false;
    answer_ = *answer;
  }
  *reply_.left -= cursor.Advance(*reply_.left);
  if (reply_.left != 0) return true;
  reply_.Clear();
  Mark(cursor.position() - 1, kFrameEnds, answer_.status, report);
  report.edges.back().code = answer_.code;
  EndAnswer(report);
  if (answer_.pushes_follow) StartPushing(cursor, report);
  return true;
}

}  // namespace stitch::framing
