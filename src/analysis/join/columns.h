// Requests as they are stored: their hops taken apart into columns, each of which compresses well.
// What comes back is the same hops, byte for byte. docs/formats/graphs.md has the layout.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "analysis/join/forest.h"

namespace stitch::join {

class ColumnWriter {
 public:
  ColumnWriter();
  ~ColumnWriter();

  // A request's root comes first, and then its other hops. Their labels must last until Finish.
  void Add(PackedHop hop, Role role);
  void Finish(WireWriter& out);

 private:
  class Encoder;
  std::unique_ptr<Encoder> encoder_;
};

// The bundles of those requests, which are numbered in the order in which they were added. Throws
// Error.
std::string BundlesFromColumns(std::string_view columns);

}  // namespace stitch::join
