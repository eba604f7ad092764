#include "query/answers/finding_json.h"

#include <ranges>

#include "query/answers/cause_json.h"
#include "query/answers/finding_text.h"
#include "query/answers/listed_incident.h"
#include "query/answers/reading.h"
#include "query/answers/request_json.h"
#include "query/answers/sentence.h"

namespace stitch {
namespace {

constexpr size_t kEndpointsListed = 32;

void WriteTime(JsonWriter& json, const char* key, std::optional<Window> window) {
  json.Optional(key, StartOf(window.value_or(0)));
}

void WriteSide(JsonWriter& json, const char* key, WindowRange range, const Verdict::Side& side,
               double unstalled = 1) {
  json.Object(key, [&] {
    json.Field("from_ns", StartOf(range.begin))
        .Field("to_ns", StartOf(range.end))
        .Field("requests", side.requests)
        .Field("per_second", Rounded(side.per_second * unstalled))
        .Field("incomplete", side.incomplete)
        .Field("latency_ns", side.latency);
  });
}

void WriteSite(JsonWriter& json, const std::optional<Site>& site) {
  if (!site) return;
  json.Object("site", [&] {
    json.Field("tier", site->tier)
        .Optional(site->sort == Site::kHost ? "host" : "callee", site->name);
  });
}

void WriteCounts(JsonWriter& json, const Finding& finding) {
  if (const std::optional<Cause>& more = finding.verdict.more_calls) WriteCalls(json, *more);
  if (const std::optional<Failures>& failures = finding.failures) {
    json.Object("failures", [&] {
      WriteFailures(json, *failures);
      WriteTime(json, "from_ns", finding.failing->range.begin);
      WriteTime(json, "to_ns", finding.failing->range.end);
      WriteTime(json, "ended_ns", finding.failing->ended);
      json.Field("refusals", finding.failing->kind == Incident::Kind::kRefusals);
      WriteSite(json, finding.failing->site);
    });
  } else {
    json.Field("failures", nullptr);
  }
  const auto side = [&](const char* key, const EndpointCounts::Side& counts, double unstalled) {
    json.Object(key, [&] {
      json.Field("requests", counts.requests)
          .Field("per_second", Rounded(counts.per_second * unstalled))
          .Field("failed", counts.failed)
          .Optional("latency_ns", counts.latency);
    });
  };
  json.Objects("endpoints", finding.verdict.endpoints | std::views::take(kEndpointsListed),
               [&](const EndpointCounts& endpoint) {
                 json.Field("endpoint", endpoint.name);
                 side("range", endpoint.range, finding.verdict.unstalled);
                 side("baseline", endpoint.baseline, 1);
               });
}

void WriteOther(JsonWriter& json, const Finding& other) {
  const std::array<std::string, 5> texts = {fmt::format("p{} rose", other.percentile),
                                            "failures rose", "refusals rose", "requests hang",
                                            "requests have stopped"};
  WriteIncident(json, other);
  json.Field("incident", ListedIncident::Of(other, 0).Text());
  const bool resumed = other.silence && other.about.ended;
  json.Field("text", fmt::format("{} at {}",
                                 resumed ? "requests had stopped"
                                         : texts[static_cast<size_t>(other.about.kind)],
                                 other.entry()));
  if (other.silence) json.Field("per_second", Rounded(other.silence->per_second));
}

}  // namespace

// An event lasts as long as its delays or its failures do.
void WriteIncident(JsonWriter& json, const Finding& finding) {
  const Incident& about = finding.about;
  const Incident& failing = finding.failing ? *finding.failing : about;
  json.Optional("entry", about.traffic.entry.value_or(""))
      .Optional("endpoint", about.traffic.endpoint.value_or(""))
      .Field("origin", kOriginNames[static_cast<size_t>(*about.traffic.origin)])
      .Field("from_ns", StartOf(about.range.begin))
      .Field("to_ns", StartOf(about.range.end));
  WriteTime(json, "began_ns", std::min(about.lasted().begin, failing.lasted().begin));
  WriteTime(json, "ended_ns",
            about.ended && failing.ended ? std::max(about.ended, failing.ended) : std::nullopt);
  WriteSite(json, about.site);
  if (finding.front != nullptr && !finding.front->empty()) json.Values("front", *finding.front);
  // Beyond the first few, `why` explains none.
  if (finding.entries.empty() && !finding.silence && finding.verdict.causes.empty()) return;
  json.Field("state", StateOf(finding)).Field("verdict", Sentence(finding));
}

void DropCausesOfNoise(Finding& finding) {
  if (finding.rose()) return;
  if (Verdict& verdict = finding.verdict; verdict.hang.requests > 0) {
    verdict.range.latency = verdict.hang.of_the_finished;
    const bool both = verdict.range.requests > 0 && verdict.baseline.requests > 0;
    verdict.rise = both ? verdict.range.latency - verdict.baseline.latency : 0;
  }
  finding.verdict.causes.clear();
  finding.verdict.mix.reset();
  finding.verdict.more_calls.reset();
}

void WriteState(JsonWriter& json, bool final, std::vector<std::string> late, WindowRange range,
                const Extent& extent, std::string note) {
  NoteSampled(range, extent, note);
  json.Field("final", final)
      .Values("waiting_for", WithAwaited(std::move(late), range, extent))
      .Values("sealed_without", SealedWithout(range, extent))
      .Optional("note", note);
}

void WriteFinding(JsonWriter& json, const Finding& finding) {
  const Incident& about = finding.about;
  const Verdict& verdict = finding.verdict;
  json.Field("verdict", Sentence(finding))
      .Field("state", StateOf(finding))
      .Optional("change", ChangeOf(finding))
      .Values("doubts", DoubtsOf(finding))
      .Field("percentile", finding.percentile)
      .Optional("entry", about.traffic.entry.value_or(""))
      .Optional("endpoint", about.traffic.endpoint.value_or(""))
      .Field("origin", kOriginNames[static_cast<size_t>(*about.traffic.origin)])
      .Values("entries", finding.entries)
      .Field("coverage", Rounded(verdict.coverage))
      .Field("rise_ns", verdict.rise)
      .Field("z", Rounded(about.test.z))
      .Field("hung", verdict.hang.requests);
  if (finding.front != nullptr && !finding.front->empty()) json.Values("front", *finding.front);
  WriteTime(json, "began_ns", about.test.is_rise() ? about.began : std::nullopt);
  WriteTime(json, "ended_ns", about.ended);
  WriteSite(json, about.site);
  if (const auto& restarts = finding.verdict.restarts) {
    json.Object("restarts", [&] {
      json.Field("tier", restarts->tier)
          .Field("host", restarts->host)
          .Field("count", restarts->count);
    });
  }
  if (finding.launch) json.Object("started", [&] { WriteLaunch(json, *finding.launch); });
  json.IfAny("peers", finding.peers);
  if (!about.earlier.empty()) {
    json.Field("times", about.earlier.size() + 1).Field("period_ns", StartOf(about.period()));
  }
  if (const std::optional<Silence>& silence = finding.silence; finding.is_down()) {
    json.Object("stopped", [&] {
      json.Field("entry", silence->entry())
          .Field("since_ns", StartOf(silence->range.begin))
          .Field("per_second", Rounded(silence->per_second));
      WriteTime(json, "ended_ns", silence->ended);
    });
  }
  WriteSide(json, "range", about.range, verdict.range, verdict.unstalled);
  WriteSide(json, "baseline", about.baseline, verdict.baseline);
  json.Objects("causes", verdict.causes, [&](const Cause& cause) { WriteCause(json, cause); });
  WriteCounts(json, finding);
  json.Objects("others", finding.others, [&](const Finding& other) { WriteOther(json, other); });
  if (const auto since = finding.stale_since ? finding.stale_since : finding.unseen_since)
    json.Field("unheard_since_ns", StartOf(*since));
  json.Field("lost_events", finding.lost_events).Field("absent_hosts", finding.absent_hosts);
}

}  // namespace stitch
