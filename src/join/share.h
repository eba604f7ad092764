// One partition's share of some host windows: docs/formats/join.md.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "graph/ledger.h"

namespace stitch::join {

// If a hop is served on this connection, then the server that its caller dialled is traced.
struct Probe {
  uint64_t connection = 0;
  uint64_t server = 0;  // ServerKey
};

// Views into the output of SplitRecords.
struct Share {
  Ledger ledger;
  std::vector<uint64_t> servers;  // ServerKey. Every partition gets them all.
  std::string_view probes;        // For WireReader::Fixed<Probe>.
  std::string_view calls;         // For TaggedCall::Decode.
  std::string_view open_calls;    // For CallRange::Decode.
  std::string_view open_hops;     // For PackedHop::Read.
  std::string_view hops;          // Likewise.

  // Throws Error.
  static Share Decode(std::string_view bytes);
};

}  // namespace stitch::join
