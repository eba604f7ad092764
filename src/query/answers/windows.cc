#include <algorithm>
#include <array>
#include <cstdio>
#include <map>

#include "query/answers/answers.h"
#include "query/answers/cause_json.h"
#include "query/answers/endpoint_watch.h"
#include "query/answers/json_writer.h"
#include "query/answers/list_bounds.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

constexpr size_t kLaunchesInAColumn = 4;
constexpr size_t kPageWindows = 4096;
constexpr uint64_t kMaxColumns = 2000;
constexpr Window kDefaultHeatmap = 900 * kSecond / kWindowLength;

// Earlier releases let a percentile pass the slowest request, and what they called final stands.
bool IsBounded(Window begin, const Extent& extent) { return begin >= extent.bounded_from; }

void WriteLatencies(JsonWriter& json, const Outcomes& outcomes, bool bounded) {
  const Histogram& latencies = outcomes.histogram;
  const Nanos slowest = bounded ? outcomes.slowest : INT64_MAX;
  json.Field("requests", latencies.Count())
      .Field("failed", outcomes.failed)
      .Optional("p50_ns", latencies.Percentile(50, slowest))
      .Optional("p90_ns", latencies.Percentile(90, slowest))
      .Optional("p99_ns", latencies.Percentile(99, slowest));
}

void WriteOrigins(JsonWriter& json, const EntryLatencies& heads, Traffic traffic) {
  json.Object("origins", [&] {
    for (size_t origin = 0; origin < kOriginNames.size(); ++origin) {
      traffic.origin = static_cast<Origin>(origin);
      const uint64_t requests = OutcomesOf(heads, traffic).histogram.Count();
      if (requests > 0 || traffic.origin != Origin::kJob)
        json.Field(kOriginNames[origin], requests);
    }
  });
}

void WriteExtent(JsonWriter& json, WindowRange range, const Extent& extent,
                 const std::string& note) {
  json.Field("from_ns", StartOf(range.begin))
      .Field("to_ns", StartOf(range.end))
      .Field("oldest_ns", StartOf(extent.windows.begin))
      .Field("newest_ns", StartOf(extent.windows.end))
      .Field("final_before_ns", StartOf(std::min(extent.final_before, extent.windows.end)))
      .Field("stored_before_ns", StartOf(std::min(extent.stored_before(), extent.windows.end)))
      .Field("sampled_from_ns",
             StartOf(extent.sampled.empty() ? extent.windows.end : extent.sampled[0].begin))
      .IfAny("revision", extent.rejoin_steps)
      .Field("live", extent.live)
      .Field("draining", extent.draining)
      .Values("sealed_without", SealedWithout(range, extent))
      .Optional("note", note);
}

WindowRange DefaultHeatmap(const Extent& extent) {
  const Window length = extent.live ? kDefaultHeatmap : 8 * kDefaultHeatmap;
  return {std::max(extent.windows.begin, extent.windows.end - length), extent.windows.end};
}

// Widened by up to a quarter, to a width that is quick to sum.
Window ColumnWidth(WindowRange range, Window columns) {
  const Window least = std::max<Window>((range.end - range.begin + columns - 1) / columns, 1);
  Window width = least;
  for (Window unit = kSpanFactor; unit <= 2 * least; unit *= kSpanFactor) {
    const Window wider = (least + unit - 1) / unit * unit;
    if (4 * wider <= 5 * least) width = wider;
  }
  return width;
}

void WriteColumn(JsonWriter& json, const WindowInfo& column, const Traffic& traffic,
                 const Extent& extent) {
  const Outcomes outcomes = OutcomesOf(column.head.latencies, traffic);
  json.Field("start_ns", StartOf(column.window)).Field("final", column.final);
  WriteLatencies(json, outcomes, IsBounded(column.window, extent));
  WriteOrigins(json, column.head.latencies, traffic);
  std::map<int, uint64_t> bands;
  outcomes.histogram.ForEach([&](int bucket, uint64_t count) { bands[bucket / 4] += count; });
  json.Array("cells", bands, [&](const auto& band) {
    const std::array<Nanos, 3> cell = {Histogram::LowerBound(4 * band.first),
                                       Histogram::LowerBound(4 * band.first + 4),
                                       static_cast<Nanos>(band.second)};
    json.Array(cell, [&](Nanos value) { json.Value(value); });
  });
}

}  // namespace

