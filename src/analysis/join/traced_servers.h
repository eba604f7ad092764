#pragma once

#include <absl/container/btree_set.h>

#include <utility>
#include <vector>

#include "analysis/join/keys.h"
#include "analysis/join/residue.h"

namespace stitch::join {

// Stands for a server that is traced as far as its unanswered calls go. It may be cut off, so its
// host's silence about it is no denial.
inline uint64_t WhileUnanswered(uint64_t server) { return Mix(server); }

// The endpoints at which traced hosts received requests within the horizon, and the addresses that
// were translated to them. A call to one of them that finds no callee has lost it; a call to any
// other went to an untraced peer.
class TracedServers {
 public:
  // False if it was known.
  bool Add(SeenServer server);
  // By any stream.
  bool SeenIn(SeenServer server) const { return seen_.contains({server.key, server.window}); }
  // At any time, or within the horizon of `window`.
  bool Has(uint64_t key) const;
  bool Has(uint64_t key, Window window) const;

  // In order, the keys for a request of `window`, which reads the records up to `visible`.
  std::vector<uint64_t> AllOf(Window window, Window visible) const;
  // Those that were seen in just that window.
  std::vector<uint64_t> AllIn(Window window) const;
  // Those of one stream, within the horizon of `window`.
  std::vector<uint64_t> OfStream(StreamId stream, Window window) const;
  // The servers that were new to their streams, since the last call.
  std::vector<SeenServer> TakeNews() { return std::exchange(news_, {}); }

  // Keeps only what requests from `frontier` on can tell apart.
  void Forget(Window frontier);
  void Save(Window frontier, Residue& residue) const;

 private:
  using Served = std::pair<StreamId, uint64_t>;

  absl::btree_set<std::pair<uint64_t, Window>> seen_;
  absl::btree_set<std::pair<Served, Window>> by_stream_;
  std::vector<SeenServer> news_;
};

}  // namespace stitch::join
