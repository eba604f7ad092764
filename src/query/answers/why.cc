#include <algorithm>
#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "query/answers/answers.h"
#include "query/answers/canary.h"
#include "query/answers/cut_off.h"
#include "query/answers/finding_json.h"
#include "query/answers/finding_text.h"
#include "query/answers/incidents.h"
#include "query/answers/inquiry.h"
#include "query/answers/known_names.h"
#include "query/answers/listed_incident.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/selection.h"
#include "query/answers/sentence.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr Window kLongIncident = 30 * kMinuteWindows;

// Both were widened to whole windows. The one that they share may hold the incident's first burst,
// so it is the range's.
WindowRange Beside(WindowRange baseline, WindowRange range) {
  if (baseline.end <= range.begin || baseline.begin >= range.end) return baseline;
  const Window before = range.begin - baseline.begin;
  const Window after = baseline.end - range.end;
  if (std::max(before, after) <= 0)
    return before == 0 && after == 0 ? WindowRange{range.begin, range.begin} : baseline;
  return before >= after ? WindowRange{baseline.begin, range.begin}
                         : WindowRange{range.end, baseline.end};
}

void KeepWhatHasGraphs(Asked& asked, const Extent& extent, std::string& note) {
  for (std::optional<WindowRange>* period : {&asked.range, &asked.baseline}) {
    if (!*period || (*period)->begin == (*period)->end) continue;
    RequireGraphs(**period, extent);
    (*period)->begin = std::max((*period)->begin, extent.graphs_from);
  }
  AddNote(note,
          fmt::format("The graphs from before {} have expired, so earlier requests do not count.",
                      TimeText(StartOf(extent.graphs_from))));
}

Window EndAt(const std::string& at, const Parameters& parameters, const Extent& extent) {
  return ParseRange("at", ".." + at, parameters.now(), {0, extent.windows.end}).end;
}

// A range that was cut off at the newest result will grow until every stream is ended and sealed,
// wherever in it the incident lies.
// So will a baseline that is sought after it, up to `sought`. An empty range stays so only if all
// that was asked for is before the first result.
bool IsFinal(const Finding& finding, const Parameters& parameters, Window sought,
             const Extent& extent) {
  const Incident& about = finding.about;
  const std::optional<WindowRange> asked = parameters.Range("range", extent.windows);
  if (Length(about.range) == 0 && (!asked || asked->end > extent.windows.begin)) return false;
  const Window end = std::max(
      {about.range.end, about.baseline.end, finding.failing ? finding.failing->range.end : 0,
       std::min(std::max(sought, asked ? asked->end : 0), extent.windows.end)});
  const bool growing = extent.live || extent.draining;
  return Length(extent.windows) > 0 && std::max(end, extent.windows.begin) <= extent.final_before &&
         !(growing && end == extent.windows.end);
}

Page AnswerAgainstPeers(Results& results, const Parameters& parameters, const Extent& extent) {
  const auto [against, host, tier, entry, endpoint] = std::tuple(
      *parameters.Text("against"), parameters.Text("host").value_or(""),
      parameters.Text("tier").value_or(""), parameters.Text("entry"), parameters.Text("endpoint"));
  if (against != "peers") throw UsageError("against: \"{}\" is not \"peers\"", Printable(against));
  if (host.empty()) throw UsageError("against: give the host to compare, with --host");
  if (parameters.Text("baseline") || parameters.Text("at"))
    throw UsageError("against: the peers are the baseline, over the same range");
  std::string note;
  const auto [first, end] = extent.windows;
  const WindowRange usual = {extent.live ? std::max(first, end - kMinuteWindows) : first, end};
  Asked asked{
      .traffic = {entry, endpoint},
      .percentile = parameters.Percentile(),
      .range = Kept(parameters.Range("range", extent.windows).value_or(usual), extent, note),
      .tier = tier,
      .host = host};
  if (asked.range->begin < extent.graphs_from) KeepWhatHasGraphs(asked, extent, note);
  const WindowRange range = *asked.range;
  const Canary canary(results, extent, asked);
  Finding finding = canary.Compare();
  finding.absent_hosts = AbsentHosts(range, extent).size();
  AddNote(note, finding.note);
  DropCausesOfNoise(finding);
  if (extent.live && AsksPastTheResults(parameters, extent)) finding.stale_since = end;
  const std::vector<WindowInfo> last = results.Windows({range.end - 1, range.end});
  Page page;
  JsonWriter json(page.lines);
  json.Line([&] {
    WriteFinding(json, finding);
    WriteState(json, IsFinal(finding, parameters, 0, extent),
               last.empty() ? std::vector<std::string>() : last[0].waiting_for, range, extent,
               note);
  });
  return page;
}

