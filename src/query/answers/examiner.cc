#include "query/answers/examiner.h"

#include <cmath>
#include <ranges>

#include "analysis/detect/harm.h"
#include "analysis/detect/periods.h"
#include "analysis/explain/ceased.h"
#include "analysis/explain/shares.h"
#include "query/answers/call_text.h"
#include "query/answers/closer_look.h"
#include "query/answers/finding_text.h"
#include "query/answers/glossary.h"
#include "query/answers/holders_client.h"
#include "query/answers/reading.h"
#include "query/answers/selection.h"
#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

std::vector<std::string_view> BusiestFirst(const std::map<std::string_view, uint64_t>& counts) {
  std::vector<std::string_view> names;
  std::ranges::copy(counts | std::views::keys, std::back_inserter(names));
  std::ranges::sort(names, {}, [&](auto name) { return std::pair(~counts.at(name), name); });
  return names;
}

// The calls to a cause's tier, for one operation or for all.
struct CallsTo {
  CallsTo(const Cause& cause, std::string_view operation, const Profile& profile) {
    for (const Profile::Endpoint& endpoint : profile.endpoints | std::views::values) {
      for (const auto& [key, sums] : endpoint.table) {
        if (key.caller.empty() ||
            (key.callee.empty() ? key.peer != cause.owner.label : key.callee != cause.tier()) ||
            (!operation.empty() && key.operation != operation))
          continue;
        all += sums;
        if (TroubleOf(key) != Trouble::kNone)
          (IsGivenUp(key) ? given_up : turned_down) += sums.calls;
        times[key.operation] += sums.ns;
      }
    }
    for (double* part : {&turned_down, &given_up}) *part /= std::max<uint64_t>(all.calls, 1);
  }

  CallSums all;
  std::map<std::string_view, double> times;  // By operation.
  double turned_down = 0;                    // Parts of them.
  double given_up = 0;
};

// It turned most calls down in the baseline, which is quick. Or it is as quick as ever, and is now
// given up and tried again.
bool IsNoSlower(const Cause& cause, const Profile& range, const Profile& baseline) {
  const std::string_view operation =
      cause.operation
          ? cause.operation->name
          : Leading(CallsTo(cause, "", range).times, Policy::kScatteredShare).value_or("");
  const CallsTo now(cause, operation, range), before(cause, operation, baseline);
  const double took = before.all.PerCall(before.all.workers.held);
  return before.turned_down >= Policy::kScatteredShare + now.turned_down ||
         (!cause.calls && now.given_up >= Policy::kRivalShare + before.given_up && took > 0 &&
          now.all.PerCall(now.all.ns) < before.all.PerCall(before.all.ns) &&
          now.all.PerCall(now.all.workers.held) < (1 + Policy::kGoneShare) * took);
}

bool IsAt(const Owner& owner, const Site& site) {
  if (site.sort == Site::kHost) return owner.host == site.name || owner.felt.host == site.name;
  return site.sort == Site::kPeer
             ? owner.label == site.name
             : owner.route.find(site.tier + kRouteEnd + site.name + kRouteEnd) != owner.route.npos;
}

}  // namespace

bool IsOfABusyMachine(const Cause& cause) {
  const Owner& owner = cause.owner;
  if (owner.kind == Kind::kCpu) return cause.where.function.empty() && !cause.operation;
  return (owner.kind == Kind::kRunqueue || IsTheGil(owner)) && !cause.by_a_job;
}

bool HasCallee(const Profile& profile, std::string_view tier) {
  return std::ranges::any_of(profile.endpoints | std::views::values, [&](const auto& endpoint) {
    return std::ranges::any_of(endpoint.calls | std::views::keys, [&](std::string_view route) {
      return LastTier(route) == tier && std::ranges::count(route, kRouteEnd) > 1;
    });
  });
}

