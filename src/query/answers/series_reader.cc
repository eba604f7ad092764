#include "query/answers/series_reader.h"

#include <ranges>

#include "analysis/detect/rises.h"
#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

constexpr Window kLongestSpan = 32768;
constexpr size_t kSummariesAtOnce = 32;
constexpr Window kFirstBlocks = 4;  // Of the results, which are read again in shorter ones.

Window SpanFor(const Asked& asked) {
  if (!asked.range) return 1;
  const Window range = Length(*asked.range);
  const Window baseline = asked.baseline ? Length(*asked.baseline) : range;
  Window span = 1;
  for (; span < kLongestSpan; span *= kSpanFactor) {
    const bool few = std::min(range, baseline) < Policy::kLeastPeriodBlocks * kSpanFactor * span;
    if (std::max(range, baseline) <= span * Policy::kRangeBlocks * (few ? 2 * kSpanFactor : 1))
      break;
  }
  return span;
}

}  // namespace

SeriesReader::SeriesReader(Results& results, const Extent& extent, const Asked& asked)
    : results_(results),
      extent_(extent),
      searching_(!asked.range && !(asked.baseline && extent.live)),
      search_{.traffic = asked.traffic,
              .among = asked.among,
              .percentile = asked.percentile,
              .baseline = asked.baseline,
              .sites = !asked.traffic.endpoint && asked.tier.empty() && asked.host.empty(),
              .cut_off = searching_ && !extent.live,
              .of_now = searching_ && extent.live} {
  const auto [first, end] = extent.windows;
  const Window latest = extent.live ? kMinuteWindows : Policy::kLongestScan;
  WindowRange& range = search_.range;
  range = asked.range.value_or(WindowRange{std::max(first, end - latest), end});
  if (asked.baseline && !asked.range && asked.baseline->end < end)
    range.begin = std::max(range.begin, asked.baseline->end);
  const bool looks_back = !asked.baseline && (asked.range || extent.live);
  const Window horizon =
      std::max(first, range.begin - (looks_back ? std::max(Policy::kLookBack, Length(range)) : 0));

  ReadScales(asked, horizon);
  if (watch_.left_out_any()) {
    // Again, with the endpoints that matter most.
    const Summary last = results.Summarize(Common(range, {range.end - kOpenWindows, range.end}));
    std::set<std::string_view> wanted = {asked.traffic.endpoint.value_or("")};
    for (const OpenWait& wait : last.Read({""}).open) wanted.insert(wait.owner.endpoint);
    EntryLatencies all;
    for (const WindowRange read : series_.main().read) all += HeadsOf(results, read, AnyEndpoint);
    watch_ = EndpointWatch(all.Only({}), wanted);
    ReadScales(asked, horizon);
  }
  series_.total = series_.main().SumOver({0, INT64_MAX});
  const Scale* with_sites = series_.ShortestWithSites(range);
  if (!asked.traffic.entry) search_.front = {asked.front, !asked.front.empty()};
  if (!asked.traffic.entry && asked.front.empty() && search_.sites && with_sites != nullptr)
    search_.front = FrontOf(series_.total, with_sites->blocks);
  // A late host holds back the seal, but not the other hosts' results.
  if (extent.live && range.end >= end && range.begin < end)
    series_.heard_until = std::max(extent.stored_before(), end - kOpenWindows);
}

void SeriesReader::ReadScales(const Asked& asked, Window horizon) {
  const WindowRange range = search_.range;
  series_ = {};
  infos_.clear();
  for (Window span = 1; span < SpanFor(asked) && !asked.baseline; span *= kSpanFactor)
    series_.scales.emplace_back(span);
  series_.main_scale = series_.scales.size();
  Scale& main = series_.scales.emplace_back(SpanFor(asked));
  const Window cut = main.span == 1 ? horizon : range.begin;
  Plan plan = {{&main, {horizon, cut}}, {&main, {cut, range.end}}};
  if (const auto& baseline = asked.baseline) {
    plan.emplace_back(&main, Common(*baseline, {0, range.begin}));
    plan.emplace_back(&main, Common(*baseline, {range.end, INT64_MAX}));
  }
  PlanLonger(horizon, plan);
  for (Scale& scale : series_.scales | std::views::take(series_.main_scale)) {
    const Window begin = (range.end / scale.span - 2 * Policy::kRangeBlocks) * scale.span;
    plan.push_back({&scale, {std::max(horizon, begin), range.end}});
  }
  Read(std::move(plan));
  if (!searching_ && !asked.baseline && main.BusyWindowsIn({horizon, range.begin}) == 0) {
    sought_ = range.end + kMinuteWindows;
    Read({{&main, {range.end, std::min(extent_.windows.end, sought_)}}});
  }
}

