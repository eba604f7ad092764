#pragma once

#include <map>
#include <optional>
#include <vector>

#include "analysis/explain/selector.h"
#include "analysis/explain/summary.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/join/piece.h"
#include "analysis/join/remainder.h"

namespace stitch::join {

class PieceBuilder {
 public:
  explicit PieceBuilder(Window window) : window_(window) {}

  void Add(const Request& request, uint64_t fingerprint);
  void SetGraphs(Bytes slow, Bytes other);
  void AddOpenHop(PackedHop hop);
  void Book(PackedHop hop, Unmatched reason);
  Ledger& ledger() { return head_.ledger; }
  // For a provisional run.
  RemainderWriter& remainder() { return remainder_ ? *remainder_ : remainder_.emplace(); }

  Piece Finish();

 private:
  Window window_;
  PieceHead head_;
  Summary summary_;
  RequestIndexWriter index_;
  Bytes slow_;
  Bytes other_;
  std::optional<RemainderWriter> remainder_;
  Hop open_hop_;
};

// A builder for each window that has anything.
class PieceBuilders {
 public:
  PieceBuilder& operator[](Window window) { return Of(window, false); }
  PieceBuilder& Whole(Window window) { return Of(window, true); }

  std::vector<Piece> Finish();

 private:
  PieceBuilder& Of(Window window, bool whole) {
    return builders_.try_emplace({window, whole}, window).first->second;
  }

  std::map<std::pair<Window, bool>, PieceBuilder> builders_;
};

}  // namespace stitch::join
