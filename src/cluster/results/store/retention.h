// What a node deletes, and what it asks the cluster to delete. Final results go only once a seal
// has raised a floor past them, so all nodes agree on what has expired.
#pragma once

#include <span>

#include "cluster/control/options.h"
#include "cluster/results/store/block_store.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// The bytes that results may take: the configured limit, or less on a file system that is too small
// for it. Space that others take counts only after minutes, and then only stops results growing.
class Allowance {
 public:
  explicit Allowance(uint64_t configured) : configured_(configured) {}

  // Of the bytes that results use, `final` are to keep their room.
  void Observe(uint64_t used, uint64_t free, Nanos steady, uint64_t final = 0);
  uint64_t limit() const;
  // Whether the limit is over the file system's share, for the sake of those.
  bool Outgrown() const { return held_ > Share(); }
  // Lets it fall to that share, which deletes final results.
  void Yield() { held_ = 0; }

  // Copies may pass the share of final results by a little, and must push nothing out. So the limit
  // that floors follow is stretched for them, and comes back only as new results are stored.
  void Stretch();
  void NoteNewResults(uint64_t bytes);
  uint64_t stretched() const { return limit() + leeway_; }

 private:
  uint64_t Share() const;

  uint64_t configured_;
  uint64_t held_ = 0;
  uint64_t leeway_ = 0;
  std::optional<Nanos> period_began_;
  uint64_t room_ = 0;         // The most that was ours or free in this period,
  uint64_t room_before_ = 0;  // and in the one before.
};

// Of summaries and slow graphs; and with the other graphs.
uint64_t KeptBytes(std::span<const SegmentInfo> segments, const Catalogs& catalogs);
uint64_t FinalBytes(std::span<const SegmentInfo> segments, const Catalogs& catalogs);

// Results with earlier dates have reached their age.
struct Cutoffs {
  Nanos graphs = 0;
  Nanos summaries = 0;
  Nanos thin = 0;
};

// The floors that would bring these segments within `limit` bytes and their ages. While thinning
// can still make room, kept results may have `spared` bytes even if their share is smaller.
wire::Floors WantedFloors(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                          uint64_t limit, const NodeOptions& options, Cutoffs cutoffs,
                          uint64_t spared = 0);

// The bytes of kept results that a stitcher found at its start. If its --disk has been lowered they
// pass their share, and thinning gets its turn before any is deleted, for as long as it goes on.
class Reprieve {
 public:
  // `kept` is the present KeptBytes.
  void Observe(uint64_t kept, const wire::Catalog& sealed, Nanos steady);
  uint64_t bytes() const { return bytes_; }

 private:
  uint64_t bytes_ = UINT64_MAX;
  std::optional<Window> thinned_before_;
  Nanos moved_at_ = 0;
};

// Results are thinned when they are old, or sooner if they would else be deleted for room.
struct Thinning {
  Window before = 0;
  Nanos written = 0;  // The latest of those.
};
Thinning WantedThinning(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                        uint64_t limit, const NodeOptions& options, Cutoffs cutoffs);

// Below this fullness a node takes any copy. It is far enough from 100 that copies never take the
// room that a floor has just made for new results.
inline constexpr uint32_t kRoomyBelow = 85;
// Below this one, a copy fits the stretched limit.
inline constexpr uint32_t kBrim = 103;

// At 100, more bytes of that kind would raise a floor, unless the limit is stretched.
wire::Survey::Fullness FullnessOf(std::span<const SegmentInfo> segments, const Catalogs& catalogs,
                                  uint64_t limit, const NodeOptions& options);

// How long results would be kept if they went on coming at the average rate of those that are.
// It counts on thinning only once some have been thinned.
struct Forecast {
  Nanos graphs = 0;
  Nanos summaries = 0;
};
Forecast ForecastOf(std::span<const SegmentInfo> segments, const Catalogs& catalogs, uint64_t limit,
                    const NodeOptions& options);

// Removes what has expired, what failed attempts left, and previews that the seal has passed or
// that are over their share of `limit`.
void Sweep(BlockStore& store, const Catalogs& catalogs, uint64_t limit);

}  // namespace stitch::results