// All that the main scale has may be one incident. So ever longer stretches are read in ever longer
// blocks.
void SeriesReader::PlanLonger(Window horizon, Plan& plan) {
  const Window first = extent_.windows.begin;
  const Window end = search_.range.end;
  Window reached = search_.baseline ? first : std::min(horizon, end);
  for (Window span = series_.main().span * kSpanFactor; span <= kLongestSpan; span *= kSpanFactor) {
    const Window begin = std::max(first, (end / span - Policy::kPastBlocks) * span);
    if (begin < reached) {
      plan.push_back({&series_.scales.emplace_back(span), {reached = begin, end}});
    } else if (span == kSpanFactor) {
      Scale& scale = series_.scales.emplace_back(span);
      for (const auto& [main, range] : Plan(plan)) plan.emplace_back(&scale, range);
    }
  }
  if (search_.baseline || reached > first || horizon <= first) return;
  for (Window span = series_.scales.back().span; span > 1; span /= kSpanFactor) {
    plan.push_back({&series_.start.emplace_back(span / kSpanFactor),
                    {first, std::min((first / span + kFirstBlocks) * span, end)}});
  }
}

void SeriesReader::Read(Plan plan) {
  std::erase_if(plan, [](const auto& each) { return Length(each.second) <= 0; });
  std::vector<WindowRange> ranges;
  std::vector<Window> spans;
  for (const auto& [scale, range] : plan) {
    ranges.push_back(range);
    spans.push_back(scale->span);
  }
  auto totals =
      results_.TotalsEach(ranges, spans, std::bind_front(&EndpointWatch::Admits, &watch_));
  for (size_t i = 0; i < plan.size(); ++i) {
    Scale& scale = *plan[i].first;
    scale.read.push_back(ranges[i]);
    scale.from = std::min(scale.from, ranges[i].begin);
    for (WindowInfo& info : std::exchange(totals[i], {})) {
      Sites sites = info.head.latencies.TakeSites();
      scale.blocks.push_back({Common({info.window, info.window + scale.span}, ranges[i]),
                              std::move(info.head.latencies),
                              scale.span > 1 ? std::move(sites) : Sites()});
      if (&scale == &series_.main() && Meet(ranges[i], search_.range))
        infos_.push_back(std::move(info));
    }
    const auto begin = [](const Scale::Block& block) { return block.windows.begin; };
    if (!std::ranges::is_sorted(scale.blocks, {}, begin))
      std::ranges::sort(scale.blocks, {}, begin);
  }
}

const Scale& SeriesReader::CloseUp(WindowRange range, Window span) {
  range = Common(range, {extent_.windows.begin, search_.range.end});
  const Scale* known = series_.ShortestOver(range);
  if (known != nullptr && known->span == span) return *known;
  Read({{&series_.closeups.emplace_back(span), range}});
  return series_.closeups.back();
}

// A site's blocks of one window are read only here, and are not kept.
void SeriesReader::SharpenAtSite(Incident& rise) {
  if (rise.precision != kSpanFactor || !rise.of_failures() || rise.from_the_start) return;
  std::vector<WindowRange> ranges = {Common(AroundItsStart(rise), extent_.windows)};
  if (rise.ended == rise.range.end)
    ranges.push_back({rise.range.end - kSpanFactor, rise.range.end});
  auto totals = results_.TotalsEach(ranges, std::vector<Window>(ranges.size(), 1),
                                    std::bind_front(&EndpointWatch::Admits, &watch_));
  std::array<Timeline, 2> blocks;
  for (size_t i = 0; i < totals.size(); ++i) {
    for (WindowInfo& info : totals[i]) {
      AddBlock({info.window, info.window + 1},
               info.head.latencies.TakeSites().Of(std::vector{*rise.site})[0], blocks[i]);
    }
  }
  if (!blocks[0].empty()) Redate(rise, blocks[0], 1);
  if (!blocks[1].empty() && Length(rise.range) > kSpanFactor)
    rise.ended = rise.range.end -= kSpanFactor;
  RedateEnd(rise, blocks[1], ranges.back().end);
  Read({{&series_.closeups.emplace_back(kSpanFactor), rise.range}});
  const Timeline during = series_.closeups.back().At(*rise.site, rise.range);
  if (!during.empty()) rise.now = SumOf(during);
}