// Those that are not at hand yet are fetched together.
void Examiner::Fetch(const std::vector<WindowRange>& ranges) {
  std::vector<WindowRange> missing;
  std::set<std::pair<Window, Window>> met;
  std::ranges::copy_if(ranges, std::back_inserter(missing), [&](WindowRange range) {
    return !summaries_.contains({range.begin, range.end}) &&
           met.emplace(range.begin, range.end).second;
  });
  if (missing.empty()) return;
  std::vector<WindowRange> widened = missing;
  results_.Widen(widened);
  std::vector<Summary> fetched = results_.SummarizeEach(widened);
  for (size_t i = 0; i < missing.size(); ++i) {
    summaries_.try_emplace({missing[i].begin, missing[i].end}, std::move(fetched[i]), widened[i]);
  }
}

Period Examiner::Read(WindowRange range, const Traffic& traffic) {
  Fetch({range});
  const auto& stored = summaries_.at({range.begin, range.end});
  const Summary& summary = stored.first;
  range = stored.second;
  const Scale& main = reader_.series().main();
  const Scale* shortest = main.Covers(range) ? reader_.series().ShortestOver(range) : nullptr;
  const auto [read, is_new] = profiles_.try_emplace({&summary, traffic});
  if (is_new) read->second = summary.Read(traffic);
  Period period{range, read->second, shortest ? shortest->BusyWindowsIn(range) : 0, asked_.tier,
                asked_.host};
  if (traffic.endpoint || period.profile.entries.size() > 1) period.whole = &summary;
  if (shortest != nullptr) period.stall = shortest->StallBefore(range);
  period.final_before = extent_.stored_before();
  period.part_read = asked_.part_read(range);
  FillIn(summary, traffic, period);
  const EntryLatencies& heads = HeadsOver(range);
  const auto slowest = [&](const Traffic& part, const Histogram& latencies) {
    const Outcomes outcomes = heads.OutcomesOf(part);
    return outcomes.histogram.Count() < latencies.Count() ? INT64_MAX : outcomes.slowest;
  };
  period.profile.slowest = slowest(traffic, period.profile.latencies);
  for (auto& [name, endpoint] : period.profile.endpoints)
    endpoint.slowest = slowest({traffic.entry, name, traffic.origin}, endpoint.latencies);
  return period;
}

// With many endpoints or entry tiers, the summary has some of their requests under no name.
void Examiner::FillIn(const Summary& summary, const Traffic& traffic, Period& period) {
  const Summary* own = &summary;
  if (const TrafficSums::Sum* sum = gathered_.Gather(summary, period.windows, traffic)) {
    if (sum->summary) {
      own = &*sum->summary;
      Profile profile = own->Read(traffic);
      period.profile.latencies = std::move(profile.latencies);
      period.profile.bands = std::move(profile.bands);
      period.profile.endpoints = std::move(profile.endpoints);
      period.profile.stacks.merge(profile.stacks);
    }
    if (sum->found < sum->requests) {
      period.part_read *= 1.0 * sum->found / sum->requests;
      return;
    }
  }
  if (!traffic.endpoint && period.profile.latencies.Count() > 0 && own->MayLack({.endpoint = ""}))
    period.counts = gathered_.CountEach(period.windows, traffic.entry);
}

const EntryLatencies& Examiner::HeadsOver(WindowRange range) {
  const Scale* shortest = reader_.series().ShortestOver(range);
  const auto [heads, is_new] = heads_.try_emplace({shortest, range.begin, range.end});
  if (is_new && shortest != nullptr) heads->second = shortest->SumOver(range);
  return heads->second;
}

// The part of the time from its first request to its last that is not in a pause of the traffic.
double Examiner::FlowingPartOf(const Traffic& traffic, WindowRange range) const {
  constexpr double kPauseRequests = 20;  // That would have come in it.
  const Scale* shortest = reader_.series().ShortestOver(range);
  const Timeline timeline = shortest == nullptr ? Timeline() : shortest->Of(traffic);
  const TimeBlocks busy = BlocksIn(timeline, range);
  if (busy.empty()) return 1;
  const double all = shortest->BusyWindowsIn(range);
  const auto requests = static_cast<double>(SumOf(busy).histogram.Count());
  double flowing = all;
  for (size_t i = 1; i < busy.size(); ++i) {
    const Window gap = busy[i].windows.begin - busy[i - 1].windows.end;
    const bool stall = busy[i].outcomes.slowest >= StartOf(gap) / 2;
    if (!stall && gap * requests >= kPauseRequests * all) flowing -= gap;
  }
  return flowing / all;
}

