// Joins supplements with the stored requests that they are parts of, for one question. A request
// that shares no connection with a supplement stays as it is. The others are taken apart into their
// hops, and go through the join again. See docs/design/late-hosts.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "analysis/graph/host_window.h"
#include "analysis/join/piece_builder.h"
#include "query/answers/results.h"

namespace stitch {

struct RejoinedWindow {
  size_t MemoryBytes() const;

  // These two are of all its requests.
  PieceHead head;
  std::string summary;
  std::set<uint64_t> replaced;  // The hashes of the stored requests that were taken apart.
  std::vector<Bytes> graphs;    // The requests that were joined again.
};

// All throws Error.
class Rejoin {
 public:
  // `late` and the stored windows must reach beyond `wanted` as far as its requests do.
  // `others_absent`: those windows also lack hosts that have sent no supplement.
  Rejoin(WindowRange wanted, std::vector<LateWindow> late, bool others_absent);

  void AddStored(Window window, std::string_view graphs);
  std::map<Window, RejoinedWindow> Finish();

 private:
  // A server as some host knows it.
  using Server = std::pair<std::string, Endpoint>;

  bool IsWanted(Window window) const { return window >= wanted_.begin && window < wanted_.end; }
  bool MeetsLateHops(const Request& request) const;
  void NoteCallers(const Request& request);
  void NoteCalls(const Hop& hop);
  void TakeApart(const Request& request);
  void DoubtLateRoots();
  std::vector<LateWindow> MakeLots();

  const WindowRange wanted_;
  const std::vector<LateWindow> late_;
  const bool others_absent_;
  absl::flat_hash_set<uint64_t> late_connections_;

  // What the stored requests show, which their hops alone would not.
  std::set<std::string, std::less<>> entries_;  // The tiers that are called from outside.
  absl::flat_hash_set<uint64_t> traced_servers_;
  absl::flat_hash_set<uint64_t> perhaps_absent_;  // Late hops call them, and nothing shows either.
  absl::flat_hash_set<uint64_t> traced_addresses_;
  std::set<Guise> doubtful_callers_;

  std::map<uint64_t, Server> called_;  // By the hops that are joined again.
  std::map<Window, HostWindowWriter> parts_;
  std::map<Window, join::PieceBuilder> kept_;
  std::map<Window, RejoinedWindow> windows_;
};

}  // namespace stitch
