#include "query/answers/queues.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "analysis/detect/timeline.h"
#include "query/answers/answers.h"
#include "query/answers/backlog_text.h"
#include "query/answers/call_text.h"
#include "query/answers/cause_json.h"
#include "query/answers/listed_incident.h"
#include "query/answers/queue_series.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

using Json = nlohmann::ordered_json;
using Backlog = QueueHistory::Backlog;

constexpr Window kMinute = WindowOf(60 * kSecond);
constexpr size_t kMostExplained = 8;

void WriteFlow(JsonWriter& json, const QueueHistory::Flow& flow) {
  const auto wait = [&](const char* key, double percentile) {
    flow.waits.Count() == 0 ? json.Field(key, nullptr)
                            : json.Field(key, flow.waits.Percentile(percentile, flow.longest_wait));
  };
  json.Field("made", flow.made)
      .Field("started", flow.started)
      .Field("made_per_second", Rounded(flow.PerSecond(flow.made)))
      .Field("started_per_second", Rounded(flow.PerSecond(flow.started)))
      .Field("workers", Rounded(flow.PerWindow(flow.workers)))
      .Field("busy", Rounded(flow.PerWindow(flow.busy)));
  wait("wait_p50_ns", 50);
  wait("wait_p99_ns", 99);
  json.Field("waiting", flow.waiting).Field("oldest_ns", flow.oldest);
}

void WritePeriod(JsonWriter& json, const QueueHistory& queue, WindowRange range) {
  json.Field("from_ns", StartOf(range.begin)).Field("to_ns", StartOf(range.end));
  WriteFlow(json, queue.FlowIn(range));
}

struct Found {
  ListedIncident id() const {
    return ListedIncident::OfBacklog(queue->tiers()[0], queue->name(), backlog.range.begin);
  }
  // Without its words.
  IncidentRecord record() const { return {id(), {{id().part, backlog.range}}, {}, backlog.ended}; }

  const QueueHistory* queue = nullptr;
  Backlog backlog;
};

void WriteBacklog(JsonWriter& json, Results& results, const Extent& extent,
                  const QueueSeries& series, const Found& found) {
  const auto& [queue, backlog] = found;
  const BacklogVerdict verdict = ExplainBacklog(results, extent, series.queues(), *queue, backlog);
  json.Field("queue", queue->name())
      .Field("tier", queue->tiers()[0])
      .Field("verdict", verdict.text)
      .Field("incident", found.id().Text())
      .IfAny("busy_with", verdict.busy_with)
      .Field("began_ns", StartOf(backlog.range.begin))
      .Optional("ended_ns", backlog.ended ? StartOf(backlog.range.end) : 0)
      .Field("peak_wait_ns", backlog.peak)
      .Objects("changes", verdict.changes,
               [&](const BacklogChange& change) {
                 json.Field("change", change.what)
                     .Field("factor", Rounded(change.factor))
                     .Field("text", change.text);
               })
      .Array("examples", verdict.examples, [&](RequestId id) { json.Value(IdText(id)); })
      .Object("range", [&, &backlog = backlog] { WritePeriod(json, *found.queue, backlog.range); })
      .Object("baseline",
              [&, &backlog = backlog] { WritePeriod(json, *found.queue, backlog.baseline); });
}

// The backlogs that one question is about.
class Backlogs {
 public:
  // With no range, a live cluster is asked about so much of its latest time.
  Backlogs(Results& results, const Question& question, Nanos now, Window latest)
      : results_(results), extent_(results.KnownExtent().value_or(Extent())) {
    if (Length(extent_.windows) == 0) extent_ = results.GetExtent();
    const auto text = [&](const char* name) -> std::optional<std::string> {
      const auto given = question.parameters.find(name);
      return given != question.parameters.end() ? std::optional(given->second) : std::nullopt;
    };
    const auto range = [&](const char* name) -> std::optional<WindowRange> {
      if (!text(name)) return std::nullopt;
      return Common(ParseRange(name, *text(name), now, extent_.windows), extent_.windows);
    };
    if (text("host") || text("against")) return;
    WindowRange asked = extent_.windows;
    if (text("at"))
      asked.end =
          std::min(asked.end, ParseRange("at", ".." + *text("at"), now, {0, asked.end}).end);
    if (extent_.live || text("at")) asked.begin = std::max(asked.begin, asked.end - latest);
    asked = range("range").value_or(asked);
    if (Length(asked) <= 0) return;
    // What led up to it is read as finely.
    series_.emplace(results, extent_, WindowRange{asked.begin - 3 * kMinute, asked.end}, asked.end);
    for (const QueueHistory& queue : series_->queues()) {
      const auto is_its_tier = [&](const std::optional<std::string>& tier) {
        return !tier || std::ranges::count(queue.tiers(), *tier) > 0;
      };
      if (!is_its_tier(text("entry")) || !is_its_tier(text("tier")) ||
          text("endpoint").value_or(queue.name()) != queue.name())
        continue;
      for (const Backlog& backlog : queue.Backlogs(range("baseline"))) {
        if (Meet(backlog.range, asked)) found_.push_back({&queue, backlog});
      }
    }
    std::ranges::sort(found_, {}, [&](const Found& one) {
      return std::tuple(extent_.live && one.backlog.ended, -one.backlog.peak, one.queue,
                        one.backlog.range.begin);
    });
  }