WindowRange Examiner::End() const {
  const WindowRange range = reader_.search().range;
  return {std::max(range.begin, range.end - kOpenWindows), range.end};
}

std::vector<HangStart> Examiner::OpenAtTheEnd() {
  std::vector<HangStart> starts = HangStarts(Read(End(), {""}));
  std::erase_if(starts, [&](const HangStart& each) {
    return !asked_.traffic.Has(*each.traffic.entry, each.traffic.endpoint.value_or(""));
  });
  return starts;
}

// An open hop has no origin yet. And where no request has entered, its callers may only be untraced
// for now, so those that passed through it until then tell what is usual.
bool Examiner::FindWhatIsUsual(OpenRequests& open) {
  const Window until = std::min(open.start, open.range.begin);
  const Series& series = reader_.series();
  const Scale& before = reader_.CloseUp({until - Policy::kLookBack, until}, 1);
  const auto has_calm = [&](const Traffic& traffic) {
    const auto calm = History(before.Of(traffic), Gauge::Latency(asked_.percentile))
                          .CalmBefore({until, until + Length(open.range)});
    open.usual = traffic;
    open.baseline = calm.value_or(WindowRange{until, until});
    return calm.has_value();
  };
  // A caller's requests were from outside until it was traced, so the latest calm tells.
  std::optional<std::pair<Origin, Window>> latest;
  for (const Origin origin : kAllOrigins) {
    if (has_calm({open.traffic.entry, open.traffic.endpoint, origin}) &&
        (!latest || open.baseline.end > latest->second + Policy::kLongestLull)) {
      latest = {origin, open.baseline.end};
    }
  }
  if (latest) {
    open.traffic.origin = latest->first;
    return has_calm(open.traffic);
  }
  for (const EntryLatencies::Entry& caller : series.total.entries()) {
    const Window last = series.main().Of({caller.name}).back().windows.end;
    // One whose own requests hang is still traced.
    const auto is_its = [&](const HangStart& hang) { return hang.traffic.entry == caller.name; };
    if (last <= std::min(open.start + kOpenWindows, open.range.end - kOpenWindows) &&
        std::ranges::none_of(OpenAtTheEnd(), is_its) && has_calm({caller.name}) &&
        HasCallee(Read(open.baseline, open.usual).profile, *open.traffic.entry)) {
      return true;
    }
  }
  return series.main().BusyWindowsIn({0, INT64_MAX}) == 0;
}

// An endpoint may have too few of its tier's requests to move their percentile, even if all hang.
std::vector<OpenRequests> Examiner::CountOpen(std::vector<WindowRange> next,
                                              std::span<const Incident> known) {
  next.push_back(End());
  Fetch(next);
  std::vector<OpenRequests> all;
  std::array<size_t, 2> tried{};
  for (const auto& [traffic, start] : OpenAtTheEnd()) {
    if (const size_t of = traffic.endpoint ? 1 : 0; ++tried[of] > Policy::kHangsTried[of]) continue;
    OpenRequests open{traffic, start, reader_.search().range,
                      asked_.baseline.value_or(WindowRange{}), traffic};
    if (reader_.searching()) open.range.begin = std::max(start, open.range.end - kMinuteWindows);
    if (asked_.lists) open.range.begin = std::max(start, open.range.begin);
    if (!asked_.baseline && !FindWhatIsUsual(open)) {
      if (start <= open.range.begin) continue;
      open.range.begin = start;  // Nothing precedes the range, but its own start may be calm.
      if (!FindWhatIsUsual(open)) continue;
    }
    if (!asked_.baseline) {
      const Incident hang{
          .traffic = open.traffic, .range = open.range, .baseline = open.baseline, .began = start};
      open.baseline = CalmBetween(known, hang, extent_.windows.begin, open.baseline.end);
    }
    Fetch({open.range, open.baseline});
    Period range = Read(open.range, open.traffic);
    open.hang = AddHungRequests(open.traffic, Read(open.baseline, open.traffic), range);
    all.push_back(open);
  }
  return all;
}

