// The trails that a linker's requests may still follow.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "analysis/join/buckets.h"
#include "analysis/join/run.h"
#include "analysis/skeleton/held.h"

namespace stitch::linking {

class TrailSkeletons {
 public:
  void Add(LotId lot, Bytes records);
  void Remove(LotId lot);
  // For a request of `window`.
  std::optional<Held> Find(Link lead, Window window, const join::Run& run);
  // Forgets those that no later request may have.
  void Close(const join::Run& run);

  // In the order of their names.
  void ForEachBefore(Window end, const auto& visit) const {
    for (auto at = windows_.begin(); at != windows_.end() && at->first < end; ++at)
      at->second.ForEach(visit);
  }
  bool empty() const { return windows_.empty(); }

 private:
  struct Trail {
    uint32_t trail_size() const { return held->trail.size; }

    Link link;
    Window last = 0;  // The last window whose requests may have it.
    Held held;
  };
  struct OfLot {
    join::Lot lot;
    Bytes records;
  };
  struct OfWindow {
    void ForEach(const auto& visit) const {
      for (const auto& [stream, some] : lots) {
        ForEachSkeleton(some.records.view(),
                        [&](const Skeleton& trail) { visit(Held{&trail, &some.lot}); });
      }
    }
    // In the order of their links, those on this connection and perhaps others.
    std::span<const Trail> On(uint64_t connection, Window window);

    std::map<StreamId, OfLot> lots;
    std::optional<join::Buckets<Trail>> by_connection;  // Once a request asks.
  };

  std::map<Window, OfWindow> windows_;
};

}  // namespace stitch::linking
