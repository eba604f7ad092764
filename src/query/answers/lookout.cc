#include "query/answers/lookout.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

namespace stitch {
namespace {

constexpr Window kLookBack = 3 * kMinuteWindows;       // Window by window.
constexpr Window kLongestScan = 120 * kMinuteWindows;  // Of streams that have ended.
constexpr Window kDay = 1440 * kMinuteWindows;
constexpr Window kMostBlocks = 512;
constexpr Window kLeastBaselineBlocks = 16;
constexpr Window kPastBlocks = 160;  // Of each longer length.
constexpr Window kFirstBlocks = 4;   // Of the results, which are read again in shorter ones.
constexpr double kMuchOfTheTime = 0.2;
constexpr double kLikeLoad = 2;
constexpr double kMissedRequests = 50;  // That would have come in a silence.
constexpr Window kSilenceSpan = 64;     // So one is told for up to 85 minutes.
constexpr Window kLastMoment = kSecond / kWindowLength;
constexpr double kDyingAway = 0.1;  // A fall in level.
// A quiet endpoint's few requests are baseline enough for a hang that lasts far longer.
constexpr uint64_t kFewestBeforeAHang = 5;
constexpr Window kLongestSpan = 32768;
constexpr Window kLull = kMinuteWindows / 12;  // A rise has ended once it has been calm so long.

// Latency drifts with the hour and with each release, so an old rise must have doubled it.
constexpr double kOldHeight = std::numbers::ln2;
// Probes and scrapes are quick and few, so any busy moment doubles them. An entry tier with so
// small a part of the requests must rise fourfold, unless it is asked for.
constexpr double kMinorEntry = 0.05;
constexpr double kMinorHeight = 2 * std::numbers::ln2;
// How a rise's rank falls: if it is of one endpoint, since its entry tier's rise includes it; if it
// is over; if it is older than the look-back; and if it is older than an hour.
constexpr double kOfEndpoint = 0.7;
constexpr double kOver = 0.15;
constexpr double kOld = 0.5;
constexpr double kVeryOld = 0.1;

Window Length(WindowRange range) { return range.end - range.begin; }

Window SpanFor(const Asked& asked) {
  if (!asked.range) return 1;
  const Window range = Length(*asked.range);
  const Window baseline = asked.baseline ? Length(*asked.baseline) : range;
  Window span = 1;
  for (; span < kLongestSpan; span *= kSpanFactor) {
    const bool too_few = std::min(range, baseline) < kLeastBaselineBlocks * kSpanFactor * span;
    if (std::max(range, baseline) <= span * kMostBlocks * (too_few ? 2 * kSpanFactor : 1)) break;
  }
  return span;
}

// A server that is stopped fails the requests that it has in hand, and no more.
bool WereInHandAtTheEnd(const Timeline& timeline, WindowRange failures) {
  constexpr double kTimesTheMean = 3;
  constexpr double kFew = 10;
  const Outcomes last = SumOf(BlocksIn(timeline, failures));
  const double in_hand = ArrivalsPerWindow(timeline) * last.slowest / kWindowLength;
  return failures.begin >= timeline.back().windows.end - kLastMoment &&
         last.failed <= kTimesTheMean * in_hand + kFew;
}

// All long polls end at once with their server or its recording. None is older than they get.
bool WereCutOffAtTheEnd(const Timeline& timeline, WindowRange rise) {
  constexpr double kAboutAsLong = 1.25;
  constexpr int kOften = 3;  // One slow request, as at a cold start, is no habit.
  if (rise.begin < timeline.back().windows.end - kLastMoment) return false;
  const Nanos longest = SumOf(BlocksIn(timeline, rise)).slowest;
  const auto as_long = [&](const auto& block) {
    const Nanos slowest = SumOf(std::span(&block, 1)).slowest;
    return slowest >= kSecond && longest <= kAboutAsLong * slowest;
  };
  return std::ranges::count_if(BlocksIn(timeline, {INT64_MIN, rise.begin}), as_long) >= kOften;
}

}  // namespace

// Length counts for as much again as the harm that comes with it, but only up to ten seconds.
double RankOf(const Suspicion& suspicion) {
  const auto length = static_cast<double>(std::max<Window>(Length(suspicion.range), 1));
  const double counted = std::min<double>(length, 2 * kLull);
  return suspicion.test.weight * std::cbrt(counted * counted / length) *
         (suspicion.traffic.endpoint ? kOfEndpoint : 1);
}

Lookout::Lookout(Results& results, const Extent& extent, const Asked& asked)
    : results_(results),
      extent_(extent),
      asked_(asked),
      searching_(!asked.range && !(asked.baseline && extent.live)),
      range_(asked.range.value_or(
          WindowRange{std::max(extent.windows.begin,
                               extent.windows.end - (extent.live ? kMinuteWindows : kLongestScan)),
                      extent.windows.end})) {
  Timelines& recent = timelines_.emplace_back(results, SpanFor(asked));
  horizon_ = range_.begin;
  if (asked.baseline) {
    const WindowRange baseline = *asked.baseline;
    if (!asked.range && baseline.end < range_.end)
      horizon_ = range_.begin = std::max(range_.begin, baseline.end);
    recent.Read(
        {baseline.begin, asked.range ? baseline.end : std::min(baseline.end, range_.begin)});
  } else if (asked.range || extent.live) {
    horizon_ = std::max(extent.windows.begin, range_.begin - std::max(kLookBack, Length(range_)));
  }
  if (recent.span() == 1) {
    recent.Read({horizon_, range_.end});
  } else {
    recent.Read({horizon_, range_.begin});
    recent.Read(range_);
  }
  if (!searching_ && !asked.baseline && recent.BusyWindowsIn({horizon_, range_.begin}) == 0) {
    sought_ = range_.end + kMinuteWindows;
    recent.Read({range_.end, std::min(extent.windows.end, sought_)});
  }
  if (recent.watch().left_out_any()) {
    const Summary end =
        results.Summarize({std::max(range_.begin, range_.end - kOpenWindows), range_.end});
    std::set<std::string_view> first = {asked.traffic.endpoint.value_or("")};
    for (const OpenWait& wait : end.Read({""}).open) first.insert(wait.owner.endpoint);
    recent.WatchAnew(first);
  }
  traffics_ = recent.Traffics(asked.traffic);
  if (!asked.among.empty())
    std::erase_if(traffics_, [&](const Traffic& each) { return !asked.among.contains(each); });
  for (const Traffic& traffic : traffics_) requests_ += recent.RequestsOf(traffic);
}

std::vector<Gauge> Lookout::GaugesOf(const Timeline& timeline) const {
  std::vector<Gauge> gauges = {Gauge::Latency(asked_.percentile)};
  if (std::ranges::any_of(timeline,
                          [](const TimeBlock& block) { return block.outcomes.failed > 0; })) {
    gauges.push_back(Gauge::Failures());
  }
  return gauges;
}

// Half of the chance of a false alarm is shared out evenly, and half by requests.
double Lookout::Searches(const Traffic& traffic) const {
  if (requests_ == 0) return 1;
  return 2 / (1.0 / traffics_.size() + 1.0 * recent().RequestsOf(traffic) / requests_);
}

std::vector<Suspicion> Lookout::Rises() {
  std::vector<Suspicion> found;
  for (const Traffic& traffic : traffics_) {
    const Timeline timeline = recent().Of(traffic);
    for (const Gauge& gauge : GaugesOf(timeline)) {
      if (searching_) {
        Search(traffic, timeline, gauge, found);
      } else if (const Suspicion compared = Compare(traffic, timeline, gauge);
                 compared.test.is_rise()) {
        found.push_back(compared);
      }
    }
  }
  if (!asked_.baseline) SearchThePast(found);
  if (!asked_.traffic.entry && !asked_.traffic.endpoint) {
    const EntryLatencies& total = recent().total();
    const double minor = kMinorEntry * total.Of({}).Count();
    std::erase_if(found, [&](const Suspicion& rise) {
      return rise.test.height < kMinorHeight && total.Of(rise.traffic.entry).Count() < minor;
    });
  }
  // Probes are quick, so an incident that they share with the main traffic multiplies them more.
  for (Suspicion& rise : found) {
    for (const Suspicion& main : found) {
      if (main.test.height >= std::numbers::ln2 && main.of_failures == rise.of_failures &&
          main.range.begin < rise.range.end && rise.range.begin < main.range.end &&
          recent().RequestsOf({rise.traffic.entry}) <
              kMinorEntry * recent().RequestsOf({main.traffic.entry})) {
        rise.rank = std::min(rise.rank, main.rank / 2);
      }
    }
  }
  std::ranges::stable_sort(found, std::greater(), &Suspicion::rank);
  return found;
}

// Sparse traffic may simply not have been heard from.
std::optional<Window> Lookout::EndOf(const Rise& rise, const Timeline& timeline) const {
  const Window end = rise.windows.end;
  const bool calm_since =
      std::ssize(BlocksIn(timeline, {end, range_.end})) * recent().span() >= kLull / 2;
  return calm_since && end + kLull + 2 * rise.period() <= range_.end ? std::optional(end)
                                                                     : std::nullopt;
}

void Lookout::Search(const Traffic& traffic, const Timeline& timeline, const Gauge& gauge,
                     std::vector<Suspicion>& found) const {
  const History history(timeline, gauge, Searches(traffic));
  for (const Rise& each : history.rises()) {
    const WindowRange windows = each.windows;
    if (windows.end <= range_.begin) continue;
    const bool over = !extent_.live || timeline.back().windows.end + kLull <= range_.end;
    if (gauge.is_latency() ? over && WereCutOffAtTheEnd(timeline, windows)
                           : WereInHandAtTheEnd(timeline, windows)) {
      continue;
    }
    Suspicion rise{traffic, !gauge.is_latency(), windows, {}, each.test};
    rise.rank = RankOf(rise);
    rise.began = each.began;
    rise.times = each.times;
    rise.period = each.period();
    rise.ended = EndOf(each, timeline);
    if (extent_.live && searching_) {
      rise.range.begin = std::max(windows.begin, windows.end - kMinuteWindows);
      rise.rank *= rise.ended ? kOver : 1;
    }
    rise.baseline = asked_.baseline.value_or(*history.CalmBefore(rise.range));
    const TimeBlocks given = asked_.baseline ? BlocksIn(timeline, rise.baseline) : TimeBlocks();
    if (!given.empty() &&
        gauge.Level(SumOf(given)) >= gauge.Level(SumOf(BlocksIn(timeline, rise.range)))) {
      continue;
    }
    if (!extent_.live) rise.note = "The range is the clearest rise.";
    found.push_back(rise);
  }
}

Suspicion Lookout::Compare(const Traffic& traffic, const Timeline& timeline,
                           const Gauge& gauge) const {
  Suspicion compared{traffic, !gauge.is_latency(), range_, {range_.begin, range_.begin}};
  const History history(timeline, gauge, Searches(traffic));
  const std::vector<Rise>& rises = history.rises();
  const auto in_range = [&](const Rise& each) {
    return each.windows.end > range_.begin && each.windows.begin < range_.end;
  };
  const auto rise = std::ranges::find_if(rises, in_range);
  if (rise != rises.end()) {
    if (!asked_.baseline) compared.began = rise->began;
    const Rise& last = *std::find_if(rises.rbegin(), rises.rend(), in_range);
    // What is left may be slow too, if less so.
    const TimeBlocks rest = BlocksIn(timeline, {last.windows.end, range_.end});
    const TimeBlocks calm = BlocksIn(timeline, *history.CalmBefore(rise->windows));
    if (!TestRise(gauge, rest, calm, 1).is_rise()) compared.ended = EndOf(last, timeline);
  }
  if (asked_.baseline) {
    compared.baseline = *asked_.baseline;
  } else {
    const TimeBlocks before = BlocksIn(timeline, {horizon_, range_.begin});
    if (searching_ && std::ssize(before) < kMinuteWindows / 6 && !timeline.empty()) {
      compared.range.begin = timeline[timeline.size() / 2].windows.begin;
      compared.note = "No stretch stands out, so the range is the later half.";
    }
    const TimeBlocks after = BlocksIn(timeline, {range_.end, INT64_MAX});
    if (const auto calm = history.CalmBefore(compared.range)) {
      compared.baseline = *calm;
    } else if (rise != rises.end()) {
      compared.baseline = *history.CalmBefore(rise->windows);
      compared.range.begin = compared.baseline.end;
      compared.note = "Nothing precedes the range, so its own calm start is the baseline.";
    } else if (!after.empty()) {
      compared.baseline = WindowsOf(after);
      compared.note = "Nothing precedes the range, so the baseline follows it.";
    }
  }
  compared.test =
      TestRise(gauge, BlocksIn(timeline, compared.range), BlocksIn(timeline, compared.baseline),
               Searches(traffic) * (searching_ ? kMinuteWindows : 1));
  compared.rank = RankOf(compared);
  if (!compared.test.is_rise()) compared.ended.reset();
  return compared;
}

Suspicion Lookout::Plain() const {
  const Traffic traffic = traffics_.empty() ? asked_.traffic : traffics_.front();
  return Compare(traffic, recent().Of(traffic), Gauge::Latency(asked_.percentile));
}

std::optional<Suspicion> Lookout::RiseWithin(double percentile) const {
  std::vector<Suspicion> found;
  for (const Traffic& traffic : traffics_) {
    if (traffic.endpoint && !asked_.traffic.endpoint) break;
    Search(traffic, recent().Of(traffic), Gauge::Latency(percentile), found);
  }
  std::erase_if(found, [&](const Suspicion& rise) { return rise.range.begin >= range_.end; });
  if (found.empty()) return std::nullopt;
  return std::ranges::max(found, {}, &Suspicion::rank);
}

std::optional<Suspicion> Lookout::UsualPause() const {
  if (traffics_.empty() || asked_.baseline) return std::nullopt;
  const Traffic& traffic = traffics_.front();
  const Timeline timeline = recent().Of(traffic);
  const History history(timeline, Gauge::Latency(asked_.percentile));
  const auto& pause = history.usual_pause();
  if (!pause || pause->latest.windows.end <= range_.begin) return std::nullopt;
  return Suspicion{.traffic = traffic,
                   .range = pause->latest.windows,
                   .baseline = pause->calm,
                   .test = pause->latest.test,
                   .period = pause->latest.period()};
}

std::optional<Nanos> Lookout::FallSince(const Suspicion& plain) const {
  const Gauge gauge = Gauge::Latency(asked_.percentile);
  const Timeline timeline = recent().Of(plain.traffic);
  const TimeBlocks range = BlocksIn(timeline, plain.range);
  if (asked_.baseline || std::ssize(range) < 2 * kLull) return std::nullopt;
  const Outcomes last = SumOf(range.last(2 * kLull));
  const std::vector<double> levels = gauge.Levels(BlocksIn(timeline, plain.baseline));
  const auto slow = std::ranges::count_if(
      levels, [&](double level) { return level >= gauge.Level(last) + kOldHeight; });
  if (2 * slow <= std::ssize(levels)) return std::nullopt;
  return last.histogram.Percentile(asked_.percentile, last.slowest);
}

std::vector<Silence> Lookout::Silences() const {
  std::vector<Silence> silences;
  if (!extent_.live || range_.end < extent_.windows.end) return silences;
  const Timelines* past = &recent();
  for (const Timelines& each : timelines_) {
    if (each.span() <= kSilenceSpan && each.first() < past->first() && each.HasRead(range_))
      past = &each;
  }
  for (const Traffic& traffic : past->Traffics(asked_.traffic)) {
    if (traffic.endpoint && !asked_.traffic.endpoint) break;
    if (!asked_.among.empty() && !asked_.among.contains(traffic)) continue;
    // Long blocks come before the look-back's.
    const Timeline latest = recent().Of(traffic);
    Timeline timeline = past->Of(traffic);
    if (!latest.empty()) {
      std::erase_if(timeline, [&](const TimeBlock& block) {
        return block.windows.begin >= latest.front().windows.begin;
      });
      timeline.insert(timeline.end(), latest.begin(), latest.end());
    }
    const WindowRange busy = WindowsOf(timeline);
    // A late host holds back the seal, but not the other hosts' results.
    const Window silent = std::max(extent_.final_before, range_.end - kOpenWindows) - busy.end;
    const auto as_long = [&](const TimeBlock& one, const TimeBlock& next) {
      return 2 * (next.windows.begin - one.windows.end) >= silent;
    };
    const double rate = ArrivalsPerWindow(latest.empty() ? timeline : latest);
    if (silent >= 2 * kLull && silent * rate >= kMissedRequests &&
        std::ranges::adjacent_find(timeline, as_long) == timeline.end()) {
      silences.push_back({*traffic.entry, busy.end, rate * kSecond / kWindowLength,
                          2 * Length(busy) >= past->BusyWindowsIn({INT64_MIN / 2, busy.end})});
    }
  }
  std::ranges::stable_partition(silences, &Silence::steady);
  return silences;
}

std::optional<Suspicion> Lookout::Remainder(const Suspicion& rise, Window begin) const {
  const Timelines* earlier = ShortestOver(rise.baseline);
  if (earlier == nullptr) return std::nullopt;
  const Gauge gauge = Gauge::Latency(asked_.percentile);
  const Timeline before = earlier->Of(rise.traffic);
  const Timeline timeline = recent().Of(rise.traffic);
  const TimeBlocks blocks = BlocksIn(timeline, {begin, rise.range.end});
  Suspicion rest = rise;
  rest.test = TestRise(gauge, blocks, BlocksIn(before, rise.baseline), Searches(rise.traffic));
  if (!rest.test.is_rise()) return std::nullopt;
  const double level = gauge.Level(SumOf(blocks));
  // A backlog that drains is best told by what brought it about.
  if (gauge.Level(SumOf(blocks.last(blocks.size() / 3 + 1))) < level - kDyingAway)
    return std::nullopt;
  const auto is_slow = [&](const TimeBlock& block) {
    return gauge.Level(block.outcomes) >= level - rest.test.height / 2;
  };
  // The first may hold the last requests of what came before.
  const auto slow = std::find_if(blocks.begin() + 1, blocks.end(), is_slow);
  const bool lull = slow != blocks.begin() + 1 && slow != blocks.end();
  rest.began = rest.range.begin = lull ? slow->windows.begin : begin;
  rest.rank = RankOf(rest);
  return rest.rank > kOver * RankOf(rise) ? std::optional(rest) : std::nullopt;
}

double Lookout::FlowingPartOf(const Traffic& traffic, WindowRange range) const {
  constexpr double kPauseRequests = 20;  // That would have come in it.
  const Timelines* shortest = ShortestOver(range);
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

const Timelines* Lookout::ShortestOver(WindowRange range) const {
  const Timelines* shortest = nullptr;
  for (const Timelines& each : timelines_) {
    if (each.HasRead(range) && (shortest == nullptr || each.span() < shortest->span()))
      shortest = &each;
  }
  return shortest;
}

EntryLatencies Lookout::HeadsOver(WindowRange range) const {
  const Timelines* shortest = ShortestOver(range);
  return shortest == nullptr ? EntryLatencies() : shortest->SumOver(range);
}

Timelines& Lookout::ReadMore(WindowRange range, Window span) {
  Timelines& more = timelines_.emplace_back(results_, span, recent().watch());
  more.Read({std::max(range.begin, extent_.windows.begin), range.end});
  return more;
}

// The whole look-back may be one incident. So ever longer stretches are read in ever longer blocks.
void Lookout::SearchThePast(std::vector<Suspicion>& found) {
  std::set<std::pair<Traffic, bool>> known;
  const auto search = [&](const Timelines& past, const auto& rise_in) {
    for (const Traffic& traffic : traffics_) {
      const Timeline timeline = WithWhatFollowsAPause(past.Of(traffic), traffic);
      for (const Gauge& gauge : GaugesOf(timeline)) {
        if (known.contains({traffic, gauge.is_latency()})) continue;
        const std::optional<Suspicion> rise = rise_in(traffic, timeline, gauge);
        if (!rise) continue;
        known.emplace(traffic, gauge.is_latency());
        // In long blocks two incidents are one, though a true calm lay between them.
        const auto follows_a_calm = [&](const Suspicion& other) {
          const Timeline latest = recent().Of(traffic);
          const TimeBlocks between = BlocksIn(latest, other.baseline);
          return !between.empty() && Length(WindowsOf(between)) >= kMinuteWindows - 2 * kLull &&
                 gauge.Level(SumOf(between)) <
                     gauge.Level(SumOf(BlocksIn(timeline, rise->baseline))) + kOldHeight / 2;
        };
        const auto is_it = [&](const Suspicion& other) {
          return other.traffic == traffic && other.of_failures == rise->of_failures &&
                 other.range.end > rise->began &&
                 (rise->began > horizon_ + kLull || follows_a_calm(other));
        };
        if (std::ranges::none_of(found, is_it)) found.push_back(*rise);
      }
    }
  };
  const Timelines* longest = nullptr;
  Window reached = horizon_;
  for (Window span = kSpanFactor; span <= kLongestSpan && reached > extent_.windows.begin;
       span *= kSpanFactor) {
    const Window begin = (range_.end / span - kPastBlocks) * span;
    if (begin >= reached) continue;
    reached = begin;
    longest = &ReadMore({begin, range_.end}, span);
    search(*longest, std::bind_front(&Lookout::OldRise, this));
  }
  if (longest == nullptr || reached > extent_.windows.begin) return;
  // A short calm after an install is lost in the first of the long blocks.
  std::vector<const Timelines*> first;
  for (Window span = longest->span(); span > kSpanFactor; span /= kSpanFactor) {
    const Window end = (extent_.windows.begin / span + kFirstBlocks) * span;
    first.push_back(&ReadMore({0, std::min(end, range_.end)}, span / kSpanFactor));
  }
  if (first.empty()) return;
  search(*longest, [&](const Traffic& traffic, const Timeline& past, const Gauge& gauge) {
    return RiseSinceTheStart(traffic, gauge, past, first);
  });
}

// What has come since a long pause may be a part of one long block, so it keeps its short ones.
Timeline Lookout::WithWhatFollowsAPause(Timeline past, const Traffic& traffic) const {
  if (recent().span() > 1) return past;
  const auto resumed = std::ranges::find_if(recent().blocks(), [&](const Timelines::Block& block) {
    return block.info.head.latencies.OutcomesOf(traffic).histogram.Count() > 0;
  });
  if (resumed == recent().blocks().end() || resumed->windows.begin < horizon_ + kMinuteWindows / 2)
    return past;
  std::erase_if(past,
                [&](const TimeBlock& block) { return block.windows.end > resumed->windows.begin; });
  std::ranges::move(recent().Of(traffic), std::back_inserter(past));
  return past;
}

// `first` has the start of the results in ever shorter blocks. So short a calm counts only if it
// has many requests and a like load, since it may be from before the service was in use. And much
// of the time must be slow now, since it may have fallen between two usual pauses.
std::optional<Suspicion> Lookout::RiseSinceTheStart(const Traffic& traffic, const Gauge& gauge,
                                                    const Timeline& past,
                                                    std::span<const Timelines* const> first) {
  Timeline all = past;
  for (const Timelines* shorter : first) {
    const Timeline start = shorter->Of(traffic);
    if (start.empty()) break;
    std::erase_if(all, [&](const TimeBlock& block) {
      return block.windows.begin < start.back().windows.end;
    });
    all.insert(all.begin(), start.begin(), start.end());
  }
  const std::optional<Suspicion> rise = OldRise(traffic, all, gauge);
  if (!rise) return std::nullopt;
  const TimeBlocks calm = BlocksIn(all, rise->baseline);
  const Outcomes before = SumOf(calm);
  const Timeline now = recent().Of(traffic);
  const auto slow = std::ranges::count_if(
      gauge.Levels(now), [&](double level) { return level >= gauge.Level(before) + kOldHeight; });
  const bool shown = before.histogram.Count() * (100 - asked_.percentile) >= 100 &&
                     ArrivalsPerWindow(now) <= kLikeLoad * ArrivalsPerWindow(calm) &&
                     slow >= kMuchOfTheTime * now.size();
  return shown ? rise : std::nullopt;
}

std::optional<Suspicion> Lookout::OldRise(const Traffic& traffic, const Timeline& past,
                                          const Gauge& gauge) {
  // Nearly always the latest levels are nothing new, which is quick to see.
  const std::vector<double> levels = gauge.Levels(past);
  if (levels.size() < 2) return std::nullopt;
  const auto last = std::min(std::ssize(BlocksIn(past, range_)) + 2, std::ssize(levels));
  if (*std::max_element(levels.end() - last, levels.end()) < std::ranges::min(levels) + kOldHeight)
    return std::nullopt;
  const History history(past, gauge, Searches(traffic));
  if (history.rises().empty()) return std::nullopt;
  const Rise& rise = history.rises().back();
  if (rise.windows.end <= range_.begin || rise.test.height < kOldHeight) return std::nullopt;
  Suspicion old{traffic, !gauge.is_latency(), range_, *history.CalmBefore(rise.windows)};
  // It may have begun late in the last block.
  TimeBlocks calm = BlocksIn(past, old.baseline);
  old.baseline = WindowsOf(calm = calm.first(std::max<size_t>(calm.size() - 1, 1)));
  const Outcomes before = SumOf(calm);
  const Timeline latest = recent().Of(traffic);
  const Window began = rise.times > 1 ? rise.windows.begin : rise.began;
  if (began > horizon_ + kLull) {
    // It is for the look-back to judge, unless that begins with a pause or an earlier incident.
    const TimeBlocks start = BlocksIn(latest, {horizon_, began});
    const bool begins_calm = std::ssize(start) < kLull ? old.baseline.begin >= horizon_
                                                       : gauge.Level(SumOf(start.first(kLull))) <
                                                             gauge.Level(before) + kOldHeight;
    if (begins_calm) return std::nullopt;
  }
  if (searching_) old.range.begin = std::max(range_.begin, rise.windows.begin);
  const Outcomes now = SumOf(BlocksIn(latest, old.range));
  old.test = TestRise(gauge, now, before, rise.test.z * rise.test.z / 2, 1);
  if (!old.test.is_rise() || old.test.height < kOldHeight ||
      WasSoYesterday(traffic, gauge, gauge.Level(now))) {
    return std::nullopt;
  }
  old.began = began;
  old.rank = RankOf(old) * (range_.end - began > 60 * kMinuteWindows ? kVeryOld : kOld);
  // For one that has just ended, the recent blocks show when.
  const double halfway = gauge.Level(now) - old.test.height / 2;
  const auto slow = std::ranges::find_if(
      latest.rbegin(), latest.rend(),
      [&](const TimeBlock& block) { return gauge.Level(block.outcomes) > halfway; });
  if (slow == latest.rend() || slow - latest.rbegin() < 2 * kLull) return old;
  old.ended = slow->windows.end;
  if (!extent_.live || !searching_) return old;
  old.rank *= kOver;
  // A percentile stays high beside the calm since then, but a share of failures would melt.
  if (old.of_failures)
    old.range = {std::max({began, horizon_, *old.ended - kMinuteWindows}), *old.ended};
  return old;
}

// The busy hours of each day are no incident, unless one has lasted since then.
bool Lookout::WasSoYesterday(const Traffic& traffic, const Gauge& gauge, double level) {
  constexpr Window kSpan = 4096;
  const Window then = (range_.end - kDay) / kSpan * kSpan;
  if (then < extent_.windows.begin) return false;
  const std::vector<double> levels =
      gauge.Levels(ReadMore({then - kSpan, range_.end / kSpan * kSpan}, kSpan).Of(traffic));
  if (levels.size() < 3) return false;
  return std::max({levels[0], levels[1], levels[2]}) > level - kOldHeight &&
         *std::min_element(levels.begin() + 2, levels.end()) < level - kOldHeight;
}

void Lookout::Refine(Suspicion& suspicion) {
  if (!suspicion.began || *suspicion.began > horizon_ + kLull) return;
  const Gauge gauge = suspicion.of_failures ? Gauge::Failures() : Gauge::Latency(asked_.percentile);
  const double level =
      gauge.Level(SumOf(BlocksIn(recent().Of(suspicion.traffic), suspicion.range)));
  const double slow = level - std::max(suspicion.test.height / 2, suspicion.test.height - 1);
  // The start is between the baseline's end and a block after where it was found.
  for (Window reach = *suspicion.began - suspicion.baseline.end; reach > 1;) {
    Window span = 1;
    while (span * kSpanFactor * kSpanFactor <= reach) span *= kSpanFactor;
    const Timeline near =
        ReadMore({*suspicion.began - reach, std::min(*suspicion.began + reach, range_.end)}, span)
            .Of(suspicion.traffic);
    const auto first = std::ranges::find_if(
        near, [&](const TimeBlock& block) { return gauge.Level(block.outcomes) > slow; });
    if (first == near.end()) break;
    suspicion.began = first->windows.begin;
    reach = span;
  }
}

std::optional<Suspicion> Lookout::OfHang(const Traffic& traffic, Window start) {
  Suspicion hang{traffic, false, range_, asked_.baseline.value_or(WindowRange{}), {}, 0, start};
  if (searching_) hang.range.begin = std::max(start, range_.end - kMinuteWindows);
  if (asked_.baseline) return hang;
  const Window until = std::min(start, hang.range.begin);
  const Timeline timeline = (until - kMinuteWindows >= horizon_ || horizon_ <= extent_.windows.begin
                                 ? recent()
                                 : ReadMore({until - kLookBack, until}, 1))
                                .Of(traffic);
  const auto calm = History(timeline, Gauge::Latency(asked_.percentile), Searches(traffic))
                        .CalmBefore({until, until + Length(hang.range)});
  if (!calm && !traffics_.empty()) return std::nullopt;
  hang.baseline = calm.value_or(WindowRange{until, until});
  return hang;
}

RiseTest Lookout::TestHang(const Suspicion& hang, uint64_t hung, Nanos age) const {
  const Gauge gauge = Gauge::Latency(asked_.percentile);
  Timeline usual;
  for (const Timelines& each : timelines_) {
    const Timeline whole = each.Of(hang.traffic);
    const TimeBlocks blocks = BlocksIn(whole, hang.baseline);
    if (blocks.size() > usual.size()) usual.assign(blocks.begin(), blocks.end());
  }
  // Where nothing has ever finished, there is nothing to take a hang for.
  if (usual.empty() && traffics_.empty()) return {RiseTest::Result::kRise};
  Outcomes now = SumOf(BlocksIn(recent().Of(hang.traffic), hang.range));
  now.histogram.Add(age, hung);
  // As evidence they count in each block that they have lasted, but toward the percentile once.
  const Window blocks = std::clamp<Window>(WindowOf(age) / recent().span(), 1, kMostBlocks);
  const double surprise = Surprise(std::vector(blocks, gauge.Level(now)), gauge.Levels(usual));
  now.histogram.Add(now.histogram.Percentile(asked_.percentile), hung * (blocks - 1));
  Outcomes before = SumOf(usual);
  if (before.histogram.Count() >= kFewestBeforeAHang && age >= kFarLonger * before.slowest) {
    while (before.histogram.Count() < kLeastRequests) before += SumOf(usual);
  }
  return TestRise(gauge, now, before, surprise, Searches(hang.traffic));
}

}  // namespace stitch
