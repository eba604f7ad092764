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

  // Without `with_blame` it reads no path or segment, and a sample's blame must be added instead.
  void Add(const Request& request, uint64_t fingerprint, bool with_blame);
  void AddBlame(const Request& request, Weight weight) { summary_.AddBlame(request, weight); }
  void SetGraphs(Bytes slow, Bytes other);
  void AddOpenHop(PackedHop hop);
  void Book(PackedHop hop, Unmatched reason);
  Ledger& ledger() { return head_.ledger; }
  // For a run that drafts.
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
  PieceBuilder& operator[](Window window) { return Of(window, Piece::kRest); }
  PieceBuilder& Of(Window window, Piece::Role role) {
    return builders_.try_emplace({window, role}, window).first->second;
  }

  std::vector<Piece> Finish();

 private:
  std::map<std::pair<Window, Piece::Role>, PieceBuilder> builders_;
};

}  // namespace stitch::join
