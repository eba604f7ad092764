// The first half of linking: which hops make each request of a run, and what is booked instead.
#pragma once

#include <map>
#include <vector>

#include "analysis/join/matcher.h"
#include "analysis/skeleton/trail_skeletons.h"

namespace stitch::linking {

// One of a request's hops, as a TreeBuilder wants it.
struct Member {
  struct Prefix {
    Link link;
    std::span<const Skeleton::Call> calls;
  };
  Prefix prefix() const { return {hop->link, hop->ranges()}; }
  size_t bytes() const { return hop->bytes; }
  uint32_t trail_size() const { return hop->trail_size; }

  static constexpr bool older = false;  // Only drafts tell the difference.
  Held hop;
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
  std::vector<Member> others;         // In no order.
  std::vector<Held> open_hops;
};

std::map<Window, Gathering> Gather(const join::Run& run, join::Matcher& matcher,
                                   TrailSkeletons& trails);

}  // namespace stitch::linking
