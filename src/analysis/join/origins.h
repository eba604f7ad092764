// Says where a request came from, when no call covers its root: docs/design/join.md.
//
// Each host tells of every connection that its processes used as clients, whether or not it knows
// for which request. That is proof. Without it the client is untraced, unless it looks like a
// stream that was not watching.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/graph/outcome.h"
#include "analysis/join/held_hop.h"
#include "analysis/join/residue.h"
#include "analysis/join/roll.h"
#include "analysis/join/run.h"
#include "analysis/join/share.h"
#include "analysis/join/sightings.h"
#include "analysis/join/traced_servers.h"

namespace stitch::join {

// What matching has found out about a root's caller.
struct RootNote {
  std::optional<Origin> origin;  // If a host has told of calling on its connection.
};

// What the guises of one window's roots say, where no host has told of their connections.
class Suspects {
 public:
  // For a hop that began within `began`.
  Origin OriginOf(Guise guise, TimeSpan began) const;
  Origin OriginOf(Guises guises, TimeSpan began) const;

 private:
  friend class Origins;

  absl::flat_hash_map<Guise, std::vector<TimeSpan>> unwatched_;
  absl::flat_hash_set<Guise> never_met_;
};

// One linker's part. It has the connections of its own shards, and all streams.
class Origins {
 public:
  // These two throw Error. Residues come first, and then windows in order.
  void Load(const Residue& residue);
  void Read(Window window, std::span<const Share> shares, std::span<const HeldHop> open_hops);
  // Looks for the other ends of that window's specimens.
  void Examine(Window window, std::span<const Share> shares, std::span<const HeldHop> hops,
               const TracedServers& servers);

  // Those that only this linker has made so far, and the others'.
  std::vector<Sighting> TakeNews() { return std::exchange(news_, {}); }
  // False if it is no news.
  bool Add(const Sighting& sighting);
  const Roll& roll() const { return roll_; }
  const Sightings& sightings() const { return sightings_; }

  // Encoded Looks from other joins. Throws Error.
  void LoadLooks(std::string_view looks);
  // Those that have changed since the last call, and at first all.
  std::string TakeLooks();
  absl::flat_hash_set<Guise> AllGuises() const;

  // Before the roots of a window are decided, when just the windows up to `visible` are read.
  void CallRoll(Window window, Window visible);
  // Nothing if no host has told of calling on that connection at about that time.
  std::optional<Origin> OriginOf(uint64_t connection, Window window) const;

  // Once all sightings are known. It has an entry for each call of the roll in the run.
  std::map<Window, Suspects> TakeSuspects(const Run& run);
  // The windows before `frontier` are settled. Save gives what those have left.
  void Close(Window frontier);
  void Save(Window frontier, Residue& residue) const;

 private:
  // The process that calls on each connection, or kServer.
  using Clients = absl::flat_hash_map<uint64_t, TracedName>;
  static constexpr TracedName kServer = 0;

  std::optional<Looks> LooksOf(StreamId stream) const;

  std::map<Window, Clients> clients_;
  Roll roll_;
  Roll settled_roll_;
  std::map<Window, std::string> unsettled_;  // The attendances that only the first of those has.
  Sightings sightings_;
  std::vector<Sighting> news_;
  std::set<StreamId> untold_;                          // By TakeLooks.
  std::map<Window, std::vector<Absentee>> absentees_;  // During a run.
  absl::flat_hash_set<TracedName> absent_names_;       // At the last call of the roll.
};

}  // namespace stitch::join
