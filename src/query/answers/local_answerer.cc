#include "query/answers/local_answerer.h"

#include <absl/cleanup/cleanup.h>

#include "query/answers/answers.h"
#include "query/answers/awaited.h"
#include "query/answers/words.h"
#include "trace/event/plain_data.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {

// Results are final, and may have names that an older collector should not have sent.
Page LocalAnswerer::Ask(const Question& question) try {
  Page page = Answer(question);
  for (std::string* text : {&page.lines, &page.note}) *text = WithoutPlainData(std::move(*text));
  return page;
} catch (const NotFound& error) {
  throw NotFound("{}", WithoutPlainData(error.what()));
}

Page LocalAnswerer::Answer(const Question& question) {
  static const std::map<std::string, Page (*)(Results&, const Question&, Nanos now)> answers = {
      {"why", AnswerWhy},           {"show", AnswerShow},       {"windows", AnswerWindows},
      {"heatmap", AnswerHeatmap},   {"audit", AnswerAudit},     {"extent", AnswerExtent},
      {"blame", AnswerBlame},       {"samples", AnswerSamples}, {"incidents", AnswerIncidents},
      {"services", AnswerServices}, {"profile", AnswerProfile}};
  AwaitedAnswer::RequireWaiting();
  const Nanos now = now_();
  bookmarks_.Expire(now);
  if (question.name == "requests" || answers.contains(question.name))
    names_.Check(results_, question, now);
  if (question.name == "requests") {
    lists_.Acquire();
    const absl::Cleanup release = [this] { lists_.Release(); };
    return AnswerRequests(results_, bookmarks_, question, now_(), kPageTime, keyed_id_);
  }
  if (const auto at = answers.find(question.name); at != answers.end()) {
    return at->second(results_, question, now);
  }
  if (question.name != "status")
    throw NotFound("no question is named \"{}\"", Printable(question.name));
  if (!status_) throw NotFound("recordings have no status; only a cluster has");
  return AnswerStatus(status_(), question);
}

}  // namespace stitch
