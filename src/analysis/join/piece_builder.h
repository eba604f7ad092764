#pragma once

#include "analysis/explain/selector.h"
#include "analysis/explain/summary.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/join/piece.h"
#include "analysis/join/postings.h"

namespace stitch::join {

class PieceBuilder {
 public:
  explicit PieceBuilder(Window window) : window_(window) {}

  // In a preview it counts for others too, as in Summary::Count.
  void Add(const Request& request, uint64_t fingerprint, std::span<const Nanos> alike = {});
  void SetGraphs(Bytes slow, Bytes other);
  void AddOpenHop(PackedHop hop);
  void Book(PackedHop hop, Unmatched reason);
  Ledger& ledger() { return head_.ledger; }

  Piece Finish();

 private:
  Window window_;
  PieceHead head_;
  Summary summary_;
  RequestIndexWriter index_;
  PostingWriter postings_;
  Bytes slow_;
  Bytes other_;
  Hop open_hop_;
};

}  // namespace stitch::join
