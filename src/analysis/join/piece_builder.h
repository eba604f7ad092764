#pragma once

#include <map>
#include <vector>

#include "analysis/explain/summary.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/join/piece.h"

namespace stitch::join {

class PieceBuilder {
 public:
  explicit PieceBuilder(Window window) : window_(window) {}

  void Add(const Request& request, uint64_t fingerprint);
  void SetGraphs(Bytes slow, Bytes other);
  void AddOpenHop(PackedHop hop);
  void Book(PackedHop hop, Unmatched reason);
  Ledger& ledger() { return head_.ledger; }

  Piece Finish();

 private:
  Window window_;
  PieceHead head_;
  Summary summary_;
  Bytes slow_;
  Bytes other_;
  Hop open_hop_;
};

// A builder for each window that has anything.
class PieceBuilders {
 public:
  PieceBuilder& operator[](Window window) {
    return builders_.try_emplace(window, window).first->second;
  }

  std::vector<Piece> Finish();

 private:
  std::map<Window, PieceBuilder> builders_;
};

}  // namespace stitch::join