std::string_view Examiner::EntryOf(const Site& site, WindowRange range) {
  const std::vector<Searched> entries =
      TrafficsOf(reader_.series().total, {.front = reader_.search().front});
  std::map<std::string_view, uint64_t> requests;
  if (!entries.empty()) requests[*entries[0].traffic.entry] = 0;
  if (reader_.series().total.entries().size() > 1) {
    const Period period = Read(range, {});
    for (const Profile::Endpoint& endpoint : period.profile.endpoints | std::views::values) {
      for (const auto& [route, calls] : endpoint.calls) {
        if (LastTier(route) == site.tier) requests[route.substr(0, route.find(kRouteEnd))] += calls;
      }
    }
  }
  return requests.empty() ? "" : BusiestFirst(requests)[0];
}

// A greater cause may have the requests at the percentile. The incident is then told by those that
// its own culprit has.
Finding Examiner::Examine(const Incident& incident) {
  if (incident.site && incident.kind == Incident::Kind::kSlow) return ExamineSite(incident);
  Finding finding = ExamineAt(incident, incident.gauge.percentile);
  if (incident.kind != Incident::Kind::kSlow || !incident.culprit || incident.only_waits() ||
      finding.OwnShare() >= Policy::kRivalShare)
    return finding;
  for (Incident lower = incident; const double percentile : {95, 90, 75, 50, 85, 65}) {
    // The greater cause may leave it only the requests between two round percentiles.
    if (percentile == 85 && finding.OwnShare() >= Policy::kRivalShare) break;
    if (percentile >= incident.gauge.percentile) continue;
    lower.gauge.percentile = percentile;
    Finding other = ExamineAt(lower, percentile);
    // Lower down, another endpoint's usual time may have come to be at the percentile.
    const auto first = [](const Finding& of) {
      return CulpritKey::OfTime(of.verdict.causes[0].owner);
    };
    if (other.OwnShare() >=
            std::max(Policy::kRivalShare, finding.OwnShare() + Policy::kGoneShare) &&
        (first(other) == incident.culprit || other.OwnShare() >= Policy::kScatteredShare ||
         (!finding.verdict.causes.empty() && first(other) == first(finding))) &&
        Policy::kOften * other.verdict.rise >= incident.own_part * incident.gain() &&
        lower.gauge.Level(lower.now) - lower.gauge.Level(lower.usual) >= Policy::kLeastHeight)
      finding = std::move(other);
  }
  return finding;
}

bool Examiner::IsWidened(WindowRange range) const {
  return Length(summaries_.at({range.begin, range.end}).second) > Length(range);
}

// The sums of thinned results reach beyond a period. Its heads still count it exactly.
void Examiner::Recount(const Incident& incident, double percentile, Verdict& verdict) const {
  const auto recount = [&](WindowRange windows, Verdict::Side& side, auto of_endpoint) {
    const Scale* scale = reader_.series().ShortestOver(windows);
    if (scale == nullptr || !IsWidened(windows)) return;
    const EntryLatencies heads = scale->SumOver(windows);
    const Period period{.windows = windows,
                        .busy = scale->BusyWindowsIn(windows),
                        .stall = scale->StallBefore(windows)};
    const auto count = [&](const Traffic& traffic, auto& counts) {
      const Outcomes own = heads.OutcomesOf(traffic);
      counts.requests = own.histogram.Count();
      counts.per_second = period.PerSecond(counts.requests);
      counts.latency = own.histogram.Percentile(percentile, own.slowest);
      return own.failed;
    };
    const Verdict::Side wide = side;
    count(incident.traffic, side);
    side.incomplete = wide.incomplete * side.requests / std::max<uint64_t>(wide.requests, 1);
    if (&side == &verdict.range && verdict.hang.requests > 0) side.latency = wide.latency;
    for (EndpointCounts& each : verdict.endpoints) {
      (each.*of_endpoint).failed =
          count({incident.traffic.entry, each.name, incident.traffic.origin}, each.*of_endpoint);
    }
    const bool both = verdict.range.latency > 0 && verdict.baseline.requests > 0;
    if (both || verdict.hang.requests == 0)
      verdict.rise = both ? verdict.range.latency - verdict.baseline.latency : 0;
  };
  recount(incident.range, verdict.range, &EndpointCounts::range);
  recount(incident.baseline, verdict.baseline, &EndpointCounts::baseline);
}

