#include "cluster/results/store/retention.h"

#include <algorithm>
#include <cmath>

#include "cluster/results/store/overlays.h"
#include "query/answers/thinning.h"

namespace stitch::results {
namespace {

// Shares of the limit. The rest is room for the steps that are stored before a floor rises.
constexpr double kFinalShare = 0.75;
constexpr double kPreviewShare = 0.125;
constexpr double kKeptShare = 0.45;  // Of the final share: this, and what graphs do not need.
// Of the room for kept results. Those that are not thinned may always have the least share, and
// leave the rest of the most to those that are, since thinning takes time.
constexpr double kLeastUnthinnedShare = 0.5;
constexpr double kMostUnthinnedShare = 0.85;
// Of the limit. Kept results may pass their room by this while they wait to be thinned.
constexpr double kThinningLeeway = 0.1;
// Thinning that has made no step for so long is stuck.
constexpr Nanos kThinningPatience = 120 * kSecond;

// Of the limit. It takes the final share to four fifths.
constexpr double kLeeway = 1.0 / 15;
// So many bytes of new results take back one of it.
constexpr uint64_t kLeewayPace = 4;

constexpr Nanos kRoomPeriod = 120 * kSecond;
// Deleting below this would free too little to let ingest go on.
constexpr uint64_t kLeastAllowance = 512 << 20;

using Filter = std::function<bool(const SegmentInfo&)>;

struct Cut {
  Window floor = 0;
  uint64_t bytes = 0;  // Of what stays.
  Nanos written = 0;   // The latest of what goes.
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
      cut.written = info.written;
      break;
    }
    cut.bytes += info.bytes;
  }
  return cut;
}

double BytesOf(std::span<const SegmentInfo> segments, const Filter& chosen) {
  uint64_t bytes = 0;
  for (const SegmentInfo& info : segments) bytes += chosen(info) ? info.bytes : 0;
  return static_cast<double>(bytes);
}

bool Counts(const SegmentInfo& info, const Needs& needs) {
  return needs.Any(info.series, info.windows);
}

// Whether this seal or a later one may yet make some of it final, or have it read for a join.
bool Awaited(const SegmentInfo& info, const wire::Catalog& sealed) {
  const auto wrote = [&](const wire::Era& era) {
    return (era.id() == info.series.era || LooseEraOf(era.id()) == info.series.era) &&
           info.windows.end > era.windows().begin();
  };
  const bool expired =
      info.windows.end <= (info.series.category == Category::kGraphs ? sealed.floors().graphs()
                                                                     : sealed.floors().kept());
  return (info.seal > sealed.version() && !expired) || std::ranges::any_of(sealed.running(), wrote);
}

Filter FinalOf(const Needs& needs, bool graphs) {
  return [&needs, graphs](const SegmentInfo& info) {
    return !info.series.provisional && info.series.category != Category::kResidue &&
           (info.series.category == Category::kGraphs) == graphs && Counts(info, needs);
  };
}

// The kept results up to the last that is thinned, or those after it.
Filter KeptOf(const Needs& needs, const wire::Catalog& sealed, bool thinned) {
  return [kept = FinalOf(needs, false), end = sealed.thinned().end(), thinned](const auto& info) {
    return kept(info) && (info.windows.end <= end) == thinned;
  };
}

// In bytes a nanosecond, over that part of `windows` which they reach into.
double RateOf(std::span<const SegmentInfo> segments, const Filter& chosen,
              const wire::Catalog& sealed, WindowRange windows = {0, INT64_MAX}) {
  double bytes = 0;
  const Window end = std::min(EndOf(sealed), windows.end);
  Window first = end;
  for (const SegmentInfo& info : segments) {
    if (!chosen(info)) continue;
    const auto [from, to] = info.windows;
    bytes += 1.0 * info.bytes * (to - std::max(from, windows.begin)) / (to - from);
    first = std::min(first, std::max({info.windows.begin, sealed.data_from() - 1, windows.begin}));
  }
  return bytes / static_cast<double>(StartOf(end - first) + 1);
}

double KeptRoom(double graphs, double limit) {
  // Files go whole, so graphs outlive their age a little.
  return std::max(limit * kKeptShare, limit * kFinalShare - 1.25 * graphs);
}

