#include "query/answers/inquiry.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "query/answers/finding_text.h"
#include "query/answers/question.h"
#include "query/answers/reading.h"
#include "query/answers/sentence.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

constexpr std::array<size_t, 2> kHangsTried = {64, 6};  // Of tiers, and of endpoints.
constexpr size_t kMostOthers = 3;  // Beyond these, each further entry tier has one.
constexpr size_t kNamesListed = 20;
constexpr uint64_t kSeveralHung = 5;
constexpr Nanos kPlainHang = 5 * kSecond;
constexpr double kTail = 99.9;
constexpr Window kBriefWindows = 2 * kSecond / kWindowLength;
constexpr Window kGoneWindows = 10 * kSecond / kWindowLength;  // A cause may pause for less.
constexpr Window kCallerWindows = 120 * kMinuteWindows;  // The join may know a caller for so long.
constexpr double kGoneShare = 0.1;
constexpr Nanos kGreatRise = 50 * kMillisecond;
constexpr double kDeviations = 4;
constexpr double kPlainShare = 0.8;
constexpr double kScatteredShare = 0.5;

bool Overlap(WindowRange a, WindowRange b) { return a.begin < b.end && b.begin < a.end; }

bool IsSameEvent(const Suspicion& a, const Suspicion& b) {
  return a.traffic.entry == b.traffic.entry && Overlap(a.range, b.range);
}

bool IsBrief(const Suspicion& rise) { return rise.range.end - rise.range.begin <= kBriefWindows; }

// Any machine has busy moments, in which a few requests lose a little time in many ways at once,
// most of all in waits for a CPU. They are true rises, but have no culprit. Nor has a longer one
// that is slight and as scattered.
bool IsBlip(const Finding& finding) {
  const Verdict& verdict = finding.verdict;
  if (!finding.rose() || verdict.rise >= kGreatRise) return false;
  if (verdict.causes.empty()) return IsBrief(finding.about);
  const Cause& first = verdict.causes[0];
  if (!IsBrief(finding.about))
    return finding.about.test.height < std::numbers::ln2 && first.share < kScatteredShare;
  return first.share < kPlainShare || first.owner.kind == Kind::kRunqueue ||
         first.owner.doing == Kind::kRunqueue || first.owner.kind == Kind::kUnknown;
}

// Of two findings that count a tier's hung requests, one may have only long polls at its
// percentile.
bool GoesBefore(const Finding& hang, const Finding& other) {
  if (!other.about.test.is_rise() || (other.live && other.about.ended)) return true;
  if (other.verdict.hang.requests > 0 && other.about.traffic.entry == hang.about.traffic.entry &&
      other.verdict.explains_hang() != hang.verdict.explains_hang())
    return hang.verdict.explains_hang();
  return hang.about.rank > other.about.rank;
}

bool IsCalled(const Profile& profile, std::string_view tier) {
  return std::ranges::any_of(profile.endpoints | std::views::values, [&](const auto& endpoint) {
    return std::ranges::any_of(endpoint.calls | std::views::keys, [&](std::string_view route) {
      return LastTier(route) == tier && std::ranges::count(route, kRouteEnd) > 1;
    });
  });
}

bool IsCalledFrom(const Profile& profile, std::string_view tier,
                  const std::vector<std::string>& hosts) {
  return std::ranges::any_of(profile.bands | std::views::values, [&](const Profile::Band& band) {
    return std::ranges::any_of(band.rows, [&](const auto& row) {
      return std::ranges::count(hosts, row.owner.host) > 0 &&
             band.hops.contains(fmt::format("{}{}{}", row.owner.route, tier, kRouteEnd));
    });
  });
}

// The tier has only stopped being an entry. Others call it now, or its callees take its place since
// it is no longer traced.
bool GoesOnElsewhere(const Silence& silence, const Period& before, const Period& now) {
  // They may have had clients of their own all along.
  const auto at_callees = [&](const Profile& profile) {
    double sum = 0;
    for (const auto& [entry, requests] : profile.entries)
      sum += IsCalled(before.profile, entry) ? requests : 0;
    return sum;
  };
  const double own = before.PerSecond(at_callees(before.profile));
  const double gain = now.PerSecond(at_callees(now.profile)) - own;
  const double chance = std::sqrt(own * now.PerSecond(1));
  return IsCalled(now.profile, silence.entry) ||
         (2 * gain >= silence.per_second && gain > kDeviations * chance);
}

