// Where one release's slicers take over from another's: docs/formats/replication.md.
//
// The new slicers start from the old ones' checkpoints, which are behind the seal, and cut that
// time again by their own rules. So they may file a hop on the other side of the seal, or book
// events there. This compares what they do with what the sealed results have taken.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/bundle.h"
#include "analysis/graph/ledger.h"
#include "analysis/join/residue.h"
#include "trace/event/window.h"

namespace stitch::join {

// A hop that ended within so many windows before the seal can be carried across it.
inline constexpr Window kSeamWindows = 4;
// The graphs of so many show whether it is already in one.
inline constexpr Window kSeamGraphWindows = 2 * kSeamWindows;

// That of the lot of missed hops. Their callers may be final, and their connections forgotten.
inline constexpr StreamId kMissedStream = 1;

// What the join had taken from the old slicers when it was sealed. Its methods throw Error.
struct Taken {
  void AddGraphs(std::string_view graphs);
  // These two are for a residue.
  void AddWaiting(PackedHop packed);
  void AddMarks(std::span<const Mark> marks);

  // Hops are named by hashes of their links.
  std::map<std::string, std::vector<uint64_t>, std::less<>> hops_of_host;
  // Of those, the ones that a request took from an open window. The join passes over them there.
  std::vector<uint64_t> ahead;
  Tally waiting;  // The events of those that are not yet booked.
};

// Reads the records of one new slicer, in order, and then what it would add if it ended.
class SeamSurvey {
 public:
  // `hops` and `ahead` are from Taken.
  SeamSurvey(Window seal, std::span<const uint64_t> hops, std::span<const uint64_t> ahead)
      : seal_(seal), taken_(hops.begin(), hops.end()), ahead_(ahead.begin(), ahead.end()) {}

  // Throws Error.
  void Add(Window window, std::string_view records);

  // Of the events that arrived before the seal, those that the join will yet book from this slicer.
  Tally held() const { return booked_.Since(arrived_); }
  // Bundles of the hops that it files before the seal, and that were not taken.
  std::string_view missed() const { return missed_.view(); }
  // The hops that it files after the seal, and that were.
  const std::vector<uint64_t>& repeated() const { return repeated_; }

 private:
  bool Take(Link link);

  const Window seal_;
  std::multiset<uint64_t> taken_;
  const std::set<uint64_t> ahead_;
  Tally arrived_;
  Tally booked_;
  WireWriter missed_;
  std::vector<uint64_t> repeated_;
};

// These three throw Error.
Tally EventsIn(std::string_view bundles);
// A host window that has only these hops and trails.
std::string RecordsOf(std::string_view bundles, std::string_view trails = {});
// A host window without the hops in `repeated`, which is sorted. Their events become background.
std::string WithoutRepeated(std::string_view records, Window seal,
                            std::span<const uint64_t> repeated);

// The events that arrived in the sealed windows, less those that are booked or will be. An event
// that both releases book makes it negative.
Tally Unaccounted(const Ledger& sealed, const Tally& to_be_booked);
// Books as much of that as `later` windows allow with no count below zero, and returns the rest.
Tally BookUnaccounted(Tally unaccounted, Ledger& later);

}  // namespace stitch::join
