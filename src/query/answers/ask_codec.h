// Questions, pages and their errors as the messages of "query.ask".
#pragma once

#include "base/runtime/runtime.h"
#include "query/answers/query.pb.h"
#include "query/answers/question.h"

namespace stitch {

inline constexpr std::string_view kAskMethod = "query.ask";

pb::AskRequest EncodeQuestion(const Question& question);

// A page or an error.
struct EncodedAnswer {
  pb::AskReply head;
  std::vector<Bytes> parts;
  AnswerRoom::Reservation room;  // As in Page.
};

// Blocks, and does not throw.
EncodedAnswer AnswerEncoded(Answerer& answerer, const pb::AskRequest& request);

// Throws what the answerer threw.
Page DecodeAnswer(const pb::AskReply& head, const std::vector<Bytes>& parts);

}  // namespace stitch
