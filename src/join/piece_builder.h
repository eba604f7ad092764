#pragma once

#include <map>
#include <vector>

#include "explain/summary.h"
#include "join/graphs.h"
#include "join/piece.h"

namespace stitch::join {

class PieceBuilder {
 public:
  explicit PieceBuilder(Window window) : window_(window), slow_(window), other_(window) {}

  // Requests come in the order of their ids.
  void Add(const Tree& tree, const Request& request, bool keep_long);
  void AddOpenHop(PackedHop hop);
  void Book(PackedHop hop, Unmatched reason);
  Ledger& ledger() { return head_.ledger; }

  Piece Finish();

 private:
  Window window_;
  PieceHead head_;
  Summary summary_;
  GraphsWriter slow_;
  GraphsWriter other_;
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
