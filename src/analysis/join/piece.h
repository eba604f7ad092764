// A piece is one task's share of a window's result.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "analysis/explain/entry_latencies.h"
#include "analysis/graph/ledger.h"
#include "analysis/graph/request.h"
#include "base/core/bytes.h"
#include "base/core/wire.h"

namespace stitch {

// Small and additive. The sum over a window's pieces does not depend on how many there are.
struct PieceHead {
  uint64_t digest = 0;  // A sum over requests and the ledger.
  uint64_t requests = 0;
  Ledger ledger;
  EntryLatencies latencies;

  PieceHead& operator+=(const PieceHead& other);
  void Encode(WireWriter& out) const;
  static PieceHead Decode(WireReader& in);
};

// The parts are kept for different lengths of time.
struct Piece {
  Window window = 0;
  PieceHead head;
  Bytes summary;       // Summary::Encode
  Bytes slow_graphs;   // The slowest requests, and a few typical ones.
  Bytes other_graphs;  // All the rest.
  Bytes index;         // Of its requests, for MayHold.
  Bytes postings;      // See postings.h.
};

// Decodes `slow_graphs` or `other_graphs`. The request is valid during the call. Throws Error.
void ForEachRequest(std::string_view graphs, const std::function<void(const Request&)>& visit);

// Graphs that hold this request alone, if it is among `graphs`.
std::optional<std::string> FindRequest(std::string_view graphs, RequestId id);

}  // namespace stitch
