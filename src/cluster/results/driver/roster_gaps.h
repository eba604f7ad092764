// What the roster knows of the streams that a join goes without, for its linkers. Pure.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "analysis/join/gaps.h"
#include "cluster/control/state.pb.h"

namespace stitch::results {

class RosterGaps {
 public:
  explicit RosterGaps(const pb::ControlState& state) : state_(state) {}

  // Those that a step has a part of, up to where it reads.
  std::vector<join::Gap> In(WindowRange read);
  join::Gap Of(const pb::Tenure& tenure, WindowRange windows);

 private:
  const pb::ControlState& state_;
  // These two are filled when first needed.
  absl::flat_hash_map<uint64_t, std::vector<const pb::Tenure*>> kernels_;
  // The kernel that has each address, or nothing if several do.
  absl::flat_hash_map<Guise, std::optional<uint64_t>> boots_;
};

}  // namespace stitch::results