Page AnswerWindows(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range", "entry", "endpoint", "origin", "after"}, now);
  const auto entry = parameters.Text("entry");
  const auto endpoint = parameters.Text("endpoint");
  const Traffic traffic{entry, endpoint, parameters.Origins()};
  const Extent extent = results.GetExtent();
  Page page;
  WindowRange range;
  ListBounds bounds;
  if (const auto after = parameters.Text("after")) {
    bounds = ListBounds::In(*after);
    if (std::sscanf(after->c_str(), "%10lx", &range.begin) != 1) RefuseCursor(*after);
    bounds.RequireKnown(extent);
    page.missing = ExpiredSince(range.begin, extent);
    range = {std::max(range.begin, extent.windows.begin), std::min(bounds.end, extent.windows.end)};
  } else {
    range = RangeToList(results, parameters, extent, page.note);
    bounds = ListBounds::Of(range, extent);
  }
  JsonWriter json(page.lines);
  size_t listed = 0;
  const auto write = [&](const WindowInfo& info) {
    NoteLimits(info.head.latencies, traffic, page.note);
    // The extent does not know which hosts a later seal has passed.
    const bool final = info.final && info.window < extent.final_before;
    const bool stored = info.stored() && info.window < extent.stored_before();
    const WindowRange window{info.window, info.window + 1};
    if (!stored && info.waiting_for.empty() && info.head.latencies.CountOf(Origin::kUnknown) > 0)
      AddNote(page.note,
              "Provisional requests of unknown origin may still turn out to be from outside.");
    json.Line([&] {
      json.Field("start_ns", StartOf(info.window))
          .Field("end_ns", StartOf(info.window + 1))
          .Field("final", final)
          .Field("stored", stored)
          .Field("digest", fmt::format("{:016x}", info.head.digest));
      WriteLatencies(json, OutcomesOf(info.head.latencies, traffic),
                     IsBounded(info.window, extent));
      WriteOrigins(json, info.head.latencies, traffic);
      json.Field("events", info.head.ledger.arrived.count)
          .Field("lost", LostEvents(info.head.ledger.lost))
          .Values("waiting_for", WithAwaited(info.waiting_for, window, extent))
          .Values("sealed_without", SealedWithout(window, extent));
    });
    if (++listed < kPageWindows) return true;
    page.next = fmt::format("{:x}{}", info.window + 1, bounds.Text());
    return false;
  };
  ForEachWindow(results, range, write, kFirstPart, EndpointOf(traffic));
  return page;
}

Page AnswerExtent(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range"}, now);
  const Extent extent = results.GetExtent();
  std::string note;
  const WindowRange range =
      Kept(parameters.Range("range", extent.windows).value_or(extent.windows), extent, note);
  Page page;
  JsonWriter json(page.lines);
  json.Line([&] { WriteExtent(json, range, extent, note); });
  return page;
}

Page AnswerHeatmap(Results& results, const Question& question, Nanos now) {
  constexpr Window kOpenEnd = WindowOf(std::numeric_limits<Nanos>::max() / 2);
  const Parameters parameters(question, {"range", "columns", "entry", "endpoint", "origin"}, now);
  const auto entry = parameters.Text("entry");
  const auto endpoint = parameters.Text("endpoint");
  const Traffic traffic{entry, endpoint, parameters.Origins()};
  const auto most = static_cast<Window>(parameters.Count("columns", kMaxColumns).value_or(240));
  const Extent extent = results.GetExtent();
  std::string note;
  const auto asked = parameters.Range("range", {extent.windows.begin, kOpenEnd});
  const WindowRange range = Kept(
      parameters.Range("range", extent.windows).value_or(DefaultHeatmap(extent)), extent, note);
  NoteWhatIsYetToCome(results, parameters, range, extent, note);
  // Columns stand at multiples of their width, so they stay put while a live range moves on.
  const Window step = ColumnWidth(range, most);
  EndpointWatch watch;
  const EntryLatencies::Wanted of_endpoint = EndpointOf(traffic);
  std::vector<WindowInfo> columns =
      results.BareTotals(range, step, [&](std::string_view tier, const auto& each) {
        return watch.Admits(tier, each) || (of_endpoint && of_endpoint(tier, each));
      });
  // The range was cut at the newest result, and its last column may have more to come.
  const Window settled = extent.live || extent.draining
                             ? extent.final_before
                             : std::max(extent.final_before, WindowOf(now));
  EntryLatencies all;
  std::vector<Launch> launches;
  for (WindowInfo& column : columns) {
    column.final &= std::min(column.window + step, asked ? asked->end : kOpenEnd) <= settled;
    all += column.head.latencies;
    std::ranges::copy(
        column.head.latencies.launches().list() | std::views::take(kLaunchesInAColumn),
        std::back_inserter(launches));
  }
  const Outcomes outcomes = OutcomesOf(all, traffic);
  NoteLimits(all, traffic, note);
  if (watch.left_out_any()) {
    all = HeadsOf(results, range, AnyEndpoint);
    NoteLimits(all, {.endpoint = ""}, note);  // They are all listed.
  }

  Page page;
  JsonWriter json(page.lines);
  json.Line([&] {
    WriteExtent(json, range, extent, note);
    json.Field("step_ns", StartOf(step));
    json.Optional("entry", entry.value_or(""));
    const bool bounded = IsBounded(range.end - 1, extent);
    WriteLatencies(json, outcomes, bounded);
    WriteOrigins(json, all, traffic);
    json.Objects("entries", all.Only(traffic.origin).entries(), [&](const auto& each) {
      WriteLatencies(json.Field("entry", each.name), each, bounded);
      json.Objects("endpoints", each.endpoints, [&](const auto& its) {
        WriteLatencies(json.Field("endpoint", its.name), its, bounded);
      });
    });
    json.Objects("started", launches, [&](const Launch& launch) { WriteLaunch(json, launch); });
    json.Objects("columns", columns,
                 [&](const WindowInfo& column) { WriteColumn(json, column, traffic, extent); });
  });
  return page;
}

}  // namespace stitch
