// What partitions send each other in a round: docs/formats/join.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "analysis/graph/bundle.h"
#include "analysis/graph/ledger.h"
#include "analysis/join/residue.h"
#include "analysis/join/run.h"
#include "analysis/join/tree.h"
#include "base/core/bytes.h"

namespace stitch::join {

// Why a hop is wanted. From kBook on, it is to be booked as unmatched, for one reason each.
enum Purpose : uint8_t {
  kRoot,
  kCallee,
  kOpen,   // A pull for this claims nothing, since it is made under an open hop.
  kDrop,   // The hop was settled before a restart.
  kGuard,  // A pull for a call of a whole request, which must find nothing.
  kBook,
};
constexpr bool IsBooking(Purpose purpose) { return purpose >= kBook; }
constexpr Purpose BookAs(Unmatched reason) {
  return static_cast<Purpose>(kBook + static_cast<uint8_t>(reason));
}
constexpr Unmatched ReasonOf(Purpose purpose) { return static_cast<Unmatched>(purpose - kBook); }

constexpr Role RoleOf(Purpose purpose) {
  return purpose == kRoot ? Role::kRoot : purpose == kOpen ? Role::kOpen : Role::kCallee;
}

// Where a request is put together.
struct RootPlace {
  uint32_t partition = 0;
  uint32_t index = 0;  // Among that partition's requests of one window.
};

// Asks a connection's partition for the callees of a call. A context is sent only when it differs
// from the one before it.
struct Pull {
  struct Context {
    Window call_window = 0;
    Window window = 0;  // The request's.
    Purpose purpose = kCallee;
    uint8_t depth = 0;
    bool operator==(const Context&) const = default;
  };
  CallRange call;
  RootPlace root;
  Context context;
};

// Asks a lot's home to send a hop to its request's partition, or to book it.
struct Fetch {
  struct Context {
    Window hop_window = 0;
    Window window = 0;  // The request's.
    Purpose purpose = kCallee;
    uint64_t lot = 0;
    bool operator==(const Context&) const = default;
  };
  uint32_t hop = 0;  // Its id in the lot.
  RootPlace root;
  Context context;
};

// Bundles of hops for one partition's requests of one window.
struct Parcel {
  Window window = 0;
  bool older = false;  // The hops are from other windows, nearly always earlier ones.
  Bytes bundles;
};

// Appended to by each message that is read.
struct Mail {
  std::vector<SeenServer> aliases;
  std::vector<Sighting> sightings;
  std::vector<Pull> pulls;
  std::vector<Fetch> fetches;
  std::vector<Parcel> parcels;

  // Throws Error.
  void Read(const Bytes& message, const Run& run, size_t partitions);
};

// Writes the parcels that end a message.
class ParcelWriter {
 public:
  ParcelWriter(const Run& run, WireWriter& out)
      : first_(run.windows.begin), out_(out), bundles_(out) {}

  // Hops for one window had best follow each other.
  void Add(Window window, bool older, PackedHop hop, uint64_t tag) {
    if (window != window_ || older != older_) Begin(window, older);
    bundles_.Add(hop, tag);
  }
  void End();

 private:
  void Begin(Window window, bool older);

  Window first_;
  WireWriter& out_;
  BundleWriter bundles_;
  std::optional<Window> window_;  // Of the parcel that is being written.
  bool older_ = false;
  size_t begin_ = 0;
};

// Writes the start of the message for one partition.
class MessageWriter {
 public:
  explicit MessageWriter(const Run& run) : first_(run.windows.begin) {}

  void Add(const Pull& pull);
  void Add(const Fetch& fetch);

  // It has a pull or a fetch, so its reader will have more to send.
  bool asks() const { return pulls_.size() + fetches_.size() > 0; }
  // Returns the whole message, or nothing if it would say nothing. The writer can be used again.
  Bytes Finish(std::span<const SeenServer> aliases, std::span<const Sighting> sightings,
               std::string_view parcels);

 private:
  Window first_;
  WireWriter pulls_;
  WireWriter fetches_;
  Pull::Context pull_context_;
  Fetch::Context fetch_context_;
};

}  // namespace stitch::join