// With a given baseline nothing else before the range is read, so a rise may be older than it
// seems. A listed incident has been dated already.
void DateBeside(WindowRange baseline, WindowRange range, const Parameters& parameters,
                Finding& finding) {
  Incident& about = finding.about;
  if (!about.test.is_rise()) return;
  if (about.kind != Incident::Kind::kHang && baseline.end != range.begin &&
      about.began <= range.begin + about.precision) {
    about.began.reset();
  }
  if (!parameters.Text("incident")) return;
  const auto listed = ListedIncident::Parse(*parameters.Text("incident"));
  const WindowRange time = {listed.began, listed.ended == 0 ? INT64_MAX : listed.ended};
  if (!Meet(time, about.range) || !listed.IsAt(finding.entry())) return;
  about.began = time.begin;
  about.ended = time.end == INT64_MAX ? std::nullopt : std::optional(time.end);
}

// A period has one percentile, so what hangs at its end counts in a baseline as it does in a range.
void CountHungIn(WindowRange baseline, Inquiry& inquiry, Results& results, const Extent& extent,
                 Finding& finding) {
  const Traffic& traffic = finding.about.traffic;
  if (HangStarts(inquiry.examiner().Read(baseline, traffic)).empty()) return;
  Inquiry earlier(results, extent,
                  {{traffic.entry, traffic.endpoint}, finding.percentile, baseline});
  const Finding hang = earlier.Why();
  Verdict& verdict = finding.verdict;
  if (StateOf(hang) != "hang" || hang.about.traffic != traffic ||
      100 * hang.verdict.hang.requests < (100 - finding.percentile) * verdict.baseline.requests)
    return;
  verdict.baseline.latency = hang.verdict.range.latency;
  verdict.rise = verdict.range.latency > 0 ? verdict.range.latency - verdict.baseline.latency : 0;
  if (verdict.rise < 0 && finding.about.kind == Incident::Kind::kSlow)
    finding.about.test.result = RiseTest::Result::kFall;
}

// An improvement is a rise with the periods swapped.
void AddImprovement(Asked asked, WindowRange range, Results& results, const Extent& extent,
                    Finding& finding) {
  if ((finding.about.test.is_rise() && finding.about.of_users()) || Length(range) == 0 ||
      Length(*asked.baseline) == 0)
    return;
  asked.range = std::exchange(asked.baseline, range);
  Inquiry reverse(results, extent, asked);
  const Finding was = reverse.Why();
  const Verdict& verdict = was.verdict;
  if (StateOf(was) != "rise" || !was.about.of_users() || verdict.baseline.requests == 0) return;
  const bool told = was.about.traffic == finding.about.traffic && !finding.about.test.is_rise() &&
                    was.percentile == finding.percentile;
  finding.improvement =
      fmt::format("{} fell by {}", told ? "it" : Subject(was), DurationText(verdict.rise));
  if (!verdict.causes.empty() && !verdict.mix) {
    finding.improvement += fmt::format("; {} of that was {}", Percent(verdict.causes[0].share),
                                       Describe(verdict.causes[0]));
  }
}

struct Answer {
  Page page;
  bool hangs = false;
  bool may_be_cut_off = false;  // Requests of a second or more are slow up to the end.
};

