// All that the join learns about one stream in one window.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/attendance.h"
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
  uint64_t connection = 0;  // 0 for a call that had no answer.
  Endpoint server;
};

// The parts of an encoded host window, as views into it.
struct HostWindow {
  Ledger ledger;
  std::vector<Endpoint> servers;  // Where this stream's hops were received, AsKnownTo it.
  std::vector<Dialled> dialled;   // One for each of the first few servers that they called.
  std::string_view attendance;    // For Attendance::Decode, or empty.
  std::string_view uses;          // For ConnectionUse::Decode.
  std::string_view specimens;     // For WireReader::Fixed<Specimen>.
  std::string_view open_calls;    // For CallRange::Decode.
  std::string_view bundle;        // Its hops. The tag of one that is still open is 1, and else 0.
  std::string_view trails;        // A bundle too, or empty: see Lead.

  // These throw Error.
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

  // These three tell who called the hops that no call covers.
  void SetAttendance(const Attendance& attendance) { attendance.Encode(attendance_); }
  void AddUse(const ConnectionUse& use) { use.Encode(uses_); }
  void AddSpecimen(const Specimen& specimen) { specimens_.Fixed(specimen); }

  bool empty() const;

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
  WireWriter attendance_;
  WireWriter uses_;
  WireWriter specimens_;
  WireWriter open_calls_;
  WireWriter hops_;
  LabelWriter labels_;
  WireWriter trails_;
  LabelWriter trail_labels_;
};

}  // namespace stitch