Finding Examiner::ExamineAt(const Incident& incident, double percentile) {
  Fetch({incident.range, incident.baseline, End()});
  Period range = Read(incident.range, incident.traffic);
  const Period baseline = Read(incident.baseline, incident.traffic);
  const auto is_open = [&](const HangStart& hang) {
    return hang.traffic.entry == incident.traffic.entry && hang.start < incident.range.end;
  };
  range.hang_is_over = incident.beside_a_hang || (incident.range.end < End().end &&
                                                  std::ranges::none_of(OpenAtTheEnd(), is_open));
  std::map<std::string_view, uint64_t> entries = range.profile.entries;
  for (const auto& [name, count] : baseline.profile.entries) entries[name] += count;
  Verdict verdict = Explain(incident.traffic, range, baseline, percentile);
  // The requests that came out of another hang may have the percentile.
  const auto is_its_own = [&](const Cause& cause) {
    return cause.open_hops > 0 && CulpritKey::OfTime(cause.owner) == incident.culprit;
  };
  if (incident.kind == Incident::Kind::kHang && incident.culprit && !verdict.causes.empty() &&
      std::ranges::none_of(verdict.causes, is_its_own)) {
    Period hung = range;
    hung.profile.bands.clear();
    hung.profile.latencies = {};
    Verdict of_the_hung = Explain(incident.traffic, hung, baseline, percentile);
    if (!of_the_hung.causes.empty() && is_its_own(of_the_hung.causes[0]))
      verdict.causes = std::move(of_the_hung.causes);
  }
  // A machine that is busier meanwhile makes nothing sleep, or wait for a disk or a peer.
  const auto own = std::ranges::find_if(verdict.causes, [&](const Cause& cause) {
    const Kind kind = cause.owner.kind;
    return CulpritKey::OfTime(cause.owner) == incident.culprit &&
           cause.share >= Policy::kRivalShare &&
           (kind == Kind::kSleep || kind == Kind::kDisk || kind == Kind::kExternal);
  });
  if (own != verdict.causes.end() && std::all_of(verdict.causes.begin(), own, IsOfABusyMachine))
    std::rotate(verdict.causes.begin(), own, own + 1);
  Recount(incident, percentile, verdict);
  const double of_mix =
      verdict.mix && !verdict.causes.empty() && !verdict.causes[0].calls
          ? PartOfItsTime(range.profile, verdict.mix->endpoint.name, verdict.causes[0].owner)
          : 0;
  const std::optional<Supply> supply =
      verdict.causes.empty() ? std::nullopt : FallenSupply(verdict.causes[0], range, baseline);
  const bool no_slower = !verdict.causes.empty() && !asked_.baseline &&
                         IsNoSlower(verdict.causes[0], range.profile, baseline.profile);
  return {.about = incident,
          .percentile = percentile,
          .verdict = std::move(verdict),
          .no_slower = no_slower,
          .entries = BusiestFirst(entries),
          .through = std::string(asked_.host.empty() ? asked_.tier : asked_.host),
          .supply = supply,
          .lost_events = reader_.LostEventsIn(incident.range),
          .more_flow = FlowingPartOf(incident.traffic, incident.range) /
                       FlowingPartOf(incident.traffic, incident.baseline),
          .of_mix = of_mix,
          .live = extent_.live && !asked_.range && !asked_.of_the_past,
          .tells_end = extent_.live || extent_.deserted || asked_.range,
          .note = std::string(incident.note)};
}

