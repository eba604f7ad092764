#include "cluster/results/store/retention.h"

#include <algorithm>

namespace stitch::results {
namespace {

// Shares of the limit. The rest is room for the steps that are stored before a floor rises.
constexpr double kFinalShare = 0.75;
constexpr double kKeptShare = 0.45;  // Of the final share: this, and what graphs do not need.
// Provisional results may always have the least share. Beyond it they take the place of the oldest
// graphs, as they would once they are final, and those begin to give way at half of it.
constexpr double kLeastProvisionalShare = 0.125;
constexpr double kMostProvisionalShare = 0.4;
constexpr double kMostLoanShare = 0.4;

constexpr Nanos kNamedWithin = 15 * kSecond;
constexpr Nanos kRoomPeriod = 120 * kSecond;
// Deleting below this would free too little to let ingest go on.
constexpr uint64_t kLeastAllowance = 512 << 20;

using Filter = std::function<bool(const SegmentInfo&)>;

struct Cut {
  Window floor = 0;
  uint64_t bytes = 0;  // Of what stays.
};

// Keeps the latest windows of the chosen segments that fit `room` and were written since `oldest`.
Cut KeepLatest(std::span<const SegmentInfo> segments, const Filter& chosen, double room,
               Nanos oldest = 0) {
  std::vector<SegmentInfo> latest;
  std::ranges::copy_if(segments, std::back_inserter(latest), chosen);
  std::ranges::sort(latest, std::greater(), [](const auto& info) { return info.windows.end; });
  Cut cut;
  for (const SegmentInfo& info : latest) {
    if (static_cast<double>(cut.bytes + info.bytes) > room || info.written < oldest) {
      cut.floor = info.windows.end;
      break;
    }
    cut.bytes += info.bytes;
  }
  return cut;
}

double BytesOf(std::span<const SegmentInfo> segments, bool provisional) {
  uint64_t bytes = 0;
  for (const SegmentInfo& info : segments) {
    if (info.series.provisional == provisional) bytes += info.bytes;
  }
  return static_cast<double>(bytes);
}

bool Counts(const SegmentInfo& info, const Needs& needs) {
  return !Empty(Overlap(info.windows, needs.Of(info.series)));
}

// A provisional catalog's version is the time at which it was made. It names a block soon after
// that is written, or never.
bool Amended(const SegmentInfo& info, const wire::Catalog& provisional) {
  return static_cast<Nanos>(provisional.version()) - info.written > kNamedWithin &&
         info.windows.end <= EndOf(provisional) &&
         std::ranges::none_of(provisional.eras(), [&](const wire::Era& era) {
           return era.id() == info.series.era &&
                  !Empty(Overlap(FromWire(era.windows()), info.windows));
         });
}

Filter FinalOf(const Needs& needs, bool graphs) {
  return [&needs, graphs](const SegmentInfo& info) {
    return !info.series.provisional && info.series.category != Category::kResidue &&
           (info.series.category == Category::kGraphs) == graphs && Counts(info, needs);
  };
}

// In bytes a nanosecond.
double RateOf(std::span<const SegmentInfo> segments, const Filter& chosen,
              const wire::Catalog& sealed) {
  uint64_t bytes = 0;
  Window first = EndOf(sealed);
  for (const SegmentInfo& info : segments) {
    if (!chosen(info)) continue;
    bytes += info.bytes;
    first = std::min(first, std::max(info.windows.begin, sealed.data_from() - 1));
  }
  return static_cast<double>(bytes) / static_cast<double>(StartOf(EndOf(sealed) - first) + 1);
}

double KeptRoom(double graphs_rate, double limit, const NodeOptions& options) {
  // Files go whole, so graphs outlive their age a little.
  const double graphs = 1.25 * graphs_rate * static_cast<double>(options.keep_graphs);
  return std::max(limit * kKeptShare, limit * kFinalShare - graphs);
}

}  // namespace

void Allowance::Observe(uint64_t used, uint64_t free, Nanos steady) {
  if (!period_began_ || steady - *period_began_ >= kRoomPeriod) {
    room_before_ = std::exchange(room_, 0);
    period_began_ = steady;
  }
  room_ = std::max(room_, used + free);
}

uint64_t Allowance::limit() const {
  if (!period_began_) return configured_;
  // The log needs the rest.
  const uint64_t share = std::max(room_, room_before_) / 5 * 3;
  return std::min(configured_, std::max(share, kLeastAllowance));
}

uint64_t LoanToLogs(uint64_t limit, uint64_t wanted, uint64_t used) {
  const auto bytes = static_cast<double>(limit);
  const double free = bytes * (kFinalShare + kLeastProvisionalShare) - static_cast<double>(used);
  return std::min<uint64_t>(wanted, std::clamp(free, 0.0, bytes * kMostLoanShare));
}

wire::Floors WantedFloors(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                          uint64_t limit, const NodeOptions& options, Nanos now,
                          uint64_t logs_want) {
  const Needs needs(catalogs);
  const auto on = std::bind_front(FinalOf, std::cref(needs));
  const auto bytes = static_cast<double>(limit);
  const double room = KeptRoom(RateOf(segments, on(true), catalogs.sealed), bytes, options);
  const Cut kept = KeepLatest(segments, on(false), room, now - options.keep_summaries);
  const double lent = std::clamp(BytesOf(segments, true) / bytes - kLeastProvisionalShare / 2, 0.0,
                                 kMostProvisionalShare - kLeastProvisionalShare);
  const Cut graphs =
      KeepLatest(segments, on(true),
                 bytes * (kFinalShare - lent) -
                     static_cast<double>(kept.bytes + LoanToLogs(limit, logs_want, 0)),
                 now - options.keep_graphs);
  wire::Floors floors;
  floors.set_kept(kept.floor);
  floors.set_graphs(graphs.floor);
  return floors;
}

Forecast ForecastOf(std::span<const SegmentInfo> segments, const Catalogs& catalogs, uint64_t limit,
                    const NodeOptions& options) {
  const Needs needs(catalogs);
  const auto lasts = [](double room, double rate, Nanos most) {
    return room >= rate * static_cast<double>(most) ? most : static_cast<Nanos>(room / rate);
  };
  const auto bytes = static_cast<double>(limit);
  const double graphs = RateOf(segments, FinalOf(needs, true), catalogs.sealed);
  const double kept = RateOf(segments, FinalOf(needs, false), catalogs.sealed);
  const Nanos summaries = lasts(KeptRoom(graphs, bytes, options), kept, options.keep_summaries);
  const double left = bytes * kFinalShare - kept * static_cast<double>(summaries);
  return {lasts(std::max(left, 0.0), graphs, std::min(options.keep_graphs, summaries)), summaries};
}

void Sweep(BlockStore& store, const Catalogs& catalogs, uint64_t limit, uint64_t loan) {
  const std::vector<SegmentInfo> segments = store.Segments();
  const auto on = [](bool graphs) {
    return [graphs](const SegmentInfo& info) {
      return info.series.provisional && (info.series.category == Category::kGraphs) == graphs;
    };
  };
  const auto bytes = static_cast<double>(limit);
  const double room = std::clamp(bytes * (kFinalShare + kLeastProvisionalShare) -
                                     BytesOf(segments, false) - static_cast<double>(loan),
                                 bytes * kLeastProvisionalShare, bytes * kMostProvisionalShare);
  const Cut kept = KeepLatest(segments, on(false), room);
  const Cut graphs = KeepLatest(segments, on(true), room - static_cast<double>(kept.bytes));
  const Needs needs(catalogs);
  store.RemoveIf([&](const SegmentInfo& info) {
    if (!info.series.provisional) {
      return info.seal <= catalogs.sealed.version() && !Counts(info, needs);
    }
    const Window floor = (info.series.category == Category::kGraphs ? graphs : kept).floor;
    return info.windows.end <= std::max(floor, EndOf(catalogs.sealed)) ||
           Amended(info, catalogs.provisional);
  });
}

}  // namespace stitch::results