// With `known_from`, what is earlier is not searched. With `until`, the results end there.
Answer AnswerFrom(Results& results, const Parameters& parameters, Extent extent,
                  std::optional<Window> known_from, std::optional<Window> until) {
  const std::optional<std::string> entry = parameters.Text("entry");
  const std::optional<std::string> endpoint = parameters.Text("endpoint");
  Asked asked{{entry, endpoint}, parameters.Percentile()};
  asked.front = parameters.FrontTiers();
  const Window final_before = extent.final_before;
  std::string note;
  asked.of_the_past = until && *until < extent.windows.end;
  if (asked.of_the_past) GoBackTo(*until, extent);
  if (const auto range = parameters.Range("range", extent.windows))
    asked.range = Kept(*range, extent, note);
  if (const auto baseline = parameters.Range("baseline", extent.windows)) {
    asked.baseline = Kept(*baseline, extent, note);
    const Window given = Length(*asked.baseline);
    if (asked.range) asked.baseline = Beside(*asked.baseline, *asked.range);
    if (given > 0 && Length(*asked.baseline) == 0)
      throw UsageError("baseline: it is the range itself. Give another time, or leave it out");
  }

  if (known_from) {
    extent.windows.begin = *known_from;
    AddNote(note, fmt::format("Some earlier results cannot be read, so the search begins at {}.",
                              TimeText(StartOf(*known_from))));
  }

  const Selector selector{.tier = parameters.Text("tier"), .host = parameters.Text("host")};
  if (selector.tier) asked.tier = *selector.tier;
  if (selector.host) asked.host = *selector.host;
  const WindowRange range = asked.range.value_or(WindowRange{
      std::max(extent.windows.begin, extent.windows.end - 4 * kMinuteWindows), extent.windows.end});
  const WindowRange baseline = asked.baseline.value_or(range);
  const bool has_graphs =
      std::min(range.begin, baseline.begin) >= extent.graphs_from || range.begin == range.end;
  SelectedResults selected(results, extent, selector,
                           std::max(range.end - range.begin, baseline.end - baseline.begin));
  std::optional<TrafficThrough> through;
  if (selector.tier && !selector.host) {
    asked.among =
        through.emplace(results, range, asked.traffic, *selector.tier, has_graphs).traffics();
  }
  const bool picks = !selector.empty() && asked.among.empty();
  if (picks) {
    asked.part_read = std::bind_front(&SelectedResults::PartRead, &selected);
    if (!has_graphs) KeepWhatHasGraphs(asked, extent, note);
  }
  Inquiry inquiry(picks ? selected : results, extent, asked);
  Finding finding = inquiry.Why();
  SeriesReader& reader = inquiry.reader();
  if (asked.baseline) DateBeside(*asked.baseline, reader.search().range, parameters, finding);
  if (asked.baseline && !picks) CountHungIn(*asked.baseline, inquiry, results, extent, finding);
  if (asked.baseline)
    AddImprovement(asked, reader.search().range, picks ? selected : results, extent, finding);
  if (!finding.rose() && endpoint && !finding.failures)
    CheckEndpointGoesOn(reader.series(), reader.search(), finding.about.range);
  DropCausesOfNoise(finding);
  inquiry.examiner().AddWhatGraphsTell(results, finding);
  if (known_from > finding.about.range.begin - kLongIncident && !finding.about.test.is_rise())
    finding.lost_before = known_from;
  // With no collector left, the last incident is worth telling, but a calm says nothing of now.
  const bool should_go_on =
      extent.live || (extent.deserted && !asked.range && StateOf(finding) == "calm");
  if (!asked.of_the_past && should_go_on && AsksPastTheResults(parameters, extent))
    finding.stale_since = extent.windows.end;
  if (picks && finding.verdict.hang.requests == 0)
    AddNote(note, selected.Note(finding.about.range, finding.about.baseline));
  if (!asked.among.empty())
    AddNote(note,
            "Whole entry tiers and endpoints count, where most of their requests pass through that "
            "tier.");
  AddNote(note, finding.note);
  for (const WindowRange used : {finding.about.range, finding.about.baseline}) {
    NoteAbsences(used, extent, note);
  }
  const bool final =
      !known_from && (asked.of_the_past ? extent.windows.end <= final_before
                                        : IsFinal(finding, parameters, reader.sought(), extent));
  // The extent moves on, so a final answer may not quote it.
  const bool empty = finding.verdict.range.requests + finding.verdict.hang.requests == 0;
  if (empty && !final && extent.windows.begin < extent.windows.end) {
    AddNote(note, fmt::format("There are results for {}.", RangeText(extent.windows)));
  } else if (final && empty && !asked.of_the_past) {
    AddNote(note, "For the latest results, ask without --range.");
  }
  Page page;
  JsonWriter json(page.lines);
  json.Line([&] {
    WriteFinding(json, finding);
    WriteState(json, final, reader.WaitingFor(finding.about.range), finding.about.range, extent,
               note);
    if (finding.about.began && !picks &&
        (finding.about.test.is_rise() || finding.about.kind == Incident::Kind::kStop))
      json.Field("incident", ListedIncident::Of(finding, until.value_or(0)).Text());
    if (!asked.range && extent.live) json.Field("at_ns", StartOf(extent.windows.end));
  });
  return {std::move(page), StateOf(finding) == "hang",
          finding.rose() && finding.verdict.range.latency >= kSecond &&
              finding.about.range.end + kOpenWindows > extent.windows.end};
}

