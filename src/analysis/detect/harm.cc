#include "analysis/detect/harm.h"

#include <cmath>
#include <ranges>

#include "analysis/detect/culprits.h"
#include "analysis/detect/periods.h"
#include "analysis/detect/rises.h"

namespace stitch {
namespace {

using enum Incident::Kind;
using Times = std::vector<WindowRange>;

// The parts of `within` that none of `taken` has, the latest first.
Times Gaps(WindowRange within, Times taken) {
  std::ranges::sort(taken, std::greater(), &WindowRange::end);
  taken.push_back({INT64_MIN, within.begin});
  Times gaps;
  for (Window end = within.end; const WindowRange time : taken) {
    if (const Window begin = std::max(time.end, within.begin); begin < end)
      gaps.push_back({begin, end});
    end = std::min(end, time.begin);
  }
  return gaps;
}

// A pause that recurs has no part in what happens between its times.
void AddTimes(const Incident& of, Times& times) {
  times.push_back(of.earlier.empty() ? of.lasted() : of.range);
  times.insert(times.end(), of.earlier.begin(), of.earlier.end());
}

bool AnyMeets(const Times& times, WindowRange range) {
  return std::ranges::any_of(times, std::bind_front(Meet, range));
}

// No incident of any kind is a baseline. But brief ones and pauses may be usual.
bool SpoilsABaseline(const Incident& other, const Incident& of) {
  return (other.test.is_rise() ||
          (other.kind >= kStop && (of.site || other.traffic.entry == of.traffic.entry))) &&
         other.earlier.empty() && (!other.from_the_start || other.needs_no_calm()) &&
         Length(other.lasted()) >= Policy::kLull;
}

bool FailsItsRequests(const Incident& other, const Incident& of) {
  return other.of_failures() && !other.site && other.traffic.entry == of.traffic.entry;
}

Window LeastPartOf(const Incident& sign) {
  return std::clamp(Length(sign.range) / 2, Policy::kBrief, Policy::kLull);
}

// Whether the requests of both would be told as that other's.
bool Outweighs(const Incident& other, const Incident& sign) {
  // A wait that lasts as long may come of it.
  if (other.kind >= kHang || other.site ||
      (other.only_waits() && sign.culprit && !sign.only_waits() &&
       other.range.end + LeastPartOf(sign) > sign.range.end) ||
      (other.culprit && other.culprit == sign.culprit) ||
      other.of_failures() != sign.of_failures() ||
      (other.kind == kRefusals) != (sign.kind == kRefusals))
    return false;
  // A slight culprit does not account for a rise of many times its size.
  if (!sign.culprit) {
    return other.culprit && other.traffic.entry == sign.traffic.entry &&
           (other.test.height >= Policy::kTwofold ||
            other.gain() >= Policy::kRivalShare * sign.gain());
  }
  return other.traffic == sign.traffic &&
         other.gain() >= (other.ended ? Policy::kRivalShare : 1) * sign.gain();
}

// Where it shows by itself for long enough, or else all of its range.
WindowRange OwnPart(const Incident& sign, const Times& rivals, WindowRange asked) {
  Times parts = Gaps(sign.range, rivals);
  std::erase_if(parts, [&](auto part) {
    return Length(Common(part, asked)) < (sign.culprit ? LeastPartOf(sign) : Policy::kLull);
  });
  if (parts.empty()) return sign.range;
  return !sign.ended && parts[0].end == sign.range.end ? parts[0]
                                                       : std::ranges::max(parts, {}, Length);
}

// The requests that came out of another hang would have the percentile of one that goes on.
Incident SinceItsRivals(Incident hang, Harm::Others others) {
  for (const Incident* other : others) {
    if (other->ended && Outweighs(*other, hang) && *other->ended + Policy::kBrief <= hang.range.end)
      hang.range.begin = std::max(hang.range.begin, *other->ended);
  }
  return hang;
}

// A calm may have a slow start or a brief rise, which are no baseline either.
TimeBlocks WithoutSpikes(TimeBlocks blocks, const Gauge& gauge) {
  if (blocks.empty()) return blocks;
  const Window end = blocks.back().windows.end;
  const History history(blocks, gauge);
  // A lasting rise that was no incident may have been the end of an outage that was not seen.
  for (const Incident& rise : history.rises()) {
    if (rise.range.end + Policy::kBrief >= end && Length(rise.range) >= Policy::kLongestLull &&
        2 * rise.usual.unseen > rise.usual.histogram.Count())
      return BlocksIn(blocks, rise.range);
  }
  const auto calm = history.CalmBefore({end, end + 1});
  const TimeBlocks steady = calm ? BlocksIn(blocks, *calm) : blocks;
  return SumOf(steady).histogram.Count() < Policy::kLeastRequests ? blocks : steady;
}

// A machine may stay a little busier after an incident. So a wait that spans two rises of latency
// dates only the first.
void DateByItsOwnRise(Incident& wait, std::span<const Incident> signs) {
  const auto is_of_latency = [&](const Incident& sign) {
    return !sign.culprit && !sign.site && sign.kind == kSlow && sign.traffic == wait.traffic;
  };
  for (const Incident& own : signs) {
    const auto came_first = [&](const Incident& other) {
      return is_of_latency(other) && other.ended && BeganTogether(other, wait) &&
             *other.ended + Policy::kLongestLull <= own.lasted().begin;
    };
    if (is_of_latency(own) && 2 * Length(Common(own.lasted(), wait.range)) > Length(wait.range) &&
        std::ranges::any_of(signs, came_first)) {
      wait.began = own.began;
      wait.range = Common(wait.range, wait.lasted());
    }
  }
}

// With the figures of its culprit's own series, in those periods.
Incident OwnOf(Incident of, TimeBlocks range, TimeBlocks baseline) {
  of.now = SumOf(OwnTimeline(range, *of.culprit));
  of.usual = SumOf(OwnTimeline(baseline, *of.culprit));
  return of;
}

}  // namespace

Harm::Harm(const Series& series, const Search& search, std::span<const Incident> signs)
    : series_(series),
      search_(search),
      signs_(signs),
      traffics_(TrafficsOf(series.total, search)) {}

const Timeline& Harm::TimelineOf(const Incident& sign, const Scale& scale) {
  const auto [at, is_new] = timelines_.try_emplace({&scale, sign.traffic, sign.site});
  if (is_new)
    at->second = sign.site ? scale.At(*sign.site, {0, INT64_MAX}) : scale.Of(sign.traffic);
  return at->second;
}

// The latest that is long enough, in the shortest blocks, or else the longest.
Timeline Harm::CalmIn(const Incident& sign, WindowRange within,
                      std::span<const WindowRange> taken) {
  std::vector<const Scale*> scales = {series_.ShortestOver(sign.baseline, sign.site ? 2 : 1)};
  for (const Scale& scale : series_.scales) scales.push_back(&scale);
  Timeline best;
  for (const Scale* scale : scales) {
    if (scale == nullptr) continue;
    for (const WindowRange gap : Gaps(within, {taken.begin(), taken.end()})) {
      TimeBlocks all = BlocksIn(TimelineOf(sign, *scale), gap);
      if (!all.empty() && all.back().windows.end > gap.end) all = all.first(all.size() - 1);
      const Timeline seen = sign.gauge.Seen({all.begin(), all.end()});
      const TimeBlocks calm = WithoutSpikes(seen, sign.gauge);
      if (calm.size() > best.size()) best.assign(calm.begin(), calm.end());
      if (best.size() >= Policy::kEnoughCalm) return best;
    }
  }
  return best;
}

// A baseline leaves brief spikes out. One culprit's part in them may grow, while requests have had
// such moments all along.
bool Harm::WasUsual(const Incident& brief) {
  const Scale* scale = series_.ShortestOver(brief.baseline);
  if (scale == nullptr || brief.site) return false;
  const double level = brief.gauge.Level(brief.now) - Policy::kTwofold;
  const auto is_a_precedent = [&](const TimeBlock& block) {
    return brief.gauge.Level(block.outcomes) >= level &&
           std::ranges::none_of(signs_, [&](const Incident& other) {
             return other.traffic.entry == brief.traffic.entry &&
                    Length(other.lasted()) >= Policy::kLull && Meet(other.lasted(), block.windows);
           });
  };
  return std::ranges::count_if(BlocksIn(TimelineOf(brief, *scale), {0, brief.lasted().begin}),
                               is_a_precedent) >= Policy::kOften;
}

// A machine's speed drifts, and a rare sort of request may miss a few seconds. So those do not show
// that what has since gone on for far longer is unusual, unless it is far from them where they have
// enough requests to tell.
bool Harm::RestsOnAGlimpse(const Incident& harm) {
  const WindowRange last = Common(harm.range, {harm.range.end - kMinuteWindows, INT64_MAX});
  const Scale* scale = series_.ShortestOver(last, harm.site ? 2 : 1);
  const Window calm = Length(harm.baseline);
  const bool may_drift = !harm.culprit || harm.culprit->kind == Kind::kCpu || harm.only_waits();
  if (harm.kind != kSlow || !may_drift || search_.baseline || scale == nullptr ||
      2 * calm >= Policy::kBaselineWindows ||
      Length(harm.lasted()) < Policy::kOften * std::max(calm, Policy::kLongestLull))
    return false;
  const auto known = static_cast<double>(harm.usual.histogram.Count());
  const Gauge told = Gauge::Latency(
      std::max(std::min(harm.gauge.percentile, 100 * (1 - Policy::kLeastBeyond / known)), 50.0));
  const Outcomes now =
      SumOf(BlocksIn(TimelineOf(harm, *scale), {last.begin - scale->span + 1, last.end}));
  const double beyond = std::log(harm.usual.slowest + Policy::kLatencySlack) + Policy::kTwofold;
  return told.Level(now) - told.Level(harm.usual) < Policy::kTwofold &&
         known * told.ShareOver(now, beyond).value() < Policy::kBar &&
         harm.gauge.Level(now) - harm.gauge.Level(harm.usual) < Policy::kTimeOutHeight;
}

bool Harm::Matters(const Incident& harm) const {
  const auto searched = std::ranges::find(traffics_, harm.traffic, &Searched::traffic);
  return searched == traffics_.end() || stitch::Matters(series_, *searched, harm);
}

std::optional<Incident> Harm::Test(Incident sign, double percentile, WindowRange range,
                                   TimeBlocks baseline) {
  const Scale* scale = series_.ShortestOver(range, sign.site ? 2 : 1);
  if (scale == nullptr || baseline.empty()) return std::nullopt;
  const Timeline& timeline = TimelineOf(sign, *scale);
  const TimeBlocks blocks = BlocksIn(timeline, {range.begin - scale->span + 1, range.end});
  if (blocks.empty()) return std::nullopt;
  Incident harm = sign;
  harm.gauge.percentile = percentile;
  std::tie(harm.range, harm.now) = std::pair(range, SumOf(blocks));
  std::tie(harm.baseline, harm.usual) = std::pair(WindowsOf(baseline), SumOf(baseline));
  const auto shows_it = [&](const Incident& other) {
    return !other.culprit && other.kind == sign.kind && other.traffic == sign.traffic &&
           2 * Length(Common(other.lasted(), range)) >= Length(range);
  };
  const bool plain = sign.culprit && std::ranges::any_of(signs_, shows_it);
  harm.test =
      TestRise(harm.gauge, harm.now, harm.usual, Policy::kCertain, plain ? 1 : Policy::kMostLooks);
  harm.test.z = sign.test.z;
  if (!harm.test.is_rise() || (sign.site && harm.test.height < Policy::kSiteHeight))
    return std::nullopt;
  if (sign.culprit) {
    // Beside a far greater cause, it must be as much as would double the requests' time by itself,
    // or be an outage.
    const Incident own = OwnOf(harm, blocks, baseline);
    const double enough = sign.of_failures()  ? Policy::kPartialOutage
                          : sign.only_waits() ? INFINITY
                                              : std::exp(harm.gauge.Level(harm.usual));
    if (own.gain() < std::min(Policy::kLeastPart * harm.gain(), enough)) return std::nullopt;
    harm.own_part = std::min(own.gain() / harm.gain(), 1.0);
    // Below the tail, a busier endpoint's usual time may have come to be at the percentile.
    if (percentile != search_.percentile && !sign.traffic.endpoint &&
        SurpriseByEndpoint(series_, own, true) < Policy::kCountBar)
      return std::nullopt;
  }
  // A rare sort of request may have the tail, and be far slower than any that the culprit holds up.
  const bool great = sign.culprit && !sign.only_waits() && sign.test.height >= Policy::kTwofold &&
                     Length(range) >= Policy::kLongestLull && harm.gain() >= Policy::kGreatRise;
  if (percentile != search_.percentile && !great &&
      !MedianCounts(harm, Gauge::Latency(search_.percentile)))
    return std::nullopt;
  // On a busy machine, requests wait for a CPU or for each other now here and now there.
  const auto waits_more = [&](const Incident& other) {
    // But a tier that computes twice as much crowds its own CPUs.
    const bool of_its_work = great && sign.culprit->kind == Kind::kCpu && other.culprit &&
                             other.culprit->tier == sign.culprit->tier;
    return other.only_waits() && other.traffic == sign.traffic && other.gain() >= sign.gain() &&
           Overlap(other, sign) && !of_its_work;
  };
  // What culprits leave of a rise may be only their first and last requests.
  const bool left_over = !sign.culprit && Length(range) < Length(sign.range);
  if (!plain &&
      ((sign.kind == kSlow &&
        (left_over || sign.only_waits() || std::ranges::any_of(signs_, waits_more))) ||
       std::ssize(baseline) < Policy::kLull) &&
      !TestRise(harm.gauge, blocks, baseline, Policy::kMostLooks).is_rise())
    return std::nullopt;
  if (!plain && Length(range) < Policy::kLull && WasUsual(harm)) return std::nullopt;
  if (!sign.site && !Matters(harm)) return std::nullopt;
  harm.of_the_mix = sign.kind == kSlow && !sign.site && !sign.traffic.endpoint &&
                    SurpriseByEndpoint(series_, harm) < Policy::kCountBar;
  harm.Weigh();
  return harm;
}

std::optional<Incident> Harm::MeasureAt(Incident sign, double percentile, Others others) {
  Times rivals, all;
  for (const Incident* other : others) {
    if (!sign.site && Outweighs(*other, sign))
      other->first_end != 0 && sign.culprit ? rivals.push_back(other->range)
                                            : AddTimes(*other, rivals);
    // Failures change what requests do. So a rise that came on top of them is told once they are
    // over.
    if (sign.kind == kSlow && sign.culprit && FailsItsRequests(*other, sign) &&
        SpoilsABaseline(*other, sign) &&
        other->lasted().begin + Policy::kLull <= sign.lasted().begin)
      AddTimes(*other, rivals);
    if (SpoilsABaseline(*other, sign)) AddTimes(*other, all);
    sign.beside_a_hang |= other->kind == kHang && sign.kind == kSlow && sign.culprit &&
                          other->traffic.entry == sign.traffic.entry &&
                          Meet(other->lasted(), sign.range);
  }
  // Nor is the start of a rise a baseline, if its culprit shows only later.
  for (const Incident& whole : signs_) {
    if (sign.culprit && !whole.culprit && whole.kind == sign.kind &&
        whole.traffic == sign.traffic && !whole.site && !whole.from_the_start &&
        whole.earlier.empty() && Overlap(whole, sign))
      all.push_back(whole.lasted());
  }
  // A moment with a culprit does not tell a long rise that has none.
  Window left = 0;
  for (const WindowRange gap : Gaps(sign.range, rivals)) left += Length(gap);
  if (!sign.culprit && left >= Policy::kPlainShare * Length(sign.range)) rivals.clear();
  const WindowRange range =
      sign.earlier.empty() ? OwnPart(sign, rivals, search_.range) : sign.range;
  if (!sign.culprit && AnyMeets(rivals, sign.range)) {
    // What is left of it may only be luck beside the others.
    if (AnyMeets(rivals, range) || Length(range) < Policy::kLongestLull) return std::nullopt;
    if (range.begin > sign.range.begin) sign.began = range.begin;
    if (range.end < sign.range.end) sign.ended = range.end;
  } else if (!sign.culprit && !sign.from_the_start &&
             (search_.baseline || !AnyMeets(all, sign.baseline))) {
    return sign;
  }
  if (sign.from_the_start) {
    const bool doubtful = AnyMeets(all, sign.baseline) && !sign.needs_no_calm();
    return doubtful ? std::nullopt : std::optional(sign);
  }

  // Beside one that goes on, what is new shows only against that one.
  const Window began = sign.lasted().begin;
  Window since = 0;
  Window until = 0;  // The last of those failures.
  bool adds_to_it = false;
  Times over;
  for (const Incident* other : others) {
    if (!SpoilsABaseline(*other, sign)) continue;
    const WindowRange time = other->lasted();
    if (time.begin + Policy::kLull <= began && 2 * Length(Common(time, range)) > Length(range)) {
      if (!sign.site && !other->site && other->traffic.entry != sign.traffic.entry) continue;
      since = std::max({since, time.begin, other->resumed});
      if (FailsItsRequests(*other, sign)) until = std::max(until, other->range.end);
      const bool alike = other->kind == sign.kind && other->traffic == sign.traffic;
      adds_to_it |= alike ? other->gain() >= Policy::kRivalShare * sign.gain()
                          : !sign.of_failures() && other->kind != kSlow;
    } else {
      over.push_back(time);
    }
  }
  std::vector<Timeline> baselines;
  if (search_.baseline) {
    const TimeBlocks given = BlocksIn(TimelineOf(sign, series_.main()), *search_.baseline);
    baselines.emplace_back(given.begin(), given.end());
  } else {
    baselines.push_back(
        CalmIn(sign, {0, sign.precision > 1 ? std::min(began, sign.baseline.end) : began}, all));
    // There may never have been a calm.
    if (SumOf(baselines[0]).histogram.Count() < Policy::kLeastRequests)
      baselines[0] = CalmIn(sign, sign.baseline, {});
    Timeline beside = since > 0 ? CalmIn(sign, {since, began}, over) : Timeline();
    // Requests may only be back to what they were before that one.
    const auto is_new = [&] {
      return !sign.culprit || baselines[0].empty() ||
             2 * OwnOf(sign, beside, baselines[0]).gain() > -sign.gain();
    };
    if (std::ssize(beside) >= Policy::kLull && is_new())
      baselines.insert(adds_to_it ? baselines.begin() : baselines.end(), std::move(beside));
  }
  // Its first requests may have ended just before it showed.
  const auto is_its_own = [&](const TimeBlock& block) {
    return sign.kind == kSlow && !search_.baseline && block.windows.end + Policy::kBrief > began &&
           sign.test.height >= Policy::kPauseHeight &&
           Policy::kOften * block.outcomes.slowest >= std::exp(sign.gauge.Level(sign.now)) &&
           block.outcomes.slowest >= kSecond / 2;
  };
  for (Timeline& baseline : baselines) {
    baseline.erase(std::ranges::find_if(baseline, is_its_own), baseline.end());
    for (const WindowRange each : {range, sign.range}) {
      const bool is_beside = sign.kind == kSlow && until > each.begin + Policy::kLull &&
                             until + Policy::kBrief < each.end && !baseline.empty() &&
                             baseline[0].windows.begin >= since;
      std::optional<Incident> harm =
          Test(sign, percentile, {each.begin, is_beside ? until : each.end}, baseline);
      if (harm && search_.baseline) harm->baseline = *search_.baseline;
      if (harm) return harm;
      if (!sign.culprit || 2 * Length(range) >= Length(sign.range)) break;
    }
  }
  // There has been no calm at all: these failures took over from others.
  const auto came_before = [&](const Incident* other) {
    return other->from_the_start && other->kind == kFailures && other->traffic == sign.traffic &&
           other->lasted().end + Policy::kLull >= began;
  };
  if (sign.culprit && sign.kind == kFailures && std::ranges::any_of(others, came_before)) {
    sign.from_the_start = true;
    return sign;
  }
  return std::nullopt;
}

std::optional<Incident> Harm::Measure(std::vector<Incident> signs, Others others) {
  const auto has_a_rival = [&](const Incident& sign) {
    return sign.culprit && std::ranges::any_of(others, [&](const Incident* other) {
             const bool both_hang =
                 sign.kind == kHang && other->kind == kHang && other->traffic == sign.traffic;
             return (both_hang || (Outweighs(*other, sign) && 2 * other->gain() >= sign.gain())) &&
                    2 * Length(Common(other->lasted(), sign.range)) > Length(sign.range);
           });
  };
  // More requests came to hang for the same cause. That has no baseline of its own.
  const std::vector<Incident> all = signs;
  std::erase_if(signs, [&](const Incident& later) {
    return later.kind == kHang && std::ranges::any_of(all, [&](const Incident& first) {
             return first.kind == kHang && first.traffic == later.traffic &&
                    first.range.begin + Policy::kBrief < later.range.begin;
           });
  });
  // It is told where no other culprit is greater, and at the median only if nowhere else.
  std::ranges::stable_sort(signs, {}, [&](const Incident& sign) {
    return std::tuple(has_a_rival(sign), sign.traffic.endpoint.has_value(), -sign.rank);
  });
  for (const double percentile : {search_.percentile, 50.0, 90.0}) {
    if (percentile > search_.percentile) continue;
    std::optional<Incident> best;
    size_t tried = 0;
    for (const Incident& sign : signs) {
      if (best && (tried >= Policy::kSignsMeasured || has_a_rival(sign) != has_a_rival(signs[0])))
        break;
      if (!sign.culprit && sign.kind == kSlow && sign.gauge.percentile != percentile) continue;
      ++tried;
      auto harm =
          sign.kind == kHang ? SinceItsRivals(sign, others) : MeasureAt(sign, percentile, others);
      if (harm && RestsOnAGlimpse(*harm)) continue;
      if (harm && harm->kind == kSlow && !harm->site) {
        harm->gauge.percentile = PercentileShown(harm->gauge, harm->now, harm->usual);
        // It was found by its slowest few, and may be far less at the percentile that is told.
        Incident shown = *harm;
        shown.test.height = shown.gauge.Level(shown.now) - shown.gauge.Level(shown.usual);
        if (!Matters(shown)) continue;
      }
      if (harm && has_a_rival(sign)) harm->rank *= harm->own_part;
      const auto rank = [](const Incident& of) {
        return of.rank * (of.traffic.endpoint ? Policy::kOfEndpoint : 1);
      };
      // A tier's failures may be mostly another culprit's.
      if (harm && best && best->of_failures() && best->own_part < Policy::kLeastPart &&
          harm->own_part > best->own_part)
        best.reset();
      if (!harm || (best && rank(*harm) <= rank(*best))) continue;
      // Failures are told for the whole tier if they show there, and ranked by their worst.
      if (best && best->of_failures() && !best->traffic.endpoint) {
        best->rank = rank(*harm);
      } else {
        best = harm;
      }
    }
    if (best && best->only_waits()) DateByItsOwnRise(*best, signs_);
    if (best || signs[0].of_failures()) return best;
  }
  return std::nullopt;
}

WindowRange CalmBetween(std::span<const Incident> signs, const Incident& of, Window earliest,
                        Window latest) {
  Times taken;
  for (const Incident& other : signs) {
    if (SpoilsABaseline(other, of) && other.ended && *other.ended + Policy::kLull < of.range.end)
      taken.push_back(other.lasted());
  }
  const Times gaps = Gaps({earliest, latest}, taken);
  if (!AnyMeets(taken, of.baseline) || gaps.empty()) return of.baseline;
  const WindowRange calm = std::ranges::max(
      gaps, {}, [](WindowRange gap) { return std::min<Window>(Length(gap), Policy::kEnoughCalm); });
  return Common(calm, {calm.end - Policy::kBaselineWindows, calm.end});
}

}  // namespace stitch