std::vector<std::string_view> BusiestFirst(const std::map<std::string_view, uint64_t>& counts) {
  std::vector<std::string_view> names;
  std::ranges::copy(counts | std::views::keys, std::back_inserter(names));
  std::ranges::sort(names, {}, [&](auto name) { return std::pair(~counts.at(name), name); });
  return names;
}

std::string Listed(const std::vector<std::string_view>& names) {
  return Printable(fmt::to_string(fmt::join(names | std::views::take(kNamesListed), ", ")));
}

std::string Listed(const std::map<std::string_view, uint64_t>& counts) {
  return Listed(BusiestFirst(counts));
}

}  // namespace

Finding Inquiry::Find() {
  std::vector<Suspicion> rises = lookout_.Rises();
  CheckNames();
  std::optional<Finding> best;
  std::string blips;
  for (size_t tried = 0; !best && !rises.empty(); ++tried) {
    // Failures have no causes, so a rise in latency at the same time leads.
    const auto slow = std::ranges::find_if(rises, [&](const Suspicion& rise) {
      return !rise.of_failures && IsSameEvent(rise, rises[0]);
    });
    Suspicion lead = slow == rises.end() ? rises[0] : *slow;
    lead.rank = rises[0].rank;
    lookout_.Refine(lead);
    best = Examine(lead, asked_.percentile);
    if (asked_.range || !IsBlip(*best)) break;
    if (tried == 0) {
      blips = fmt::format("There was a blip at --range {}: {}.", RangeText(lead.range),
                          Sentence(*best));
    }
    best.reset();
    std::erase_if(rises, [&](const Suspicion& rise) {
      return !rise.of_failures && (IsSameEvent(rise, lead) || tried >= kMostOthers) &&
             (IsBrief(rise) || (rise.traffic == lead.traffic && IsSameEvent(rise, lead)));
    });
  }
  if (!best) {
    best = Examine(lookout_.Plain(), asked_.percentile);
    if (!blips.empty() && best->rose() && best->verdict.rise < kGreatRise)
      best->about.test.result = RiseTest::Result::kWithinNoise;
  }
  TurnToThePresent(*best);
  const std::vector<Finding> hangs = Hangs();
  for (const Finding& hang : hangs) {
    if (hang.rose() && GoesBefore(hang, *best)) best = hang;
  }
  Finding finding = std::move(*best);
  AddTheRest(rises, hangs, finding);
  const WindowRange range = finding.about.range;
  finding.lacks_hosts = !WaitingFor(range).empty();
  finding.absent_hosts = SealedWithout(range, extent_).size();
  finding.late_hosts =
      WaitingFor({range.begin, std::min(range.end, extent_.windows.end - kLateWindows)}).size();
  if (!blips.empty()) AddNote(finding.note, blips);
  if (!finding.about.test.is_rise() && blips.empty()) AddHints(hangs, finding);
  AddSilences(hangs, finding);
  NoteWhatIsLeftOut(finding);
  if (!finding.rose()) {
    if (asked_.traffic.endpoint && !finding.failures) CheckEndpointGoesOn(range);
    finding.verdict.causes.clear();
    finding.verdict.mix.reset();
    finding.verdict.more_calls.reset();
  }
  return finding;
}

void Inquiry::CheckNames() {
  std::map<std::string_view, uint64_t> entries;
  std::map<std::string_view, uint64_t> endpoints;
  const auto& [entry, endpoint, origin] = asked_.traffic;
  for (const EntryLatencies::Entry& each : lookout_.recent().total().entries()) {
    entries[each.name] = each.histogram.Count();
    if (entry.value_or(each.name) != each.name) continue;
    for (const auto& its : each.endpoints) endpoints[its.name] += its.histogram.Count();
  }
  // All of its requests may have hung for longer than the look-back.
  if (entries.empty() ||
      ((entry || endpoint) && !(OpenAtTheEnd().empty() && lookout_.Silences().empty()))) {
    return;
  }
  if (entry && !entries.contains(*entry)) {
    throw NotFound(
        "no request entered at tier \"{}\"; they entered at: {}. For a tier that they pass "
        "through, use --tier. {}",
        Printable(*entry), Listed(entries), kOnlyRequests);
  }
  if (endpoint && lookout_.recent().Traffics(asked_.traffic).empty()) {
    const bool only_ids = std::ranges::all_of(endpoints | std::views::keys, IsEndpointId);
    throw NotFound(
        "no request had the endpoint \"{}\"; {}{}", Printable(*endpoint),
        endpoints.empty() ? "the collectors saw no endpoints"
                          : "the busiest are: " + Listed(endpoints),
        only_ids && !endpoints.empty() && !IsEndpointId(*endpoint)
            ? ". Without --name-routes, a name with an uncommon word is known only by its id"
            : "");
  }
}