// Requests that hung when the results ended are told as they were just before. Not for a given
// range, whose final answer must stay the same if more results come.
Page AnswerFrom(Results& results, const Parameters& parameters, const Extent& extent,
                std::optional<Window> known_from) {
  if (const auto at = parameters.Text("at"))
    return AnswerFrom(results, parameters, extent, known_from, EndAt(*at, parameters, extent)).page;
  const Answer whole = AnswerFrom(results, parameters, extent, known_from, std::nullopt);
  if (!whole.may_be_cut_off || parameters.Text("range")) return whole.page;
  const std::optional<Window> cut = CutOffAt(results, extent);
  if (!cut) return whole.page;
  const Answer before = AnswerFrom(results, parameters, extent, known_from, cut);
  return before.hangs ? before.page : whole.page;
}

// Where the time begins that the question itself is about.
Window AskedFrom(const Parameters& parameters, const Extent& extent) {
  Window from = extent.windows.end;
  if (const auto at = parameters.Text("at")) from = std::min(from, EndAt(*at, parameters, extent));
  from =
      parameters.Range("range", extent.windows).value_or(WindowRange{from - kMinuteWindows}).begin;
  return std::min(from,
                  parameters.Range("baseline", extent.windows).value_or(WindowRange{from}).begin);
}

// A result that is lost fails the questions about its time, and not those whose search gets there.
Page AnswerAroundLosses(Results& results, const Parameters& parameters, const Extent& extent) {
  for (std::optional<Window> known_from;;) {
    try {
      return AnswerFrom(results, parameters, extent, known_from);
    } catch (const ResultsUnknown& unknown) {
      const Window asked_from = AskedFrom(parameters, extent);
      if (unknown.windows.begin >= asked_from || known_from == asked_from) throw;
      // After the first hole each try halves what is left, since there may be many.
      const Window least =
          known_from ? std::midpoint(asked_from, *known_from) : extent.windows.begin;
      known_from = std::min(std::max(unknown.windows.end, least), asked_from);
    }
  }
}

// A question with a range can find an incident that no list has. Its id then opens with that range.
Page AnswerOfIncident(Results& results, const Question& question, const Parameters& parameters,
                      const Extent& extent) try {
  return {.lines = FindIncident(results, question, parameters.now()).why};
} catch (const NotFound&) {
  if (!parameters.Text("range")) throw;
  Page page = AnswerAroundLosses(results, parameters, extent);
  const std::string id = nlohmann::json::parse(page.lines).value("incident", "");
  if (id.empty()) throw;
  const ListedIncident found = ListedIncident::Parse(id);
  const IncidentRecord record{found, {{found.part, {found.began, found.began + Policy::kLull}}}};
  if (!record.MatchOf(ListedIncident::Parse(*parameters.Text("incident")))) throw;
  return page;
}

// The incident gives the times of the rise, and its range unless one is given.
Page AnswerAgainstBaseline(Results& results, Question question, Nanos now, const Extent& extent) {
  auto& given = question.parameters;
  ListedIncident id = ListedIncident::Parse(given["incident"]);
  if (id.ended == 0 || given["range"].empty()) {
    try {
      const IncidentRecord record = FindIncident(results, question, now);
      id.ended = record.ended ? record.named().time.end : 0;
      given["incident"] = id.Text();
      const auto row = nlohmann::json::parse(record.row);
      if (given["range"].empty()) {
        given["range"] = UnixRange(row.at("from_ns"), row.at("to_ns"));
        if (row.at("entry").is_string())
          given["entry"] = FromPrintable(row["entry"].get<std::string>());
      }
    } catch (const NotFound&) {
      if (given["range"].empty()) throw;
      given.erase("incident");
    }
  }
  return AnswerAroundLosses(results, WhyParameters(question, now), extent);
}

}  // namespace

Parameters WhyParameters(const Question& question, Nanos now) {
  return {question,
          {"range", "baseline", "percentile", "entry", "endpoint", "tier", "host", "at", "against",
           "incident", "front"},
          now};
}

Page AnswerWhy(Results& results, const Question& question, Nanos now) {
  const Parameters parameters = WhyParameters(question, now);
  const Extent extent = results.GetExtent();
  if (parameters.Text("against")) return AnswerAgainstPeers(results, parameters, extent);
  if (!parameters.Text("incident")) return AnswerAroundLosses(results, parameters, extent);
  return parameters.Text("baseline") ? AnswerAgainstBaseline(results, question, now, extent)
                                     : AnswerOfIncident(results, question, parameters, extent);
}

Page AnswerSilence(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {}, now);
  Extent extent = results.GetExtent();
  if (!extent.deserted || Length(extent.windows) == 0) return {};
  extent.windows.end = std::max(extent.windows.end, WindowOf(now));
  extent.live = true;
  return AnswerAroundLosses(results, parameters, extent);
}

}  // namespace stitch
