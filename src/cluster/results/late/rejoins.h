// What a seal says of rejoins: which windows are due for one, and what each step of it changes.
// Pure.
//
// A supplement is *joinable* if its windows are not final and have their loose records. Listing it
// makes them due. They stay provisional, and its events open, until the rejoin has passed them.
#pragma once

#include <optional>

#include "cluster/control/state.h"
#include "cluster/results/store/catalog.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {

// After a gap, so many windows may still have a request or a callee that began in it.
inline constexpr Window kRejoinMargin = kHorizonWindows + 2 * kSkewWindows;
// A step of a rejoin takes at most so many windows from the first that has anything.
inline constexpr Window kMostRejoinedAtOnce = 128;

// One step, which has all its copies.
struct Rejoined {
  WindowRange windows;
  std::optional<wire::Era> era;  // Unset if its input is lost, and the windows stay as they are.
  Ledger before;                 // These two are of the windows' overlays.
  Ledger after;
  bool holds_hops = false;  // So the next windows are due too.
  bool everything = false;  // It has read all that there is, and left nothing open.
  uint64_t basis = 0;       // RejoinBasis, of the catalog that it was made from.
  uint64_t last_seal = 0;   // These four are as in Replacement.
  uint64_t epoch = 0;
  uint64_t conditions = 0;
  bool together = false;
};

// The events that have arrived in joinable supplements, less those that rejoins have settled.
Tally OwedByRejoins(const wire::Catalog& catalog);
WindowSet DueForRejoin(const wire::Catalog& catalog);
// Records of earlier windows are not joinable. kEndOfTime if none is.
Window FirstJoinable(const wire::Catalog& catalog);
// A hash of all in the catalog that a step over these windows depends on.
uint64_t RejoinBasis(const wire::Catalog& catalog, WindowRange windows);
// Whether the seal after `sealed` could take it.
bool IsOpen(const Rejoined& step, const wire::Catalog& sealed);

// The rest change the catalog of the next seal.

// For a joinable supplement that has all its stream's records of `windows`. `unsettled` is the
// events that they would settle.
void MakeDue(WindowRange windows, const Tally& unsettled, wire::Catalog& catalog);
void TakeRejoined(const Rejoined& step, wire::Catalog& catalog, wire::HostLists& hosts);
// Windows whose graphs have expired are no longer due, and once none is, the events that no rejoin
// has settled are `late`. Returns whether that changed anything.
bool CloseRejoins(wire::Catalog& catalog);
// Whether no rejoin will read this joinable supplement again.
bool IsSpent(const wire::Supplement& joinable, const wire::Catalog& catalog);

}  // namespace stitch::results
