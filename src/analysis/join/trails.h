// A trail is what led up to a write: see Lead. It is kept whole at the partition of its link, for
// a few windows, and any number of requests may take a copy.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <vector>

#include "analysis/graph/bundle.h"
#include "analysis/join/leads.h"
#include "analysis/join/message.h"
#include "analysis/join/piece_builder.h"
#include "analysis/join/residue.h"
#include "analysis/join/run.h"

namespace stitch::join {

uint32_t SizeOfTrail(PackedHop trail);

// All throws Error.
class Trails {
 public:
  void Add(Window window, Bytes bundles);

  // Has the trail for a lead sent to the pull's request, and returns it. Null if there is none.
  const PackedHop* Take(const Pull& pull, const Run& run);
  // Writes what was taken for that partition.
  void Ship(size_t to, ParcelWriter& out);
  void EndRound() { orders_.clear(); }

  // Forgets those that no later request may have. A run that drafts leaves all of its own.
  void Close(const Run& run, PieceBuilders& pieces);
  // Those of the windows that were closed.
  void Save(Residue& residue) const;
  uint64_t Digest() const;

  bool idle() const { return windows_.empty(); }
  size_t MemoryBytes() const;

 private:
  struct Trail {
    uint32_t trail_size() const { return SizeOfTrail(hop); }

    Link link;
    PackedHop hop;
    Window last = 0;  // The last window whose requests may have it.
  };
  struct WindowTrails {
    std::span<const Trail> Sorted(Window window);

    std::vector<Bytes> bundles;
    size_t indexed = 0;  // Of those.
    BundleReader reader;
    std::vector<Trail> trails;  // By link.
    bool closed = false;
    uint64_t digest = 0;  // Once it is closed.
  };
  struct Order {
    RootPlace root;
    Window window = 0;
    PackedHop hop;
  };

  std::map<Window, WindowTrails> windows_;
  std::vector<Order> orders_;
};

// Copies each trail of `bundles` to the writer for its partition.
void SplitTrails(std::string_view bundles, std::span<WireWriter* const> partitions);

}  // namespace stitch::join
