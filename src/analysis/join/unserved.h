// The connections on which a call's callee was not seen in time. Its server may have stalled, or
// its host's clock be ahead. A hop that turns up there is that callee, and no request.
//
// Calls to untraced servers look the same, so each shard keeps only its latest few, and a mark
// for those that they have crowded out. Specimens have places of their own, so that some late
// callee still shows what the others look like.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "analysis/graph/hop.h"
#include "trace/event/window.h"

namespace stitch::join {

struct UnservedCall {
  uint64_t connection = 0;
  Window window = 0;
  bool answered = false;  // So its callee has ended already.
  // Bytes that include its own, and those of the earlier ones that it stands for. A mark has none.
  uint32_t first = 0;
  uint32_t last = 0;
  bool specimen = false;
};

// The sort of calls that may have been crowded out, and would not have lapsed yet. The last may
// stand for both.
enum class Forgotten : uint8_t { kNone, kAnswered, kGivenUp };

class LackingCalls {
 public:
  void Add(const UnservedCall& call);
  // The call of that window has had its callee after all.
  void Remove(uint64_t connection, Window window);
  bool Has(Link hop, Window now) const;
  Forgotten MayHaveLost(uint64_t connection, Window now) const;

  // By window.
  std::vector<UnservedCall> All(Window now) const;
  size_t MemoryBytes() const;

 private:
  absl::flat_hash_map<size_t, std::vector<UnservedCall>> by_shard_;
};

}  // namespace stitch::join
