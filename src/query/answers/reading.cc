#include "query/answers/reading.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "analysis/detect/timeline.h"
#include "query/answers/question.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

// The windows of `range` that a host lacks are at its end, unless a stitcher has lost them.
std::optional<WindowInfo> FirstThatWaits(Results& results, WindowRange range) {
  constexpr Window kMostRead = 64;
  if (range.begin >= range.end) return std::nullopt;
  for (WindowInfo& info : results.Windows(Common(range, {range.end - kMostRead, range.end}))) {
    if (!info.waiting_for.empty()) return std::move(info);
  }
  return std::nullopt;
}

std::vector<std::string> HostsOf(const std::vector<Absence>& absences) {
  std::set<std::string> hosts;
  for (const Absence& absence : absences) {
    if (!absence.restore && !absence.unwatched)
      hosts.insert(absence.host.empty() ? "(unnamed)" : absence.host);
  }
  return {hosts.begin(), hosts.end()};
}

std::string FirstAndMore(const auto& hosts) {
  const std::string first = Printable(*hosts.begin());
  return hosts.size() > 1 ? fmt::format("{} and {} more", first, hosts.size() - 1) : first;
}

void NoteUnwatched(std::span<const Absence> absences, std::string& note) {
  std::set<std::string> hosts;
  const Absence* longest = nullptr;
  for (const Absence& absence : absences) {
    if (!absence.unwatched) continue;
    hosts.insert(absence.host);
    if (longest == nullptr || Length(absence.windows) > Length(longest->windows))
      longest = &absence;
  }
  if (longest == nullptr) return;
  AddNote(note, fmt::format(
                    "Host {} had no collector in {}{}, so requests may be missing or "
                    "incomplete.",
                    Printable(longest->host), RangeText(longest->windows),
                    hosts.size() > 1
                        ? fmt::format(", and {} more had none for a shorter time", hosts.size() - 1)
                        : ""));
}

constexpr Window kLongestMove = WindowOf(600 * kSecond);

// One that was shown while its collector paused may turn out to have ended later. Only a span with
// so slow a request can have it.
std::optional<Bytes> EndedLater(Results& results, RequestId id, WindowRange later) try {
  if (Length(later) <= 0) return std::nullopt;
  Window span = 1;
  while (span * kSpanFactor * kSpanFactor < Length(later)) span *= kSpanFactor;
  for (const WindowInfo& info : results.BareTotals(later, span, {})) {
    const WindowRange part = Common({info.window, info.window + span}, later);
    const Window least = part.begin - id.window - kSkewWindows;
    if (WindowOf(info.head.latencies.OutcomesOf(kAllTraffic).slowest) < least) continue;
    if (auto graph =
            span > 1 ? EndedLater(results, id, part) : results.Graph({part.begin, id.hash}))
      return graph;
  }
  return std::nullopt;
} catch (const ResultsUnknown&) {
  return std::nullopt;
}

}  // namespace

void AddNote(std::string& note, std::string_view sentence) {
  if (note.find(sentence) != std::string::npos) return;
  note.append(note.empty() ? "" : " ").append(sentence);
}

void GoBackTo(Window end, Extent& extent) {
  if (end <= extent.windows.begin) {
    throw NotFound("{} is before the oldest results, of {}", TimeText(StartOf(end)),
                   TimeText(StartOf(extent.windows.begin)));
  }
  extent.windows.end = end;
  extent.final_before = std::min(extent.final_before, end);
  extent.awaiting_before = std::min(extent.awaiting_before, end);
  extent.live = true;
}

uint64_t LostEvents(const LossCounts& lost) {
  return std::reduce(lost.begin(), lost.end()) - lost[static_cast<size_t>(Loss::kUncleanEnd)];
}