void SeriesReader::Sharpen(Incident& rise) {
  if (rise.site) return SharpenAtSite(rise);
  while (rise.precision > 1 && rise.began) {
    const Window span = rise.precision / kSpanFactor;
    Redate(rise, CloseUp(AroundItsStart(rise), span).Of(rise.traffic), span);
  }
  if (rise.ended != rise.range.end) return;
  const Scale* known = series_.ShortestOver({rise.range.end - 1, rise.range.end});
  for (Window span = known != nullptr ? known->span : 1; span > 1; span /= kSpanFactor) {
    const WindowRange around = {rise.range.end - span, rise.range.end + span};
    RedateEnd(rise, BlocksIn(CloseUp(around, span / kSpanFactor).Of(rise.traffic), around),
              rise.range.end);
  }
}

void SeriesReader::SharpenStop(Incident& stop) {
  const auto traffic_in = [&](WindowRange range, Window span) {
    const Timeline timeline = CloseUp(range, span).Of(stop.traffic);
    const TimeBlocks blocks = BlocksIn(timeline, range);
    return blocks.empty() ? range : WindowsOf(blocks);
  };
  auto& [begin, end] = stop.range;
  const Scale* known = series_.ShortestOver({begin - 1, begin});
  for (Window span = std::max(stop.precision, known != nullptr ? known->span : 1); span > 1;
       span /= kSpanFactor) {
    begin = traffic_in({(begin - 1) / span * span, begin}, span / kSpanFactor).end;
    if (stop.ended) end = traffic_in({end, end + span}, span / kSpanFactor).begin;
  }
  std::tie(stop.began, stop.precision) = std::pair(begin, 1);
  if (stop.ended) stop.ended = end;
}

bool SeriesReader::AddCulpritsAround(std::span<const Incident> signs) {
  std::vector<Scale::Block*> blocks;
  for (Scale& scale : series_.scales) {
    for (Scale::Block& block : scale.blocks) {
      const auto lacks_them = [&](const Incident& sign) {
        if (!sign.test.is_rise() || sign.site || sign.precision != scale.span ||
            !Meet(block.windows, {std::min(sign.baseline.begin, sign.range.begin),
                                  sign.range.end + 2 * Policy::kLongestLull * scale.span}))
          return false;
        const CulpritCounts* culprits =
            block.latencies.CulpritsOf({sign.traffic.entry, {}, sign.traffic.origin});
        return culprits != nullptr && culprits->requests() == 0;
      };
      if (!Meet(block.windows, extent_.thinned) && std::ranges::any_of(signs, lacks_them))
        blocks.push_back(&block);
    }
  }
  if (std::ssize(blocks) > 2 * Policy::kRangeBlocks) return false;
  for (auto next = blocks.begin(); next != blocks.end();) {
    std::vector<WindowRange> ranges;
    for (auto at = next; at != blocks.end() && ranges.size() < kSummariesAtOnce; ++at)
      ranges.push_back((*at)->windows);
    for (const Summary& summary : results_.SummarizeEach(ranges))
      (*next++)->latencies.SetCulprits(summary);
  }
  return !blocks.empty();
}

uint64_t SeriesReader::LostEventsIn(WindowRange range) const {
  uint64_t lost = 0;
  for (const WindowInfo& info : infos_) {
    if (Meet({info.window, info.window + series_.main().span}, range))
      lost += LostEvents(info.head.ledger.lost);
  }
  return lost;
}

std::vector<std::string> SeriesReader::WaitingFor(WindowRange range) {
  if (series_.main().span > 1 && !provisional_) {
    ForEachWindow(results_, Common(search_.range, {extent_.stored_before(), INT64_MAX}),
                  [&infos = provisional_.emplace()](WindowInfo& info) {
                    infos.push_back({.window = info.window, .waiting_for = info.waiting_for});
                    return true;
                  });
  }
  absl::flat_hash_set<std::string_view> hosts;
  for (const WindowInfo& info : provisional_ ? *provisional_ : infos_) {
    if (info.window >= range.begin && info.window < range.end)
      hosts.insert(info.waiting_for.begin(), info.waiting_for.end());
  }
  std::vector<std::string> sorted(hosts.begin(), hosts.end());
  std::ranges::sort(sorted);
  return sorted;
}

}  // namespace stitch
