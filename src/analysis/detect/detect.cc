#include "analysis/detect/detect.h"

#include <cmath>

#include "analysis/detect/culprits.h"
#include "analysis/detect/local.h"
#include "analysis/detect/rises.h"
#include "analysis/detect/stops.h"
#include "analysis/explain/contrast.h"

namespace stitch {
namespace {

// A server that is stopped fails the requests that it has in hand, and no more. Its long polls all
// end at once, and none is older than they get.
bool IsOnlyItsEnd(const Incident& rise, const Timeline& timeline, const Search& search) {
  if (timeline.empty() || rise.range.begin < timeline.back().windows.end - kSecondWindows)
    return false;
  if (rise.of_failures()) {
    const double in_hand = ArrivalsPerWindow(timeline) * rise.now.slowest / kWindowLength;
    return rise.gauge.ShareIn(rise.now).hits <= Policy::kInHand * in_hand + Policy::kFewInHand;
  }
  const auto as_long = [&](const TimeBlock& block) {
    const Nanos slowest = block.outcomes.slowest;
    return slowest >= kSecond && rise.now.slowest <= Policy::kAboutAsLong * slowest;
  };
  return (search.cut_off || timeline.back().windows.end + Policy::kLull <= search.range.end) &&
         std::ranges::count_if(BlocksIn(timeline, {INT64_MIN, rise.range.begin}), as_long) >=
             Policy::kOften;
}

// A second or two may lack whole endpoints.
bool HasABaseline(const Incident& rise) {
  return rise.of_failures() || Length(rise.baseline) > Policy::kBrief ||
         rise.test.height >= Policy::kTwofold * 2;
}

// Open requests are slow ones that have not ended yet.
std::optional<Incident> HangOf(const Series& series, const OpenRequests& open, double percentile) {
  Incident hang{Incident::Kind::kHang, Gauge::Latency(percentile), open.traffic, open.range,
                open.baseline,         {RiseTest::Result::kRise},  open.start};
  const auto [hung, age] = std::pair(open.hang.requests, open.hang.mean_age);
  if (hung == 0) return std::nullopt;
  hang.culprit = open.hang.culprit;
  // Where nothing has ever finished, there is nothing to take a hang for.
  if (series.main().BusyWindowsIn({0, INT64_MAX}) == 0 && Length(open.baseline) == 0) return hang;
  const Scale* earlier = series.ShortestOver(open.baseline);
  const Timeline past = earlier == nullptr ? Timeline() : earlier->Of(open.usual);
  const TimeBlocks usual = BlocksIn(past, open.baseline);
  const Scale& recent = series.main();
  Outcomes now = SumOf(BlocksIn(recent.Of(open.traffic), open.range));
  now.histogram.Add(age, hung);
  hang.now = now;
  // As evidence they count in each block that they have lasted, but toward the percentile once.
  const Window blocks = std::clamp<Window>(WindowOf(age) / recent.span, 1, Policy::kRangeBlocks);
  const double surprise =
      Surprise(std::vector(blocks, hang.gauge.Level(now)), hang.gauge.Levels(usual));
  now.histogram.Add(now.histogram.Percentile(percentile), hung * (blocks - 1));
  Outcomes before = hang.usual = SumOf(usual);
  const uint64_t known = before.histogram.Count();
  const bool far_longer = age >= Policy::kFarLonger * before.slowest;
  while (far_longer && known >= Policy::kFewestBeforeAHang &&
         before.histogram.Count() < Policy::kLeastRequests) {
    before += hang.usual;
  }
  // Too few hang to move the percentile, but they are several, and nothing usual takes so long.
  const bool plain = far_longer && known >= Policy::kLeastRequests &&
                     hung >= Policy::kSeveralHung && age >= Policy::kPlainHang;
  hang.test = TestRise(hang.gauge, now, before, surprise, series.open.size());
  if (plain && (!hang.test.is_rise() || 2 * now.histogram.Percentile(percentile) < age)) {
    const double height = std::log(age / (before.slowest + Policy::kLatencySlack));
    hang.gauge.percentile = 100;
    hang.test = {RiseTest::Result::kRise, 0, height, Policy::kOfAPart * std::cbrt(hung) * height};
  }
  hang.Weigh();
  return hang.test.is_rise() ? std::optional(hang) : std::nullopt;
}

double Contrast(Gauge::Share now, Gauge::Share usual) {
  return stitch::Contrast(now.hits, now.trials, usual.hits, usual.trials);
}

}  // namespace

// Length counts for as much again as the harm that comes with it, but only up to ten seconds.
void Incident::Weigh() {
  const auto length = static_cast<double>(std::max<Window>(Length(range), 1));
  const double counted = std::min<double>(length * (1 + earlier.size()), Policy::kLongestLull);
  rank = test.weight * std::cbrt(counted * counted / length);
}

std::vector<Searched> TrafficsOf(const EntryLatencies& heads, const Search& search) {
  const Traffic& asked = search.traffic;
  const double minor = asked.entry || asked.endpoint ? 0 : Policy::kMinorEntry;
  const uint64_t all = heads.Only({}).Of({}).Count();
  uint64_t at_the_front = 0;
  for (const EntryLatencies::Entry& entry : heads.entries())
    at_the_front += search.front.IsBehind({entry.name}) ? 0 : entry.histogram.Count();
  std::vector<Searched> traffics;
  double requests = 0;
  for (const Origin origin : kAllOrigins) {
    for (const EntryLatencies::Entry& entry : heads.entries(origin)) {
      const uint64_t of_entry = entry.histogram.Count();
      const uint64_t beside = origin == Origin::kOutside ? at_the_front : all;
      const auto add = [&](const Traffic& traffic, uint64_t own) {
        if (!search.among.empty() && !search.among.contains(traffic)) return;
        const bool no_users = minor > 0 && at_the_front > 0 &&
                              (origin == Origin::kInternal || origin == Origin::kJob ||
                               search.front.IsBehind(traffic));
        traffics.push_back({traffic, own, 1, no_users || of_entry < minor * beside});
        requests += own;
      };
      if (asked.entry.value_or(entry.name) != entry.name) continue;
      if (!asked.endpoint) add({entry.name, {}, origin}, of_entry);
      for (const EntryLatencies::Endpoint& endpoint : entry.endpoints) {
        const uint64_t own = endpoint.histogram.Count();
        if (asked.endpoint ? IsCalled(endpoint.name, *asked.endpoint) : own < of_entry)
          add({entry.name, endpoint.name, origin}, own);
      }
    }
  }
  // Half of the chance of a false alarm is shared out evenly, and half by requests.
  for (Searched& each : traffics)
    each.searches = 2 / (1.0 / traffics.size() + each.requests / requests);
  std::ranges::sort(traffics, {}, [&](const Searched& each) {
    return std::tuple(each.traffic.endpoint.has_value(), each.traffic.origin != Origin::kOutside,
                      search.front.IsBehind(each.traffic), ~each.requests, each.traffic);
  });
  return traffics;
}

// Endpoints that have always been slow, or failed, are a greater share once the others are fewer.
// So each is set against itself, and only a new one against the whole.
double SurpriseByEndpoint(const Series& series, const Incident& rise, bool own) {
  const Gauge& gauge = rise.gauge;
  const double halfway = (gauge.Level(rise.now) + gauge.Level(rise.usual)) / 2;
  const Gauge::Share whole = gauge.ShareOver(rise.usual, halfway);
  std::array rest = {gauge.ShareOver(rise.now, halfway), whole};
  std::map<std::string_view, std::array<Gauge::Share, 2>> endpoints;
  for (size_t side = 0; const WindowRange period : {rise.range, rise.baseline}) {
    const Scale* scale = series.ShortestOver(period);
    if (scale == nullptr || rise.traffic.endpoint) return Contrast(rest[0], whole);
    for (const Scale::Block& block : scale->blocks) {
      if (!Meet(block.windows, period)) continue;
      for (const EntryLatencies::Entry& entry : block.latencies.EntriesOf(rise.traffic)) {
        if (entry.name != rise.traffic.entry) continue;
        for (const auto& endpoint : entry.endpoints) {
          Timeline one = {{block.windows, endpoint, 0, 0, &endpoint.culprits}};
          if (rise.culprit && (own || rise.of_failures())) one = OwnTimeline(one, *rise.culprit);
          endpoints[endpoint.name][side] += gauge.ShareOver(one[0].outcomes, halfway);
        }
      }
    }
    ++side;
  }
  double surprise = 0;
  for (const auto& sides : endpoints | std::views::values) {
    if (sides[1].trials == 0) continue;
    surprise += Contrast(sides[0], sides[1]);
    for (const size_t side : {0, 1}) rest[side] -= sides[side];
  }
  return surprise + Contrast(rest[0], rest[1].trials < Policy::kLeastRequests ? whole : rest[1]);
}

bool Matters(const Series& series, const Searched& searched, const Incident& rise) {
  if (!rise.of_failures()) {
    // A busy moment neither lasts nor has one culprit.
    const bool lasts =
        rise.culprit && !rise.only_waits() && rise.of_users() &&
        rise.test.height >= Policy::kTwofold && Length(rise.range) >= Policy::kLongestLull &&
        rise.now.histogram.Count() * kSecondWindows >= Policy::kMostProbes * Length(rise.range);
    return !searched.minor || lasts || rise.test.height >= Policy::kMinorHeight ||
           (rise.gain() >= Policy::kGreatRise && Length(rise.range) >= Policy::kLull);
  }
  // Any culprit would show. So a few failures that have none are usual ones, close together.
  if (!rise.culprit && Length(rise.range) <= Policy::kLull &&
      rise.gauge.ShareIn(rise.usual).hits > 0 &&
      rise.gauge.Harmed(rise.now, rise.usual) < 2 * Policy::kLeastHarmed)
    return false;
  // It is no news that a scanner is refused more often when it asks more often.
  const bool many_more = rise.kind == Incident::Kind::kFailures && rise.come_more_often() &&
                         rise.gain() >= Policy::kPartialOutage;
  return many_more || (rise.from_the_start && rise.needs_no_calm()) ||
         SurpriseByEndpoint(series, rise) >= Policy::kFailuresBar;
}

void AddHangs(const Series& series, const Search& search, std::vector<Incident>& signs) {
  for (const OpenRequests& open : series.open) {
    const std::optional<Incident> hang = HangOf(series, open, search.percentile);
    if (!hang) continue;
    // Requests that ran out of time at the back of its queue have no culprit of their own.
    std::erase_if(signs, [&](const Incident& sign) {
      const auto is_its = [&](const Place& back) {
        return sign.culprit == CulpritKey::OfTime({.route = back.tier, .kind = back.kind});
      };
      return sign.kind == Incident::Kind::kSlow && sign.traffic.entry == hang->traffic.entry &&
             !sign.ended && sign.lasted().begin + Policy::kLongestLull >= open.start &&
             std::ranges::any_of(open.hang.back, is_its);
    });
    signs.push_back(*hang);
  }
}

std::vector<Incident> FindSigns(const Series& series, const Search& search) {
  std::vector<Incident> found;
  Sights sights(series);
  for (const Searched& searched : TrafficsOf(series.total, search)) {
    const Tracks tracks(series, [&](const Scale& scale) { return scale.Of(searched.traffic); });
    const size_t known = found.size();
    for (const Gauge& gauge : tracks.Gauges(search)) {
      for (Incident& rise : tracks.Rises(gauge, search, searched.searches)) {
        rise.traffic = searched.traffic;
        if (rise.kind == Incident::Kind::kDip ||
            (HasABaseline(rise) && Matters(series, searched, rise) &&
             !IsOnlyItsEnd(rise, tracks.Over(rise.range.begin), search))) {
          found.push_back(std::move(rise));
        }
      }
    }
    for (Incident& rise :
         CulpritsRises(tracks, searched, search, std::span(found).subspan(known), sights)) {
      if ((!rise.of_failures() || Matters(series, searched, rise)) &&
          !IsOnlyItsEnd(rise, tracks.Over(rise.range.begin), search))
        found.push_back(std::move(rise));
    }
  }
  if (search.sites) std::ranges::move(LocalRises(series, search), std::back_inserter(found));
  std::ranges::move(Stops(series, search), std::back_inserter(found));
  std::ranges::stable_sort(found, {}, &Incident::began);
  return found;
}

}  // namespace stitch