// The bytes that final results may take.
struct Rooms {
  Rooms(std::span<const SegmentInfo> segments, const Catalogs& catalogs, const Needs& needs,
        uint64_t limit, const NodeOptions& options) {
    const auto bytes = static_cast<double>(limit);
    const Filter graphs = FinalOf(needs, true);
    const double at_their_age =
        RateOf(segments, graphs, catalogs.sealed) * static_cast<double>(options.keep_graphs);
    kept = KeptRoom(std::min(at_their_age, BytesOf(segments, graphs)), bytes);
    all = bytes * kFinalShare;
  }

  double kept = 0;
  double all = 0;  // Graphs have what the kept leave of this.
};

// The window before which results must be thinned for the kept to stay within `room`, or 0. They
// are thinned in large parts, so it may be later than the room alone asks.
Window ThinForRoom(std::span<const SegmentInfo> segments, const wire::Catalog& sealed,
                   const Needs& needs, double room) {
  const double thinned = BytesOf(segments, KeptOf(needs, sealed, true));
  const auto leaving = [&](double bytes) {
    return KeepLatest(segments, KeptOf(needs, sealed, false), bytes).floor;
  };
  const Window least =
      leaving(std::max(room * kLeastUnthinnedShare, room * kMostUnthinnedShare - thinned));
  const Window most = std::min(leaving(room * kLeastUnthinnedShare / 2), EndOf(sealed) - 1);
  const Window before = RoundDown(std::min(least + kThinnedAtOnce - 1, most), kThinnedAtOnce);
  return before > Thinnable(sealed).begin && before <= Thinnable(sealed).end ? before : 0;
}

uint64_t ShareOfRoom(uint64_t room) {
  // The log needs the rest.
  return std::max(room / 5 * 3, kLeastAllowance);
}

}  // namespace

void Allowance::Observe(uint64_t used, uint64_t free, Nanos steady, uint64_t final) {
  if (!period_began_) held_ = std::llround(static_cast<double>(final) / kFinalShare);
  // With a margin, since neither kind may use all of the final share.
  held_ = std::min(configured_, std::max(held_, std::min(ShareOfRoom(used + free), final / 3 * 5)));
  // One reading cannot tell whether a shortage will pass, so at first all that is stored has room.
  if (!period_began_) room_ = std::llround(static_cast<double>(used) / kFinalShare) / 3 * 5 + free;
  if (!period_began_ || steady - *period_began_ >= kRoomPeriod) {
    room_before_ = std::exchange(room_, 0);
    period_began_ = steady;
  }
  room_ = std::max(room_, used + free);
}

uint64_t Allowance::Share() const {
  return period_began_ ? ShareOfRoom(std::max(room_, room_before_)) : configured_;
}

uint64_t Allowance::limit() const { return std::min(configured_, std::max(Share(), held_)); }

void Allowance::Stretch() { leeway_ = std::llround(static_cast<double>(limit()) * kLeeway); }

void Allowance::NoteNewResults(uint64_t bytes) {
  leeway_ -= std::min(leeway_, bytes / kLeewayPace);
}

void Reprieve::Observe(uint64_t kept, const wire::Catalog& sealed, Nanos steady) {
  const Window end = sealed.thinned().end();
  // Nothing is thinned before an upgrade's first seal.
  if (std::exchange(thinned_before_, end) != end || sealed.release() != kClusterFormat)
    moved_at_ = steady;
  bytes_ = steady - moved_at_ < kThinningPatience ? std::min(bytes_, kept) : 0;
}

uint64_t KeptBytes(std::span<const SegmentInfo> segments, const Catalogs& catalogs) {
  const Needs needs(catalogs);
  return std::llround(BytesOf(segments, FinalOf(needs, false)));
}

uint64_t FinalBytes(std::span<const SegmentInfo> segments, const Catalogs& catalogs) {
  const Needs needs(catalogs);
  return std::llround(BytesOf(segments, FinalOf(needs, false)) +
                      BytesOf(segments, FinalOf(needs, true)));
}

wire::Floors WantedFloors(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                          uint64_t limit, const NodeOptions& options, Cutoffs cutoffs,
                          uint64_t spared) {
  const Needs needs(catalogs);
  const Rooms rooms(segments, catalogs, needs, limit, options);
  const Window thin = ThinForRoom(segments, catalogs.sealed, needs, rooms.kept);
  const bool thins = thin != 0 || catalogs.sealed.release() != kClusterFormat;
  const double room = thins ? std::max(rooms.kept, static_cast<double>(spared)) +
                                  static_cast<double>(limit) * kThinningLeeway
                            : rooms.kept;
  const Cut kept = KeepLatest(segments, FinalOf(needs, false), room, cutoffs.summaries);
  const Cut graphs =
      KeepLatest(segments, FinalOf(needs, true),
                 rooms.all - std::min(static_cast<double>(kept.bytes), rooms.kept), cutoffs.graphs);
  wire::Floors floors;
  floors.set_kept(kept.floor);
  // What is thinned has no graphs.
  floors.set_graphs(std::max(graphs.floor, thin));
  return floors;
}

