// A hop's calls and leads, read alike from a packed hop and from a skeleton.
#pragma once

#include <span>

#include "analysis/graph/packed_hop.h"

namespace stitch::join {

[[gnu::always_inline]] inline void ForEachRange(std::string_view ranges, const auto& visit) {
  for (WireReader in(ranges); !in.done();) visit(CallRange::Decode(in));
}

[[gnu::always_inline]] inline void ForEachRange(std::span<const CallRange> ranges,
                                                const auto& visit) {
  for (const CallRange& range : ranges) visit(range);
}

}  // namespace stitch::join
