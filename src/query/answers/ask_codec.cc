#include "query/answers/ask_codec.h"

#include <system_error>

#include "query/answers/results.h"

namespace stitch {
namespace {

constexpr uint32_t kAskVersion = 1;

EncodedAnswer Refusal(pb::AskReply::Status status, const std::string& error) {
  EncodedAnswer answer;
  answer.head.set_status(status);
  answer.head.set_error(error);
  return answer;
}

}  // namespace

pb::AskRequest EncodeQuestion(const Question& question) {
  pb::AskRequest request;
  request.set_version(kAskVersion);
  request.set_name(question.name);
  for (const auto& [name, value] : question.parameters) {
    auto* parameter = request.add_parameters();
    parameter->set_name(name);
    parameter->set_value(value);
  }
  return request;
}

EncodedAnswer AnswerEncoded(Answerer& answerer, const pb::AskRequest& request) try {
  if (request.version() != kAskVersion) {
    throw UsageError("the stitcher speaks version {} of {}, and this question is of another",
                     kAskVersion, kAskMethod);
  }
  Question question{request.name()};
  for (const auto& parameter : request.parameters()) {
    question.parameters[parameter.name()] = parameter.value();
  }
  Page page = answerer.Ask(question);
  EncodedAnswer answer{.parts = {Bytes(std::move(page.lines))}, .room = page.room};
  answer.head.set_status(pb::AskReply::OK);
  answer.head.set_next(page.next);
  answer.head.set_note(page.note);
  answer.head.set_missing(page.missing);
  return answer;
} catch (const UsageError& error) {
  return Refusal(pb::AskReply::USAGE, error.what());
} catch (const NotFound& error) {
  return Refusal(pb::AskReply::NOT_FOUND, error.what());
} catch (const FatalQuestion& error) {
  return Refusal(pb::AskReply::FATAL, error.what());
} catch (const ResultsUnknown& error) {
  EncodedAnswer answer = Refusal(pb::AskReply::UNAVAILABLE, error.what());
  answer.head.set_unknown_begin(error.windows.begin);
  answer.head.set_unknown_end(error.windows.end);
  return answer;
} catch (const Error& error) {
  EncodedAnswer answer = Refusal(pb::AskReply::UNAVAILABLE, error.what());
  answer.head.set_no_room(dynamic_cast<const NoRoom*>(&error) != nullptr);
  return answer;
} catch (const std::system_error& error) {
  return Refusal(pb::AskReply::UNAVAILABLE, error.what());
} catch (const std::exception& error) {
  return Refusal(pb::AskReply::FATAL, fmt::format("a bug in stitch: {}", error.what()));
}

Page DecodeAnswer(const pb::AskReply& head, const std::vector<Bytes>& parts) {
  if (head.status() == pb::AskReply::OK && parts.size() == 1) {
    return {.lines = std::string(parts[0].view()),
            .next = head.next(),
            .note = head.note(),
            .missing = head.missing(),
            .cluster = head.cluster()};
  }
  if (head.status() == pb::AskReply::USAGE) throw UsageError("{}", head.error());
  if (head.status() == pb::AskReply::NOT_FOUND) throw NotFound("{}", head.error());
  if (head.status() == pb::AskReply::FATAL) throw FatalQuestion("{}", head.error());
  if (head.unknown_begin() < head.unknown_end())
    throw ResultsUnknown({head.unknown_begin(), head.unknown_end()}, head.error());
  if (head.no_room()) throw NoRoom();
  throw Error("{}", head.error());
}

}  // namespace stitch
