// Requests as they are stored: their hops taken apart into columns, each of which compresses well.
// What comes back is the same hops, byte for byte, but for a callee's checksum.
// docs/formats/graphs.md has the layout.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/join/forest.h"

namespace stitch::join {

inline constexpr uint8_t kGraphsVersion = 7;

class ColumnWriter {
 public:
  // With `all_labels` it keeps a bundle's unused labels too, which is quicker.
  explicit ColumnWriter(bool all_labels = false);
  ~ColumnWriter();

  // A request's root comes first, and then its other hops. Their labels must last until Finish.
  // Hops with the same labels have the same `bundle`, a small number.
  void Add(const PackedHop& hop, Role role, uint32_t bundle);
  // After a root some of whose callees do not count in its request: see StoredChecksum.
  void KeepChecksumsApart();
  void Finish(WireWriter& out);

 private:
  class Encoder;
  std::unique_ptr<Encoder> encoder_;
};

// The bundles of those requests, which are numbered in the order in which they were added. Throws
// Error.
std::string BundlesFromColumns(std::string_view columns, uint8_t version = kGraphsVersion);
// The same for the requests that have `name` in a label of some hop's bundle, and perhaps others.
// `taken` is set to tell, for each of all the requests, whether it is one of those.
std::string BundlesWithName(std::string_view columns, std::string_view name,
                            std::vector<bool>& taken);

}  // namespace stitch::join
