// What a stream's owner sends to the linkers for one window: docs/formats/skeletons.md. It is the
// host window, with skeletons in place of hops and trails. All throws Error.
#pragma once

#include "analysis/skeleton/codec.h"
#include "analysis/skeleton/plan.h"

namespace stitch::linking {

// One for each linker. Those for a preview have the hops' Traits.
std::vector<Bytes> MakePushes(LotId lot, std::string_view host_window, size_t linkers,
                              bool preview = false);
inline Bytes MakePush(LotId lot, std::string_view host_window, bool preview = false) {
  return MakePushes(lot, host_window, 1, preview).front();
}
// One that has only these skeletons.
Bytes MakePush(LotId lot, const SkeletonWriter& hops, const SkeletonWriter& trails);
// One that has only this share.
Bytes MakePush(Window window, std::string_view share);

// A push that has been read. That takes no linker, so any thread may do it when the push arrives.
struct Arrival {
  explicit Arrival(std::string_view push);

  LotId lot;
  Ledger ledger;
  Bytes share;  // All else that the join's Matcher reads.
  Bytes hops;   // These two are for ForEachSkeleton.
  Bytes trails;
};

}  // namespace stitch::linking
