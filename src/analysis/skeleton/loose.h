// While a host is absent, the exact lane keeps apart all that its records could change, so that a
// Rejoiner can join just that again once they have come: docs/design/late-hosts.md.
//
// A request is *loose* if an absent host may have called it, served one of its calls, or ended a
// wait that it would follow. All others are firm, and never change.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "analysis/join/matcher.h"
#include "analysis/join/piece.h"
#include "analysis/skeleton/gathering.h"

namespace stitch::linking {

// Tells a linker to keep a run's loose requests apart.
struct Apartness {
  // Whether joins with all hosts have found such a hop's client to be untraced.
  bool Clears(Held hop) const {
    return open.contains(hop.lot->stream) || clients.contains(hop->guises[1]);
  }

  // These three are as in Caution.
  std::vector<uint64_t> untraced;
  absl::flat_hash_set<Guise> clients;
  absl::flat_hash_set<StreamId> open;
  bool saves_state = false;  // A Rejoiner may have to begin at the run's first window.
};

// In the `open` list of an order, where a hop that the summary counts has the tag 0.
inline constexpr uint32_t kTrailTag = 1;
inline constexpr uint32_t kSetUpTag = 2;

// What a Rejoiner reads of one window is a series of these: docs/formats/join.md.
struct LooseRecord {
  enum Type : uint8_t {
    kHops,    // Bundles, as in a host window.
    kTrails,  // Likewise.
    kShare,   // What the hosts that were present said besides their hops.
  };

  // It writes nothing for no bytes.
  void Encode(WireWriter& out) const;
  // Throws Error.
  static LooseRecord Decode(WireReader& in);

  Type type = kHops;
  Window window = 0;  // In which it is to be read.
  std::string_view bytes;
};

// What a task gives when loose requests are kept apart. Either piece may have nothing.
struct Parted {
  std::optional<Piece> firm;
  std::optional<Piece> loose;
  Bytes records;  // LooseRecords.
};

// A linker's residue without the hops that wait in it, from which a Rejoiner can begin. Those hops
// come later among the loose records, if their requests are loose.
std::string StateWithoutHops(join::Residue residue);

// Notes during one run what a Rejoiner must know besides the hops of loose requests.
class LooseNotes {
 public:
  // `state` is from StateWithoutHops, if the run is to save one.
  LooseNotes(const join::Run& run, Seat seat, Apartness apart, std::optional<std::string> state)
      : run_(run), seat_(seat), apart_(std::move(apart)), state_(std::move(state)) {}

  // For each hop that the run settles in `window`. Returns whether AddTo will book it.
  bool NoteSettled(Held hop, Window window, join::Purpose purpose);
  // Once all pulls are served, and before the run is closed.
  void AddTo(std::map<Window, Gathering>& gatherings, join::Matcher& matcher,
             const TrailSkeletons& trails, std::map<Window, join::Suspects>& suspects);

 private:
  struct Calls {
    WireWriter open;
    WireWriter disowned;
  };

  void NoteWaiting(Held hop, Window until);
  std::string RecordsOf(Window window, std::span<const join::Share> shares,
                        const join::TracedServers& servers);

  const join::Run run_;
  const Seat seat_;
  const Apartness apart_;
  std::optional<std::string> state_;
  std::vector<std::pair<Held, Window>> waited_;  // Each was settled in that later window.
  std::vector<std::pair<Held, Window>> set_up_;
  std::map<Window, Calls> calls_;
};

}  // namespace stitch::linking
