// Stored requests, in compressed blocks that are indexed by id: docs/formats/graphs.md.
#pragma once

#include <string>

#include "base/wire.h"
#include "join/tree.h"

namespace stitch::join {

class GraphsWriter {
 public:
  explicit GraphsWriter(Window window) : window_(window) {}

  // Trees come in the order of their hashes. Returns a hash of all that is stored for this one.
  uint64_t Add(const Tree& tree);
  // Empty if nothing was added.
  std::string Finish();

 private:
  void Flush();

  Window window_;
  uint64_t last_hash_ = 0;
  WireWriter block_;
  std::string compressed_;
  WireWriter out_;
};

}  // namespace stitch::join
