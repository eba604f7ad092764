// Hops and host windows made by hand, for tests.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "analysis/explain/summary.h"
#include "analysis/graph/host_window.h"
#include "analysis/join/piece.h"

namespace stitch::testing {

inline Endpoint ServerOf(uint64_t connection) {
  return {.address = {0xfd}, .port = static_cast<uint16_t>(connection % 60000 + 1)};
}

// Lays a hop's time out from its start.
class HopBuilder {
 public:
  HopBuilder(std::string_view tier, Link link, Nanos start = 0) {
    hop_ = {.link = link, .host = tier, .tier = tier, .server = ServerOf(link.connection)};
    hop_.start = hop_.end = start;
    hop_.events = {1, Mix(link.connection, link.position)};
    hop_.workers = 1;
    hop_.actors = {{"worker", 11, 10}};
  }

  HopBuilder& Spend(Kind kind, Nanos duration, uint32_t call = kNone) {
    hop_.segments.push_back({duration, kind, 0, call});
    hop_.end += duration;
    return *this;
  }
  // Makes a call that lasts `duration`, without waiting for it.
  HopBuilder& Send(Link link, Nanos duration, uint32_t size = 10, bool answered = true) {
    hop_.calls.push_back({link, size, hop_.end, hop_.end + duration, answered, Evidence::kProven,
                          ServerOf(link.connection)});
    return *this;
  }
  HopBuilder& Await(uint32_t call) {
    return Spend(Kind::kNetwork, hop_.calls[call].end - hop_.end, call);
  }
  HopBuilder& Call(Link link, Nanos duration, uint32_t size = 10, bool answered = true) {
    return Send(link, duration, size, answered).Await(hop_.calls.size() - 1);
  }

  Hop& hop() { return hop_; }
  operator const Hop&() const { return hop_; }

 private:
  Hop hop_;
};

// The sum of a window's pieces, with its stored requests.
struct Settled {
  PieceHead head;
  Summary summary;
  std::vector<Bytes> graphs;
};

inline void AddPieces(const std::vector<Piece>& pieces, std::map<Window, Settled>& windows) {
  for (const Piece& piece : pieces) {
    Settled& settled = windows[piece.window];
    settled.head += piece.head;
    if (!piece.summary.empty()) settled.summary.Merge(piece.summary.view());
    settled.graphs.push_back(piece.slow_graphs);
    settled.graphs.push_back(piece.other_graphs);
  }
}

}  // namespace stitch::testing
