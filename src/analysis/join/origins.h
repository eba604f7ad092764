// Says where a request came from, when no call covers its root: docs/design/join.md.
//
// Each host tells of every connection that its processes used as clients, whether or not it knows
// for which request. That is proof. Without it the client is untraced, unless it looks like a
// stream that was not watching: it has one of that stream's addresses, or is a stranger where that
// stream may have taken a new one, or on its machine.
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
#include "analysis/join/regulars.h"
#include "analysis/join/residue.h"
#include "analysis/join/roll.h"
#include "analysis/join/run.h"
#include "analysis/join/share.h"
#include "analysis/join/sightings.h"
#include "analysis/join/traced_servers.h"

namespace stitch::join {

// What matching has found out about a root's caller.
struct RootNote {
  std::optional<Origin> origin;            // If a host has told of calling on its connection.
  Forgotten forgotten = Forgotten::kNone;  // What its call may be among.
  bool from_a_server = false;  // With any: a server calls from its client's address to its port.
};

class Origins;

// What the guises of one window's roots say, where no host has told of their connections.
class Suspects {
 public:
  Origin OriginOf(const Guises& guises, Nanos began, const RootNote& note) const;

 private:
  friend class Origins;

  // A gap, for as long as its host is awaited.
  struct Awaited {
    TimeSpan times;
    Window begin = 0;     // A client that called before this is none of its processes.
    bool placed = false;  // It takes new addresses only where there are containers.
  };

  Origin OriginOf(Guise guise, Nanos began) const;
  bool MayBeNew(const Guises& guises, Nanos began) const;
  bool MayBeOverdue(Guise guise, const RootNote& note) const;

  absl::flat_hash_map<Guise, std::vector<TimeSpan>> unwatched_;
  absl::flat_hash_set<Guise> never_met_;
  absl::flat_hash_map<Guise, std::vector<Awaited>> by_network_;
  std::vector<Awaited> awaited_;  // They may be in the next too.
  std::shared_ptr<const Roll::Networks> traced_;
  const Origins* origins_ = nullptr;
  Window window_ = 0;
  // The guises in which calls have arrived, and whether late. It is filled when first needed.
  mutable std::optional<absl::flat_hash_map<Guise, bool>> sighted_;
};

// One linker's part. It has the connections of its own shards, and all streams.
class Origins {
 public:
  // What a preview lacks is no gap of the roster's, so it finds no regulars.
  explicit Origins(bool preview) : preview_(preview) {}

  // These two throw Error. Residues come first, and then windows in order.
  void Load(const Residue& residue);
  void Read(Window window, std::span<const Share> shares, std::span<const HeldHop> open_hops);
  // Looks for the other ends of that window's specimens.
  void Examine(Window window, std::span<const Share> shares, std::span<const HeldHop> hops,
               const TracedServers& servers);

  // Before a run: the gaps in the windows that it reads.
  void AddGaps(std::vector<Gap> gaps) { gaps_.Add(std::move(gaps)); }
  // For a preview: a client that a join with all hosts has found to be untraced.
  void Clear(Guise client) { cleared_.insert(client); }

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
  // A root of which no host has told.
  void NoteUntold(const Guises& guises, Window window);
  // A hop in that guise has turned up for a call that lacked its callee.
  void NoteLate(Guise guise, Window window) { Note({Sighting::kLate, guise, 1, window}); }
  // Whether the connection of a call that ended in that window was a specimen.
  bool IsSpecimen(uint64_t connection, Window window) const;

  // Whether the client was calling already when a stream was last watching, before `window`.
  bool IsRegular(Guise client, Window window) const {
    return regulars_.CalledBefore(client, window - kSkewWindows) || cleared_.contains(client);
  }

  // Once all sightings are known. It has an entry for each call of the roll in the run, which is
  // valid until Close.
  std::map<Window, Suspects> TakeSuspects(const Run& run);
  // The windows before `frontier` are settled. Save gives what those have left.
  void Close(Window frontier);
  void Save(Window frontier, Residue& residue) const;

 private:
  // The process that calls on each connection, or one of the next two. Names are odd.
  using Clients = absl::flat_hash_map<uint64_t, TracedName>;
  static constexpr TracedName kServer = 0, kSpecimen = 2;

  struct RollCall {
    std::vector<Absentee> absentees;
    std::vector<Gap> gaps;
    std::shared_ptr<const Roll::Networks> networks;
  };

  std::optional<Looks> LooksOf(StreamId stream) const;
  void Note(const Sighting& sighting) {
    if (Add(sighting)) news_.push_back(sighting);
  }
  static void AddGap(const Gap& gap, Suspects& suspects);

  const bool preview_;
  std::map<Window, Clients> clients_;
  Roll roll_;
  Roll settled_roll_;
  std::map<Window, std::string> unsettled_;  // The attendances that only the first of those has.
  Sightings sightings_;
  Gaps gaps_;
  Regulars regulars_;
  absl::flat_hash_set<Guise> cleared_;
  std::vector<Sighting> news_;
  std::set<StreamId> untold_;                     // By TakeLooks.
  std::map<Window, RollCall> calls_;              // During a run.
  absl::flat_hash_set<TracedName> absent_names_;  // At the last call of the roll.
};

}  // namespace stitch::join
