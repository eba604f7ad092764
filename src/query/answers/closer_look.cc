#include "query/answers/closer_look.h"

#include <algorithm>

#include "analysis/explain/reconnects.h"
#include "analysis/explain/shares.h"
#include "analysis/join/piece.h"
#include "query/answers/graph_sample.h"
#include "query/answers/holders_client.h"
#include "query/answers/reading.h"

namespace stitch {
namespace {

constexpr Window kSceneWindows = 8;
constexpr size_t kSceneRequests = 512;  // Of each window, the slowest.
constexpr Nanos kMostTurns = 32;        // A quicker request than this part of a wait is not read.
constexpr Window kSampleWindows = 16;
constexpr size_t kSampleRequests = 256;
constexpr uint64_t kTenureRequests = 4096;
constexpr double kMoreRestarts = 3;
constexpr double kLarge = 0.2;  // Of the rise.
constexpr double kFelt = 0.1;   // Of a cause's time, in waits that it brought about.

// Copies of requests. Their names are valid as long as this is.
class Requests {
 public:
  // Of each window, the `most` that come first by `order`.
  Requests(Results& results, const Extent& extent, WindowRange range, const RequestFilter& filter,
           size_t most, const auto& order) {
    std::vector<Window> windows;
    for (Window window = std::max(range.begin, extent.windows.begin);
         window < std::min(range.end, extent.windows.end); ++window)
      windows.push_back(window);
    if (windows.empty()) return;
    for (Picked& picked : results.Pick(windows, filter, range.begin < extent.graphs_from)) {
      auto& list = opened_.emplace_back(std::move(picked), filter).list();
      std::ranges::sort(list, {}, order);
      for (const auto& one : std::span(list).first(std::min(list.size(), most)))
        all_.push_back(one.Decode());
    }
  }

  std::span<const Request> all() const { return all_; }

