// What each stream's calls have looked like where they arrived. A caller cannot know that: its
// address may be translated, and over loopback it does not know its callee's host.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "analysis/graph/attendance.h"

namespace stitch::join {

// What became of a Specimen. One of no stream is of a client among the Regulars.
struct Sighting {
  // Stands for any stream, where a callee has turned up late.
  static constexpr StreamId kLate = UINT64_MAX;

  StreamId stream = 0;
  Guise guise = 0;
  // 1 if a hop with that guise was on its connection. 0 if its server is traced and had none.
  uint32_t met = 0;
  Window window = 0;

  auto operator<=>(const Sighting&) const = default;
};

class Sightings {
 public:
  // False if it is no news.
  bool Add(const Sighting& sighting);

  // These two are for the requests of `window`, which read the records up to `visible`.
  std::vector<Guise> Of(StreamId stream, Window window, Window visible) const;
  // The guises under which a traced server has answered a stream, and never on a connection that
  // both know by one key. A firewall between them rewrites sequence numbers.
  std::vector<Guise> NeverMet(Window window, Window visible) const;
  // Every guise that was met up to that window, and whether it was a late callee's.
  absl::flat_hash_map<Guise, bool> AllMet(Window window) const;

  // Keeps only what requests from `frontier` on can tell apart.
  void Forget(Window frontier);
  const absl::btree_set<Sighting>& all() const { return all_; }

 private:
  absl::btree_set<Sighting> all_;
};

}  // namespace stitch::join
