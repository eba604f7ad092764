// All that the join learns about one stream in one window.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/bundle.h"
#include "analysis/graph/hop.h"
#include "analysis/graph/ledger.h"
#include "base/core/wire.h"

namespace stitch {

// A window tells of at most so many of an endpoint's oldest open hops, as many of its newest, and
// as many unread requests.
inline constexpr size_t kMostOpenHops = 512;

// A connection that a host called on, and the address by which it knew the other end.
struct Dialled {
  uint64_t connection = 0;
  Endpoint server;
};

// A host that serves at `server` has called this port. If that has no port of its own, it is the
// address that the host called from.
struct Habit {
  Endpoint server;
  uint16_t port = 0;

  bool operator==(const Habit&) const = default;
};

// A host's events are missing from here on, for a gap or because its stream ends. It may well go on
// calling, so the join is told whom.
struct Hiatus {
  std::vector<Habit> habits;
  uint64_t gap_windows = 0;  // How many the gap touches, from this one on. 0 for a stream's end.
  // If it has ended with its last batch: the cluster time up to which its hops have all its calls.
  Nanos closed_at = 0;
  uint64_t host = 0;  // A hash of its name.
  // Those that it has open over loopback, where an address does not tell who is calling.
  std::vector<uint64_t> connections;

  bool operator==(const Hiatus&) const = default;
};

// The parts of an encoded host window, as views into it.
struct HostWindow {
  Ledger ledger;
  std::vector<Endpoint> servers;  // Where this stream's hops were received, AsKnownTo it.
  std::vector<Dialled> dialled;   // One for each of the first few servers that they called.
  std::string_view open_calls;    // For CallRange::Decode.
  std::string_view bundle;        // Its hops. The tag of one that is still open is 1, and else 0.
  std::string_view trails;        // A bundle too, or empty: see Lead.
  Hiatus hiatus;

  // These throw Error. The first is for the end of a stream.
  static std::string WithHiatus(std::string_view bytes, const Hiatus& hiatus);
  static std::string WithHops(std::string_view bytes, const Ledger& ledger,
                              std::string_view bundle);
  static HostWindow Decode(std::string_view bytes);
  // Calls `visit(hop, open)`. The packed hop is valid during the call.
  template <typename Visit>
  void ForEachHop(Visit visit) const {
    BundleReader().Read(bundle, [&](PackedHop hop, uint64_t tag) { visit(hop, tag % 2 == 1); });
  }
};

class HostWindowWriter {
 public:
  // A closed hop. The join books its events.
  void AddHop(const Hop& hop, const PackedSegments& segments);
  void AddHop(const Hop& hop) { AddHop(hop, PackSegments(hop)); }

  // A call that was made by the window's end for a hop that is in no window yet, or that may still
  // prove to be. Repeated in each window while that holds. It keeps the callee from being a root.
  void AddOpenCall(Link link, uint32_t size);

  // A hop that has been open for long, up to now. Its last segment is its current wait, and its
  // events are not booked. Repeated in each window while it is open.
  void AddOpenHop(const Hop& hop, const PackedSegments& segments);
  void AddOpenHop(const Hop& hop) { AddOpenHop(hop, PackSegments(hop)); }

  // What led up to a write that may have ended a long wait. It has no calls and no events.
  void AddTrail(const Hop& trail, const PackedSegments& segments);
  void AddTrail(const Hop& trail) { AddTrail(trail, PackSegments(trail)); }

  // Events that arrived, those that the slicer settled as unmatched, and losses.
  Ledger& ledger() { return ledger_; }

  // A gap begins here, or goes on, and touches so many windows.
  void SetGap(Hiatus hiatus, uint64_t windows);

  bool empty() const;
  const std::vector<Endpoint>& servers() const { return servers_; }

  // The encoded window. The writer is empty afterwards.
  std::string Finish();

  // For the slicer's checkpoint.
  void Save(WireWriter& out) const;
  void Load(WireReader& in);

 private:
  void Pack(const Hop& hop, const PackedSegments& segments, bool open);
  void AddServer(std::string_view host, const Endpoint& at);
  void AddDialled(std::string_view host, const Call& call);
  void Encode(WireWriter& out) const;

  Ledger ledger_;
  std::vector<Endpoint> servers_;
  std::vector<Dialled> dialled_;
  WireWriter open_calls_;
  WireWriter hops_;
  LabelWriter labels_;
  WireWriter trails_;
  LabelWriter trail_labels_;
  Hiatus hiatus_;
};

}  // namespace stitch
