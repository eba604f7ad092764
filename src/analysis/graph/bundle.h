// A bundle is some hops of one host window, each with a tag, and the labels that they refer to:
// docs/formats/hops.md. Hops are stored and sent in bundles only.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/packed_hop.h"
#include "base/core/wire.h"

namespace stitch {

class BundleReader {
 public:
  // Calls `visit(hop, tag)` for each hop of each bundle. A hop is valid as long as `bundles` and
  // this reader are. Throws Error.
  template <typename Visit>
  void Read(std::string_view bundles, Visit visit) {
    for (WireReader in(bundles); !in.done();) {
      WireReader hops(in.Raw(in.Fixed<uint32_t>()));
      const Labels& labels = *labels_.emplace_back(std::make_unique<Labels>(in));
      bytes_ += sizeof labels + labels.MemoryBytes();
      while (!hops.done()) {
        // Each hop's length says where the next is, and the processor does not see that coming.
        for (const int ahead : {1024, 1088}) __builtin_prefetch(hops.rest().data() + ahead);
        const uint64_t tag = hops.Varint();
        [[clang::always_inline]] visit(PackedHop::Read(hops, labels), tag);
      }
    }
  }

  // How many it has begun to read.
  uint32_t bundles() const { return labels_.size(); }
  size_t MemoryBytes() const { return bytes_; }

 private:
  std::vector<std::unique_ptr<Labels>> labels_;
  size_t bytes_ = 0;
};

// Copies hops into new bundles. Those that follow each other from one bundle stay together.
class BundleWriter {
 public:
  explicit BundleWriter(WireWriter& out) : out_(out) {}

  // The hop's labels must last until a hop with others is added, or until End. Throws Error.
  void Add(PackedHop hop, uint64_t tag);
  // Completes the last bundle. Nothing else may be written to `out` before.
  void End();

 private:
  WireWriter& out_;
  const Labels* labels_ = nullptr;  // Of the bundle that is being written.
  size_t begin_ = 0;
  std::string used_;
};

}  // namespace stitch
