#include "analysis/detect/rises.h"

#include <cmath>
#include <ranges>

#include "analysis/detect/periods.h"

namespace stitch {
namespace {

using Track = Tracks::Track;

// Latency drifts with the hour, so what is under twofold must have come as a step. Nor are the busy
// hours of each day or week an incident, unless one has lasted since then.
bool IsDrift(const Incident& rise, const Track& own, std::span<const Track> all) {
  const Gauge& gauge = rise.gauge;
  const TimeBlocks before = BlocksIn(own.timeline, rise.baseline);
  const TimeBlocks after = BlocksIn(own.timeline, rise.range);
  const double step =
      gauge.Level(after.first(std::min<size_t>(after.size(), 2))) -
      std::ranges::min(gauge.Levels(before.last(std::min<size_t>(before.size(), 2))));
  if (rise.test.height < Policy::kTwofold && own.span > Policy::kLongestLull &&
      step < Policy::kStep * rise.test.height) {
    return true;
  }
  const auto slow = [&](const TimeBlock& block) {
    return gauge.Level(rise.now) - gauge.Level(block.outcomes) <
           std::min(rise.test.height / 2, Policy::kTwofold);
  };
  return std::ranges::any_of(std::array{1, 7}, [&](int days) {
    const Window then = rise.range.end - kMinuteWindows * 1440 * days;
    const auto track = std::ranges::find_if(all, [&](auto& each) { return each.from <= then; });
    if (track == all.end() || own.span <= Policy::kLongestLull) return false;
    const Window later = then + track->span;
    return std::ranges::any_of(BlocksIn(track->timeline, {then - 2 * track->span, later}), slow) &&
           !std::ranges::all_of(BlocksIn(track->timeline, {later, rise.range.end}), slow);
  });
}

// So short a calm may be from before the service was in use, or lie between two usual pauses.
bool IsTooShort(TimeBlocks calm, const Incident& rise, const Track& shortest) {
  const Timeline& now = shortest.timeline;
  return now.empty() || ArrivalsPerWindow(now) > Policy::kLikeLoad * ArrivalsPerWindow(calm) ||
         std::ranges::count_if(now, rise.ShowsIn()) < Policy::kMuchOfTheTime * now.size();
}

// Shorter blocks tell when a rise ended, and in long ones two rises with a true calm between them
// are one. Returns whether anything is left of it.
bool Settle(Incident& rise, std::span<const Track> shorter, std::span<const Incident> known) {
  Window end = rise.range.end + rise.precision;
  for (const Incident& other : known) {
    if (!Meet(other.lasted(), rise.lasted())) continue;
    if (other.began <= AroundItsStart(rise).end + Policy::kLongestLull) return false;
    if (!rise.ShowsIn()({other.baseline, other.usual}) &&
        Length(other.baseline) >= Policy::kBaselineWindows - Policy::kLongestLull) {
      rise.range.end = end = std::min(end, other.baseline.begin);
    }
  }
  for (const Track& track : shorter | std::views::reverse) {
    if (track.from >= rise.range.end || track.timeline.empty()) break;
    if (track.from <= AroundItsStart(rise).begin) Redate(rise, track.timeline, track.span);
    const auto blocks = BlocksIn(track.timeline, {rise.range.begin, end}) | std::views::reverse;
    const auto last = std::ranges::find_if(blocks, rise.ShowsIn());
    rise.range.end = end = last == blocks.end() ? track.from : last->windows.end;
  }
  return Length(rise.range) > 0;
}

// Sparse traffic may simply not have been heard from, and a rise that comes and goes may be back.
void FindItsEnd(Incident& rise, const Track& track, Window now, Window pause) {
  const Window end = rise.range.end;
  Window last = rise.range.begin;
  for (const TimeBlock& block : BlocksIn(track.timeline, rise.range)) {
    if (!rise.ShowsIn()(block)) continue;
    pause = std::max(pause, std::min(block.windows.begin - last, Policy::kLongestLull) / 2);
    if (block.windows.begin - last >= Policy::kLull) rise.resumed = block.windows.begin;
    last = block.windows.end;
  }
  const TimeBlocks calm = BlocksIn(track.timeline, {end, now});
  // Its range is where they came most densely, so its true rate may be lower.
  const double harmed = std::max(rise.gauge.Harmed(rise.now, rise.usual), 0.0);
  const double spared =
      (harmed - std::sqrt(harmed)) * (now - end) / Length(rise.range) -
      (rise.of_failures()
           ? Policy::kOften * std::max(rise.gauge.Harmed(SumOf(calm), rise.usual), 0.0)
           : 0);
  if (std::ssize(calm) * track.span >= Policy::kLull / 2 &&
      end + Policy::kLull + 2 * pause <= now &&
      (spared >= Policy::kMissedHarm || end + Policy::kLull + Policy::kLongestLull <= now))
    rise.ended = end;
}

bool Rose(const Incident& rise, const Gauge& by) {
  return by.Level(rise.now) >= by.Level(rise.usual) + Policy::kLeastHeight;
}

// A tail that is often as slow hides a rise of all requests. The middle one shows it.
void AddThoseOfTheMedian(TimeBlocks blocks, const Gauge& tail, double searches,
                         std::vector<Incident>& rises) {
  const History middle(blocks, Gauge::Latency(50), searches);
  for (const Incident& rise : middle.rises()) {
    const auto meets = [&](const Incident& other) { return Meet(other.range, rise.range); };
    if (std::ranges::none_of(rises, meets) && MedianCounts(rise, tail))
      rises.emplace_back(rise).gauge = Rose(rise, tail) ? tail : rise.gauge;
  }
}

void AddRises(std::span<const Track> tracks, size_t index, const Gauge& gauge, const Search& search,
              double searches, std::vector<Incident>& found) {
  const Track& track = tracks[index];
  const auto shorter = tracks.first(index);
  std::vector<Incident> rises = History(track.timeline, gauge, searches).rises();
  if (index == 0 && gauge.is_latency() && gauge.percentile > 50)
    AddThoseOfTheMedian(track.timeline, gauge, searches, rises);
  for (Incident& rise : rises) {
    if (!Meet({*rise.began, rise.range.end + track.span - 1}, search.with_look_back())) continue;
    TimeBlocks calm = BlocksIn(track.timeline, rise.baseline);
    // It may have begun late in the last block.
    if (track.span > 1) calm = calm.first(calm.size() - 1);
    std::tie(rise.baseline, rise.usual) = std::pair(WindowsOf(calm), SumOf(calm));
    rise.precision = track.span;
    rise.Weigh();
    if (index > 0) {
      // Shorter blocks have had the same calm, and their word stands.
      const auto judged = [&](const Track& other) {
        return other.span < track.span && !other.timeline.empty() &&
               other.from <= rise.baseline.begin;
      };
      if (std::ranges::any_of(shorter, judged) || IsDrift(rise, track, tracks) ||
          (track.span == shorter.back().span && IsTooShort(calm, rise, shorter.front())) ||
          !Settle(rise, shorter, found)) {
        continue;
      }
    }
    const Track& at_its_end = *std::ranges::find_if(
        tracks, [&](const Track& other) { return other.from <= rise.range.end; });
    // Two long outages show no rhythm.
    const bool rhythm = rise.earlier.size() > 1 || Length(rise.range) < Policy::kLongestLull;
    const Window pause =
        std::max(rhythm ? rise.period() : 0, track.span > 1 ? Policy::kLull / 2 : 0);
    FindItsEnd(rise, at_its_end, search.range.end, pause);
    found.push_back(std::move(rise));
  }
}

// Failures need no calm before them. Those that the very first requests meet are set against the
// calm that follows. Until there is one, they must be too many to be any service's usual share.
std::optional<Incident> FailingFromTheStart(std::span<const Track> tracks, const Gauge& gauge,
                                            WindowRange asked, double searches) {
  Window first = INT64_MAX;
  for (const Track& each : tracks) {
    if (!each.timeline.empty()) first = std::min(first, each.timeline[0].windows.end);
  }
  const Track& track = *std::ranges::find_if(
      tracks, [&](const Track& each) { return each.from < first && !each.timeline.empty(); });
  const Window began = track.timeline[0].windows.begin;
  Incident outage{Incident::KindOf(gauge), gauge, {}, {began, began}, {began, began}, {}, began};
  for (const TimeBlock& block : track.timeline) {
    const TimeBlocks lull = BlocksIn(track.timeline, {outage.range.end, block.windows.begin});
    if (std::ssize(lull) * track.span >= Policy::kLongestLull) break;
    if (gauge.ShareIn(block.outcomes).value() >= Policy::kPartialOutage)
      outage.range.end = block.windows.end;
  }
  const TimeBlocks during = BlocksIn(track.timeline, outage.range);
  outage.now = SumOf(during);
  const Gauge::Share share = gauge.ShareIn(outage.now);
  // A few usual failures may lead up to a later incident.
  const double at_first = gauge.ShareIn(SumOf(during.first((during.size() + 3) / 4))).value();
  if (Length(Common(outage.range, asked)) < std::min(Policy::kLull, Length(asked)) ||
      share.hits < Policy::kLeastRequests ||
      at_first < std::clamp(share.value() / 2, Policy::kPartialOutage, Policy::kOutage))
    return std::nullopt;
  if (outage.needs_no_calm())
    outage.test = TestRise(gauge, outage.now, {{}, outage.now.histogram}, Policy::kCertain, 1);
  FindItsEnd(outage, track, asked.end, 0);
  if (outage.ended) {
    const Window length = std::max(Policy::kBaselineWindows, Length(outage.range));
    const TimeBlocks calm = BlocksIn(track.timeline, {*outage.ended, *outage.ended + length});
    if (!calm.empty()) outage.baseline = WindowsOf(calm);
    outage.usual = SumOf(calm);
    if (!outage.test.is_rise()) outage.test = TestRise(gauge, during, calm, searches);
  }
  outage.from_the_start = true;
  outage.Weigh();
  outage.rank *= Policy::kVeryOld;
  return outage.test.is_rise() ? std::optional(outage) : std::nullopt;
}

// Errors are often quicker than any work. So where statuses are not seen, a rise that only leads
// back to the level of an earlier calm may be the end of an outage. Returns that time.
std::optional<WindowRange> DipBefore(const Incident& rise, TimeBlocks all) {
  if (2 * rise.usual.unseen < rise.usual.histogram.Count()) return std::nullopt;
  const Gauge& gauge = rise.gauge;
  const TimeBlocks before = BlocksIn(all, {rise.baseline.begin - Policy::kLookBack, *rise.began});
  // Long blocks may have none that begins within a brief rise.
  const TimeBlocks during = BlocksIn(all, rise.range);
  if (during.empty()) return std::nullopt;
  std::optional<History> history;
  for (Window end = *rise.began - Policy::kLull;
       !before.empty() && end - Policy::kLongestLull >= before[0].windows.begin;
       end -= Policy::kLull) {
    const WindowRange time = {end - Policy::kLongestLull, end};
    const TimeBlocks then = BlocksIn(before, time);
    if (then.empty() ||
        std::abs(gauge.Level(then) - gauge.Level(rise.now)) > Policy::kLeastHeight ||
        Quantile(gauge.Levels(then), 0.5) <
            Quantile(gauge.Levels(during), 0.5) - Policy::kLeastHeight)
      continue;
    if (!history) history.emplace(BlocksIn(all, {0, *rise.began}), gauge);
    const auto rose_then = [&](const Incident& other) { return Meet(other.lasted(), time); };
    if (std::ranges::none_of(history->rises(), rose_then))
      return WindowRange{end - Policy::kLull, *rise.began};
  }
  return std::nullopt;
}

}  // namespace

Tracks::Tracks(const Series& series, const std::function<Timeline(const Scale&)>& timeline_in) {
  for (const Scale& scale : series.scales)
    tracks_.push_back({scale.span, scale.from, timeline_in(scale)});
  if (series.start.empty()) return;
  // A short calm after an install is lost in the first of the long blocks.
  Track last = tracks_.back();
  for (const Scale& scale : series.start)
    last.timeline = Spliced(std::move(last.timeline), timeline_in(scale));
  tracks_.push_back(std::move(last));
}

Tracks Tracks::Map(const std::function<Timeline(TimeBlocks)>& change) const {
  Tracks changed;
  for (const Track& track : tracks_)
    changed.tracks_.push_back({track.span, track.from, change(track.timeline)});
  return changed;
}

const Timeline& Tracks::Over(Window from) const {
  return std::find_if(
             tracks_.begin(), tracks_.end() - 1,
             [&](const Track& track) { return track.from <= from && !track.timeline.empty(); })
      ->timeline;
}

std::vector<Incident> Tracks::Rises(const Gauge& gauge, const Search& search,
                                    double searches) const {
  std::vector<Track> seen;
  if (!gauge.is_latency()) {
    for (const Track& track : tracks_)
      seen.push_back({track.span, track.from, gauge.Seen(track.timeline)});
  }
  std::span<const Track> tracks = gauge.is_latency() ? tracks_ : seen;
  while (!tracks.empty() && tracks[0].timeline.empty()) tracks = tracks.subspan(1);
  std::vector<Incident> found;
  for (size_t index = 0; index < tracks.size(); ++index) {
    if (index == 0 || tracks[index].from < tracks[0].from)
      AddRises(tracks, index, gauge, search, searches, found);
  }
  if (!gauge.is_latency() && !search.baseline) {
    const auto outage = FailingFromTheStart(tracks_, gauge, search.range, searches);
    const auto had_a_calm = [&](const Incident& rise) {
      return Meet(rise.lasted(), outage->range) &&
             2 * gauge.ShareIn(rise.usual).value() < gauge.ShareIn(outage->now).value();
    };
    if (outage && std::ranges::none_of(found, had_a_calm)) found.push_back(*outage);
  }
  std::erase_if(
      found, [&](const Incident& rise) { return !Meet(rise.lasted(), search.with_look_back()); });
  for (Incident& rise : found) {
    if (!gauge.is_latency() || search.baseline) break;
    if (const auto dip = DipBefore(
            rise,
            Over(std::max(tracks_.back().from, rise.baseline.begin - Policy::kBaselineWindows))))
      rise = {.kind = Incident::Kind::kDip, .range = *dip, .began = dip->begin, .ended = dip->end};
  }
  if (!search.baseline || found.empty()) return found;
  const Outcomes given = SumOf(BlocksIn(tracks[0].timeline, *search.baseline));
  for (Incident& rise : found)
    std::tie(rise.baseline, rise.usual) = std::pair(*search.baseline, given);
  std::erase_if(found, [&](const Incident& rise) {
    return gauge.Level(rise.now) < gauge.Level(given) + Policy::kLeastHeight;
  });
  return found;
}

// A median may only have slipped from quick requests to slow ones.
bool MedianCounts(const Incident& median, const Gauge& tail) {
  return Length(median.range) >= Policy::kLull && Rose(median, Gauge::Latency(90)) &&
         median.gain() >= std::expm1(Policy::kLeastHeight) * std::exp(tail.Level(median.usual));
}

WindowRange AroundItsStart(const Incident& rise) {
  return {std::max(rise.baseline.end, *rise.began - rise.precision), *rise.began + rise.precision};
}

void RedateEnd(Incident& rise, TimeBlocks blocks, Window rough) {
  for (const TimeBlock& block : blocks) {
    if (rise.ShowsIn()(block) && block.windows.end > rise.range.begin) {
      rise.ended = rise.range.end = block.windows.end;
    } else if (block.windows.begin >= rough) {
      return;
    }
  }
}

void Redate(Incident& rise, TimeBlocks blocks, Window span) {
  blocks = BlocksIn(blocks, AroundItsStart(rise));
  const auto first = std::ranges::find_if(blocks, rise.ShowsIn(1));
  rise.precision = span;
  if (first == blocks.end()) return;
  Window began = first->windows.begin;
  // A usual failure may come just before it. From its start on, they come at about its own rate.
  if (const double usual = rise.gauge.ShareIn(rise.usual).value(); usual > 0) {
    const double now = rise.gauge.ShareIn(rise.now).value();
    const double between = (now - usual) / std::log(now / usual);
    for (double sum = 0; const TimeBlock& block : TimeBlocks(first, blocks.end())) {
      const auto [hits, trials] = rise.gauge.ShareIn(block.outcomes);
      sum += hits - between * trials;
      if (sum < 0) std::tie(began, sum) = std::pair(block.windows.end, 0);
    }
  }
  if (began >= rise.range.end) return;
  if (rise.range.begin == rise.began) rise.range.begin = began;
  rise.began = began;
}

}  // namespace stitch
