#include "query/answers/timelines.h"

#include <algorithm>
#include <functional>

#include "query/answers/reading.h"
#include "query/answers/traffic_sums.h"

namespace stitch {
namespace {

bool BeginsIn(const Timelines::Block& block, WindowRange range) {
  return block.windows.begin >= range.begin && block.windows.begin < range.end;
}

uint64_t EndpointBits(const EntryLatencies& latencies, const Traffic& traffic) {
  if (traffic.endpoint) return 1;
  uint64_t bits = 0;
  for (const EntryLatencies::Entry& entry : latencies.entries()) {
    if (traffic.entry.value_or(entry.name) != entry.name) continue;
    for (const auto& endpoint : entry.endpoints) bits |= uint64_t{1} << endpoint.id % 64;
  }
  return bits;
}

// Requests come evenly during a stall, so the middle one waits for half of it. One slow request of
// sparse traffic is no stall.
Window StalledBlocks(const Histogram& latencies, Window gap, Window span) {
  if (gap < span) return 0;
  const Window waited = std::min(gap, WindowOf(2 * latencies.Percentile(50)));
  return std::min(waited / span, static_cast<Window>(latencies.Count() / 2));
}

}  // namespace

void Timelines::Read(WindowRange range) {
  if (range.begin >= range.end) return;
  read_.push_back(range);
  const auto add = [&](WindowInfo& info) {
    total_ += info.head.latencies;
    const WindowRange windows{std::max(info.window, range.begin),
                              std::min(info.window + span_, range.end)};
    blocks_.push_back({windows, std::move(info)});
    return true;
  };
  const auto watched = std::bind_front(&EndpointWatch::Admits, &watch_);
  if (span_ == 1) {
    ForEachWindow(results_, range, add, kFirstPart, watched);
  } else {
    std::vector<WindowInfo> totals = results_.Totals(range, span_, watched);
    std::ranges::for_each(totals, add);
  }
  const auto begin = [](const Block& block) { return block.windows.begin; };
  if (!std::ranges::is_sorted(blocks_, {}, begin)) std::ranges::sort(blocks_, {}, begin);
}

void Timelines::WatchAnew(const std::set<std::string_view>& first) {
  blocks_.clear();
  total_ = {};
  EntryLatencies all;
  for (const WindowRange range : read_) all += HeadsOf(results_, range, AnyEndpoint);
  watch_ = EndpointWatch(all, first);
  for (const WindowRange range : std::exchange(read_, {})) Read(range);
}

std::vector<Traffic> Timelines::Traffics(const Traffic& asked) const {
  std::vector<std::pair<uint64_t, Traffic>> counted;
  for (const EntryLatencies::Entry& entry : total_.entries()) {
    if (asked.entry.value_or(entry.name) != entry.name) continue;
    const uint64_t requests = entry.histogram.Count();
    if (!asked.endpoint) counted.push_back({requests, {entry.name}});
    for (const EntryLatencies::Endpoint& endpoint : entry.endpoints) {
      const uint64_t own = endpoint.histogram.Count();
      if (asked.endpoint ? IsCalled(endpoint.name, *asked.endpoint) : own < requests) {
        counted.push_back({own, {entry.name, endpoint.name}});
      }
    }
  }
  std::ranges::sort(counted, {}, [](const auto& each) {
    return std::tuple(each.second.endpoint.has_value(), ~each.first, each.second);
  });
  std::vector<Traffic> traffics;
  traffics.reserve(counted.size());
  for (const auto& [requests, traffic] : counted) traffics.push_back(traffic);
  return traffics;
}

Timeline Timelines::Of(const Traffic& traffic) const {
  Timeline timeline;
  for (const auto& [windows, info] : blocks_) {
    Outcomes outcomes = info.head.latencies.OutcomesOf(traffic);
    if (outcomes.histogram.Count() == 0) continue;
    const Window gap = timeline.empty() ? 0 : windows.begin - timeline.back().windows.end;
    const Window stalled = StalledBlocks(outcomes.histogram, gap, span_);
    timeline.push_back(
        {windows, std::move(outcomes), EndpointBits(info.head.latencies, traffic), stalled});
  }
  return timeline;
}

bool Timelines::HasRead(WindowRange range) const {
  Window read = 0;
  for (const WindowRange each : read_)
    read += std::max<Window>(std::min(each.end, range.end) - std::max(each.begin, range.begin), 0);
  return read == range.end - range.begin;
}

EntryLatencies Timelines::SumOver(WindowRange range) const {
  EntryLatencies sum;
  for (const auto& [windows, info] : blocks_) {
    if (windows.begin < range.end && range.begin < windows.end) sum += info.head.latencies;
  }
  return sum;
}

uint64_t Timelines::LostEventsIn(WindowRange range) const {
  uint64_t lost = 0;
  for (const Block& block : blocks_) {
    if (BeginsIn(block, range)) lost += LostEvents(block.info.head.ledger.lost);
  }
  return lost;
}

Window Timelines::BusyWindowsIn(WindowRange range) const {
  WindowRange busy{range.end, range.begin};
  for (const Block& block : blocks_) {
    if (!BeginsIn(block, range) || block.info.head.requests == 0) continue;
    busy = {std::min(busy.begin, block.windows.begin), block.windows.end};
  }
  return std::max<Window>(busy.end - busy.begin, 0);
}

}  // namespace stitch