// The few requests that a site slows are mostly the slowest of their entry tier, and sums explain
// those. Where others are as slow, the graphs of those that went through it are read.
Finding Examiner::ExamineSite(const Incident& incident) {
  const Site& site = *incident.site;
  const double asked = asked_.percentile;
  const Nanos now = incident.now.histogram.Percentile(asked);
  const Nanos rise = now - incident.usual.histogram.Percentile(asked);
  Fetch({incident.range, incident.baseline});
  const double slow = 100.0 *
                      incident.now.histogram.CountFrom(Histogram::BucketOf(now - rise / 2)) /
                      (1 + Read(incident.range, incident.traffic).profile.latencies.Count());
  double percentile = asked;
  for (const double higher : {99.5, 99.9, 99.95, 99.99, 99.995, 99.999}) {
    if (100 - percentile > slow / 2) percentile = std::max(percentile, higher);
  }
  Finding finding = ExamineAt(incident, percentile);
  const std::vector<Cause>& causes = finding.verdict.causes;
  const Profile profile = Read(incident.range, incident.traffic).profile;
  const auto calls_of = [&](std::string_view endpoint) {
    return CountIf(profile.Of(endpoint).table,
                   [&](const CallKey& key) { return key.callee == site.tier; });
  };
  // The slowest may be of an endpoint that never gets there.
  if (!causes.empty() && !causes[0].owner.endpoint.empty() &&
      calls_of(causes[0].owner.endpoint) == 0) {
    Incident narrower = incident;
    narrower.traffic.endpoint =
        std::ranges::max(profile.endpoints | std::views::keys, {}, calls_of);
    finding = ExamineAt(narrower, asked);
  }
  if (!causes.empty() &&
      (2 * finding.verdict.rise >= rise ||
       (IsAt(causes[0].owner, site) && causes[0].share >= Policy::kScatteredShare)))
    return finding;
  finding.about = incident;
  finding.through = site.sort == Site::kPeer ? site.tier : site.name;
  Selector selector;
  (site.sort == Site::kHost ? selector.host : selector.tier) = finding.through;
  SelectedResults selected(results_, extent_, selector, 0);
  const auto pick = [&](WindowRange range) {
    Period period{range, picked_.emplace_back(selected.Summarize(range)).Read(incident.traffic)};
    period.hang_is_over = true;
    period.part_read = selected.PartRead(range);
    return period;
  };
  const Period range = pick(incident.range);
  Period baseline = pick(incident.baseline);
  // Graphs expire before sums do. Back then it was like the other hosts.
  if (baseline.profile.latencies.Count() == 0) baseline = Read(incident.baseline, incident.traffic);
  finding.percentile = asked;
  finding.verdict = Explain(incident.traffic, range, baseline, asked);
  return finding;
}