// An endpoint can get another id when its collectors are upgraded. The calm of its last requests
// under the old one then says nothing of the present.
void Inquiry::CheckEndpointGoesOn(WindowRange range) const {
  constexpr uint64_t kEnough = 20;
  const std::vector<Traffic> matches = lookout_.recent().Traffics(asked_.traffic);
  if (matches.empty()) return;
  const Traffic& traffic = matches[0];
  Window last = 0;
  for (const Traffic& match : matches) {
    for (const auto& block : lookout_.recent().Of(match)) last = std::max(last, block.windows.end);
  }
  EntryLatencies before, since;
  for (const auto& [windows, info] : lookout_.recent().blocks()) {
    // Old and new ids overlap in the block of the change.
    if (windows.end < last) before += info.head.latencies;
    if (windows.begin >= last && windows.begin < range.end) since += info.head.latencies;
  }
  std::map<std::string_view, uint64_t> fresh;
  uint64_t requests = 0;
  for (const EntryLatencies::Entry& entry : since.entries()) {
    for (const auto& its : entry.endpoints) {
      if (entry.name == traffic.entry && IsEndpointId(its.name) &&
          before.OutcomesOf({entry.name, its.name}).histogram.Count() == 0)
        requests += fresh[its.name] = its.histogram.Count();
    }
  }
  const double expected = 1.0 * before.OutcomesOf(traffic).histogram.Count() *
                          since.Of(traffic.entry).Count() /
                          std::max<uint64_t>(before.Of(traffic.entry).Count(), 1);
  if (expected < kEnough || 2 * requests < expected) return;
  throw NotFound(
      "no request had the endpoint \"{}\" in --range {}, where these ids are new: {}. It may be "
      "one "
      "of them, since a name with an uncommon word gets a new id when collectors of 0.2.0 are "
      "upgraded. Give that id, or give collectors --name-routes",
      Printable(*asked_.traffic.endpoint), RangeText({last, range.end}), Listed(fresh));
}

// Those that are not at hand yet are fetched together.
void Inquiry::Fetch(std::initializer_list<WindowRange> ranges) {
  std::vector<WindowRange> missing;
  std::ranges::copy_if(ranges, std::back_inserter(missing), [&](WindowRange range) {
    return !summaries_.contains({range.begin, range.end});
  });
  if (missing.empty()) return;
  std::vector<Summary> fetched = results_.SummarizeEach(missing);
  for (size_t i = 0; i < missing.size(); ++i) {
    summaries_.try_emplace({missing[i].begin, missing[i].end}, std::move(fetched[i]));
  }
}

Period Inquiry::Read(WindowRange range, const Traffic& traffic) {
  Fetch({range});
  const Summary& summary = summaries_.at({range.begin, range.end});
  Period period{range, summary.Read(traffic), lookout_.recent().BusyWindowsIn(range), asked_.tier,
                asked_.host};
  if (traffic.endpoint || period.profile.entries.size() > 1) period.whole = &summary;
  period.final_before = extent_.final_before;
  period.part_read = asked_.part_read(range);
  FillIn(summary, traffic, period);
  const EntryLatencies heads = lookout_.HeadsOver(range);
  const auto slowest = [&](const Traffic& part, const Histogram& latencies) {
    const Outcomes outcomes = heads.OutcomesOf(part);
    return outcomes.histogram.Count() < latencies.Count() ? INT64_MAX : outcomes.slowest;
  };
  period.profile.slowest = slowest(traffic, period.profile.latencies);
  for (auto& [name, endpoint] : period.profile.endpoints)
    endpoint.slowest = slowest({traffic.entry, name}, endpoint.latencies);
  return period;
}

