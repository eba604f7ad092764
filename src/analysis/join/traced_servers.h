#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <utility>
#include <vector>

#include "analysis/join/keys.h"
#include "analysis/join/residue.h"

namespace stitch::join {

// The endpoints at which traced hosts received requests within the horizon, and the addresses that
// were translated to them. A call to one of them that finds no callee has lost it; a call to any
// other went to an untraced peer.
class TracedServers {
 public:
  // False if it was known.
  bool Add(SeenServer server) { return seen_.emplace(server.key, server.window).second; }
  bool SeenIn(SeenServer server) const { return seen_.contains({server.key, server.window}); }

  // For a request of `window`, which reads the records up to `visible`.
  bool Contains(uint64_t key, Window window, Window visible) const {
    return FirstSeen(key, window - kHorizonWindows, visible).has_value();
  }
  // In order, the keys for which that holds.
  std::vector<uint64_t> AllOf(Window window, Window visible) const {
    std::vector<uint64_t> keys;
    for (const auto& [key, seen] : seen_) {
      if (seen >= window - kHorizonWindows && seen <= visible &&
          (keys.empty() || keys.back() != key))
        keys.push_back(key);
    }
    return keys;
  }
  std::optional<Window> FirstSeen(uint64_t key, Window first, Window last) const {
    const auto found = seen_.lower_bound({key, first});
    if (found == seen_.end() || found->first != key || found->second > last) return std::nullopt;
    return found->second;
  }

  // Keeps only what requests from `frontier` on can tell apart.
  void Forget(Window frontier) {
    for (auto entry = seen_.begin(); entry != seen_.end();) {
      const auto next = std::next(entry);
      const bool replaced =
          next != seen_.end() && next->first == entry->first && next->second < frontier;
      entry = replaced || entry->second < frontier - kHorizonWindows ? seen_.erase(entry) : next;
    }
  }

  void Save(Window frontier, Residue& residue) const {
    for (const auto& [key, window] : seen_) {
      if (window < frontier) residue.servers.push_back({key, window});
    }
  }

 private:
  absl::btree_set<std::pair<uint64_t, Window>> seen_;
};

}  // namespace stitch::join
