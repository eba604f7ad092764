#include "analysis/detect/series.h"

#include "analysis/detect/policy.h"

namespace stitch {
namespace {

uint64_t EndpointBits(const EntryLatencies& latencies, const Traffic& traffic) {
  if (traffic.endpoint) return 1;
  uint64_t bits = 0;
  for (const EntryLatencies::Entry& entry : latencies.EntriesOf(traffic)) {
    if (traffic.entry.value_or(entry.name) != entry.name) continue;
    for (const auto& endpoint : entry.endpoints) bits |= uint64_t{1} << endpoint.id % 64;
  }
  return bits;
}

// Requests count where they end, but a stall is evidence in each block that it lasted.
Window StalledBlocks(const Histogram& latencies, TimeBlocks before, Window begin, Window span) {
  if (before.empty()) return 0;
  const double count = latencies.Count();
  // Several have waited far longer than any others, whatever else went on meanwhile.
  const Nanos several =
      count < Policy::kSeveralHung
          ? 0
          : latencies.Percentile(100 - 100 * (Policy::kSeveralHung - 0.5) / count);
  if (several >= Policy::kPlainHang) {
    const Window from = begin - WindowOf(several);
    const auto as_slow = [&](const TimeBlock& block) {
      return Policy::kFarLonger * block.outcomes.slowest > several;
    };
    if (from > before[0].windows.begin + Policy::kLull &&
        std::ranges::none_of(BlocksIn(before, {from - Policy::kLookBack, begin}), as_slow))
      return (begin - from) / span;
  }
  // Requests come evenly during a stall, so the middle one waits for half of it. One slow request
  // of sparse traffic is no stall. But a few clients that each await their reply send no more.
  const Nanos middle = latencies.Percentile(50);
  const Window waited =
      std::min(begin - before.back().windows.end, WindowOf(std::max(2 * middle, several)));
  const Window missed = std::max(middle, several) < Policy::kPlainHang
                            ? 0
                            : waited * std::ssize(before) / Length(WindowsOf(before));
  return std::min(waited / span, std::max(missed, static_cast<Window>(count / 2)));
}

}  // namespace

Timeline Scale::Of(const Traffic& traffic) const {
  Timeline timeline;
  for (const Block& block : blocks) {
    Outcomes outcomes = block.latencies.OutcomesOf(traffic);
    if (outcomes.histogram.Count() == 0) continue;
    const Window stalled = StalledBlocks(outcomes.histogram, timeline, block.windows.begin, span);
    const CulpritCounts* culprits = block.latencies.CulpritsOf(traffic);
    timeline.push_back({block.windows, std::move(outcomes), EndpointBits(block.latencies, traffic),
                        stalled,
                        culprits != nullptr && culprits->requests() > 0 ? culprits : nullptr});
  }
  return timeline;
}

Timeline Scale::At(const Site& site, WindowRange range) const {
  Timeline timeline;
  for (const Block& block : blocks) {
    if (!Meet(block.windows, range)) continue;
    AddBlock(block.windows, block.sites.Of(std::vector{site})[0], timeline);
  }
  return timeline;
}

void AddBlock(WindowRange windows, const SiteCounts& counts, Timeline& timeline) {
  Outcomes outcomes{counts, counts.Spread()};
  outcomes.slowest = outcomes.histogram.Percentile(100, counts.slowest);
  if (outcomes.histogram.Count() > 0) timeline.push_back({windows, std::move(outcomes), 1});
}

bool Scale::Covers(WindowRange range) const {
  Window covered = 0;
  for (const WindowRange each : read) covered += Length(Common(each, range));
  return covered == Length(range);
}

EntryLatencies Scale::SumOver(WindowRange range) const {
  EntryLatencies sum;
  for (const Block& block : blocks) {
    if (Meet(block.windows, range)) sum += block.latencies;
  }
  return sum;
}

Window Scale::StallBefore(WindowRange range) const {
  Timeline ended = Of(kAllTraffic);
  std::erase_if(ended, [](const auto& block) { return block.outcomes.histogram.Count() == 0; });
  const TimeBlocks own = BlocksIn(ended, range);
  if (own.empty()) return 0;
  const Window first = own.front().windows.begin;
  const WindowRange waited = {first - own.front().outcomes.slowest / kWindowLength, first};
  Window silent = 0;
  for (const WindowRange each : read) silent += Length(Common(each, waited));
  // What was not read is taken to be as silent as the range's end.
  silent += std::clamp<Window>(range.end - own.back().windows.end, 0, Length(waited) - silent);
  for (const auto& block : ended) silent -= Length(Common(block.windows, waited));
  // Requests that all take long also stopped coming long before the end.
  // Those that are turned down take no time.
  const Outcomes& last = own.back().outcomes;
  const double quick = 100.0 * (last.refused + last.failed - last.dropped) / last.histogram.Count();
  const Nanos least = last.histogram.Percentile(quick + 50.0 / last.histogram.Count());
  return std::max<Window>(silent - least / kWindowLength, 0);
}

Window Scale::BusyWindowsIn(WindowRange range) const {
  WindowRange busy{range.end, range.begin};
  for (const auto& [windows, latencies, sites] : blocks) {
    const auto has = [&](Origin origin) { return !latencies.entries(origin).empty(); };
    if (windows.begin >= range.begin && windows.begin < range.end &&
        std::ranges::any_of(kAllOrigins, has)) {
      busy = {std::min(busy.begin, windows.begin), windows.end};
    }
  }
  return std::max<Window>(Length(busy), 0);
}

const Scale* Series::ShortestOver(WindowRange range, Window least_span) const {
  const Scale* shortest = nullptr;
  for (const auto* list : {&scales, &start, &closeups}) {
    for (const Scale& each : *list) {
      if (each.span >= least_span && each.Covers(range) &&
          (shortest == nullptr || each.span < shortest->span))
        shortest = &each;
    }
  }
  return shortest;
}

}  // namespace stitch