// With many endpoints or entry tiers, the summary has some of their requests under no name.
void Inquiry::FillIn(const Summary& summary, const Traffic& traffic, Period& period) {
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

void Inquiry::NoteWhatIsLeftOut(Finding& finding) const {
  const Suspicion& about = finding.about;
  gathered_.NoteShortfall(about.range, about.traffic, "range", finding.note);
  gathered_.NoteShortfall(about.baseline, about.traffic, "baseline", finding.note);
  const EntryLatencies& heads = lookout_.recent().total();
  NoteLimits(heads, {about.traffic.entry, about.traffic.endpoint.value_or("")}, finding.note);
  if (lookout_.recent().watch().left_out_any() && !asked_.traffic.endpoint && !finding.rose()) {
    AddNote(finding.note,
            fmt::format("Of an entry tier's endpoints, the {} with most of its requests, time and "
                        "failures are searched one by one. For another, give --endpoint.",
                        EndpointWatch::kMost));
  }
}

Finding Inquiry::Examine(const Suspicion& suspicion, double percentile) {
  Fetch({suspicion.range, suspicion.baseline, End()});
  Period range = Read(suspicion.range, suspicion.traffic);
  Period baseline = Read(suspicion.baseline, suspicion.traffic);
  range.hang_is_over = !asked_.range && suspicion.range.end < lookout_.range().end &&
                       std::ranges::none_of(
                           OpenAtTheEnd(),
                           [&](const HangStart& hang) {
                             return hang.traffic.entry == suspicion.traffic.entry &&
                                    hang.start < suspicion.range.end;
                           });
  if (IsBeforeTheRecent(suspicion.baseline)) baseline.busy = 0;
  std::map<std::string_view, uint64_t> entries = range.profile.entries;
  for (const auto& [name, count] : baseline.profile.entries) entries[name] += count;
  Verdict verdict = Explain(suspicion.traffic, range, baseline, percentile);
  const double of_mix =
      verdict.mix && !verdict.causes.empty() && !verdict.causes[0].calls
          ? PartOfItsTime(range.profile, verdict.mix->endpoint.name, verdict.causes[0].owner)
          : 0;
  return {.about = suspicion,
          .percentile = percentile,
          .verdict = std::move(verdict),
          .entries = BusiestFirst(entries),
          .lost_events = lookout_.recent().LostEventsIn(suspicion.range),
          .more_flow = lookout_.FlowingPartOf(suspicion.traffic, suspicion.range) /
                       lookout_.FlowingPartOf(suspicion.traffic, suspicion.baseline),
          .of_mix = of_mix,
          .live = extent_.live && !asked_.range && !asked_.of_the_past,
          .tells_end = extent_.live || extent_.deserted || asked_.range,
          .note = std::string(suspicion.note)};
}

// One rise may be two incidents in a row, and the slowest requests those of the first. If its cause
// has gone, the answer is about the time since then.
void Inquiry::TurnToThePresent(Finding& finding) {
  const Suspicion whole = finding.about;
  Window gone_by = whole.range.end - kGoneWindows;
  if (asked_.range || !extent_.live || !finding.rose() || whole.ended || whole.times > 1 ||
      finding.verdict.causes.empty() || gone_by <= whole.range.begin) {
    return;
  }
  const Owner first = finding.verdict.causes[0].owner;
  const auto without_it = [&](Window begin) -> std::optional<Finding> {
    const std::optional<Suspicion> rest = lookout_.Remainder(whole, begin);
    if (!rest) return std::nullopt;
    Finding later = Examine(*rest, asked_.percentile);
    const std::vector<Cause>& causes = later.verdict.causes;
    const auto is_it = [&](const Cause& cause) {
      return cause.share >= kGoneShare && MayBeOne(cause.owner, first);
    };
    if (causes.empty() || causes[0].share < kScatteredShare || IsBlip(later) ||
        std::ranges::any_of(causes, is_it) || std::ranges::any_of(causes[0].via, is_it)) {
      return std::nullopt;
    }
    return later;
  };
  std::optional<Finding> present = without_it(gone_by);
  if (!present) return;
  for (Window seen_at = whole.range.begin; gone_by - seen_at > kBriefWindows / 2;) {
    const Window middle = std::midpoint(seen_at, gone_by);
    std::optional<Finding> longer = without_it(middle);
    (longer ? gone_by : seen_at) = middle;
    if (longer) present = std::move(longer);
  }
  finding = std::move(*present);
  finding.others.push_back(whole);
  finding.others.back().range.end = gone_by;
  AddNote(finding.note, fmt::format("There is another rise at --range {}.",
                                    RangeText(finding.others.back().range)));
}

// A caller of that tier turned late as the silence began. Requests from its address then count as
// its calls until they are final.
bool Inquiry::MayBeHeldBack(const Silence& silence) {
  if (silence.since + kLateWindows < extent_.final_before) return false;
  std::vector<std::string> late = WaitingFor({lookout_.range().begin, End().end - kLateWindows});
  if (late.empty()) return false;
  const Window earlier = silence.since - kLateWindows;
  for (const WindowInfo& info : results_.Windows({earlier, earlier + 1})) {
    for (const std::string& host : info.waiting_for) std::erase(late, host);
  }
  if (late.empty()) return false;
  const Window begin = std::max(silence.since - kCallerWindows, extent_.windows.begin);
  return IsCalledFrom(Read({begin, silence.since}, {}).profile, silence.entry, late);
}

void Inquiry::AddSilences(const std::vector<Finding>& hangs, Finding& finding) {
  std::vector<std::string_view> stopped_too;
  for (Silence& silence : lookout_.Silences()) {
    const auto hangs_there = [&](const Finding& hang) {
      return hang.rose() && hang.about.traffic.entry == silence.entry;
    };
    if (std::ranges::any_of(hangs, hangs_there)) continue;
    Period before =
        Read({std::max(silence.since - kMinuteWindows, extent_.windows.begin), silence.since},
             {silence.entry});
    if (IsBeforeTheRecent(before.windows)) before.busy = 0;
    // A small gain beside much other traffic shows only in a longer time.
    const auto shows_in = [&, end = End().end](Window length) {
      return GoesOnElsewhere(silence, before,
                             Read({std::max(silence.since, end - length), end}, {}));
    };
    if (std::ranges::any_of(std::array{kOpenWindows, kGoneWindows, kMinuteWindows}, shows_in))
      continue;
    std::vector<std::string> missing = SealedWithout({silence.since, End().end}, extent_);
    std::ranges::move(WaitingFor({lookout_.range().begin, End().end - kLateWindows}),
                      std::back_inserter(missing));
    for (const auto& [index, band] : before.profile.bands) {
      silence.unseen |= std::ranges::any_of(band.rows, [&](const auto& row) {
        return TierOf(row.owner) == silence.entry &&
               std::ranges::count(missing, row.owner.host) > 0;
      });
    }
    silence.unseen = silence.unseen || MayBeHeldBack(silence);
    silence.until = End().end;
    if (silence.unseen && silence.entry == finding.entry()) finding.unseen_since = silence.since;
    if (finding.is_down() && silence.is_outage()) {
      finding.other_outages.push_back(silence);
      stopped_too.push_back(silence.entry);
    } else if (!finding.silence || silence.is_outage()) {
      finding.silence = silence;
    }
  }
  if (stopped_too.empty()) return;
  AddNote(finding.note, fmt::format("Requests have also stopped at {}.", Listed(stopped_too)));
}

// The recent blocks then do not tell how much of it had traffic.
bool Inquiry::IsBeforeTheRecent(WindowRange range) const {
  return range.begin < lookout_.recent().first();
}

WindowRange Inquiry::End() const {
  const WindowRange range = lookout_.range();
  return {std::max(range.begin, range.end - kOpenWindows), range.end};
}

std::vector<HangStart> Inquiry::OpenAtTheEnd() {
  std::vector<HangStart> starts = HangStarts(Read(End(), {""}));
  std::erase_if(starts, [&](const HangStart& each) {
    return !asked_.traffic.Has(*each.traffic.entry, each.traffic.endpoint.value_or(""));
  });
  return starts;
}

// An endpoint may have too few of its tier's requests to move their percentile, even if all hang.
std::vector<Finding> Inquiry::Hangs() {
  std::vector<Finding> hangs;
  std::array<size_t, 2> tried{};
  for (const auto& [traffic, start] : OpenAtTheEnd()) {
    const auto is_told = [&entry = traffic.entry](const Finding& hang) {
      return hang.rose() && hang.verdict.explains_hang() && hang.about.traffic == Traffic{entry};
    };
    if (traffic.endpoint && std::ranges::any_of(hangs, is_told)) continue;
    if (const size_t of = traffic.endpoint ? 1 : 0; ++tried[of] > kHangsTried[of]) continue;
    const auto suspicion = lookout_.OfHang(traffic, start);
    if (!suspicion) {
      if (std::optional<Finding> hang = HangOfCallees(traffic, start)) hangs.push_back(*hang);
      continue;
    }
    Finding& hang = hangs.emplace_back(Examine(*suspicion, asked_.percentile));
    const Hang& hung = hang.verdict.hang;
    if (hung.requests == 0) continue;
    hang.about.test = lookout_.TestHang(*suspicion, hung.requests, hung.mean_age);
    hang.about.rank = RankOf(hang.about);
    hang.about.of_hang = true;
  }
  if (std::ranges::none_of(hangs, &Finding::rose)) {
    if (const auto few = std::ranges::find_if(hangs, std::bind_front(&Inquiry::IsPlainHang, this));
        few != hangs.end()) {
      *few = Examine(few->about, 100);
      few->about.test = {RiseTest::Result::kRise};
      few->about.rank = RankOf(few->about);
    }
  }
  return hangs;
}

// Too few of even their endpoint's requests hang to move its percentile, but they are several, and
// nothing usual takes nearly as long.
bool Inquiry::IsPlainHang(const Finding& finding) {
  const Hang& hang = finding.verdict.hang;
  if (hang.requests < kSeveralHung || hang.mean_age < kPlainHang) return false;
  const Histogram usual = Read(finding.about.baseline, finding.about.traffic).profile.latencies;
  return usual.Count() >= kLeastRequests && hang.mean_age >= kFarLonger * usual.Percentile(100);
}

// No request has entered at this tier, but its callers' tier has fallen silent, and may only be
// untraced for now. So the requests that passed through it tell what is usual.
std::optional<Finding> Inquiry::HangOfCallees(const Traffic& traffic, Window start) {
  for (const Silence& silence : lookout_.Silences()) {
    const Window until = std::min(silence.since, start);
    const WindowRange usual{std::max(until - kMinuteWindows, extent_.windows.begin), until};
    if (usual.begin >= usual.end || start < silence.since - kOpenWindows) continue;
    const Profile before = Read(usual, {silence.entry}).profile;
    if (!IsCalled(before, *traffic.entry)) continue;
    const Window end = lookout_.range().end;
    Finding hang =
        Examine({traffic, false, {std::max(start, end - kMinuteWindows), end}, usual, {}, 0, start},
                asked_.percentile);
    const Hang& hung = hang.verdict.hang;
    if (hung.requests == 0 || hung.mean_age < 2 * before.latencies.Percentile(kTail)) continue;
    hang.about.test = {RiseTest::Result::kRise};
    hang.about.rank = RankOf(hang.about);
    hang.about.of_hang = true;
    return hang;
  }
  return std::nullopt;
}

void Inquiry::AddTheRest(std::vector<Suspicion> rises, const std::vector<Finding>& hangs,
                         Finding& finding) {
  const auto failing = std::ranges::find_if(rises, [&](const Suspicion& rise) {
    const bool goes_on = finding.live && !rise.ended;
    return rise.of_failures && (IsSameEvent(rise, finding.about) ||
                                (goes_on && rise.traffic.entry == finding.about.traffic.entry));
  });
  if (failing != rises.end()) {
    Fetch({failing->range, failing->baseline});
    const Traffic traffic{failing->traffic.entry, asked_.traffic.endpoint};
    finding.failures =
        DescribeFailures(Read(failing->range, traffic), Read(failing->baseline, traffic));
    finding.failures_ended = failing->ended;
    finding.failures_until = failing->range.end;
    finding.failures_first = failing == rises.begin() && finding.verdict.hang.requests == 0;
  }
  std::vector<std::string_view> further;
  const auto add = [&](const Suspicion& other, bool at_new_tier) {
    const bool noted = finding.others.size() < kMostOthers;
    if (noted || at_new_tier) finding.others.push_back(other);
    if (!noted && at_new_tier) further.push_back(*other.traffic.entry);
    if (!noted) return;
    const std::string entry = other.traffic.entry == finding.about.traffic.entry
                                  ? ""
                                  : fmt::format(" --entry {}", *other.traffic.entry);
    AddNote(finding.note, other.of_hang ? fmt::format("Requests also hang at{}.", entry)
                                        : fmt::format("There is another rise at --range {}{}.",
                                                      RangeText(other.range), entry));
  };
  const auto is_at_new_tier = [&](const Suspicion& suspicion) {
    const auto& entry = suspicion.traffic.entry;
    return entry && entry != finding.entry() &&
           std::ranges::none_of(finding.others, [&](const Suspicion& other) {
             return other.traffic.entry == entry;
           });
  };
  for (const Finding& hang : hangs) {
    if (hang.rose() && hang.about.of_hang && is_at_new_tier(hang.about)) add(hang.about, true);
  }
  for (const Suspicion& rise : rises) {
    const auto same = [&](const Suspicion& other) { return IsSameEvent(rise, other); };
    if (same(finding.about) || (failing != rises.end() && rise.of_failures && same(*failing)) ||
        std::ranges::any_of(finding.others, same)) {
      continue;
    }
    add(rise, is_at_new_tier(rise));
  }
  if (further.empty()) return;
  AddNote(finding.note,
          fmt::format("More entry tiers have a rise or a hang: {}.", Listed(further)));
}

// A short incident is lost in a long range, and one host of a thousand has too few of the requests
// to move p99.
void Inquiry::AddHints(const std::vector<Finding>& hangs, Finding& finding) {
  const std::vector<Cause>& causes = finding.verdict.causes;
  const RiseTest& test = finding.about.test;
  if (test.result != RiseTest::Result::kNoRise && test.height >= std::numbers::ln2 &&
      !causes.empty()) {
    AddNote(finding.note, fmt::format("If it is a rise, {:.0f}% of it is {}.",
                                      100 * causes[0].share, Describe(causes[0])));
  }
  if (const std::optional<Nanos> latest = lookout_.FallSince(finding.about)) {
    AddNote(finding.note, fmt::format("The baseline is not calm: by the range's end, p{} is {}.",
                                      asked_.percentile, DurationText(*latest)));
  }
  const auto hang = std::ranges::find_if(
      hangs, [](const Finding& each) { return each.verdict.hang.requests > 0; });
  if (hang != hangs.end()) {
    const Verdict slowest = Examine(hang->about, 100).verdict;
    AddNote(finding.note,
            fmt::format("At {}, {}{}.", *hang->about.traffic.entry, HangText(*hang),
                        slowest.explains_hang() ? ": " + Describe(slowest.causes[0]) : ""));
  }
  if (const auto pause = lookout_.UsualPause()) {
    AddNote(finding.note,
            fmt::format("A pause recurs about every {}, and did before. At --range {}, {}.",
                        DurationText(StartOf(pause->period)), RangeText(pause->range),
                        Sentence(Examine(*pause, asked_.percentile))));
  } else if (const auto rise =
                 asked_.range ? lookout_.RiseWithin(asked_.percentile) : std::nullopt) {
    AddNote(finding.note,
            fmt::format("The clearest rise here is at --range {}.", RangeText(rise->range)));
  } else if (const auto tail =
                 asked_.percentile < kTail ? lookout_.RiseWithin(kTail) : std::nullopt) {
    AddNote(finding.note, fmt::format("But {}. Ask with --percentile {}.",
                                      Sentence(Examine(*tail, kTail)), kTail));
  }
}

std::vector<std::string> Inquiry::WaitingFor(WindowRange range) {
  std::set<std::string> hosts;
  const auto add = [&](const WindowInfo& info) {
    if (info.window >= range.begin && info.window < range.end) {
      hosts.insert(info.waiting_for.begin(), info.waiting_for.end());
    }
    return true;
  };
  if (lookout_.recent().span() == 1) {
    for (const Timelines::Block& block : lookout_.recent().blocks()) add(block.info);
  } else {
    if (!provisional_) {
      ForEachWindow(
          results_, {std::max(lookout_.range().begin, extent_.final_before), lookout_.range().end},
          [&infos = provisional_.emplace()](WindowInfo& info) {
            infos.push_back({.window = info.window, .waiting_for = std::move(info.waiting_for)});
            return true;
          });
    }
    std::ranges::for_each(*provisional_, add);
  }
  return {hosts.begin(), hosts.end()};
}

}  // namespace stitch