// Summaries count failures among all requests, and heads among those that could show one.
void Examiner::AddFailures(const Incident& failing, Finding& finding) {
  Fetch({failing.range, failing.baseline});
  Traffic traffic = failing.traffic;
  finding.failing = failing;
  std::string at;
  if (failing.site) {
    const Site& site = *sites_.insert(*failing.site).first;
    at = site.sort == Site::kHost ? site.tier : site.name;
    if (site.sort == Site::kCalls) at = site.tier + kRouteEnd;
  }
  const bool time_outs = failing.gauge.drops == Gauge::Drops::kTimeOuts ||
                         OutcomesOf(HeadsOver(failing.baseline), traffic).untimed == 0 ||
                         OutcomesOf(HeadsOver(failing.range), traffic).time_outs == 0;
  if (!time_outs) {
    AddNote(finding.note,
            "The release that stored the baseline did not count requests whose clients gave up, so "
            "those are left out of the failures.");
  }
  const WindowRange between =
      Common({failing.baseline.end, failing.range.begin}, Around(failing.range, kMinuteWindows));
  const auto lead_up = Length(between) > 0 ? std::optional(Read(between, traffic)) : std::nullopt;
  Failures& failures = finding.failures.emplace(
      DescribeFailures(Read(failing.range, traffic), Read(failing.baseline, traffic),
                       failing.gauge.fate, at, time_outs, lead_up ? &*lead_up : nullptr));
  // Nothing is known of a time between the baseline and the incident.
  for (Culprit& culprit : failures.culprits) {
    if (culprit.last_answer < failing.range.begin &&
        failing.baseline.end + kOpenWindows < failing.lasted().begin)
      culprit.last_answer.reset();
  }
  if (failures.code == 0 && failing.usual.refused == 0) failures.code = failing.now.refusal;
  if (failing.site &&
      (failures.tier.empty() || (failures.host.empty() && failing.site->sort == Site::kHost &&
                                 failures.tier == failing.site->tier))) {
    const Site& site = *sites_.insert(*failing.site).first;
    failures.tier = site.sort == Site::kCallee ? site.name : site.tier;
    if (site.sort == Site::kHost) failures.host = site.name;
  }
  if (!failures.endpoint.empty()) traffic.endpoint = failures.endpoint;
  const Outcomes now = OutcomesOf(HeadsOver(failing.range), traffic);
  const Outcomes usual = OutcomesOf(HeadsOver(failing.baseline), traffic);
  const Gauge& gauge = failing.gauge;
  if (gauge.fate == Fate::kRefused || IsWidened(failing.range) || IsWidened(failing.baseline) ||
      (gauge.fate == Fate::kError && now.unseen + usual.unseen > 0)) {
    failures.range = gauge.ShareIn(now).value();
    failures.baseline = gauge.ShareIn(usual).value();
  }
}

// A pooler or a circuit breaker fails requests with no call. That is the doing of a server that
// refuses it, if the calls ceased as the failures began.
void Examiner::AddCulpritsOfGraphs(Results& all, Finding& finding) {
  if (finding.rose()) NameHoldersClient(all, extent_, finding.verdict);
  LookAtFailures(all, extent_, finding);
  if (!finding.failures || finding.failures->culprits.empty()) return;
  Failures& failures = *finding.failures;
  Culprit& first = failures.culprits[0];
  if (first.tier.empty() || !first.peer.empty()) return;
  const Incident& failing = *finding.failing;
  const Profile now = Read(failing.range, failing.traffic).profile;
  const Profile before = Read(failing.baseline, failing.traffic).profile;
  constexpr Traffic kStray{.origin = Origin::kInternal};
  if (auto callee = FindFailingCallee(first.tier, now, before, Read(failing.range, kStray).profile,
                                      Read(failing.baseline, kStray).profile);
      callee && !failures.Names(*callee)) {
    std::tie(callee->share, callee->example) = std::pair(first.share, first.example);
    first = *callee;
    if (!failures.tier.empty()) std::tie(failures.tier, failures.host) = std::pair(first.tier, "");
  }
  if (first.lost_peer.empty()) return;
  const std::optional<Server> server = ServerAt(now, before, first.tier, first.lost_peer);
  if (!server ||
      std::abs(server->last - failing.lasted().begin) > Policy::kLongestLull + failing.precision)
    return;
  first = {.share = first.share,
           .tier = server->tier,
           .host = server->host,
           .peer = first.lost_peer,
           .caller = first.tier,
           .outcome = Outcome::kRefused,
           .last_answer = server->last,
           .example = first.example};
  if (!failures.tier.empty())
    std::tie(failures.tier, failures.host) = std::pair(first.tier, first.host);
}

