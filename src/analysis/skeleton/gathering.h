// The first half of linking: which hops make each request of a run, and what is booked instead.
#pragma once

#include <map>
#include <vector>

#include "analysis/join/matcher.h"
#include "analysis/skeleton/trail_skeletons.h"

namespace stitch::linking {

// One of a request's hops or trails.
struct Member {
  Held hop;
  uint32_t id = 0;  // These two are the skeleton's, which may have left the cache.
  uint32_t bytes = 0;
  uint32_t request = 0;
  join::Role role = join::Role::kRoot;
};

// Of one window.
struct Gathering {
  void Book(const Skeleton& hop, Unmatched reason) {
    ledger.unmatched[static_cast<size_t>(reason)] += hop.events;
  }

  Ledger ledger;
  std::vector<Member> roots;          // By request.
  std::vector<join::RootNote> notes;  // Likewise.
  std::vector<Tally> events;          // Likewise, of its closed hops.
  std::vector<Member> others;         // In no order.
  std::vector<Held> open_hops;
};

std::map<Window, Gathering> Gather(const join::Run& run, join::Matcher& matcher,
                                   TrailSkeletons& trails);

}  // namespace stitch::linking
