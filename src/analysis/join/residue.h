// What a linker carries from one window to the next: docs/formats/join.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "analysis/join/cover_index.h"
#include "analysis/join/held_hop.h"
#include "analysis/join/sightings.h"
#include "analysis/join/unserved.h"

namespace stitch::join {

// The fate of the hops at `link` that wait, or that are in a later window, whose records will be
// added again.
struct Mark {
  // In marks of releases before 0.4.0, which stand for the links of any time.
  static constexpr uint32_t kAnyStream = UINT32_MAX;

  Link link;
  Window window = 0;
  Fate fate;
};

// A call that was pulled while callees could still arrive for it.
struct SpentCall {
  uint64_t connection = 0;
  CallId call = 0;
  Window window = 0;
};

struct SeenServer {
  uint64_t key = 0;
  Window window = 0;
  StreamId stream = 0;  // That traced it. 0 if unknown.
};

// A connection whose client is a traced process.
struct KnownClient {
  uint64_t connection = 0;
  TracedName process = 0;
  Window window = 0;
};

// A call of that window on it has had its callee, which will not be read again.
struct ServedConnection {
  uint64_t connection = 0;
  Window window = 0;
};

struct WindowBytes {
  std::string_view bytes;
  Window window = 0;
};

struct Residue {
  std::vector<WindowBytes> waiting;  // Bundles of hops, from a release before 0.4.0.
  std::vector<WindowBytes> shares;   // Pushes of the skeletons that wait.
  std::vector<Mark> marks;
  std::vector<Cover> recent_covers;
  std::vector<Cover> lingering_covers;
  std::vector<SpentCall> spent;
  std::vector<SeenServer> servers;
  std::vector<WindowBytes> trails;  // Like `waiting`.
  std::vector<KnownClient> clients;
  std::vector<Sighting> sightings;
  std::string roll;
  std::vector<UnservedCall> unserved;
  std::vector<ServedConnection> served;
  std::string gaps;
  std::string regulars;

  // Empty if there is nothing.
  std::string Encode() const;
  // It has views into `bytes`. Throws Error.
  static Residue Decode(std::string_view bytes);
};

}  // namespace stitch::join