  const std::vector<Found>& all() const { return found_; }

  Json Explained(const Found& one) const {
    std::string text;
    JsonWriter json(text);
    json.Object([&] { WriteBacklog(json, results_, extent_, *series_, one); });
    return Json::parse(text);
  }
  // The greatest first.
  std::vector<Json> Explained(size_t most) const {
    std::vector<Json> all;
    for (const Found& one : found_ | std::views::take(most)) all.push_back(Explained(one));
    return all;
  }

  // What to add to a verdict that jobs fail, if it may be the same ones each time.
  std::string RepeatsAmong(const Json& why) const {
    if (!series_ || why.at("state") != "failures" || why.at("origin") != "job") return "";
    const WindowRange range = {WindowOf(why.at("range").at("from_ns")),
                               WindowOf(why.at("range").at("to_ns"))};
    for (const QueueHistory& queue : series_->queues()) {
      const std::string text = RepeatsText(queue.FlowIn(range));
      if (!text.empty() &&
          std::ranges::count(queue.tiers(), why.at("entry").get<std::string>()) > 0)
        return fmt::format("; in queue {}, {}", Printable(queue.name()), text);
    }
    return "";
  }

  bool has_queues() const { return series_ && !series_->queues().empty(); }

 private:
  Results& results_;
  Extent extent_;
  std::optional<QueueSeries> series_;
  std::vector<Found> found_;
};

void NoteHowToName(std::string_view queue, std::string& note) {
  if (IdIfUnnamed(queue) != 0 && note.find(queue) == note.npos) AddNote(note, NamingHint(queue));
}

// What users meet themselves comes first, unless it is over and the backlog is not.
bool GoesBefore(const Json& backlog, const Json& why) {
  const std::string state = why.at("state");
  if (state == "calm" || state == "too_little_data") return true;
  if (!why.at("ended_ns").is_null() && backlog.at("ended_ns").is_null()) return true;
  const Json& changes = backlog.at("changes");
  if (why.at("origin") != "outside")
    return state != "failures" || (!changes.empty() && changes[0].at("change") == "redelivered");
  return state == "rise" && why.at("rise_ns").get<Nanos>() * 100 < backlog.at("peak_wait_ns");
}

// With `listed`, the question is about that one backlog.
void AddTo(Page& page, const Backlogs& found, const std::optional<Json>& listed = std::nullopt) {
  if (!found.has_queues()) return;
  Json why = Json::parse(page.lines);
  const std::string of_requests = why.at("verdict");
  const std::vector<Json> backlogs =
      listed ? std::vector<Json>(1, *listed) : found.Explained(kMostExplained);
  if (backlogs.empty()) {
    why["verdict"] = of_requests + found.RepeatsAmong(why);
    page.lines = why.dump() + '\n';
    return;
  }
  const std::string of_jobs = backlogs[0].at("verdict");
  why["backlogs"] = backlogs;
  std::string note = why.at("note").is_null() ? "" : why.at("note").get<std::string>();
  for (const Json& backlog : backlogs) {
    for (const char* key : {"queue", "busy_with"}) NoteHowToName(backlog.value(key, ""), note);
  }
  if (!note.empty()) why["note"] = note;
  if (listed) why["incident"] = backlogs[0].at("incident");
  if (listed || GoesBefore(backlogs[0], why)) {
    why["of_requests"] = {{"verdict", of_requests}, {"state", why.at("state")}};
    why["verdict"] = of_jobs;
    why["state"] = "backlog";
  } else {
    why["verdict"] = of_requests + "; also, " + of_jobs;
  }
  page.lines = why.dump() + '\n';
}

// With `why`, the record has the answer to that question, for the backlog's time.
IncidentRecord RecordOf(const Found& one, const Backlogs& found, Results& results,
                        std::optional<Question> why, Nanos now) {
  const Json backlog = found.Explained(one);
  const Nanos from = backlog["range"]["from_ns"], to = backlog["range"]["to_ns"];
  const Json row = {{"entry", backlog["tier"]},
                    {"endpoint", backlog["queue"]},
                    {"origin", "job"},
                    {"from_ns", from},
                    {"to_ns", to},
                    {"began_ns", from},
                    {"ended_ns", backlog["ended_ns"]},
                    {"baseline_from_ns", backlog["baseline"]["from_ns"]},
                    {"baseline_to_ns", backlog["baseline"]["to_ns"]},
                    {"incident", backlog["incident"]},
                    {"state", "backlog"},
                    {"verdict", backlog["verdict"]},
                    {"link", fmt::format("#range={}&incident={}", UnixRange(from, to),
                                         backlog["incident"].get<std::string>())}};
  IncidentRecord record = one.record();
  record.row = row.dump() + '\n';
  if (!why) return record;
  why->parameters["range"] = UnixRange(from, to);
  Page page = AnswerWhy(results, *why, now);
  AddTo(page, found, std::optional<Json>(std::in_place, backlog));
  record.why = std::move(page.lines);
  return record;
}

