// What a preview must allow for, and the first after an upgrade. A root that it puts in doubt is of
// unknown origin, so that no window shows more requests than it ends with. Likewise a call's time
// is unknown, and not external.
#pragma once

#include <absl/container/btree_set.h>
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
    std::vector<uint64_t> servers;  // Those that other joins have seen it serve.
  };
  // A stream that has so many clients from outside takes anyone's requests.
  static constexpr size_t kMostClients = 256;

  std::vector<Unread> unread;
  // Before this window, some host that is unread may have an address that nobody knows of. So only
  // these peers are untraced, which joins that lacked no host have met:
  Window wary_before = INT64_MIN;
  absl::flat_hash_set<Guise> clients;
  absl::flat_hash_set<StreamId> open;  // Any client of these streams.
  std::vector<uint64_t> servers;       // In order.
  // No such host has the kernel of these streams, so it is no client next door to them.
  absl::flat_hash_set<StreamId> apart;
  // Nor is it any other client, but at the addresses among its guises, or as its Gap says.
  bool by_addresses = false;
  // Its residue may lack the calls of earlier windows.
  Window carried_from = 0;

  // The results, for the album: the untraced peers of each stream.
  std::map<StreamId, absl::btree_set<Guise>> clients_met;
  std::set<std::pair<StreamId, uint64_t>> servers_met;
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
  // The only untraced servers, or nothing if any other is too.
  std::optional<std::vector<uint64_t>> Untraced() const;
  void NoteUntraced(const join::SeenServer& server);

 private:
  // Whether unread records may have its caller.
  bool MayLackCaller(const Skeleton& root, StreamId stream);
  bool LacksNothing(Window window) const;
  bool LooksTraced(const Skeleton& root);

  Caution& caution_;
  const join::Origins& origins_;
  absl::flat_hash_map<Guise, std::vector<const Caution::Unread*>> by_guise_;
  absl::flat_hash_map<StreamId, const Caution::Unread*> by_stream_;
  std::optional<absl::flat_hash_set<Guise>> traced_;
};

}  // namespace stitch::linking
