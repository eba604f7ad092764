#include "query/answers/local_answerer.h"

#include <absl/cleanup/cleanup.h>

#include "query/answers/answers.h"
#include "query/answers/awaited.h"
#include "query/answers/incidents.h"
#include "query/answers/parameters.h"
#include "query/answers/queues.h"
#include "query/answers/reading.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"
#include "trace/event/plain_data.h"
#include "trace/protocol/admin.pb.h"

namespace stitch {
namespace {

// Filters take names as answers show them.
Question WithTrueNames(Question question) {
  for (auto& [name, value] : question.parameters) {
    if (name == "entry" || name == "endpoint" || name == "tier" || name == "host")
      value = FromPrintable(value);
  }
  return question;
}

// Whether results of the time that was asked for have expired or been thinned between the two.
bool LostSome(const Question& question, Nanos now, const Extent& before, const Extent& after) {
  const std::array<WindowRange, 3> changes = {
      {{before.windows.begin, after.expired ? after.windows.begin : 0},
       {before.graphs_from, after.graphs_from > after.windows.begin ? after.graphs_from : 0},
       {std::max(before.thinned.end, after.thinned.begin), after.thinned.end}}};
  return std::ranges::any_of(question.parameters, [&](const auto& parameter) {
    const auto& [name, text] = parameter;
    if (name != "range" && name != "baseline") return false;
    const WindowRange asked = ParseRange(name, text, now, {0, after.windows.end});
    return std::ranges::any_of(changes, [&](WindowRange change) {
      return std::max(change.begin, asked.begin) < std::min(change.end, asked.end);
    });
  });
}

// An answer goes by the extent that it read first, so it cannot know what went while it was
// reading.
Page OfOneExtent(Results& results, const Question& question, Nanos now,
                 const std::function<Page()>& answer) {
  for (bool again = false;; again = true) {
    const std::optional<Extent> before = results.KnownExtent();
    Page page = answer();
    if (!before || !LostSome(question, now, *before, results.KnownExtent().value_or(*before)))
      return page;
    if (!again) continue;
    AddNote(page.note, "Some of these results expired while they were being read.");
    return page;
  }
}

void NoteIfHostIsStopped(Results& results, const Question& question, Nanos now, std::string& note) {
  const auto& parameters = question.parameters;
  if (!parameters.contains("host") || parameters.contains("after")) return;
  const Extent extent = results.KnownExtent().value_or(Extent());
  if (extent.stopped.empty()) return;
  const auto range = parameters.find("range");
  NoteStopped(parameters.at("host"),
              range == parameters.end() ? extent.windows
                                        : ParseRange("range", range->second, now, extent.windows),
              extent, note);
}

}  // namespace

void LocalAnswerer::SetFront(const std::string& tiers) {
  if (!tiers.empty()) Parameters({"serve", {{"front", tiers}}}, {"front"}, 0).FrontTiers();
  front_ = tiers;
}

// Results are final, and may have names that an older collector should not have sent.
Page LocalAnswerer::Ask(const Question& question) try {
  const Question asked = WithTrueNames(question);
  Page page = Answer(asked);
  NoteIfHostIsStopped(results_, asked, now_(), page.note);
  for (std::string* text : {&page.lines, &page.note}) *text = WithoutPlainData(std::move(*text));
  return page;
} catch (const NotFound& error) {
  throw NotFound("{}", WithoutPlainData(error.what()));
}

Page LocalAnswerer::Answer(Question question) {
  Question only_late{question.name};
  only_late.parameters.insert(question.parameters.extract("late"));
  for (Bookmarks* bookmarks : {&bookmarks_, &late_bookmarks_}) bookmarks->Expire(now_());
  if (question.name == "show") return AnswerShow(results_, rejoined_, room_, question, now_());
  if (!Parameters(only_late, {"late"}, now_()).Switch("late"))
    return AnswerByOneName(results_, bookmarks_, question);
  WithSupplements results(results_, rejoined_);
  return AnswerByOneName(results, late_bookmarks_, question);
}

Page LocalAnswerer::AnswerByOneName(Results& results, Bookmarks& bookmarks, Question question) {
  const auto asked = question.parameters.find("endpoint");
  const std::optional<NamedEndpoint> endpoint =
      asked == question.parameters.end() ? std::nullopt
                                         : FindNamedEndpoint(results, asked->second, keyed_id_);
  if (!endpoint) return AnswerFrom(results, bookmarks, question);
  asked->second = endpoint->name;
  WithEndpointName named(results, *endpoint);
  return AnswerFrom(named, bookmarks, question);
}

Page LocalAnswerer::AnswerFrom(Results& results, Bookmarks& bookmarks, const Question& question) {
  static const std::map<std::string, Page (*)(Results&, const Question&, Nanos now)> answers = {
      {"why", AnswerWhyWithBacklogs}, {"queues", AnswerQueues},
      {"windows", AnswerWindows},     {"heatmap", AnswerHeatmap},
      {"extent", AnswerExtent},       {"blame", AnswerBlame},
      {"samples", AnswerSamples},     {"incidents", AnswerIncidents},
      {"services", AnswerServices},   {"profile", AnswerProfile},
      {"silence", AnswerSilence},     {"incident_records", AnswerIncidentRecords}};
  AwaitedAnswer::RequireWaiting();
  const Nanos now = now_();
  if (question.name == "requests" || answers.contains(question.name))
    names_.Check(results, question, now);
  if (question.name == "requests") {
    lists_.Acquire();
    const absl::Cleanup release = [this] { lists_.Release(); };
    Page page = AnswerRequests(results, bookmarks, question, now_(), kPageTime);
    const auto& asked = question.parameters;
    if (!keyed_id_ && asked.contains("endpoint") && !asked.contains("after"))
      NoteUnnamed(results, asked.at("endpoint"), page.note);
    return page;
  }
  if (const auto at = answers.find(question.name); at != answers.end()) {
    // Its names are not checked, since a tier may have had no request yet.
    Question asked = question;
    if (!front_.empty() &&
        (asked.name == "why" || asked.name.starts_with("incident") || asked.name == "profile"))
      asked.parameters.emplace("front", front_);
    return OfOneExtent(results, asked, now, [&] { return at->second(results, asked, now); });
  }
  if (question.name == "audit") return AnswerAudit(results, question, now, status_);
  if (question.name != "status")
    throw NotFound("no question is named \"{}\"", Printable(question.name));
  if (!status_) throw NotFound("recordings have no status; only a cluster has");
  return AnswerStatus(status_(), question);
}

}  // namespace stitch
