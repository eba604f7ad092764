// What a preview must allow for, and the first after an upgrade. A root that it puts in
// doubt is of unknown origin, so that no window shows more requests than it ends with.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <set>
#include <vector>

#include "analysis/graph/skeleton.h"
#include "analysis/join/origins.h"
#include "analysis/skeleton/plan.h"

namespace stitch::linking {

struct Caution {
  // Records that the linker has gone without.
  struct Unread {
    StreamId stream = 0;  // Of its lots, like those below.
    std::vector<WindowRange> windows;
    std::vector<Guise> guises;
    bool stranger = false;          // It may have any other guise.
    std::vector<uint64_t> servers;  // Those that other joins have seen it serve.
  };

  std::vector<Unread> unread;
  absl::flat_hash_set<StreamId> strangers_callees;  // The streams that a stranger may call.
  // Its residue may lack the calls of earlier windows.
  Window carried_from = 0;

  // The results, for the album.
  std::set<StreamId> entered;            // Those that took requests from outside,
  absl::flat_hash_set<StreamId> called;  // and some of those that took calls.
};

// Applies a Caution to one run.
class Doubter {
 public:
  Doubter(Caution& caution, const join::Origins& origins);

  // For a root that is from outside by the records that were read. If it is `proven`, a host has
  // told of its client.
  bool Doubts(const Skeleton& root, join::Lot lot, bool proven);
  // Adds the servers of the streams that are unread around `window`. They stay in order.
  void AddUnreadServers(Window window, std::vector<uint64_t>& servers);
  void NoteCalled(const Plan& plan);

 private:
  // Whether unread records may have its caller.
  bool MayLackCaller(const Skeleton& root, StreamId stream);
  bool LooksTraced(const Skeleton& root);

  Caution& caution_;
  const join::Origins& origins_;
  absl::flat_hash_map<Guise, std::vector<const Caution::Unread*>> by_guise_;
  absl::flat_hash_map<StreamId, const Caution::Unread*> by_stream_;
  std::vector<const Caution::Unread*> strangers_;
  std::optional<absl::flat_hash_set<Guise>> traced_;
  std::optional<StreamId> last_entered_;
};

}  // namespace stitch::linking