void Examiner::AddWhatGraphsTell(Results& all, Finding& finding) {
  AddCulpritsOfGraphs(all, finding);
  LookCloser(all, extent_, finding);
  if (finding.verdict.causes.empty()) return;
  // A thread is not sampled while it waits for a peer, but it is on its way there and back.
  Cause& first = finding.verdict.causes[0];
  std::optional<Blocker>& blocker = first.blocker;
  if (!blocker || blocker->endpoint.empty() || blocker->held != Blocker::kLoop ||
      (first.tier() == blocker->tier && !first.where.function.empty()))
    return;
  const Period range = Read(finding.about.range, kAllTraffic);
  const Located seen = SeenIn(range.profile.Of(blocker->endpoint), blocker->tier);
  blocker->function = seen.function;
  blocker->entry = seen.entry;
}

// One that served through all of the baseline is no news.
void Examiner::AddLaunch(Finding& finding) const {
  Place guilty;
  if (finding.failures) guilty = {finding.failures->tier, finding.failures->host};
  if (finding.rose() && !finding.verdict.causes.empty() && !finding.failures_first)
    guilty = PlaceOf(finding.verdict.causes[0].owner);
  const Incident& about = finding.about;
  const Window from =
      std::max(about.lasted().begin - Policy::kBaselineWindows,
               about.baseline.begin + std::min(Policy::kLull, Length(about.baseline) / 2));
  for (const Scale& scale : reader_.series().scales) {
    const EntryLatencies heads = scale.SumOver({from, about.range.end});
    for (const Launch& launch : heads.launches().list()) {
      if (launch.tier == guilty.tier && (guilty.host.empty() || launch.host == guilty.host) &&
          launch.window >= from && launch.window < about.range.end) {
        finding.launch = launch;
        return;
      }
    }
    if (scale.from <= from) return;
  }
}

void Examiner::NoteWhatIsLeftOut(Finding& finding) {
  const Incident& about = finding.about;
  if (const auto& causes = finding.verdict.causes; !causes.empty() && causes[0].operation) {
    const std::string hint = NamingHint(causes[0].operation->name);
    if (!hint.empty()) AddNote(finding.note, hint);
  }
  for (const auto& [name, asked] :
       {std::pair("range", about.range), {"baseline", about.baseline}}) {
    const auto stored = summaries_.find({asked.begin, asked.end});
    const WindowRange used = stored == summaries_.end() ? asked : stored->second.second;
    if (Length(used) > Length(asked)) {
      AddNote(finding.note, fmt::format("The {}'s own blame has expired, so that of {} is used.",
                                        name, RangeText(used)));
      finding.blame_expired = !asked_.lists && !finding.verdict.causes.empty();
    }
    gathered_.NoteShortfall(used, about.traffic, name, finding.note);
  }
  // Those are the causes of other periods, and a final answer keeps its own or has none.
  if (finding.blame_expired && finding.rose()) {
    const Cause first = std::exchange(finding.verdict.causes, {})[0];
    AddNote(finding.note,
            fmt::format("There, {} of the rise is {}.", Percent(first.share), Describe(first)));
  }
  const EntryLatencies& heads = reader_.series().total;
  NoteLimits(heads, {about.traffic.entry, about.traffic.endpoint.value_or("")}, finding.note);
  const Traffic unsure = {about.traffic.entry, about.traffic.endpoint, Origin::kUnknown};
  if (const uint64_t more = HeadsOver(about.range).OutcomesOf(unsure).histogram.Count();
      more > 0 && unsure != about.traffic) {
    AddNote(finding.note,
            fmt::format("{} more may be calls of a host that was not reporting, or TLS "
                        "handshakes, and are left out: see `requests --origin unknown`.",
                        CountText(more)));
  }
  if (about.test.is_rise() && about.now.unseen > 0)
    AddNote(finding.note, fmt::format("E{}.", UnseenText(about.now).substr(1)));
  if (reader_.left_out_endpoints() && !asked_.traffic.endpoint && !finding.rose()) {
    AddNote(finding.note,
            fmt::format("Of an entry tier's endpoints, the {} with most of its requests, time and "
                        "failures are searched one by one. For another, give --endpoint.",
                        EndpointWatch::kMost));
  }
}

}  // namespace stitch