std::vector<std::string> WithAwaited(std::vector<std::string> hosts, WindowRange range,
                                     const Extent& extent) {
  for (const HostFrom& awaited : extent.awaited) {
    if (range.end > std::max(awaited.from, extent.final_before)) hosts.push_back(awaited.host);
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

std::vector<std::string> AbsentHosts(WindowRange range, const Extent& extent) {
  return HostsOf(extent.absences(range));
}

std::vector<std::string> SealedWithout(WindowRange range, const Extent& extent) {
  std::vector<Absence> absences = extent.absences(range);
  std::erase_if(absences, std::mem_fn(&Absence::learned_later));
  return HostsOf(absences);
}

void NoteAbsences(WindowRange range, const Extent& extent, std::string& note) {
  const std::vector<Absence> absences = extent.absences(range);
  if (std::ranges::any_of(absences, &Absence::restore)) AddNote(note, kLostInARestore);
  if (const std::vector<std::string> hosts = HostsOf(absences); !hosts.empty()) {
    AddNote(note, fmt::format("Some of this time was stored without host {}, so requests may be "
                              "missing or incomplete.",
                              FirstAndMore(hosts)));
  }
  NoteUnwatched(absences, note);
  std::set<std::string> late;
  for (const auto& [host, windows] : extent.supplements) {
    if (Length(Common(windows, range)) > 0) late.insert(host);
  }
  if (!late.empty()) {
    AddNote(note, fmt::format("Give --late to include what host {} sent afterwards.",
                              FirstAndMore(late)));
  }
}

void NoteStopped(const std::string& host, WindowRange range, const Extent& extent,
                 std::string& note) {
  for (const auto& [name, from] : extent.stopped) {
    if (name != host || from + kSkewWindows >= std::min(range.end, extent.windows.end)) continue;
    AddNote(note, fmt::format("Host {} has had no collector since {}.", Printable(host),
                              TimeText(StartOf(from))));
  }
}

WindowRange Kept(WindowRange range, const Extent& extent, std::string& note) {
  const std::string oldest = TimeText(StartOf(extent.windows.begin));
  if (extent.expired && range.begin < extent.windows.begin) {
    if (range.end <= extent.windows.begin) {
      throw NotFound("{} has expired: the oldest results are from {}", RangeText(range), oldest);
    }
    AddNote(note, fmt::format("Results from before {} have expired.", oldest));
  }
  const Window begin = std::max(range.begin, extent.windows.begin);
  const Window end = std::min(range.end, extent.windows.end);
  NoteAbsences({begin, end}, extent, note);
  return begin < end ? WindowRange{begin, end} : WindowRange{range.begin, range.begin};
}

bool AsksPastTheResults(const Parameters& parameters, const Extent& extent) {
  const WindowRange until_now{0, WindowOf(parameters.now())};
  const auto [begin, end] = extent.windows;
  return begin < end && end + 2 * kLateWindows < until_now.end &&
         end + kLateWindows < parameters.Range("range", until_now).value_or(until_now).end;
}

void NoteWhatIsYetToCome(Results& results, const Parameters& parameters, WindowRange range,
                         const Extent& extent, std::string& note) {
  const WindowRange until_now{0, WindowOf(parameters.now())};
  const Window asked_end = parameters.Range("range", until_now).value_or(until_now).end;
  const Window late_before = std::max(until_now.end, extent.windows.end) - kLateWindows;
  const Window due = asked_end < until_now.end ? asked_end : late_before;
  if ((extent.live || extent.draining) && Length(extent.windows) > 0 && extent.windows.end < due) {
    AddNote(note, fmt::format("There is no result since {}, so later requests are missing.",
                              TimeText(StartOf(extent.windows.end))));
  }
  if (extent.live && Length(extent.windows) == 0 && asked_end < until_now.end)
    AddNote(note, "There are no results yet, so requests may be missing.");
  const std::optional<WindowInfo> waits =
      FirstThatWaits(results, Common(range, {extent.stored_before(), due}));
  if (!waits) return;
  const std::string host = Printable(waits->waiting_for[0]);
  const bool several = waits->waiting_for.size() > 1;
  // A request may be a callee of a late host, and is then held back until that is known.
  AddNote(note, waits->window < late_before
                    ? fmt::format("Host {}{} late. A late host's requests are missing. Requests "
                                  "that it may have sent have an unknown origin, or are held back.",
                                  host, several ? " and others are" : " is")
                    : fmt::format("Host {}{} yet to report all of this time, so requests may be "
                                  "missing.",
                                  host, several ? " and others have" : " has"));
}

void NoteSampled(WindowRange range, const Extent& extent, std::string& note) {
  const auto meets = [&](WindowRange sampled) { return Length(Common(sampled, range)) > 0; };
  if (!std::ranges::any_of(extent.sampled, meets)) return;
  AddNote(note,
          "Provisional results here are from a sample. Counts and percentiles of whole endpoints "
          "are exact, other figures are estimates, and lists lack most ordinary requests.");
}

bool AwaitsAHost(Results& results, const Extent& extent, WindowRange range) {
  return FirstThatWaits(results, Common(range, {extent.stored_before(), range.end})).has_value();
}

WindowRange RangeToList(Results& results, const Parameters& parameters, const Extent& extent,
                        std::string& note) {
  const WindowRange range =
      Kept(parameters.Range("range", extent.windows).value_or(extent.windows), extent, note);
  NoteWhatIsYetToCome(results, parameters, range, extent, note);
  NoteSampled(range, extent, note);
  return range;
}

void NoteWidened(WindowRange range, WindowRange widened, std::string& note) {
  if (range.begin == widened.begin && range.end == widened.end) return;
  AddNote(note, fmt::format(
                    "Results this old are summed in steps of up to {} s, so the answer covers {}.",
                    StartOf(kLongestThinSum) / kSecond, RangeText(widened)));
}

WindowRange Summable(Results& results, WindowRange range, std::string& note) {
  WindowRange widened = range;
  results.Widen({&widened, 1});
  NoteWidened(range, widened, note);
  return widened;
}

WindowRange RangeToSum(Results& results, const Parameters& parameters, Extent extent,
                       std::string& note) {
  auto& [begin, end] = extent.windows;
  if (extent.live && !parameters.Text("range"))
    begin = std::max(begin, end - WindowOf(900 * kSecond));
  return Summable(results, RangeToList(results, parameters, extent, note), note);
}

void NoteExpiredGraphs(WindowRange range, Window graphs_from, const Extent& extent,
                       std::string& note) {
  if (range.begin >= std::min(range.end, graphs_from)) return;
  AddNote(note, fmt::format("Of the requests before {}, all but the slow ones have expired.",
                            TimeText(StartOf(graphs_from))));
  if (range.begin >= extent.thinned.end || range.end <= extent.thinned.begin) return;
  AddNote(note, fmt::format("Before {}, only examples of each incident and endpoint are left.",
                            TimeText(StartOf(extent.thinned.end))));
}

void RequireGraphs(WindowRange range, const Extent& extent) {
  if (range.begin == range.end || range.end > extent.graphs_from) return;
  throw NotFound(
      "requests in {} cannot be picked by tier or host, since graphs from before {} have expired",
      RangeText(range), TimeText(StartOf(extent.graphs_from)));
}

void ForEachWindow(Results& results, WindowRange range,
                   const std::function<bool(WindowInfo&)>& visit, Window first_part,
                   const EntryLatencies::Wanted& wanted) {
  constexpr Window kLongestPart = 32768;
  for (Window part = first_part; range.begin < range.end; part = std::min(2 * part, kLongestPart)) {
    const Window end = std::min(range.end, range.begin + part);
    for (WindowInfo& window : results.Windows({std::exchange(range.begin, end), end}, wanted)) {
      if (!visit(window)) return;
    }
  }
}

void WithRequest(Results& results, RequestId id,
                 const std::function<void(const Request&, bool final)>& visit) {
  if (const std::optional<Bytes> graph = results.FinalGraph(id)) {
    return ForEachRequest(graph->view(), [&](const Request& request) { visit(request, true); });
  }
  const Extent extent = results.GetExtent();
  std::optional<Bytes> graph = results.Graph(id);
  if (!graph && id.window < extent.windows.end)
    graph = EndedLater(results, id, Common({id.window + 1, extent.windows.end}, extent.windows));
  if (graph) {
    ForEachRequest(graph->view(), [&](const Request& request) {
      visit(request, request.id.window < extent.final_before);
    });
  } else if (extent.expired && id.window < extent.windows.begin) {
    throw NotFound("request {} has expired: the oldest results are from {}", IdText(id),
                   TimeText(StartOf(extent.windows.begin)));
  } else if (id.window >= extent.thinned.begin && id.window < extent.thinned.end) {
    throw NotFound(
        "request {} has expired, if it existed: only examples of each incident and endpoint are "
        "kept from before {}",
        IdText(id), TimeText(StartOf(extent.thinned.end)));
  } else if (id.window >= extent.windows.begin && id.window < extent.graphs_from) {
    throw NotFound(
        "request {} has expired, if it existed: only slow requests are kept from before {}",
        IdText(id), TimeText(StartOf(extent.graphs_from)));
  } else if ((extent.live || extent.draining) &&
             id.window + kSkewWindows >= extent.stored_before() &&
             (Length(extent.windows) == 0 || (id.window > extent.windows.begin - kLongestMove &&
                                              id.window < extent.windows.end + kLongestMove))) {
    // Its stitchers may be away, or its window may be in the middle of being joined again.
    throw Error("the provisional results do not have request {} now: ask again when {} is final",
                IdText(id), TimeText(StartOf(id.window + kSkewWindows)));
  } else {
    throw NotFound("there is no request {}", IdText(id));
  }
}

}  // namespace stitch