 private:
  std::list<WindowRequests> opened_;
  std::vector<Request> all_;
};

// What is left of them would give other figures.
bool HaveExpired(std::initializer_list<WindowRange> ranges, const Extent& extent,
                 std::string& note) {
  if (std::ranges::none_of(ranges, [&](WindowRange range) { return LacksGraphs(range, extent); }))
    return false;
  AddNote(note, "Details that need individual requests have expired.");
  return true;
}

bool IsForOthers(const Owner& owner) {
  return (owner.kind == Kind::kQueue || IsSync(owner.kind)) &&
         (owner.reason == Reason::kNone || owner.reason == Reason::kFullPool);
}

bool IsAJobsLock(const Cause& cause) { return cause.by_a_job && cause.owner.kind == Kind::kLock; }

// Where requests felt the cause as a wait for others: itself, or the heaviest that it led to.
// Nothing if those others are known already.
std::optional<Place> WaitOf(const Cause& cause) {
  if (IsAJobsLock(cause) && cause.owner.doing != Kind::kIpc) return std::nullopt;
  if (cause.calls || (cause.pool && cause.pool->occupant) || cause.holder_serves)
    return std::nullopt;
  if (IsForOthers(cause.owner) && (cause.owner.kind != Kind::kWait || 2 * cause.caused < cause.ns))
    return PlaceOf(cause.owner);
  for (const Cause& wait : cause.via) {
    if (IsForOthers(wait.owner) && wait.ns >= kFelt * cause.ns) return PlaceOf(wait.owner);
  }
  return std::nullopt;
}

// The example's host in that tier, unless the place has one.
std::string_view HostOf(const Place& place, const Request& example) {
  for (const Node& node : OwnNodes(example)) {
    if (place.host.empty() && node.hop.tier == place.tier) return node.hop.host;
  }
  return place.host;
}

// It is none that requests wait behind their like, unless that stops a whole loop.
bool IsNews(const Blocker& blocker) {
  const bool stalls = blocker.doing != Kind::kCpu && blocker.doing != Kind::kUnknown;
  return (blocker.held == Blocker::kLoop && stalls) ||
         (blocker.held == Blocker::kLock && !blocker.awaited.process.empty()) ||
         (!blocker.endpoint.empty() && blocker.endpoint != blocker.victim);
}

std::string CalleeAfter(const Request& request, const Place& wait) {
  const auto waited = [&](const Step& step) {
    const Hop& hop = request.nodes[step.node].hop;
    return step.behind == kNone && Place{hop.tier, hop.host, step.kind} == wait ? step.duration : 0;
  };
  const auto longest = std::ranges::max_element(request.path, {}, waited);
  if (longest == request.path.end() || waited(*longest) == 0) return "";
  for (const Segment& later :
       std::span(request.nodes[longest->node].hop.segments).subspan(longest->segment)) {
    if (later.call != kNone) return CalleeName(request, longest->node, later.call);
  }
  return "";
}

void LookAtTheWait(Results& results, const Extent& extent, const Request& example, Cause& cause,
                   std::string& note) {
  std::optional<Place> wait = WaitOf(cause);
  if (!wait) return;
  wait->host = HostOf(*wait, example);
  const Window last = example.id.window;
  WindowRange range = {std::max(WindowOf(example.start) - 1, last - kSceneWindows), last + 2};
  if (IsAJobsLock(cause)) range.end = range.begin;  // The example tells all.
  const bool expired = HaveExpired({Common(range, extent.windows)}, extent, note);
  const Requests there(
      results, extent, range, {example.latency / kMostTurns, {}, {.host = std::string(wait->host)}},
      kSceneRequests, [](const RequestOutline& one) { return std::pair(-one.latency, one.id); });
  const Scene scene{IsAJobsLock(cause) ? std::span(&example, 1) : there.all(),
                    StartOf(range.begin)};
  const std::optional<Blocker> blocker =
      wait->kind == Kind::kWait ? std::nullopt : FindBlocker(scene, *wait);
  if (blocker && IsNews(*blocker)) {
    cause.blocker = blocker;
    if (expired) cause.blocker->each = 0;
  } else if (!cause.pool && wait->kind == cause.owner.kind && wait->tier == cause.tier() &&
             wait->kind != Kind::kLock && IsForOthers(cause.owner)) {
    if (!expired) cause.ceiling = FindCeiling(scene, *wait);
    if (wait->kind == Kind::kWait && cause.owner.holder.empty() && cause.owner.label.empty())
      cause.next_callee = CalleeAfter(example, *wait);
  }
}

// Late windows, whose graphs are kept longest. Not the very last, in which things may have turned.
WindowRange SampleOf(WindowRange period, double per_second) {
  const Window end = period.end - std::min(kOpenWindows, (period.end - period.begin) / 4);
  const auto needed =
      static_cast<Window>(1.0 * kSampleRequests * kSecond / kWindowLength / (per_second + 1));
  return {std::max(end - std::min(needed + 1, kSampleWindows), period.begin), end};
}

void LookAtConnections(Results& results, const Extent& extent, const Request& example,
                       const Place& place, Finding& finding) {
  const std::string_view host = HostOf(place, example);
  const auto node =
      std::ranges::find(example.nodes, host, [](auto& each) { return each.hop.host; });
  const Incident& about = finding.about;
  if (node == example.nodes.end() || !MayHaveConnected(example, node->hop.tier)) return;
  const WindowRange now = SampleOf(about.range, finding.verdict.range.per_second);
  const WindowRange before = SampleOf(about.baseline, finding.verdict.baseline.per_second);
  if (HaveExpired({now, before}, extent, finding.note)) return;
  const auto sample = [&](WindowRange range) {
    return Requests(results, extent, range, {.selector = {.host = std::string(host)}},
                    kSampleRequests, [](const RequestOutline& one) { return one.id; });
  };
  if (const auto found = FindReconnects(node->hop.tier, sample(now).all(), sample(before).all()))
    BlameReconnects(*found, finding.verdict);
}

bool AwaitsANewWorker(const Verdict& verdict) {
  return !verdict.causes.empty() && verdict.causes[0].owner.reason == Reason::kNewWorker;
}

// Where requests wait for a process to start, or fail as they do when one has ended.
Place PlaceOfRestarts(const Finding& finding) {
  if (AwaitsANewWorker(finding.verdict)) return PlaceOf(finding.verdict.causes[0].owner);
  if (!finding.failures || finding.failures->culprits.empty()) return {};
  const Culprit& first = finding.failures->culprits[0];
  const bool gone = first.outcome == Outcome::kRefused || first.outcome == Outcome::kServerClosed ||
                    first.outcome == Outcome::kDroppedUnread;
  return gone ? Place{first.tier, first.host} : Place();
}

void CountRestarts(Results& results, const Extent& extent, Finding& finding) {
  const Place place = PlaceOfRestarts(finding);
  if (place.host.empty()) return;
  const Tenures none(place.tier, place.host);
  const auto read = [&](WindowRange range) {
    Tenures tenures = none;
    GraphSample(results, extent, range, kTenureRequests,
                {.selector = {.host = std::string(place.host)}})
        .ForEach([&](auto requests) {
          for (const auto& one : requests) tenures.Add(one.Decode());
        });
    return tenures;
  };
  // Failures may far outlast the rise that they are told with.
  const bool outlast =
      finding.failing && Length(finding.failing->range) > Length(finding.about.range);
  const Incident& about =
      outlast && !AwaitsANewWorker(finding.verdict) ? *finding.failing : finding.about;
  const WindowRange range = about.range;
  const WindowRange baseline = about.baseline;
  if (HaveExpired({range, baseline}, extent, finding.note)) return;
  const Tenures before = read(baseline);
  const int count = read(range).Replacements(before);
  if (count > 1 && count * (baseline.end - baseline.begin) >=
                       kMoreRestarts * before.Replacements(none) * (range.end - range.begin)) {
    finding.verdict.restarts = {std::string(place.tier), std::string(place.host), count,
                                StartOf(range.end - range.begin)};
  }
}

}  // namespace

void LookAtFailures(Results& results, const Extent& extent, Finding& finding) try {
  CountRestarts(results, extent, finding);
} catch (const ResultsUnknown&) {
  return;
}

void LookCloser(Results& results, const Extent& extent, Finding& finding) try {
  std::vector<Cause>& causes = finding.verdict.causes;
  if (!causes.empty()) SuspectALocker(results, extent, finding.about.range.end, causes[0]);
  const auto with_example = [&](const Cause& cause, const auto& look) {
    if (cause.examples.empty()) return;
    if (const std::optional<Bytes> graph = results.Graph(cause.examples[0]))
      ForEachRequest(graph->view(), look);
  };
  for (Cause& cause : std::span(causes).first(std::min<size_t>(causes.size(), 2))) {
    const bool told =
        (causes[0].blocker || causes[0].ceiling) && WaitOf(cause) == WaitOf(causes[0]);
    if (cause.share < kLarge || !WaitOf(cause) || told) continue;
    with_example(cause, [&](const Request& example) {
      LookAtTheWait(results, extent, example, cause, finding.note);
    });
  }
  const auto connecting = std::ranges::find_if(causes, MayBeConnecting, &Cause::owner);
  if (connecting == causes.end() || connecting->share < kLarge / 2 ||
      finding.verdict.explains_hang())
    return;
  const Place place = {connecting->tier(), connecting->owner.host};
  with_example(*connecting, [&](const Request& example) {
    LookAtConnections(results, extent, example, place, finding);
  });
} catch (const ResultsUnknown&) {
  return;
}

}  // namespace stitch