// Only these parameters bear on one backlog.
Question WhyOfBacklog(Question question) {
  question.name = "why";
  std::erase_if(question.parameters, [](const auto& one) {
    return one.first != "baseline" && one.first != "front" && one.first != "percentile";
  });
  return question;
}

}  // namespace

Page AnswerQueues(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range"}, now);
  Page page;
  const Extent extent = results.GetExtent();
  WindowRange range = RangeToSum(results, parameters, extent, page.note);
  if (extent.live && !parameters.Text("range"))
    range.begin = std::max(range.begin, range.end - kMinute);
  const QueueSeries series(results, extent, {range.begin - 3 * kMinute, range.end}, range.begin);
  if (series.queues().empty()) return page;
  const EntryLatencies heads = HeadsOf(results, range, AnyEndpoint);
  JsonWriter json(page.lines);
  for (const QueueHistory& queue : series.queues()) {
    const QueueHistory::Flow flow = queue.FlowIn(range);
    if (flow.made + flow.started + flow.workers + flow.waiting == 0) continue;
    NoteHowToName(queue.name(), page.note);
    Outcomes jobs;
    for (const std::string& tier : queue.tiers())
      jobs += OutcomesOf(heads, {tier, queue.name(), Origin::kJob});
    const std::vector<Backlog> backlogs = queue.Backlogs();
    json.Line([&] {
      json.Field("queue", queue.name())
          .Field("tier", queue.tiers()[0])
          .Values("tiers", queue.tiers());
      WritePeriod(json, queue, range);
      json.Field("jobs", jobs.histogram.Count())
          .Field("failed", jobs.failed)
          .Optional("p50_ns", jobs.histogram.Percentile(50, jobs.slowest))
          .Optional("p99_ns", jobs.histogram.Percentile(99, jobs.slowest));
      if (backlogs.empty() || backlogs.back().ended) return void(json.Field("backlog", nullptr));
      json.Object("backlog",
                  [&] { WriteBacklog(json, results, extent, series, {&queue, backlogs.back()}); });
    });
  }
  return page;
}

void AddBacklogsToWhy(Results& results, const Question& question, Nanos now, Page& page) {
  AddTo(page, Backlogs(results, question, now, kMinute));
}

// Its end is not known, so ever longer times are searched.
IncidentRecord FindBacklog(Results& results, const Question& question, Nanos now) {
  const auto listed = ListedIncident::Parse(question.parameters.at("incident"));
  const WindowRange all = results.GetExtent().windows;
  Question why = WhyOfBacklog(question);
  for (Window length = kMinute;; length *= 2) {
    const WindowRange range = Common({listed.began, listed.began + length}, all);
    if (Length(range) == 0 && listed.began + length < all.end) continue;
    if (Length(range) == 0) throw NotFound("there are no results for the time of that backlog");
    why.parameters["range"] = UnixRange(StartOf(range.begin), StartOf(range.end));
    const Backlogs found(results, why, now, kMinute);
    const auto one =
        BestMatch(found.all(), [&](const Found& each) { return each.record().MatchOf(listed); });
    if (one != found.all().end() && (one->backlog.ended || range.end == all.end))
      return RecordOf(*one, found, results, why, now);
    if (range.end == all.end) throw NotFound("the results no longer show that backlog");
  }
}

Page AnswerWhyWithBacklogs(Results& results, const Question& question, Nanos now) {
  const auto id = question.parameters.find("incident");
  const bool listed = id != question.parameters.end() && !id->second.empty();
  if (listed && ListedIncident::Parse(id->second).backlog)
    return {.lines = FindBacklog(results, question, now).why};
  Page page = AnswerWhy(results, question, now);
  if (!listed) AddBacklogsToWhy(results, question, now, page);
  return page;
}

void AddBacklogsToIncidents(Results& results, const Question& question, Nanos now, bool with_why,
                            IncidentSearch& search) {
  constexpr size_t kMostListed = 32;
  const Backlogs found(results, question, now, kListedByDefault);
  const auto why = with_why ? std::optional(WhyOfBacklog(question)) : std::nullopt;
  for (const Found& one : found.all() | std::views::take(kMostListed))
    search.records.push_back(RecordOf(one, found, results, why, now));
  if (found.all().size() <= kMostListed) return;
  search.too_many = true;
  AddNote(search.note,
          fmt::format("Only {} backlogs are listed. Ask for a shorter range.", kMostListed));
}

void AddPutsAsCalls(Results& results, const Extent& extent, WindowRange range,
                    ServiceTable& table) {
  const QueueSeries series(results, extent, range);
  for (const QueueHistory& queue : series.queues()) {
    const QueueHistory::Flow flow = queue.FlowIn(range);
    for (const auto& [tier, puts] : flow.writers) {
      table.try_emplace(
          {QueueAsService(queue.name()), tier},
          ServiceSums{.calls = puts, .latencies = flow.waits, .longest = flow.longest_wait});
    }
  }
}

}  // namespace stitch