Thinning WantedThinning(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                        uint64_t limit, const NodeOptions& options, Cutoffs cutoffs) {
  const Needs needs(catalogs);
  const double room = Rooms(segments, catalogs, needs, limit, options).kept;
  const Filter whole = KeptOf(needs, catalogs.sealed, false);
  const Cut old = KeepLatest(segments, whole, INFINITY, cutoffs.thin);
  Thinning thinning{ThinForRoom(segments, catalogs.sealed, needs, room)};
  if (thinning.before <= old.floor) return {old.floor, old.written};
  // A new stitcher may hold none of them. They are then older than any that it has.
  Nanos first_written = kNoLimit;
  for (const SegmentInfo& info : segments) {
    if (!whole(info)) continue;
    first_written = std::min(first_written, info.written);
    if (info.windows.begin < thinning.before)
      thinning.written = std::max(thinning.written, info.written);
  }
  thinning.written = std::max(thinning.written, first_written);
  return thinning;
}

wire::Survey::Fullness FullnessOf(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                                  uint64_t limit, const NodeOptions& options) {
  const Needs needs(catalogs);
  const Rooms rooms(segments, catalogs, needs, limit, options);
  const double kept = BytesOf(segments, FinalOf(needs, false));
  const double all = kept + BytesOf(segments, FinalOf(needs, true));
  const auto percent = [](double bytes, double room) {
    return static_cast<uint32_t>(std::min(100 * bytes / std::max(room, 1.0), 1e6));
  };
  wire::Survey::Fullness fullness;
  fullness.set_graphs(percent(all, rooms.all));
  fullness.set_kept(std::max(percent(kept, rooms.kept), fullness.graphs()));
  return fullness;
}

Forecast ForecastOf(std::span<const SegmentInfo> segments, const Catalogs& catalogs, uint64_t limit,
                    const NodeOptions& options) {
  const Needs needs(catalogs);
  const auto lasts = [](double room, double rate, Nanos most) {
    return room >= rate * static_cast<double>(most) ? most : static_cast<Nanos>(room / rate);
  };
  const auto bytes = static_cast<double>(limit);
  const double graphs = RateOf(segments, FinalOf(needs, true), catalogs.sealed);
  const wire::Catalog& sealed = catalogs.sealed;
  const Window thinned_before = sealed.thinned().end();
  const double whole =
      RateOf(segments, KeptOf(needs, sealed, false), sealed, {thinned_before, INT64_MAX});
  const double thin = RateOf(segments, KeptOf(needs, sealed, true), sealed, {0, thinned_before});
  const double room = KeptRoom(graphs * static_cast<double>(options.keep_graphs), bytes);
  const bool thins = sealed.has_thinned();
  const Nanos unthinned = thins ? lasts(room * kLeastUnthinnedShare, whole,
                                        std::min(options.thin_after, options.keep_summaries))
                                : lasts(room, whole, options.keep_summaries);
  double used = whole * static_cast<double>(unthinned);
  const Nanos thinned = thins ? lasts(room - used, thin, options.keep_summaries - unthinned) : 0;
  used += thin * static_cast<double>(thinned);
  const Nanos summaries = unthinned + thinned;
  const double left = bytes * kFinalShare - used;
  return {lasts(std::max(left, 0.0), graphs, std::min(options.keep_graphs, summaries)), summaries};
}

void Sweep(BlockStore& store, const Catalogs& catalogs, uint64_t limit) {
  const std::vector<SegmentInfo> segments = store.Segments();
  const Window stored_before = EndOf(catalogs.sealed);
  const double room = kPreviewShare * static_cast<double>(limit);
  const Cut shown =
      KeepLatest(segments, [](const auto& info) { return info.series.shown(); }, room);
  const Cut others = KeepLatest(
      segments, [](const auto& info) { return info.series.provisional && !info.series.shown(); },
      room - static_cast<double>(shown.bytes));
  const Needs needs(catalogs);
  store.RemoveIf([&](const SegmentInfo& info) {
    if (!info.series.provisional) return !Counts(info, needs) && !Awaited(info, catalogs.sealed);
    return info.windows.end <=
           std::max((info.series.shown() ? shown : others).floor, stored_before);
  });
}

}  // namespace stitch::results
