// A hop's calls and leads, read alike from a packed hop and from a skeleton.
#pragma once

#include "analysis/graph/packed_hop.h"
#include "analysis/graph/skeleton.h"

namespace stitch::join {

[[gnu::always_inline]] inline void ForEachRange(std::string_view ranges, const auto& visit) {
  for (WireReader in(ranges); !in.done();) visit(CallRange::Decode(in));
}

[[gnu::always_inline]] inline void ForEachRange(std::span<const Skeleton::Call> ranges,
                                                const auto& visit) {
  for (const Skeleton::Call& call : ranges)
    visit(CallRange{call.link, call.size, call.answered, call.lead});
}

}  // namespace stitch::join
